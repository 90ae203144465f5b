//! What the slowest joins waited for, as their subscribers saw it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use trackmesh_trace::{Micros, Trace, to_milliseconds};

use crate::histogram::find_bucket;

const MAX_EXAMPLE_COUNT: usize = 5;
/// Joins whose times differ by less than about 19% share their sums.
const BUCKET_SHIFT: u32 = 3;

/// The consecutive waits of one join, or their sums.
#[derive(Clone, Copy, Debug, Default, Deserialize, PartialEq, Serialize)]
pub(crate) struct JoinStages {
    pub marker: Micros,
    pub first_frame: Micros,
    pub newest_group: Micros,
    /// The least time that the links allow. It overlaps the waits.
    pub round_trip: Micros,
}

impl JoinStages {
    fn get_total(&self) -> Micros {
        self.marker + self.first_frame + self.newest_group
    }

    fn add(&mut self, other: Self) {
        self.marker += other.marker;
        self.first_frame += other.first_frame;
        self.newest_group += other.newest_group;
        self.round_trip += other.round_trip;
    }

    fn compute_means(self, join_count: u64) -> JoinWaits {
        let compute_mean = |sum| to_milliseconds(sum / join_count.max(1));
        JoinWaits {
            marker_ms: compute_mean(self.marker),
            first_frame_ms: compute_mean(self.first_frame),
            newest_group_ms: compute_mean(self.newest_group),
            round_trip_ms: compute_mean(self.round_trip),
        }
    }
}

#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Serialize)]
pub(crate) struct JoinSample {
    pub requested_at: Micros,
    pub subscriber: usize,
    pub publication: usize,
    pub is_cached: bool,
    pub stages: JoinStages,
}

#[derive(Clone, Copy, Debug, Default, Deserialize, PartialEq, Serialize)]
struct JoinSums {
    join_count: u64,
    cold_count: u64,
    stages: JoinStages,
}

impl JoinSums {
    fn add(&mut self, other: Self) {
        self.join_count += other.join_count;
        self.cold_count += other.cold_count;
        self.stages.add(other.stages);
    }
}

#[derive(Clone, Debug, Default, Deserialize, PartialEq, Serialize)]
pub(crate) struct JoinBreakdown {
    /// In ascending order of black-screen time.
    buckets: BTreeMap<u16, JoinSums>,
    /// The joins that exceed their round trip by most, in descending order.
    examples: Vec<JoinSample>,
}

/// Waits in milliseconds. The first three add up to the black-screen time.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct JoinWaits {
    /// From the edit to its marker: the subscriber and its own relay.
    pub marker_ms: f64,
    /// From there to the track's first frame: the path to a relay that has it.
    pub first_frame_ms: f64,
    /// From there to the start of the newest group, if the first frame was older: the lag of the live stream.
    pub newest_group_ms: f64,
    pub round_trip_ms: f64,
}

/// The slowest 1% of the joins, and any that took nearly as long as one of them.
#[derive(Clone, Debug, Serialize)]
pub struct SlowJoins {
    pub count: u64,
    pub cold_count: u64,
    pub mean: JoinWaits,
    pub examples: Vec<SlowJoin>,
}

#[derive(Clone, Debug, Serialize)]
pub struct SlowJoin {
    pub at_ms: f64,
    pub subscriber: String,
    pub relay: String,
    pub origin: String,
    pub track: String,
    pub is_cached: bool,
    #[serde(flatten)]
    pub waits: JoinWaits,
}

impl JoinBreakdown {
    pub fn record_join(&mut self, sample: JoinSample) {
        let sums = JoinSums { join_count: 1, cold_count: (!sample.is_cached).into(), stages: sample.stages };
        self.buckets.entry(find_bucket(sample.stages.get_total()) >> BUCKET_SHIFT).or_default().add(sums);
        self.add_example(sample);
    }

    pub fn merge(&mut self, other: Self) {
        other
            .buckets
            .into_iter()
            .for_each(|(bucket, sums)| self.buckets.entry(bucket).or_default().add(sums));
        other.examples.into_iter().for_each(|sample| self.add_example(sample));
    }

    fn add_example(&mut self, sample: JoinSample) {
        let get_rank = |JoinSample { stages, requested_at, subscriber, publication, .. }: JoinSample| {
            (stages.get_total().saturating_sub(stages.round_trip), requested_at, subscriber, publication)
        };
        let index = self.examples.partition_point(|other| get_rank(*other) > get_rank(sample));
        if index < MAX_EXAMPLE_COUNT {
            self.examples.truncate(MAX_EXAMPLE_COUNT - 1);
            self.examples.insert(index, sample);
        }
    }

    pub fn summarize(&self, trace: &Trace) -> SlowJoins {
        let (join_count, mut slowest) =
            (self.buckets.values().map(|sums| sums.join_count).sum(), JoinSums::default());
        for sums in self.buckets.values().rev() {
            if 100 * slowest.join_count < join_count {
                slowest.add(*sums);
            }
        }
        let describe_join = |sample: &JoinSample| {
            let (subscriber, publication) =
                (&trace.subscribers[sample.subscriber], &trace.publications[sample.publication]);
            SlowJoin {
                at_ms: to_milliseconds(sample.requested_at),
                subscriber: subscriber.id.clone(),
                relay: trace.relays[subscriber.relays[0]].id.clone(),
                origin: trace.relays[trace.publishers[publication.publisher].relays[0]].id.clone(),
                track: publication.track.to_string(),
                is_cached: sample.is_cached,
                waits: sample.stages.compute_means(1),
            }
        };
        SlowJoins {
            count: slowest.join_count,
            cold_count: slowest.cold_count,
            mean: slowest.stages.compute_means(slowest.join_count),
            examples: self.examples.iter().map(describe_join).collect(),
        }
    }
}
