//! Tests that run the `trackmesh` binary as real processes on loopback sockets.
//!
//! A test waits for conditions, never for a fixed time, so it also passes on a loaded machine. The
//! test runner starts one test for each core.

mod continuous_tracks;
mod delivery;
mod edits;
mod failover;
mod fleet;
#[cfg(feature = "gateway")]
mod gateway;
mod harness;
mod input;
mod library;
mod listing;
mod operations;
mod overload;
mod replay;
mod rewind;
mod runtime;
mod sources;
mod standby;
mod subscriber_group;
mod usage;
mod workspace;
