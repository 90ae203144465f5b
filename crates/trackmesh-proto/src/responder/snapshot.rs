//! A read-only view of how far a responder's peer is behind.

use std::time::Duration;

use super::Responder;
use crate::Timestamp;
use crate::store::TrackStore;
use crate::wire::Chunk;

/// The number of cursors that are examined at the head of each of the scheduler's queues.
const SAMPLE_LENGTH: usize = 8;

impl Responder {
    /// Returns the longest wait of a due record in `store`, plus the wait in the buffers toward the peer.
    pub fn estimate_lag(&self, now: Timestamp, store: &TrackStore) -> Duration {
        let waits = self.scheduler.iter_oldest(SAMPLE_LENGTH).filter_map(|entry| {
            let cursor = &self.cursors[entry];
            let log = cursor.routes.has_live_stream().then(|| &store[cursor.track].log)?;
            let record =
                log.get(cursor.next_seq).or_else(|| log.get(log.find_next_cached(cursor.next_seq)?))?;
            Some(now.duration_since(record.get_arrival().max(cursor.changed_at)))
        });
        waits.max().unwrap_or_default() + Chunk::decode_delay(self.link_delay)
    }
}
