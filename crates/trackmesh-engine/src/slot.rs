//! Dense session indexes.

use std::collections::VecDeque;
use std::ops::{Index, IndexMut};

use crate::SessionId;
use crate::collections::reserve_tightly;

/// The low bits of a [`SessionId`] are its slot, and the high bits count sessions.
const SLOT_BITS: u32 = 22;

/// The index of a session in an endpoint's tables. It is reused after the session closes.
#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub struct Slot(pub u32);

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
pub struct SlotTable<T>(Vec<T>);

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

/// A value for some of the slots. Each thread of a relay has few of them, so an absent one costs only a pointer.
#[derive(Debug)]
pub struct SlotMap<T> {
    values: Vec<Option<Box<T>>>,
    value_count: usize,
}

impl<T> Default for SlotMap<T> {
    fn default() -> Self {
        Self { values: Vec::new(), value_count: 0 }
    }
}

impl<T> SlotMap<T> {
    /// Lists the value in `slot`, and the pointer to it.
    #[inline]
    pub fn list_hot_memory(&self, list: &mut crate::cache::PrefetchList, slot: Slot) {
        if let Some(pointer @ Some(value)) = self.values.get(slot.index()) {
            list.add_value(pointer);
            list.add_value(&**value);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.value_count == 0
    }

    #[inline]
    pub fn get(&self, slot: Slot) -> Option<&T> {
        self.values.get(slot.index())?.as_deref()
    }

    #[inline]
    pub fn get_mut(&mut self, slot: Slot) -> Option<&mut T> {
        self.values.get_mut(slot.index())?.as_deref_mut()
    }

    pub fn insert(&mut self, slot: Slot, value: Box<T>) {
        if slot.index() >= self.values.len() {
            self.values.resize_with(slot.index() + 1, || None);
        }
        self.value_count += usize::from(self.values[slot.index()].replace(value).is_none());
    }

    pub fn remove(&mut self, slot: Slot) -> Option<Box<T>> {
        self.values.get_mut(slot.index())?.take().inspect(|_| self.value_count -= 1)
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> + Clone {
        self.values.iter().filter_map(Option::as_deref)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.values.iter_mut().filter_map(Option::as_deref_mut)
    }
}

impl<T> Index<Slot> for SlotMap<T> {
    type Output = T;

    #[inline]
    fn index(&self, slot: Slot) -> &T {
        self.get(slot).expect("the slot has a value")
    }
}

impl<T> IndexMut<Slot> for SlotMap<T> {
    #[inline]
    fn index_mut(&mut self, slot: Slot) -> &mut T {
        self.get_mut(slot).expect("the slot has a value")
    }
}

/// A FIFO queue that holds each slot at most once.
#[derive(Debug, Default)]
pub struct SlotQueue {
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

    pub fn len(&self) -> usize {
        self.slots.len()
    }

    pub fn is_empty(&self) -> bool {
        self.slots.is_empty()
    }

    pub fn pop(&mut self) -> Option<Slot> {
        self.slots.pop_front().inspect(|slot| self.is_queued[slot.index()] = false)
    }
}
