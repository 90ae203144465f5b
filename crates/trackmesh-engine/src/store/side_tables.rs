//! Tables in which other components keep their own state for the tracks of a store.

use std::hash::BuildHasher;
use std::num::NonZeroU32;
use std::ops::{Index, IndexMut};

use super::TrackId;
use crate::cache::prefetch;
use crate::collections::{ShardedTable, reserve_tightly};

/// A value for every track.
#[derive(Debug, Default)]
pub struct TrackColumn<T> {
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
pub trait TrackEntry {
    fn get_track(&self) -> TrackId;
}

/// The index of an entry in a [`TrackMap`], valid until that entry is removed.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub struct EntryId(NonZeroU32);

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
pub struct TrackMap<T> {
    entries: Entries<T>,
    /// The head of the list of vacant entries.
    first_vacant: Option<EntryId>,
    length: usize,
    ids: ShardedTable<EntryId>,
    hasher: foldhash::fast::RandomState,
    /// Where [`TrackMap::pop`] continues.
    pop_index: usize,
}

/// Unlike `slab::Slab`, it gives the address of an entry without loading it.
#[derive(Debug)]
struct Entries<T>(Vec<Entry<T>>);

#[derive(Debug)]
enum Entry<T> {
    Occupied(T),
    Vacant { next: Option<EntryId> },
}

impl<T> Entries<T> {
    #[inline]
    fn get(&self, id: EntryId) -> &T {
        match &self.0[id.index()] {
            Entry::Occupied(value) => value,
            Entry::Vacant { .. } => unreachable!("entry {id:?} has been removed"),
        }
    }
}

/// The tracks of one prefix tend to have adjacent ids. Eight of these get adjacent buckets, and distinct tags.
#[inline]
fn hash_track(hasher: &impl BuildHasher, track: TrackId) -> u64 {
    let offset = u64::from(track.0 % 8);
    hasher.hash_one(track.0 / 8).wrapping_add(offset | offset << 60)
}

impl<T> Default for TrackMap<T> {
    fn default() -> Self {
        let (first_vacant, length, ids, hasher, pop_index) = Default::default();
        Self { entries: Entries(Vec::new()), first_vacant, length, ids, hasher, pop_index }
    }
}

impl<T: TrackEntry> TrackMap<T> {
    pub fn len(&self) -> usize {
        self.length
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.entries.0.iter().filter_map(|entry| match entry {
            Entry::Occupied(value) => Some(value),
            Entry::Vacant { .. } => None,
        })
    }

    #[inline]
    pub fn find(&self, track: TrackId) -> Option<EntryId> {
        self.ids.find(hash_track(&self.hasher, track), |id| self[*id].get_track() == track).copied()
    }

    #[inline]
    pub fn get(&self, track: TrackId) -> Option<&T> {
        self.find(track).map(|id| &self[id])
    }

    #[inline]
    pub fn prefetch(&self, id: EntryId) {
        self.entries.0.get(id.index()).inspect(|entry| prefetch(*entry));
    }

    /// Returns whichever entry now has `id`.
    #[inline]
    pub fn get_by_entry(&self, id: EntryId) -> Option<&T> {
        match self.entries.0.get(id.index())? {
            Entry::Occupied(value) => Some(value),
            Entry::Vacant { .. } => None,
        }
    }

    /// Inserts the entry of a track that has none.
    pub fn insert(&mut self, value: T) -> EntryId {
        let entries = &mut self.entries.0;
        let id = self.first_vacant.unwrap_or_else(|| {
            reserve_tightly(entries, entries.len() + 1);
            entries.push(Entry::Vacant { next: None });
            EntryId::from_index(entries.len() - 1)
        });
        let Entry::Vacant { next } = std::mem::replace(&mut entries[id.index()], Entry::Occupied(value))
        else {
            unreachable!("`first_vacant` is the occupied entry {id:?}")
        };
        (self.first_vacant, self.length) = (next, self.length + 1);
        self.ids.insert(id, |id| hash_track(&self.hasher, self.entries.get(*id).get_track()));
        id
    }

    /// Removes some entry. Once this is called, nothing is inserted.
    pub fn pop(&mut self) -> Option<T> {
        self.pop_entry().map(|(_, value)| value)
    }

    /// Like [`Self::pop`], but also returns the id that the entry had.
    pub fn pop_entry(&mut self) -> Option<(EntryId, T)> {
        self.pop_index = (self.pop_index..self.entries.0.len())
            .find(|index| matches!(self.entries.0[*index], Entry::Occupied(_)))?;
        let id = EntryId::from_index(self.pop_index);
        Some((id, self.remove(id)))
    }

    pub fn remove(&mut self, id: EntryId) -> T {
        let vacant = Entry::Vacant { next: self.first_vacant.replace(id) };
        let Entry::Occupied(value) = std::mem::replace(&mut self.entries.0[id.index()], vacant) else {
            unreachable!("entry {id:?} has been removed")
        };
        self.ids.remove(hash_track(&self.hasher, value.get_track()), |other| *other == id);
        self.length -= 1;
        if self.length == 0 {
            *self = Self::default();
        }
        value
    }
}

impl<T> Index<EntryId> for TrackMap<T> {
    type Output = T;

    #[inline]
    fn index(&self, id: EntryId) -> &T {
        self.entries.get(id)
    }
}

impl<T> IndexMut<EntryId> for TrackMap<T> {
    #[inline]
    fn index_mut(&mut self, id: EntryId) -> &mut T {
        match &mut self.entries.0[id.index()] {
            Entry::Occupied(value) => value,
            Entry::Vacant { .. } => unreachable!("entry {id:?} has been removed"),
        }
    }
}
