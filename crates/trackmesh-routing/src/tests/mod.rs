//! Tests of routers on an in-memory network, in virtual time.

mod claims;
mod id_conflict;
mod invariants;
mod network;
mod paths;
mod random;
mod upstream;
mod wire;

use std::time::Duration;

use super::Router;
use crate::Path;
use crate::status::Metrics;

fn parse_path(text: &str) -> Path {
    text.parse().unwrap()
}

fn from_millis(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// Returns the counter or gauge `name`.
fn get_metric(router: &Router, name: &str) -> u64 {
    let mut metrics = Metrics::default();
    router.add_metrics(&mut metrics);
    *metrics.counters.get(name).unwrap_or_else(|| &metrics.gauges[name])
}
