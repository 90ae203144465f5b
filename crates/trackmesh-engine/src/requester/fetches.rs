//! The fetches that a requester has issued, and the gaps that it has received (D2, D5).

use crate::limits::MAX_FETCHES_PER_TRACK;
use std::ops::Range;
use std::time::Duration;

use crate::batch::Batch;
use crate::collections::ShardedMap;
use crate::context::Context;
use crate::statistics::Counter;
use crate::store::{Gaps, TrackId, TrackStore};
use crate::wire::{Fetch, FetchRange, GapRange, TrackMessage};
use crate::{CloseReason, FetchId, Scope, Seq, Timestamp};

/// Further holes of a track wait for one of these to end. Far below `limits::MAX_FETCHES_PER_TRACK`.
const MAX_OUTSTANDING_FETCHES: usize = 32;

#[derive(Debug, Default)]
pub(super) struct Fetches {
    /// Most tracks have no entry.
    by_track: ShardedMap<TrackId, Repairs>,
    /// The tracks of unanswered fetches.
    tracks: ShardedMap<FetchId, TrackId>,
    last_id: FetchId,
    last_sent_id: FetchId,
    incoming: Option<IncomingRepair>,
}

#[derive(Debug, Default)]
struct Repairs {
    /// The unanswered part of each fetch.
    fetches: Vec<FetchRange>,
    gaps: Gaps,
    /// The `NOT_CACHED` answers since the track was last announced, each with its route.
    cache_misses: Vec<(Scope, GapRange)>,
}

/// The records that a `REPAIR` message has promised and that have not yet arrived.
#[derive(Debug)]
struct IncomingRepair {
    fetch_id: FetchId,
    track: TrackId,
    seqs: Range<Seq>,
}

impl Fetches {
    pub fn len(&self) -> usize {
        self.tracks.len()
    }

    pub fn is_fetching(&self, id: TrackId) -> bool {
        self.by_track.get(&id).is_some_and(|repairs| !repairs.fetches.is_empty())
    }

    pub fn get_gaps(&self, id: TrackId) -> Option<&Gaps> {
        self.by_track.get(&id).map(|repairs| &repairs.gaps)
    }

    pub fn insert_gap(&mut self, now: Timestamp, id: TrackId, max_lag: Duration, gap: GapRange) {
        self.by_track.get_or_insert_default(id).gaps.push(now, max_lag, gap);
    }

    pub fn insert_cache_miss(&mut self, fetch_id: FetchId, gap: GapRange) {
        let Some((id, fetches, index)) = self.find_fetch(fetch_id) else { return };
        let scope = fetches[index].scope;
        let cache_misses = &mut self.by_track.get_or_insert_default(id).cache_misses;
        if cache_misses.len() == MAX_FETCHES_PER_TRACK {
            cache_misses.remove(0);
        }
        cache_misses.push((scope, gap));
    }

    pub fn find_cache_miss(&self, id: TrackId, scope: Scope, seq: Seq) -> Option<&GapRange> {
        let mut cache_misses = self.by_track.get(&id)?.cache_misses.iter();
        cache_misses.find(|miss| miss.0 == scope && miss.1.seqs.start == seq).map(|miss| &miss.1)
    }

    pub fn clear_cache_misses(&mut self, id: TrackId) {
        if let Some(repairs) = self.by_track.get_mut(&id) {
            repairs.cache_misses.clear();
        }
    }

    pub fn expire_gaps(&mut self, context: &Context, id: TrackId, is_awaited: impl Fn(Seq) -> bool) {
        let Some(repairs) = self.by_track.get_mut(&id) else { return };
        repairs.gaps.expire(context, is_awaited);
        if repairs.gaps.is_empty() && repairs.cache_misses.is_empty() && repairs.fetches.is_empty() {
            self.remove_track(id);
        }
    }

    /// Forgets the fetches of a track, and returns its gaps.
    pub fn remove_track(&mut self, id: TrackId) -> Gaps {
        let Some(Repairs { fetches, gaps, .. }) = self.by_track.remove(&id) else { return Gaps::default() };
        for fetch in fetches {
            self.tracks.remove(&fetch.fetch_id);
        }
        gaps
    }

    /// Requests the start of `seqs`, up to the first record that is already requested. Returns whether
    /// that needs a new fetch.
    pub fn request(&mut self, id: TrackId, scope: Scope, mut seqs: Range<Seq>) -> bool {
        if seqs.is_empty() {
            return false;
        }
        let fetches = &mut self.by_track.get_or_insert_default(id).fetches;
        for fetch in fetches
            .iter()
            .filter(|fetch| fetch.scope.get_origin() == scope.get_origin() && fetch.seqs.end > seqs.start)
        {
            seqs.end = seqs.end.min(fetch.seqs.start);
        }
        let is_new = !seqs.is_empty() && fetches.len() < MAX_OUTSTANDING_FETCHES;
        if is_new {
            self.last_id += 1;
            self.tracks.insert(self.last_id, id);
            fetches.push(FetchRange { fetch_id: self.last_id, scope, seqs });
        }
        is_new
    }

    pub fn write(&mut self, context: &mut Context, store: &TrackStore, batch: &mut Batch<'_>) {
        while self.last_sent_id < self.last_id && batch.has_capacity() {
            self.last_sent_id += 1;
            let Some((id, fetches, index)) = self.find_fetch(self.last_sent_id) else { continue };
            let fetch =
                Fetch { path: store[id].path.clone(), epoch: store[id].epoch, range: fetches[index].clone() };
            batch.write_message(TrackMessage::Fetch(fetch));
            context.statistics.increment(Counter::FetchesSent);
        }
    }

    /// Returns the track of an unanswered fetch, that track's fetches, and the index among them.
    fn find_fetch(&mut self, fetch_id: FetchId) -> Option<(TrackId, &mut Vec<FetchRange>, usize)> {
        let id = *self.tracks.get(&fetch_id)?;
        let fetches = &mut self.by_track.get_mut(&id).expect("`tracks` lists the fetches").fetches;
        let index = fetches.iter().position(|fetch| fetch.fetch_id == fetch_id).expect("the fetch is listed");
        Some((id, fetches, index))
    }

    /// Records that a fetch is answered below `answered_end`. Returns its track if that ends it.
    pub fn advance(&mut self, fetch_id: FetchId, answered_end: Seq) -> Option<TrackId> {
        let (_, fetches, index) = self.find_fetch(fetch_id)?;
        let seqs = &mut fetches[index].seqs;
        seqs.start = seqs.start.max(answered_end);
        if !seqs.is_empty() {
            return None;
        }
        fetches.swap_remove(index);
        self.tracks.remove(&fetch_id)
    }

    /// A fetch that this end has forgotten is valid: its route was withdrawn and announced again.
    pub fn check_id(&self, fetch_id: FetchId) -> Result<(), CloseReason> {
        if fetch_id > self.last_sent_id {
            return Err(CloseReason::violation(format!("no FETCH had `fetch_id` {fetch_id}")));
        }
        Ok(())
    }

    pub fn check_no_repair(&self) -> Result<(), CloseReason> {
        match &self.incoming {
            Some(repair) => {
                Err(CloseReason::violation(format!("REPAIR lacks the records {:?}", repair.seqs)))
            }
            None => Ok(()),
        }
    }

    pub fn start_repair(&mut self, fetch_id: FetchId, track: TrackId, seqs: Range<Seq>) {
        self.incoming = Some(IncomingRepair { fetch_id, track, seqs });
    }

    #[inline]
    pub fn is_repairing(&self) -> bool {
        self.incoming.is_some()
    }

    /// Returns the `seq` of the next record of the current repair, and its fetch if that is the last.
    /// Returns `None` if the repair is not for track `id`.
    pub fn take_repair_seq(&mut self, id: TrackId) -> Option<(Seq, Option<FetchId>)> {
        let seqs = &mut self.incoming.as_mut().filter(|repair| repair.track == id)?.seqs;
        let seq = seqs.start;
        seqs.start += 1;
        Some((seq, self.incoming.take_if(|repair| repair.seqs.is_empty()).map(|repair| repair.fetch_id)))
    }
}
