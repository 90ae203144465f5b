//! The end of one session direction that owns the interest set: it sends edits and fetches, and
//! puts the routes and records that it receives into a [`TrackStore`] (E1 to E6, D2 to D5).

mod alias_hints;
mod appends;
mod edit_queue;
mod fetches;
mod markers;
mod records;
mod repair;
mod routes;
mod sampling;

use crate::slot::Slot;
use crate::wire::GapRange;
use std::collections::VecDeque;
use std::ops::{Index, Range};
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
use std::time::Duration;

use self::alias_hints::AliasHints;
pub use self::appends::PrefetchStage;
use self::edit_queue::EditQueue;
use self::fetches::Fetches;
use self::markers::InboundCut;
pub use self::records::ReceivedRecord;
pub use self::repair::{Repair, select_repair};
pub use self::routes::InboundTrack;
use crate::batch::Batch;
use crate::collections::ShardedMap;
use crate::context::Context;
use crate::interest::{DirectionState, ParkingQueue};
use crate::store::{EntryId, Gaps, Readers, TrackId, TrackMap, TrackStore};
use crate::wire::{Edit, Resume, TrackMessage};
use crate::{Alias, CloseReason, Limits, Path, Prefix, PrefixSet, Scope, Seq};

#[derive(Debug)]
pub struct Requester {
    slot: Slot,
    policy: RequesterPolicy,
    /// In [`crate::wire::Chunk::DELAY_UNIT`] (L6).
    link_delay: AtomicU8,
    /// The `queue_delay` of the latest chunk.
    chunk_delay: u8,
    state: DirectionState,
    edits: EditQueue,
    cut: Option<Box<InboundCut>>,
    /// Paths that have lost coverage. Until they are parked, their routes are as if the marker were in flight.
    uncovered_paths: ParkingQueue,
    /// How many of `tracks` have each `rate_bucket`.
    bucket_counts: [u32; sampling::BUCKET_COUNT],
    tracks: TrackMap<InboundTrack>,
    /// The same tracks, by the peer's alias.
    aliases: ShardedMap<Alias, (TrackId, EntryId)>,
    alias_hints: AliasHints,
    fetches: Fetches,
    events: VecDeque<RequesterEvent>,
}

/// What the peer may announce and learn. The default permits nothing.
#[derive(Clone, Debug, Default)]
pub struct RequesterPolicy {
    /// The prefixes within which the peer may announce routes.
    pub publish: PrefixSet,
    pub max_source_priority: u8,
    pub max_routes: usize,
    /// Whether to omit resume cursors, which reveal the paths of cached tracks.
    pub omits_resume_cursors: bool,
    /// Whether the peer is a client. No path through the mesh avoids its lag, so that is not passed on (R9).
    pub is_client: bool,
}

impl RequesterPolicy {
    /// Returns the policy for a peer that is a relay, which is trusted with every path.
    pub fn for_relay(limits: &Limits) -> Self {
        Self {
            publish: PrefixSet::all(),
            max_source_priority: u8::MAX,
            max_routes: limits.max_relay_entries,
            ..Self::default()
        }
    }
}

#[derive(Debug)]
pub enum RequesterEvent {
    /// An edit is in force. [`Requester::park_uncovered_routes`] must follow.
    EditApplied { scope: Scope },
    /// The listing of `prefix` is complete. `listed_paths` include those that were not yet synced.
    Synced { scope: Scope, prefix: Prefix, listed_paths: Vec<Range<Path>> },
    /// An edit that took several slices has kept `prefix` synced. Between two of them, it may have appeared unsynced.
    SyncRestored { scope: Scope, prefix: Prefix },
    /// A route became active, changed its state, or has an ended track.
    RouteActivated { track: TrackId, entry: EntryId, scope: Scope },
    /// A cut has parked an active route.
    RouteParked { track: TrackId, scope: Scope },
    /// If `is_last`, the session has no other route of the track.
    RouteWithdrawn { track: TrackId, was_active: bool, is_last: bool },
    /// A gap of the track arrived, or a fetch for it ended.
    RepairProgressed(TrackId),
}

impl Requester {
    pub fn new(slot: Slot) -> Self {
        let (policy, state, edits, cut, uncovered_paths, bucket_counts, tracks, aliases, fetches, events) =
            Default::default();
        Self {
            slot,
            link_delay: AtomicU8::new(0),
            chunk_delay: 0,
            policy,
            state,
            edits,
            cut,
            uncovered_paths,
            bucket_counts,
            tracks,
            aliases,
            alias_hints: AliasHints::default(),
            fetches,
            events,
        }
    }

    pub fn set_policy(&mut self, policy: RequesterPolicy) {
        self.policy = policy;
    }

    /// The session's worker sets it before it appends the chunks that it applies to.
    pub fn set_link_delay(&self, link_delay: u8) {
        self.link_delay.store(link_delay, Relaxed);
    }

    pub fn get_chunk_delay(&self) -> u8 {
        self.chunk_delay
    }

    pub fn get_link_delay(&self) -> u8 {
        self.link_delay.load(Relaxed)
    }

    pub fn get_state(&self) -> &DirectionState {
        &self.state
    }

    /// Returns the state of a track that has an active or parked route.
    #[inline]
    pub fn get_track(&self, id: TrackId) -> Option<&InboundTrack> {
        self.tracks.get(id)
    }

    pub fn iter_tracks(&self) -> impl Iterator<Item = &InboundTrack> {
        self.tracks.iter()
    }

    /// Removes a track of a closed session.
    pub fn pop_track(&mut self) -> Option<InboundTrack> {
        let inbound = self.tracks.pop()?;
        self.fetches.remove_track(inbound.id);
        self.bucket_counts[usize::from(inbound.rate_bucket)] -= 1;
        Some(inbound)
    }

    /// Drops the requester of a closed session.
    pub fn free(self, context: &mut Context) {
        context.free_in_slices(self.state.into_prefixes());
    }

    /// Returns the oldest unread event.
    #[inline]
    pub fn poll_event(&mut self) -> Option<RequesterEvent> {
        self.events.pop_front()
    }

    /// Queues an edit without validating it.
    pub fn request_edit(&mut self, context: &mut Context, edit: Edit) {
        self.edits.push_edit(edit);
        context.urgent.push(self.slot);
    }

    /// Returns the number of prefixes in the edits that no marker has answered.
    pub fn count_unanswered_prefixes(&self) -> usize {
        self.edits.count_prefixes()
    }

    /// Returns whether an edit for `origin` has been requested, and no marker has answered it yet.
    pub fn awaits_marker(&self, scope: Scope) -> bool {
        self.edits.awaits_marker(scope)
    }

    pub fn has_edits_in_flight(&self) -> bool {
        self.edits.count_in_flight() > 0
    }

    /// Fetches the start of `seqs` from a track with a route, unless the live stream will bring it.
    pub fn request_records(
        &mut self,
        context: &mut Context,
        store: &mut TrackStore,
        id: TrackId,
        scope: Scope,
        seqs: Range<Seq>,
    ) {
        let inbound = self.get_track(id).expect("the caller found a route");
        // A held route has no live stream, and may have stopped before the last known record.
        let next_seq = if inbound.routes.has_live_stream() {
            inbound.next_seq
        } else if seqs.end < Seq::MAX {
            // The reader may have learned of these records from their publisher.
            seqs.end
        } else {
            inbound.next_seq.max(store.get_fetchable_end(id))
        };
        let end = seqs.end.min(next_seq).min(store[id].log.find_next_cached(seqs.start).unwrap_or(Seq::MAX));
        let is_under_pressure = store.paces_fetches();
        let first_seqs =
            if is_under_pressure { store.limit_fetch(context, id, seqs.start..end) } else { seqs.start..end };
        if self.fetches.request(id, scope, first_seqs.clone()) {
            if is_under_pressure {
                store.reserve_fetch(context.now, id, first_seqs);
            }
            context.urgent.push(self.slot);
            // With one hole for each round trip, the later ones would expire.
            let later_holes = store[id].log.iter_holes().skip_while(|hole| hole.start < end);
            for hole in
                later_holes.take_while(|hole| !is_under_pressure && hole.end <= seqs.end.min(next_seq))
            {
                if self.get_gaps(id).and_then(|gaps| gaps.find(hole.start, false, Duration::ZERO)).is_none()
                    && self.find_cache_miss(id, scope, hole.start).is_none()
                {
                    self.fetches.request(id, scope, hole);
                }
            }
        }
    }

    pub fn count_fetches(&self) -> usize {
        self.fetches.len()
    }

    pub fn is_fetching(&self, id: TrackId) -> bool {
        self.fetches.is_fetching(id)
    }

    pub fn get_gaps(&self, id: TrackId) -> Option<&Gaps> {
        self.fetches.get_gaps(id)
    }

    /// Returns the `NOT_CACHED` with which the route in `scope` has answered a fetch from `seq`.
    fn find_cache_miss(&self, id: TrackId, scope: Scope, seq: Seq) -> Option<&GapRange> {
        self.fetches.find_cache_miss(id, scope, seq)
    }

    /// Returns whether the peer may announce `path`.
    pub fn may_publish(&self, path: &Path) -> bool {
        self.policy.publish.covers(path)
    }

    pub fn expire_gaps(&mut self, context: &Context, readers: &impl Readers, id: TrackId) {
        self.fetches.expire_gaps(context, id, |seq| readers.is_awaited(id, seq));
    }

    /// Handles a message of the peer's responder. An error closes the session.
    pub fn handle_message(
        &mut self,
        context: &mut Context,
        store: &mut TrackStore,
        message: TrackMessage,
    ) -> Result<(), CloseReason> {
        self.fetches.check_no_repair()?;
        match message {
            TrackMessage::Marker { edit_id } => self.handle_marker(context, store, edit_id),
            TrackMessage::Synced { scope, prefix } => self.handle_synced(context, scope, prefix),
            TrackMessage::Announce(announce) => self.handle_announce(context, store, &announce),
            TrackMessage::Unpark { scope, state, runs } => {
                self.handle_unpark(context.now, store, scope, state, &runs)
            }
            TrackMessage::Withdraw { scope, alias } => self.handle_withdraw(store, scope, alias),
            TrackMessage::Repair { fetch_id, alias, seqs } => self.handle_repair(fetch_id, alias, seqs),
            TrackMessage::Gap { fetch_id, alias, gap } => {
                self.handle_gap(context, store, fetch_id, alias, gap)
            }
            TrackMessage::Cancelled { fetch_id } => {
                self.advance_fetch(fetch_id, Seq::MAX);
                Ok(())
            }
            TrackMessage::Edit { .. } | TrackMessage::Resume(_) | TrackMessage::Fetch(_) => {
                Err(CloseReason::unexpected_message(&message))
            }
        }
    }

    /// Writes unsent edits, each after its resume cursors (D4). Once none is queued, it calls `build_edit`
    /// with the number of unanswered prefixes for more, and skips those that are empty. Within the paths that
    /// `list_shared_paths` returns for an edit's scope, the tracks of other origins get resume cursors too.
    /// `is_awaited` selects the tracks for which a reader needs every later record.
    pub fn write_edits<'a>(
        &mut self,
        context: &mut Context,
        store: &TrackStore,
        batch: &mut Batch<'_>,
        is_awaited: impl Fn(TrackId) -> bool,
        list_shared_paths: impl Fn(Scope) -> &'a [Range<Path>],
        mut build_edit: impl FnMut(&mut Context, usize) -> Option<smallvec::SmallVec<[Edit; 1]>>,
    ) {
        let build_cursor = |id: TrackId| {
            // A parked route continues from the cursor of another class's live stream (E8).
            let shares_cursor =
                |inbound: &InboundTrack| inbound.routes.has_live_stream() && inbound.routes.has_parked();
            let (track, is_required) =
                (&store[id], is_awaited(id) && !self.tracks.get(id).is_some_and(shares_cursor));
            let (epoch, seq) = (track.epoch, track.head_seq);
            // An ended track starts at its end record, which is smaller than a resume cursor.
            let is_useful = !track.has_end_record()
                && seq > Seq::ZERO
                && (is_required || self.tracks.get(id).is_none_or(|inbound| seq > inbound.next_seq));
            is_useful.then(|| Resume { path: track.path.clone(), epoch, seq, is_required })
        };
        let build_cursor = (!self.policy.omits_resume_cursors).then_some(build_cursor);
        self.edits.suspend_large_edit();
        while self.edits.write(context, self.slot, store, build_cursor, &list_shared_paths, batch) {
            if let Some(edits) = build_edit(context, self.edits.count_prefixes()) {
                for edit in edits.into_iter().filter(|edit| edit.count_prefixes() > 0) {
                    self.edits.push_edit(edit);
                }
            } else if !self.edits.resume_large_edit() {
                break;
            }
        }
    }

    pub fn write_fetches(&mut self, context: &mut Context, store: &TrackStore, batch: &mut Batch<'_>) {
        self.fetches.write(context, store, batch);
    }
}

impl Index<EntryId> for Requester {
    type Output = InboundTrack;

    #[inline]
    fn index(&self, entry: EntryId) -> &InboundTrack {
        &self.tracks[entry]
    }
}
