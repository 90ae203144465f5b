//! CPU, delivery time, loss and memory of relay 0 under a steady load.

use std::time::Duration;

use anyhow::Result;
use nix::time::ClockId;

use super::{Metrics, Timing};
use crate::driver::{Driver, Workload};
use crate::environment::Environment;
use crate::frames::read_clock;
use crate::recorder::Durations;
use crate::systems::System;

#[derive(Clone, Copy)]
pub struct LoadResult {
    pub frames_per_second: f64,
    pub relay_cores: f64,
    pub driver_cores: f64,
    pub expected_count: u64,
    pub lost_count: u64,
    pub duplicate_count: u64,
    pub peak_resident_mib: f64,
    pub p50_ms: f64,
    pub p99_ms: f64,
}

pub async fn measure_load(
    environment: &Environment,
    system: &dyn System,
    workload: Workload,
    timing: Timing,
) -> Result<Metrics> {
    let result = run_load(environment, system, workload, timing).await?;
    let mut metrics = vec![
        ("cpu_us_per_frame", 1e6 * result.relay_cores / result.frames_per_second),
        ("kframes_per_s", result.frames_per_second / 1e3),
        ("lost_percent", 100.0 * result.lost_count as f64 / result.expected_count as f64),
        ("duplicates", result.duplicate_count as f64),
        ("peak_rss_mib", result.peak_resident_mib),
    ];
    // An unpaced frame's delivery time measures only the driver's window.
    if workload.is_paced {
        metrics.extend([("p50_ms", result.p50_ms), ("p99_ms", result.p99_ms)]);
    }
    Ok(metrics)
}

pub async fn run_load(
    environment: &Environment,
    system: &dyn System,
    workload: Workload,
    timing: Timing,
) -> Result<LoadResult> {
    let driver = Driver::start(environment, system, workload).await?;
    let relay = &driver.mesh.relays[0];
    let count_frames =
        || driver.recorders.iter().map(|recorder| recorder.lock_history().frame_count).sum::<u64>();

    let publication = driver.start_publishing(timing.warm_up).await?;
    let (start_time, start_cpu_time, start_frame_count) =
        (read_clock(), relay.read_cpu_time()?, count_frames());
    let start_driver_time = ClockId::CLOCK_PROCESS_CPUTIME_ID.now()?;
    tokio::time::sleep(timing.duration).await;
    let driver_time = Duration::from(ClockId::CLOCK_PROCESS_CPUTIME_ID.now()? - start_driver_time);
    let elapsed_seconds = (read_clock() - start_time).as_secs_f64();
    let cpu_seconds = (relay.read_cpu_time()? - start_cpu_time).as_secs_f64();
    let frame_count = (count_frames() - start_frame_count) as f64;
    let sequences = publication.finish(&driver.recorders).await?;

    let (mut delivery_times, mut duplicate_count, mut expected_count) = (Durations::default(), 0, 0);
    for recorder in &driver.recorders {
        let history = recorder.lock_history();
        delivery_times.add_samples(&history.delivery_times);
        for track in &history.tracks[history.expected_tracks.clone()] {
            expected_count += sequences.end.saturating_sub(sequences.start);
            delivery_times.incomplete_count += track.count_lost(sequences.clone());
            duplicate_count += track.duplicate_count;
        }
    }
    Ok(LoadResult {
        frames_per_second: frame_count / elapsed_seconds,
        relay_cores: cpu_seconds / elapsed_seconds,
        driver_cores: driver_time.as_secs_f64() / elapsed_seconds,
        expected_count,
        lost_count: delivery_times.incomplete_count,
        duplicate_count,
        peak_resident_mib: relay.read_memory()?.peak_resident_mib,
        p50_ms: delivery_times.get_quantile_ms(0.5),
        p99_ms: delivery_times.get_quantile_ms(0.99),
    })
}
