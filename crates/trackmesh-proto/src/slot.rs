//! Dense session indexes.

use std::collections::VecDeque;
use std::ops::{Index, IndexMut};

use crate::SessionId;
use crate::collections::reserve_tightly;

/// The low bits of a [`SessionId`] are its slot, and the high bits count sessions.
const SLOT_BITS: u32 = 22;

/// The index of a session in an endpoint's tables. It is reused after the session closes.
#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub(crate) struct Slot(pub u32);

impl Slot {
    /// Stands for the relay itself, as the owner of an interest.
    pub const LOCAL: Self = Self(u32::MAX);

    #[inline]
    pub fn index(self) -> usize {
        self.0 as usize
    }

    pub fn to_session_id(self, session_count: u64) -> SessionId {
        assert!(self.0 < 1 << SLOT_BITS, "a process has fewer than 2^{SLOT_BITS} descriptors");
        SessionId(session_count << SLOT_BITS | u64::from(self.0))
    }
}

impl From<SessionId> for Slot {
    fn from(session: SessionId) -> Self {
        Self((session.0 & ((1 << SLOT_BITS) - 1)) as u32)
    }
}

/// A value for each slot that has had a session.
#[derive(Debug)]
pub(crate) struct SlotTable<T>(Vec<T>);

impl<T> Default for SlotTable<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T> SlotTable<T> {
    pub fn iter_slots(&self) -> impl Iterator<Item = Slot> {
        (0..self.0.len() as u32).map(Slot)
    }

    /// Sets the value for a new session, whose slot is either reused or the next.
    pub fn insert(&mut self, slot: Slot, value: T) {
        if slot.index() == self.0.len() {
            reserve_tightly(&mut self.0, slot.index() + 1);
            self.0.push(value);
        } else {
            self[slot] = value;
        }
    }
}

impl<T> Index<Slot> for SlotTable<T> {
    type Output = T;

    #[inline]
    fn index(&self, slot: Slot) -> &T {
        &self.0[slot.index()]
    }
}

impl<T> IndexMut<Slot> for SlotTable<T> {
    #[inline]
    fn index_mut(&mut self, slot: Slot) -> &mut T {
        &mut self.0[slot.index()]
    }
}

/// A FIFO queue that holds each slot at most once.
#[derive(Debug, Default)]
pub(crate) struct SlotQueue {
    slots: VecDeque<Slot>,
    is_queued: Vec<bool>,
}

impl SlotQueue {
    #[inline]
    pub fn push(&mut self, slot: Slot) {
        if slot.index() >= self.is_queued.len() {
            self.is_queued.resize(slot.index() + 1, false);
        }
        if !std::mem::replace(&mut self.is_queued[slot.index()], true) {
            self.slots.push_back(slot);
        }
    }

    pub fn pop(&mut self) -> Option<Slot> {
        self.slots.pop_front().inspect(|slot| self.is_queued[slot.index()] = false)
    }
}
