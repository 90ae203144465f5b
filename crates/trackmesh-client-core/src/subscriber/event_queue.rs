//! The events that the application has not yet read, and the memory of their payloads.

use std::cell::Cell;
use std::collections::VecDeque;

use bytes::{Bytes, BytesMut};

use super::event::Event;

/// Small payloads share allocations of this size, which a retained payload keeps alive.
const PAYLOAD_ARENA_BYTES: usize = 8 * 1024;
/// A longer queue is freed once it is empty.
const MAX_SPARE_LENGTH: usize = 256;

thread_local! {
    /// The memory of the last queue that became empty on this thread. The next subscriber finds it in the CPU cache.
    static SPARE_QUEUE: Cell<EventQueue> = Cell::default();
}

#[derive(Debug, Default)]
pub(super) struct EventQueue {
    pub events: VecDeque<Event>,
    arena: BytesMut,
}

impl EventQueue {
    /// An empty queue keeps no memory.
    #[inline]
    pub fn pop_event(&mut self) -> Option<Event> {
        let event = self.events.pop_front();
        if event.is_none() && self.events.capacity() > 0 {
            let queue = std::mem::take(self);
            if queue.arena.capacity() > 0 && queue.events.capacity() <= MAX_SPARE_LENGTH {
                _ = SPARE_QUEUE.try_with(|spare| spare.set(queue));
            }
        }
        event
    }

    /// Precedes the event that has the result.
    #[inline]
    pub fn copy_payload(&mut self, payload: &[u8]) -> Bytes {
        if payload.len() > PAYLOAD_ARENA_BYTES / 4 {
            return Bytes::copy_from_slice(payload);
        }
        if self.arena.capacity() <= payload.len() {
            self.refill_arena();
        }
        self.arena.extend_from_slice(payload);
        self.arena.split().freeze()
    }

    /// Leaves more than a quarter of [`PAYLOAD_ARENA_BYTES`] in the arena.
    fn refill_arena(&mut self) {
        if self.arena.capacity() == 0 {
            let mut spare = SPARE_QUEUE.try_with(Cell::take).unwrap_or_default();
            if self.events.capacity() < spare.events.capacity() {
                spare.events.extend(self.events.drain(..));
                self.events = spare.events;
            }
            self.arena = spare.arena;
        }
        // This reuses the allocation if the application has dropped all its payloads.
        if self.arena.capacity() <= PAYLOAD_ARENA_BYTES / 4 && !self.arena.try_reclaim(PAYLOAD_ARENA_BYTES) {
            self.arena = BytesMut::with_capacity(PAYLOAD_ARENA_BYTES);
        }
    }
}
