//! The messages that a worker has left to the core, while it goes on to append the chunks of other tracks.
//!
//! A busy link has some control message in every millisecond. If each stopped the worker, the core would decode nearly all
//! chunks in exclusive sections (`journal/worker-responders.md`).

use crate::wire::{Message, SessionMessage, TrackMessage};
use crate::{Alias, Timestamp};

/// Beyond this, the worker leaves all further input to the core.
const MAX_DEFERRED_BYTES: usize = 64 * 1024;
const ALIAS_BIT_COUNT: usize = 2048;

#[derive(Debug)]
pub struct DeferredInput {
    pub started_at: Timestamp,
    /// Whole messages, in order.
    messages: Vec<u8>,
    /// The aliases that they name, modulo the number of bits.
    alias_bits: [u64; ALIAS_BIT_COUNT / 64],
    /// The input that has been decoded since the first of them. An `ACK` must not cover it before they are handled.
    uncounted_bytes: u64,
    /// What is left of the bytes that have returned to the backlog.
    repeated_bytes: usize,
    /// Whether an `ACK` that was due has omitted `uncounted_bytes`.
    pub repeats_ack: bool,
}

impl DeferredInput {
    pub fn new(now: Timestamp, repeats_ack: bool) -> Self {
        let (messages, alias_bits, uncounted_bytes, repeated_bytes) = Default::default();
        Self { started_at: now, messages, alias_bits, uncounted_bytes, repeated_bytes, repeats_ack }
    }

    /// Returns whether a chunk with `alias` must not overtake the messages.
    #[inline]
    pub fn blocks_alias(&self, alias: Alias) -> bool {
        let index = alias.0 as usize % ALIAS_BIT_COUNT;
        self.alias_bits[index / 64] >> (index % 64) & 1 == 1
    }

    fn block_alias(&mut self, alias: Alias) {
        let index = alias.0 as usize % ALIAS_BIT_COUNT;
        self.alias_bits[index / 64] |= 1 << (index % 64);
    }

    /// Keeps `message`, whose encoding is `bytes`. Returns false if it has no capacity, or no chunk may overtake it.
    pub fn try_push_message(&mut self, message: &Message<'_>, bytes: &[u8]) -> bool {
        use {SessionMessage as Session, TrackMessage as Track};
        match message {
            _ if self.messages.len() >= MAX_DEFERRED_BYTES => return false,
            Message::Session(Session::Hello(_) | Session::Close(_) | Session::Token(_)) => return false,
            // The delay that it shows applies to the chunks that follow it, and to none before it (L6).
            Message::Session(Session::Clock { .. }) => return false,
            Message::Chunk(chunk) => self.block_alias(chunk.alias),
            Message::Track(Track::Announce(announce)) => self.block_alias(announce.alias),
            Message::Track(
                Track::Withdraw { alias, .. } | Track::Repair { alias, .. } | Track::Gap { alias, .. },
            )
            | Message::Session(Session::Rate { alias, .. } | Session::Paused { alias, .. }) => {
                self.block_alias(*alias)
            }
            Message::Track(Track::Unpark { runs, .. }) => {
                if runs.iter().fold(0, |sum, run| run.count.saturating_add(sum)) > ALIAS_BIT_COUNT as u64 {
                    return false;
                }
                let aliases =
                    runs.iter().flat_map(|run| (0..run.count).map(|offset| run.alias.0.wrapping_add(offset)));
                aliases.for_each(|alias| self.block_alias(Alias(alias)));
            }
            Message::Session(Session::Overdue(overdue)) => {
                overdue.tracks.iter().for_each(|(alias, _)| self.block_alias(*alias))
            }
            Message::Track(_) | Message::Session(_) => {}
        }
        self.messages.extend_from_slice(bytes);
        true
    }

    /// Returns the input that the core must decode before the backlog: the messages, and then `partial_input`.
    pub fn take_input(&mut self, partial_input: &mut Vec<u8>) -> Vec<u8> {
        let mut input = std::mem::take(&mut self.messages);
        if !input.is_empty() {
            input.extend(std::mem::take(partial_input));
            self.repeated_bytes = input.len();
        }
        input
    }

    /// Follows the decoding of `byte_count` bytes. Once all messages are handled, it returns the bytes to count as read.
    pub fn count_decoded_bytes(&mut self, byte_count: usize) -> Option<u64> {
        let repeated_bytes = byte_count.min(self.repeated_bytes);
        self.repeated_bytes -= repeated_bytes;
        self.uncounted_bytes += (byte_count - repeated_bytes) as u64;
        (self.messages.is_empty() && self.repeated_bytes == 0).then_some(self.uncounted_bytes)
    }
}
