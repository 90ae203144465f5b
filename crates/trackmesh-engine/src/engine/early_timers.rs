//! Lets a client's periodic work share the wake-ups of its input (`journal/client-cost.md`).

use smallvec::SmallVec;

use super::check_schedule::get_heartbeat_period;
use super::{Engine, Role};
use crate::slot::Slot;
use crate::timer::Timer;

impl<R: Role> Engine<R> {
    /// Follows input on the session in `slot`. Does the work that would otherwise be due before the next input.
    /// Only a relay with many sessions allows an active one a longer interval, so its clients may be many in one process too.
    #[inline]
    pub(super) fn run_timers_early(&mut self, slot: Slot) {
        let session = self.node.sessions.get(slot);
        if session.is_none_or(|session| session.is_standby || session.heartbeats.peer_request.is_zero()) {
            return;
        }
        // A loaded relay writes twice in a period.
        let (now, period) = (self.node.now(), get_heartbeat_period::<R>(&self.node));
        let horizon = now + period / 8 * 5;
        if self.get_next_deadline() > horizon {
            return;
        }
        let timer_table = &mut self.node.context.timer_table;
        if timer_table.get(Timer::Sweep).is_some_and(|time| time <= horizon) {
            timer_table.set_if_earlier(Timer::Sweep, now);
        }
        if let Some(time) = timer_table.get(Timer::Heartbeat).filter(|time| (now..=horizon).contains(time)) {
            timer_table.set(Timer::Heartbeat, self.check_schedule.get_next_heartbeat(time, period));
            self.role.handle_heartbeat(&mut self.node);
        }
        // A late check must follow the input of all sessions (L2).
        if self.check_schedule.get_next_time().is_some_and(|time| (now..=horizon).contains(&time)) {
            let checks = SmallVec::<[_; 4]>::from_iter(std::iter::from_fn(|| {
                self.check_schedule.pop_expired(horizon)
            }));
            for (time, slot) in checks {
                self.run_check(slot, time, horizon);
            }
            self.node.context.timer_table.stop(Timer::Liveness);
            self.schedule_next_check();
        }
        self.dispatch_events();
    }
}
