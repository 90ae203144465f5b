//! A sample of a requester's tracks that is stratified by rate, so that idle tracks cannot hide busy ones (R9).

use super::{InboundTrack, Requester};
use crate::Rate;
use crate::context::Context;
use crate::store::{EntryId, Track};

/// Bounds the size of a sample, and so the work of its users.
const MAX_SAMPLED_TRACKS: usize = 2048;
/// The rates of one bucket differ by at most a factor of 4.
const RATE_STEPS_PER_BUCKET: u16 = 32;
/// Bucket 0 has the idle tracks.
pub(super) const BUCKET_COUNT: usize = 2 + (Rate::MAX.0 / RATE_STEPS_PER_BUCKET) as usize;

impl Requester {
    /// Moves `track` to the bucket of its rate, or to bucket 0 if it has had no record for one retention.
    pub fn update_rate_bucket(&mut self, context: &Context, track: &Track, entry: EntryId) {
        let is_idle = track
            .log
            .get_last_write()
            .map_or(!track.is_rate_reported(), |time| context.now > time + context.timers.retention);
        self.set_rate_bucket(entry, (!is_idle).then_some(track.rate));
    }

    /// `rate` is `None` for an idle track.
    pub(super) fn set_rate_bucket(&mut self, entry: EntryId, rate: Option<Rate>) {
        let bucket = rate.map_or(0, |rate| 1 + (rate.min(Rate::MAX).0 / RATE_STEPS_PER_BUCKET) as u8);
        let old_bucket = std::mem::replace(&mut self.tracks[entry].rate_bucket, bucket);
        self.bucket_counts[usize::from(old_bucket)] -= 1;
        self.bucket_counts[usize::from(bucket)] += 1;
    }

    /// Returns the bytes per second of all tracks, within a factor of 2.
    pub fn estimate_total_rate(&self) -> i64 {
        let middle_rates = (0..).map(|index| Rate(index * RATE_STEPS_PER_BUCKET + RATE_STEPS_PER_BUCKET / 2));
        let buckets = self.bucket_counts[1..].iter().zip(middle_rates);
        buckets.map(|(count, rate)| i64::from(*count) * rate.to_bytes_per_second()).sum()
    }

    /// Iterates over a sample of the tracks, each with the number of tracks that it stands for.
    pub fn iter_sampled_tracks(&self) -> impl Iterator<Item = (&InboundTrack, u32)> {
        let used_count = self.bucket_counts.iter().filter(|count| **count > 0).count();
        let quota = MAX_SAMPLED_TRACKS / if self.tracks.len() > MAX_SAMPLED_TRACKS { used_count } else { 1 };
        let strides = self.bucket_counts.map(|count| count.div_ceil(quota as u32));
        // For each bucket: the tracks that remain in the current stride, and that count at the selected track.
        let mut positions = [(0, 0); BUCKET_COUNT];
        // A constant offset would select the same kind of track from every match.
        let mut rng = fastrand::Rng::with_seed(0);
        self.tracks.iter().filter_map(move |inbound| {
            let bucket = usize::from(inbound.rate_bucket);
            let ((remaining_count, selected_count), stride) = (&mut positions[bucket], strides[bucket]);
            if *remaining_count == 0 {
                (*remaining_count, *selected_count) = (stride, rng.u32(..stride));
            }
            *remaining_count -= 1;
            (remaining_count == selected_count).then_some((inbound, stride))
        })
    }
}
