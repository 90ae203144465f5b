//! What relays and clients share, without sockets, threads or a clock: sessions, the track store, and the requester and
//! responder of each session. A role of `trackmesh-relay-core` or `trackmesh-client-core` combines them in an [`engine::Engine`].
//!
//! `docs/protocol.md` defines the rules that comments cite (E2, D5). Invalid peer input closes that session with a
//! [`CloseReason`]. A panic is a violated invariant.

#![allow(clippy::len_without_is_empty, reason = "only the role crates use these collections")]

pub mod authorization;
pub mod batch;
pub mod budget;
pub mod cache;
pub mod collections;
pub mod config;
pub mod context;
pub mod cpu_monitor;
pub mod dial;
pub mod endpoint;
pub mod engine;
pub mod flush;
pub mod handoff;
pub mod interest;
pub mod join_timing;
pub mod local_health;
pub mod node;
pub mod outbox;
pub mod prober;
pub mod reaction_budget;
pub mod recent_chunks;
pub mod requester;
pub mod responder;
pub mod session;
pub mod slot;
pub mod stall_detector;
pub mod statistics;
pub mod status;
pub mod store;
#[doc(hidden)]
pub mod test_paths;
pub mod timer;
mod token_sessions;
pub mod tombstone_log;

pub use authorization::{Authorizer, Grant, TokenIdentity};
pub use budget::get_counted_work;
pub use cache::{PrefetchList, prefetch};
pub use config::{ClientConfig, ConfigError, Limits, RelayConfig, Timers};
pub use cpu_monitor::{CpuLoad, CpuMonitor, ThreadTimes};
pub use endpoint::{Credential, Endpoint, OutputStatus, SessionEvent, SessionOptions};
pub use engine::SessionListing;
pub use handoff::WorkerId;
pub use store::CacheShortfall;
pub use token_sessions::{Rival, SessionLimit, TokenSessions};
pub use trackmesh_wire::*;
