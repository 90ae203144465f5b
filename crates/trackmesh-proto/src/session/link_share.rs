//! How much of a session the messages that precede its records may take (D11).

use crate::batch::Batch;
use crate::limits::MAX_BATCH_BYTES;

/// While records wait, each share is one in this many bytes.
const BYTES_PER_SHARE_BYTE: usize = 5;

/// The shares are separate, so that a flood of queries delays no edit or repair.
#[derive(Debug, Default)]
pub(crate) struct LinkShares {
    /// For queued session messages, and for a relay's edits, resume cursors, fetches and cancellations.
    pub control: LinkShare,
    /// For `SEEK`, `RECALL` and their answers.
    pub queries: LinkShare,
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
pub(crate) struct LinkShare {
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
