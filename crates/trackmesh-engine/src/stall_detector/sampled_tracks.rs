//! The intervals of a few tracks of a source, which replace those of the source when another of its tracks ends.

use super::intervals::{IntervalHistory, MIN_INTERVAL};
use crate::Timestamp;
use crate::store::TrackId;
use std::time::Duration;

const MAX_SAMPLE_COUNT: usize = 4;
/// A track that is silent for this long is replaced by one that has a record.
const MAX_SAMPLE_INTERVAL: Duration = Duration::from_millis(450);

#[derive(Debug, Default)]
pub(super) struct SampledTracks(Vec<Sample>);

#[derive(Debug)]
struct Sample {
    id: TrackId,
    last_arrival: Timestamp,
    intervals: IntervalHistory,
}

impl SampledTracks {
    #[inline]
    pub fn handle_records(&mut self, now: Timestamp, id: TrackId) {
        self.remove_silent_tracks(now);
        if let Some(sample) = self.0.iter_mut().find(|sample| sample.id == id) {
            if now >= sample.last_arrival + MIN_INTERVAL {
                sample.intervals.push_interval(now.duration_since(sample.last_arrival));
                sample.last_arrival = now;
            }
        } else if self.0.len() < MAX_SAMPLE_COUNT {
            self.0.push(Sample { id, last_arrival: now, intervals: IntervalHistory::default() });
        }
    }

    pub fn remove_track(&mut self, id: TrackId) {
        self.0.retain(|sample| sample.id != id);
    }

    /// Returns the intervals of the most frequent track that is still sending, or an empty history.
    pub fn copy_intervals(&mut self, now: Timestamp) -> IntervalHistory {
        self.remove_silent_tracks(now);
        let histories =
            self.0.iter().filter_map(|sample| Some((sample.intervals.get_timeout()?, &sample.intervals)));
        histories.min_by_key(|entry| entry.0).map(|entry| entry.1.clone()).unwrap_or_default()
    }

    #[inline]
    fn remove_silent_tracks(&mut self, now: Timestamp) {
        self.0.retain(|sample| now < sample.last_arrival + MAX_SAMPLE_INTERVAL);
    }
}
