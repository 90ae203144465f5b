//! The one implementation of [`crate::Endpoint`]: framing, the handshake, liveness and flushing.
//! A [`Role`] adds what is particular to a relay, a publisher, a subscriber or a watcher.

mod check_schedule;
mod early_timers;
mod flush;
mod handoff;
mod input;
mod liveness;
mod local_stalls;
mod output;
mod role;
mod snapshot;
mod suspension;
mod worker_input;

use self::check_schedule::CheckSchedule;
pub use self::role::Role;
pub use self::snapshot::SessionListing;
pub use self::snapshot::create_snapshot_budget;
use self::suspension::ClockCorrection;
use crate::batch::Batch;
use crate::budget::{Work, WorkBudget};
use crate::handoff::WorkerCommand;
use crate::node::Node;
use crate::session::Session;
use crate::timer::{Timer, TimerQueue};
use crate::wire::SessionMessage;
use crate::{CloseCode, CloseReason, SessionEvent, SessionId, SessionOptions, Timestamp};

pub struct Engine<R> {
    pub node: Node,
    pub role: R,
    session_count: u64,
    /// The end of the last [`crate::CpuLoad`].
    cpu_sampled_at: Timestamp,
    check_schedule: CheckSchedule,
    clock_correction: ClockCorrection,
}

impl<R> Engine<R> {
    pub fn new(node: Node, role: R) -> Self {
        Self {
            node,
            role,
            session_count: 0,
            cpu_sampled_at: Timestamp::ZERO,
            check_schedule: CheckSchedule::default(),
            clock_correction: ClockCorrection::default(),
        }
    }

    #[inline]
    pub fn with_role<T>(self, role: T) -> Engine<T> {
        let Self { node, role: _, session_count, cpu_sampled_at, check_schedule, clock_correction } = self;
        Engine { node, role, session_count, cpu_sampled_at, check_schedule, clock_correction }
    }

    #[inline]
    pub fn poll_timeout(&self) -> Timestamp {
        match self.get_next_deadline().max(self.node.now()) {
            Timestamp::MAX => Timestamp::MAX,
            deadline => deadline.saturating_sub(self.clock_correction.offset),
        }
    }

    fn get_next_deadline(&self) -> Timestamp {
        let [sessions, tracks] =
            TimerQueue::ALL.map(|queue| self.node.context.timer_table.get_next_deadline(queue));
        sessions.min(tracks)
    }
}

impl<R: Role> Engine<R> {
    /// Runs an application's call at time `now`, then processes its consequences.
    #[inline]
    pub fn update<T>(&mut self, now: Timestamp, change: impl FnOnce(&mut R, &mut Node) -> T) -> T {
        self.advance_clock(now);
        self.node.context.budget = WorkBudget::default();
        let result = change(&mut self.role, &mut self.node);
        self.dispatch_events();
        result
    }

    pub fn open_session(&mut self, driver_time: Timestamp, options: SessionOptions) -> SessionId {
        let now = self.advance_clock(driver_time);
        self.session_count += 1;
        let slot = self.node.sessions.get_vacant_slot();
        let id = slot.to_session_id(self.session_count);
        self.node.context.discard_messages(slot);
        if options.is_dialler {
            self.node.context.urgent.push(slot);
        }
        self.node.sessions.insert(Session::new(now, id, options));
        let heartbeat_at = self.schedule_periodic_work();
        self.schedule_check(slot, heartbeat_at);
        self.update(driver_time, |role, node| role.handle_opened(node, id));
        id
    }

    pub fn close_session(&mut self, now: Timestamp, session: SessionId, reason: CloseReason) {
        self.advance_clock(now);
        if let Some(slot) = self.node.find_slot(session)
            && reason.code == CloseCode::ConnectionLost
            && self.node.sessions[slot].has_unhandled_input()
        {
            self.node.sessions[slot].deferred_close.get_or_insert(reason);
            return;
        }
        self.update(now, |_, node| node.pending_closes.push((session, reason)));
    }

    /// Each queue's budget grows by its delay, up to `max_delay`.
    pub fn handle_timeout(&mut self, now: Timestamp, max_delay: std::time::Duration) {
        self.advance_clock(now);
        for queue in TimerQueue::ALL {
            let context = &mut self.node.context;
            context.budget = WorkBudget::with_delay(
                context.now.duration_since(context.timer_table.get_next_deadline(queue)).min(max_delay),
            );
            while self.node.context.budget.has_capacity()
                && let Some(timer) = self.node.context.timer_table.pop_expired(queue, self.node.context.now)
            {
                self.expire_timer(timer);
            }
        }
    }

    /// Handles only the timers with [`Timer::is_work`], for one work budget. Returns whether some may be left.
    pub fn continue_work(&mut self, now: Timestamp) -> bool {
        self.advance_clock(now);
        self.node.context.budget = WorkBudget::default();
        while self.node.context.budget.has_capacity() {
            let Some(timer) = self.node.context.timer_table.pop_work(self.node.context.now) else {
                return false;
            };
            self.expire_timer(timer);
        }
        true
    }

    #[inline]
    fn expire_timer(&mut self, timer: Timer) {
        match timer {
            _ if self.forward_timer(timer) => {}
            Timer::Heartbeat => self.run_periodic_work(),
            Timer::Liveness => self.check_due_sessions(),
            // `poll_writable` flushes, so that the records of further input can share the write.
            Timer::Flush => {}
            Timer::Input(slot) => self.process_input(slot, &[]),
            Timer::Free => self.node.context.free_garbage(),
            timer => self.role.handle_timer(&mut self.node, timer),
        }
        self.node.context.budget.spend(Work::Visit, 1);
        self.dispatch_events();
    }

    /// Lets the role act on its events, and closes the sessions that it asks to close.
    #[inline]
    fn dispatch_events(&mut self) {
        loop {
            self.role.process_events(&mut self.node);
            if R::IS_WORKER {
                return self.pass_closes_to_core();
            }
            let Some((id, reason)) = self.node.pending_closes.pop() else { return };
            self.release_session(id, reason, false);
        }
    }

    #[cold]
    fn release_session(&mut self, id: SessionId, reason: CloseReason, is_remote: bool) {
        let Some(slot) = self.node.find_slot(id) else { return };
        let mut final_output = Vec::new();
        if !is_remote {
            final_output = std::mem::take(&mut self.node.sessions[slot].handoff.staged_output);
            let max_bytes = final_output.len() + 2 * crate::limits::MAX_BATCH_BYTES;
            // Edits before an invalid one still get their markers.
            self.write_replies(slot, &mut Batch::new(&mut final_output, max_bytes));
            if let Some(delay) = reason.retry_after {
                SessionMessage::RetryAfter(delay).encode(&mut final_output);
            }
            SessionMessage::Close(reason.clone()).encode(&mut final_output);
        }
        let served_spans = self.role.get_responder_mut(slot).map(|responder| &mut responder.join_spans);
        self.node.context.joins.close_session(self.node.context.now, slot, served_spans);
        let reason = self.role.reconcile_close(&self.node, slot, reason);
        self.notify_worker(slot, WorkerCommand::RemoveSession(slot));
        let mut session = self.node.sessions.remove(slot);
        session.is_closed_by_peer = is_remote;
        self.role.handle_closed(&mut self.node, &session, &reason);
        if !self.role.reserves_slot(slot) {
            self.node.sessions.release_slot(slot);
        }
        self.node.context.discard_messages(slot);
        self.node.context.deferred.remove(slot);
        self.node.context.statistics.count_close(reason.code);
        let peer = session.peer.map(|peer| peer.name).unwrap_or_default();
        self.node.events.push_back(SessionEvent::Closed {
            session: id,
            peer,
            token_identity: session.token_identity,
            reason,
            is_remote,
            is_standby: session.is_standby,
            is_peer_crowded: session.heartbeats.is_peer_crowded(&self.node.context.timers),
            final_output,
        });
    }
}

/// Implements [`crate::Endpoint`] for a newtype of [`Engine`].
#[macro_export]
macro_rules! implement_endpoint {
    ($core:ty) => {
        const _: () = {
            use $crate::{CloseReason, OutputStatus, SessionEvent, SessionId, SessionOptions, Timestamp};

            impl $crate::Endpoint for $core {
                fn open_session(&mut self, now: Timestamp, options: SessionOptions) -> SessionId {
                    self.0.open_session(now, options)
                }

                fn handle_input(&mut self, now: Timestamp, session: SessionId, input: &[u8]) {
                    self.0.handle_input(now, session, input);
                }

                fn has_input_capacity(&self, session: SessionId) -> bool {
                    self.0.has_input_capacity(session)
                }

                fn close_session(&mut self, now: Timestamp, session: SessionId, reason: CloseReason) {
                    self.0.close_session(now, session, reason);
                }

                fn set_cpu_shortage(&mut self, now: Timestamp, is_short_of_cpu: bool) {
                    self.0.set_cpu_shortage(now, is_short_of_cpu);
                }

                fn set_cpu_load(&mut self, load: $crate::CpuLoad) {
                    self.0.set_cpu_load(load);
                }

                fn handle_timeout(&mut self, now: Timestamp) {
                    self.0.handle_timeout(now, std::time::Duration::MAX);
                }

                fn handle_bounded_timeout(&mut self, now: Timestamp, max_delay: std::time::Duration) {
                    self.0.handle_timeout(now, max_delay);
                }

                fn poll_writable(&mut self, now: Timestamp) -> Option<SessionId> {
                    self.0.poll_writable(now)
                }

                fn poll_output(
                    &mut self,
                    now: Timestamp,
                    session: SessionId,
                    batch: &mut Vec<u8>,
                    max_bytes: usize,
                ) -> OutputStatus {
                    self.0.poll_output(now, session, &mut $crate::batch::Batch::new(batch, max_bytes))
                }

                fn poll_session_event(&mut self) -> Option<SessionEvent> {
                    self.0.node.events.pop_front()
                }

                fn poll_timeout(&self) -> Timestamp {
                    self.0.poll_timeout()
                }
            }
        };
    };
}
pub use crate::implement_endpoint;
