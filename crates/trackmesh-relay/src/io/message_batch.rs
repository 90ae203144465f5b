//! The input or output of several sessions, which passes between system calls and one hold of the relay's lock.

use std::collections::VecDeque;

/// A queue of messages of type `M`, each with a payload that may be empty.
pub(super) struct MessageBatch<M> {
    /// Each with the end of its payload.
    messages: VecDeque<(M, usize)>,
    /// A message's payload is appended before the message is pushed.
    pub payloads: Vec<u8>,
    /// The start of the first message's payload.
    start: usize,
}

impl<M> Default for MessageBatch<M> {
    fn default() -> Self {
        Self { messages: VecDeque::new(), payloads: Vec::new(), start: 0 }
    }
}

impl<M> MessageBatch<M> {
    pub fn is_empty(&self) -> bool {
        self.messages.is_empty()
    }

    /// Returns whether it has `message_count` messages, or `byte_count` bytes of payload. Those of the messages that
    /// were popped count until it is empty.
    pub fn has_reached(&self, message_count: usize, byte_count: usize) -> bool {
        self.messages.len() >= message_count || self.payloads.len() >= byte_count
    }

    pub fn push(&mut self, message: M) {
        self.messages.push_back((message, self.payloads.len()));
    }

    /// Passes the first message and its payload to `handle_message`. Returns false if there is none.
    pub fn pop(&mut self, handle_message: impl FnOnce(M, &mut [u8])) -> bool {
        let Some((message, end)) = self.messages.pop_front() else { return false };
        handle_message(message, &mut self.payloads[std::mem::replace(&mut self.start, end)..end]);
        if self.messages.is_empty() {
            self.payloads.clear();
            self.start = 0;
        }
        true
    }
}
