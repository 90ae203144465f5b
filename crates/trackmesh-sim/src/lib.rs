//! A deterministic simulator that runs the real protocol state machines in virtual time.

pub mod world;

use std::time::Duration;

pub use world::{LinkConfig, NodeId, World};

/// Shorthand for [`Duration::from_millis`].
pub const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// Shorthand for [`Duration::from_secs`].
pub const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}
