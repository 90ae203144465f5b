//! Heartbeats, timeouts, and stalls of this process (L1, L2).

use std::time::Duration;

use super::{Engine, Role};
use crate::node::Node;
use crate::outbox::{MAX_OUTBOX_BYTES, Outbox};
use crate::statistics::Counter;
use crate::timer::Timer;
use crate::{CloseCode, CloseReason, Timestamp};

/// Bounds how often all sessions are scanned.
const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(10);

impl<R: Role> Engine<R> {
    /// Sets the clock. Every entry point calls it first, so a stall is noticed before stale input.
    /// Returns `driver_time` with the time of past suspensions.
    #[inline]
    pub(super) fn advance_clock(&mut self, driver_time: Timestamp) -> Timestamp {
        let (now, previous) = (driver_time + self.clock_correction.offset, self.node.now());
        if now > previous {
            self.node.context.now = now;
            if now > previous + MIN_CHECK_INTERVAL {
                self.check_overdue_timers(previous);
            }
        }
        now
    }

    fn check_overdue_timers(&mut self, last_run_at: Timestamp) {
        let (now, due_at) = (self.node.now(), self.get_next_deadline().max(last_run_at));
        if now > due_at.min(now) + MIN_CHECK_INTERVAL {
            self.node.context.local_health.record_pause(due_at..now);
        }
        if let Some(due_at) =
            self.node.context.timer_table.get(Timer::Heartbeat).filter(|due_at| now > *due_at)
        {
            self.handle_late_heartbeat(last_run_at, due_at);
        }
    }

    fn handle_late_heartbeat(&mut self, last_run_at: Timestamp, due_at: Timestamp) {
        let now = self.node.now();
        let (pause, delay) = (now.duration_since(last_run_at), now.duration_since(last_run_at.max(due_at)));
        if pause <= self.node.timers().close_timeout {
            return self.discount_local_stall(delay);
        }
        self.node.context.statistics.increment(Counter::LocalStalls);
        let reason =
            CloseReason::new(CloseCode::LocalStall, format!("this process did not run for {pause:?}"));
        self.node
            .pending_closes
            .extend(self.node.sessions.iter().map(|session| (session.id, reason.clone())));
        self.dispatch_events();
        self.role.handle_local_stall(&self.node.context, pause);
    }

    pub(super) fn discount_local_stall(&mut self, duration: Duration) {
        let now = self.node.now();
        self.node
            .sessions
            .iter_mut()
            .for_each(|session| session.detector.discount_local_stall(now, duration));
    }

    pub fn set_cpu_shortage(&mut self, now: Timestamp, is_short_of_cpu: bool) {
        self.advance_clock(now);
        let context = &mut self.node.context;
        context.local_health.set_cpu_shortage(context.now, is_short_of_cpu);
    }

    pub fn set_input_paused(&mut self, now: Timestamp, is_paused: bool) {
        let now = self.advance_clock(now);
        if self.is_input_paused() {
            self.node.context.input_resumed_at = now;
            self.node.context.local_health.record_backpressure(now);
            self.discount_local_stall(Duration::MAX);
        }
        if is_paused {
            self.node.context.input_resumed_at = Timestamp::MAX;
        }
    }

    fn is_input_paused(&self) -> bool {
        self.node.context.input_resumed_at == Timestamp::MAX
    }

    /// A heartbeat waits for the flush timer, so that it shares a write with records.
    pub(super) fn send_heartbeats(&mut self) {
        let Node { context, sessions, .. } = &mut self.node;
        if !sessions.is_empty() {
            let flush_delay = self.flush_timer.get_max_delay(&context.timers, sessions.len());
            let announced_intervals =
                sessions.iter().filter_map(|session| session.announced_heartbeat_interval);
            let interval = announced_intervals
                .fold(context.timers.heartbeat_interval, Duration::min)
                .saturating_sub(flush_delay);
            context.start_timer(Timer::Heartbeat, interval.max(MIN_CHECK_INTERVAL));
        }
        for session in sessions.iter_mut().filter(|session| session.peer.is_some()) {
            session.is_ack_due = true;
            context.deferred.push(session.id.into());
            if let Some(responder) = self.role.get_responder_mut(session.id.into()) {
                responder.trim_memory(context);
            }
        }
        self.role.handle_heartbeat(&mut self.node);
        self.check_liveness();
    }

    pub(super) fn check_liveness(&mut self) {
        let (now, timers) = (self.node.now(), self.node.timers().clone());
        if self.is_input_paused() {
            self.discount_local_stall(Duration::MAX);
        }
        let (mut next_check_at, mut changes) = (Timestamp::MAX, Vec::new());
        for session in self.node.sessions.iter_mut() {
            let interval = session.get_heartbeat_interval(&timers);
            // A peer with slower heartbeats may miss as many as one with this end's.
            let extension = 3 * (interval - timers.heartbeat_interval);
            let unusable_timeout = timers.unusable_timeout.saturating_add(extension);
            let (since, code) = match session.peer {
                Some(_) => session.detector.get_last_progress(now, interval),
                None => (session.opened_at, CloseCode::HandshakeTimeout),
            };
            let close_timeout =
                self.role.get_close_timeout(&self.node.context, session).saturating_add(extension);
            let is_usable = now < since + unusable_timeout;
            if now >= since + close_timeout {
                let detail = format!("the peer made no progress for {close_timeout:?}");
                self.node.pending_closes.push((session.id, CloseReason::new(code, detail)));
                continue;
            }
            if self.node.context.get_outbox(session.id.into()).is_some_and(Outbox::has_overflowed) {
                let detail = format!("the messages queued for the peer exceed {MAX_OUTBOX_BYTES} bytes");
                self.node.pending_closes.push((session.id, CloseReason::new(CloseCode::SendTimeout, detail)));
                continue;
            }
            if session.peer.is_some() && std::mem::replace(&mut session.is_usable, is_usable) != is_usable {
                changes.push((session.id, is_usable));
            }
            next_check_at =
                next_check_at.min(since + if is_usable { unusable_timeout } else { close_timeout });
        }
        self.node.context.timer_table.set(Timer::Liveness, next_check_at.max(now + MIN_CHECK_INTERVAL));
        for (session, is_usable) in changes {
            self.node.context.statistics.add(Counter::SessionsUnusable, (!is_usable).into());
            self.role.handle_usability_change(&mut self.node, session, is_usable);
        }
    }
}
