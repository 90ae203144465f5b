//! Sending the queued chunks of steady cursors, without a visit to their tracks.

use super::Responder;
use super::scheduler::Class;
use super::send::count_run;
use crate::Timestamp;
use crate::batch::Batch;
use crate::cache::RecordRun;
use crate::context::Context;
use crate::recent_chunks::{RecentChunks, StoredChunk};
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
        let mut next_chunks: [_; PREFETCH_DISTANCE] =
            std::array::from_fn(|index| self.prefetch_chunk(chunks, index));
        let Some(first_chunk) = self.scheduler.chunks.front().map(|_| next_chunks[0]) else { return };
        let (now, mut totals, mut chunk_bytes, mut index) = (context.now, RecordRun::default(), 0, 0);
        first_chunk
            .inspect(|chunk| context.statistics.lag.record(now.duration_since(chunk.decode().arrival)));
        // A later chunk is not late, and gains no `queue_delay` here.
        let delayed_until = now.saturating_sub(Chunk::DELAY_UNIT.min(self.policy.max_lag));
        while batch.has_capacity()
            && let Some((entry, _)) = self.scheduler.chunks.pop_front()
        {
            let next_chunk = self.prefetch_chunk(chunks, PREFETCH_DISTANCE - 1);
            let chunk = std::mem::replace(&mut next_chunks[index % PREFETCH_DISTANCE], next_chunk);
            index += 1;
            // The log serves a cursor that has changed since the chunk was queued, and a chunk that has expired.
            if let Some(chunk) = chunk.map(StoredChunk::decode)
                && self.scheduler.flags.is_steady(entry)
                && self.cursors[entry].next_seq == chunk.first_seq
                && let Some(queue_delay) = match chunk.arrival > delayed_until {
                    true => Some(chunk.queue_delay),
                    false => self.compute_queue_delay(now, entry, chunk.queue_delay, chunk.arrival),
                }
            {
                debug_assert!(self.is_steady(entry));
                self.cursors[entry].next_seq += chunk.run.record_count;
                totals.frame_count += chunk.run.frame_count;
                totals.payload_bytes += chunk.run.payload_bytes;
                chunk_bytes += batch.write_chunk(&chunk.run.to_chunk(chunk.alias, queue_delay));
            } else if self.cursors[entry].routes.has_live_stream() {
                self.scheduler.push(Class::Live, entry);
            }
            self.finish_chunk(entry);
        }
        count_run(&totals, chunk_bytes, &mut self.state, &mut context.statistics);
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
    fn prefetch_chunk<'a>(&self, chunks: &'a RecentChunks, index: usize) -> Option<StoredChunk<'a>> {
        let (entry, id) = self.scheduler.chunks.get(index)?;
        self.cursors.prefetch(*entry);
        chunks.prefetch(*id)
    }

    /// Returns `None` if a chunk that has arrived with `upstream_delay` may be late.
    #[inline(never)]
    fn compute_queue_delay(
        &self,
        now: Timestamp,
        entry: EntryId,
        upstream_delay: u8,
        arrival: Timestamp,
    ) -> Option<u8> {
        let cursor = &self.cursors[entry];
        let may_be_late = self.may_be_late(cursor, upstream_delay, now.duration_since(arrival));
        (!may_be_late).then(|| cursor.get_queue_delay(now, upstream_delay, arrival))
    }
}
