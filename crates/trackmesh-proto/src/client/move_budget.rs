//! A token bucket that bounds the rate of a client's moves, whatever the evidence for them (L8).

use std::time::Duration;

use crate::Timestamp;

/// The bucket gains one token, which pays for one move, in this time.
pub(super) const REFILL_INTERVAL: Duration = Duration::from_secs(75);
/// The same for a publisher while it has an overload. Its move makes every relay list and fetch its tracks again.
const PUBLISHER_REFILL_INTERVAL: Duration = Duration::from_secs(250);
const MAX_TOKEN_COUNT: u32 = 9;
/// A trial of a relay takes two moves if it fails, and a third if the client at the other end has moved too.
pub(super) const TRIAL_TOKEN_COUNT: u32 = 3;

#[derive(Debug, Default)]
pub(super) struct MoveBudget {
    /// When the bucket has [`MAX_TOKEN_COUNT`] tokens again.
    full_at: Timestamp,
}

impl MoveBudget {
    pub fn has_tokens(&self, now: Timestamp, token_count: u32) -> bool {
        self.full_at <= now + (MAX_TOKEN_COUNT - token_count) * REFILL_INTERVAL
    }

    /// Applies [`PUBLISHER_REFILL_INTERVAL`] to the last `duration`.
    pub fn delay_refill(&mut self, duration: Duration) {
        self.full_at = self.full_at
            + duration.mul_f64(1.0 - REFILL_INTERVAL.div_duration_f64(PUBLISHER_REFILL_INTERVAL));
    }

    pub fn take_token(&mut self, now: Timestamp) {
        self.full_at = self.full_at.max(now) + REFILL_INTERVAL;
    }
}
