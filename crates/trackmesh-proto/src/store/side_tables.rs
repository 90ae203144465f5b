//! Tables in which other components keep their own state for the tracks of a store.

use std::hash::BuildHasher;
use std::num::NonZeroU32;
use std::ops::{Index, IndexMut};

use slab::Slab;

use super::TrackId;
use crate::collections::{ShardedTable, compute_growth, reserve_tightly};

/// A value for every track.
#[derive(Debug, Default)]
pub(crate) struct TrackColumn<T> {
    values: Vec<T>,
    /// The value of the tracks beyond `values`.
    default: T,
}

impl<T> Index<TrackId> for TrackColumn<T> {
    type Output = T;

    #[inline]
    fn index(&self, id: TrackId) -> &T {
        self.values.get(id.index()).unwrap_or(&self.default)
    }
}

impl<T: Default> IndexMut<TrackId> for TrackColumn<T> {
    #[inline]
    fn index_mut(&mut self, id: TrackId) -> &mut T {
        if id.index() >= self.values.len() {
            reserve_tightly(&mut self.values, id.index() + 1);
            self.values.resize_with(id.index() + 1, T::default);
        }
        &mut self.values[id.index()]
    }
}

/// A value that contains its key, so that the key costs no padding.
pub(crate) trait TrackEntry {
    fn get_track(&self) -> TrackId;
}

/// The index of an entry in a [`TrackMap`], valid until that entry is removed.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub(crate) struct EntryId(NonZeroU32);

impl EntryId {
    pub fn from_index(index: usize) -> Self {
        Self(NonZeroU32::MIN.saturating_add(index as u32))
    }

    #[inline]
    pub fn index(self) -> usize {
        self.0.get() as usize - 1
    }
}

/// A value for some tracks. The per-record path reaches one by its [`EntryId`], without hashing.
#[derive(Debug)]
pub(crate) struct TrackMap<T> {
    entries: Slab<T>,
    ids: ShardedTable<EntryId>,
    hasher: foldhash::fast::RandomState,
    /// Where [`TrackMap::pop`] continues.
    pop_index: usize,
}

impl<T> Default for TrackMap<T> {
    fn default() -> Self {
        let (entries, ids, hasher, pop_index) = Default::default();
        Self { entries, ids, hasher, pop_index }
    }
}

impl<T: TrackEntry> TrackMap<T> {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.entries.iter().map(|(_, entry)| entry)
    }

    #[inline]
    pub fn find(&self, track: TrackId) -> Option<EntryId> {
        self.ids.find(self.hasher.hash_one(track), |id| self[*id].get_track() == track).copied()
    }

    #[inline]
    pub fn get(&self, track: TrackId) -> Option<&T> {
        self.find(track).map(|id| &self[id])
    }

    /// Inserts the entry of a track that has none.
    pub fn insert(&mut self, entry: T) -> EntryId {
        if self.entries.len() == self.entries.capacity() {
            self.entries.reserve_exact(compute_growth(self.entries.len()));
        }
        let id = EntryId::from_index(self.entries.insert(entry));
        let compute_hash = |id: &EntryId| self.hasher.hash_one(self.entries[id.index()].get_track());
        self.ids.insert(id, compute_hash);
        id
    }

    /// Removes some entry. Once this is called, nothing is inserted.
    pub fn pop(&mut self) -> Option<T> {
        self.pop_entry().map(|(_, entry)| entry)
    }

    /// Like [`Self::pop`], but also returns the id that the entry had.
    pub fn pop_entry(&mut self) -> Option<(EntryId, T)> {
        self.pop_index =
            (self.pop_index..self.entries.capacity()).find(|index| self.entries.contains(*index))?;
        let id = EntryId::from_index(self.pop_index);
        Some((id, self.remove(id)))
    }

    pub fn remove(&mut self, id: EntryId) -> T {
        let entry = self.entries.remove(id.index());
        self.ids.remove(self.hasher.hash_one(entry.get_track()), |other| *other == id);
        if self.entries.is_empty() {
            *self = Self::default();
        }
        entry
    }
}

impl<T> Index<EntryId> for TrackMap<T> {
    type Output = T;

    #[inline]
    fn index(&self, id: EntryId) -> &T {
        &self.entries[id.index()]
    }
}

impl<T> IndexMut<EntryId> for TrackMap<T> {
    #[inline]
    fn index_mut(&mut self, id: EntryId) -> &mut T {
        &mut self.entries[id.index()]
    }
}
