//! Copying the live stream of one track from the store to the batch, or skipping part of it (D1, D2, D11).

use std::time::Duration;

use super::cursor::{AnnouncedExtent, CursorState, RepairWait};
use super::{Cursor, MissingRecords, Responder, ResponderEvent, TrackProvider};
use crate::batch::Batch;
use crate::cache::{CachedRecord, RecordRun};
use crate::context::Context;
use crate::interest::DirectionState;
use crate::slot::Slot;
use crate::statistics::{Counter, Statistics};
use crate::store::{EntryId, Eviction, Track};
use crate::wire::Chunk;
use crate::wire::{GapRange, RecordKind, SessionMessage, TrackMessage};
use crate::{FetchId, GapReason, Seq, Timestamp};

impl Responder {
    /// Writes a cursor's live records, and its repairs.
    /// Returns false once it must wait for input.
    #[inline]
    pub(super) fn write_cursor<P: TrackProvider>(
        &mut self,
        context: &mut Context,
        provider: &P,
        entry: EntryId,
        batch: &mut Batch<'_>,
    ) -> bool {
        if !self.cursors[entry].has_fetches {
            return self.write_live_records(context, provider, entry, batch);
        }
        let cursor = &self.cursors[entry];
        let (id, track) = (cursor.track, &provider.get_store()[cursor.track]);
        let (is_background, are_repairs_overdue) =
            (self.fetches.background_tracks.contains(&id), self.fetches.overdue_tracks.remove(&id));
        let max_wait = self.policy.max_lag.min(cursor.routes.get_max_lag()) / 4 * 3;
        let is_near_skip = (track.log.get(cursor.next_seq))
            .is_some_and(|record| context.now >= record.get_arrival().max(cursor.changed_at) + max_wait);
        // Both alternate until the stream lags, because its records may be useless without the repairs. With spare
        // capacity, the stream goes first again before it would skip, and always ahead of a long rewind.
        if ((is_background || is_near_skip) && self.scheduler.backlog_trend.is_shrinking())
            || (!are_repairs_overdue && (is_background || cursor.is_on_time(context, track)))
        {
            self.write_live_records(context, provider, entry, batch);
            if !batch.has_capacity() {
                self.fetches.overdue_tracks.insert(id);
            }
        }
        self.write_repairs(context, provider, entry, batch);
        !batch.has_capacity() || self.write_live_records(context, provider, entry, batch)
    }

    /// Returns whether more are ready than fit in `batch`.
    #[inline]
    fn write_live_records<P: TrackProvider>(
        &mut self,
        context: &mut Context,
        provider: &P,
        entry: EntryId,
        batch: &mut Batch<'_>,
    ) -> bool {
        if !self.cursors[entry].routes.has_live_stream() {
            return false;
        }
        let track = &provider.get_store()[self.cursors[entry].track];
        if self.cursors[entry].state == CursorState::Paused
            && !self.advance_paused_cursor(context, track, entry, batch)
        {
            return false;
        }
        loop {
            let cursor = &self.cursors[entry];
            if cursor.next_seq >= track.known_end || !batch.has_capacity() {
                return cursor.next_seq < track.known_end;
            }
            let gap = if let Some(gap) = self.skip_oversized_group(track, cursor) {
                gap
            } else if let Some(record) = track.log.get(cursor.next_seq) {
                self.end_repair_wait(context.now, entry);
                let Some(gap) = self.skip_late_groups(context, track, &self.cursors[entry], record) else {
                    self.write_live_run(context, track, entry, record, batch);
                    continue;
                };
                gap
            } else {
                let missing = MissingRecords {
                    track: cursor.track,
                    scopes: cursor
                        .routes
                        .iter_active()
                        .map(|(scope, _)| scope)
                        .filter(|scope| scope.has_records())
                        .collect(),
                    seqs: cursor.next_seq..Seq::MAX,
                    is_joining: cursor.state == CursorState::Joining,
                };
                let Some(gap) = self.resolve_missing(context, provider, missing) else {
                    self.await_repair(context, track, entry, batch);
                    return false;
                };
                gap
            };
            // A full link has not been idle during the wait for this gap, so the reader keeps its lag (D11).
            if self.link_delay > 0 {
                self.repair_waits.remove(&self.cursors[entry].track);
            }
            self.events.push_back(ResponderEvent::RecordsSkipped(gap.reason));
            self.skip_starts.entry(self.cursors[entry].track).or_insert(self.cursors[entry].next_seq);
            self.cursors[entry].next_seq = self.write_gap(context, (entry, track), None, gap, batch);
            self.cursors[entry].state = CursorState::RateDue;
        }
    }

    /// Records that a live stream waits for a repair, and repeats its announcement once the wait is long. The `end_seq`
    /// lets a subscriber tell that from an idle track (P4).
    #[cold]
    fn await_repair(&mut self, context: &Context, track: &Track, entry: EntryId, batch: &mut Batch<'_>) {
        let cursor = &mut self.cursors[entry];
        let last_record = cursor.next_seq.0.checked_sub(1).and_then(|seq| track.log.get(Seq(seq)));
        let blocked_at = last_record.map_or(cursor.changed_at, |record| record.get_arrival());
        let wait = self.repair_waits.entry(cursor.track).or_insert(RepairWait::Short);
        if *wait == RepairWait::Short
            && context.now >= blocked_at + context.timers.unusable_timeout
            && let Some((scope, state)) = cursor.routes.iter_active().find(|route| route.0.has_records())
            && cursor.announced_extent == AnnouncedExtent::Unknown
        {
            *wait = RepairWait::Announced;
            batch.write_announce(&track.to_announce(context.now, scope, state, cursor.next_seq));
        }
    }

    /// Restarts the lag of a cursor whose missing record has arrived. The wait is neither the reader's lag (D11) nor
    /// the link's (R9), unless it was short and the link has had a queue meanwhile.
    #[inline]
    fn end_repair_wait(&mut self, now: Timestamp, entry: EntryId) {
        let cursor = &mut self.cursors[entry];
        if let Some(wait) = self.repair_waits.remove(&cursor.track)
            && (wait == RepairWait::Announced || self.link_delay == 0)
        {
            cursor.changed_at = now;
        }
    }

    #[inline]
    fn write_live_run(
        &mut self,
        context: &mut Context,
        track: &Track,
        entry: EntryId,
        first_record: CachedRecord<'_>,
        batch: &mut Batch<'_>,
    ) {
        let cursor = &mut self.cursors[entry];
        if cursor.state != CursorState::Live
            && (self.policy.names_origins || self.has_used_shares)
            && track.is_rate_reported()
        {
            batch.write_session_message(SessionMessage::Rate { alias: track.alias, rate: track.rate });
        }
        if cursor.state == CursorState::RateDue {
            self.skip_starts.remove(&cursor.track);
            cursor.state = CursorState::Live;
        }
        let frame_count = self.write_run(context, track, entry, first_record, batch);
        let cursor = &mut self.cursors[entry];
        if cursor.state == CursorState::Joining && frame_count > 0 {
            cursor.state = CursorState::Live;
            if self.policy.measures_joins {
                let get_request_time = |scope| self.request_times.get_request_time(scope, &track.path);
                let requested_at = cursor.routes.iter_live_scopes().map(get_request_time).min();
                let wait = context.now.duration_since(requested_at.unwrap_or_default());
                context.statistics.join_time.record(wait.min(track.get_age(context.now)));
            }
        }
    }

    /// Writes one chunk of the live stream, and returns the number of frames that it completes.
    #[inline(always)]
    fn write_run(
        &mut self,
        context: &mut Context,
        track: &Track,
        entry: EntryId,
        first_record: CachedRecord<'_>,
        batch: &mut Batch<'_>,
    ) -> u64 {
        // The log may have later records, which await their commit.
        let max_records = track.known_end - self.cursors[entry].next_seq;
        let (run, cursor) =
            (first_record.get_run(max_records, batch.count_free_bytes()), &mut self.cursors[entry]);
        let queue_delay = cursor.get_queue_delay(context.now, track.queue_delay, first_record.get_arrival());
        let chunk_bytes = batch.write_chunk(&run.to_chunk(track.alias, queue_delay));
        count_run(&run, chunk_bytes, &mut self.state, &mut context.statistics);
        cursor.next_seq += run.record_count;
        run.frame_count
    }

    /// Returns the gap over the open group, if the cursor is about to join one that is too large (D1).
    #[inline]
    fn skip_oversized_group(&self, track: &Track, cursor: &Cursor) -> Option<GapRange> {
        let join = track.join;
        let is_joining = cursor.state == CursorState::Joining && cursor.next_seq == join.seq;
        (is_joining && track.is_open_group_above(self.policy.max_group_bytes)).then_some(GapRange {
            seqs: join.seq..track.head_seq,
            first_group: join.group,
            last_group: join.group,
            reason: GapReason::GroupTooLarge,
        })
    }

    /// Returns false if [`Self::skip_late_groups`] keeps a record that has waited for `wait`.
    #[inline]
    pub(super) fn may_be_late(&self, cursor: &Cursor, upstream_delay: u8, wait: Duration) -> bool {
        wait >= self.policy.max_lag || self.exceeds_class_lag(cursor, upstream_delay, wait)
    }

    #[inline]
    fn exceeds_class_lag(&self, cursor: &Cursor, upstream_delay: u8, wait: Duration) -> bool {
        // Both are rounded down, and the record has yet to be transmitted.
        let other_delays = upstream_delay.saturating_add(self.link_delay).saturating_add(3);
        wait >= Chunk::DELAY_UNIT && wait + Chunk::decode_delay(other_delays) >= cursor.routes.get_max_lag()
    }

    /// Returns the gap up to a recent group, if `record` is late by `max_lag` (D11).
    #[inline]
    fn skip_late_groups(
        &self,
        context: &Context,
        track: &Track,
        cursor: &Cursor,
        record: CachedRecord<'_>,
    ) -> Option<GapRange> {
        if cursor.next_seq >= track.join.seq {
            return None;
        }
        self.skip_closed_groups(context, track, cursor, record)
    }

    fn skip_closed_groups(
        &self,
        context: &Context,
        track: &Track,
        cursor: &Cursor,
        record: CachedRecord<'_>,
    ) -> Option<GapRange> {
        let get_wait = |arrival: Timestamp| context.now.duration_since(arrival.max(cursor.changed_at));
        let exceeds_class_lag = |wait| self.exceeds_class_lag(cursor, track.queue_delay, wait);
        let wait = get_wait(record.get_arrival());
        // Without the CPU for its own backlog, a relay does not add a whole `max_lag` to that of the hops before it.
        let counts_upstream_wait =
            wait >= self.policy.max_lag / 4 && context.reactions.is_short_of_cpu(Slot::LOCAL);
        let get_upstream_wait = |record: CachedRecord<'_>| {
            Chunk::decode_delay(if counts_upstream_wait { record.get_status().queue_delay } else { 0 })
        };
        // A group in progress is finished first, unless the next one is late too.
        let is_late = (record.is_boundary() && wait + get_upstream_wait(record) >= self.policy.max_lag)
            || (exceeds_class_lag(wait)
                && track
                    .log
                    .iter_boundaries(cursor.next_seq)
                    .next()
                    .is_some_and(|(_, arrival)| exceeds_class_lag(get_wait(arrival))));
        if !is_late {
            return None;
        }
        // A reader that has not asked to skip keeps the groups that it can still get if capacity returns.
        let is_requested =
            self.policy.max_lag.min(cursor.routes.get_max_lag()) < context.timers.get_default_max_lag();
        let boundaries = track
            .log
            .iter_boundaries(cursor.next_seq)
            .take_while(|(start, _)| !is_requested && start.seq < track.join.seq);
        let (mut last_late, mut end) = (None, track.join);
        for (start, arrival) in boundaries {
            let upstream_wait = track.log.get(start.seq).map_or(Duration::ZERO, get_upstream_wait);
            if get_wait(arrival) + upstream_wait < self.policy.max_lag / 2 {
                end = start;
                break;
            }
            last_late = Some(start);
        }
        // The groups that this cache has evicted between those two may be recent, and can be fetched again.
        if let Some(start) = last_late
            && track.eviction == Some(Eviction::Budget)
            && start.group + 1 < end.group
        {
            end = Some(start).filter(|start| start.seq > cursor.next_seq)?;
        }
        Some(GapRange {
            seqs: cursor.next_seq..end.seq,
            first_group: if let RecordKind::GroupStart { group } = record.decode().kind { group } else { 0 },
            last_group: end.group.saturating_sub(1),
            reason: GapReason::Overload,
        })
    }

    /// Returns the gap that replaces the first of the `missing` records. If there is none, it reports them.
    pub(super) fn resolve_missing(
        &mut self,
        context: &mut Context,
        provider: &impl TrackProvider,
        missing: MissingRecords,
    ) -> Option<GapRange> {
        let gap = provider.find_gap(&missing, &mut context.statistics);
        let (track, is_fetch) = (&provider.get_store()[missing.track], missing.seqs.end != Seq::MAX);
        match gap.as_ref().map(|gap| gap.reason) {
            None => self.events.push_back(ResponderEvent::RecordsMissing(missing)),
            // This cache may have had the records, and dropped them while the reader lagged.
            Some(GapReason::Expired)
                if !is_fetch
                    && track.eviction == Some(Eviction::Budget)
                    && missing.seqs.start < track.head_seq => {}
            Some(GapReason::Expired | GapReason::Overload) => {
                self.events.push_back(ResponderEvent::RecordsLost { track: missing.track, is_fetch });
            }
            Some(_) => {}
        }
        gap
    }

    /// Writes `gap`, and returns the `seq` after it.
    pub(super) fn write_gap(
        &mut self,
        context: &mut Context,
        (entry, track): (EntryId, &Track),
        fetch_id: Option<FetchId>,
        gap: GapRange,
        batch: &mut Batch<'_>,
    ) -> Seq {
        let end = gap.seqs.end;
        if gap.reason == GapReason::PublisherLost {
            self.cursors[entry].announced_extent = AnnouncedExtent::CacheMiss;
        }
        context.statistics.count_gap(gap.reason);
        batch.write_message(TrackMessage::Gap { fetch_id, alias: track.alias, gap });
        end
    }
}

/// Counts `run` as sent, in a chunk of `chunk_bytes`.
#[inline]
pub(super) fn count_run(
    run: &RecordRun<'_>,
    chunk_bytes: usize,
    state: &mut DirectionState,
    statistics: &mut Statistics,
) {
    let header_bytes = chunk_bytes as u64 - run.payload_bytes;
    state.totals.frame_count += run.frame_count;
    state.totals.payload_bytes += run.payload_bytes;
    state.totals.header_bytes += header_bytes;
    statistics.add(Counter::FramesSent, run.frame_count);
    statistics.add(Counter::PayloadBytesSent, run.payload_bytes);
    statistics.add(Counter::HeaderBytesSent, header_bytes);
}
