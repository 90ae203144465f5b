//! Finding the track of a chunk with one prefetchable load.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use crate::Alias;
use crate::cache::prefetch;
use crate::store::EntryId;

/// With fewer tracks, the hash table of aliases stays in the CPU cache.
const MIN_TRACK_COUNT: usize = 64;
/// Bounds the time for clearing the hints. One thread cannot receive this many running tracks.
const MAX_HINT_COUNT: usize = 1 << 17;

/// A direct-mapped cache in front of the hash table of aliases, whose two dependent loads cannot be prefetched.
///
/// A peer numbers its tracks consecutively, so few collide. A hint is verified before use, so none is ever removed.
#[derive(Debug, Default)]
pub(super) struct AliasHints(Box<[AtomicU32]>);

impl AliasHints {
    /// Follows a chunk of a session that has `track_count` tracks. One without records therefore has no hints.
    #[inline]
    pub fn reserve(&mut self, track_count: usize) {
        if track_count >= MIN_TRACK_COUNT && self.0.len() < (2 * track_count).min(MAX_HINT_COUNT) {
            let hint_count = (2 * track_count).next_power_of_two().min(MAX_HINT_COUNT);
            self.0 = std::iter::repeat_with(AtomicU32::default).take(hint_count).collect();
        }
    }

    #[inline]
    fn get_hint(&self, alias: Alias) -> Option<&AtomicU32> {
        self.0.get(alias.0 as usize & self.0.len().wrapping_sub(1))
    }

    #[inline]
    pub fn prefetch_hint(&self, alias: Alias) {
        self.get_hint(alias).inspect(|hint| prefetch(*hint));
    }

    /// Returns an entry that probably has `alias`, and may have been removed.
    #[inline]
    pub fn guess_entry(&self, alias: Alias) -> Option<EntryId> {
        Some(EntryId::from_index(self.get_hint(alias)?.load(Relaxed) as usize))
    }

    pub fn insert(&self, alias: Alias, entry: EntryId) {
        self.get_hint(alias).inspect(|hint| hint.store(entry.index() as u32, Relaxed));
    }
}
