//! Answering `FETCH` with `REPAIR`, `GAP` or `CANCELLED` (D5).

use std::collections::BTreeSet;

use smallvec::smallvec;

use super::scheduler::Class;
use super::send::count_run;
use super::{MissingRecords, Responder, TrackProvider};
use crate::batch::Batch;
use crate::collections::ShardedMap;
use crate::context::Context;
use crate::limits::MAX_FETCHES_PER_TRACK;
use crate::statistics::Counter;
use crate::store::{EntryId, Track, TrackId, TrackStore};
use crate::wire::{Fetch, FetchRange, TrackMessage};
use crate::{CloseCode, CloseReason, FetchId, Timestamp};

#[derive(Debug, Default)]
pub(super) struct FetchJobs {
    /// The unanswered part of each fetch.
    by_track: ShardedMap<TrackId, Vec<FetchRange>>,
    /// The tracks whose live records have filled their last turn. Their repairs go first once, so that they cannot starve.
    pub overdue_tracks: BTreeSet<TrackId>,
    /// The tracks whose fetches are all long rewinds. Their live records go first while the session has spare capacity.
    pub background_tracks: BTreeSet<TrackId>,
    /// Until when the live streams count as those of a rewinding reader, which cannot use them before its repairs.
    foreground_until: Timestamp,
    cancelled_ids: Vec<FetchId>,
    /// Jobs and unsent cancellations.
    count: usize,
}

impl FetchJobs {
    pub fn len(&self) -> usize {
        self.count
    }

    pub fn get_jobs(&self, id: TrackId) -> &[FetchRange] {
        self.by_track.get(&id).map_or(&[], Vec::as_slice)
    }
}

/// Returns whether `range` is older than any recovery.
fn is_long_rewind(context: &Context, track: &Track, range: &FetchRange) -> bool {
    let window = context.timers.retention / 2;
    track.log.estimate_age(context.now, range.seqs.start, window) > 3 * window
}

impl Responder {
    pub(super) fn handle_fetch(
        &mut self,
        context: &mut Context,
        store: &TrackStore,
        Fetch { path, epoch, range }: Fetch,
    ) -> Result<(), CloseReason> {
        let (id, fetch_count) = (store.find(&path, epoch), self.fetches.count);
        let job_count = id.map_or(0, |id| self.fetches.get_jobs(id).len());
        if fetch_count >= self.policy.max_fetches.max(MAX_FETCHES_PER_TRACK)
            || job_count >= MAX_FETCHES_PER_TRACK
        {
            let detail =
                format!("{fetch_count} fetches are unanswered, {job_count} of them for track {path}");
            return Err(CloseReason::new(CloseCode::TooManyFetches, detail));
        }
        self.fetches.count += 1;
        context.statistics.increment(Counter::FetchesReceived);
        if let Some(id) = id
            && let Some(entry) = self.cursors.find(id)
        {
            let (cursor, track) = (&self.cursors[entry], &store[id]);
            // The fetch has probably crossed the end of a hold. The peer asks again for what it then still lacks.
            if context.now < cursor.changed_at + context.timers.close_timeout
                && self.held_fetches.take_overlap(id, range.seqs.end)
            {
                self.cancel_fetch(context, range.fetch_id);
                return Ok(());
            }
            let has_live_reader = context.now >= cursor.changed_at + context.timers.retention / 2
                && context.now >= self.fetches.foreground_until
                && cursor.is_on_time(context, track);
            if !(has_live_reader && is_long_rewind(context, track, &range)) {
                self.fetches.background_tracks.remove(&id);
            } else if job_count == 0 {
                self.fetches.background_tracks.insert(id);
            }
            self.fetches.by_track.get_or_insert_default(id).push(range);
            self.modify_cursor(entry).has_fetches = true;
            self.report_cursor(entry);
            self.enqueue_cursor(context, entry, Class::Backlog);
        } else {
            self.cancel_fetch(context, range.fetch_id);
        }
        Ok(())
    }

    fn cancel_fetch(&mut self, context: &mut Context, fetch_id: FetchId) {
        self.fetches.cancelled_ids.push(fetch_id);
        context.urgent.push(self.slot);
    }

    pub fn write_cancellations(&mut self, context: &mut Context, batch: &mut Batch<'_>) {
        while batch.has_capacity()
            && let Some(fetch_id) = self.fetches.cancelled_ids.pop()
        {
            self.fetches.count -= 1;
            batch.write_message(TrackMessage::Cancelled { fetch_id });
            context.statistics.increment(Counter::FetchesCancelled);
        }
    }

    #[cold]
    pub(super) fn write_repairs(
        &mut self,
        context: &mut Context,
        provider: &impl TrackProvider,
        entry: EntryId,
        batch: &mut Batch<'_>,
    ) {
        let id = self.cursors[entry].track;
        let mut jobs = self.fetches.by_track.remove(&id).unwrap_or_default();
        if !self.fetches.background_tracks.contains(&id)
            && jobs.first().is_some_and(|job| is_long_rewind(context, &provider.get_store()[id], job))
        {
            self.fetches.foreground_until = context.now + context.timers.retention;
        }
        // Every new record wakes the fetches beyond `known_end`, so the first that has to wait decides for its scope.
        let (known_end, mut waiting_scope) = (provider.get_store()[id].known_end, None);
        jobs.retain_mut(|job| {
            if !(self.cursors[entry].routes.is_active(job.scope) && job.scope.has_records()) {
                self.cancel_fetch(context, job.fetch_id);
                return false;
            }
            if job.seqs.start >= known_end && waiting_scope == Some(job.scope) {
                return true;
            }
            self.write_repair(context, provider, entry, job, batch);
            if job.seqs.start >= known_end && !job.seqs.is_empty() {
                waiting_scope = Some(job.scope);
            }
            self.fetches.count -= usize::from(job.seqs.is_empty());
            !job.seqs.is_empty()
        });
        self.cursors[entry].has_fetches = !jobs.is_empty();
        if !jobs.is_empty() {
            self.fetches.by_track.insert(id, jobs);
        } else {
            self.report_cursor(entry);
            self.fetches.overdue_tracks.remove(&id);
            self.fetches.background_tracks.remove(&id);
        }
    }

    fn write_repair<P: TrackProvider>(
        &mut self,
        context: &mut Context,
        provider: &P,
        entry: EntryId,
        job: &mut FetchRange,
        batch: &mut Batch<'_>,
    ) {
        let id = self.cursors[entry].track;
        let (track, fetch_id) = (&provider.get_store()[id], job.fetch_id);
        while !job.seqs.is_empty() && batch.has_capacity() {
            if let Some(gap) = self.find_withheld_gap(provider.get_store(), id, job.seqs.start) {
                job.seqs.start = self.write_gap(context, (entry, track), Some(fetch_id), gap, batch);
            } else if let Some(record) = track.log.get(job.seqs.start) {
                let run = record.get_run(job.seqs.end - job.seqs.start, batch.count_free_bytes());
                let seqs = job.seqs.start..job.seqs.start + run.record_count;
                job.seqs.start = seqs.end;
                let cursor = &self.cursors[entry];
                if !cursor.routes.has_live_stream() {
                    self.held_fetches.record_repair(id, seqs.end);
                }
                let live_record = track.log.get(cursor.next_seq).filter(|_| cursor.routes.has_live_stream());
                let arrival = live_record.map_or(context.now, |record| record.get_arrival());
                let queue_delay = cursor.get_queue_delay(context.now, track.queue_delay, arrival);
                batch.write_message(TrackMessage::Repair { fetch_id, alias: track.alias, seqs });
                count_run(
                    &run,
                    batch.write_chunk(&run.to_chunk(track.alias, queue_delay)),
                    &mut self.state,
                    &mut context.statistics,
                );
            } else {
                // A peer that is short of cache fetches in small steps, so one gap reaches its live stream.
                let live_seq = self.cursors[entry].next_seq;
                let end =
                    if job.seqs.start < track.known_end { job.seqs.end } else { job.seqs.end.max(live_seq) };
                let missing = MissingRecords {
                    track: id,
                    scopes: smallvec![job.scope],
                    seqs: job.seqs.start..end,
                    is_joining: false,
                };
                let Some(gap) = self.resolve_missing(context, provider, missing) else { return };
                job.seqs.start = self.write_gap(context, (entry, track), Some(fetch_id), gap, batch);
            }
        }
    }
}
