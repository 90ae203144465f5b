//! One byte for each cursor of a session, so that a new record can queue a cursor without loading it.

use smallvec::SmallVec;

use crate::cache::prefetch;
use crate::store::EntryId;

/// The cursor is in one of the scheduler's queues of cursors.
const QUEUED: u8 = 1;
/// A withdrawal waits for its records.
const BEFORE_WITHDRAWAL: u8 = 2;
/// [`super::Responder::is_steady`] holds. It may also hold without this flag.
const STEADY: u8 = 4;
/// The cursor is queued, and has a live stream that is not paused. A new record changes nothing about it.
const QUEUED_LIVE: u8 = 8;
/// The remaining bits count the cursor's entries in the scheduler's queue of chunks.
const ONE_CHUNK: u8 = 16;
const CHUNK_COUNT_MASK: u8 = !(ONE_CHUNK - 1);

#[derive(Debug, Default)]
pub(super) struct CursorFlags(SmallVec<[u8; 16]>);

impl CursorFlags {
    /// Clears the flags of a new cursor.
    pub fn insert(&mut self, entry: EntryId) {
        if entry.index() >= self.0.len() {
            self.0.resize(entry.index() + 1, 0);
        }
        self.0[entry.index()] = 0;
    }

    #[inline]
    pub fn prefetch(&self, entry: EntryId) {
        self.0.get(entry.index()).inspect(|flags| prefetch(*flags));
    }

    /// Returns false if the cursor has sent all that the store has for it.
    #[inline]
    pub fn is_queued(&self, entry: EntryId) -> bool {
        self.0[entry.index()] & (QUEUED | CHUNK_COUNT_MASK) != 0
    }

    #[inline]
    pub fn is_steady(&self, entry: EntryId) -> bool {
        self.0[entry.index()] & STEADY != 0
    }

    /// Returns whether a live record needs nothing of the cursor but these flags.
    #[inline]
    pub fn is_live(&self, entry: EntryId) -> bool {
        self.0[entry.index()] & (STEADY | QUEUED_LIVE) != 0
    }

    /// Follows [`Self::mark_queued`] for a live stream that is not paused. It lasts until [`Self::set_steady`].
    #[inline]
    pub fn mark_queued_live(&mut self, entry: EntryId) {
        self.0[entry.index()] |= QUEUED_LIVE;
    }

    /// Follows each turn of a cursor, and each change.
    #[inline]
    pub fn set_steady(&mut self, entry: EntryId, is_steady: bool) {
        let flags = &mut self.0[entry.index()];
        *flags = (*flags & !(STEADY | QUEUED_LIVE)) | (STEADY * u8::from(is_steady));
    }

    /// Returns whether the cursor was in no queue of cursors.
    #[inline]
    pub fn mark_queued(&mut self, entry: EntryId) -> bool {
        let flags = &mut self.0[entry.index()];
        std::mem::replace(flags, *flags | QUEUED) & QUEUED == 0
    }

    /// Makes a withdrawal wait for the records of a queued cursor.
    pub fn defer_withdrawal(&mut self, entry: EntryId) {
        self.0[entry.index()] |= BEFORE_WITHDRAWAL;
    }

    /// Counts a queued chunk, unless the cursor itself is queued or its count is at the limit.
    #[inline]
    pub fn try_add_chunk(&mut self, entry: EntryId) -> bool {
        let flags = &mut self.0[entry.index()];
        let is_added = *flags & QUEUED == 0 && *flags < CHUNK_COUNT_MASK;
        *flags += ONE_CHUNK * u8::from(is_added);
        is_added
    }

    /// Follows the turn of a chunk. Returns whether a withdrawal has waited for it, and may now follow.
    #[inline]
    pub fn remove_chunk(&mut self, entry: EntryId) -> bool {
        self.0[entry.index()] -= ONE_CHUNK;
        self.take_withdrawal(entry)
    }

    /// Like [`Self::remove_chunk`], for the last turn of a cursor.
    #[inline]
    pub fn clear_queued(&mut self, entry: EntryId) -> bool {
        self.0[entry.index()] &= !QUEUED;
        self.take_withdrawal(entry)
    }

    #[inline]
    fn take_withdrawal(&mut self, entry: EntryId) -> bool {
        let flags = &mut self.0[entry.index()];
        let is_due = *flags & !STEADY == BEFORE_WITHDRAWAL;
        if is_due {
            *flags &= STEADY;
        }
        is_due
    }
}
