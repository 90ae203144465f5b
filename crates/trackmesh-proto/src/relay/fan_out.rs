//! The responders of a relay, indexed by prefix and by track.
//!
//! A closed session leaves the indexes in slices. Every iterator here skips it from the moment of its close.

use std::collections::{BTreeSet, VecDeque};
use std::ops::{Index, IndexMut};

use smallvec::SmallVec;

use super::core_requests::CoreRequest;
use super::reader_index::{Reader, ReaderIndex};
use crate::collections::{HashMap, ShardedMap};
use crate::context::Context;
use crate::interest::Availability;
use crate::record_feed::{FeedPosition, RecordFeed};
use crate::requester::PrefetchStage;
use crate::responder::{Cursor, NewRecords, Responder, ResponderEvent};
use crate::slot::{Slot, SlotTable};
use crate::store::{PREFETCH_LENGTH, Readers, Track, TrackId};
use crate::{Path, Prefix, Scope, Seq};

#[derive(Debug, Default)]
pub(super) struct FanOut {
    /// A slot without an open session has an empty one.
    responders: SlotTable<Responder>,
    is_open: SlotTable<bool>,
    /// The sorted sessions that have each prefix in their interest set.
    interest: HashMap<Scope, ShardedMap<Prefix, SmallVec<[Slot; 4]>>>,
    readers: ReaderIndex,
    /// A worker starts at the end of the feed.
    pub(super) feed_position: FeedPosition,
    /// The sessions that may have deferred announcements.
    pub(super) deferring_slots: BTreeSet<Slot>,
    pub(super) requests: VecDeque<CoreRequest>,
}

impl FanOut {
    pub fn open_session(&mut self, slot: Slot) {
        self.responders.insert(slot, Responder::new(slot));
        self.is_open.insert(slot, true);
        self.readers.reset_session(slot);
    }

    /// Returns the session's responder, whose prefixes and cursors the caller must unindex before the slot is reused.
    pub fn close_session(&mut self, slot: Slot) -> Responder {
        self.is_open[slot] = false;
        std::mem::replace(&mut self.responders[slot], Responder::new(slot))
    }

    pub fn iter_slots(&self) -> impl Iterator<Item = Slot> {
        self.responders.iter_slots().filter(|slot| self.is_open[*slot])
    }

    /// Removes a cursor that has expired, or whose session has closed.
    pub fn unindex_cursor(&mut self, id: TrackId, reader: Reader) {
        self.readers.remove(id, reader);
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
    pub fn index_cursor(&mut self, id: TrackId, reader: Reader, is_active: bool) {
        self.readers.set_active(id, reader, is_active);
    }

    /// Prefetches the parts of the index that the unread events of a responder will change.
    #[inline]
    pub fn prefetch_changed_cursors(&self, slot: Slot) {
        for event in self.responders[slot].iter_events() {
            if let ResponderEvent::CursorChanged { track, entry, .. }
            | ResponderEvent::CursorRemoved { track, entry } = *event
            {
                self.readers.prefetch_reader(track, (slot, entry));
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
        !self.readers.get_all(id).is_empty()
    }

    /// Returns false if no cursor needs the records of track `id`.
    #[inline]
    pub fn has_readers(&self, id: TrackId) -> bool {
        !self.readers.get_active(id).is_empty()
    }

    /// Iterates over all the cursors of a track.
    pub fn iter_cursors(&self, id: TrackId) -> impl Iterator<Item = &Cursor> {
        iter_open(self.readers.get_all(id), &self.is_open).map(|(slot, entry)| &self.responders[slot][entry])
    }

    /// Iterates over a set of a track's cursors that includes each one with an active route or a fetch.
    pub fn iter_readers(&self, id: TrackId) -> impl Iterator<Item = (Slot, &Cursor)> {
        iter_open(self.readers.get_active(id), &self.is_open)
            .map(|(slot, entry)| (slot, &self.responders[slot][entry]))
    }

    #[inline]
    pub fn handle_records(&mut self, context: &mut Context, id: TrackId, records: &NewRecords) {
        for readers in self.readers.get_active(id).chunks(PREFETCH_LENGTH) {
            readers.iter().for_each(|(slot, entry)| self.responders[*slot].prefetch_flags(*entry));
            for (slot, entry) in iter_open(readers, &self.is_open) {
                self.responders[slot].handle_records(context, entry, records);
            }
        }
    }

    /// Calls [`Self::handle_records`] for the entries of `feed` that this has not read.
    #[allow(dead_code, reason = "no worker reads the feed yet")]
    pub fn read_feed(&mut self, context: &mut Context, feed: &RecordFeed) {
        for entries in feed.read_entries(&mut self.feed_position).chunks(PREFETCH_LENGTH) {
            for stage in [PrefetchStage::Entries, PrefetchStage::Targets] {
                entries.iter().for_each(|(id, _)| self.readers.prefetch(*id, stage));
            }
            entries.iter().for_each(|(id, records)| self.handle_records(context, *id, records));
        }
    }

    /// Prefetches what [`Self::handle_records`] reads for a track.
    #[inline]
    pub fn prefetch_readers(&self, id: TrackId, stage: PrefetchStage) {
        self.readers.prefetch(id, stage);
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
            for (slot, entry) in iter_open(self.readers.get_active(id), &self.is_open) {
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
        for (slot, entry) in iter_open(self.readers.get_active(id), &self.is_open) {
            self.responders[slot].wake_cursor(context, track, entry);
        }
    }
}

#[inline]
fn iter_open(readers: &[Reader], is_open: &SlotTable<bool>) -> impl Iterator<Item = Reader> {
    readers.iter().copied().filter(|(slot, _)| is_open[*slot])
}

impl Readers for FanOut {
    fn list_read_seqs(&self, id: TrackId, track: &Track, seqs: &mut Vec<Seq>) {
        for (slot, entry) in iter_open(self.readers.get_active(id), &self.is_open) {
            self.responders[slot].list_cursor_seqs(track, entry, seqs);
        }
    }

    fn is_awaited(&self, id: TrackId, seq: Seq) -> bool {
        iter_open(self.readers.get_all(id), &self.is_open)
            .any(|(slot, _)| self.responders[slot].is_awaited(id, seq))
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
