//! How much one write takes. A large write costs less for each byte, and delays the marker behind it for longer.

use std::time::Duration;

use trackmesh_engine::limits::MAX_BATCH_BYTES;

use crate::socket::MAX_UNSENT_BYTES;

/// The batch size of a slow link. A marker waits 33 ms behind it at 1 Mbit/s.
const MIN_BATCH_BYTES: usize = 4 * 1024;
/// The batch size of a fast link.
pub(super) const FAST_BATCH_BYTES: usize = 2 * MAX_BATCH_BYTES;
/// A batch that waits longer for room in the socket quarters the next one.
const SLOW_WRITE_DURATION: Duration = Duration::from_millis(20);
/// A link is fast while no batch waits longer, which takes 260 Mbit/s for [`FAST_BATCH_BYTES`].
const FAST_WRITE_DURATION: Duration = Duration::from_millis(4);

#[derive(Clone, Copy)]
pub(super) struct BatchSize(usize);

impl BatchSize {
    pub const INITIAL: Self = Self(MAX_BATCH_BYTES);

    pub fn get_bytes(self) -> usize {
        self.0
    }

    /// Returns the value of `TCP_NOTSENT_LOWAT`. On a fast link it lets the socket take a batch in one call.
    pub fn get_max_unsent_bytes(self) -> u32 {
        if self.0 == FAST_BATCH_BYTES { 2 * FAST_BATCH_BYTES as u32 } else { MAX_UNSENT_BYTES }
    }

    /// The socket has accepted a batch of `byte_count` bytes, after it had no room for `blocked_duration`.
    pub fn handle_write(&mut self, byte_count: usize, blocked_duration: Duration) {
        let limit = if blocked_duration > FAST_WRITE_DURATION { MAX_BATCH_BYTES } else { FAST_BATCH_BYTES };
        self.0 = if blocked_duration > SLOW_WRITE_DURATION {
            (self.0 / 4).max(MIN_BATCH_BYTES)
        } else if byte_count >= self.0 {
            (self.0 + self.0 / 8).min(limit)
        } else {
            self.0.min(limit)
        };
    }
}
