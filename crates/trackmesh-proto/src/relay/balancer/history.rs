//! Telling an upstream session that cannot carry its demand from one that drains a backlog (R9).

use std::ops::Range;
use std::time::Duration;

use super::load::Load;
use crate::Timestamp;

/// A full session is overloaded from this lag. A keyframe on a link that is not full waits for less.
const MIN_OVERLOAD_LAG: Duration = Duration::from_millis(350);
/// It is also overloaded once its lag has grown by this much: by half that at twice its capacity, and by twice that below it.
const MIN_LAG_GROWTH: Duration = Duration::from_millis(100);
/// From this lag, a session is late however fast its queue drains.
const MAX_DRAINING_LAG: Duration = Duration::from_millis(2500);
/// The same limit for a session that interest has left within [`RELIEF_DURATION`], which ends before any returns.
const MAX_RELIEVED_LAG: Duration = Duration::from_millis(250);
const RELIEF_DURATION: Duration = Duration::from_secs(100);
/// A sample with this lag is a peak, and so is one with half of it and less than [`MIN_SPARE_RATIO`].
const MIN_PEAK_LAG: Duration = Duration::from_millis(500);
const MIN_SPARE_RATIO: f64 = 0.15;
/// A session is late if its peaks are less than this apart, for longer than this. It exceeds a group of video.
const PEAK_INTERVAL: Duration = Duration::from_millis(2500);
/// The same for the stalls of its peer.
const STALL_INTERVAL: Duration = Duration::from_millis(1100);
/// A session that has had this lag within [`PEAK_INTERVAL`] is not idle.
const MAX_IDLE_LAG: Duration = Duration::from_millis(150);

/// What the samples of one session have shown.
#[derive(Debug, Default)]
pub(super) struct History {
    /// The samples in which it was full since it began to lag, less those in which it was not.
    full_count: u32,
    /// That of the first full sample.
    first_lag: Duration,
    last_capacity: i64,
    stalls: Series,
    peaks: Series,
    lagged_at: Option<Timestamp>,
    /// When interest last left it.
    pub relieved_at: Option<Timestamp>,
}

/// Why interest leaves a session.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Condition {
    /// The excess of its demand goes to any neighbour that has room.
    Overloaded,
    /// It carries its demand, but not on time. All of that goes to idle neighbours.
    Late,
}

/// The latest events that have followed each other closely.
#[derive(Debug, Default)]
struct Series(Option<Range<Timestamp>>);

impl Series {
    /// Adds `event`. Returns whether events have been less than `interval` apart for longer than that.
    fn extend(&mut self, event: Range<Timestamp>, interval: Duration) -> bool {
        let start =
            self.0.take().filter(|period| event.start <= period.end + interval).map(|period| period.start);
        self.0 = Some(start.unwrap_or(event.start)..event.end);
        start.is_some_and(|start| event.end > start + interval)
    }
}

impl History {
    /// Records that the neighbour was silent in `period`. Returns whether it keeps stalling.
    pub fn add_stall(&mut self, period: Range<Timestamp>) -> bool {
        self.stalls.extend(period, STALL_INTERVAL)
    }

    pub fn add_sample(&mut self, now: Timestamp, load: &Load, is_stalling: bool) -> Option<Condition> {
        self.lagged_at = (load.lag >= MAX_IDLE_LAG).then_some(now).or(self.lagged_at);
        let min_peak_lag = MIN_PEAK_LAG / if load.get_spare_ratio() < MIN_SPARE_RATIO { 2 } else { 1 };
        let keeps_lagging = load.lag >= min_peak_lag && self.peaks.extend(now..now, PEAK_INTERVAL);
        let is_relieved = self.relieved_at.is_some_and(|time| now < time + RELIEF_DURATION);
        let is_late = is_stalling
            || keeps_lagging
            || load.lag >= if is_relieved { MAX_RELIEVED_LAG } else { MAX_DRAINING_LAG };
        self.detect_overload(load).then_some(Condition::Overloaded).or(is_late.then_some(Condition::Late))
    }

    fn detect_overload(&mut self, load: &Load) -> bool {
        let capacity_gain = load.capacity - std::mem::replace(&mut self.last_capacity, load.capacity);
        if !load.is_full() {
            self.full_count = self.full_count.saturating_sub(1);
            return false;
        }
        if self.full_count == 0 {
            self.first_lag = load.lag;
        }
        self.full_count = (self.full_count + 1).min(4);
        let (min_count, min_growth) = match load.get_spare_ratio() {
            ..-1.0 => (2, MIN_LAG_GROWTH / 2),
            ..0.0 => (3, MIN_LAG_GROWTH),
            0.08.. if load.lag < self.first_lag => return false,
            _ => (3, 2 * MIN_LAG_GROWTH),
        };
        let is_growing = self.full_count >= min_count && load.lag >= self.first_lag + min_growth;
        // Between keyframes, and while an upstream catches up, the throughput is below the capacity.
        let margin = load.capacity / 25;
        let is_catching_up = capacity_gain > margin && load.get_spare_rate() + 3 * capacity_gain > margin;
        !is_catching_up && (is_growing || self.full_count == 4 && load.lag >= MIN_OVERLOAD_LAG)
    }

    /// Records that the session no longer lags.
    pub fn end_samples(&mut self) {
        self.full_count = 0;
    }

    pub fn has_recent_lag(&self, now: Timestamp) -> bool {
        self.lagged_at.is_some_and(|time| now < time + PEAK_INTERVAL)
    }
}
