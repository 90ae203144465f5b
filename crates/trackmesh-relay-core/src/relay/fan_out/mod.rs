//! All responders of a relay, as the core sees them. The core and each worker have a [`FanOutShard`].
//!
//! Changes of tracks and the prefetches are limited to the core's shard. The other methods cover the
//! workers' too, so they need every worker to be attached.

mod core_requests;
mod lagging_sessions;
mod moves;
mod reader_index;
mod shard;

use std::collections::BTreeMap;
use std::ops::{Index, IndexMut};
use std::time::Duration;

pub(super) use self::core_requests::CoreRequest;
use self::moves::MoveProgress;
pub(super) use self::shard::FanOutShard;
use super::inbound_state::InboundState;
use crate::context::Context;
use crate::requester::PrefetchStage;
use crate::responder::{Cursor, NewRecords, Responder};
use crate::slot::{Slot, SlotTable};
use crate::store::{Readers, Track, TrackId, TrackStore};
use crate::track_feed::{TrackChange, TrackFeed};
use crate::{Path, Scope, Seq, Timestamp, WorkerId};

/// The core reads the feed for a worker that is this far behind, which bounds the feed at about 16 MiB.
const MAX_UNREAD_ENTRY_COUNT: usize = 256 * 1024;
/// It also does after this time, so that no entry outlives its track, or a sweep misses a scheduled announcement.
const MAX_UNREAD_DURATION: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(super) struct FanOut {
    local: FanOutShard,
    /// By [`WorkerId`]. That of a detached worker is `None`.
    workers: Vec<Option<Box<FanOutShard>>>,
    /// The worker that has each slot's responder. A closed session stays with its last.
    owners: SlotTable<Option<WorkerId>>,
    moves: BTreeMap<Slot, MoveProgress>,
}

const IS_ATTACHED: &str = "the core runs only while every worker is attached";

impl FanOut {
    pub fn add_worker(&mut self, feed: &TrackFeed) {
        self.workers.push(Some(FanOutShard::new(feed).into()));
    }

    pub fn attach_worker(&mut self, worker: WorkerId, shard: Box<FanOutShard>) {
        self.workers[worker.index()] = Some(shard);
    }

    pub fn are_workers_attached(&self) -> bool {
        self.workers.iter().all(Option::is_some)
    }

    pub fn detach_worker(&mut self, worker: WorkerId) -> Box<FanOutShard> {
        self.workers[worker.index()].take().expect(IS_ATTACHED)
    }

    #[inline]
    pub fn get_shard(&self, slot: Slot) -> &FanOutShard {
        match self.owners[slot] {
            None => &self.local,
            Some(worker) => self.workers[worker.index()].as_ref().expect(IS_ATTACHED),
        }
    }

    #[inline]
    pub fn get_shard_mut(&mut self, slot: Slot) -> &mut FanOutShard {
        self.get_worker_shard(self.owners[slot])
    }

    /// Returns the shard of `worker`, or of the core.
    #[inline]
    fn get_worker_shard(&mut self, worker: Option<WorkerId>) -> &mut FanOutShard {
        match worker {
            None => &mut self.local,
            Some(worker) => self.workers[worker.index()].as_mut().expect(IS_ATTACHED),
        }
    }

    #[inline]
    fn iter_shards(&self) -> impl Iterator<Item = &FanOutShard> {
        std::iter::once(&self.local)
            .chain(self.workers.iter().map(|shard| shard.as_deref().expect(IS_ATTACHED)))
    }

    #[inline]
    fn iter_shards_mut(&mut self) -> impl Iterator<Item = &mut FanOutShard> {
        let workers = self.workers.iter_mut().map(|shard| shard.as_deref_mut().expect(IS_ATTACHED));
        std::iter::once(&mut self.local).chain(workers)
    }

    pub fn open_session(&mut self, slot: Slot) {
        self.iter_shards_mut().for_each(|shard| shard.release_slot(slot));
        self.owners.insert(slot, None);
        self.local.open_session(slot);
    }

    /// Applies the feed to the session in `slot`, if its worker has yet to.
    #[inline]
    pub fn read_feed(&mut self, context: &mut Context, inbound_state: &InboundState, slot: Slot) {
        if self.owners[slot].is_some() {
            self.get_shard_mut(slot).read_feed(context, inbound_state);
        }
    }

    /// Lists the sessions whose responders have unhandled requests. It may repeat one.
    pub fn list_requesting_slots(&self) -> Vec<Slot> {
        let mut slots = Vec::from_iter(self.iter_shards().flat_map(FanOutShard::iter_requesting_slots));
        slots.dedup();
        slots
    }

    /// Drops the entries of `feed` that every worker has read, and disables it while no worker has a session.
    pub fn trim_feed(&mut self, context: &mut Context, inbound_state: &mut InboundState) {
        let mut start = inbound_state.feed.get_end();
        for shard in self.iter_shards_mut().skip(1) {
            if shard.is_empty()
                || context.now > shard.feed_read_at + MAX_UNREAD_DURATION
                || inbound_state.feed.count_unread_entries(shard.get_feed_position()) > MAX_UNREAD_ENTRY_COUNT
            {
                shard.read_feed(context, inbound_state);
            }
            start = start.min(shard.get_feed_position());
        }
        inbound_state.feed.remove_entries_before(start);
        inbound_state.feed.is_enabled = self.iter_shards().skip(1).any(|shard| !shard.is_empty());
    }

    /// Precedes each step of the sweep.
    pub fn list_lagging_sessions(&mut self, now: Timestamp) {
        self.local.feed_read_at = now;
        self.iter_shards_mut().for_each(|shard| shard.list_lagging_sessions(now));
    }

    pub fn iter_slots(&self) -> impl Iterator<Item = Slot> {
        self.owners.iter_slots().filter(|slot| self.get_shard(*slot).is_open(*slot))
    }

    pub fn has_interest(&self, scope: Scope) -> bool {
        self.iter_shards().any(|shard| shard.has_interest(scope))
    }

    /// Iterates over the sessions whose interest in `scope` covers `path`.
    pub fn iter_covering_slots<'a>(
        &'a self,
        scope: Scope,
        path: &'a Path,
    ) -> impl Iterator<Item = Slot> + 'a {
        self.iter_shards().flat_map(move |shard| shard.iter_covering_slots(scope, path))
    }

    #[inline]
    pub fn has_cursors(&self, id: TrackId) -> bool {
        self.iter_shards().any(|shard| shard.has_cursors(id))
    }

    /// Returns false if no cursor of the core's shard needs the records of track `id`.
    #[inline]
    pub fn has_local_readers(&self, id: TrackId) -> bool {
        self.local.has_readers(id)
    }

    /// Iterates over all the cursors of a track.
    pub fn iter_cursors(&self, id: TrackId) -> impl Iterator<Item = &Cursor> {
        self.iter_shards().flat_map(move |shard| shard.iter_cursors(id))
    }

    /// Iterates over a set of a track's cursors that includes each one with an active route or a fetch.
    pub fn iter_readers(&self, id: TrackId) -> impl Iterator<Item = (Slot, &Cursor)> {
        self.iter_shards().flat_map(move |shard| shard.iter_readers(id))
    }

    /// Queues the cursors of the core's shard. A worker reads the [`TrackFeed`] instead.
    #[inline]
    pub fn handle_records(&mut self, context: &mut Context, id: TrackId, records: &NewRecords) {
        if !self.local.is_empty() {
            self.local.handle_records(context, id, records);
        }
    }

    /// Prefetches what [`Self::handle_records`] reads for a track.
    #[inline]
    pub fn prefetch_readers(&self, id: TrackId, stage: PrefetchStage) {
        self.local.prefetch_readers(id, stage);
    }

    /// Like [`Self::handle_records`], for any `change`.
    #[inline]
    pub fn apply_change(
        &mut self,
        context: &mut Context,
        store: &TrackStore,
        id: TrackId,
        change: &TrackChange,
    ) {
        if !self.local.is_empty() {
            self.local.apply_change(context, store, id, change);
        }
    }

    /// Retries the announcements that have waited for an earlier epoch (S3).
    pub fn retry_deferred_announcements(&mut self, context: &mut Context, inbound_state: &InboundState) {
        self.iter_shards_mut().for_each(|shard| shard.retry_deferred_announcements(context, inbound_state));
    }
}

impl Readers for FanOut {
    fn list_read_seqs(&self, id: TrackId, track: &Track, seqs: &mut Vec<Seq>) {
        self.iter_shards().for_each(|shard| shard.list_read_seqs(id, track, seqs));
    }

    fn list_old_read_seqs(&self, id: TrackId, track: &Track, time: Timestamp, seqs: &mut Vec<Seq>) {
        self.iter_shards().for_each(|shard| shard.list_old_read_seqs(id, track, time, seqs));
    }

    fn is_awaited(&self, id: TrackId, seq: Seq) -> bool {
        self.iter_shards().any(|shard| shard.is_awaited(id, seq))
    }
}

impl Index<Slot> for FanOut {
    type Output = Responder;

    #[inline]
    fn index(&self, slot: Slot) -> &Responder {
        &self.get_shard(slot)[slot]
    }
}

impl IndexMut<Slot> for FanOut {
    #[inline]
    fn index_mut(&mut self, slot: Slot) -> &mut Responder {
        &mut self.get_shard_mut(slot)[slot]
    }
}
