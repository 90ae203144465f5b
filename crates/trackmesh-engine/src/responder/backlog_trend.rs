//! Whether a saturated session has capacity for the records that keep arriving, and so can lose none (D11).

use std::collections::VecDeque;
use std::time::Duration;

use crate::Timestamp;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// The backlog is compared with the samples from this many intervals ago.
const MIN_SAMPLE_AGE: usize = 2;
/// These samples span a group of 4 s, so that its keyframe does not count as an overload.
const WINDOW_SAMPLE_COUNT: usize = 17;

/// All sizes are in bytes of payload, plus one for each frame.
#[derive(Debug, Default)]
#[repr(C)]
pub(super) struct BacklogTrend {
    arrived_size: i64,
    /// `arrived_size` minus the size that was sent, newest first. Only differences have a meaning.
    samples: VecDeque<i64>,
    next_sample_at: Timestamp,
    is_shrinking: bool,
}

impl BacklogTrend {
    /// Counts records that a live stream has yet to send.
    #[inline]
    pub fn add_arrival(&mut self, size: u64) {
        self.arrived_size += size as i64;
    }

    /// Follows a write of a saturated session, which has sent `sent_size` in total.
    pub fn update(&mut self, now: Timestamp, sent_size: u64) {
        let backlog = self.arrived_size - sent_size as i64;
        if now >= self.next_sample_at {
            self.next_sample_at = now + SAMPLE_INTERVAL;
            self.samples.truncate(2 * WINDOW_SAMPLE_COUNT - 1);
            self.samples.push_front(backlog);
        }
        let iter_window =
            |index| self.samples.iter().skip(index * WINDOW_SAMPLE_COUNT).take(WINDOW_SAMPLE_COUNT);
        // The backlog also falls between two bursts, so a whole history must show that its minimum does.
        self.is_shrinking = iter_window(0).skip(MIN_SAMPLE_AGE).any(|sample| backlog < *sample)
            && (self.samples.len() < 2 * WINDOW_SAMPLE_COUNT || iter_window(0).min() < iter_window(1).min());
    }

    pub fn is_shrinking(&self) -> bool {
        self.is_shrinking
    }

    /// Records that the session has nothing to send.
    #[inline]
    pub fn clear(&mut self) {
        self.samples.clear();
        (self.next_sample_at, self.is_shrinking) = Default::default();
    }
}
