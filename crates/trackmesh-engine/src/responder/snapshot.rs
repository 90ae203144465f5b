//! A read-only view of how far a responder's peer is behind.

use std::time::Duration;

use super::{Cursor, Responder};
use crate::store::{Track, TrackStore};
use crate::wire::Chunk;
use crate::{Seq, Timestamp};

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

    /// As [`Self::estimate_lag`], but examines `sample_length` cursors, and counts skipped and expired records.
    pub fn measure_lag(&self, now: Timestamp, store: &TrackStore, sample_length: usize) -> Duration {
        let cursors =
            self.scheduler.iter_oldest(sample_length.max(SAMPLE_LENGTH)).map(|entry| &self.cursors[entry]);
        let waits = cursors.filter(|cursor| cursor.routes.has_live_stream()).map(|cursor| {
            self.measure_cursor_lag(now, &store[cursor.track], cursor)
                .min(now.duration_since(cursor.changed_at))
        });
        waits.max().unwrap_or_default() + Chunk::decode_delay(self.link_delay)
    }

    /// Returns the age of the record after the last one that `cursor` has sent, or zero if none is due.
    /// A gap does not shorten it, so a starved track shows how old its receiver's data is.
    pub fn measure_cursor_lag(&self, now: Timestamp, track: &Track, cursor: &Cursor) -> Duration {
        let skip_start = self.skip_starts.get(&cursor.track).filter(|_| cursor.next_seq < track.head_seq);
        track.estimate_wait(now, skip_start.copied().unwrap_or(cursor.next_seq))
    }
}

impl Track {
    /// Returns the time since record `seq` arrived, or zero if it is still to come. If it has left the cache,
    /// the time is extrapolated from the mean interval of the later records.
    pub fn estimate_wait(&self, now: Timestamp, seq: Seq) -> Duration {
        let find_wait = |seq| Some(now.duration_since(self.log.get(seq)?.get_arrival()));
        let extrapolate_wait = || {
            let next_seq = self.log.find_next_cached(seq)?;
            let (next_wait, last_seq) = (find_wait(next_seq)?, Seq(self.head_seq.0 - 1));
            let span = next_wait.saturating_sub(find_wait(last_seq).unwrap_or_default());
            let ratio = (next_seq.0 - seq.0) as f64 / (last_seq.0 - next_seq.0).max(1) as f64;
            let max_seconds = self.get_age(now).saturating_sub(next_wait).as_secs_f64();
            Some(next_wait + Duration::from_secs_f64((span.as_secs_f64() * ratio).min(max_seconds)))
        };
        find_wait(seq).or_else(extrapolate_wait).unwrap_or_default()
    }
}
