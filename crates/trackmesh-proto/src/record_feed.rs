//! The queue that tells the workers of a relay which tracks have new records (`journal/worker-threads.md`).
//!
//! The core appends one entry for each chunk, whatever the number of readers. Each worker reads all entries, and queues
//! its own cursors.
#![allow(dead_code, reason = "no worker reads the feed yet")]

use crate::responder::NewRecords;
use crate::store::TrackId;

/// A larger capacity is freed when the feed is cleared.
const RETAINED_ENTRY_COUNT: usize = 16 * 1024;

/// The number of entries that precede a reader's next one, since the feed was created.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub(crate) struct FeedPosition(u64);

#[derive(Debug, Default)]
pub(crate) struct RecordFeed {
    /// Whether any worker reads the feed.
    pub is_enabled: bool,
    entries: Vec<(TrackId, NewRecords)>,
    start: FeedPosition,
    /// One bit for each track that has an entry.
    track_bits: Vec<u64>,
}

impl RecordFeed {
    #[inline]
    pub fn push(&mut self, id: TrackId, records: NewRecords) {
        self.entries.push((id, records));
        if id.index() / 64 >= self.track_bits.len() {
            self.track_bits.resize(id.index() / 64 + 1, 0);
        }
        self.track_bits[id.index() / 64] |= 1 << (id.index() % 64);
    }

    /// Returns whether track `id` has had an entry since [`Self::clear`].
    #[inline]
    pub fn has_track(&self, id: TrackId) -> bool {
        self.track_bits.get(id.index() / 64).is_some_and(|bits| bits >> (id.index() % 64) & 1 == 1)
    }

    #[inline]
    pub fn get_end(&self) -> FeedPosition {
        FeedPosition(self.start.0 + self.entries.len() as u64)
    }

    /// Returns the entries from `position`, and advances it to the end. Panics if some of them have been cleared.
    #[inline]
    pub fn read_entries(&self, position: &mut FeedPosition) -> &[(TrackId, NewRecords)] {
        let index = std::mem::replace(position, self.get_end()).0.checked_sub(self.start.0);
        &self.entries[index.expect("every worker has read the entries that were cleared") as usize..]
    }

    /// Drops all entries, which every worker must have read.
    pub fn clear(&mut self) {
        self.start = self.get_end();
        self.entries.drain(..).for_each(|(id, _)| self.track_bits[id.index() / 64] = 0);
        self.entries.shrink_to(RETAINED_ENTRY_COUNT);
    }
}
