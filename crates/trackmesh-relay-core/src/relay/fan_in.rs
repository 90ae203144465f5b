//! The requesters of a relay, indexed by track.
//!
//! A closed session leaves the index in slices. Every iterator here skips it from the moment of its close.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Index, IndexMut};

use super::grant_history::GrantHistory;
use super::local_tracks::LocalState;
use crate::OriginId;
use crate::collections::CompactList;
use crate::context::Context;
use crate::requester::{InboundTrack, Requester};
use crate::slot::{Slot, SlotTable};
use crate::store::{EntryId, Track, TrackColumn, TrackId, TrackStore};

#[derive(Debug, Default)]
pub(super) struct FanIn {
    /// A slot without an open session has an empty one.
    requesters: SlotTable<Requester>,
    closed_sessions: BTreeMap<Slot, ClosedSession>,
    publishers: BTreeSet<Slot>,
    unusable_slots: BTreeSet<Slot>,
    pub grants: GrantHistory,
    /// The sessions that have a route of each track, in the order of their first announcements.
    suppliers: TrackColumn<CompactList<(Slot, EntryId)>>,
}

/// The routes of a closed session that have yet to leave the index.
#[derive(Debug)]
struct ClosedSession {
    requester: Requester,
    peer: ClosedPeer,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(super) enum ClosedPeer {
    Publisher { was_usable: bool },
    Relay(OriginId),
    Other,
}

impl ClosedPeer {
    /// Returns the state in which this relay keeps offering a track of the peer, given its `local_state` (D6).
    pub fn select_local_state(
        self,
        track: &Track,
        inbound: &InboundTrack,
        local_state: LocalState,
    ) -> Option<LocalState> {
        match self {
            // A silent publisher has already had the grace period.
            Self::Publisher { was_usable } if track.has_end_record() || !was_usable => {
                Some(LocalState::Detached)
            }
            Self::Publisher { .. } => Some(LocalState::Interrupted),
            Self::Relay(origin) => (track.has_end_record()
                && inbound.routes.iter_active().any(|(scope, _)| scope.matches(origin))
                && local_state == LocalState::Absent)
                .then_some(LocalState::Inherited),
            Self::Other => None,
        }
    }
}

impl FanIn {
    pub fn open_session(&mut self, slot: Slot) {
        self.requesters.insert(slot, Requester::new(slot));
        self.grants.remove_session(slot);
    }

    /// `neighbour` is the session's peer, if that is a relay.
    pub fn close_session(&mut self, slot: Slot, neighbour: Option<OriginId>) {
        let was_usable = !self.unusable_slots.remove(&slot);
        let peer = match self.publishers.remove(&slot) {
            true => ClosedPeer::Publisher { was_usable },
            false => neighbour.map_or(ClosedPeer::Other, ClosedPeer::Relay),
        };
        let requester = std::mem::replace(&mut self.requesters[slot], Requester::new(slot));
        self.closed_sessions.insert(slot, ClosedSession { requester, peer });
    }

    /// Returns a track of a closed session, which [`Self::remove_supplier`] must follow. After the last, frees the session.
    pub fn pop_closed_track(
        &mut self,
        context: &mut Context,
        slot: Slot,
    ) -> Option<(ClosedPeer, InboundTrack)> {
        let session = self.closed_sessions.get_mut(&slot)?;
        let Some(inbound) = session.requester.pop_track() else {
            self.closed_sessions.remove(&slot)?.requester.free(context);
            return None;
        };
        Some((session.peer, inbound))
    }

    /// Returns whether a closed publisher may have tracks that this relay has yet to take over.
    pub fn has_closed_publisher(&self) -> bool {
        self.closed_sessions.values().any(|session| matches!(session.peer, ClosedPeer::Publisher { .. }))
    }

    /// Returns what `local_state` of track `id` becomes once the routes of all closed sessions have been removed.
    #[inline]
    pub fn apply_closes(&self, store: &TrackStore, id: TrackId, local_state: LocalState) -> LocalState {
        if self.closed_sessions.is_empty() {
            return local_state;
        }
        self.suppliers[id].iter().fold(local_state, |state, (slot, entry)| {
            let session = self.closed_sessions.get(slot);
            session
                .and_then(|session| {
                    session.peer.select_local_state(&store[id], &session.requester[*entry], state)
                })
                .unwrap_or(state)
        })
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
        iter_open(&self.suppliers[id], &self.closed_sessions)
            .map(|(slot, entry)| (slot, &self.requesters[slot][entry]))
    }

    #[inline]
    pub fn prefetch_suppliers(&self, id: TrackId) {
        self.suppliers[id].iter().for_each(|(slot, entry)| self.requesters[*slot].prefetch_route(*entry));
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
        // The route of another closed session still keeps `id` from being reused.
        let positions = self.suppliers[id].iter().map(|(slot, entry)| {
            let session = self.closed_sessions.get(slot);
            session.map_or(&self.requesters[*slot], |session| &session.requester)[*entry].get_position()
        });
        store.recount_inbound_routes(id, positions);
    }

    /// Calls `change` with each requester that has a route of a track, and the track's entry there.
    pub fn update_suppliers(&mut self, id: TrackId, mut change: impl FnMut(&mut Requester, EntryId)) {
        iter_open(&self.suppliers[id], &self.closed_sessions)
            .for_each(|(slot, entry)| change(&mut self.requesters[slot], entry));
    }
}

#[inline]
fn iter_open(
    suppliers: &[(Slot, EntryId)],
    closed_sessions: &BTreeMap<Slot, ClosedSession>,
) -> impl Iterator<Item = (Slot, EntryId)> {
    suppliers.iter().copied().filter(|(slot, _)| !closed_sessions.contains_key(slot))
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
