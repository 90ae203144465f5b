//! One byte for each cursor of a session, so that a new record can queue a cursor without loading it.

use smallvec::SmallVec;

use crate::store::EntryId;

/// The cursor is in one of the scheduler's queues. Otherwise it has sent all that the store has for it.
const QUEUED: u8 = 1;
/// It is queued, and a withdrawal waits for its records.
const BEFORE_WITHDRAWAL: u8 = 2;
/// [`super::Responder::is_steady`] holds. It may also hold without this flag.
const STEADY: u8 = 4;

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
    pub fn is_queued(&self, entry: EntryId) -> bool {
        self.0[entry.index()] & QUEUED != 0
    }

    #[inline]
    pub fn is_steady(&self, entry: EntryId) -> bool {
        self.0[entry.index()] & STEADY != 0
    }

    #[inline]
    pub fn set_steady(&mut self, entry: EntryId, is_steady: bool) {
        let flags = &mut self.0[entry.index()];
        *flags = (*flags & !STEADY) | (STEADY * u8::from(is_steady));
    }

    /// Returns whether the cursor was idle.
    #[inline]
    pub fn mark_queued(&mut self, entry: EntryId) -> bool {
        let flags = &mut self.0[entry.index()];
        std::mem::replace(flags, *flags | QUEUED) & QUEUED == 0
    }

    /// Makes a withdrawal wait for the records of a queued cursor.
    pub fn defer_withdrawal(&mut self, entry: EntryId) {
        self.0[entry.index()] |= BEFORE_WITHDRAWAL;
    }

    /// Returns whether a withdrawal has waited for the cursor.
    #[inline]
    pub fn mark_idle(&mut self, entry: EntryId) -> bool {
        let flags = &mut self.0[entry.index()];
        std::mem::replace(flags, *flags & STEADY) & BEFORE_WITHDRAWAL != 0
    }
}
