//! The queue that tells the workers of a relay which tracks have new records or routes (`journal/worker-responders.md`).
//!
//! The core appends one entry for each change, whatever the number of readers. Each worker reads all entries, and
//! applies them to its own sessions.

use crate::Scope;
use crate::cache::prefetch_for_write;
use crate::interest::Availability;
use crate::responder::NewRecords;
use crate::store::{Track, TrackId};

/// A larger capacity is freed when the feed is trimmed.
const RETAINED_ENTRY_COUNT: usize = 16 * 1024;

#[derive(Clone, Copy, Debug)]
pub(crate) enum TrackChange {
    Records(NewRecords),
    /// It is that of the time of the change, because a stall that has since ended must still be announced (S2).
    Availability(Scope, Availability),
    /// The cursors that wait for a missing record must look for it again (D5).
    Supply {
        /// Whether the track then lacked announced records. Those must not overtake a route change that precedes them.
        has_missing_records: bool,
    },
}

impl TrackChange {
    pub fn build_supply(track: &Track) -> Self {
        Self::Supply { has_missing_records: track.known_end != track.head_seq }
    }
}

/// The number of entries that precede a reader's next one, since the feed was created.
#[derive(Clone, Copy, Debug, Default, Eq, Ord, PartialEq, PartialOrd)]
pub(crate) struct FeedPosition(u64);

#[derive(Debug, Default)]
pub(crate) struct TrackFeed {
    /// Whether any worker reads the feed.
    pub is_enabled: bool,
    entries: Vec<(TrackId, TrackChange)>,
    start: FeedPosition,
}

impl TrackFeed {
    #[inline]
    pub fn push(&mut self, id: TrackId, change: TrackChange) {
        if self.is_enabled {
            self.entries.push((id, change));
        }
    }

    /// Prefetches the memory of the next `entry_count` entries, which every worker has read in an earlier use.
    #[inline]
    pub fn prefetch_end(&mut self, entry_count: usize) {
        self.entries.spare_capacity_mut().iter().take(entry_count).for_each(prefetch_for_write);
    }

    #[inline]
    pub fn count_unread_entries(&self, position: FeedPosition) -> usize {
        (self.get_end().0 - position.0) as usize
    }

    #[inline]
    pub fn get_end(&self) -> FeedPosition {
        FeedPosition(self.start.0 + self.entries.len() as u64)
    }

    /// Returns the entries from `position`, and advances it to the end. Panics if some of them have been removed.
    #[inline]
    pub fn read_entries(&self, position: &mut FeedPosition) -> &[(TrackId, TrackChange)] {
        let index = std::mem::replace(position, self.get_end()).0.checked_sub(self.start.0);
        &self.entries[index.expect("every worker has read the entries that were removed") as usize..]
    }

    /// Drops the entries before `position`, which every worker must have read.
    pub fn remove_entries_before(&mut self, position: FeedPosition) {
        self.entries.drain(..(position.0 - self.start.0) as usize);
        self.entries.shrink_to(RETAINED_ENTRY_COUNT.max(4 * self.entries.len()));
        self.start = position;
    }
}
