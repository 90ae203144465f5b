//! A publisher's own tracks, as its responder reads them (D2, D9).

use std::time::Duration;

use crate::cache::{GroupIndex, MAX_SEGMENT_BYTES};
use crate::collections::HashMap;
use crate::context::Context;
use crate::interest::Availability;
use crate::responder::{MissingRecords, Responder, TrackProvider};
use crate::statistics::Statistics;
use crate::store::{Track, TrackColumn, TrackId, TrackStore};
use crate::wire::{GapRange, JoinPoint, PlaneKind, Record, RecordKind};
use crate::{Epoch, GapReason, OriginFilter, Path, Seq, Timestamp};

/// A relay that dies may not have forwarded what it confirmed in this time, so the next relay gets it again.
/// Anything older is fetched on demand, because a resend delays every newer record (`journal/catch-up.md`).
const REPLAY_MARGIN: Duration = Duration::from_millis(100);

#[derive(Debug)]
pub(super) struct PublishedTracks {
    store: TrackStore,
    is_offered: TrackColumn<bool>,
    /// The group starts of each track that has a frame.
    group_indexes: HashMap<TrackId, GroupIndex>,
    /// The relay of an earlier session has confirmed the records written before this time.
    confirmed_at: Timestamp,
}

impl PublishedTracks {
    pub fn new(context: &Context) -> Self {
        let (is_offered, group_indexes) = Default::default();
        let store = TrackStore::new(context, PlaneKind::Data, MAX_SEGMENT_BYTES);
        Self { store, is_offered, group_indexes, confirmed_at: context.now }
    }

    pub fn create_track(&mut self, context: &mut Context, path: &Path, epoch: Epoch) -> TrackId {
        let id = self.store.insert(context, path, epoch, Duration::ZERO);
        self.is_offered[id] = true;
        id
    }

    pub fn release_track(&mut self, id: TrackId) {
        self.is_offered[id] = false;
    }

    /// Appends `record`, and returns its `seq`.
    #[inline]
    pub fn append_record(&mut self, now: Timestamp, id: TrackId, record: &Record<'_>) -> Seq {
        let seq = self.store[id].head_seq;
        if let RecordKind::GroupStart { group } = record.kind {
            self.group_indexes.entry(id).or_default().push(JoinPoint { seq, group });
        }
        self.store.insert_record(now, id, seq, record);
        seq
    }

    pub fn set_confirmed_time(&mut self, time: Timestamp) {
        self.confirmed_at = time;
    }

    /// Returns whether a new session would start after records that no relay has confirmed.
    pub fn has_evicted_unconfirmed_records(&self) -> bool {
        self.store.has_evicted_since(self.confirmed_at)
    }

    #[inline]
    pub fn enforce_cache_limit(&mut self, context: &mut Context, responder: &Responder) {
        self.store.enforce_cache_limit(context, responder);
    }

    pub fn advance_sweep(&mut self, context: &mut Context, responder: &mut Responder) {
        let mut step = self.store.advance_sweep(context);
        while let Some(id) = step.pop_track(&self.store) {
            let has_cursor =
                responder.find_cursor(id).is_some_and(|entry| !responder.expire_cursor(context, entry));
            self.store.expire_records(context, responder, id);
            // A released track never returns, so it need not wait for another retention.
            if !self.is_offered[id] && !has_cursor {
                self.store.remove_track(id);
                self.group_indexes.remove(&id);
            }
        }
    }
}

impl TrackProvider for PublishedTracks {
    #[inline]
    fn get_store(&self) -> &TrackStore {
        &self.store
    }

    fn get_availability(&self, id: TrackId, _origin: OriginFilter) -> Availability {
        if self.is_offered[id] { Availability::Live } else { Availability::Gone }
    }

    /// Nobody else has a record that the publisher has evicted.
    fn find_gap(&self, missing: &MissingRecords, _statistics: &mut Statistics) -> Option<GapRange> {
        let (track, start) = (&self.store[missing.track], missing.seqs.start);
        let index = self.group_indexes.get(&missing.track).filter(|_| start < track.head_seq)?;
        let end = track.log.find_next_cached(start).unwrap_or(track.head_seq).min(missing.seqs.end);
        let (end, last_group) = match index.find_group(Seq(end.0 - 1)) {
            Some(last_group) => (end, last_group),
            None => {
                let next = track.log.find_next_boundary(start).unwrap_or(index.get_oldest());
                (next.seq, next.group - 1)
            }
        };
        let first_group = index.find_group(start).unwrap_or(0);
        Some(GapRange { seqs: start..end, first_group, last_group, reason: GapReason::Expired })
    }

    fn get_start_seq(&self, track: &Track) -> Seq {
        let replay_seq = track.log.find_first_written(self.confirmed_at.saturating_sub(REPLAY_MARGIN));
        replay_seq.map_or(track.join.seq, |seq| seq.min(track.join.seq))
    }
}
