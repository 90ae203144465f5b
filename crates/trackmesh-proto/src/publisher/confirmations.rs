//! Which of the application's writes a relay has read (D9).

use super::shares::ShareSet;
use crate::Timestamp;
use crate::scope::Share;
use std::collections::VecDeque;

/// A point in the application's sequence of writes.
#[derive(Clone, Copy, Debug, Default, Eq, Ord, PartialEq, PartialOrd)]
pub(super) struct Checkpoint {
    /// Frames and track ends.
    pub write_count: u64,
    pub time: Timestamp,
}

/// The progress of one session.
#[derive(Debug, Default)]
pub(super) struct Confirmations {
    /// Offsets in the session's output that are not yet acknowledged, each with the writes that precede it, and
    /// the shares that the session announced.
    checkpoints: VecDeque<(u64, Checkpoint, ShareSet)>,
    /// The offset at which the session last had nothing to send.
    pub idle_offset: u64,
    /// The `flush_id` of the latest `FLUSH`.
    pub flush_id: u64,
    /// The `flush_id` of the latest `CONFIRM`.
    pub confirmed_id: u64,
    /// The lowest `flush_id` that covers all shares of the session.
    pub min_flush_id: u64,
}

impl Confirmations {
    /// Returns the `flush_id` that the relay has confirmed for all shares of the session.
    pub fn get_confirmed_id(&self) -> Option<u64> {
        Some(self.confirmed_id).filter(|id| *id >= self.min_flush_id)
    }

    /// Records that the first `offset` bytes of the session contain the writes to `shares` up to `checkpoint`.
    pub fn handle_idle(&mut self, offset: u64, checkpoint: Checkpoint, shares: ShareSet) {
        self.checkpoints.pop_back_if(|last| last.0 == offset);
        self.checkpoints.push_back((offset, checkpoint, shares));
        self.idle_offset = offset;
    }

    /// Returns the time of the oldest checkpoint that the relay has not read.
    pub fn get_oldest_unread_time(&self) -> Option<Timestamp> {
        self.checkpoints.front().map(|entry| entry.1.time)
    }

    /// Advances each share's entry in `acknowledged` to its newest checkpoint within `bytes_read`.
    pub fn handle_ack(&mut self, bytes_read: u64, acknowledged: &mut [Checkpoint; Share::COUNT]) {
        while let Some((_, checkpoint, shares)) = self.checkpoints.pop_front_if(|first| first.0 <= bytes_read)
        {
            for index in (0..Share::COUNT).filter(|index| shares[*index]) {
                acknowledged[index] = acknowledged[index].max(checkpoint);
            }
        }
    }
}
