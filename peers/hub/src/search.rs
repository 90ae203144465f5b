//! The search for the highest load that passes: it doubles, and then bisects.

use std::path::Path;
use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;

use crate::Options;
use crate::step::Step;
use crate::testbed::Testbed;
use crate::usage::Cores;

/// The search ends when the lowest failing load is within this ratio of the highest passing one.
const PRECISION: f64 = 1.1;
const MIN_VIEWER_COUNT: usize = 50;
/// A step that fails by less than this ratio is repeated once, because one stall of the machine can fail it.
const MAX_RETRIED_LIMIT_RATIO: f64 = 4.0;
const RECOVERY_INTERVAL: Duration = Duration::from_millis(500);
const MAX_RECOVERY_INTERVAL_COUNT: usize = 16;

pub struct Capacity {
    pub viewer_count: usize,
    /// Whether the driver may have caused the lowest failure, which makes `viewer_count` a lower bound.
    pub is_driver_limited: bool,
}

pub fn find_capacity(
    binary: &Path,
    options: &Options,
    cores: &Cores,
    seed: u64,
    first_viewer_count: usize,
) -> Result<Capacity> {
    let (mut capacity, mut failed_count) = (Capacity { viewer_count: 0, is_driver_limited: false }, None);
    let mut viewer_count = first_viewer_count;
    let mut testbed = Testbed::start(binary, options, cores, seed, viewer_count)?;
    loop {
        let step = measure_load(&mut testbed, viewer_count, options.get_step_duration())?;
        if step.has_passed() {
            capacity.viewer_count = viewer_count;
        } else {
            (failed_count, capacity.is_driver_limited) = (Some(viewer_count), step.is_driver_limited());
        }
        viewer_count = match (capacity.viewer_count, failed_count) {
            (passed_count, None) => 2 * passed_count,
            (0, Some(failed_count)) if failed_count / 2 >= MIN_VIEWER_COUNT => failed_count / 2,
            (passed_count @ 1.., Some(failed_count))
                if failed_count as f64 > PRECISION * passed_count as f64 + 1.0 =>
            {
                (passed_count * failed_count).isqrt().max(passed_count + 1)
            }
            _ => return Ok(capacity),
        };
        let is_usable = step.has_passed()
            || step.statistics.close_reason.is_none()
                && wait_until_recovered(&mut testbed, viewer_count / 2)?;
        if is_usable {
            testbed.change_load(viewer_count);
        } else {
            println!("the hub has not recovered, and is restarted");
            drop(testbed);
            testbed = Testbed::start(binary, options, cores, seed, viewer_count)?;
        }
    }
}

fn measure_load(testbed: &mut Testbed, viewer_count: usize, duration: Duration) -> Result<Step> {
    let step = testbed.measure_step(viewer_count, duration)?;
    let should_retry = !step.has_passed() && step.statistics.compute_limit_ratio() < MAX_RETRIED_LIMIT_RATIO;
    if should_retry { testbed.measure_step(viewer_count, duration) } else { Ok(step) }
}

/// Lowers the load to `viewer_count`. Returns whether the hub has cleared its backlog, with all its sessions.
fn wait_until_recovered(testbed: &mut Testbed, viewer_count: usize) -> Result<bool> {
    testbed.set_viewer_count(viewer_count);
    for _ in 0..MAX_RECOVERY_INTERVAL_COUNT {
        sleep(RECOVERY_INTERVAL);
        let statistics = testbed.take_statistics()?;
        if statistics.close_reason.is_some() || statistics.compute_limit_ratio() < MAX_RETRIED_LIMIT_RATIO {
            return Ok(statistics.close_reason.is_none());
        }
    }
    Ok(false)
}
