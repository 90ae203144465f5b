//! A publisher's own tracks, as its responder reads them (D2, D9).

use crate::Alias;
use crate::ClientConfig;
use crate::Source;
use crate::TrackOptions;
use crate::publisher::role::{PublisherSession, SessionReaders};
use crate::publisher::shares::ShareSet;
use crate::responder::NewRecords;
use crate::slot::Slot;
use crate::store::Readers;
use crate::wire::Announce;
use crate::wire::Parameters;
use crate::wire::Predecessor;
use crate::wire::TrackMetadata;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::cache::MAX_SEGMENT_BYTES;
use crate::collections::HashMap;
use crate::context::Context;
use crate::interest::Availability;
use crate::publisher::group_times::GroupTimes;
use crate::publisher::seeks::JoiningReader;
use crate::responder::{MissingRecords, TrackProvider};
use crate::session::Session;
use crate::stall_detector::StallDetector;
use crate::statistics::Statistics;
use crate::store::{Track, TrackColumn, TrackId, TrackStore};
use crate::wire::{GapRange, Record, RouteState};
use crate::wire::{JoinPoint, RecordKind};
use crate::{Epoch, GapReason, OriginId, Path, Scope, Seq, SessionId, Timestamp};

/// A new origin gets an open group whole, for its joins, unless the acknowledged part is longer than this.
const MAX_RESENT_GROUP_DURATION: Duration = Duration::from_secs(2);

#[derive(Debug)]
pub(super) struct PublishedTracks {
    store: TrackStore,
    is_offered: TrackColumn<bool>,
    group_times: TrackColumn<GroupTimes>,
    /// For each denied track, the session and the relay process that have sent `DENY`.
    deniers: BTreeMap<TrackId, (SessionId, Option<OriginId>)>,
    rng: fastrand::Rng,
    source_priority: u8,
    clock_offset: Duration,
    /// It is created with the first track that has no other.
    default_source: Option<Source>,
    /// The latest start time of a source or an epoch.
    last_start_time: u64,
    /// It starts at a random value, and counts so that no two epochs of this publisher are equal.
    epoch_serial: u64,
}

/// The tracks as one session offers them.
pub(super) struct SessionTracks<'a> {
    pub tracks: &'a PublishedTracks,
    pub stall_detector: &'a StallDetector,
    pub shares: ShareSet,
    /// Some relay has read the records that were written before this time.
    pub acknowledged_at: Timestamp,
    /// Where these tracks start instead.
    pub start_seqs: &'a HashMap<Epoch, Seq>,
    pub refused_tracks: &'a BTreeSet<TrackId>,
    pub tracks_after_token: Option<&'a BTreeSet<TrackId>>,
}

impl PublishedTracks {
    pub fn new(context: &Context, config: &ClientConfig, seed: u64) -> Self {
        let ClientConfig { source_priority, clock_offset, .. } = *config;
        let (is_offered, group_times, default_source, last_start_time) = Default::default();
        let (store, rng) = (TrackStore::new(context, MAX_SEGMENT_BYTES), fastrand::Rng::with_seed(seed));
        let epoch_serial = fastrand::Rng::with_seed(!seed).u64(..u64::MAX / 2);
        Self {
            epoch_serial,
            store,
            is_offered,
            group_times,
            deniers: BTreeMap::new(),
            rng,
            source_priority,
            clock_offset,
            default_source,
            last_start_time,
        }
    }

    #[inline]
    pub fn get_store(&self) -> &TrackStore {
        &self.store
    }

    /// Returns the wall-clock time, which increases with each call.
    fn take_start_time(&mut self, now: Timestamp) -> u64 {
        self.last_start_time = (now + self.clock_offset).as_micros().max(self.last_start_time + 1);
        self.last_start_time
    }

    /// Handles `DENY` from `session`. The announcements keep the first allowed group, because the origin may restart.
    pub fn observe_denial(&mut self, session: &Session, path: &Path, epoch: crate::Epoch, is_denied: bool) {
        let Some(id) = self.store.find(path, epoch) else { return };
        if is_denied {
            self.deniers.insert(id, (session.id, session.get_peer().origin));
        } else if self.deniers.remove(&id).is_some() {
            self.store.withhold_groups(id, self.store[id].join, true);
        }
        self.store.observe_denial(path, epoch, is_denied);
    }

    /// Ends the denials of other sessions for the tracks that `session` carries, once it is established. Another relay
    /// process may allow those tracks, and does not know that they were denied.
    pub fn end_denials(&mut self, session: &Session, state: &PublisherSession) {
        let Some(peer) = session.peer.as_ref().filter(|_| !state.is_leaving) else { return };
        self.deniers.retain(|id, (denier, origin)| {
            let is_over = *denier != session.id && state.shares[self.store[*id].share.index()];
            if is_over && *origin != peer.origin && state.responder.find_cursor(*id).is_none() {
                self.store.withhold_groups(*id, self.store[*id].join, true);
            }
            !is_over
        });
    }

    pub fn create_source(&mut self, now: Timestamp, priority: u8) -> Source {
        Source { priority, start_time: self.take_start_time(now), id: self.rng.u64(..) }
    }

    /// Returns the epoch of `path` that `source`, or else the default source, has not ended.
    pub fn find_running_epoch(&self, path: &Path, source: Option<Source>) -> Option<TrackId> {
        let (store, source) = (&self.store, source.or(self.default_source)?);
        store
            .get_index()
            .iter_epochs(path)
            .find(|id| !store[*id].is_ended && store[*id].metadata.source == source)
    }

    pub fn create_track(&mut self, context: &mut Context, path: Path, options: TrackOptions) -> TrackId {
        let source = options.source.or(self.default_source).unwrap_or_else(|| {
            let source = self.create_source(context.now, self.source_priority);
            *self.default_source.insert(source)
        });
        let store = &self.store;
        let epochs = store.get_index().iter_epochs(&path).filter(|id| store[*id].metadata.source == source);
        let previous = epochs.max_by_key(|id| store[*id].start_offset).filter(|id| store[*id].is_ended);
        let predecessor = previous.map(|id| Predecessor { epoch: store[id].epoch, end: store[id].join });
        let predecessor_runs = previous.map(|id| store.list_group_runs(id)).unwrap_or_default();
        self.epoch_serial += 1;
        let epoch = Epoch::from_source_priority(&path, source.priority, self.epoch_serial);
        let announce = Announce {
            start_offset: self.take_start_time(context.now).saturating_sub(source.start_time),
            metadata: TrackMetadata {
                source,
                priority: options.priority,
                predecessor,
                predecessor_runs,
                is_continuous: options.continuous,
                first_allowed: Default::default(),
                parameters: Parameters::default(),
            },
            ..Announce::new(Scope::ANY, Alias::default(), path, epoch)
        };
        let id = self.store.insert(context, &announce);
        self.is_offered[id] = true;
        id
    }

    pub fn is_offered(&self, id: TrackId) -> bool {
        self.is_offered[id]
    }

    pub fn release_track(&mut self, id: TrackId) {
        self.is_offered[id] = false;
    }

    /// Returns the start of the group that was open at `time`, or shortly before, even if it has expired.
    pub fn find_group_start(&self, id: TrackId, time: Timestamp) -> Option<JoinPoint> {
        self.store.get_group_index(id)?.find_start(self.group_times[id].find_group(time)?)
    }

    /// Appends `record`, and returns its summary for the readers.
    #[inline]
    pub fn append_record(&mut self, context: &Context, id: TrackId, record: &Record<'_>) -> NewRecords {
        let (now, seq, mut records) = (context.now, self.store[id].head_seq, NewRecords::default());
        self.store.index_record(id, seq, record);
        if let RecordKind::GroupStart { group } = record.kind {
            self.group_times[id].push_group(now, group);
        }
        self.store.insert_record(now, id, seq, record);
        records.push(seq, record, false);
        let (track, recent_chunks) = self.store.get_track_and_recent_chunks(id);
        // Without a copy, a track's records of one batch are sent from the log as one chunk, which each relay handles once.
        let record = (!context.deferred.is_batching()).then(|| track.log.get(seq)).flatten();
        records.finish(now, track, recent_chunks, record.map(|record| record.get_run(1, 0).bytes));
        records
    }

    #[inline]
    pub fn enforce_cache_limit(&mut self, context: &mut Context, readers: &impl Readers) {
        self.store.enforce_cache_limit(context, readers);
    }

    pub fn advance_sweep(&mut self, context: &mut Context, sessions: &BTreeMap<Slot, PublisherSession>) {
        let mut step = self.store.advance_sweep(context);
        while let Some(id) = step.pop_track(&self.store) {
            let has_cursor = sessions.values().any(|session| session.responder.find_cursor(id).is_some());
            let readers = JoiningReader(
                &SessionReaders(sessions),
                context.now.saturating_sub(context.timers.retention),
            );
            self.store.expire_records(context, &readers, id);
            // A released track never returns, so it need not wait for another retention.
            if !self.is_offered[id] && !has_cursor {
                self.store.remove_track(id);
                self.deniers.remove(&id);
                self.group_times[id] = GroupTimes::default();
            }
        }
    }
}

pub(super) fn get_route_state(stall_detector: &StallDetector, track: &Track) -> RouteState {
    let is_stalled = !track.is_ended && stall_detector.is_stalled(Slot::LOCAL, track);
    if is_stalled { RouteState::Stalled } else { RouteState::Live }
}

impl TrackProvider for SessionTracks<'_> {
    #[inline]
    fn get_store(&self) -> &TrackStore {
        &self.tracks.store
    }

    fn get_availability(&self, id: TrackId, _origin: Scope) -> Availability {
        let is_hidden =
            self.refused_tracks.contains(&id) || self.tracks_after_token.is_some_and(|ids| ids.contains(&id));
        match self.shares[self.tracks.store[id].share.index()] && self.tracks.is_offered[id] && !is_hidden {
            true => get_route_state(self.stall_detector, &self.tracks.store[id]).into(),
            false => Availability::Gone,
        }
    }

    fn has_other_origin(&self, id: TrackId, _scope: Scope) -> bool {
        self.tracks.is_offered[id]
    }

    /// Nobody else has a record that the publisher has evicted.
    fn find_gap(&self, missing: &MissingRecords, _statistics: &mut Statistics) -> Option<GapRange> {
        let (track, start) = (&self.tracks.store[missing.track], missing.seqs.start);
        let index = self.tracks.store.get_group_index(missing.track).filter(|_| start < track.head_seq)?;
        let end = track.log.find_next_cached(start).unwrap_or(track.head_seq).min(missing.seqs.end);
        let (end, last_group) = match index.find_group(Seq(end.0 - 1)) {
            Some(last_group) => (end, last_group),
            None => {
                let next =
                    track.log.iter_boundaries(start).next().map_or(index.get_oldest(), |(next, _)| next);
                (next.seq, next.group - 1)
            }
        };
        let first_group = index.find_group(start).unwrap_or(0);
        Some(GapRange { seqs: start..end, first_group, last_group, reason: GapReason::Expired })
    }

    fn get_start_seq(&self, context: &Context, track: &Track, _scope: Scope) -> Seq {
        if let Some(seq) = self.start_seqs.get(&track.epoch) {
            return if track.is_ended { track.join.seq.min(*seq) } else { *seq };
        }
        let replay_seq = track.log.find_first_written(self.acknowledged_at).unwrap_or(track.head_seq);
        let is_group_short =
            track.get_join_time(context.now) + MAX_RESENT_GROUP_DURATION >= self.acknowledged_at;
        if track.is_ended || is_group_short { replay_seq.min(track.join.seq) } else { replay_seq }
    }
}
