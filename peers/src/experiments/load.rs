//! CPU, delivery time, loss and memory of relay 0 under a steady load.

use anyhow::Result;

use super::{Metrics, Timing};
use crate::driver::{Driver, Workload};
use crate::environment::Environment;
use crate::frames::read_clock;
use crate::recorder::Durations;
use crate::systems::System;

pub async fn measure_load(
    environment: &Environment,
    system: &dyn System,
    workload: Workload,
    timing: Timing,
) -> Result<Metrics> {
    let driver = Driver::start(environment, system, workload).await?;
    let relay = &driver.mesh.relays[0];
    let count_frames =
        || driver.recorders.iter().map(|recorder| recorder.lock_history().frame_count).sum::<u64>();

    let publication = driver.start_publishing(timing.warm_up).await?;
    let (start_time, start_cpu_time, start_frame_count) =
        (read_clock(), relay.read_cpu_time()?, count_frames());
    tokio::time::sleep(timing.duration).await;
    let elapsed_seconds = (read_clock() - start_time).as_secs_f64();
    let cpu_seconds = (relay.read_cpu_time()? - start_cpu_time).as_secs_f64();
    let frame_count = (count_frames() - start_frame_count) as f64;
    let sequences = publication.finish(&driver.recorders).await?;

    let (mut delivery_times, mut duplicate_count, mut expected_count) = (Durations::default(), 0, 0);
    for recorder in &driver.recorders {
        let history = recorder.lock_history();
        delivery_times.add_samples(&history.delivery_times);
        for track in &history.tracks {
            expected_count += sequences.end.saturating_sub(sequences.start);
            delivery_times.incomplete_count += track.count_lost(sequences.clone());
            duplicate_count += track.duplicate_count;
        }
    }
    let mut metrics = vec![
        ("cpu_us_per_frame", 1e6 * cpu_seconds / frame_count),
        ("kframes_per_s", frame_count / elapsed_seconds / 1e3),
        ("lost_percent", 100.0 * delivery_times.incomplete_count as f64 / expected_count as f64),
        ("duplicates", duplicate_count as f64),
        ("peak_rss_mib", relay.read_memory()?.peak_resident_mib),
    ];
    // An unpaced frame's delivery time measures only the driver's window.
    if workload.is_paced {
        metrics.push(("p50_ms", delivery_times.get_quantile_ms(0.5)));
        metrics.push(("p99_ms", delivery_times.get_quantile_ms(0.99)));
    }
    Ok(metrics)
}
