//! The cursors of each track. Insertion, activation and removal take constant time, whatever their number.

use std::ops::{Index, IndexMut};

use smallvec::SmallVec;

use crate::cache::{prefetch, prefetch_for_write, prefetch_slice};
use crate::collections::{compute_growth, reserve_tightly};
use crate::context::Context;
use crate::requester::PrefetchStage;
use crate::slot::Slot;
use crate::store::{EntryId, TrackId};

/// The position of a cursor that is not indexed.
const NO_POSITION: u32 = u32::MAX;
/// The processor prefetches the rest of a longer list by itself.
const PREFETCHED_READER_COUNT: usize = 24;
/// The lists of this many tracks take 4 KiB.
const PAGE_LENGTH: usize = 128;

/// One session's cursor.
pub(in crate::relay) type Reader = (Slot, EntryId);

#[derive(Debug, Default)]
pub(super) struct ReaderIndex {
    by_track: ReaderColumn,
    /// For each session and [`EntryId`]: the cursor's index in its track's list.
    positions: Vec<Vec<u32>>,
    cursor_count: usize,
}

#[derive(Debug, Default)]
struct ReaderList {
    /// The active readers precede the others. Neither part is sorted.
    readers: SmallVec<[Reader; 2]>,
    active_count: u32,
}

/// Each thread has one, and may have cursors for few of the relay's tracks. It allocates only the pages of those.
#[derive(Debug, Default)]
struct ReaderColumn {
    pages: Vec<Option<Box<[ReaderList; PAGE_LENGTH]>>>,
    empty_list: ReaderList,
}

impl Index<TrackId> for ReaderColumn {
    type Output = ReaderList;

    #[inline]
    fn index(&self, id: TrackId) -> &ReaderList {
        match self.pages.get(id.index() / PAGE_LENGTH) {
            Some(Some(page)) => &page[id.index() % PAGE_LENGTH],
            _ => &self.empty_list,
        }
    }
}

impl IndexMut<TrackId> for ReaderColumn {
    #[inline]
    fn index_mut(&mut self, id: TrackId) -> &mut ReaderList {
        #[cold]
        fn allocate_page() -> Box<[ReaderList; PAGE_LENGTH]> {
            Box::new(std::array::from_fn(|_| ReaderList::default()))
        }

        if id.index() / PAGE_LENGTH >= self.pages.len() {
            self.pages.resize_with(id.index() / PAGE_LENGTH + 1, || None);
        }
        &mut self.pages[id.index() / PAGE_LENGTH].get_or_insert_with(allocate_page)[id.index() % PAGE_LENGTH]
    }
}

impl ReaderIndex {
    /// Frees the positions of `slot`, which has no cursor.
    pub fn reset_session(&mut self, slot: Slot) {
        self.positions.resize(self.positions.len().max(slot.index() + 1), Vec::new());
        self.positions[slot.index()] = Vec::new();
    }

    pub fn len(&self) -> usize {
        self.cursor_count
    }

    /// Removes all cursors, and frees the lists of the tracks.
    pub fn clear(&mut self, context: &mut Context) {
        context.free_in_slices(
            std::mem::take(&mut self.by_track).pages.into_iter().flatten().flat_map(|page| *page),
        );
        self.positions.fill(Vec::new());
        self.cursor_count = 0;
    }

    /// Iterates over the cursors of the session in `slot`, from `start`.
    pub fn iter_entries(&self, slot: Slot, start: EntryId) -> impl Iterator<Item = EntryId> {
        let positions = self.positions[slot.index()].iter().enumerate().skip(start.index());
        positions
            .filter(|(_, position)| **position != NO_POSITION)
            .map(|(index, _)| EntryId::from_index(index))
    }

    #[inline]
    pub fn is_active(&self, id: TrackId, (slot, entry): Reader) -> bool {
        self.positions[slot.index()][entry.index()] < self.by_track[id].active_count
    }

    /// Prefetches what a change of each of `cursors` writes. Each loop follows one pointer for all of them, so that their
    /// cache misses overlap.
    pub fn prefetch_cursors(&self, slot: Slot, cursors: impl Iterator<Item = (TrackId, EntryId)> + Clone) {
        cursors.clone().for_each(|(id, _)| prefetch_for_write(&self.by_track[id]));
        let iter_readers =
            || cursors.clone().flat_map(|(id, entry)| self.iter_moved_readers(id, (slot, entry)));
        iter_readers().for_each(prefetch_for_write);
        iter_readers()
            .for_each(|(slot, entry)| prefetch_for_write(&self.positions[slot.index()][entry.index()]));
    }

    /// Iterates over the elements of a track's list that a change of `reader` may move.
    #[inline]
    fn iter_moved_readers(&self, id: TrackId, (slot, entry): Reader) -> impl Iterator<Item = &Reader> {
        let ReaderList { readers, active_count } = &self.by_track[id];
        let position = self.positions[slot.index()].get(entry.index()).copied().unwrap_or(NO_POSITION);
        let boundary = active_count - u32::from(position < *active_count);
        [position, boundary, (readers.len() as u32).wrapping_sub(1)]
            .into_iter()
            .filter_map(|position| readers.get(position as usize))
    }

    #[inline]
    pub fn get_all(&self, id: TrackId) -> &[Reader] {
        &self.by_track[id].readers
    }

    #[inline]
    pub fn get_active(&self, id: TrackId) -> &[Reader] {
        let list = &self.by_track[id];
        &list.readers[..list.active_count as usize]
    }

    /// Prefetches what [`Self::get_active`] reads, and then the start of its result.
    #[inline]
    pub fn prefetch(&self, id: TrackId, stage: PrefetchStage) {
        match stage {
            PrefetchStage::Entries => prefetch(&self.by_track[id]),
            PrefetchStage::Targets => {
                let readers = self.get_active(id);
                prefetch_slice(&readers[..readers.len().min(PREFETCHED_READER_COUNT)])
            }
        }
    }

    /// Prefetches what [`Self::set_active`] reads.
    #[inline]
    pub fn prefetch_reader(&self, id: TrackId, reader: Reader) {
        self.iter_moved_readers(id, reader).for_each(prefetch);
    }

    /// Inserts `reader` if it is new, and moves it to the active or the inactive readers of track `id`.
    pub fn set_active(&mut self, id: TrackId, reader @ (slot, entry): Reader, is_active: bool) {
        let (list, positions) = (&mut self.by_track[id], &mut self.positions[slot.index()]);
        if entry.index() >= positions.len() {
            reserve_tightly(positions, entry.index() + 1);
            positions.resize(entry.index() + 1, NO_POSITION);
        }
        let position = &mut positions[entry.index()];
        if *position == NO_POSITION {
            *position = list.readers.len() as u32;
            if list.readers.len() == list.readers.capacity() {
                list.readers.reserve_exact(compute_growth(list.readers.len()));
            }
            list.readers.push(reader);
            self.cursor_count += 1;
        }
        let position = *position;
        if is_active != (position < list.active_count) {
            let boundary = list.active_count - u32::from(!is_active);
            list.active_count = boundary + u32::from(is_active);
            self.swap_readers(id, position, boundary);
        }
    }

    pub fn remove(&mut self, id: TrackId, reader @ (slot, entry): Reader) {
        self.set_active(id, reader, false);
        self.swap_readers(id, self.positions[slot.index()][entry.index()], self.get_all(id).len() as u32 - 1);
        self.positions[slot.index()][entry.index()] = NO_POSITION;
        let readers = &mut self.by_track[id].readers;
        readers.pop();
        self.cursor_count -= 1;
        if readers.capacity() > 4 * readers.len() {
            readers.shrink_to_fit();
        }
    }

    fn swap_readers(&mut self, id: TrackId, left: u32, right: u32) {
        let readers = &mut self.by_track[id].readers;
        readers.swap(left as usize, right as usize);
        for position in [left, right] {
            let (slot, entry) = readers[position as usize];
            self.positions[slot.index()][entry.index()] = position;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn lists_the_same_readers_as_a_map() {
        let (mut index, mut expected) = (ReaderIndex::default(), BTreeMap::new());
        let (id, mut rng) = (TrackId(3), fastrand::Rng::with_seed(1));
        (0..20).for_each(|slot| index.reset_session(Slot(slot)));
        for _ in 0..10_000 {
            let slot = rng.u32(..20);
            let (reader, is_active) = ((Slot(slot), EntryId::from_index(slot as usize % 3)), rng.bool());
            if rng.bool() && expected.remove(&reader).is_some() {
                index.remove(id, reader);
            } else {
                expected.insert(reader, is_active);
                index.set_active(id, reader, is_active);
            }
            let active_count = index.get_active(id).len();
            let actual = index.get_all(id).iter().zip(0..).map(|(reader, at)| (*reader, at < active_count));
            assert_eq!((index.get_all(id).len(), &actual.collect()), (expected.len(), &expected));
        }
    }
}
