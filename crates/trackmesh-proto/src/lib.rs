//! The public interface of the trackmesh protocol: deterministic state machines, with no sockets, threads or clock.
//!
//! [`RelayCore`], [`PublisherCore`], [`SubscriberCore`] and [`WatcherCore`] implement [`Endpoint`], which documents the
//! call order. `docs/architecture.md` lists the crates that implement them.

pub use trackmesh_client_core::{
    EndReason, Event, FetchError, Frame, Gap, ListingEvent, PublishError, PublisherCore, PublisherHealth,
    SourceState, SubscriberCore, SwitchError, TokenSizeError, TrackHandle, TrackOptions, WatcherCore,
};
pub use trackmesh_engine::cache::CacheBlock;
pub use trackmesh_engine::{
    Alias, Authorizer, CacheShortfall, ClientConfig, CloseCode, CloseReason, ConfigError, CpuLoad,
    CpuMonitor, Credential, DEFAULT_PRIORITY, EditError, EditId, Endpoint, Epoch, FetchId, GapReason, Grant,
    InterestClass, Limits, OriginId, OutputStatus, Path, PathError, PeerKind, Prefix, PrefixGapReason,
    PrefixSet, Rate, RelayConfig, RelayId, RelayIdError, Rival, Scope, Seq, SessionEvent, SessionId,
    SessionLimit, SessionListing, SessionOptions, Source, SourceHistory, ThreadTimes, Timers, Timestamp,
    TokenIdentity, TokenSessions, WorkerId, check_source_priority, dial, get_counted_work, join_timing,
    limits, status, wire,
};
pub use trackmesh_relay_core::{
    EXPIRY_CHECK_INTERVAL, MIN_EDGE_TRANSIT_COST, RelayCore, RelayWorker, TrackScan, TrackView, WorkerTurn,
};
