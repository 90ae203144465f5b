//! What the driver's threads count between two reports.

const BUCKET_MICROS: u64 = 250;
const BUCKET_COUNT: usize = 20_000;

/// Durations up to 5 s. Longer ones count as 5 s.
pub struct Histogram(Box<[u64]>);

impl Default for Histogram {
    fn default() -> Self {
        Self(vec![0; BUCKET_COUNT].into())
    }
}

impl Histogram {
    pub fn add_samples(&mut self, micros: u64, count: u64) {
        self.0[((micros / BUCKET_MICROS) as usize).min(BUCKET_COUNT - 1)] += count;
    }

    /// Returns the upper bound of the percentile's bucket, or 0 without a sample.
    pub fn get_percentile_ms(&self, percent: u64) -> f64 {
        let (total, mut sum) = (self.0.iter().sum::<u64>(), 0);
        let index = self.0.iter().position(|count| {
            sum += count;
            sum > 0 && sum * 100 >= total * percent
        });
        index.map_or(0.0, |index| ((index as u64 + 1) * BUCKET_MICROS) as f64 / 1000.0)
    }

    fn merge(&mut self, other: &Self) {
        self.0.iter_mut().zip(&other.0).for_each(|(count, other_count)| *count += other_count);
    }
}

/// What a viewer notices of an overload, besides delay.
#[derive(Clone, Copy, Default)]
pub struct Failures {
    pub gap_count: u64,
    /// Tracks that have been silent for 3 s with a frame due and no notice, and joins that were not announced in that time.
    pub late_notice_count: u64,
    /// Those of covered tracks, whose publishers are all live.
    pub withdrawal_count: u64,
}

impl Failures {
    pub fn merge(&mut self, other: Self) {
        self.gap_count += other.gap_count;
        self.late_notice_count += other.late_notice_count;
        self.withdrawal_count += other.withdrawal_count;
    }
}

#[derive(Default)]
pub struct Statistics {
    pub black_screen: Histogram,
    pub delivery: Histogram,
    /// The durations of the threads' loop iterations, weighted by duration: the driver's share of each delay.
    pub driver_lag: Histogram,
    pub published_frame_count: u64,
    pub frame_count: u64,
    /// Those of `frame_count` whose track an edit had already removed.
    pub removed_frame_count: u64,
    pub byte_count: u64,
    pub edit_count: u64,
    pub join_count: u64,
    /// Gaps, joins at a group that had closed a second before, and tracks that are over 2 s behind.
    pub overload_count: u64,
    pub failures: Failures,
    /// The first wrong record or message. No load excuses it.
    pub violation: Option<String>,
    /// Why the hub closed a session.
    pub close_reason: Option<String>,
}

impl Statistics {
    pub fn merge(&mut self, other: Self) {
        self.black_screen.merge(&other.black_screen);
        self.delivery.merge(&other.delivery);
        self.driver_lag.merge(&other.driver_lag);
        self.published_frame_count += other.published_frame_count;
        self.frame_count += other.frame_count;
        self.removed_frame_count += other.removed_frame_count;
        self.byte_count += other.byte_count;
        self.edit_count += other.edit_count;
        self.join_count += other.join_count;
        self.overload_count += other.overload_count;
        self.failures.merge(other.failures);
        self.violation = self.violation.take().or(other.violation);
        self.close_reason = self.close_reason.take().or(other.close_reason);
    }
}
