//! Input that waits for a work budget.

use std::collections::VecDeque;

use bytes::Bytes;

/// A driver reads no more from a session that has this much input waiting.
const MAX_BACKLOG_BYTES: usize = 256 * 1024;

#[derive(Debug, Default)]
pub struct Backlog {
    chunks: VecDeque<Bytes>,
    byte_count: usize,
}

impl Backlog {
    pub fn is_empty(&self) -> bool {
        self.chunks.is_empty()
    }

    pub fn has_capacity(&self) -> bool {
        self.byte_count < MAX_BACKLOG_BYTES
    }

    pub fn push_back(&mut self, input: &[u8]) {
        if !input.is_empty() {
            self.byte_count += input.len();
            self.chunks.push_back(Bytes::copy_from_slice(input));
        }
    }

    /// Returns the undecoded end of a popped chunk.
    pub fn push_front(&mut self, chunk: Bytes) {
        self.byte_count += chunk.len();
        self.chunks.push_front(chunk);
    }

    pub fn pop_front(&mut self) -> Option<Bytes> {
        self.chunks.pop_front().inspect(|chunk| self.byte_count -= chunk.len())
    }
}
