//! The set of neighbours, and when each one's output is written.

use std::collections::VecDeque;
use std::num::NonZeroU32;
use std::ops::{Index, IndexMut};
use std::time::Duration;

use rustc_hash::FxHashMap;
use slab::Slab;

use super::neighbour::{Flag, Neighbour, ReceivedPath};
use super::origin::OriginIndex;
use crate::{SessionId, Timestamp};

/// Bounds the message rate while hundreds of neighbours reconnect, each improving one path (R4).
pub const BATCH_DELAY: Duration = Duration::from_millis(20);

/// When queued output makes its session writable.
#[derive(Clone, Copy)]
pub enum Urgency {
    Immediate,
    /// No relay waits for the output, so it may wait up to [`BATCH_DELAY`] from `now`.
    Batched {
        now: Timestamp,
    },
}

/// A key of the [`NeighbourTable`]. It is non-zero, so that an `Option` of it takes four bytes.
#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub struct NeighbourIndex(NonZeroU32);

impl NeighbourIndex {
    fn from_key(key: usize) -> Self {
        Self(NonZeroU32::MIN.saturating_add(key as u32))
    }

    fn to_key(self) -> usize {
        self.0.get() as usize - 1
    }
}

#[derive(Default)]
pub struct NeighbourTable {
    neighbours: Slab<Neighbour>,
    indexes: FxHashMap<SessionId, NeighbourIndex>,
    writable: VecDeque<NeighbourIndex>,
    batch_deadline: Option<Timestamp>,
    /// Neighbours whose initial table, or a claim that it refers to, has not arrived (L3).
    unsynced: Vec<NeighbourIndex>,
    closed: Vec<NeighbourIndex>,
    /// The neighbours that broadcasts have visited, and that no work budget has been charged for.
    pub visit_count: usize,
}

impl NeighbourTable {
    pub fn len(&self) -> usize {
        self.indexes.len()
    }

    pub fn find(&self, session: SessionId) -> Option<NeighbourIndex> {
        self.indexes.get(&session).copied()
    }

    pub fn iter(&self) -> impl Iterator<Item = (NeighbourIndex, &Neighbour)> {
        self.neighbours.iter().map(|(key, neighbour)| (NeighbourIndex::from_key(key), neighbour))
    }

    pub fn insert(&mut self, neighbour: Neighbour) -> NeighbourIndex {
        let session = neighbour.session;
        let index = NeighbourIndex::from_key(self.neighbours.insert(neighbour));
        assert!(self.indexes.insert(session, index).is_none(), "session {session} is already a neighbour");
        self.unsynced.push(index);
        index
    }

    /// Excludes the neighbour from selection and output. Its index stays valid until [`Self::remove`].
    pub fn close(&mut self, index: NeighbourIndex) {
        (self[index].is_usable, self[index].is_closed) = (false, true);
        self.indexes.remove(&self.neighbours[index.to_key()].session);
        self.writable.retain(|other| *other != index);
        self.unsynced.retain(|other| *other != index);
        self.closed.push(index);
    }

    /// Removes the paths of closed neighbours to `origin`.
    pub fn take_closed_paths(&mut self, origin: OriginIndex) -> impl Iterator<Item = ReceivedPath> {
        let neighbours = &mut self.neighbours;
        self.closed.iter().filter_map(move |index| {
            let neighbour = &mut neighbours[index.to_key()];
            neighbour.get_path(origin).inspect(|_| neighbour.set_path(origin, None))
        })
    }

    /// Removes a closed neighbour that has no path left.
    pub fn remove(&mut self, index: NeighbourIndex) {
        self.neighbours.remove(index.to_key());
        self.closed.retain(|other| *other != index);
    }

    pub fn clear_origin(&mut self, origin: OriginIndex) {
        self.neighbours.iter_mut().for_each(|(_, neighbour)| neighbour.clear_origin(origin));
    }

    pub fn count_synced(&self) -> usize {
        self.len() - self.unsynced.len()
    }

    /// Marks every neighbour whose initial table has arrived as synced.
    pub fn mark_synced(&mut self) {
        self.unsynced.retain(|index| !self.neighbours[index.to_key()].has_received_table);
    }

    pub fn queue_output(
        &mut self,
        index: NeighbourIndex,
        origin: OriginIndex,
        due_flag: Flag,
        urgency: Urgency,
    ) {
        self[index].push_queue(origin, due_flag);
        match urgency {
            Urgency::Immediate => self.mark_writable(index),
            Urgency::Batched { now } => self.batch_deadline = self.batch_deadline.or(Some(now + BATCH_DELAY)),
        }
    }

    pub fn get_batch_deadline(&self) -> Timestamp {
        self.batch_deadline.unwrap_or(Timestamp::MAX)
    }

    /// Makes every session with batched output writable, if the deadline has passed.
    pub fn handle_timeout(&mut self, now: Timestamp) {
        if self.batch_deadline.take_if(|deadline| *deadline <= now).is_some() {
            let indexes = self.iter().filter(|(_, neighbour)| neighbour.has_output()).map(|(index, _)| index);
            Vec::from_iter(indexes).into_iter().for_each(|index| self.mark_writable(index));
        }
    }

    /// Calls [`Self::queue_output`] for each neighbour that `is_recipient` accepts.
    pub fn broadcast_output(
        &mut self,
        origin: OriginIndex,
        due_flag: Flag,
        urgency: Urgency,
        is_recipient: impl Fn(NeighbourIndex, &Neighbour) -> bool,
    ) {
        let key_count = self.neighbours.iter().next_back().map_or(0, |(key, _)| key + 1);
        self.visit_count += key_count;
        for key in 0..key_count {
            let index = NeighbourIndex::from_key(key);
            if self.neighbours.get(key).is_some_and(|neighbour| is_recipient(index, neighbour)) {
                self.queue_output(index, origin, due_flag, urgency);
            }
        }
    }

    pub fn queue_table_end(&mut self, index: NeighbourIndex) {
        self[index].push_table_end();
        self.mark_writable(index);
    }

    pub fn pop_writable(&mut self) -> Option<SessionId> {
        let index = self.writable.pop_front()?;
        self[index].is_writable = false;
        Some(self[index].session)
    }

    pub fn mark_writable(&mut self, index: NeighbourIndex) {
        if !self[index].is_closed && !std::mem::replace(&mut self[index].is_writable, true) {
            self.writable.push_back(index);
        }
    }
}

impl Index<NeighbourIndex> for NeighbourTable {
    type Output = Neighbour;

    fn index(&self, index: NeighbourIndex) -> &Neighbour {
        &self.neighbours[index.to_key()]
    }
}

impl IndexMut<NeighbourIndex> for NeighbourTable {
    fn index_mut(&mut self, index: NeighbourIndex) -> &mut Neighbour {
        &mut self.neighbours[index.to_key()]
    }
}
