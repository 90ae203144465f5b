//! What the slowest joins waited for, as their subscribers saw it.

use std::collections::BTreeMap;
use std::hash::BuildHasher;

use serde::{Deserialize, Serialize};
use trackmesh_trace::{Micros, Trace, to_milliseconds};

use super::join_waits::{HopWait, RelayWaits, SampledJoin, StageWaits, WaitTotals};
use crate::histogram::find_bucket;

const MAX_EXAMPLE_COUNT: usize = 5;
/// Joins whose times differ by less than about 19% share their sums.
const BUCKET_SHIFT: u32 = 3;
/// The joins of each bucket that are followed hop by hop.
const MAX_SAMPLE_COUNT: usize = 128;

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

impl JoinSample {
    /// Orders the joins at random, and alike on every host.
    fn compute_hash(&self) -> u64 {
        rustc_hash::FxBuildHasher.hash_one((self.requested_at, self.subscriber, self.publication))
    }

    fn to_sampled_join(self) -> SampledJoin {
        SampledJoin {
            subscriber: self.subscriber,
            publication: self.publication,
            times: self.requested_at..self.requested_at + self.stages.marker + self.stages.first_frame,
            newest_group_wait: self.stages.newest_group,
        }
    }
}

/// The joins of about the same black-screen time.
#[derive(Clone, Debug, Default, Deserialize, PartialEq, Serialize)]
struct JoinBucket {
    sums: JoinSums,
    /// Those with the lowest hashes, in ascending order of them.
    samples: Vec<JoinSample>,
}

impl JoinBucket {
    fn add_sample(&mut self, sample: JoinSample) {
        let hash = sample.compute_hash();
        if self.samples.get(MAX_SAMPLE_COUNT - 1).is_none_or(|last| hash < last.compute_hash()) {
            self.samples.truncate(MAX_SAMPLE_COUNT - 1);
            self.samples.insert(self.samples.partition_point(|other| other.compute_hash() < hash), sample);
        }
    }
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
    buckets: BTreeMap<u16, JoinBucket>,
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
    /// The mean join's time by the role of the relay and the stage, longest first. It is estimated from a sample.
    pub stages: Vec<StageWaits>,
    /// The relays that add most to the mean join.
    pub relays: Vec<RelayWaits>,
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
    /// Each stage of at least 1 ms, in order.
    pub stages: Vec<String>,
}

impl JoinBreakdown {
    pub fn record_join(&mut self, sample: JoinSample) {
        let sums = JoinSums { join_count: 1, cold_count: (!sample.is_cached).into(), stages: sample.stages };
        let bucket = self.buckets.entry(find_bucket(sample.stages.get_total()) >> BUCKET_SHIFT).or_default();
        bucket.sums.add(sums);
        bucket.add_sample(sample);
        self.add_example(sample);
    }

    pub fn merge(&mut self, other: Self) {
        for (index, JoinBucket { sums, samples }) in other.buckets {
            let bucket = self.buckets.entry(index).or_default();
            bucket.sums.add(sums);
            samples.into_iter().for_each(|sample| bucket.add_sample(sample));
        }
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

    pub fn iter_samples(&self) -> impl Iterator<Item = SampledJoin> {
        let samples = self.buckets.values().flat_map(|bucket| &bucket.samples).chain(&self.examples);
        samples.map(|sample| sample.to_sampled_join())
    }

    pub fn summarize(&self, trace: &Trace, divide_join: impl Fn(&SampledJoin) -> Vec<HopWait>) -> SlowJoins {
        let join_count = self.buckets.values().map(|bucket| bucket.sums.join_count).sum();
        let (mut slowest, mut totals) = (JoinSums::default(), WaitTotals::new(trace));
        for JoinBucket { sums, samples } in self.buckets.values().rev() {
            if 100 * slowest.join_count < join_count {
                slowest.add(*sums);
                let weight = sums.join_count as f64 / samples.len() as f64;
                samples
                    .iter()
                    .for_each(|sample| totals.add_join(divide_join(&sample.to_sampled_join()), weight));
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
                stages: divide_join(&sample.to_sampled_join())
                    .iter()
                    .filter_map(|wait| wait.describe(trace))
                    .collect(),
            }
        };
        SlowJoins {
            count: slowest.join_count,
            cold_count: slowest.cold_count,
            mean: slowest.stages.compute_means(slowest.join_count),
            stages: totals.list_stages(),
            relays: totals.list_relays(),
            examples: self.examples.iter().map(describe_join).collect(),
        }
    }
}
