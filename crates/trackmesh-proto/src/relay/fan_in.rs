//! The requesters of a relay, indexed by track.

use std::collections::BTreeSet;
use std::ops::{Index, IndexMut};

use super::grant_history::GrantHistory;
use crate::collections::CompactList;
use crate::requester::{InboundTrack, Requester};
use crate::slot::{Slot, SlotTable};
use crate::store::{EntryId, TrackColumn, TrackId, TrackStore};

#[derive(Debug, Default)]
pub(super) struct FanIn {
    requesters: SlotTable<Requester>,
    publishers: BTreeSet<Slot>,
    unusable_slots: BTreeSet<Slot>,
    pub grants: GrantHistory,
    /// The sessions that have a route of each track, in the order of their first announcements.
    suppliers: TrackColumn<CompactList<(Slot, EntryId)>>,
}

impl FanIn {
    pub fn open_session(&mut self, slot: Slot) {
        self.requesters.insert(slot, Requester::new(slot));
        self.publishers.remove(&slot);
        self.grants.remove_session(slot);
        self.unusable_slots.remove(&slot);
    }

    pub fn set_publisher(&mut self, slot: Slot) {
        self.publishers.insert(slot);
    }

    #[inline]
    pub fn is_publisher(&self, slot: Slot) -> bool {
        self.publishers.contains(&slot)
    }

    pub fn iter_publishers(&self) -> impl Iterator<Item = Slot> {
        self.publishers.iter().copied()
    }

    pub fn set_usable(&mut self, slot: Slot, is_usable: bool) {
        if is_usable {
            self.unusable_slots.remove(&slot);
        } else {
            self.unusable_slots.insert(slot);
        }
    }

    pub fn is_usable(&self, slot: Slot) -> bool {
        !self.unusable_slots.contains(&slot)
    }

    /// Iterates over a track's state on each session that has a route of it.
    #[inline]
    pub fn iter_suppliers(&self, id: TrackId) -> impl Iterator<Item = (Slot, &InboundTrack)> {
        self.suppliers[id].iter().map(|&(slot, entry)| (slot, &self.requesters[slot][entry]))
    }

    pub fn get_supplier(&self, id: TrackId, slot: Slot) -> Option<&InboundTrack> {
        self.iter_suppliers(id).find(|supplier| supplier.0 == slot).map(|supplier| supplier.1)
    }

    /// Returns whether the session had no route of the track.
    pub fn insert_supplier(&mut self, id: TrackId, slot: Slot, entry: EntryId) -> bool {
        let is_new = !self.suppliers[id].contains(&(slot, entry));
        if is_new {
            self.suppliers[id].push((slot, entry));
        }
        is_new
    }

    pub fn remove_supplier(&mut self, store: &mut TrackStore, id: TrackId, slot: Slot) {
        self.suppliers[id].remove_first(|supplier| supplier.0 == slot);
        store.recount_inbound_routes(id, self.iter_suppliers(id).map(|(_, inbound)| inbound.get_position()));
    }

    /// Calls `change` with each requester that has a route of a track, and the track's entry there.
    pub fn update_suppliers(&mut self, id: TrackId, mut change: impl FnMut(&mut Requester, EntryId)) {
        self.suppliers[id].iter().for_each(|(slot, entry)| change(&mut self.requesters[*slot], *entry));
    }
}

impl Index<Slot> for FanIn {
    type Output = Requester;

    #[inline]
    fn index(&self, slot: Slot) -> &Requester {
        &self.requesters[slot]
    }
}

impl IndexMut<Slot> for FanIn {
    #[inline]
    fn index_mut(&mut self, slot: Slot) -> &mut Requester {
        &mut self.requesters[slot]
    }
}
