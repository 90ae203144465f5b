//! The trackmesh protocol as deterministic state machines, with no sockets, threads or clock.
//!
//! [`RelayCore`], [`PublisherCore`], [`SubscriberCore`] and [`WatcherCore`] implement [`Endpoint`],
//! which documents the call order. `docs/protocol.md` defines the rules that comments cite (E2, D5).
//!
//! Invalid peer input closes that session with a [`CloseReason`]. A panic is a violated invariant.

mod batch;
mod budget;
mod cache;
mod client;
mod close;
mod collections;
mod config;
mod context;
mod cpu_monitor;
pub mod dial;
mod endpoint;
mod engine;
mod flush;
mod handoff;
mod ids;
mod interest;
pub mod join_timing;
pub mod limits;
mod local_health;
mod node;
mod outbox;
mod path;
mod prober;
mod publisher;
mod rate;
mod reaction_budget;
mod recent_chunks;
mod relay;
mod requester;
mod responder;
mod routing;
mod scope;
mod session;
mod shared_runs;
mod slot;
mod source;
mod stall_detector;
mod statistics;
pub mod status;
mod store;
mod subscriber;
mod time;
mod timer;
mod tombstone_log;
mod track_feed;
pub mod wire;

pub use crate::rate::Rate;
pub use budget::get_counted_work;
pub use client::TokenSizeError;
pub use close::{CloseCode, CloseReason};
pub use config::{ClientConfig, ConfigError, Limits, RelayConfig, Timers};
pub use cpu_monitor::{CpuLoad, CpuMonitor, ThreadTimes};
pub use endpoint::{Credential, Endpoint, OutputStatus, PeerKind, SessionEvent, SessionOptions};
pub use engine::SessionListing;
pub use handoff::WorkerId;
pub use ids::{Alias, EditId, Epoch, FetchId, GapReason, OriginId, RelayId, RelayIdError, Seq, SessionId};
pub use interest::{EditError, PrefixSet};
pub use path::{Path, PathError, Prefix};
pub use publisher::{PublishError, PublisherCore, PublisherHealth, TrackHandle, TrackOptions};
pub use relay::{
    Authorizer, EXPIRY_CHECK_INTERVAL, Grant, RelayCore, RelayWorker, TokenIdentity, TrackScan, TrackView,
    WorkerTurn,
};
pub use scope::{InterestClass, Scope};
pub use shared_runs::SharedRuns;
pub use source::{DEFAULT_PRIORITY, Source, SourceHistory, check_source_priority};
pub use store::CacheShortfall;
pub use subscriber::{
    EndReason, Event, FetchError, Frame, Gap, ListingEvent, PrefixGapReason, SourceState, SubscriberCore,
    SwitchError, WatcherCore,
};
pub use time::Timestamp;
