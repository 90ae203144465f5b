//! The responders of a relay, indexed by prefix and by track.
//!
//! A closed session leaves the indexes in slices. Every iterator here skips it from the moment of its close.

use std::hint::black_box;
use std::ops::{Index, IndexMut};

use smallvec::SmallVec;

use crate::collections::{HashMap, ShardedMap, compute_growth};
use crate::context::Context;
use crate::interest::Availability;
use crate::requester::PrefetchStage;
use crate::responder::{Cursor, NewRecords, Responder};
use crate::slot::{Slot, SlotTable};
use crate::store::{EntryId, Readers, Track, TrackColumn, TrackId};
use crate::{Path, Prefix, Scope, Seq};

#[derive(Debug, Default)]
pub(super) struct FanOut {
    /// A slot without an open session has an empty one.
    responders: SlotTable<Responder>,
    is_open: SlotTable<bool>,
    /// The sorted sessions that have each prefix in their interest set.
    interest: HashMap<Scope, ShardedMap<Prefix, SmallVec<[Slot; 4]>>>,
    /// The sessions that have a cursor for each track, sorted by slot.
    readers: TrackColumn<SmallVec<[Reader; 2]>>,
    /// Whether a cursor of the track may be parked or without a route.
    has_expiring_cursors: TrackColumn<bool>,
}

#[derive(Clone, Copy, Debug)]
struct Reader {
    slot: Slot,
    /// `None` while the cursor has no active route or fetch, so that a record does not load it into the CPU cache.
    entry: Option<EntryId>,
}

impl FanOut {
    pub fn open_session(&mut self, slot: Slot) {
        self.responders.insert(slot, Responder::new(slot));
        self.is_open.insert(slot, true);
    }

    /// Returns the session's responder, whose prefixes and cursors the caller must unindex before the slot is reused.
    pub fn close_session(&mut self, slot: Slot) -> Responder {
        self.is_open[slot] = false;
        std::mem::replace(&mut self.responders[slot], Responder::new(slot))
    }

    pub fn iter_slots(&self) -> impl Iterator<Item = Slot> {
        self.responders.iter_slots().filter(|slot| self.is_open[*slot])
    }

    /// Removes a cursor of a closed session.
    pub fn unindex_cursor(&mut self, slot: Slot, id: TrackId) {
        self.readers[id].retain(|reader| reader.slot != slot);
    }

    pub fn index_prefix(&mut self, slot: Slot, scope: Scope, prefix: Prefix) {
        let slots = self.interest.entry(scope).or_default().get_or_insert_default(prefix);
        slots.insert(slots.partition_point(|other| *other < slot), slot);
    }

    /// Returns whether the session had `prefix`.
    pub fn unindex_prefix(&mut self, slot: Slot, scope: Scope, prefix: &Prefix) -> bool {
        let Some(by_prefix) = self.interest.get_mut(&scope) else { return false };
        let Some(slots) = by_prefix.get_mut(prefix) else { return false };
        let Ok(index) = slots.binary_search(&slot) else { return false };
        slots.remove(index);
        if slots.is_empty() {
            by_prefix.remove(prefix);
        }
        if by_prefix.is_empty() {
            self.interest.remove(&scope);
        }
        true
    }

    /// Follows [`crate::responder::ResponderEvent::CursorChanged`].
    pub fn index_cursor(&mut self, slot: Slot, id: TrackId, entry: Option<EntryId>) {
        let readers = &mut self.readers[id];
        match readers.binary_search_by_key(&slot, |reader| reader.slot) {
            Ok(index) => {
                readers[index].entry = entry;
                self.has_expiring_cursors[id] = true;
            }
            Err(index) => {
                if readers.len() == readers.capacity() {
                    readers.reserve_exact(compute_growth(readers.len()));
                }
                readers.insert(index, Reader { slot, entry });
            }
        }
    }

    pub fn has_interest(&self, scope: Scope) -> bool {
        self.interest.contains_key(&scope)
    }

    /// Iterates over the sessions whose interest in `scope` covers `path`.
    pub fn iter_covering_slots<'a>(
        &'a self,
        scope: Scope,
        path: &'a Path,
    ) -> impl Iterator<Item = Slot> + 'a {
        let entries = self
            .interest
            .get(&scope)
            .into_iter()
            .flat_map(|by_prefix| path.ancestor_keys().filter_map(|key| by_prefix.get_entry(key)));
        entries.flat_map(|(_, slots)| slots.iter().copied()).filter(|slot| self.is_open[*slot])
    }

    #[inline]
    pub fn has_cursors(&self, id: TrackId) -> bool {
        !self.readers[id].is_empty()
    }

    /// Iterates over all the cursors of a track.
    pub fn iter_cursors(&self, id: TrackId) -> impl Iterator<Item = &Cursor> {
        let responders = self.readers[id].iter().map(|reader| &self.responders[reader.slot]);
        responders.filter_map(move |responder| Some(&responder[responder.find_cursor(id)?]))
    }

    /// Iterates over a set of a track's cursors that includes each one with an active route or a fetch.
    pub fn iter_readers(&self, id: TrackId) -> impl Iterator<Item = (Slot, &Cursor)> {
        iter_entries(&self.readers[id], &self.is_open)
            .map(|(slot, entry)| (slot, &self.responders[slot][entry]))
    }

    #[inline]
    pub fn handle_records(&mut self, context: &mut Context, id: TrackId, records: &NewRecords<'_>) {
        for (slot, entry) in iter_entries(&self.readers[id], &self.is_open) {
            self.responders[slot].handle_records(context, entry, records);
        }
    }

    /// Loads the cursors of a track into the CPU cache.
    #[inline]
    pub fn prefetch_cursors(&self, id: TrackId, stage: PrefetchStage) {
        match stage {
            PrefetchStage::Entries => _ = black_box(self.readers[id].spilled()),
            PrefetchStage::Targets => {
                self.iter_readers(id).for_each(|(_, cursor)| _ = black_box(cursor.next_seq))
            }
        }
    }

    /// Schedules the announcements or withdrawals that the `availability` of a track from `origin` requires.
    pub fn schedule_route_changes(
        &mut self,
        context: &mut Context,
        id: TrackId,
        track: &Track,
        scope: Scope,
        availability: Availability,
    ) {
        if availability == Availability::Gone {
            for (slot, entry) in iter_entries(&self.readers[id], &self.is_open) {
                self.responders[slot].schedule_withdrawal(context, entry, scope);
            }
        } else if let Some(state) = availability.to_announced_state()
            && let Some(by_prefix) = self.interest.get(&scope)
        {
            for (prefix, slots) in track.path.ancestor_keys().filter_map(|key| by_prefix.get_entry(key)) {
                for slot in slots.iter().filter(|slot| self.is_open[**slot]) {
                    self.responders[*slot].schedule_announcement(
                        context,
                        (id, track),
                        (scope, prefix),
                        state,
                    );
                }
            }
        }
    }

    /// Queues the cursors that wait for a missing record, so that they look for it again (D5).
    pub fn wake_cursors(&mut self, context: &mut Context, id: TrackId, track: &Track) {
        for (slot, entry) in iter_entries(&self.readers[id], &self.is_open) {
            self.responders[slot].wake_cursor(context, track, entry);
        }
    }

    pub fn expire_cursors(&mut self, context: &mut Context, id: TrackId, track: &Track) {
        if !self.has_expiring_cursors[id] {
            return;
        }
        let (readers, has_expiring_cursors) = (&mut self.readers[id], &mut self.has_expiring_cursors[id]);
        *has_expiring_cursors = false;
        readers.retain(|reader| {
            if !self.is_open[reader.slot] {
                return true;
            }
            let responder = &mut self.responders[reader.slot];
            let entry = reader.entry.or_else(|| responder.find_cursor(id)).expect("a reader has a cursor");
            *has_expiring_cursors |= responder[entry].is_expiring();
            !responder.expire_cursor(context, track, entry)
        });
        if readers.capacity() > 2 * readers.len() {
            readers.shrink_to_fit();
        }
    }
}

#[inline]
fn iter_entries(readers: &[Reader], is_open: &SlotTable<bool>) -> impl Iterator<Item = (Slot, EntryId)> {
    readers.iter().filter_map(|reader| Some((reader.slot, reader.entry?))).filter(|(slot, _)| is_open[*slot])
}

impl Readers for FanOut {
    fn list_read_seqs(&self, id: TrackId, track: &Track, seqs: &mut Vec<Seq>) {
        for (slot, entry) in iter_entries(&self.readers[id], &self.is_open) {
            self.responders[slot].list_cursor_seqs(track, entry, seqs);
        }
    }

    fn is_awaited(&self, id: TrackId, seq: Seq) -> bool {
        self.readers[id].iter().any(|reader| self.responders[reader.slot].is_awaited(id, seq))
    }
}

impl Index<Slot> for FanOut {
    type Output = Responder;

    #[inline]
    fn index(&self, slot: Slot) -> &Responder {
        &self.responders[slot]
    }
}

impl IndexMut<Slot> for FanOut {
    #[inline]
    fn index_mut(&mut self, slot: Slot) -> &mut Responder {
        &mut self.responders[slot]
    }
}
