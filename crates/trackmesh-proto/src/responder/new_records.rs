//! Queueing the cursors of a track that has new records. Each session reads them from the store at its next flush.

use super::Responder;
use super::cursor::CursorState;
use super::scheduler::Class;
use crate::Seq;
use crate::context::Context;
use crate::limits::MAX_BATCH_BYTES;
use crate::store::EntryId;
use crate::wire::{Record, RecordKind, RecordTotals};

/// A summary of the records of one track that have just been stored.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct NewRecords {
    /// One more than the highest `seq`.
    pub end: Seq,
    pub frame_count: u64,
    pub payload_bytes: u64,
    pub has_group_start: bool,
    pub is_repair: bool,
    /// See [`crate::store::Track::has_new_rate`].
    pub has_new_rate: bool,
}

impl NewRecords {
    /// Summarises the live chunk that precedes `end`.
    #[inline]
    pub fn from_totals(end: Seq, totals: RecordTotals) -> Self {
        Self {
            end,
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
        self.frame_count += u64::from(record.completes_frame());
        self.payload_bytes += record.payload.len() as u64;
    }
}

impl Responder {
    /// Queues the cursor of the track of `records`, if it needs them. It does not load a steady cursor.
    #[inline]
    pub fn handle_records(&mut self, context: &mut Context, entry: EntryId, records: &NewRecords) {
        if self.scheduler.flags.is_steady(entry) && !(records.is_repair || records.has_new_rate) {
            self.scheduler.backlog_trend.add_arrival(records.payload_bytes + records.frame_count);
            self.queue_records(context, entry, Class::Live, records);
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
            self.queue_records(context, entry, cursor.get_send_class(records.is_repair), records);
        }
    }

    #[inline]
    fn queue_records(&mut self, context: &mut Context, entry: EntryId, class: Class, records: &NewRecords) {
        self.scheduler.push(class, entry);
        let waiting_bytes =
            self.scheduler.add_waiting_record(records.payload_bytes as usize, records.has_group_start);
        if class == Class::Live && waiting_bytes < MAX_BATCH_BYTES {
            context.deferred.push(self.slot);
        } else {
            context.urgent.push(self.slot);
        }
    }
}
