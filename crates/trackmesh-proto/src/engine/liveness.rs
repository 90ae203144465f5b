//! Heartbeats, timeouts, and stalls of this process (L1, L2).

use std::time::Duration;

use super::{Engine, Role};
use crate::context::Channel;
use crate::statistics::Counter;
use crate::wire::PlaneKind;
use crate::{CloseCode, CloseReason, Timestamp};

/// Bounds how often all sessions are scanned.
const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(10);

impl<R: Role> Engine<R> {
    /// Sets the clock. Every entry point calls it first, so a stall is noticed before stale input.
    #[inline]
    pub(super) fn advance_clock(&mut self, now: Timestamp) {
        let previous = self.node.now();
        if now > previous {
            self.node.context.now = now;
            if now > self.next_heartbeat_at && now > previous + MIN_CHECK_INTERVAL {
                self.handle_late_heartbeat(previous);
            }
        }
    }

    fn handle_late_heartbeat(&mut self, last_run_at: Timestamp) {
        let (now, timers) = (self.node.now(), self.node.timers());
        let pause = now.duration_since(last_run_at);
        if pause <= timers.close_timeout {
            return self.discount_local_stall(now.duration_since(last_run_at.max(self.next_heartbeat_at)));
        }
        self.node.context.statistics.increment(Counter::LocalStalls);
        let reason =
            CloseReason::new(CloseCode::LocalStall, format!("this process did not run for {pause:?}"));
        self.node
            .pending_closes
            .extend(self.node.sessions.iter().map(|(_, session)| (session.id, reason.clone())));
        self.dispatch_events();
    }

    fn discount_local_stall(&mut self, duration: Duration) {
        let now = self.node.now();
        self.node
            .sessions
            .iter_mut()
            .for_each(|(_, session)| session.detector.discount_local_stall(now, duration));
    }

    pub fn set_input_paused(&mut self, now: Timestamp, is_paused: bool) {
        self.advance_clock(now);
        if std::mem::replace(&mut self.is_input_paused, is_paused) {
            self.discount_local_stall(Duration::MAX);
        }
    }

    pub(super) fn check_liveness(&mut self) {
        let (now, timers) = (self.node.now(), self.node.timers().clone());
        let is_heartbeat_due = now >= self.next_heartbeat_at;
        if !is_heartbeat_due && now < self.next_liveness_check_at {
            return;
        }
        if self.node.sessions.is_empty() {
            self.next_heartbeat_at = Timestamp::MAX;
        } else if is_heartbeat_due {
            // A heartbeat waits for the flush timer, so that it shares a write with records.
            self.next_heartbeat_at = now
                + timers
                    .heartbeat_interval
                    .saturating_sub(self.flush_timer.get_max_delay(&timers, self.node.sessions.len()))
                    .max(MIN_CHECK_INTERVAL);
        }
        if self.is_input_paused {
            self.discount_local_stall(Duration::MAX);
        }
        let (mut next_check_at, mut changes) = (Timestamp::MAX, Vec::new());
        for (_, session) in &mut self.node.sessions {
            if is_heartbeat_due && session.peer.is_some() {
                session.is_ack_due = true;
                let channel = Channel { slot: session.id.into(), plane: PlaneKind::Data };
                self.node.context.defer_channel(channel);
                if let Some(responder) = self.role.get_responder_mut(channel) {
                    responder.trim_memory(&self.node.context);
                }
            }
            let (since, code) = match session.peer {
                Some(_) => session.detector.get_last_progress(now, timers.heartbeat_interval),
                None => (session.opened_at, CloseCode::HandshakeTimeout),
            };
            let close_timeout = self.role.get_close_timeout(&self.node.context, session);
            let is_usable = now < since + timers.unusable_timeout;
            if now >= since + close_timeout {
                let detail = format!("the peer made no progress for {close_timeout:?}");
                self.node.pending_closes.push((session.id, CloseReason::new(code, detail)));
                continue;
            }
            if session.peer.is_some() && std::mem::replace(&mut session.is_usable, is_usable) != is_usable {
                changes.push((session.id, is_usable));
            }
            next_check_at =
                next_check_at.min(since + if is_usable { timers.unusable_timeout } else { close_timeout });
        }
        self.next_liveness_check_at = next_check_at.max(now + MIN_CHECK_INTERVAL);
        for (session, is_usable) in changes {
            self.node.context.statistics.add(Counter::SessionsUnusable, (!is_usable).into());
            self.role.handle_usability_change(&mut self.node, session, is_usable);
        }
        self.dispatch_events();
    }
}
