//! The sessions of an endpoint, by slot.

use std::ops::{Index, IndexMut};

use slab::Slab;

use super::Session;
use crate::slot::Slot;

#[derive(Debug, Default)]
pub(crate) struct SessionTable {
    /// `None` reserves the slot of a closed session, to which other tables still refer.
    slots: Slab<Option<Session>>,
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

    pub fn len(&self) -> usize {
        self.open_count
    }

    pub fn is_empty(&self) -> bool {
        self.open_count == 0
    }

    #[inline]
    pub fn get(&self, slot: Slot) -> Option<&Session> {
        self.slots.get(slot.index())?.as_ref()
    }

    #[inline]
    pub fn get_mut(&mut self, slot: Slot) -> Option<&mut Session> {
        self.slots.get_mut(slot.index())?.as_mut()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Session> + Clone {
        self.slots.iter().filter_map(|(_, session)| session.as_ref())
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Session> {
        self.slots.iter_mut().filter_map(|(_, session)| session.as_mut())
    }

    /// Returns the slot that the next inserted session gets.
    pub fn get_vacant_slot(&self) -> Slot {
        Slot(self.slots.vacant_key() as u32)
    }

    pub fn insert(&mut self, session: Session) {
        self.slots.insert(Some(session));
        self.open_count += 1;
    }

    /// Removes an open session. Its slot stays reserved until [`Self::release_slot`].
    pub fn remove(&mut self, slot: Slot) -> Session {
        self.open_count -= 1;
        self.slots[slot.index()].take().expect("the session is open")
    }

    pub fn release_slot(&mut self, slot: Slot) {
        assert!(self.slots.remove(slot.index()).is_none(), "the session in {slot:?} is open");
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
