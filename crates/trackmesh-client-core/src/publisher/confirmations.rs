//! Which of the application's writes a relay has read (D9).

use super::shares::ShareSet;
use crate::Timestamp;
use crate::scope::Share;
use std::collections::VecDeque;
use std::time::Duration;

/// A point in the application's sequence of writes.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Checkpoint {
    /// Frames and track ends.
    pub write_count: u64,
    pub time: Timestamp,
}

impl Checkpoint {
    /// One that is recorded in a backlog has only a lower bound of `write_count`, so the fields are compared separately.
    pub fn min(self, other: Self) -> Self {
        Self { write_count: self.write_count.min(other.write_count), time: self.time.min(other.time) }
    }

    fn max(self, other: Self) -> Self {
        Self { write_count: self.write_count.max(other.write_count), time: self.time.max(other.time) }
    }
}

/// An offset in a session's output.
#[derive(Debug)]
pub(super) struct SentOffset {
    pub offset: u64,
    pub sent_at: Timestamp,
    /// The writes to `shares` that precede it.
    pub checkpoint: Checkpoint,
    pub shares: ShareSet,
}

/// The progress of one session.
#[derive(Debug, Default)]
pub(super) struct Confirmations {
    /// Those that are not yet acknowledged.
    offsets: VecDeque<SentOffset>,
    /// For the last two `ACK`s that showed progress, the age of the oldest output that they did not include.
    unread_ages: [Duration; 2],
    /// When the session last had nothing to send.
    pub idle_at: Timestamp,
    /// The size of the frames that it had sent by then.
    pub idle_sent_bytes: u64,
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

    pub fn insert_offset(&mut self, mut sent: SentOffset) {
        if let Some(last) =
            self.offsets.pop_back_if(|last| (last.offset, last.shares) == (sent.offset, sent.shares))
        {
            sent.checkpoint = sent.checkpoint.max(last.checkpoint);
        }
        self.offsets.push_back(sent);
    }

    /// Returns the time of the oldest offset that the relay has not read.
    pub fn get_oldest_unread_time(&self) -> Option<Timestamp> {
        self.offsets.front().map(|sent| sent.sent_at)
    }

    /// Returns a lower bound of the current round trip, with its queues. A break can have raised only the last sample.
    pub fn get_min_round_trip(&self) -> Duration {
        self.unread_ages[0].min(self.unread_ages[1])
    }

    /// Advances each share's entry in `acknowledged` to its newest checkpoint within `bytes_read`.
    pub fn handle_ack(
        &mut self,
        now: Timestamp,
        bytes_read: u64,
        acknowledged: &mut [Checkpoint; Share::COUNT],
    ) {
        let old_count = self.offsets.len();
        while let Some(sent) = self.offsets.pop_front_if(|first| first.offset <= bytes_read) {
            for index in (0..Share::COUNT).filter(|index| sent.shares[*index]) {
                acknowledged[index] = acknowledged[index].max(sent.checkpoint);
            }
        }
        if self.offsets.len() < old_count {
            let unread_age = now.duration_since(self.get_oldest_unread_time().unwrap_or(now));
            self.unread_ages = [self.unread_ages[1], unread_age];
        }
    }
}
