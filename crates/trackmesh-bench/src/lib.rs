//! Replays a trace on real relay processes, and feeds what happens to the checker. Linux only.
//!
//! A *shard* is one process that runs a share of the relays, with their clients, links and faults.
//! [`replay_locally`] uses as many shards as the descriptor limit requires, and [`hosts`] runs one
//! shard on each of many machines. Shards share only the trace and the time at which it starts.

mod admin;
mod client;
mod clock;
mod credentials;
pub mod dashboard;
pub mod demo;
mod fleet;
pub mod hosts;
mod local;
mod network;
mod observations;
mod placement;
mod pool;
mod process;
mod progress;
pub mod proxy;
mod shard;
mod usage;

pub use local::{replay_locally, serve_local_shard};
pub use process::bind_lifetime_to_replayer;
pub use shard::ReplayOptions;
