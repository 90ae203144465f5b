//! T8: the highest load that a relay on one core delivers with no loss and a p99 of at most 50 ms.

use anyhow::{Result, ensure};

use super::load::{LoadResult, run_load};
use super::{Metrics, Timing};
use crate::driver::Workload;
use crate::environment::Environment;
use crate::systems::System;

pub const CAPACITY_METRIC: &str = "capacity";
const MAX_P99_MS: f64 = 50.0;
/// A step with a lower p99 that fails is repeated once, because one stall of the machine can fail it.
const MAX_RETRIED_P99_MS: f64 = 4.0 * MAX_P99_MS;
/// The search ends when the lowest failing load is within this ratio of the highest passing one.
const PRECISION: f64 = 1.1;
/// A later round starts at this share of the previous result, and changes the load by the second ratio.
const NEXT_ROUND_SHARE: f64 = 0.92;
const NEXT_ROUND_RATIO: f64 = 1.19;

/// The count of a [`Workload`] that a search changes.
#[derive(Clone, Copy)]
pub enum Dimension {
    Tracks,
    Subscribers,
}

impl Dimension {
    fn get_count(self, workload: Workload) -> usize {
        match self {
            Self::Tracks => workload.track_count,
            Self::Subscribers => workload.subscriber_count,
        }
    }

    fn scale_workload(self, workload: Workload, count: usize) -> Workload {
        let workload = Workload { core_count: Some(1), ..workload };
        match (self, workload.subscribers_per_track) {
            (Self::Tracks, _) => Workload { track_count: count, ..workload },
            (Self::Subscribers, None) => Workload { subscriber_count: count, ..workload },
            (Self::Subscribers, Some(divisor)) => {
                Workload { subscriber_count: count, track_count: count.div_ceil(divisor), ..workload }
            }
        }
    }
}

/// Doubles or halves the load, and then bisects. Each step has a new relay.
///
/// If `failing_cores` is well below 1, the relay's CPU time was not the limit.
pub async fn find_capacity(
    environment: &Environment,
    system: &dyn System,
    (workload, dimension): (Workload, Dimension),
    timing: Timing,
    previous_capacity: Option<f64>,
) -> Result<Metrics> {
    let (mut count, ratio) = match previous_capacity {
        Some(capacity) => ((NEXT_ROUND_SHARE * capacity).ceil() as usize, NEXT_ROUND_RATIO),
        None => (dimension.get_count(workload), 2.0),
    };
    let (mut passed, mut failed) = (None::<(usize, LoadResult)>, None::<(usize, LoadResult)>);
    loop {
        let mut result = run_step(environment, system, (workload, dimension), count, timing).await?;
        if (MAX_P99_MS..MAX_RETRIED_P99_MS).contains(&result.p99_ms) {
            result = run_step(environment, system, (workload, dimension), count, timing).await?;
        }
        let has_passed = result.p99_ms <= MAX_P99_MS && result.lost_count == 0;
        *(if has_passed { &mut passed } else { &mut failed }) = Some((count, result));
        count = match (passed, failed) {
            (Some((low, _)), Some((high, _))) if high as f64 > PRECISION * low as f64 + 1.0 => {
                (low * high).isqrt().max(low + 1)
            }
            (Some((capacity, result)), Some((_, failure))) => {
                return Ok(vec![
                    (CAPACITY_METRIC, capacity as f64),
                    ("kframes_per_s", result.frames_per_second / 1e3),
                    ("p99_ms", result.p99_ms),
                    ("cores", result.relay_cores),
                    ("failing_cores", failure.relay_cores),
                ]);
            }
            (Some(_), None) => (count as f64 * ratio).ceil() as usize,
            (None, _) => (count as f64 / ratio) as usize,
        };
        ensure!(count > 0, "no load has passed");
    }
}

async fn run_step(
    environment: &Environment,
    system: &dyn System,
    (workload, dimension): (Workload, Dimension),
    count: usize,
    timing: Timing,
) -> Result<LoadResult> {
    let result = run_load(environment, system, dimension.scale_workload(workload, count), timing).await?;
    let LoadResult { p99_ms, lost_count, relay_cores, driver_cores, .. } = result;
    eprintln!(
        "  {count}: p99 {p99_ms:.1} ms, {lost_count} lost, relay {relay_cores:.2} cores, driver {driver_cores:.1}"
    );
    Ok(result)
}
