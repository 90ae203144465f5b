//! Whether a queue keeps growing, from its lag alone (L8).

use std::ops::Range;
use std::time::Duration;

use crate::Timestamp;

/// A keyframe on a link that is not full waits for less.
pub(crate) const MIN_OVERLOAD_LAG: Duration = Duration::from_millis(350);
/// A queue with less lag counts as empty. A send window (L7) allows 100 ms.
const MIN_QUEUE_LAG: Duration = Duration::from_millis(150);
/// The lag of a keyframe stops growing sooner.
const MIN_OVERLOAD_DURATION: Duration = Duration::from_millis(1100);
/// The same for the backlog of a join, a move or a pause.
pub(super) const BACKLOG_DURATION: Duration = Duration::from_secs(2);
/// A skip empties a queue. If that is overloaded, it lags again within this time.
const SKIP_INTERVAL: Duration = Duration::from_secs(4);
/// The same for a relay that catches up between stalls.
const STALL_INTERVAL: Duration = Duration::from_millis(1100);

/// The latest period in which one queue has not been empty.
#[derive(Debug, Default)]
pub(crate) struct LagTrend {
    started_at: Timestamp,
    /// The period lasts at least until this time.
    ends_at: Timestamp,
    /// The highest since the last skip.
    max_lag: Duration,
    emptied_at: Option<Timestamp>,
    is_overloaded: bool,
}

/// When the client itself last caused a backlog, whose growing lag is no overload.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Backlogs {
    /// When the application last resumed the input, or [`Timestamp::MAX`] while that is paused.
    pub resumed_at: Timestamp,
    /// When a route was last activated.
    pub joined_at: Timestamp,
}

/// The state of an overloaded queue.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(crate) enum LagState {
    Growing,
    /// It still lags, but may be draining.
    Remaining,
}

impl LagTrend {
    /// Returns the queue's state if it is overloaded.
    pub fn add_sample(&mut self, now: Timestamp, lag: Duration, backlogs: Backlogs) -> Option<LagState> {
        if lag < MIN_QUEUE_LAG {
            if now >= self.ends_at {
                *self = Self::default();
            }
            return None;
        }
        self.extend_period(now.saturating_sub(lag)..now);
        // Slow growth shows only at each keyframe, so a lag that lasts counts too, unless the client has caused it.
        // The burst after a short outage starts with an old record, and must not count at once.
        let is_lasting = !self.is_overloaded
            && now >= self.started_at + MIN_OVERLOAD_DURATION + lag / 2
            && self.started_at >= backlogs.resumed_at.max(backlogs.joined_at) + BACKLOG_DURATION;
        let is_growing =
            !self.max_lag.is_zero() && lag >= MIN_OVERLOAD_LAG && (lag > self.max_lag || is_lasting);
        self.max_lag = self.max_lag.max(lag);
        self.update_state(now, is_growing, backlogs)
    }

    /// Like [`Self::add_sample`], for groups that were skipped or have expired. A second skip counts as growth.
    pub fn add_skip(&mut self, now: Timestamp, backlogs: Backlogs) -> Option<LagState> {
        self.empty_queue(now, SKIP_INTERVAL, backlogs)
    }

    /// Like [`Self::add_skip`], for input from a relay that has missed a heartbeat.
    pub fn add_stall(&mut self, now: Timestamp, backlogs: Backlogs) -> Option<LagState> {
        self.empty_queue(now, STALL_INTERVAL, backlogs)
    }

    fn empty_queue(
        &mut self,
        now: Timestamp,
        max_interval: Duration,
        backlogs: Backlogs,
    ) -> Option<LagState> {
        self.extend_period(now.saturating_sub(self.max_lag)..now + max_interval);
        self.max_lag = Duration::ZERO;
        let is_growing = self.emptied_at.replace(now) > Some(backlogs.resumed_at);
        self.update_state(now, is_growing, backlogs)
    }

    fn extend_period(&mut self, span: Range<Timestamp>) {
        if span.start > self.ends_at {
            *self = Self { started_at: span.start, ..Self::default() };
        }
        self.ends_at = self.ends_at.max(span.end);
    }

    fn update_state(&mut self, now: Timestamp, is_growing: bool, backlogs: Backlogs) -> Option<LagState> {
        // Later joins do not count, so a client that keeps joining still detects an overload.
        let backlog_start = backlogs.resumed_at.max(backlogs.joined_at.min(self.started_at));
        let is_growing = is_growing
            && now >= (self.started_at + MIN_OVERLOAD_DURATION).max(backlog_start + BACKLOG_DURATION);
        self.is_overloaded |= is_growing;
        self.is_overloaded.then_some(if is_growing { LagState::Growing } else { LagState::Remaining })
    }
}
