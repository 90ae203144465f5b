//! Limits the repetition of `SEEK`s that may still be queued or in flight, so that they do not delay the answers (D10).

use std::time::Duration;

use super::breaks::SEEK_RETRY_INTERVAL;
use crate::Timestamp;
use crate::collections::HashMap;
use crate::store::TrackId;

/// The retries in one [`SEEK_RETRY_INTERVAL`] that need no evidence of a loss.
const MAX_SPECULATIVE_RETRIES: usize = 256;
/// A `SEEK` of this age is repeated in any case.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(3);

#[derive(Debug, Default)]
pub(super) struct SeekRetries {
    /// When the latest `SEEK` of each track was sent, while it is unanswered.
    send_times: HashMap<TrackId, Timestamp>,
    /// The latest send time of any answered `SEEK`. Answers on one path keep their order, so earlier ones were dropped.
    last_answered_send_time: Timestamp,
    interval_end: Timestamp,
    speculative_count: usize,
}

impl SeekRetries {
    /// Returns whether a `SEEK` of track `id` may be sent, and if so records it. A relay that `is_behind` (R12) is
    /// expected to answer late, and gets no speculative retry.
    pub fn try_send(&mut self, now: Timestamp, id: TrackId, is_behind: bool) -> bool {
        let may_be_in_flight = |sent_at: &Timestamp| {
            *sent_at >= self.last_answered_send_time && now < *sent_at + MAX_RETRY_DELAY
        };
        if self.send_times.get(&id).is_some_and(may_be_in_flight) {
            if now >= self.interval_end {
                (self.interval_end, self.speculative_count) = (now + SEEK_RETRY_INTERVAL, 0);
            }
            if is_behind || self.speculative_count == MAX_SPECULATIVE_RETRIES {
                return false;
            }
            self.speculative_count += 1;
        }
        self.send_times.insert(id, now);
        true
    }

    /// Handles the answer to the `SEEK` of track `id` that was sent at `sent_at`.
    pub fn handle_answer(&mut self, now: Timestamp, id: TrackId, sent_at: Timestamp) {
        self.last_answered_send_time = self.last_answered_send_time.max(sent_at.min(now));
        self.remove_track(id);
    }

    pub fn remove_track(&mut self, id: TrackId) {
        if self.send_times.remove(&id).is_some() && self.send_times.is_empty() {
            self.send_times.shrink_to_fit();
        }
    }
}
