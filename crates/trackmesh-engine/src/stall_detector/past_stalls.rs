//! The stalls that have ended, which a subscriber asks for after a break (D10).

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use super::continuous_tracks::TrackActivity;
use super::intervals::MIN_STALL_TIMEOUT;
use crate::store::Track;
use crate::wire::PastStall;
use crate::{Seq, Timestamp};

/// Every silence that a live switch would replace is listed, because its origin may have been paused.
pub const MIN_PAST_STALL: Duration = MIN_STALL_TIMEOUT;
/// Bounds the stalls of all sources of one endpoint.
const MAX_PAST_STALLS: usize = 4096;
/// Bounds one `HISTORY`.
const MAX_LISTED_STALLS: usize = 16;

/// By source id, and in the order of their ends.
#[derive(Debug, Default)]
pub struct PastStalls(VecDeque<(u64, Range<Timestamp>)>);

impl PastStalls {
    pub(super) fn push_stall(&mut self, source_id: u64, period: Range<Timestamp>) {
        if period.end >= period.start + MIN_PAST_STALL {
            self.0.drain(..usize::from(self.0.len() == MAX_PAST_STALLS));
            self.0.push_back((source_id, period));
        }
    }

    /// Lists the stalls that have ended within `age`, and that a cached record of `track` follows. A continuous track
    /// also stalls on its own.
    pub fn list_stalls(&self, now: Timestamp, track: &Track, age: Duration) -> Vec<PastStall> {
        let time = now.saturating_sub(age);
        let entries = self.0.range(self.0.partition_point(|entry| entry.1.end <= time)..);
        let mut stalls = Vec::from_iter(
            entries
                .filter(|entry| entry.0 == track.metadata.source.id)
                .filter_map(|(_, period)| Some((find_next_seq(track, period)?, period.clone()))),
        );
        if track.metadata.is_continuous {
            let outages = list_outages(track);
            stalls.retain(|stall| outages.iter().all(|outage| outage.0 != stall.0));
            stalls.extend(outages.into_iter().filter(|outage| outage.1.end > time));
            stalls.sort_by_key(|stall| stall.0);
        }
        let stalls = stalls.into_iter().take(MAX_LISTED_STALLS).map(|(next_seq, period)| {
            let [start_age, end_age] = [period.start, period.end].map(|time| now.duration_since(time));
            PastStall { next_seq, start_age, end_age }
        });
        stalls.collect()
    }
}

/// Returns the first record of `track` after the stall in `period`, unless it is the track's first.
fn find_next_seq(track: &Track, period: &Range<Timestamp>) -> Option<Seq> {
    // Arrival times are rounded.
    let margin = MIN_PAST_STALL / 4;
    let mut next_seq = track.log.find_first_written(period.start + margin)?;
    while track.log.get(next_seq)?.get_arrival() < period.start + margin {
        next_seq += 1;
    }
    // A record within `period` shows that another publisher has chosen the same source id.
    (next_seq > Seq::ZERO && track.log.get(next_seq)?.get_arrival() + margin >= period.end)
        .then_some(next_seq)
}

/// Lists the cached records of the continuous `track` that were overdue, each with the time since its predecessor.
fn list_outages(track: &Track) -> Vec<(Seq, Range<Timestamp>)> {
    let mut outages = Vec::new();
    let mut previous: Option<(Seq, TrackActivity)> = None;
    for segment in track.log.iter_segments() {
        for (seq, arrival) in segment.iter_arrivals() {
            let Some((next_seq, activity)) = previous.as_mut().filter(|previous| previous.0 == seq) else {
                previous = Some((seq + 1, TrackActivity::new(arrival)));
                continue;
            };
            *next_seq += 1;
            let period = activity.last_arrival..arrival;
            if activity.handle_arrival(arrival) == Some(true) && period.end >= period.start + MIN_PAST_STALL {
                outages.push((seq, period));
            }
        }
    }
    outages
}
