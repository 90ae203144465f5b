//! Mergeable histograms of durations.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};
use trackmesh_trace::{Micros, to_milliseconds};

/// 32 buckets for each power of two: a percentile is at most 3.2% too high, and never too low.
const PRECISION_BITS: u32 = 5;

/// Stores only non-empty buckets, because each subscriber has one histogram for each second.
#[derive(Clone, Debug, Default, Deserialize, PartialEq, Serialize)]
pub(crate) struct Histogram {
    counts: BTreeMap<u16, u64>,
    max: Micros,
}

impl Histogram {
    pub fn record(&mut self, sample: Micros) {
        *self.counts.entry(find_bucket(sample)).or_default() += 1;
        self.max = self.max.max(sample);
    }

    pub fn get_max(&self) -> Micros {
        self.max
    }

    pub fn merge(&mut self, other: Self) {
        for (bucket, count) in other.counts {
            *self.counts.entry(bucket).or_default() += count;
        }
        self.max = self.max.max(other.max);
    }

    pub fn summarize(&self) -> Distribution {
        let count: u64 = self.counts.values().sum();
        let [p50, p99] =
            [50, 99].map(|percent| to_milliseconds(self.get_sample_bound((count * percent).div_ceil(100))));
        Distribution { count, p50, p99, max: to_milliseconds(self.max) }
    }

    /// Returns an upper bound of the sample with `rank`, counted from 1 in ascending order.
    fn get_sample_bound(&self, rank: u64) -> Micros {
        let mut cumulative_count = 0;
        for (&bucket, count) in &self.counts {
            cumulative_count += count;
            if cumulative_count >= rank {
                let shift = (bucket >> PRECISION_BITS).saturating_sub(1);
                let mantissa = u64::from(bucket - (shift << PRECISION_BITS));
                return (mantissa + 1).unbounded_shl(shift.into()).wrapping_sub(1).min(self.max);
            }
        }
        self.max
    }
}

/// Has a counter for each bucket up to the highest, so that a sample needs no search.
#[derive(Default)]
pub(crate) struct DenseHistogram {
    counts: Vec<u64>,
    max: Micros,
}

impl DenseHistogram {
    #[inline]
    pub fn record(&mut self, sample: Micros) {
        let bucket = usize::from(find_bucket(sample));
        if bucket >= self.counts.len() {
            self.counts.resize(bucket + 1, 0);
        }
        self.counts[bucket] += 1;
        self.max = self.max.max(sample);
    }
}

impl From<DenseHistogram> for Histogram {
    fn from(DenseHistogram { counts, max }: DenseHistogram) -> Self {
        Self { counts: (0..).zip(counts).filter(|(_, count)| *count > 0).collect(), max }
    }
}

#[inline]
pub(crate) fn find_bucket(sample: Micros) -> u16 {
    let shift = (sample | 1).ilog2().saturating_sub(PRECISION_BITS);
    (shift << PRECISION_BITS) as u16 + (sample >> shift) as u16
}

/// Durations in milliseconds. Percentiles are by nearest rank, and 0 without samples.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Distribution {
    pub count: u64,
    pub p50: f64,
    pub p99: f64,
    pub max: f64,
}

impl fmt::Display for Distribution {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { count, p50, p99, max } = self;
        write!(formatter, "p50 {p50:7.2} ms   p99 {p99:7.2} ms   max {max:7.2} ms   ({count} samples)")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bounds_each_sample_from_above_within_precision() {
        for sample in (0..5_000).chain((12..63).map(|exponent| (1 << exponent) + exponent)) {
            let mut histogram = Histogram::default();
            histogram.record(sample);
            histogram.record(Micros::MAX);
            let bound = histogram.get_sample_bound(1);
            assert!((sample..=sample + sample / 32).contains(&bound), "sample {sample}, bound {bound}");
            assert_eq!(histogram.get_sample_bound(2), Micros::MAX);
        }
    }
}
