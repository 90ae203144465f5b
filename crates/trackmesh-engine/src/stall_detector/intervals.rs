//! The recent intervals between the arrivals of a source or a track, and the timeout that follows from them.

use std::collections::VecDeque;
use std::time::Duration;

/// With one frame interval and a round trip, a backup is then on screen 0.7 s after a freeze.
pub(super) const MIN_STALL_TIMEOUT: Duration = Duration::from_millis(450);
/// The timeout is this many of the longest recent intervals.
pub const STALL_INTERVAL_COUNT: u32 = 3;
/// Records within this time are one arrival, so that a burst does not displace the recent intervals.
pub(super) const MIN_INTERVAL: Duration = Duration::from_millis(50);
/// A stalled source recovers with this many arrivals, which takes about 1 s at video rates.
const HISTORY_LENGTH: usize = 16;
/// A source has sent for at least this long when its stall ends.
pub const MIN_RECOVERY_DURATION: Duration = MIN_INTERVAL.saturating_mul(HISTORY_LENGTH as u32);
/// Fewer intervals say nothing of the rate.
const MIN_HISTORY_LENGTH: usize = 4;

#[derive(Clone, Debug, Default)]
pub(super) struct IntervalHistory(VecDeque<Duration>);

impl IntervalHistory {
    pub fn push_interval(&mut self, interval: Duration) {
        if self.0.len() == HISTORY_LENGTH {
            self.0.pop_front();
        }
        self.0.push_back(interval);
    }

    /// Pushes `interval`, repeatedly if the history is too short for a timeout.
    pub fn adopt_interval(&mut self, interval: Duration) {
        (0..MIN_HISTORY_LENGTH.saturating_sub(self.0.len()).max(1))
            .for_each(|_| self.push_interval(interval));
    }

    fn get_max_interval(&self) -> Duration {
        self.0.iter().copied().max().unwrap_or_default()
    }

    /// Returns `None` with fewer than [`MIN_HISTORY_LENGTH`] intervals.
    pub fn get_timeout(&self) -> Option<Duration> {
        (self.0.len() >= MIN_HISTORY_LENGTH)
            .then(|| (self.get_max_interval() * STALL_INTERVAL_COUNT).max(MIN_STALL_TIMEOUT))
    }

    /// Returns whether the last `interval_count` intervals fill the history, or are alike and as long in total.
    pub fn is_steady(&self, interval_count: usize) -> bool {
        let intervals = self.0.iter().rev().take(interval_count).copied();
        let are_alike = intervals.clone().max()
            <= intervals.clone().min().map(|interval| interval * STALL_INTERVAL_COUNT);
        interval_count >= HISTORY_LENGTH
            || (are_alike && intervals.sum::<Duration>() >= MIN_RECOVERY_DURATION)
    }
}
