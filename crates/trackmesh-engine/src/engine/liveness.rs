//! Heartbeats and timeouts (L1). Each session has its own schedule (`journal/heartbeat-intervals.md`).

use std::time::Duration;

use super::check_schedule::get_heartbeat_period;
use super::local_stalls::MIN_STALL_DURATION;
use super::{Engine, Role};
use crate::budget::Work;
use crate::context::Context;
use crate::handoff::WorkerCommand;
use crate::outbox::{MAX_OUTBOX_BYTES, Outbox};
use crate::session::Session;
use crate::slot::Slot;
use crate::statistics::Counter;
use crate::timer::Timer;
use crate::{CloseCode, CloseReason, Timestamp};

/// The checks of many sessions are spread over this many wake-ups in each heartbeat period. Those of a few share one.
const DENSE_TICK_COUNT: u32 = 8;
/// With many sessions, an `ACK` joins other output from this many ticks before its deadline, so that it rarely needs a write of its own.
const ACK_LEAD_TICKS: u32 = 3;
/// A neighbour that is short of CPU may be this many times as late as it has recently been. It is also the greatest
/// extension, in `unusable_timeout`s.
const SLOW_LINK_FACTOR: u32 = 3;

/// Returns whether a shortage of CPU at a relay may explain the silence of a session. A close would only add a handshake
/// and its listings to that shortage. The session still becomes unusable, so its traffic moves.
fn is_shortage_likely(session: &Session, context: &Context, is_client: bool) -> bool {
    session.peer_health.is_short_of_cpu
        || match is_client {
            true => session.peer.is_none(),
            false => context
                .local_health
                .has_shortage_since(context.now.saturating_sub(context.timers.close_timeout)),
        }
}

/// Returns how much longer than usual a relay waits for a neighbour that is slow for lack of CPU.
fn get_slow_link_extension(session: &Session, context: &Context) -> Duration {
    let excess = session.detector.get_longest_silence(context.now);
    match !excess.is_zero() && session.has_shortage(context) {
        true => (SLOW_LINK_FACTOR * excess).min(SLOW_LINK_FACTOR * context.timers.unusable_timeout),
        false => Duration::ZERO,
    }
}

impl<R: Role> Engine<R> {
    /// Follows the addition of a session. Returns the time of the next [`Timer::Heartbeat`].
    pub(super) fn schedule_periodic_work(&mut self) -> Timestamp {
        let (period, context) = (get_heartbeat_period::<R>(&self.node), &mut self.node.context);
        if context.timer_table.get(Timer::Heartbeat).is_none() {
            self.check_schedule.set_start(context.now + context.timers.heartbeat_interval);
        }
        let heartbeat_at = self.check_schedule.get_next_heartbeat(context.now, period);
        context.timer_table.set_if_earlier(Timer::Heartbeat, heartbeat_at);
        heartbeat_at
    }

    /// Handles [`Timer::Heartbeat`], which runs while there is a session.
    pub(super) fn run_periodic_work(&mut self) {
        let (period, context) = (get_heartbeat_period::<R>(&self.node), &mut self.node.context);
        if !self.node.sessions.is_empty() {
            let time = self.check_schedule.get_next_heartbeat(context.now, period);
            context.timer_table.set(Timer::Heartbeat, time);
        }
        if R::IS_CLIENT {
            for session in self.node.sessions.iter() {
                context.reactions.record_shortage(
                    context.now,
                    session.id.into(),
                    session.peer_health.find_shortage(),
                );
            }
            context.reactions.refill(context.now, 0);
        }
        context.joins.history.expire_spans(context.now);
        self.role.handle_heartbeat(&mut self.node);
    }

    /// Handles [`Timer::Liveness`].
    pub(super) fn check_due_sessions(&mut self) {
        if self.is_input_paused() {
            self.discount_local_stall(Duration::MAX);
        }
        while self.node.context.budget.has_capacity()
            && let Some((time, slot)) = self.check_schedule.pop_expired(self.node.now())
        {
            self.run_check(slot, time, self.node.now());
        }
        self.schedule_next_check();
    }

    pub(super) fn schedule_next_check(&mut self) {
        if let Some(time) = self.check_schedule.get_next_time() {
            self.node.context.timer_table.set(Timer::Liveness, time);
        }
    }

    /// Runs the check that was scheduled for `time`, if that is still valid. It sends an `ACK` that is due by `horizon`.
    pub(super) fn run_check(&mut self, slot: Slot, time: Timestamp, horizon: Timestamp) {
        let session = self.node.sessions.get_local_mut(slot);
        if session
            .is_some_and(|session| session.heartbeats.check_at.take_if(|valid| *valid == time).is_some())
        {
            self.node.context.budget.spend(Work::Visit, 1);
            self.check_session(slot, self.node.now().duration_since(time), horizon);
        }
    }

    /// Makes sure that the session in `slot` is checked by `deadline`.
    pub(super) fn schedule_check(&mut self, slot: Slot, deadline: Timestamp) {
        // The check at the tick schedules another if the deadline still holds.
        let tick = self.check_schedule.round_down(deadline, self.get_tick_duration());
        let (heartbeats, context) = (&mut self.node.sessions[slot].heartbeats, &mut self.node.context);
        let time = if tick > context.now { tick } else { deadline };
        if heartbeats.check_at.is_none_or(|check_at| time < check_at) {
            heartbeats.check_at = Some(time);
            if !self.notify_worker(slot, WorkerCommand::ScheduleCheck(slot, time)) {
                self.insert_check(slot, time);
            }
        }
    }

    pub(super) fn insert_check(&mut self, slot: Slot, time: Timestamp) {
        self.check_schedule.insert(time, slot);
        self.node.context.timer_table.set_if_earlier(Timer::Liveness, time);
    }

    /// Examines a session, `delay` later than scheduled.
    fn check_session(&mut self, slot: Slot, delay: Duration, horizon: Timestamp) {
        self.update_heartbeat_request(slot);
        let Some(mut deadline) = self.check_timeouts(slot, delay) else { return };
        if self.node.sessions[slot].peer.is_some() {
            let ack_deadline = self.get_ack_deadline(slot);
            let last_tick = self.check_schedule.round_down(ack_deadline, self.get_tick_duration());
            let context = &mut self.node.context;
            if horizon >= last_tick {
                // The write schedules the next heartbeat.
                self.node.sessions[slot].heartbeats.is_ack_due = true;
                context.urgent.push(slot);
            } else {
                deadline = deadline.min(ack_deadline);
            }
            if let Some(responder) = self.role.get_responder_mut(slot) {
                responder.trim_memory(context);
            }
        }
        self.schedule_check(slot, deadline);
    }

    /// A client whose relays are all dense and short of CPU waits longer. Its move would only add to their work.
    #[inline]
    fn get_unusable_timeout(&self, slot: Slot) -> Duration {
        let (sessions, timers) = (&self.node.sessions, self.node.timers());
        let is_overloaded = |session: &Session| {
            session.peer_health.is_short_of_cpu && !session.heartbeats.peer_request.is_zero()
        };
        if !sessions[slot].is_usable {
            timers.unusable_timeout
        } else if !R::IS_CLIENT && sessions[slot].has_relay_peer() {
            timers.unusable_timeout + get_slow_link_extension(&sessions[slot], &self.node.context)
        } else if R::IS_CLIENT && sessions.len() > 1 && sessions.iter().all(is_overloaded) {
            timers.close_timeout
        } else {
            timers.unusable_timeout
        }
    }

    /// Updates the usability of a session, and returns its next deadline. Returns `None` if it closes the session.
    fn check_timeouts(&mut self, slot: Slot, delay: Duration) -> Option<Timestamp> {
        let unusable_timeout = self.get_unusable_timeout(slot);
        let (session, context) = (&mut self.node.sessions[slot], &mut self.node.context);
        let (now, timers, id) = (context.now, &context.timers, session.id);
        let (base_interval, interval) =
            (session.get_heartbeat_interval(timers), session.get_expected_interval(timers));
        // A peer that is configured with slower heartbeats may miss as many as one with this end's.
        let extension = 3 * (base_interval - timers.heartbeat_interval) + (interval - base_interval);
        let (since, code) = match session.peer {
            Some(_) => session.detector.get_last_progress(now, interval),
            None => (session.opened_at, CloseCode::HandshakeTimeout),
        };
        let mut close_timeout = self.role.get_close_timeout(context, session);
        if is_shortage_likely(session, context, R::IS_CLIENT) {
            close_timeout = close_timeout.max(timers.get_shortage_close_timeout());
        }
        let close_timeout = close_timeout.saturating_add(extension);
        let unusable_at = since + unusable_timeout.saturating_add(extension);
        let close_at = since + close_timeout;
        let is_usable = now < unusable_at;
        // The peer's answer may be among the input that waits for the core, or has waited for as long as this check.
        let has_timed_out = now >= close_at || (session.is_usable && !is_usable);
        if R::IS_WORKER
            && has_timed_out
            && session.handoff.has_awaited_core_since(now.saturating_sub(MIN_STALL_DURATION))
        {
            return Some(now + MIN_STALL_DURATION);
        }
        let must_postpone =
            delay > MIN_STALL_DURATION && has_timed_out && !session.heartbeats.is_timeout_postponed;
        session.heartbeats.is_timeout_postponed = must_postpone;
        if must_postpone {
            return Some(now + delay.min(timers.heartbeat_interval));
        }
        let reason = if now >= close_at {
            Some(CloseReason::new(code, format!("the peer made no progress for {close_timeout:?}")))
        } else {
            context.get_outbox(slot).is_some_and(Outbox::has_overflowed).then(|| {
                let detail = format!("the messages queued for the peer exceed {MAX_OUTBOX_BYTES} bytes");
                CloseReason::new(CloseCode::SendTimeout, detail)
            })
        };
        if let Some(reason) = reason {
            self.node.pending_closes.push((id, reason));
            return None;
        }
        if session.peer.is_some() && std::mem::replace(&mut session.is_usable, is_usable) != is_usable {
            context.statistics.add(Counter::SessionsUnusable, (!is_usable).into());
            self.role.handle_usability_change(&mut self.node, id, is_usable);
        } else if !R::IS_CLIENT && is_usable && unusable_timeout > timers.unusable_timeout {
            // No input shows the delay of a silent link, and its tracks need their notices (D16).
            let ack_delay = session.get_ack_delay(now, timers);
            self.report_link_delays(slot, ack_delay);
        }
        Some(if is_usable { unusable_at } else { close_at })
    }

    /// Brings the interval that the peer in `slot` is allowed into line with the role's need.
    #[inline]
    pub(super) fn update_heartbeat_request(&mut self, slot: Slot) {
        let (session, context) = (&self.node.sessions[slot], &self.node.context);
        if session.peer.as_ref().is_some_and(|peer| peer.accepts_heartbeat_interval) {
            let need = self.role.get_heartbeat_need(&self.node, session);
            let request = session.heartbeats.select_request(need, &context.timers, self.node.sessions.len());
            if request != session.heartbeats.get_local_request() {
                self.change_heartbeat_request(slot, request);
            }
        }
    }

    fn change_heartbeat_request(&mut self, slot: Slot, request: Duration) {
        let (session, context) = (&mut self.node.sessions[slot], &mut self.node.context);
        let (now, old_interval) = (context.now, session.get_expected_interval(&context.timers));
        if request > session.heartbeats.get_local_request() {
            // A longer interval must not make a silent peer usable again.
            if session.is_usable && session.detector.get_ack_delay(now, old_interval).is_zero() {
                session.heartbeats.set_local_request(request);
                context.deferred.push(slot);
            }
            return;
        }
        session.heartbeats.set_local_request(request);
        let interval = session.get_expected_interval(&context.timers);
        let answer_at = now + session.send_window.get_round_trip();
        session
            .detector
            .expect_ack(answer_at.saturating_sub(interval), old_interval.saturating_sub(interval));
        context.urgent.push(slot);
        self.schedule_check(slot, now);
    }

    /// Returns the latest time for the next `ACK` to the peer in `slot`.
    #[inline]
    fn get_ack_deadline(&self, slot: Slot) -> Timestamp {
        let (session, context) = (&self.node.sessions[slot], &self.node.context);
        let ignores_request = !session.heartbeats.peer_request.is_zero()
            && ((session.has_link_delay(context.now, &context.timers) && !session.has_shortage(context))
                || self.role.needs_round_trips(session));
        session.heartbeats.get_ack_deadline(&context.timers, session.bytes_read, ignores_request)
    }

    /// Returns whether a batch for the session in `slot` is to have an `ACK`.
    #[inline]
    pub(super) fn is_ack_due(&self, slot: Slot) -> bool {
        let (session, context) = (&self.node.sessions[slot], &self.node.context);
        session.heartbeats.is_ack_due
            || (self.node.sessions.is_dense()
                && session.peer.is_some()
                && context.now + self.get_ack_lead() >= self.get_ack_deadline(slot))
    }

    /// Returns how long before its deadline an `ACK` joins other output. The next shared write may be that far away.
    #[inline]
    fn get_ack_lead(&self) -> Duration {
        let tick_duration = self.get_tick_duration();
        (tick_duration * ACK_LEAD_TICKS)
            .max(self.node.context.deferred.get_subscriber_delay() + tick_duration)
    }

    #[inline]
    fn get_tick_duration(&self) -> Duration {
        get_heartbeat_period::<R>(&self.node)
            / if self.node.sessions.is_dense() { DENSE_TICK_COUNT } else { 1 }
    }

    /// Follows input and each written `ACK`, which may have brought a deadline forward.
    #[inline]
    pub(super) fn schedule_heartbeat(&mut self, slot: Slot) {
        let heartbeats = &self.node.sessions[slot].heartbeats;
        let deadline = self.get_ack_deadline(slot);
        if !heartbeats.is_ack_due && heartbeats.check_at.is_none_or(|check_at| deadline < check_at) {
            self.schedule_check(slot, deadline.max(self.node.now()));
        }
    }
}
