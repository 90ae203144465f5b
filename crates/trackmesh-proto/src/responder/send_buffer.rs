//! The fast path for a session that keeps up: a small record is copied to it while the track is
//! in the CPU cache, so that the flush need not visit the track again.

use super::Responder;
use super::cursor::CursorState;
use super::scheduler::Class;
use super::send::count_run;
use crate::batch::Batch;
use crate::cache::RecordRun;
use crate::context::Context;
use crate::limits::MAX_BATCH_BYTES;
use crate::store::{EntryId, Track};
use crate::wire::{Record, RecordKind};
use crate::{Seq, Timestamp};

/// For a larger record, the second copy costs more than the visit that it saves.
const MAX_BUFFERED_RECORD_BYTES: usize = 1024;

/// The same limit for a chunk of small records.
const MAX_BUFFERED_CHUNK_BYTES: usize = 4096;

/// Records of one track that have just been stored, prepared once for all its responders.
#[derive(Default)]
pub(crate) struct NewRecords<'a> {
    end: Seq,
    has_new_rate: bool,
    has_group_start: bool,
    is_repair: bool,
    /// Its `bytes` are one whole chunk, or empty if the records do not suit a send buffer.
    run: RecordRun<'a>,
}

impl<'a> NewRecords<'a> {
    #[inline]
    pub fn push(&mut self, seq: Seq, record: &Record<'_>, is_repair: bool) {
        self.end = self.end.max(seq + 1);
        self.has_group_start |= matches!(record.kind, RecordKind::GroupStart { .. });
        self.is_repair |= is_repair;
        self.run.record_count += 1;
        self.run.frame_count += u64::from(record.completes_frame());
        self.run.payload_bytes += record.payload.len() as u64;
    }

    /// Follows the last `push`. `encoded_records` are all of them, if they may bypass the cache.
    #[inline]
    pub fn encode_chunk(&mut self, track: &Track, encoded_records: Option<&[u8]>, buffer: &'a mut Vec<u8>) {
        self.has_new_rate = track.has_new_rate;
        let max_bytes =
            (MAX_BUFFERED_RECORD_BYTES * self.run.record_count as usize).min(MAX_BUFFERED_CHUNK_BYTES);
        if let Some(bytes) = encoded_records.filter(|bytes| bytes.len() <= max_bytes && !self.is_repair) {
            buffer.clear();
            RecordRun { bytes, ..self.run }.to_chunk(track.alias, track.queue_delay).encode(buffer);
            self.run.bytes = buffer;
        }
    }
}

/// Encoded records that count as sent, so they precede all other output of the session.
#[derive(Debug, Default)]
pub(super) struct SendBuffer {
    bytes: Vec<u8>,
    is_open: bool,
    /// When the oldest buffered record arrived.
    first_arrival: Timestamp,
    /// The greatest length since the last [`SendBuffer::shrink`].
    peak_bytes: usize,
}

impl SendBuffer {
    /// Returns whether it accepts records, which it does if the session's last batch left nothing unsent.
    pub fn is_open(&self) -> bool {
        self.is_open
    }

    pub fn set_open(&mut self, is_open: bool) {
        self.is_open = is_open;
    }

    #[inline]
    fn has_capacity(&self, byte_count: usize) -> bool {
        self.is_open && self.bytes.len() + byte_count < MAX_BATCH_BYTES - MAX_BUFFERED_RECORD_BYTES
    }

    #[inline]
    fn push(&mut self, now: Timestamp, encoded_chunk: &[u8]) {
        if self.bytes.is_empty() {
            self.first_arrival = now;
        }
        self.bytes.extend_from_slice(encoded_chunk);
    }

    /// Frees capacity that recent traffic has not needed.
    pub fn shrink(&mut self) {
        let peak_bytes = std::mem::take(&mut self.peak_bytes);
        if self.bytes.capacity() > 8 * peak_bytes {
            self.bytes.shrink_to(peak_bytes);
        }
    }
}

impl Responder {
    /// Copies `records` to the send buffer, or queues the cursor of their track, if the cursor needs them.
    #[inline]
    pub fn handle_records(&mut self, context: &mut Context, entry: EntryId, records: &NewRecords<'_>) {
        let cursor = &mut self.cursors[entry];
        if records.has_new_rate {
            cursor.schedule_rate();
        }
        if !cursor.needs_records_below(records.end) {
            return;
        }
        let class = cursor.get_send_class(records.is_repair);
        let run = &records.run;
        if !records.is_repair && cursor.state != CursorState::Paused {
            self.scheduler.backlog_trend.add_arrival(run.payload_bytes + run.frame_count);
        }
        if class == Class::Live
            && cursor.next_seq + run.record_count == records.end
            && cursor.state == CursorState::Live
            && !run.bytes.is_empty()
            && self.send_buffer.has_capacity(run.bytes.len())
        {
            self.send_buffer.push(context.now, run.bytes);
            count_run(run, run.bytes.len(), &mut self.state, &mut context.statistics);
            cursor.next_seq = records.end;
        } else {
            self.scheduler.push(class, entry, cursor);
        }
        let waiting_bytes =
            self.scheduler.add_waiting_record(run.payload_bytes as usize, records.has_group_start);
        if class == Class::Live && waiting_bytes < MAX_BATCH_BYTES {
            context.deferred.push(self.slot);
        } else {
            context.urgent.push(self.slot);
        }
    }

    /// Moves buffered records to `batch`. It may stop inside a record, so it precedes all other output.
    pub fn write_buffered_records(&mut self, context: &mut Context, batch: &mut Batch<'_>) {
        let buffer = &mut self.send_buffer;
        if buffer.bytes.is_empty() {
            return;
        }
        context.statistics.lag.record(context.now.duration_since(buffer.first_arrival));
        let byte_count = buffer.bytes.len().min(batch.count_free_bytes());
        buffer.peak_bytes = buffer.peak_bytes.max(buffer.bytes.len());
        batch.write_encoded_chunks(buffer.bytes.drain(..byte_count).as_slice());
    }

    pub fn count_buffered_bytes(&self) -> usize {
        self.send_buffer.bytes.len()
    }
}
