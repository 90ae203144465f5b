//! Queueing the cursors of a track that has new records. Each session reads them at its next flush.

use super::Responder;
use super::cursor::CursorState;
use super::scheduler::Class;
use crate::cache::RecordRun;
use crate::context::Context;
use crate::limits::MAX_BATCH_BYTES;
use crate::recent_chunks::{ChunkId, RecentChunk, RecentChunks};
use crate::store::{EntryId, Track};
use crate::wire::{Record, RecordKind, RecordTotals};
use crate::{Seq, Timestamp};

/// A summary of the records of one track that have just been stored.
#[derive(Clone, Copy, Debug, Default)]
pub struct NewRecords {
    /// One more than the highest `seq`.
    pub end: Seq,
    pub record_count: u64,
    pub frame_count: u64,
    pub payload_bytes: u64,
    pub has_group_start: bool,
    pub is_repair: bool,
    /// See [`Track::has_new_rate`].
    pub has_new_rate: bool,
    /// Their copy in [`RecentChunks`].
    pub chunk: Option<ChunkId>,
}

impl NewRecords {
    /// Summarises the live chunk that precedes `end`.
    #[inline]
    pub fn from_totals(end: Seq, totals: RecordTotals) -> Self {
        Self {
            end,
            record_count: totals.record_count.into(),
            frame_count: totals.frame_count.into(),
            payload_bytes: totals.payload_bytes.into(),
            has_group_start: totals.has_group_start,
            ..Self::default()
        }
    }

    #[inline]
    pub fn push(&mut self, seq: Seq, record: &Record<'_>, is_repair: bool) {
        self.end = self.end.max(seq + 1);
        self.has_group_start |= matches!(record.kind, RecordKind::GroupStart { .. });
        self.is_repair |= is_repair;
        self.record_count += 1;
        self.frame_count += u64::from(record.completes_frame());
        self.payload_bytes += record.payload.len() as u64;
    }

    /// Follows the last `push`. `encoded_records` are all of them, if all were new.
    #[inline]
    pub fn finish(
        &mut self,
        now: Timestamp,
        track: &Track,
        recent_chunks: &mut RecentChunks,
        encoded_records: Option<&[u8]>,
    ) {
        self.has_new_rate = track.has_new_rate;
        let Self { record_count, frame_count, payload_bytes, .. } = *self;
        if let Some(bytes) = encoded_records.filter(|_| !self.is_repair) {
            self.chunk = recent_chunks.push(&RecentChunk {
                alias: track.alias,
                first_seq: Seq(self.end.0 - record_count),
                arrival: now,
                queue_delay: track.queue_delay,
                run: RecordRun { bytes, record_count, frame_count, payload_bytes },
            });
        }
    }
}

impl Responder {
    /// Prefetches what [`Self::handle_records`] reads for a steady cursor.
    #[inline]
    pub fn prefetch_flags(&self, entry: EntryId) {
        self.scheduler.flags.prefetch(entry);
    }

    /// Queues the cursor of the track of `records`, if it needs them. It does not load a steady cursor, or a starved one twice.
    #[inline(always)]
    pub fn handle_records(&mut self, context: &mut Context, entry: EntryId, records: &NewRecords) {
        if self.scheduler.flags.is_live(entry) && !(records.is_repair || records.has_new_rate) {
            self.scheduler.backlog_trend.add_arrival(records.payload_bytes + records.frame_count);
            self.scheduler.push_live(entry, records.chunk);
            self.schedule_flush(context, Class::Live, records);
        } else {
            self.examine_records(context, entry, records);
        }
    }

    #[inline(never)]
    fn examine_records(&mut self, context: &mut Context, entry: EntryId, records: &NewRecords) {
        if records.has_new_rate {
            self.modify_cursor(entry).schedule_rate();
        }
        let cursor = &self.cursors[entry];
        if cursor.needs_records_below(records.end) {
            if !records.is_repair && cursor.state != CursorState::Paused {
                self.scheduler.backlog_trend.add_arrival(records.payload_bytes + records.frame_count);
            }
            let class = cursor.get_send_class(records.is_repair);
            self.scheduler.push(class, entry);
            // In an overload, most records are for cursors that have had no turn since they joined.
            if self.scheduler.has_ranked_cursors()
                && cursor.state != CursorState::Paused
                && cursor.routes.has_live_stream()
                && cursor.next_seq < records.end
            {
                self.scheduler.flags.mark_queued_live(entry);
            }
            self.schedule_flush(context, class, records);
        }
    }

    #[inline]
    fn schedule_flush(&mut self, context: &mut Context, class: Class, records: &NewRecords) {
        let waiting_bytes =
            self.scheduler.add_waiting_record(context.deferred.weigh_payload(records.payload_bytes as usize));
        if class != Class::Live || waiting_bytes >= MAX_BATCH_BYTES {
            context.urgent.push(self.slot);
        } else if records.has_group_start {
            context.deferred.push_group_start(self.slot);
        } else {
            context.deferred.push(self.slot);
        }
    }
}
