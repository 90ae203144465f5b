//! When the records of running tracks are written. One timer serves all sessions.

use std::time::Duration;

use super::{Engine, Role};
use crate::responder::Responder;
use crate::timer::Timer;
use crate::{Timers, Timestamp};

/// A timer that fires this late shows that the process is short of CPU. Drivers round timers to 1 ms.
const LATE_THRESHOLD: Duration = Duration::from_micros(2500);
/// The factor is below 1 at rest, so that a few late timers do not lengthen the interval.
const MIN_LOAD_FACTOR: f32 = 0.25;
const MAX_LOAD_FACTOR: f32 = 10.0;
/// With these, the factor settles where about one timer in twenty is late.
const LATE_MULTIPLIER: f32 = 1.5;
const PUNCTUAL_MULTIPLIER: f32 = 0.98;
/// With more sessions than this, consecutive flushes serve them in round-robin order. At the default
/// interval that is 25,000 writes a second, which is a third of a core.
const SESSIONS_PER_FLUSH: usize = 100;
/// Bounds the round robin, because a late group start delays the joins that need it.
const MAX_CYCLE_DURATION: Duration = Duration::from_millis(16);

/// A session with little output skips flushes, because the cost is per write.
const MAX_SKIPPED_FLUSHES: u32 = 3;
/// This many sessions make at most 4,000 writes a second, so none of them skips a flush.
const MAX_SESSIONS_WITHOUT_SKIPPING: usize = 16;

impl<R: Role> Engine<R> {
    /// Marks the sessions whose waiting output is due as writable, and sets the timer for the others.
    #[inline]
    pub(super) fn flush_deferred_output(&mut self, now: Timestamp) {
        if self.node.context.deferred.is_empty() || self.flush_timer.is_waiting(now) {
            return;
        }
        if self.flush_timer.try_flush(now, self.node.timers()) {
            self.flush_sessions(now);
        }
        match self.node.context.deferred.is_empty() {
            true => self.node.context.timer_table.stop(Timer::Flush),
            false => self.node.context.timer_table.set(Timer::Flush, self.flush_timer.deadline),
        }
    }

    fn flush_sessions(&mut self, now: Timestamp) {
        let node = &mut self.node;
        let mut quota = self.flush_timer.get_session_quota(node.timers(), node.sessions.len());
        let small_write_gap = self.flush_timer.get_small_write_gap(node.timers(), node.sessions.len());
        node.context.deferred.retain(|slot| {
            let Some(session) = node.sessions.get(slot) else { return false };
            let responder = self.role.get_responder(slot);
            let is_due = quota > 0
                && (now >= session.last_output_at + small_write_gap
                    || !responder.is_some_and(Responder::may_skip_flush));
            if is_due {
                quota -= 1;
                node.context.urgent.push(slot);
            }
            !is_due
        });
    }
}

/// A rate limit on flushes, whose interval grows while the process is short of CPU. Fewer writes
/// then leave room for joins, which never wait for this timer (`journal/flush-policy.md`).
#[derive(Debug, Default)]
pub(super) struct FlushTimer {
    deadline: Timestamp,
    /// Whether output has been waiting for `deadline`.
    is_waiting: bool,
    load_factor: f32,
}

impl FlushTimer {
    fn get_interval(&self, timers: &Timers) -> Duration {
        timers
            .flush_interval
            .mul_f32(self.load_factor)
            .min(get_delay_limit(timers))
            .max(timers.flush_interval)
    }

    /// Returns the number of flushes in which each of `session_count` sessions is served once.
    fn count_cycle_flushes(&self, timers: &Timers, session_count: usize) -> usize {
        let max_count = get_max_cycle_duration(timers).div_duration_f64(self.get_interval(timers)) as usize;
        session_count.div_ceil(SESSIONS_PER_FLUSH).min(max_count).max(1)
    }

    /// Returns how many of `session_count` sessions one flush serves.
    fn get_session_quota(&self, timers: &Timers, session_count: usize) -> usize {
        session_count.div_ceil(self.count_cycle_flushes(timers, session_count)).max(SESSIONS_PER_FLUSH)
    }

    /// Returns how long after a session's last write a flush may skip it.
    fn get_small_write_gap(&self, timers: &Timers, session_count: usize) -> Duration {
        if session_count <= MAX_SESSIONS_WITHOUT_SKIPPING {
            return Duration::ZERO;
        }
        let interval = self.get_interval(timers);
        get_max_cycle_duration(timers).saturating_sub(interval).min(interval * MAX_SKIPPED_FLUSHES)
    }

    /// Returns the longest time for which output waits.
    pub fn get_max_delay(&self, timers: &Timers, session_count: usize) -> Duration {
        self.get_small_write_gap(timers, session_count)
            + self.get_interval(timers) * self.count_cycle_flushes(timers, session_count) as u32
    }

    #[inline]
    fn is_waiting(&self, now: Timestamp) -> bool {
        self.is_waiting && now < self.deadline
    }

    /// Returns whether waiting output may be written now, and if so restarts the timer.
    fn try_flush(&mut self, now: Timestamp, timers: &Timers) -> bool {
        let was_waiting = std::mem::replace(&mut self.is_waiting, now < self.deadline);
        if self.is_waiting {
            return false;
        }
        let is_late = was_waiting && now >= self.deadline + LATE_THRESHOLD;
        let multiplier = if is_late { LATE_MULTIPLIER } else { PUNCTUAL_MULTIPLIER };
        self.load_factor = (self.load_factor * multiplier).clamp(MIN_LOAD_FACTOR, MAX_LOAD_FACTOR);
        // Counting from the old deadline permits two flushes in a row after a quiet interval, so that
        // a heartbeat does not delay a batch that has already waited upstream.
        self.deadline = now.max(self.deadline + self.get_interval(timers));
        true
    }
}

/// Heartbeats wait for the timer too, so its own adjustments stay well below their interval.
fn get_delay_limit(timers: &Timers) -> Duration {
    timers.heartbeat_interval / 4
}

fn get_max_cycle_duration(timers: &Timers) -> Duration {
    MAX_CYCLE_DURATION.min(get_delay_limit(timers))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn run_flushes(timer: &mut FlushTimer, flush_count: usize, lateness: Duration) -> u128 {
        let timers = Timers::default();
        for _ in 0..flush_count {
            let now = timer.deadline + lateness;
            while timer.try_flush(now, &timers) {}
        }
        timer.get_interval(&timers).as_micros()
    }

    #[test]
    fn divides_many_sessions_between_a_bounded_number_of_flushes() {
        let (mut timer, timers) = (FlushTimer::default(), Timers::default());
        let get_schedule = |timer: &FlushTimer, count| {
            (timer.get_session_quota(&timers, count), timer.get_max_delay(&timers, count).as_millis())
        };
        assert_eq!(get_schedule(&timer, 3), (100, 4));
        assert_eq!(get_schedule(&timer, 150), (100, 20));
        assert_eq!(get_schedule(&timer, 400), (100, 28));
        assert_eq!(get_schedule(&timer, 16_000), (4_000, 28));
        run_flushes(&mut timer, 30, Duration::from_millis(3));
        assert_eq!(timer.get_session_quota(&timers, 400), 400);
    }

    #[test]
    fn interval_grows_only_while_timers_keep_firing_late() {
        let (mut timer, lateness) = (FlushTimer::default(), Duration::from_millis(3));
        assert_eq!(run_flushes(&mut timer, 3, lateness), 4_000);
        assert!(run_flushes(&mut timer, 20, lateness).abs_diff(40_000) <= 1);
        assert_eq!(run_flushes(&mut timer, 200, Duration::from_millis(1)), 4_000);
    }
}
