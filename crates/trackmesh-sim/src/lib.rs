//! A deterministic simulator that runs the real protocol state machines in virtual time.
//!
//! - [`World`] is the virtual network with its drivers and faults.
//! - [`Simulation`] adds frame sources to a world, and checks it with the [`oracle`].
//! - [`scenario`] derives a whole run from one seed, and [`runner`] runs many seeds.
//!
//! `docs/testing.md` has the commands, and `journal/check-tolerances.md` describes what is checked.

pub mod oracle;
pub mod replay;
pub mod runner;
pub mod scenario;
mod simulation;
pub mod world;

use std::time::Duration;

use trackmesh_proto::{Path, PrefixSet};

pub use oracle::{CheckResult, TrackId, Violation};
pub use simulation::{Simulation, TrackPattern};
pub use world::{HostConfig, HostId, LinkConfig, NodeConfig, NodeId, Observation, WorkerConfig, World};

/// Shorthand for [`Duration::from_millis`].
pub const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// Shorthand for [`Duration::from_secs`].
pub const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

/// Parses a path that a script knows to be valid.
pub fn parse_path(text: &str) -> Path {
    text.parse().unwrap_or_else(|error| panic!("{error}"))
}

/// Returns the union of prefixes that a script knows to be valid.
pub fn parse_prefixes(prefixes: &[impl AsRef<str>]) -> PrefixSet {
    prefixes.iter().map(|prefix| parse_path(prefix.as_ref())).collect()
}
