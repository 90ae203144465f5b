//! Admits viewers only as fast as spare CPU allows, and finds an overload that admitted ones have caused.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};
use trackmesh_transport::read_cpu_limit;

use crate::context::Context;
use crate::refusal::Refusal;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// It spans a usual keyframe interval.
const SAMPLE_COUNT: usize = 8;
/// No viewer is admitted above this share of busy time. The rest absorbs keyframes and refused handshakes.
const TARGET_UTILIZATION: f64 = 0.8;
/// Viewers are closed once every sample is above this share.
const OVERLOAD_UTILIZATION: f64 = 0.97;
/// Admissions in one interval for each spare core. At 3 Mbit/s they use about a quarter of it.
const ADMISSIONS_PER_CORE: f64 = 50.0;
/// This many viewers are admitted and kept at any load, of which they cannot be the cause.
const MIN_VIEWERS: usize = 16;
/// An overload closes one viewer in this many.
const SHEDDING_DIVISOR: usize = 5;
/// How long a viewer waits for admission before it is refused.
const ADMISSION_TIMEOUT: Duration = Duration::from_secs(3);

pub(crate) struct Load {
    admissions: Semaphore,
    samples: Mutex<Samples>,
}

/// The recent shares of time in which the runtime's threads were busy or waiting for a core.
#[derive(Default)]
struct Samples(VecDeque<f64>);

impl Samples {
    fn push_sample(&mut self, utilization: f64) {
        self.0.truncate(SAMPLE_COUNT - 1);
        self.0.push_front(utilization);
    }

    /// Returns the mean, or the last sample if the load is rising.
    fn get_utilization(&self) -> f64 {
        self.0.front().map_or(0.0, |last| last.max(self.0.iter().sum::<f64>() / self.0.len() as f64))
    }

    fn count_admissions(&self, core_count: f64) -> usize {
        ((TARGET_UTILIZATION - self.get_utilization()) * core_count * ADMISSIONS_PER_CORE) as usize
    }

    /// Returns how many of `viewer_count` to close. Samples from before that cannot cause it again.
    fn take_excess_count(&mut self, viewer_count: usize) -> usize {
        if self.0.iter().filter(|sample| **sample > OVERLOAD_UTILIZATION).count() < SAMPLE_COUNT {
            return 0;
        }
        self.0.truncate(1);
        (viewer_count / SHEDDING_DIVISOR).min(viewer_count.saturating_sub(MIN_VIEWERS))
    }
}

impl Default for Load {
    fn default() -> Self {
        Self { admissions: Semaphore::new(0), samples: Mutex::default() }
    }
}

impl Load {
    pub(crate) fn get_utilization(&self) -> f64 {
        self.samples.lock().get_utilization()
    }

    /// `viewer_count` is the number of admitted viewers.
    pub(crate) async fn admit_viewer(&self, viewer_count: usize) -> Result<(), Refusal> {
        if viewer_count >= MIN_VIEWERS {
            let Ok(Ok(permit)) = timeout(ADMISSION_TIMEOUT, self.admissions.acquire()).await else {
                return Err(Refusal::Overloaded);
            };
            permit.forget();
        }
        Ok(())
    }
}

pub(crate) async fn follow_load(context: Arc<Context>) {
    let (Context { load, sessions, .. }, metrics) = (&*context, Handle::current().metrics());
    let worker_count = metrics.num_workers();
    // A quota of 1.5 cores has two threads, and throttles them once they are 75% busy.
    let core_count = read_cpu_limit().min(worker_count as f64);
    let read_clocks = || {
        (
            Instant::now(),
            (0..worker_count).map(|index| metrics.worker_total_busy_duration(index)).sum::<Duration>(),
            context.egress.get_busy_duration(),
        )
    };
    loop {
        load.admissions.forget_permits(usize::MAX);
        load.admissions.add_permits(load.samples.lock().count_admissions(core_count));
        let (start_time, start_busy_time, start_egress_time) = read_clocks();
        sleep(SAMPLE_INTERVAL).await;
        let (end_time, end_busy_time, end_egress_time) = read_clocks();
        let mut samples = load.samples.lock();
        let busy_core_count = (end_busy_time - start_busy_time).div_duration_f64(end_time - start_time);
        let egress_share = (end_egress_time - start_egress_time).div_duration_f64(end_time - start_time);
        samples.push_sample((busy_core_count / core_count).max(egress_share.min(1.0)));
        sessions.close_newest_viewers(samples.take_excess_count(sessions.count_viewers()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Offers viewers without limit to 2 cores for 30 s. Returns how many are closed, and the last utilization.
    fn simulate_load(mut viewer_count: usize, cores_per_viewer: f64) -> (usize, f64) {
        let (mut samples, mut closed_count) = (Samples::default(), 0);
        for _ in 0..120 {
            samples.push_sample((viewer_count as f64 * cores_per_viewer / 2.0).min(1.0));
            let excess_count = samples.take_excess_count(viewer_count);
            closed_count += excess_count;
            viewer_count = viewer_count + samples.count_admissions(2.0) - excess_count;
        }
        (closed_count, samples.get_utilization())
    }

    #[test]
    fn approaches_the_target_without_closing_a_viewer() {
        for cores_per_viewer in [0.001, 0.005, 0.02] {
            let (closed_count, utilization) = simulate_load(0, cores_per_viewer);
            assert!(
                closed_count == 0 && (0.75..0.85).contains(&utilization),
                "{closed_count}, {utilization}"
            );
        }
    }

    #[test]
    fn closes_viewers_that_were_admitted_while_idle() {
        let (closed_count, utilization) = simulate_load(800, 0.005);
        assert!((400..500).contains(&closed_count) && utilization < OVERLOAD_UTILIZATION, "{closed_count}");
    }

    #[tokio::test(start_paused = true)]
    async fn refuses_a_viewer_without_spare_capacity() {
        assert!(Load::default().admit_viewer(MIN_VIEWERS - 1).await.is_ok());
        assert!(matches!(Load::default().admit_viewer(MIN_VIEWERS).await, Err(Refusal::Overloaded)));
    }
}
