//! The output of one session for one write.

use crate::wire::Chunk;
use crate::wire::{AnnounceRef, SessionMessage, TrackMessage};

/// Writers test [`Batch::has_capacity`] before each message, so the last one may exceed the limit.
pub struct Batch<'a> {
    bytes: &'a mut Vec<u8>,
    /// The bytes before this index belong to the driver.
    start: usize,
    /// The bytes from `start` that belong to earlier batches of the session.
    staged_bytes: usize,
    max_bytes: usize,
    record_bytes: usize,
    /// The length from which it takes no record or route change (L7).
    window_bytes: usize,
}

impl<'a> Batch<'a> {
    pub fn new(bytes: &'a mut Vec<u8>, max_bytes: usize) -> Self {
        Self {
            start: bytes.len(),
            bytes,
            staged_bytes: 0,
            max_bytes,
            record_bytes: 0,
            window_bytes: usize::MAX,
        }
    }

    /// Moves as much of `staged_output` as fits into an empty batch. It does not count toward [`Self::len`].
    #[cold]
    pub fn move_staged_bytes(&mut self, staged_output: &mut Vec<u8>) {
        self.staged_bytes = staged_output.len().min(self.count_free_bytes());
        self.bytes.extend_from_slice(&staged_output[..self.staged_bytes]);
        *staged_output = staged_output.split_off(self.staged_bytes);
    }

    /// Applies the limits of a session's send window.
    #[inline]
    pub fn set_window(&mut self, (batch_bytes, window_bytes): (usize, usize)) {
        self.max_bytes = self.max_bytes.min((self.start + self.staged_bytes).saturating_add(batch_bytes));
        self.window_bytes = window_bytes;
    }

    #[inline]
    pub fn count_free_window_bytes(&self) -> usize {
        self.window_bytes.saturating_sub(self.len())
    }

    pub fn len(&self) -> usize {
        self.bytes.len() - self.start - self.staged_bytes
    }

    pub fn count_control_bytes(&self) -> usize {
        self.len() - self.record_bytes
    }

    #[inline]
    pub fn has_capacity(&self) -> bool {
        self.bytes.len() < self.max_bytes
    }

    #[inline]
    pub fn count_free_bytes(&self) -> usize {
        self.max_bytes.saturating_sub(self.bytes.len())
    }

    /// Calls `write` with at most `free_bytes` of capacity.
    #[inline]
    pub fn with_limit<T>(&mut self, free_bytes: usize, write: impl FnOnce(&mut Self) -> T) -> T {
        let max_bytes = self.max_bytes;
        self.max_bytes = max_bytes.min(self.bytes.len().saturating_add(free_bytes));
        let result = write(self);
        self.max_bytes = max_bytes;
        result
    }

    pub fn write_message(&mut self, message: TrackMessage) {
        message.encode(self.bytes);
    }

    pub fn write_announce(&mut self, announce: &AnnounceRef<'_>) {
        announce.encode_message(self.bytes);
    }

    pub fn write_session_message(&mut self, message: SessionMessage<'_>) {
        message.encode(self.bytes);
    }

    pub fn write_encoded_message(&mut self, bytes: &[u8]) {
        self.bytes.extend_from_slice(bytes);
    }

    /// Returns the bytes written.
    #[inline(always)]
    pub fn write_chunk(&mut self, chunk: &Chunk<'_>) -> usize {
        let byte_count = chunk.encode(self.bytes);
        self.record_bytes += byte_count;
        byte_count
    }

    #[inline(always)]
    pub fn write_encoded_chunk(&mut self, bytes: &[u8]) {
        self.bytes.extend_from_slice(bytes);
        self.record_bytes += bytes.len();
    }
}
