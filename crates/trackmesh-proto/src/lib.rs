//! The trackmesh protocol as deterministic state machines, with no sockets, threads or clock.
//!
//! [`RelayCore`], [`PublisherCore`], [`SubscriberCore`] and [`WatcherCore`] implement [`Endpoint`],
//! which documents the call order. `docs/protocol.md` defines the rules that comments cite (E2, D5).
//!
//! Invalid peer input closes that session with a [`CloseReason`]. A panic is a violated invariant.

mod backoff;
mod cache;
mod client;
mod close;
mod config;
mod endpoint;
mod engine;
mod ids;
pub mod limits;
mod node;
mod path;
mod plane;
mod prefix_set;
mod relay;
mod route_window;
pub mod routing;
mod session;
mod slot;
mod statistics;
pub mod status;
mod time;
pub mod wire;

pub use backoff::{Backoff, select_fallback_delay};
pub use client::{
    EndReason, Event, Frame, Gap, ListingEvent, PublishError, PublisherCore, SubscriberCore, TrackHandle,
    WatcherCore,
};
pub use close::{CloseCode, CloseReason};
pub use config::{ClientConfig, ConfigError, Limits, RelayConfig, Timers};
pub use endpoint::{Credential, Endpoint, OutputStatus, PeerKind, SessionEvent, SessionOptions};
pub use ids::{Epoch, GapReason, OriginId, RelayId, RelayIdError, SessionId};
pub use path::{Path, PathError, Prefix};
pub use prefix_set::{EditError, PrefixSet};
pub use relay::{Authorizer, Grant, RelayCore};
pub use time::Timestamp;
