//! The responders that one thread of a relay serves, indexed by prefix and by track.
//!
//! A closed session leaves the indexes in slices. Every iterator here skips it from the moment of its close.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::{Index, IndexMut};

use smallvec::SmallVec;

use super::core_requests::CoreRequest;
use super::lagging_sessions::LaggingSessions;
use super::moves::{IndexChange, IndexCopy};
use super::reader_index::{Reader, ReaderIndex};
use crate::collections::{HashMap, ShardedMap};
use crate::context::Context;
use crate::interest::Availability;
use crate::relay::inbound_state::InboundState;
use crate::relay::route_window::RouteWindow;
use crate::requester::PrefetchStage;
use crate::responder::{Cursor, NewRecords, Responder, ResponderEvent};
use crate::slot::{Slot, SlotMap};
use crate::store::{PREFETCH_LENGTH, Readers, Track, TrackId, TrackStore};
use crate::track_feed::{FeedPosition, TrackChange, TrackFeed};
use crate::{Path, Prefix, Scope, Seq, Timestamp};

/// The flags of this many readers are being loaded into the CPU cache while one is queued.
const FLAG_PREFETCH_DISTANCE: usize = 12;

#[derive(Debug, Default)]
pub(in crate::relay) struct FanOutShard {
    /// A closed session has an empty responder, until its slot is reused. So has each in `index_copies`.
    pub(super) sessions: SlotMap<OutboundSession>,
    is_open: Vec<bool>,
    open_count: usize,
    /// The sorted sessions that have each prefix in their interest set.
    interest: HashMap<Scope, ShardedMap<Prefix, SmallVec<[Slot; 4]>>>,
    pub(super) readers: ReaderIndex,
    pub(super) index_copies: BTreeMap<Slot, IndexCopy>,
    /// Whether it is a worker's, which learns of new records only after the core has stored them.
    reads_feed: bool,
    feed_position: FeedPosition,
    /// The readers of a batch of the feed, each with the index of its entry.
    feed_readers: Vec<(Reader, u32)>,
    /// Its cursors have been told of all records from before this time.
    pub(super) feed_read_at: Timestamp,
    pub(super) lagging_sessions: LaggingSessions,
    /// The sessions that may have deferred announcements.
    pub(super) deferring_slots: BTreeSet<Slot>,
    pub(super) requests: VecDeque<(Slot, CoreRequest)>,
}

#[derive(Debug)]
pub(super) struct OutboundSession {
    pub responder: Responder,
    /// Only a subscriber's session has one.
    pub route_window: Option<RouteWindow>,
    /// While the session moves: the changes of its index entries that the core has yet to pass on.
    pub index_changes: Option<Vec<IndexChange>>,
}

impl FanOutShard {
    /// Returns the shard of a worker, which starts at the end of `feed`.
    pub fn new(feed: &TrackFeed) -> Self {
        Self { reads_feed: true, feed_position: feed.get_end(), ..Self::default() }
    }

    /// Returns whether it has no open session.
    pub fn is_empty(&self) -> bool {
        self.open_count == 0
    }

    pub fn is_open(&self, slot: Slot) -> bool {
        self.is_open[slot.index()]
    }

    pub(super) fn set_open(&mut self, slot: Slot, is_open: bool) {
        self.is_open[slot.index()] = is_open;
        if is_open {
            self.open_count += 1;
            self.lagging_sessions.add_session(slot);
        } else {
            self.open_count -= 1;
            self.lagging_sessions.remove_session(slot);
        }
    }

    pub(super) fn open_session(&mut self, slot: Slot) {
        self.reserve_slot(slot);
        self.set_open(slot, true);
    }

    /// Lets the indexes have entries for `slot`.
    pub(super) fn reserve_slot(&mut self, slot: Slot) {
        self.release_slot(slot);
        let session =
            OutboundSession { responder: Responder::new(slot), route_window: None, index_changes: None };
        self.sessions.insert(slot, session.into());
        self.is_open.resize(self.is_open.len().max(slot.index() + 1), false);
    }

    /// Returns the session's responder, whose prefixes and cursors the caller must unindex before the slot is reused.
    pub fn close_session(&mut self, slot: Slot) -> Responder {
        self.set_open(slot, false);
        std::mem::replace(&mut self[slot], Responder::new(slot))
    }

    /// Frees what is left of the session in `slot`, which has no prefix or cursor in the indexes.
    pub(super) fn release_slot(&mut self, slot: Slot) {
        self.sessions.remove(slot);
        self.readers.reset_session(slot);
        self.deferring_slots.remove(&slot);
    }

    #[inline]
    fn record_index_change(&mut self, slot: Slot, build_change: impl FnOnce() -> IndexChange) {
        if let Some(changes) = &mut self.sessions[slot].index_changes {
            changes.push(build_change());
        }
    }

    /// Removes a cursor that has expired, or whose session has closed.
    pub fn unindex_cursor(&mut self, id: TrackId, reader @ (slot, entry): Reader) {
        self.record_index_change(slot, || IndexChange::RemoveCursor { id, entry });
        self.readers.remove(id, reader);
    }

    pub fn index_prefix(&mut self, slot: Slot, scope: Scope, prefix: Prefix) {
        self.record_index_change(slot, || IndexChange::AddPrefix((scope, prefix.clone())));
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
        self.record_index_change(slot, || IndexChange::RemovePrefix((scope, prefix.clone())));
        true
    }

    /// Follows [`crate::responder::ResponderEvent::CursorChanged`].
    pub fn index_cursor(&mut self, id: TrackId, reader @ (slot, entry): Reader, is_active: bool) {
        self.record_index_change(slot, || IndexChange::SetCursor { id, entry, is_active });
        self.readers.set_active(id, reader, is_active);
    }

    /// Prefetches the parts of the index that the unread events of a responder will change.
    #[inline]
    pub fn prefetch_changed_cursors(&self, slot: Slot) {
        for event in self.sessions[slot].responder.iter_events() {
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
        entries.flat_map(|(_, slots)| slots.iter().copied()).filter(|slot| self.is_open[slot.index()])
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
        iter_open(self.readers.get_all(id), &self.is_open)
            .map(|(slot, entry)| &self.sessions[slot].responder[entry])
    }

    /// Iterates over a set of a track's cursors that includes each one with an active route or a fetch.
    pub fn iter_readers(&self, id: TrackId) -> impl Iterator<Item = (Slot, &Cursor)> {
        iter_open(self.readers.get_active(id), &self.is_open)
            .map(|(slot, entry)| (slot, &self.sessions[slot].responder[entry]))
    }

    #[inline]
    pub fn handle_records(&mut self, context: &mut Context, id: TrackId, records: &NewRecords) {
        for readers in self.readers.get_active(id).chunks(PREFETCH_LENGTH) {
            readers.iter().for_each(|(slot, entry)| self.sessions[*slot].responder.prefetch_flags(*entry));
            for (slot, entry) in iter_open(readers, &self.is_open) {
                self.sessions[slot].responder.handle_records(context, entry, records);
            }
        }
    }

    /// Applies the entries of the feed that this has not read.
    pub fn read_feed(&mut self, context: &mut Context, InboundState { store, feed, .. }: &InboundState) {
        self.feed_read_at = context.now;
        if self.is_empty() {
            self.feed_position = feed.get_end();
        }
        for entries in feed.read_entries(&mut self.feed_position).chunks(PREFETCH_LENGTH) {
            for stage in [PrefetchStage::Entries, PrefetchStage::Targets] {
                entries.iter().for_each(|(id, _)| self.readers.prefetch(*id, stage));
            }
            for entries in entries.split_inclusive(|(_, change)| !matches!(change, TrackChange::Records(_))) {
                self.queue_feed_records(context, entries);
                if let Some((id, change)) = entries.last()
                    && !matches!(change, TrackChange::Records(_))
                {
                    self.apply_change(context, store, *id, change);
                }
            }
        }
    }

    /// Applies the [`TrackChange::Records`] of `entries`. A track has a few readers here, so a loop for each would
    /// mispredict its end, and overlap few cache misses.
    #[inline(never)]
    fn queue_feed_records(&mut self, context: &mut Context, entries: &[(TrackId, TrackChange)]) {
        self.feed_readers.clear();
        for ((id, _), index) in entries.iter().zip(0..) {
            self.feed_readers.extend(self.readers.get_active(*id).iter().map(|reader| (*reader, index)));
        }
        for (position, &((slot, entry), index)) in self.feed_readers.iter().enumerate() {
            if let Some(&((slot, entry), _)) = self.feed_readers.get(position + FLAG_PREFETCH_DISTANCE) {
                self.sessions[slot].responder.prefetch_flags(entry);
            }
            if let (_, TrackChange::Records(records)) = &entries[index as usize]
                && self.is_open[slot.index()]
            {
                self.sessions[slot].responder.handle_records(context, entry, records);
            }
        }
    }

    #[inline]
    pub fn apply_change(
        &mut self,
        context: &mut Context,
        store: &TrackStore,
        id: TrackId,
        change: &TrackChange,
    ) {
        match change {
            TrackChange::Records(records) => self.handle_records(context, id, records),
            &TrackChange::Availability(scope, availability) => {
                store
                    .get(id)
                    .inspect(|track| self.schedule_route_changes(context, id, track, scope, availability));
            }
            &TrackChange::Supply { has_missing_records } => {
                store.get(id).inspect(|track| self.wake_cursors(context, id, track, has_missing_records));
            }
        }
    }

    pub fn get_feed_position(&self) -> FeedPosition {
        self.feed_position
    }

    /// Prefetches what [`Self::handle_records`] reads for a track.
    #[inline]
    pub fn prefetch_readers(&self, id: TrackId, stage: PrefetchStage) {
        self.readers.prefetch(id, stage);
    }

    /// Schedules the announcements or withdrawals that the `availability` of a track from `origin` requires.
    fn schedule_route_changes(
        &mut self,
        context: &mut Context,
        id: TrackId,
        track: &Track,
        scope: Scope,
        availability: Availability,
    ) {
        if availability == Availability::Gone {
            for (slot, entry) in iter_open(self.readers.get_active(id), &self.is_open) {
                self.sessions[slot].responder.schedule_withdrawal(context, entry, scope);
            }
        } else if let Some(state) = availability.to_announced_state()
            && let Some(by_prefix) = self.interest.get(&scope)
        {
            for (prefix, slots) in track.path.ancestor_keys().filter_map(|key| by_prefix.get_entry(key)) {
                for slot in slots.iter().filter(|slot| self.is_open[slot.index()]) {
                    self.sessions[*slot].responder.schedule_announcement(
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
    fn wake_cursors(&mut self, context: &mut Context, id: TrackId, track: &Track, had_missing_records: bool) {
        let wake_cursor =
            if had_missing_records { Responder::queue_lagging_cursor } else { Responder::wake_cursor };
        for (slot, entry) in iter_open(self.readers.get_active(id), &self.is_open) {
            wake_cursor(&mut self.sessions[slot].responder, context, track, entry);
        }
    }
}

#[inline]
fn iter_open(readers: &[Reader], is_open: &[bool]) -> impl Iterator<Item = Reader> {
    readers.iter().copied().filter(|(slot, _)| is_open[slot.index()])
}

impl Readers for FanOutShard {
    fn list_read_seqs(&self, id: TrackId, track: &Track, seqs: &mut Vec<Seq>) {
        for (slot, entry) in iter_open(self.readers.get_active(id), &self.is_open) {
            let responder = &self.sessions[slot].responder;
            match self.reads_feed {
                true => responder.load_cursor_seqs(track, entry, seqs),
                false => responder.list_cursor_seqs(track, entry, seqs),
            }
        }
    }

    fn is_awaited(&self, id: TrackId, seq: Seq) -> bool {
        iter_open(self.readers.get_all(id), &self.is_open)
            .any(|(slot, _)| self.sessions[slot].responder.is_awaited(id, seq))
    }
}

impl Index<Slot> for FanOutShard {
    type Output = Responder;

    #[inline]
    fn index(&self, slot: Slot) -> &Responder {
        &self.sessions[slot].responder
    }
}

impl IndexMut<Slot> for FanOutShard {
    #[inline]
    fn index_mut(&mut self, slot: Slot) -> &mut Responder {
        &mut self.sessions[slot].responder
    }
}
