//! The fast path for a session that keeps up: a small record is copied to it while the track is
//! in the CPU cache, so that the flush need not visit the track again.

use super::Responder;
use super::cursor::CursorState;
use super::scheduler::Class;
use super::send::count_run;
use crate::Alias;
use crate::batch::Batch;
use crate::cache::RecordRun;
use crate::context::Context;
use crate::limits::MAX_BATCH_BYTES;
use crate::store::{EntryId, Track};
use crate::wire::Chunk;
use crate::wire::{Record, RecordKind};
use crate::{Seq, Timestamp};

/// For a larger record, the second copy costs more than the visit that it saves.
const MAX_BUFFERED_PAYLOAD_BYTES: usize = 1024;

/// A record that has just been stored, prepared once for all the responders of its track.
pub(crate) struct NewRecord<'a> {
    seq: Seq,
    alias: Alias,
    queue_delay: u8,
    has_new_rate: bool,
    payload_bytes: usize,
    is_group_start: bool,
    is_repair: bool,
    /// Its cached encoding, if it is small enough for a send buffer.
    run: Option<RecordRun<'a>>,
}

impl<'a> NewRecord<'a> {
    #[inline]
    pub fn new(track: &'a Track, seq: Seq, record: &Record<'_>, is_repair: bool) -> Self {
        let payload_bytes = record.payload.len();
        let run = (payload_bytes <= MAX_BUFFERED_PAYLOAD_BYTES)
            .then(|| track.log.get(seq).expect("the record has just been stored").get_run(1, 0));
        Self {
            seq,
            alias: track.alias,
            queue_delay: track.queue_delay,
            has_new_rate: track.has_new_rate,
            payload_bytes,
            is_group_start: matches!(record.kind, RecordKind::GroupStart { .. }),
            is_repair,
            run,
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
    fn has_capacity(&self) -> bool {
        self.is_open && self.bytes.len() < MAX_BATCH_BYTES - 2 * MAX_BUFFERED_PAYLOAD_BYTES
    }

    #[inline]
    fn push(&mut self, now: Timestamp, chunk: &Chunk<'_>) -> usize {
        if self.bytes.is_empty() {
            self.first_arrival = now;
        }
        chunk.encode(&mut self.bytes)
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
    /// Copies `record` to the send buffer, or queues the cursor of its track, if the cursor needs it.
    #[inline]
    pub fn handle_record(&mut self, context: &mut Context, entry: EntryId, record: &NewRecord<'_>) {
        let cursor = &mut self.cursors[entry];
        if record.has_new_rate {
            cursor.schedule_rate();
        }
        if !cursor.needs_records_below(record.seq + 1) {
            return;
        }
        let class = cursor.get_send_class(record.is_repair);
        match &record.run {
            Some(run)
                if class == Class::Live
                    && cursor.next_seq == record.seq
                    && cursor.state == CursorState::Live
                    && self.send_buffer.has_capacity() =>
            {
                let chunk_bytes =
                    self.send_buffer.push(context.now, &run.to_chunk(record.alias, record.queue_delay));
                count_run(run, chunk_bytes, &mut self.state, &mut context.statistics);
                cursor.next_seq += 1;
            }
            _ => self.scheduler.push(class, entry, cursor),
        }
        let waiting_bytes = self.scheduler.add_waiting_record(record.payload_bytes, record.is_group_start);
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
