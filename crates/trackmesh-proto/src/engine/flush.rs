//! When the records of running tracks are written. One timer serves all sessions.

use std::time::Duration;

use crate::{Timers, Timestamp};

/// A timer that fires this late shows that the process is short of CPU. Drivers round timers to 1 ms.
const LATE_THRESHOLD: Duration = Duration::from_micros(2500);
/// The factor is below 1 at rest, so that a few late timers do not lengthen the interval.
const MIN_LOAD_FACTOR: f32 = 0.25;
const MAX_LOAD_FACTOR: f32 = 10.0;
/// With these, the factor settles where about one timer in twenty is late.
const LATE_MULTIPLIER: f32 = 1.5;
const PUNCTUAL_MULTIPLIER: f32 = 0.98;

/// A rate limit on flushes, whose interval grows while the process is short of CPU. Fewer writes
/// then leave room for joins, which never wait for this timer (`journal/flush-policy.md`).
#[derive(Debug, Default)]
pub(super) struct FlushTimer {
    pub deadline: Timestamp,
    /// Whether output has been waiting for `deadline`.
    is_waiting: bool,
    load_factor: f32,
}

impl FlushTimer {
    pub fn get_interval(&self, timers: &Timers) -> Duration {
        timers
            .flush_interval
            .mul_f32(self.load_factor)
            .min(timers.heartbeat_interval / 4)
            .max(timers.flush_interval)
    }

    /// Returns whether waiting output may be written now, and if so restarts the timer.
    pub fn try_flush(&mut self, now: Timestamp, timers: &Timers) -> bool {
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
    fn interval_grows_only_while_timers_keep_firing_late() {
        let (mut timer, lateness) = (FlushTimer::default(), Duration::from_millis(3));
        assert_eq!(run_flushes(&mut timer, 3, lateness), 4_000);
        assert!(run_flushes(&mut timer, 20, lateness).abs_diff(40_000) <= 1);
        assert_eq!(run_flushes(&mut timer, 200, Duration::from_millis(1)), 4_000);
    }
}
