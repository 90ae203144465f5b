//! Missing records: fetching them from upstream, or finding the gap that replaces them (D2, D5).

use std::collections::VecDeque;
use std::ops::Range;

use super::{Plane, PlaneEvent, TrackId};
use crate::slot::Slot;
use crate::statistics::Counter;
use crate::wire::{Fetch, GapRange, PlaneMessage};
use crate::{CloseReason, GapReason, OriginId, Timestamp};

/// Further holes wait for one of these to end. Far below `limits::MAX_FETCHES_PER_TRACK`.
const MAX_OUTSTANDING_FETCHES: usize = 32;
/// A cursor that reaches a gap that was dropped fetches the range instead.
const MAX_STORED_GAPS: usize = 256;
/// Bounds a fetch while the cache is over budget, because the answer may be evicted before use.
const MAX_FETCH_RECORDS_UNDER_PRESSURE: u64 = 256;

/// The fetches and gaps of one source. Most sources have none.
#[derive(Debug, Default)]
pub(super) struct Repairs {
    fetches: Vec<OpenFetch>,
    /// Received gaps, oldest first, with their arrival times.
    gaps: VecDeque<(Timestamp, GapRange)>,
}

/// The unanswered part of a fetch, at either end.
#[derive(Debug)]
pub(super) struct OpenFetch {
    pub fetch_id: u64,
    pub origin: OriginId,
    pub seqs: Range<u64>,
}

/// The records that a `REPAIR` message has promised and that have not yet arrived.
#[derive(Debug)]
pub(super) struct IncomingRepair {
    fetch_id: u64,
    track: TrackId,
    pub seqs: Range<u64>,
}

impl Repairs {
    pub fn iter_fetch_ids(&self) -> impl Iterator<Item = u64> {
        self.fetches.iter().map(|fetch| fetch.fetch_id)
    }

    /// Drops the gaps for which `is_expired` holds. Returns whether nothing is left.
    pub fn expire_gaps(&mut self, is_expired: impl Fn(Timestamp, &GapRange) -> bool) -> bool {
        self.gaps.retain(|(arrival, gap)| !is_expired(*arrival, gap));
        self.gaps.is_empty() && self.fetches.is_empty()
    }
}

impl Plane {
    /// Handles a reader that needs `seqs` from one of `origins`, where the first record is not cached.
    /// Returns the gap that starts there. Otherwise the record is on its way, fetched if necessary.
    ///
    /// A gap serves only a reader at its first record, for which its group numbers are exact.
    /// `group_too_large` serves only a reader that `is_joining`: its sender cannot know who is owed
    /// the group, and the records still exist (D1).
    pub fn resolve_missing(
        &mut self,
        id: TrackId,
        origins: &[OriginId],
        seqs: Range<u64>,
        is_joining: bool,
    ) -> Option<GapRange> {
        let gap = self.find_gap_or_defer(id, origins, seqs, is_joining);
        self.request_missing_records();
        gap
    }

    /// Like [`Self::resolve_missing`], but leaves every change for [`Self::request_missing_records`].
    pub(super) fn find_gap_or_defer(
        &mut self,
        id: TrackId,
        origins: &[OriginId],
        seqs: Range<u64>,
        is_joining: bool,
    ) -> Option<GapRange> {
        let track = &self.tracks[id];
        let is_requested = |origin: OriginId| origins.iter().any(|requested| requested.matches(origin));
        let list_routes = || self.iter_live_routes(track).filter(|(_, origin)| is_requested(*origin));
        let withdrawn_gaps = self.withdrawn_gaps.get(&id).filter(|_| !self.is_available(id));
        let stored_gap = list_routes()
            .filter_map(|(source, _)| source.repairs.as_deref())
            .chain(withdrawn_gaps)
            .flat_map(|repairs| &repairs.gaps)
            .filter(|(_, gap)| is_joining || gap.reason != GapReason::GroupTooLarge)
            .find(|(_, gap)| gap.seqs.start == seqs.start)
            .map(|(_, gap)| gap.clone());
        let has_route = list_routes().next().is_some();
        self.statistics.add(Counter::GapsForwarded, stored_gap.is_some().into());
        let gap = stored_gap
            .or_else(|| self.declare_lost(id, seqs.clone(), !has_route && is_requested(self.local_origin)));
        if gap.is_none() {
            self.missing_records.push((id, origins.into(), seqs));
        }
        gap
    }

    pub fn request_missing_records(&mut self) {
        for (id, origins, seqs) in std::mem::take(&mut self.missing_records) {
            let track = &self.tracks[id];
            let is_requested = |origin: OriginId| origins.iter().any(|requested| requested.matches(origin));
            let best_route = self
                .iter_live_routes(track)
                .filter(|(_, origin)| is_requested(*origin))
                .max_by_key(|(source, origin)| (!source.routes.is_abandoned(*origin), source.next_seq));
            if let Some((source, origin)) = best_route {
                let end = seqs
                    .end
                    .min(source.next_seq)
                    .min(track.log.find_next_cached(seqs.start).unwrap_or(u64::MAX));
                let origin = if source.is_publisher { OriginId::ANY } else { origin };
                self.request_fetch(source.slot, id, origin, seqs.start..end);
            } else {
                self.withdraw_incomplete_track(id, is_requested(self.local_origin));
            }
        }
    }

    /// Keeps the gaps of a withdrawn source, without which readers could not reach the records after them.
    pub(super) fn keep_withdrawn_gaps(&mut self, id: TrackId, repairs: Option<Box<Repairs>>) {
        if let Some(repairs) = repairs.filter(|repairs| !repairs.gaps.is_empty()) {
            self.withdrawn_gaps.insert(id, Repairs { fetches: Vec::new(), gaps: repairs.gaps });
        }
    }

    /// Fetches from the publisher in `slot` every record of a track that the cache lacks (D9).
    pub fn backfill_track(&mut self, slot: Slot, id: TrackId) {
        for seqs in self.tracks[id].log.iter_holes().collect::<Vec<_>>() {
            self.request_fetch(slot, id, OriginId::ANY, seqs);
        }
    }

    /// Requests the start of `seqs`, up to the first record that is already requested.
    fn request_fetch(&mut self, slot: Slot, id: TrackId, origin: OriginId, mut seqs: Range<u64>) {
        if seqs.is_empty() {
            return;
        }
        if self.evictor.has_evicted_unread_records {
            seqs.end = seqs.end.min(seqs.start + MAX_FETCH_RECORDS_UNDER_PRESSURE);
        }
        let source = self.tracks[id].get_source_mut(slot).expect("a live route has a source");
        let fetches = &mut source.repairs.get_or_insert_default().fetches;
        for fetch in fetches.iter().filter(|fetch| fetch.origin == origin && fetch.seqs.end > seqs.start) {
            seqs.end = seqs.end.min(fetch.seqs.start);
        }
        if !seqs.is_empty() && fetches.len() < MAX_OUTSTANDING_FETCHES {
            let inbound = &mut self.channels[slot.index()].inbound;
            inbound.last_fetch_id += 1;
            inbound.fetches.insert(inbound.last_fetch_id, id);
            fetches.push(OpenFetch { fetch_id: inbound.last_fetch_id, origin, seqs });
            self.urgent.push(slot);
        }
    }

    /// Writes unsent fetches and cancellations, until `batch` holds `max_bytes`.
    pub fn write_fetches(&mut self, slot: Slot, batch: &mut Vec<u8>, max_bytes: usize) {
        let super::Channel { inbound, outbound, .. } = &mut self.channels[slot.index()];
        while inbound.last_sent_fetch_id < inbound.last_fetch_id && batch.len() < max_bytes {
            inbound.last_sent_fetch_id += 1;
            let fetch_id = inbound.last_sent_fetch_id;
            let Some(track) = inbound.fetches.get(&fetch_id).map(|id| &self.tracks[*id]) else { continue };
            let repairs = track.get_source(slot).and_then(|source| source.repairs.as_ref());
            let fetch =
                repairs.and_then(|repairs| repairs.fetches.iter().find(|fetch| fetch.fetch_id == fetch_id));
            let OpenFetch { origin, seqs, .. } = fetch.expect("`Inbound::fetches` lists the fetches");
            let fetch = Fetch {
                fetch_id,
                origin: *origin,
                path: track.path.clone(),
                epoch: track.epoch,
                seqs: seqs.clone(),
            };
            PlaneMessage::Fetch(fetch).encode(self.kind, batch);
            self.statistics.increment(Counter::FetchesSent);
        }
        while batch.len() < max_bytes
            && let Some(fetch_id) = outbound.cancelled_fetch_ids.pop()
        {
            outbound.fetch_count -= 1;
            PlaneMessage::Cancelled { fetch_id }.encode(self.kind, batch);
            self.statistics.increment(Counter::FetchesCancelled);
        }
    }

    pub(super) fn handle_repair(
        &mut self,
        slot: Slot,
        fetch_id: u64,
        alias: u64,
        seqs: Range<u64>,
    ) -> Result<(), CloseReason> {
        let (track, _) = self.resolve_alias(slot, alias)?;
        self.check_fetch_id(slot, fetch_id)?;
        self.channels[slot.index()].inbound.repair = Some(IncomingRepair { fetch_id, track, seqs });
        Ok(())
    }

    /// A fetch that this end has forgotten is valid: its route was withdrawn and announced again.
    fn check_fetch_id(&self, slot: Slot, fetch_id: u64) -> Result<(), CloseReason> {
        if fetch_id > self.get_channel(slot).inbound.last_sent_fetch_id {
            return Err(CloseReason::violation(format!("no FETCH had `fetch_id` {fetch_id}")));
        }
        Ok(())
    }

    /// Returns the `seq` of the next record of the current repair, which must be for track `id`.
    pub(super) fn take_repair_seq(&mut self, slot: Slot, id: TrackId) -> Result<u64, CloseReason> {
        let current = &mut self.channels[slot.index()].inbound.repair;
        let Some(repair) = current.as_mut().filter(|repair| repair.track == id) else {
            return Err(CloseReason::violation(format!(
                "a record of track {} interrupts a REPAIR",
                self.tracks[id].path
            )));
        };
        let seq = repair.seqs.next().expect("a finished repair is removed");
        if let Some(repair) = current.take_if(|repair| repair.seqs.is_empty()) {
            self.advance_fetch(slot, repair.fetch_id, seq + 1);
        }
        Ok(seq)
    }

    pub(super) fn handle_gap(
        &mut self,
        slot: Slot,
        fetch_id: u64,
        alias: u64,
        gap: GapRange,
    ) -> Result<(), CloseReason> {
        self.check_fetch_id(slot, fetch_id)?;
        let (id, next_seq) = self.resolve_alias(slot, alias)?;
        if fetch_id != 0 {
            self.advance_fetch(slot, fetch_id, gap.seqs.end);
        } else if gap.seqs.start == *next_seq {
            *next_seq = gap.seqs.end;
        } else {
            return Err(CloseReason::violation(format!(
                "GAP starts at `seq` {}, expected {next_seq}",
                gap.seqs.start
            )));
        }
        let source = self.tracks[id].get_source_mut(slot).expect("the alias has a source");
        let gaps = &mut source.repairs.get_or_insert_default().gaps;
        if gaps.len() == MAX_STORED_GAPS {
            gaps.pop_front();
        }
        gaps.push_back((self.now, gap));
        self.wake_readers(id);
        Ok(())
    }

    /// Records that a fetch is answered below `answered_end`.
    pub(super) fn advance_fetch(&mut self, slot: Slot, fetch_id: u64, answered_end: u64) {
        let inbound = &mut self.channels[slot.index()].inbound;
        let Some(id) = inbound.fetches.get(&fetch_id).copied() else { return };
        let repairs = self.tracks[id].get_source_mut(slot).and_then(|source| source.repairs.as_mut());
        let fetches = &mut repairs.expect("`Inbound::fetches` lists the fetches").fetches;
        let index = fetches.iter().position(|fetch| fetch.fetch_id == fetch_id).expect("the fetch is listed");
        let seqs = &mut fetches[index].seqs;
        seqs.start = seqs.start.max(answered_end);
        if seqs.is_empty() {
            fetches.swap_remove(index);
            inbound.fetches.remove(&fetch_id);
            self.wake_readers(id);
        }
    }

    fn wake_readers(&mut self, id: TrackId) {
        self.wake_blocked_outputs(id);
        if self.has_local_reader {
            self.events.push_back(PlaneEvent::TrackReadable(id));
        }
    }
}
