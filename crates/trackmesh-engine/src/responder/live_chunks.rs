//! Sending the queued chunks of steady cursors, without a visit to their tracks.

use super::Responder;
use super::scheduler::Class;
use super::send::count_run;
use crate::Timestamp;
use crate::batch::Batch;
use crate::cache::RecordRun;
use crate::context::Context;
use crate::recent_chunks::{ChunkId, RecentChunks, StoredChunk};
use crate::store::EntryId;
use crate::wire::Chunk;

/// The number of chunks that are being loaded into the CPU cache while one is copied.
const PREFETCH_DISTANCE: usize = 8;

impl Responder {
    /// Writes queued chunks while `batch` has capacity.
    pub(super) fn write_chunks(
        &mut self,
        context: &mut Context,
        chunks: &RecentChunks,
        batch: &mut Batch<'_>,
    ) {
        let Some((_, first_id)) = self.scheduler.chunks.front() else { return };
        if let Some(chunk) = chunks.prefetch(*first_id) {
            context.statistics.lag.record(context.now.duration_since(chunk.get_arrival()));
        }
        let (mut queue, mut totals) = (std::mem::take(&mut self.scheduler.chunks), RecordRun::default());
        let start = batch.len();
        while batch.has_capacity() && !queue.is_empty() {
            let count = self.copy_chunks(context.now, chunks, queue.as_slices().0, &mut totals, batch);
            queue.drain(..count);
        }
        if queue.is_empty() {
            // This moves the queue to the start of its buffer, which is more likely to be in the CPU cache.
            queue.clear();
        }
        self.scheduler.chunks = queue;
        count_run(&totals, batch.len() - start, &mut self.state, &mut context.statistics);
    }

    /// Serves the leading chunks of `queue` while `batch` has capacity, and returns how many.
    #[inline(never)]
    fn copy_chunks(
        &mut self,
        now: Timestamp,
        chunks: &RecentChunks,
        queue: &[(EntryId, ChunkId)],
        totals: &mut RecordRun<'_>,
        batch: &mut Batch<'_>,
    ) -> usize {
        let mut next_chunks = [None; PREFETCH_DISTANCE];
        for (next_chunk, queued_chunk) in next_chunks.iter_mut().zip(queue) {
            *next_chunk = self.prefetch_chunk(chunks, *queued_chunk);
        }
        // A later chunk is not late, and gains no `queue_delay` here.
        let delayed_until = now.saturating_sub(Chunk::DELAY_UNIT.min(self.policy.max_lag));
        for (index, &(entry, _)) in queue.iter().enumerate() {
            if !batch.has_capacity() {
                return index;
            }
            let chunk = next_chunks[index % PREFETCH_DISTANCE];
            if let Some(queued_chunk) = queue.get(index + PREFETCH_DISTANCE) {
                next_chunks[index % PREFETCH_DISTANCE] = self.prefetch_chunk(chunks, *queued_chunk);
            }
            // The log serves a cursor that has changed since the chunk was queued, and a chunk that has expired.
            if let Some(chunk) = chunk
                && self.scheduler.flags.is_steady(entry)
                && self.cursors[entry].next_seq == chunk.get_first_seq()
                && match chunk.get_arrival() > delayed_until {
                    true => {
                        batch.write_encoded_chunk(chunk.encoded_chunk);
                        true
                    }
                    false => self.try_write_delayed_chunk(now, entry, chunk, batch),
                }
            {
                debug_assert!(self.is_steady(entry));
                let run = chunk.get_totals();
                self.cursors[entry].next_seq += run.record_count;
                totals.frame_count += run.frame_count;
                totals.payload_bytes += run.payload_bytes;
                self.finish_chunk(entry);
            } else {
                self.queue_chunk_cursor(entry);
            }
        }
        queue.len()
    }

    #[inline(never)]
    fn queue_chunk_cursor(&mut self, entry: EntryId) {
        if self.cursors[entry].routes.has_live_stream() {
            self.scheduler.push(Class::Live, entry);
        }
        self.finish_chunk(entry);
    }

    /// Replaces the queued chunks by their cursors, which can be ranked or parked.
    #[cold]
    pub(super) fn queue_chunk_cursors(&mut self) {
        for (entry, _) in std::mem::take(&mut self.scheduler.chunks) {
            self.scheduler.push(Class::Live, entry);
            self.finish_chunk(entry);
        }
    }

    #[inline]
    fn finish_chunk(&mut self, entry: EntryId) {
        if self.scheduler.flags.remove_chunk(entry) {
            self.listings.insert_changed_track(self.cursors[entry].track);
        }
    }

    #[inline(always)]
    fn prefetch_chunk<'a>(
        &self,
        chunks: &'a RecentChunks,
        (entry, id): (EntryId, ChunkId),
    ) -> Option<StoredChunk<'a>> {
        self.scheduler.flags.prefetch(entry);
        self.cursors.prefetch(entry);
        chunks.prefetch(id)
    }

    /// Adds the wait of `chunk` to its `queue_delay`. Returns false, and writes nothing, if it may be late.
    #[inline(never)]
    fn try_write_delayed_chunk(
        &self,
        now: Timestamp,
        entry: EntryId,
        chunk: StoredChunk<'_>,
        batch: &mut Batch<'_>,
    ) -> bool {
        let (cursor, arrival, chunk) = (&self.cursors[entry], chunk.get_arrival(), chunk.decode());
        if self.may_be_late(cursor, chunk.queue_delay, now.duration_since(arrival)) {
            return false;
        }
        batch.write_chunk(&Chunk {
            queue_delay: cursor.get_queue_delay(now, chunk.queue_delay, arrival),
            ..chunk
        });
        true
    }
}
