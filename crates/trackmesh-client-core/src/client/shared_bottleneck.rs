//! Which of the clients behind one bottleneck leave it. If all did, they would overload their fallback instead (L8).

use std::time::Duration;

use super::lag::BACKLOG_DURATION;
use crate::Timestamp;
use crate::local_health::{MIN_OVERLOAD_LAG, compute_kept_ratio};

/// A subscriber's decisions to stay on a relay whose uplink is full, one in each [`BACKLOG_DURATION`].
#[derive(Debug, Default)]
pub(super) struct Deferral {
    /// Until then, the backlog that the subscriber has brought to the session looks like growth.
    settled_at: Timestamp,
    /// The time and the lag of the last decision, or of the queue's first sample.
    last_sample: (Timestamp, Duration),
    /// The sum of the parts that were to leave. At 1 this subscriber leaves too, because the others may have no fallback.
    deferred_ratio: f64,
}

impl Deferral {
    /// `activated_at` is that of the session.
    pub fn new(activated_at: Timestamp) -> Self {
        Self { settled_at: activated_at + BACKLOG_DURATION, ..Self::default() }
    }

    /// Forgets the earlier decisions, and measures the growth from `lag`.
    pub fn reset_baseline(&mut self, now: Timestamp, lag: Duration) {
        (self.last_sample, self.deferred_ratio) = ((now, lag), 0.0);
    }

    /// Returns whether the subscriber leaves now. The rate at which `lag` has grown is the part of the demand that exceeds
    /// the uplink. Those with the lowest `rank` in `HEALTH` leave.
    pub fn decide_move(&mut self, now: Timestamp, lag: Duration, rank: u8) -> bool {
        if now < self.settled_at {
            self.reset_baseline(now, lag);
        }
        let (duration, old_lag) = (now.duration_since(self.last_sample.0), self.last_sample.1);
        if duration < BACKLOG_DURATION || lag < MIN_OVERLOAD_LAG {
            return false;
        }
        let carried_ratio = (duration + old_lag).saturating_sub(lag).div_duration_f64(duration);
        let leaving_ratio = (1.0 - compute_kept_ratio(carried_ratio)).max(0.0);
        (self.last_sample, self.deferred_ratio) = ((now, lag), self.deferred_ratio + leaving_ratio);
        f64::from(rank) / 256.0 < leaving_ratio || self.deferred_ratio >= 1.0
    }
}
