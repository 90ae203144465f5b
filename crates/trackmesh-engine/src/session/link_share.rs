//! How much of a session the messages that precede its records may take (D11).

use std::time::Duration;

use crate::Timestamp;
use crate::batch::Batch;
use crate::limits::{MAX_BATCH_BYTES, MAX_MESSAGE_BYTES};

/// While records wait, each share is one in this many bytes.
const BYTES_PER_SHARE_BYTE: usize = 5;
/// The largest query window is 512 KiB, which holds all the queries that an outbox can queue.
const MAX_QUERY_WINDOW_DOUBLINGS: u32 = 4;
/// A query window that has not been full for this long shrinks to its minimum, because the capacity may have changed.
const QUERY_WINDOW_LIFETIME: Duration = Duration::from_secs(3);

/// The shares are separate, so that a flood of queries delays no edit or repair.
#[derive(Debug, Default)]
pub struct LinkShares {
    /// For queued session messages, and for a relay's edits, resume cursors, fetches and cancellations.
    pub control: LinkShare,
    /// For `SEEK`, `RECALL` and their answers.
    pub queries: LinkShare,
    pub query_window: QueryWindow,
}

impl LinkShares {
    /// Refills both token buckets for a batch of `byte_count` bytes.
    #[inline]
    pub fn handle_batch(&mut self, byte_count: usize) {
        for share in [&mut self.control, &mut self.queries] {
            share.spent_tokens = share.spent_tokens.saturating_sub(byte_count);
        }
    }
}

/// A token bucket of [`MAX_BATCH_BYTES`] tokens, which gains one for each byte that the session sends.
#[derive(Debug, Default)]
pub struct LinkShare {
    spent_tokens: usize,
}

impl LinkShare {
    /// There is no limit unless the session `has_records` queued.
    #[inline]
    pub fn count_free_bytes(&self, has_records: bool) -> usize {
        match has_records {
            true => MAX_BATCH_BYTES.saturating_sub(self.spent_tokens) / BYTES_PER_SHARE_BYTE,
            false => usize::MAX,
        }
    }

    /// Calls `write` with the capacity that the share allows. Returns whether it has used all of that.
    #[inline]
    pub fn limit_output<'a>(
        &mut self,
        batch: &mut Batch<'a>,
        has_records: bool,
        write: impl FnOnce(&mut Batch<'a>),
    ) -> bool {
        batch.with_limit(self.count_free_bytes(has_records), |batch| {
            let start = batch.len();
            write(batch);
            if has_records {
                self.spent_tokens += BYTES_PER_SHARE_BYTE * (batch.len() - start);
            }
            !batch.has_capacity()
        })
    }
}

/// Bounds the queries that a client has not acknowledged. A share does not apply while the socket accepts every
/// record, and the send window (L7) starts only once the buffers on the path have filled.
#[derive(Debug, Default)]
pub struct QueryWindow {
    /// The window is [`MAX_MESSAGE_BYTES`], doubled this many times.
    doubling_count: u32,
    /// The bytes of queries since the window last opened.
    byte_count: usize,
    /// While the window is closed: the `bytes_read` that opens it.
    end_offset: Option<u64>,
    closed_at: Timestamp,
}

impl QueryWindow {
    pub fn is_open(&self) -> bool {
        self.end_offset.is_none()
    }

    pub fn add_bytes(&mut self, byte_count: usize) {
        self.byte_count = self.byte_count.saturating_add(byte_count);
    }

    /// Closes a full window at the stream offset `sent_bytes`. Returns whether it did, so that `PING` is due.
    pub fn try_close(&mut self, now: Timestamp, sent_bytes: u64) -> bool {
        if now >= self.closed_at + QUERY_WINDOW_LIFETIME {
            self.doubling_count = 0;
        }
        let is_full = self.byte_count >= MAX_MESSAGE_BYTES << self.doubling_count;
        if is_full {
            (self.byte_count, self.end_offset, self.closed_at) = (0, Some(sent_bytes), now);
        }
        is_full
    }

    /// Returns whether `bytes_read` opens the window. That doubles if it has added under a quarter to `round_trip`, and
    /// halves otherwise.
    pub fn handle_ack(&mut self, now: Timestamp, bytes_read: u64, round_trip: Duration) -> bool {
        let has_opened = self.end_offset.take_if(|offset| bytes_read >= *offset).is_some();
        if has_opened {
            self.doubling_count = match now < self.closed_at + round_trip + round_trip / 4 {
                true => (self.doubling_count + 1).min(MAX_QUERY_WINDOW_DOUBLINGS),
                false => self.doubling_count.saturating_sub(1),
            };
        }
        has_opened
    }
}
