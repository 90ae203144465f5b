//! The memory of an idle relay, and the memory that routes add.

use std::time::Duration;

use anyhow::{Context, Result};

use super::{LOAD_A, Metrics};
use crate::driver::{Driver, Workload};
use crate::environment::Environment;
use crate::frames::{FrameHeader, read_clock};
use crate::systems::System;

const ROUTE_COUNT: usize = 100_000;
const NEIGHBOUR_COUNT: usize = 8;
const SETTLE_DELAY: Duration = Duration::from_secs(1);
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(30);

pub async fn measure_idle_memory(environment: &Environment, system: &dyn System) -> Result<Metrics> {
    let driver = Driver::start(environment, system, Workload { subscriber_count: 0, ..LOAD_A }).await?;
    tokio::time::sleep(SETTLE_DELAY).await;
    let memory = driver.mesh.relays[0].read_memory()?;
    Ok(vec![("private_mib", memory.private_mib), ("rss_mib", memory.resident_mib)])
}

/// Measures the routes before they have frames. One frame each then proves that every route exists.
pub async fn measure_route_memory(environment: &Environment, system: &dyn System) -> Result<Metrics> {
    let workload = Workload { track_count: ROUTE_COUNT, subscriber_count: 0, ..LOAD_A };
    let mut driver = Driver::start(environment, system, workload).await?;
    let idle_bytes = read_settled_bytes(&driver).await?;
    let mut publisher = driver.connect_publisher().await?;
    let published_bytes = read_settled_bytes(&driver).await?;
    for _ in 0..NEIGHBOUR_COUNT {
        driver.add_subscriber().await?;
    }
    let subscribed_bytes = read_settled_bytes(&driver).await?;

    let headers = (0..ROUTE_COUNT).map(|track| FrameHeader {
        track,
        sequence: 0,
        scheduled_time: read_clock(),
        format: workload.format,
    });
    publisher.publish_frames(headers.map(|header| (header, header.build_payload())).collect()).await?;
    let delivery = async {
        while driver.recorders.iter().any(|recorder| recorder.get_progress() < ROUTE_COUNT as u64) {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(DELIVERY_TIMEOUT, delivery).await.context("a route delivered no frame")?;
    Ok(vec![
        ("bytes_per_route", (published_bytes - idle_bytes) / ROUTE_COUNT as f64),
        (
            "bytes_per_neighbour_route",
            (subscribed_bytes - published_bytes) / (ROUTE_COUNT * NEIGHBOUR_COUNT) as f64,
        ),
    ])
}

/// Returns the relay's private memory once it is idle.
async fn read_settled_bytes(driver: &Driver<'_>) -> Result<f64> {
    let relay = &driver.mesh.relays[0];
    relay.wait_until_idle(SETTLE_DELAY).await?;
    Ok(relay.read_memory()?.private_mib * f64::from(1 << 20))
}
