//! Scripted scenarios. The oracle checks every event of a `Simulation`, so each test asserts only
//! what is specific to it. By default the oracle allows no gap, no stall and no closed session.

mod alternation;
mod backpressure;
mod backup_sources;
mod breaks;
mod common;
mod control_bytes;
mod dialling;
mod edits;
mod epoch_counts;
mod epoch_expiry;
mod eviction;
mod exploration;
mod extensions;
mod failover;
mod fixtures;
mod flapping;
mod flushing;
mod grid;
mod interest_monitor;
mod isolation;
mod large_unpark;
mod lifecycle;
mod memory;
mod missed_tracks;
mod outages;
mod partitions;
mod publisher_exit;
mod reception;
mod refusals;
mod rolling_restart;
mod slices;
mod soaks;
mod succession;
mod tails;
mod transit_limits;
