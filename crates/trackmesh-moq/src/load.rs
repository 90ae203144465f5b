//! Measures each worker's load. Admits viewers as fast as its spare CPU allows, and closes those that it cannot serve.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::task::yield_now;
use tokio::time::timeout;

use crate::join_meter::JoinMeter;
use crate::refusal::Refusal;

pub(crate) const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
/// It spans a usual keyframe interval.
const SAMPLE_COUNT: usize = 20;
/// The newest samples, which show a rising load.
const RECENT_SAMPLE_COUNT: usize = 4;
/// A viewer has begun to play, and so to cause load, this many samples after its admission.
const JOIN_SAMPLE_COUNT: usize = 5;
/// No viewer is admitted above this share of busy time. The rest absorbs keyframes and refused handshakes.
const TARGET_UTILIZATION: f64 = 0.8;
/// Viewers that fall behind are closed once every sample is above this share.
const OVERLOAD_UTILIZATION: f64 = 0.97;
/// Admissions in one interval on an idle worker whose viewers' cost is unknown. At 3 Mbit/s they use 2% of it.
const MIN_ADMISSION_RATE: f64 = 10.0;
/// The same if viewers are known to be cheap. Their handshakes then take most of the interval.
const MAX_ADMISSION_RATE: f64 = 250.0;
/// Handshakes in one interval beyond the admissions, about a tenth of it. They let encoders in, and give refusals a code.
const EXTRA_HANDSHAKE_COUNT: usize = 8;
/// The usual CPU time of a write to a viewer, and of each of its bytes. The time of joins is an estimate, so these bound
/// the share of the busy time that may be attributed to them.
const WRITE_NANOSECONDS: u64 = 25_000;
const BYTE_NANOSECONDS: u64 = 4;
/// A worker admits and keeps this many viewers at any load, of which they cannot be the cause.
const MIN_VIEWERS: usize = 16;
/// Viewers keep up while they get this share of their tracks.
const MIN_DELIVERED_SHARE: f64 = 0.98;
/// The viewers that an overload leaves need this share of what the worker has delivered.
const KEPT_SHARE: f64 = 0.9;
/// The share of viewers that an overload closes if their delivery is unknown, and the most.
const DEFAULT_CLOSED_SHARE: f64 = 0.2;
const MAX_CLOSED_SHARE: f64 = 0.5;
/// How long a viewer waits for admission after its handshake.
const ADMISSION_TIMEOUT: Duration = Duration::from_secs(3);

/// The load of one worker.
pub(crate) struct Load {
    pub traffic: Arc<Traffic>,
    pub join_meter: JoinMeter,
    admissions: Semaphore,
    handshakes: Semaphore,
    /// Held by the connection that is next for `handshakes`.
    handshake_turn: tokio::sync::Mutex<()>,
    /// Viewers that wait for `admissions`.
    waiting_count: AtomicUsize,
    samples: Mutex<Samples>,
}

/// What the moq-lite viewers of one worker have been due, and have been sent.
#[derive(Default)]
pub(crate) struct Traffic {
    offered_bytes: AtomicU64,
    delivered_bytes: AtomicU64,
    /// The usual CPU time of the writes to all viewers.
    write_nanoseconds: AtomicU64,
    skipped_group_count: AtomicU64,
}

impl Traffic {
    pub(crate) fn record_offer(&self, byte_count: usize) {
        self.offered_bytes.fetch_add(byte_count as u64, Relaxed);
    }

    pub(crate) fn record_write(&self, byte_count: usize) {
        self.write_nanoseconds.fetch_add(WRITE_NANOSECONDS + BYTE_NANOSECONDS * byte_count as u64, Relaxed);
    }

    pub(crate) fn record_delivery(&self, byte_count: u64) {
        self.delivered_bytes.fetch_add(byte_count, Relaxed);
    }

    pub(crate) fn record_skipped_group(&self) {
        self.skipped_group_count.fetch_add(1, Relaxed);
    }

    pub(crate) fn count_skipped_groups(&self) -> u64 {
        self.skipped_group_count.load(Relaxed)
    }
}

#[derive(Clone, Copy, Default)]
struct Sample {
    /// The share of time in which the worker was busy or waiting for a core.
    busy_share: f64,
    /// The same without joins.
    utilization: f64,
    viewer_count: usize,
    offered_bytes: u64,
    delivered_bytes: u64,
}

/// The newest first.
#[derive(Default)]
struct Samples {
    samples: VecDeque<Sample>,
    /// How many of the newest are saturated, and follow the last closing of viewers.
    overload_count: usize,
}

impl Samples {
    fn push_sample(&mut self, sample: Sample) {
        self.samples.truncate(SAMPLE_COUNT - 1);
        self.samples.push_front(sample);
        let recent = self.samples.iter().take(RECENT_SAMPLE_COUNT);
        let is_saturated = recent.map(|sample| sample.busy_share).sum::<f64>()
            > OVERLOAD_UTILIZATION * RECENT_SAMPLE_COUNT as f64
            && self.get_utilization() > TARGET_UTILIZATION;
        self.overload_count = if is_saturated { self.overload_count + 1 } else { 0 };
    }

    fn get_mean_utilization(&self, count: usize) -> f64 {
        let samples = self.samples.iter().take(count);
        samples.clone().map(|sample| sample.utilization).sum::<f64>() / samples.len().max(1) as f64
    }

    /// Returns the mean, or the recent one if the load is rising.
    fn get_utilization(&self) -> f64 {
        self.get_mean_utilization(SAMPLE_COUNT).max(self.get_mean_utilization(RECENT_SAMPLE_COUNT))
    }

    /// Returns how many more viewers like the present ones fit. All load is charged to those that have begun to play.
    fn estimate_spare_viewers(&self) -> f64 {
        let samples = self.samples.iter().skip(JOIN_SAMPLE_COUNT).take(RECENT_SAMPLE_COUNT);
        let playing_count = samples.map(|sample| sample.viewer_count).sum::<usize>() / RECENT_SAMPLE_COUNT;
        let capacity = playing_count as f64 * TARGET_UTILIZATION / self.get_utilization().max(1e-3);
        (capacity - self.samples.front().map_or(0, |sample| sample.viewer_count) as f64).max(0.0)
    }

    fn count_admissions(&self) -> usize {
        let spare_share = (TARGET_UTILIZATION - self.get_utilization()).max(0.0) / TARGET_UTILIZATION;
        let estimate = self.estimate_spare_viewers().min(spare_share.sqrt() * MAX_ADMISSION_RATE);
        estimate.max(spare_share * MIN_ADMISSION_RATE) as usize
    }

    /// Returns how many viewers to close. A saturated worker whose viewers keep up, or are catching up, closes none.
    fn take_excess_count(&mut self) -> usize {
        if self.overload_count < SAMPLE_COUNT {
            return 0;
        }
        let sum_bytes =
            |get: fn(&Sample) -> u64| self.samples.iter().take(SAMPLE_COUNT).map(get).sum::<u64>() as f64;
        let delivered_share =
            sum_bytes(|sample| sample.delivered_bytes) / sum_bytes(|sample| sample.offered_bytes);
        let closed_share = match delivered_share {
            share if !share.is_finite() => DEFAULT_CLOSED_SHARE,
            share if share >= MIN_DELIVERED_SHARE => return 0,
            share => (1.0 - KEPT_SHARE * share).min(MAX_CLOSED_SHARE),
        };
        self.overload_count = 0;
        let viewer_count = self.samples[0].viewer_count;
        ((viewer_count as f64 * closed_share) as usize).min(viewer_count.saturating_sub(MIN_VIEWERS))
    }
}

impl Default for Load {
    fn default() -> Self {
        let (traffic, handshake_turn, waiting_count, join_meter, samples) = Default::default();
        let [admissions, handshakes] = [0, EXTRA_HANDSHAKE_COUNT].map(Semaphore::new);
        Self { traffic, admissions, handshakes, handshake_turn, waiting_count, join_meter, samples }
    }
}

impl Load {
    pub(crate) fn get_utilization(&self) -> f64 {
        self.samples.lock().get_utilization()
    }

    /// Returns 0 if viewers are refused. The estimate is low while there are few.
    pub(crate) fn estimate_spare_viewers(&self) -> usize {
        let samples = self.samples.lock();
        let guaranteed_count =
            MIN_VIEWERS.saturating_sub(samples.samples.front().map_or(0, |sample| sample.viewer_count));
        match samples.count_admissions() {
            0 => guaranteed_count,
            count => count.max(guaranteed_count).max(samples.estimate_spare_viewers() as usize),
        }
    }

    /// Waits until there is CPU for another handshake.
    pub(crate) async fn admit_handshake(&self) {
        let _turn = self.handshake_turn.lock().await;
        self.handshakes.acquire().await.expect("the semaphore is never closed").forget();
        // The viewers that are playing run between any two handshakes.
        yield_now().await;
    }

    /// `viewer_count` is the number of the worker's viewers.
    pub(crate) async fn admit_viewer(&self, viewer_count: usize) -> Result<(), Refusal> {
        if viewer_count >= MIN_VIEWERS {
            let _waiter = Waiter::new(&self.waiting_count);
            let Ok(Ok(permit)) = timeout(ADMISSION_TIMEOUT, self.admissions.acquire()).await else {
                return Err(Refusal::Overloaded);
            };
            permit.forget();
        }
        Ok(())
    }

    /// Replaces the permits of the previous interval. Returns how many viewers to close.
    pub(crate) fn apply_sample(&self, busy_share: f64, utilization: f64, viewer_count: usize) -> usize {
        let [offered_bytes, delivered_bytes] =
            [&self.traffic.offered_bytes, &self.traffic.delivered_bytes].map(|count| count.swap(0, Relaxed));
        let write_duration = Duration::from_nanos(self.traffic.write_nanoseconds.swap(0, Relaxed));
        let utilization = utilization.max(busy_share.min(write_duration.div_duration_f64(SAMPLE_INTERVAL)));
        let mut samples = self.samples.lock();
        samples.push_sample(Sample { busy_share, utilization, viewer_count, offered_bytes, delivered_bytes });
        let admission_count = samples.count_admissions();
        let handshake_count =
            admission_count.saturating_sub(self.waiting_count.load(Relaxed)) + EXTRA_HANDSHAKE_COUNT;
        for (permits, count) in [(&self.admissions, admission_count), (&self.handshakes, handshake_count)] {
            permits.forget_permits(usize::MAX);
            permits.add_permits(count);
        }
        samples.take_excess_count()
    }
}

/// Is counted for as long as it exists.
struct Waiter<'a>(&'a AtomicUsize);

impl<'a> Waiter<'a> {
    fn new(count: &'a AtomicUsize) -> Self {
        count.fetch_add(1, Relaxed);
        Self(count)
    }
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The share of an interval that a join takes, beyond its handshake.
    const JOIN_COST: f64 = 0.002;

    struct Outcome {
        viewer_count: usize,
        closed_count: usize,
        utilization: f64,
    }

    /// Offers viewers without limit to one worker. Each begins to cost `viewer_cost` 300 ms after its admission.
    fn simulate_load(viewer_count: usize, viewer_cost: f64, duration: Duration) -> Outcome {
        let (mut samples, mut closed_count) = (Samples::default(), 0);
        let mut counts = VecDeque::from([viewer_count; 4]);
        for _ in 0..duration.div_duration_f64(SAMPLE_INTERVAL) as usize {
            let (viewer_count, join_count) = (counts[0], counts[0].saturating_sub(counts[1]));
            let demand = counts[3].min(viewer_count) as f64 * viewer_cost + join_count as f64 * JOIN_COST;
            let utilization = demand.min(1.0);
            let [offered_bytes, delivered_bytes] = [demand, utilization].map(|share| (share * 1e9) as u64);
            samples.push_sample(Sample {
                busy_share: utilization,
                utilization,
                viewer_count,
                offered_bytes,
                delivered_bytes,
            });
            let excess_count = samples.take_excess_count();
            closed_count += excess_count;
            counts.push_front(viewer_count + samples.count_admissions() - excess_count);
        }
        Outcome { viewer_count: counts[0], closed_count, utilization: samples.get_utilization() }
    }

    #[test]
    fn approaches_the_target_without_closing_a_viewer() {
        for viewer_cost in [0.0001, 0.001, 0.0025, 0.01] {
            let Outcome { closed_count, utilization, .. } =
                simulate_load(0, viewer_cost, Duration::from_secs(30));
            assert!(
                closed_count == 0 && (0.75..0.85).contains(&utilization),
                "{closed_count}, {utilization}"
            );
        }
    }

    #[test]
    fn admits_a_storm_of_cheap_viewers() {
        let Outcome { viewer_count, .. } = simulate_load(0, 0.0001, Duration::from_secs(5));
        assert!(viewer_count >= 2500, "{viewer_count}");
    }

    #[test]
    fn closes_only_the_excess_of_viewers_that_were_admitted_while_idle() {
        for initial_count in [450, 700, 1200] {
            let Outcome { closed_count, utilization, .. } =
                simulate_load(initial_count, 0.0025, Duration::from_secs(6));
            let kept_count = initial_count - closed_count;
            assert!((340..=400).contains(&kept_count), "{kept_count} of {initial_count}, {utilization}");
        }
    }

    #[test]
    fn closes_no_viewer_while_all_keep_up() {
        let mut samples = Samples::default();
        for _ in 0..2 * SAMPLE_COUNT {
            samples.push_sample(Sample {
                busy_share: 1.0,
                utilization: 1.0,
                viewer_count: 500,
                offered_bytes: 9,
                delivered_bytes: 9,
            });
            assert_eq!((samples.take_excess_count(), samples.count_admissions()), (0, 0));
        }
    }

    #[test]
    fn attributes_the_usual_time_of_writes_to_viewers_during_joins() {
        for (byte_count, busy_share, expected) in [(0, 1.0, 0.25), (6250, 1.0, 0.5), (6250, 0.125, 0.125)] {
            let load = Load::default();
            (0..1000).for_each(|_| load.traffic.record_write(byte_count));
            load.apply_sample(busy_share, 0.0, 100);
            assert_eq!(load.get_utilization(), expected, "{byte_count} bytes, busy share {busy_share}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn refuses_a_viewer_without_spare_capacity() {
        assert!(Load::default().admit_viewer(MIN_VIEWERS - 1).await.is_ok());
        assert!(matches!(Load::default().admit_viewer(MIN_VIEWERS).await, Err(Refusal::Overloaded)));
    }
}
