//! The clock, and periods in which this process did not run or read (L2).

use std::time::Duration;

use super::{Engine, Role};
use crate::slot::Slot;
use crate::statistics::Counter;
use crate::timer::Timer;
use crate::{CloseCode, CloseReason, Timestamp};

/// A timer that is this late shows that the process was not running.
pub(super) const MIN_STALL_DURATION: Duration = Duration::from_millis(10);

impl<R: Role> Engine<R> {
    /// Sets the clock. Every entry point calls it first, so a stall is noticed before stale input.
    /// Returns `driver_time` with the time of past suspensions.
    #[inline]
    pub(super) fn advance_clock(&mut self, driver_time: Timestamp) -> Timestamp {
        let (now, previous) = (driver_time + self.clock_correction.offset, self.node.now());
        if now > previous {
            self.node.context.now = now;
            self.node.context.deferred.set_time(now);
            if now > previous + MIN_STALL_DURATION {
                self.check_overdue_timers(previous);
            }
        }
        now
    }

    fn check_overdue_timers(&mut self, last_run_at: Timestamp) {
        let (now, due_at) = (self.node.now(), self.get_next_deadline().max(last_run_at));
        if now > due_at.min(now) + MIN_STALL_DURATION {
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
        // The overdue heartbeats are sent now, and the next follow a whole period later.
        if delay > MIN_STALL_DURATION {
            self.check_schedule.set_start(now);
        }
        let context = &self.node.context;
        // The peers of a relay that has reported a shortage wait longer.
        let max_pause = match context.reactions.is_short_of_cpu(Slot::LOCAL) {
            true => context.timers.get_shortage_close_timeout(),
            false => context.timers.close_timeout,
        };
        if pause <= max_pause {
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
            .iter_local_mut()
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

    pub(super) fn is_input_paused(&self) -> bool {
        self.node.context.input_resumed_at == Timestamp::MAX
    }
}
