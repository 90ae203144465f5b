//! Copying one track's records from the cache to one session: the live stream and fetches.

use smallvec::SmallVec;

use super::direction::DirectionState;
use super::repair::OpenFetch;
use super::schedule::Class;
use super::track::{Output, RouteState};
use super::{Plane, Track, TrackId};
use crate::cache::{CachedRecord, RecordRun};
use crate::limits::MAX_FETCHES_PER_TRACK;
use crate::slot::Slot;
use crate::statistics::{Counter, Statistics};
use crate::wire::{Fetch, GapRange, PlaneMessage, RecordKind};
use crate::{CloseCode, CloseReason, GapReason, OriginId, PeerKind};

impl Plane {
    pub(super) fn handle_fetch(&mut self, slot: Slot, fetch: Fetch) -> Result<(), CloseReason> {
        let Fetch { fetch_id, origin, path, epoch, seqs } = fetch;
        let super::Channel { policy, outbound, .. } = &mut self.channels[slot.index()];
        let id = self.tracks.find(&path, epoch);
        let job_count = id.and_then(|id| outbound.fetch_jobs.get(&id)).map_or(0, Vec::len);
        if outbound.fetch_count >= policy.max_routes.max(MAX_FETCHES_PER_TRACK)
            || job_count >= MAX_FETCHES_PER_TRACK
        {
            let detail = format!(
                "{} fetches are unanswered, {job_count} of them for track {path}",
                outbound.fetch_count
            );
            return Err(CloseReason::new(CloseCode::TooManyFetches, detail));
        }
        outbound.fetch_count += 1;
        self.statistics.increment(Counter::FetchesReceived);
        if let Some(id) = id
            && let Ok(index) = self.tracks[id].find_output(slot)
        {
            outbound.fetch_jobs.entry(id).or_default().push(OpenFetch { fetch_id, origin, seqs });
            self.tracks[id].outputs[index].has_fetches = true;
            self.enqueue_output(id, index, Class::Backlog);
        } else {
            outbound.cancelled_fetch_ids.push(fetch_id);
            self.urgent.push(slot);
        }
        Ok(())
    }

    /// Writes an output's repairs, then its live records, until `batch` holds `max_bytes`. Returns
    /// false once it must wait for input.
    #[inline]
    pub(super) fn write_output(
        &mut self,
        id: TrackId,
        index: usize,
        batch: &mut Vec<u8>,
        max_bytes: usize,
    ) -> bool {
        if self.tracks[id].outputs[index].has_fetches {
            self.write_repairs(id, index, batch, max_bytes);
            if batch.len() >= max_bytes {
                return true;
            }
        }
        if !self.tracks[id].outputs[index].routes.has_any(RouteState::Active) {
            return false;
        }
        let known_end = self.tracks[id].get_known_end();
        loop {
            let track = &self.tracks[id];
            let output = &track.outputs[index];
            if output.cursor >= known_end || batch.len() >= max_bytes {
                return output.cursor < known_end;
            }
            let gap = if let Some(gap) = self.skip_oversized_group(track, output) {
                Some(gap)
            } else if let Some(record) = track.log.get(output.cursor) {
                let skipped =
                    record.is_boundary().then(|| self.skip_late_groups(track, output, record)).flatten();
                if skipped.is_none() {
                    let run = record.get_run(u64::MAX, max_bytes - batch.len());
                    let channel = &mut self.channels[output.slot.index()];
                    write_run(&run, &mut channel.outbound.state, &mut self.statistics, batch);
                    let has_joined = output.is_joining && run.frame_count > 0;
                    if has_joined && channel.policy.peer_kind == Some(PeerKind::Subscriber) {
                        let wait = self.now.duration_since(channel.outbound.last_edit_at);
                        self.statistics.join_time.record(wait.min(track.get_age(self.now)));
                    }
                    let record_count = run.record_count;
                    let output = &mut self.tracks[id].outputs[index];
                    output.cursor += record_count;
                    output.is_joining &= !has_joined;
                    continue;
                }
                skipped
            } else {
                let origins: SmallVec<[OriginId; 2]> = output.routes.iter_active().collect();
                self.find_gap_or_defer(id, &origins, output.cursor..u64::MAX, output.is_joining)
            };
            let Some(gap) = gap else { return false };
            self.tracks[id].outputs[index].cursor = self.write_gap(id, 0, gap, batch);
            self.tracks[id].outputs[index].is_joining = false;
        }
    }

    /// Returns the gap over the open group, if the output is about to join one that is too large (D1).
    #[inline]
    fn skip_oversized_group(&self, track: &Track, output: &Output) -> Option<GapRange> {
        let (is_publisher, join) = (self.publisher.is_some(), track.join);
        let is_oversized = track.open_group_bytes as usize > self.limits.max_group_bytes;
        (is_oversized && output.is_joining && output.cursor == join.seq && !is_publisher).then_some(
            GapRange {
                seqs: join.seq..track.head_seq,
                first_group: join.group,
                last_group: join.group,
                reason: GapReason::GroupTooLarge,
            },
        )
    }

    /// Returns the gap up to the newest group, if the group start `record` is late by `max_lag` (D11).
    fn skip_late_groups(&self, track: &Track, output: &Output, record: CachedRecord<'_>) -> Option<GapRange> {
        let lag = self.now.duration_since(record.get_arrival().max(output.changed_at));
        if output.cursor >= track.join.seq || lag < self.get_channel(output.slot).policy.max_lag {
            return None;
        }
        let RecordKind::GroupStart { group: first_group } = record.decode().kind else { return None };
        let last_group = track.join.group.saturating_sub(1);
        Some(GapRange {
            seqs: output.cursor..track.join.seq,
            first_group,
            last_group,
            reason: GapReason::Overload,
        })
    }

    /// Writes `gap`, and returns the `seq` after it.
    fn write_gap(&mut self, id: TrackId, fetch_id: u64, gap: GapRange, batch: &mut Vec<u8>) -> u64 {
        let end = gap.seqs.end;
        if let Some(publisher) = &mut self.publisher {
            publisher.has_skipped_records |= fetch_id == 0
                && (gap.reason == GapReason::Overload || self.evictor.has_evicted_unread_records);
        }
        self.statistics.count_gap(gap.reason);
        PlaneMessage::Gap { fetch_id, alias: self.tracks[id].alias, gap }.encode(self.kind, batch);
        end
    }

    #[cold]
    fn write_repairs(&mut self, id: TrackId, index: usize, batch: &mut Vec<u8>, max_bytes: usize) {
        let slot = self.tracks[id].outputs[index].slot;
        let mut jobs = self.channels[slot.index()].outbound.fetch_jobs.remove(&id).unwrap_or_default();
        jobs.retain_mut(|job| {
            if !self.tracks[id].outputs[index].routes.is_active(job.origin) {
                self.channels[slot.index()].outbound.cancelled_fetch_ids.push(job.fetch_id);
                self.urgent.push(slot);
                return false;
            }
            self.write_repair(slot, id, job, batch, max_bytes);
            self.channels[slot.index()].outbound.fetch_count -= usize::from(job.seqs.is_empty());
            !job.seqs.is_empty()
        });
        self.tracks[id].outputs[index].has_fetches = !jobs.is_empty();
        if !jobs.is_empty() {
            self.channels[slot.index()].outbound.fetch_jobs.insert(id, jobs);
        }
    }

    fn write_repair(
        &mut self,
        slot: Slot,
        id: TrackId,
        job: &mut OpenFetch,
        batch: &mut Vec<u8>,
        max_bytes: usize,
    ) {
        while !job.seqs.is_empty() && batch.len() < max_bytes {
            let track = &self.tracks[id];
            if let Some(record) = track.log.get(job.seqs.start) {
                let run = record.get_run(job.seqs.end - job.seqs.start, max_bytes - batch.len());
                let seqs = job.seqs.start..job.seqs.start + run.record_count;
                job.seqs.start = seqs.end;
                PlaneMessage::Repair { fetch_id: job.fetch_id, alias: track.alias, seqs }
                    .encode(self.kind, batch);
                write_run(&run, &mut self.channels[slot.index()].outbound.state, &mut self.statistics, batch);
            } else if let Some(gap) = self.find_gap_or_defer(id, &[job.origin], job.seqs.clone(), false) {
                job.seqs.start = self.write_gap(id, job.fetch_id, gap, batch);
            } else {
                return;
            }
        }
    }
}

#[inline]
pub(super) fn write_run(
    run: &RecordRun<'_>,
    state: &mut DirectionState,
    statistics: &mut Statistics,
    batch: &mut Vec<u8>,
) {
    batch.extend_from_slice(run.bytes);
    state.frame_count += run.frame_count;
    state.payload_bytes += run.payload_bytes;
    state.record_bytes += run.bytes.len() as u64;
    statistics.add(Counter::FramesSent, run.frame_count);
    statistics.add(Counter::PayloadBytesSent, run.payload_bytes);
    statistics.add(Counter::HeaderBytesSent, run.bytes.len() as u64 - run.payload_bytes);
}
