//! The sessions of an endpoint, by slot.

use std::ops::{Index, IndexMut};

use slab::Slab;

use super::Session;
use crate::WorkerId;
use crate::slot::{Slot, SlotMap};

/// The sessions that one thread serves.
pub(crate) type SessionShard = SlotMap<Session>;

/// That of a worker has only `local` and `open_count`.
#[derive(Debug, Default)]
pub struct SessionTable {
    local: SessionShard,
    /// By [`WorkerId`]. That of a detached worker is empty.
    workers: Vec<SessionShard>,
    /// The worker of each session. A closed session keeps its slot while other tables refer to it.
    owners: Slab<Option<WorkerId>>,
    /// It includes the sessions of all threads.
    open_count: usize,
}

/// With more sessions, heartbeats are a noticeable part of a thread's work. The lower value lets small simulated meshes reach that.
const MAX_SPARSE_SESSIONS: usize = if cfg!(feature = "small-slices") { 3 } else { 64 };

impl SessionTable {
    /// Returns whether there are enough sessions to make cheaper heartbeats worth a later detection (L1).
    #[inline]
    pub fn is_dense(&self) -> bool {
        self.open_count > MAX_SPARSE_SESSIONS
    }

    /// Lists the session in `slot`, and the way to it.
    #[inline]
    pub fn list_hot_memory(&self, list: &mut crate::cache::PrefetchList, slot: Slot) {
        self.local.list_hot_memory(list, slot);
        self.get(slot).and_then(|session| session.peer.as_deref()).inspect(|peer| list.add_value(*peer));
    }

    pub fn len(&self) -> usize {
        self.open_count
    }

    /// Returns whether [`Self::iter`] yields nothing.
    pub fn is_empty(&self) -> bool {
        self.local.is_empty() && self.workers.iter().all(SlotMap::is_empty)
    }

    /// Returns the worker of an open session, if this is the core's table and another thread serves it.
    #[inline]
    pub fn find_worker(&self, slot: Slot) -> Option<WorkerId> {
        if self.workers.is_empty() { None } else { *self.owners.get(slot.index())? }
    }

    #[inline]
    pub fn get(&self, slot: Slot) -> Option<&Session> {
        self.find_worker(slot).map_or(&self.local, |worker| &self.workers[worker.index()]).get(slot)
    }

    #[inline]
    pub fn get_mut(&mut self, slot: Slot) -> Option<&mut Session> {
        self.get_shard_mut(slot).get_mut(slot)
    }

    #[inline]
    fn get_shard_mut(&mut self, slot: Slot) -> &mut SessionShard {
        self.find_worker(slot).map_or(&mut self.local, |worker| &mut self.workers[worker.index()])
    }

    /// Returns the session in `slot` if this table's thread serves it.
    #[inline]
    pub fn get_local_mut(&mut self, slot: Slot) -> Option<&mut Session> {
        self.local.get_mut(slot)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Session> + Clone {
        self.local.iter().chain(self.workers.iter().flat_map(SlotMap::iter))
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Session> {
        self.local.iter_mut().chain(self.workers.iter_mut().flat_map(SlotMap::iter_mut))
    }

    pub fn iter_local_mut(&mut self) -> impl Iterator<Item = &mut Session> {
        self.local.iter_mut()
    }

    /// Returns the slot that the next inserted session gets.
    pub fn get_vacant_slot(&self) -> Slot {
        Slot(self.owners.vacant_key() as u32)
    }

    pub fn insert(&mut self, session: Session) {
        self.local.insert(Slot(self.owners.insert(None) as u32), session.into());
        self.open_count += 1;
    }

    /// Removes an open session. Its slot stays reserved until [`Self::release_slot`].
    pub fn remove(&mut self, slot: Slot) -> Session {
        self.open_count -= 1;
        let session = self.get_shard_mut(slot).remove(slot).expect("the session is open");
        self.owners[slot.index()] = None;
        *session
    }

    pub fn release_slot(&mut self, slot: Slot) {
        assert!(self.get(slot).is_none(), "the session in {slot:?} is open");
        self.owners.remove(slot.index());
    }

    pub fn add_worker(&mut self) -> WorkerId {
        self.workers.push(SessionShard::default());
        WorkerId(u8::try_from(self.workers.len() - 1).expect("a relay has at most 256 workers"))
    }

    /// Attaches or detaches the sessions of `worker`, whose own table is `worker_table`.
    pub fn swap_worker_sessions(&mut self, worker: WorkerId, worker_table: &mut Self) {
        std::mem::swap(&mut self.workers[worker.index()], &mut worker_table.local);
        worker_table.open_count = self.open_count;
    }

    /// Moves an open session to `worker`, or to the core.
    pub fn move_session(&mut self, slot: Slot, worker: Option<WorkerId>) {
        let session = self.get_shard_mut(slot).remove(slot).expect("the session is open");
        self.owners[slot.index()] = worker;
        self.get_shard_mut(slot).insert(slot, session);
    }
}

impl Index<Slot> for SessionTable {
    type Output = Session;

    #[inline]
    fn index(&self, slot: Slot) -> &Session {
        self.get(slot).expect("the session is open")
    }
}

impl IndexMut<Slot> for SessionTable {
    #[inline]
    fn index_mut(&mut self, slot: Slot) -> &mut Session {
        self.get_mut(slot).expect("the session is open")
    }
}
