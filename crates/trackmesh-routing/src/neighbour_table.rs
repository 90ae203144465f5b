//! The set of neighbours, and when each one's output is written.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::num::NonZeroU32;
use std::ops::{Index, IndexMut};
use std::time::Duration;

use rustc_hash::FxHashMap;
use slab::Slab;
use smallvec::SmallVec;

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
    /// The edges that have dialled this relay. They send no whole table, so they never count as synced.
    inbound_edge_count: usize,
    closed: Vec<NeighbourIndex>,
    /// The neighbours that are not edges, sorted.
    unfiltered: Vec<NeighbourIndex>,
    /// For each origin: the edges that have a row for it. No list is empty.
    edges_by_origin: FxHashMap<OriginIndex, Vec<NeighbourIndex>>,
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

    /// Lists the usable neighbours that `is_included` accepts.
    pub fn list_usable(&self, is_included: impl Fn(&Neighbour) -> bool) -> Vec<NeighbourIndex> {
        let neighbours = self.iter().filter(|(_, neighbour)| neighbour.is_usable && is_included(neighbour));
        neighbours.map(|(index, _)| index).collect()
    }

    /// Iterates over the neighbours that can have state for `origin`.
    pub fn iter_related(&self, origin: OriginIndex) -> impl Iterator<Item = NeighbourIndex> {
        self.unfiltered.iter().chain(self.edges_by_origin.get(&origin).into_iter().flatten()).copied()
    }

    pub fn count_related(&self, origin: OriginIndex) -> usize {
        self.unfiltered.len() + self.edges_by_origin.get(&origin).map_or(0, Vec::len)
    }

    pub fn count_unfiltered(&self) -> usize {
        self.unfiltered.len()
    }

    pub fn has_edges(&self) -> bool {
        self.unfiltered.len() < self.neighbours.len()
    }

    /// Lets the neighbour have state for `origin`.
    pub fn insert_row(&mut self, index: NeighbourIndex, origin: OriginIndex) {
        if self[index].rows.insert(origin) {
            self.edges_by_origin.entry(origin).or_default().push(index);
        }
    }

    pub fn remove_row(&mut self, index: NeighbourIndex, origin: OriginIndex) {
        self[index].rows.remove(origin);
        if let Entry::Occupied(mut edges) = self.edges_by_origin.entry(origin) {
            edges.get_mut().retain(|other| *other != index);
            if edges.get().is_empty() {
                edges.remove();
            }
        }
    }

    pub fn insert(&mut self, neighbour: Neighbour) -> NeighbourIndex {
        let session = neighbour.session;
        let index = NeighbourIndex::from_key(self.neighbours.insert(neighbour));
        assert!(self.indexes.insert(session, index).is_none(), "session {session} is already a neighbour");
        match self[index].is_edge && !self[index].is_dialled {
            true => self.inbound_edge_count += 1,
            false => self.unsynced.push(index),
        }
        if !self[index].is_edge {
            self.unfiltered.insert(self.unfiltered.partition_point(|other| *other < index), index);
        }
        index
    }

    /// Excludes the neighbour from selection and output. Its index stays valid until [`Self::remove`].
    pub fn close(&mut self, index: NeighbourIndex) {
        (self[index].is_usable, self[index].is_closed) = (false, true);
        self.indexes.remove(&self.neighbours[index.to_key()].session);
        self.writable.retain(|other| *other != index);
        self.unsynced.retain(|other| *other != index);
        self.inbound_edge_count -= usize::from(self[index].is_edge && !self[index].is_dialled);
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
        if self[index].is_edge {
            self[index].rows.list_origins().into_iter().for_each(|origin| self.remove_row(index, origin));
        }
        self.neighbours.remove(index.to_key());
        self.unfiltered.retain(|other| *other != index);
        self.closed.retain(|other| *other != index);
    }

    pub fn clear_origin(&mut self, origin: OriginIndex) {
        let edges = self.edges_by_origin.remove(&origin).unwrap_or_default();
        for index in self.unfiltered.iter().chain(&edges) {
            self.neighbours[index.to_key()].rows.remove(origin);
        }
    }

    pub fn count_synced(&self) -> usize {
        self.len() - self.unsynced.len() - self.inbound_edge_count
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
        self.visit_count += self.count_related(origin);
        let recipients: SmallVec<[_; 32]> =
            self.iter_related(origin).filter(|index| is_recipient(*index, &self[*index])).collect();
        recipients.into_iter().for_each(|index| self.queue_output(index, origin, due_flag, urgency));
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
