//! Compensates for the transit time of a `SEEK` (D10).
//!
//! A publisher subtracts the age from the time of arrival, so a delayed `SEEK` finds too new a group.

use std::time::Duration;

use crate::Timestamp;

/// The largest part of a round trip that the margin may leave uncompensated.
const MAX_SEEK_ERROR: Duration = Duration::from_millis(750);

/// The duration that is added to the age in the `SEEK`s of one track.
#[derive(Debug, Default)]
pub(super) struct SeekMargin {
    duration: Duration,
    increased_at: Timestamp,
}

impl SeekMargin {
    /// Returns a lower bound of the margin in the `SEEK` that was sent at `sent_at`.
    pub fn get_duration(&self, sent_at: Timestamp) -> Duration {
        if sent_at >= self.increased_at { self.duration } else { Duration::ZERO }
    }

    /// Returns whether an answer received at `now` is at most [`MAX_SEEK_ERROR`] newer than its target.
    pub fn covers_round_trip(&self, sent_at: Timestamp, now: Timestamp) -> bool {
        now.duration_since(sent_at) <= self.get_duration(sent_at) + MAX_SEEK_ERROR
    }

    /// Sets the margin to the round trip from `sent_at` to `now`. Returns false if it is already sufficient.
    pub fn try_increase(&mut self, sent_at: Timestamp, now: Timestamp) -> bool {
        let round_trip = now.duration_since(sent_at);
        let is_insufficient = round_trip > self.duration + MAX_SEEK_ERROR;
        if is_insufficient {
            *self = Self { duration: round_trip, increased_at: now };
        }
        is_insufficient
    }
}
