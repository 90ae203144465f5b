//! The stall and loss when the active transit relay of a diamond fails.

use std::time::Duration;

use anyhow::Result;
use nix::sys::signal::Signal;

use super::{LOAD_A, Metrics};
use crate::driver::{Driver, Workload};
use crate::environment::Environment;
use crate::frames::{TRACKS_PER_MATCH, read_clock};
use crate::mesh::DIAMOND;
use crate::systems::System;

const WARM_UP: Duration = Duration::from_millis(500);
/// Long enough to tell the active transit relay from the idle one by CPU time, and to finish repairs.
const OBSERVATION_TIME: Duration = Duration::from_secs(1);
/// Exceeds the default 10 s timeouts of Zenoh and moq-relay. A longer stall is reported as infinite.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(14);
/// Frames that were in flight at the fault have arrived after this long.
const IN_FLIGHT_TIME: Duration = Duration::from_millis(200);

pub async fn measure_failover(
    environment: &Environment,
    system: &dyn System,
    signal: Signal,
) -> Result<Metrics> {
    let workload = Workload {
        topology: DIAMOND,
        core_count: Some(1),
        track_count: TRACKS_PER_MATCH,
        subscriber_count: 1,
        ..LOAD_A
    };
    let driver = Driver::start(environment, system, workload).await?;
    let (recorder, left, right) = (&driver.recorders[0], &driver.mesh.relays[0], &driver.mesh.relays[1]);
    let publication = driver.start_publishing(WARM_UP).await?;

    let (left_cpu_time, right_cpu_time) = (left.read_cpu_time()?, right.read_cpu_time()?);
    // The random delay varies the fault's phase relative to heartbeats.
    tokio::time::sleep(OBSERVATION_TIME + Duration::from_millis(fastrand::u64(..250))).await;
    let is_left_active = left.read_cpu_time()? - left_cpu_time > right.read_cpu_time()? - right_cpu_time;
    if is_left_active { left } else { right }.send_signal(signal)?;

    let fault_time = read_clock();
    let has_recovered = || {
        recorder
            .lock_history()
            .tracks
            .iter()
            .all(|track| track.last_arrival > Some(fault_time + IN_FLIGHT_TIME))
    };
    while !has_recovered() && read_clock() < fault_time + RECOVERY_TIMEOUT {
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    tokio::time::sleep(OBSERVATION_TIME).await;
    let sequences = publication.finish(&driver.recorders).await?;

    let initial_stall = if has_recovered() { 0.0 } else { f64::INFINITY };
    let tracks = &recorder.lock_history().tracks;
    Ok(vec![
        (
            "stall_ms",
            tracks.iter().map(|track| 1e3 * track.longest_stall.as_secs_f64()).fold(initial_stall, f64::max),
        ),
        ("lost", tracks.iter().map(|track| track.count_lost(sequences.clone())).sum::<u64>() as f64),
        ("duplicates", tracks.iter().map(|track| track.duplicate_count).sum::<u64>() as f64),
    ])
}
