//! Sending the queued chunks of steady cursors, without a visit to their tracks.

use super::Responder;
use super::scheduler::Class;
use super::send::count_run;
use crate::batch::Batch;
use crate::context::Context;
use crate::recent_chunks::{ChunkId, RecentChunks};
use crate::store::EntryId;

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
        (0..PREFETCH_DISTANCE).for_each(|index| self.prefetch_chunk(chunks, index));
        if let Some(chunk) = self.scheduler.chunks.front().and_then(|(_, id)| chunks.get(*id)) {
            context.statistics.lag.record(context.now.duration_since(chunk.arrival));
        }
        while batch.has_capacity()
            && let Some((entry, id)) = self.scheduler.chunks.pop_front()
        {
            self.prefetch_chunk(chunks, PREFETCH_DISTANCE - 1);
            if !self.try_write_chunk(context, chunks, entry, id, batch)
                && self.cursors[entry].routes.has_live_stream()
            {
                self.scheduler.push(Class::Live, entry);
            }
            self.finish_chunk(entry);
        }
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

    #[inline]
    fn prefetch_chunk(&self, chunks: &RecentChunks, index: usize) {
        if let Some((entry, id)) = self.scheduler.chunks.get(index) {
            chunks.prefetch(*id);
            self.cursors.prefetch(*entry);
        }
    }

    /// Returns false if the chunk has expired or may be late, or if the cursor has changed since it was queued.
    #[inline]
    fn try_write_chunk(
        &mut self,
        context: &mut Context,
        chunks: &RecentChunks,
        entry: EntryId,
        id: ChunkId,
        batch: &mut Batch<'_>,
    ) -> bool {
        let Some(chunk) = chunks.get(id) else { return false };
        let (cursor, now) = (&self.cursors[entry], context.now);
        if !self.scheduler.flags.is_steady(entry)
            || cursor.next_seq != chunk.first_seq
            || self.may_be_late(cursor, chunk.queue_delay, now.duration_since(chunk.arrival))
        {
            return false;
        }
        debug_assert!(self.is_steady(entry));
        let queue_delay = cursor.get_queue_delay(now, chunk.queue_delay, chunk.arrival);
        let chunk_bytes = batch.write_chunk(&chunk.run.to_chunk(chunk.alias, queue_delay));
        count_run(&chunk.run, chunk_bytes, &mut self.state, &mut context.statistics);
        self.cursors[entry].next_seq += chunk.run.record_count;
        true
    }
}
