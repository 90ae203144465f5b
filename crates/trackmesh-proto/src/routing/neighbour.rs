//! What each neighbour has advertised, and what is due to be sent to it.

use std::collections::VecDeque;
use std::num::NonZeroU32;
use std::ops::{Index, IndexMut};

use rustc_hash::FxHashMap;
use slab::Slab;

use super::IDLE_QUEUE_CAPACITY;
use super::hops::{HopListId, HopTag};
use super::message::MAX_COST;
use super::origin::OriginIndex;
use crate::{OriginId, RelayId, SessionId, Timestamp};

/// A path as a neighbour advertised it.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct ReceivedPath {
    pub cost: u64,
    pub seqno: u32,
    pub hops: HopListId,
}

/// One bit of the output state of an (origin, neighbour) pair.
#[derive(Clone, Copy)]
pub enum Flag {
    PathDue = 1,
    ClaimsDue = 2,
    SeqnoRequestDue = 4,
    ClaimsRequestDue = 8,
    /// The origin is in the neighbour's output queue.
    Queued = 16,
    /// The neighbour has a path from this relay.
    Advertised = 32,
    /// The neighbour has sent a `SEQNO_REQUEST` that is not yet satisfied.
    AwaitsSeqno = 64,
}

#[derive(Clone, Copy, Default)]
struct Row {
    path: Option<ReceivedPath>,
    /// The highest claims version that either end has named to the other.
    claims_version: u64,
}

// With its byte of flags, a pair takes 25 bytes: 20 MB for 400 neighbours and 2,000 origins.
const _: () = assert!(size_of::<Row>() <= 24);

pub struct Neighbour {
    pub session: SessionId,
    pub id: RelayId,
    pub origin: OriginId,
    pub tag: HopTag,
    pub link_cost: u32,
    pub is_usable: bool,
    pub usable_since: Timestamp,
    pub has_received_table: bool,
    /// How many queued origins precede `TABLE_END`; `None` once it is sent.
    pub initial_origin_count: Option<usize>,
    /// `rows` and `flags` are indexed by origin, and grow on the first write.
    rows: Vec<Row>,
    flags: Vec<u8>,
    queue: VecDeque<OriginIndex>,
    is_writable: bool,
}

impl Neighbour {
    pub fn new(now: Timestamp, session: SessionId, id: RelayId, origin: OriginId, link_cost: u32) -> Self {
        Self {
            session,
            tag: HopTag::new(&id, origin),
            id,
            origin,
            link_cost,
            is_usable: true,
            usable_since: now,
            has_received_table: false,
            initial_origin_count: None,
            rows: Vec::new(),
            flags: Vec::new(),
            queue: VecDeque::new(),
            is_writable: false,
        }
    }

    pub fn get_path(&self, origin: OriginIndex) -> Option<ReceivedPath> {
        self.rows.get(origin.to_key())?.path
    }

    pub fn set_path(&mut self, origin: OriginIndex, path: Option<ReceivedPath>) {
        get_or_extend(&mut self.rows, origin).path = path;
    }

    pub fn iter_paths(&self) -> impl Iterator<Item = (OriginIndex, ReceivedPath)> {
        self.rows.iter().enumerate().filter_map(|(key, row)| Some((OriginIndex::from_key(key), row.path?)))
    }

    /// Returns the cost of `path` together with the link to this neighbour (R1).
    pub fn compute_distance(&self, path: ReceivedPath) -> u64 {
        (path.cost + u64::from(self.link_cost.max(1))).min(MAX_COST)
    }

    pub fn get_claims_version(&self, origin: OriginIndex) -> u64 {
        self.rows.get(origin.to_key()).map_or(0, |row| row.claims_version)
    }

    pub fn set_claims_version(&mut self, origin: OriginIndex, version: u64) {
        get_or_extend(&mut self.rows, origin).claims_version = version;
    }

    pub fn raise_claims_version(&mut self, origin: OriginIndex, version: u64) {
        self.set_claims_version(origin, version.max(self.get_claims_version(origin)));
    }

    pub fn has_flag(&self, origin: OriginIndex, flag: Flag) -> bool {
        self.flags.get(origin.to_key()).is_some_and(|flags| flags & flag as u8 != 0)
    }

    /// Sets `flag` to `is_set`, and returns its previous value.
    pub fn replace_flag(&mut self, origin: OriginIndex, flag: Flag, is_set: bool) -> bool {
        let flags = get_or_extend(&mut self.flags, origin);
        let was_set = *flags & flag as u8 != 0;
        *flags = if is_set { *flags | flag as u8 } else { *flags & !(flag as u8) };
        was_set
    }

    pub fn has_output(&self) -> bool {
        !self.queue.is_empty() || self.initial_origin_count.is_some()
    }

    pub fn peek_queue(&self) -> Option<OriginIndex> {
        self.queue.front().copied()
    }

    pub fn pop_queue(&mut self) {
        let origin = self.queue.pop_front().expect("`peek_queue` returned an origin");
        self.replace_flag(origin, Flag::Queued, false);
        self.initial_origin_count = self.initial_origin_count.map(|count| count - 1);
        if self.queue.is_empty() {
            self.queue.shrink_to(IDLE_QUEUE_CAPACITY);
        }
    }
}

fn get_or_extend<T: Clone + Default>(column: &mut Vec<T>, origin: OriginIndex) -> &mut T {
    if column.len() <= origin.to_key() {
        column.resize(origin.to_key() + 1, T::default());
    }
    &mut column[origin.to_key()]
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
    /// Neighbours whose initial table, or a claim that it refers to, has not arrived (L3).
    unsynced: Vec<NeighbourIndex>,
}

impl NeighbourTable {
    pub fn len(&self) -> usize {
        self.neighbours.len()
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

    pub fn remove(&mut self, index: NeighbourIndex) -> Neighbour {
        let neighbour = self.neighbours.remove(index.to_key());
        self.indexes.remove(&neighbour.session);
        self.writable.retain(|other| *other != index);
        self.unsynced.retain(|other| *other != index);
        neighbour
    }

    /// Resets the state of a forgotten origin, so that its index can be reused.
    pub fn clear_origin(&mut self, origin: OriginIndex) {
        for (_, neighbour) in &mut self.neighbours {
            *get_or_extend(&mut neighbour.rows, origin) = Row::default();
            *get_or_extend(&mut neighbour.flags, origin) = 0;
        }
    }

    pub fn count_synced(&self) -> usize {
        self.len() - self.unsynced.len()
    }

    /// Marks every neighbour whose initial table has arrived as synced.
    pub fn mark_synced(&mut self) {
        self.unsynced.retain(|index| !self.neighbours[index.to_key()].has_received_table);
    }

    /// Sets `due_flag`, and queues `origin` for output to the neighbour.
    pub fn queue_output(&mut self, index: NeighbourIndex, origin: OriginIndex, due_flag: Flag) {
        let neighbour = &mut self[index];
        neighbour.replace_flag(origin, due_flag, true);
        if !neighbour.replace_flag(origin, Flag::Queued, true) {
            neighbour.queue.push_back(origin);
            self.mark_writable(index);
        }
    }

    /// Calls [`Self::queue_output`] for each neighbour that `is_recipient` accepts.
    pub fn broadcast_output(
        &mut self,
        origin: OriginIndex,
        due_flag: Flag,
        is_recipient: impl Fn(NeighbourIndex, &Neighbour) -> bool,
    ) {
        let key_count = self.neighbours.iter().next_back().map_or(0, |(key, _)| key + 1);
        for key in 0..key_count {
            let index = NeighbourIndex::from_key(key);
            if self.neighbours.get(key).is_some_and(|neighbour| is_recipient(index, neighbour)) {
                self.queue_output(index, origin, due_flag);
            }
        }
    }

    /// Queues `TABLE_END` after the origins that are now queued.
    pub fn queue_table_end(&mut self, index: NeighbourIndex) {
        self[index].initial_origin_count = Some(self[index].queue.len());
        self.mark_writable(index);
    }

    pub fn pop_writable(&mut self) -> Option<SessionId> {
        let index = self.writable.pop_front()?;
        self[index].is_writable = false;
        Some(self[index].session)
    }

    fn mark_writable(&mut self, index: NeighbourIndex) {
        if !std::mem::replace(&mut self[index].is_writable, true) {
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
