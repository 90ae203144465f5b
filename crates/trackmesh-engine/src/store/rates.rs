//! The rate of each track: its origin measures it, and other relays are told (R9).

use super::{TrackId, TrackStore};
use crate::Timestamp;
use crate::rate::{Rate, RateSource};

/// The rate of a track that has been idle for this long only decays, and is measured once in this time.
const IDLE_INTERVAL_SECONDS: u64 = 16;

impl TrackStore {
    /// Follows the sweep of track `id`.
    pub(super) fn refresh_rate(&mut self, now: Timestamp, id: TrackId) {
        let idle_seconds = self[id].log.get_last_write().map_or(0, |time| now.duration_since(time).as_secs());
        if idle_seconds < IDLE_INTERVAL_SECONDS || idle_seconds.is_multiple_of(IDLE_INTERVAL_SECONDS) {
            self.measure_rate(now, id);
        }
    }

    fn measure_rate(&mut self, now: Timestamp, id: TrackId) {
        let track = &mut self.tracks[id.index()];
        if track.rate_source != RateSource::Upstream {
            let rate = track.rate.update(track.log.measure_arrivals(now));
            track.has_new_rate |=
                std::mem::replace(&mut track.rate, rate) != rate && track.is_rate_reported();
        }
    }

    /// Follows a chunk from a publisher.
    #[inline]
    pub fn measure_published_rate(&mut self, now: Timestamp, id: TrackId) {
        // A new track can overload a path before the first sweep.
        if self[id].rate == Rate::default() {
            self.measure_rate(now, id);
        }
        let track = &mut self.tracks[id.index()];
        if track.rate_source == RateSource::Upstream
            || (!track.is_rate_reported() && track.rate >= Rate::MIN_REPORTED)
        {
            (track.rate_source, track.has_new_rate) = (RateSource::Publisher, true);
        }
    }

    pub fn set_upstream_rate(&mut self, id: TrackId, rate: Rate) {
        let track = &mut self.tracks[id.index()];
        track.has_new_rate |= track.rate != rate || !track.is_rate_reported();
        (track.rate, track.rate_source) = (rate, RateSource::Upstream);
    }

    /// Follows a record that has been passed to every cursor.
    #[inline]
    pub fn clear_new_rate(&mut self, id: TrackId) {
        self.tracks[id.index()].has_new_rate = false;
    }
}
