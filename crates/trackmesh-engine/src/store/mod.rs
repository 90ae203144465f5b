//! The tracks of one endpoint and their cached records (D1). No session appears here.

mod append;
mod candidates;
mod epoch_start;
mod epochs;
mod evict;
mod expire;
mod fetch_budget;
mod gaps;
mod index;
mod protection;
mod rates;
mod shortfall;
mod side_tables;
mod track;

use crate::cache::{GroupIndex, prefetch};
use crate::collections::ShardedMap;
use crate::wire::RouteState;
use crate::wire::TrackMetadata;
use std::collections::BTreeMap;
use std::ops::Index;
use std::sync::Arc;

use slab::Slab;

use self::append::SharedWriter;
pub use self::append::{Append, Appender, ChunkDelays, InboundChunk};
use self::candidates::Tier;
pub use self::epoch_start::EpochStart;
use self::epochs::EpochIndex;
pub use self::epochs::PathId;
use self::evict::Evictor;
pub use self::evict::Readers;
pub use self::expire::Usage;
use self::fetch_budget::FetchBudget;
pub use self::gaps::Gaps;
pub use self::index::{TrackIndex, TrackKey, to_key_range};
pub use self::shortfall::CacheShortfall;
pub use self::side_tables::{EntryId, TrackColumn, TrackEntry, TrackMap};
pub use self::track::{Eviction, Rank, Track};
use crate::collections::compute_growth;
use crate::context::Context;
pub use crate::ids::TrackId;
use crate::recent_chunks::RecentChunks;
use crate::wire::{Announce, GroupRun, JoinPoint, Record, RecordKind};
use crate::{Alias, OriginId, Scope, Seq, Timestamp};

/// How far one session's inbound stream of a track has advanced.
pub struct InboundPosition {
    /// The `seq` of the next live record.
    pub next_seq: Seq,
    /// Whether one of the session's active routes is held.
    pub is_held: bool,
}

/// One record follows several dependent pointers, each a cache miss. Taking one step for this many
/// records at a time lets the processor overlap those misses.
pub const PREFETCH_LENGTH: usize = 32;
/// The sources whose tracks can be announced in any order, and still share their metadata.
const MAX_RECENT_METADATA: usize = 4096;
/// With fewer tracks, their state stays in the CPU cache.
const MIN_PREFETCH_TRACK_COUNT: usize = 256;

#[derive(Debug)]
pub struct TrackStore {
    tracks: Slab<Track>,
    index: TrackIndex,
    epochs: EpochIndex,
    recent_metadata: foldhash::HashSet<Arc<TrackMetadata>>,
    next_alias: Alias,
    writer: SharedWriter,
    pub recent_chunks: RecentChunks,
    cache_bytes: usize,
    carried_track_count: usize,
    /// The gaps of withdrawn routes, for the readers that have not reached them yet (D2).
    withdrawn_gaps: BTreeMap<TrackId, Gaps>,
    /// For each track that has begun a group at this publisher or origin, or has ended.
    group_indexes: ShardedMap<TrackId, GroupIndex>,
    /// For other origins' tracks that this relay has denied to its clients, and allows again.
    first_allowed_to_clients: BTreeMap<TrackId, JoinPoint>,
    /// The tracks whose first allowed group is still unknown, each with whether this relay is its origin.
    pending_lifts: BTreeMap<TrackId, bool>,
    /// The highest `start` of a `POSITION` that was beyond `known_end`, which a held route does not advance.
    sought_ends: BTreeMap<TrackId, Seq>,
    evictor: Evictor,
    fetch_budget: FetchBudget,
    /// Whether any track has ever had `is_denied`.
    has_denied_tracks: bool,
    /// The next track that the sweep visits.
    sweep_index: usize,
}

impl TrackStore {
    pub fn new(context: &Context, max_segment_bytes: usize) -> Self {
        let (tracks, index, next_alias, cache_bytes, withdrawn_gaps, sweep_index) = Default::default();
        let evictor = Evictor::new(&context.limits);
        Self {
            recent_metadata: Default::default(),
            tracks,
            index,
            epochs: EpochIndex::default(),
            next_alias,
            // Unused capacity counts against the budget, so a small cache needs small segments.
            writer: SharedWriter::new(max_segment_bytes.min(context.limits.cache_bytes / 64)),
            recent_chunks: RecentChunks::default(),
            cache_bytes,
            carried_track_count: 0,
            has_denied_tracks: false,
            withdrawn_gaps,
            group_indexes: ShardedMap::default(),
            first_allowed_to_clients: BTreeMap::new(),
            pending_lifts: BTreeMap::new(),
            sought_ends: BTreeMap::new(),
            evictor,
            fetch_budget: FetchBudget::default(),
            sweep_index,
        }
    }

    /// Lets a gap name its exact groups after `record` has expired. Only a publisher and its origin need to (D2).
    #[inline]
    pub fn index_record(&mut self, id: TrackId, seq: Seq, record: &Record<'_>) {
        if let RecordKind::GroupStart { group } = record.kind {
            self.group_indexes.get_or_insert_default(id).push(JoinPoint { seq, group });
        }
    }

    /// Does the same for the cached group starts from `first_seq`.
    pub fn index_groups(&mut self, id: TrackId, first_seq: Seq) {
        let index = self.group_indexes.get_or_insert_default(id);
        self.tracks[id.index()].log.iter_boundaries(first_seq).for_each(|(start, _)| index.push(start));
    }

    pub fn get_group_index(&self, id: TrackId) -> Option<&GroupIndex> {
        self.group_indexes.get(&id)
    }

    /// Indexes the cached groups of track `id`, whose end record has come from another relay.
    #[cold]
    pub fn index_cached_groups(&mut self, context: &mut Context, id: TrackId) {
        let track = &self.tracks[id.index()];
        let index = self.group_indexes.get_or_insert_default(id);
        // An origin of an earlier version passes on any number of end records.
        for (start, _) in track.log.iter_boundaries(index.get_newest_seq().unwrap_or_default()) {
            context.budget.spend(crate::budget::Work::Read, 1);
            index.push(start);
        }
    }

    /// Returns the group starts of track `id` if it has ended. With them, a peer can describe a hole exactly after the
    /// publisher has released the track (D2).
    pub fn list_group_runs(&self, id: TrackId) -> Box<[GroupRun]> {
        let index = (self[id].is_ended && self[id].join.group > 1).then(|| self.get_group_index(id));
        index.flatten().map(GroupIndex::list_newest_runs).unwrap_or_default()
    }

    /// Returns a lower bound of the group of the record `seq`, which is exact if the track's index has its start.
    pub fn get_min_group(&self, id: TrackId, seq: Seq) -> u64 {
        self.get_group_index(id).and_then(|index| index.find_group(seq)).unwrap_or(0)
    }

    pub fn len(&self) -> usize {
        self.tracks.len()
    }

    /// Leaves out the tracks that only routes-only interest has listed.
    pub fn count_carried_tracks(&self) -> usize {
        self.carried_track_count
    }

    /// Follows a route of track `id` in `scope`.
    fn observe_scope(&mut self, id: TrackId, scope: Scope) {
        if scope.has_records() && !std::mem::replace(&mut self.tracks[id.index()].is_carried, true) {
            self.carried_track_count += 1;
        }
    }

    pub fn count_cache_bytes(&self) -> usize {
        self.cache_bytes
    }

    #[inline]
    pub fn get(&self, id: TrackId) -> Option<&Track> {
        self.tracks.get(id.index())
    }

    #[inline]
    pub fn get_track_and_recent_chunks(&mut self, id: TrackId) -> (&Track, &mut RecentChunks) {
        (&self.tracks[id.index()], &mut self.recent_chunks)
    }

    pub fn get_index(&self) -> &TrackIndex {
        &self.index
    }

    /// Returns the track of `announce`, which is created if it is new.
    pub fn insert(&mut self, context: &mut Context, announce: &Announce) -> TrackId {
        let Announce { ref path, epoch, .. } = *announce;
        let other_epoch = self.index.find_any_epoch(path);
        if let Some(id) = other_epoch.and_then(|other| self.find_epoch_of(other, epoch)) {
            self.observe_scope(id, announce.scope);
            return id;
        }
        // Epochs share the text of their path, which saves memory, and cache misses in the index.
        let path = other_epoch.map_or(path, |other| &self[other].path).clone();
        if self.tracks.len() == self.tracks.capacity() {
            self.tracks.reserve_exact(compute_growth(self.tracks.len()));
        }
        let metadata = self.intern_metadata(&announce.metadata);
        let track = Track::new(context.now, path.clone(), self.next_alias, announce, metadata);
        let id = TrackId(self.tracks.insert(track) as u32);
        self.next_alias += 1;
        self.observe_scope(id, announce.scope);
        self.index.insert_key(Scope::ANY, (path, id));
        if let Some(other) = other_epoch {
            self.insert_epoch(id, other);
        }
        if self.len() == 1 {
            self.schedule_sweep(context);
        }
        id
    }

    /// Returns a shared copy of `metadata`, if a recent track has the same.
    fn intern_metadata(&mut self, metadata: &TrackMetadata) -> Arc<TrackMetadata> {
        if let Some(shared) = self.recent_metadata.get(metadata) {
            return shared.clone();
        }
        if self.recent_metadata.len() == MAX_RECENT_METADATA {
            self.recent_metadata.clear();
        }
        let shared = Arc::new(metadata.clone());
        self.recent_metadata.extend(metadata.predecessor.is_none().then(|| shared.clone()));
        shared
    }

    /// Records what `announce` says of track `id`.
    pub fn observe_announce(&mut self, now: Timestamp, id: TrackId, announce: &Announce) {
        let track = &mut self.tracks[id.index()];
        // Transit delay only ever shortens a reported age, so the earliest start is the best estimate.
        track.start_micros = track.start_micros.min(track::compute_start_micros(now, announce.age));
        track.max_start_error_ms = track.max_start_error_ms.min(announce.get_max_error_ms());
        track.is_ended |= announce.is_ended;
        // The stream of a live route brings these records anyway, so no reader need wait for them.
        if announce.scope.has_records() && (announce.is_ended || announce.state != RouteState::Live) {
            track.known_end = track.known_end.max(announce.end_seq);
        }
        track.observe_join_point(announce.join, now, announce.join_age);
        self.observe_group_runs(id, &announce.group_runs);
        self.raise_first_allowed(id, announce.metadata.first_allowed);
    }

    fn raise_first_allowed(&mut self, id: TrackId, start: JoinPoint) {
        if start.seq > self[id].metadata.first_allowed.seq {
            Arc::make_mut(&mut self.tracks[id.index()].metadata).first_allowed = start;
        }
    }

    /// Withholds the groups of track `id` before `start` from clients, and also from relays if it `is_local` (D14).
    pub fn withhold_groups(&mut self, id: TrackId, start: JoinPoint, is_local: bool) {
        if is_local {
            self.raise_first_allowed(id, start);
        } else if start.seq > self.get_first_allowed(id, false).seq {
            self.first_allowed_to_clients.insert(id, start);
        }
    }

    /// Sets or clears the entry of track `id` in `pending_lifts`, and returns whether it had one.
    pub fn set_lift_pending(&mut self, id: TrackId, is_local: Option<bool>) -> bool {
        match is_local {
            Some(is_local) => self.pending_lifts.insert(id, is_local).is_some(),
            None => self.pending_lifts.remove(&id).is_some(),
        }
    }

    /// Returns whether a relay, or else a client, may have no group of track `id` yet.
    #[inline]
    pub fn is_lift_pending(&self, id: TrackId, is_relay: bool) -> bool {
        self.pending_lifts.get(&id).is_some_and(|is_local| *is_local || !is_relay)
    }

    /// Returns the first group of track `id` that a relay, or else a client, may have.
    pub fn get_first_allowed(&self, id: TrackId, is_relay: bool) -> JoinPoint {
        let start = self[id].metadata.first_allowed;
        let client_start = self.first_allowed_to_clients.get(&id);
        client_start.filter(|other| !is_relay && other.seq > start.seq).copied().unwrap_or(start)
    }

    /// Records that a `POSITION` has named `seq`, so that the records below it can be fetched.
    pub fn observe_position(&mut self, path: &crate::Path, epoch: crate::Epoch, seq: Seq) {
        if let Some(id) = self.find(path, epoch).filter(|id| seq > self.get_fetchable_end(*id)) {
            self.sought_ends.insert(id, seq);
        }
    }

    /// Returns the end of the records of track `id` that a route without a live stream can supply.
    pub fn get_fetchable_end(&self, id: TrackId) -> Seq {
        self[id].known_end.max(self.sought_ends.get(&id).copied().unwrap_or_default())
    }

    /// Records the announced group starts of track `id`. `runs` has the newest first.
    pub fn observe_group_runs(&mut self, id: TrackId, runs: &[GroupRun]) {
        for run in runs.iter().rev() {
            self.group_indexes.get_or_insert_default(id).push_run(*run);
        }
    }

    /// Records that track `id` has ended at `end`.
    pub fn observe_end(&mut self, now: Timestamp, id: TrackId, end: JoinPoint) {
        let track = &mut self.tracks[id.index()];
        (track.is_ended, track.known_end) = (true, track.known_end.max(end.seq + 1));
        self.observe_join_point(id, end, now);
    }

    pub fn observe_join_point(&mut self, id: TrackId, join: JoinPoint, now: Timestamp) {
        self.tracks[id.index()].observe_join_point(join, now, std::time::Duration::ZERO);
        self.update_tier(id);
    }

    /// Records that the track has an inbound route whose live stream is at `next_seq`.
    pub fn observe_inbound_route(&mut self, id: TrackId, next_seq: Seq) {
        let track = &mut self.tracks[id.index()];
        (track.has_inbound_route, track.known_end) = (true, track.known_end.max(next_seq));
        track.is_denied = false;
    }

    /// Handles `DENY`. The track may have been freed since the message was sent.
    pub fn observe_denial(&mut self, path: &crate::Path, epoch: crate::Epoch, is_denied: bool) {
        if let Some(id) = self.find(path, epoch) {
            self.tracks[id.index()].is_denied = is_denied;
            self.has_denied_tracks |= is_denied;
        }
    }

    /// Returns whether an upstream has denied the track. It is called for each resume cursor.
    pub fn is_epoch_denied(&self, path: &crate::Path, epoch: crate::Epoch) -> bool {
        self.has_denied_tracks && self.find(path, epoch).is_some_and(|id| self[id].is_denied)
    }

    /// Undoes [`Self::observe_inbound_route`] for all sessions but those of the `remaining` tracks.
    pub fn recount_inbound_routes(&mut self, id: TrackId, remaining: impl Iterator<Item = InboundPosition>) {
        let track = &mut self.tracks[id.index()];
        let known_end = track.known_end;
        track.has_inbound_route = false;
        track.known_end = if track.is_ended { known_end } else { track.head_seq };
        for InboundPosition { next_seq, is_held } in remaining {
            // A held route has no live stream, so its `next_seq` omits the records that the hold has overtaken.
            self.observe_inbound_route(id, next_seq.max(if is_held { known_end } else { Seq::ZERO }));
        }
    }

    /// Records that `origin` offers the track.
    pub fn add_origin(&mut self, id: TrackId, origin: OriginId) {
        let track = &mut self.tracks[id.index()];
        if !track.origins.contains(&origin) {
            track.origins.push(origin);
            self.index.insert_key(origin.into(), (track.path.clone(), id));
        }
    }

    pub fn remove_origin(&mut self, id: TrackId, origin: OriginId) {
        let track = &mut self.tracks[id.index()];
        track.origins.remove_first(|other| *other == origin);
        self.index.remove_key(origin.into(), &(track.path.clone(), id));
    }

    /// Encodes `record` once. Returns false if it was already cached.
    #[inline]
    pub fn insert_record(&mut self, now: Timestamp, id: TrackId, seq: Seq, record: &Record<'_>) -> bool {
        let allocated_bytes = self.tracks[id.index()].insert_record(now, seq, record, self.writer.get_mut());
        self.cache_bytes += allocated_bytes.unwrap_or(0);
        self.follow_insertion(id, allocated_bytes > Some(0));
        allocated_bytes.is_some()
    }

    #[inline]
    fn follow_insertion(&mut self, id: TrackId, may_have_new_hole: bool) {
        if may_have_new_hole {
            self.limit_holes(id);
        }
        if self[id].tier != Some(Tier::ClosedGroups) {
            self.update_tier(id);
        }
    }

    /// Keeps the gaps of a withdrawn route, without which readers could not reach the records after them.
    pub fn keep_withdrawn_gaps(&mut self, id: TrackId, gaps: Gaps) {
        if !gaps.is_empty() {
            self.withdrawn_gaps.insert(id, gaps);
        }
    }

    pub fn get_withdrawn_gaps(&self, id: TrackId) -> Option<&Gaps> {
        self.withdrawn_gaps.get(&id)
    }

    #[inline]
    pub fn exceeds_cpu_cache(&self) -> bool {
        self.len() >= MIN_PREFETCH_TRACK_COUNT
    }

    /// Loads the tracks `ids` and their paths into the CPU cache. The misses overlap, because no branch
    /// depends on them.
    pub fn prefetch_tracks(&self, ids: &[TrackId]) {
        let tracks = ids.iter().filter_map(|id| self.get(*id));
        tracks.clone().for_each(prefetch);
        tracks.for_each(|track| _ = std::hint::black_box(track.path.is_root()));
    }
}

impl Index<TrackId> for TrackStore {
    type Output = Track;

    #[inline]
    fn index(&self, id: TrackId) -> &Track {
        &self.tracks[id.index()]
    }
}
