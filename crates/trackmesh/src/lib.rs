//! Publisher and subscriber clients for the trackmesh live media relay mesh.
//!
//! A [`Subscriber`] receives every track below the prefixes in its interest set. It can change the
//! set at any time, and a track that stays covered has no gap and no duplicate.
//!
//! ```no_run
//! use trackmesh::{ClientOptions, Event, Subscriber};
//!
//! # async fn run() -> Result<(), Box<dyn std::error::Error>> {
//! let mut subscriber = Subscriber::connect(["127.0.0.1:4443"], ClientOptions::default()).await?;
//! subscriber.add_prefix("/league/match-17".parse()?);
//! loop {
//!     if let Event::Frame(frame) = subscriber.receive_event().await? {
//!         println!("{}: {} bytes", frame.track, frame.payload.len());
//!     }
//! }
//! # }
//! ```
//!
//! A [`Publisher`] writes tracks, and a [`Watcher`] lists live tracks without receiving frames.
//! A [`SubscriberGroup`] runs thousands of subscribers on one thread.
//!
//! Prefixes match whole segments:
//!
//! ```
//! use trackmesh::PrefixSet;
//!
//! let interest = PrefixSet::from_iter(["/league/match-1".parse()?]);
//! assert!(interest.covers(&"/league/match-1/cam-4".parse()?));
//! assert!(!interest.covers(&"/league/match-17/cam-4".parse()?));
//! # Ok::<(), trackmesh::PathError>(())
//! ```
//!
//! # Connections
//!
//! Each client runs one task on the current tokio runtime. `connect` fails if none of its relays
//! answers. After that the client keeps a session with every relay in its list, and redials for as long
//! as it exists. One session is active and the others are idle standbys. When a standby takes over, each
//! track resumes at its cursor. Only a refusal ([`Error::Refused`]) stops a client. Dropping it closes
//! its sessions.

#![warn(missing_docs)]

mod driver;
mod error;
mod event_queue;
mod group;
mod options;
mod publisher;
mod subscriber;
mod watcher;

pub use error::{DialFailure, Error};
pub use event_queue::Notification;
pub use group::{GroupMember, GroupWaker, MemberId, SubscriberGroup};
pub use options::ClientOptions;
pub use publisher::{BatchWriter, Publisher};
pub use subscriber::{Subscriber, SubscriberHandle};
pub use trackmesh_client_core::status::{
    DirectionStatus, HISTOGRAM_BOUNDS_MICROS, Histogram, InterestStatus, Metrics, SessionStatus,
};
pub use trackmesh_client_core::{CacheShortfall, PrefetchList, PublisherHealth};
pub use trackmesh_client_core::{
    CloseCode, CloseReason, DEFAULT_PRIORITY, EndReason, Epoch, Event, FetchError, Frame, Gap, GapReason,
    Limits, ListingEvent, Path, PathError, Prefix, PrefixGapReason, PrefixSet, PublishError, Source,
    SourceState, SwitchError, Timers, TokenSizeError, TrackHandle, TrackOptions,
};
pub use trackmesh_transport::{TlsConfig, TlsError};
pub use watcher::{Watcher, WatcherHandle};

/// The protocol's fixed limits on what an application passes in. Configurable limits are in [`Limits`].
pub mod limits {
    pub use trackmesh_client_core::limits::{
        MAX_EPOCHS_PER_PATH, MAX_FRAME_BYTES, MAX_NAME_BYTES, MAX_PATH_BYTES, MAX_PATH_DEPTH,
        MAX_TOKEN_BYTES, MIN_CACHE_BYTES,
    };
}

/// Validation of a relay address before `connect`.
///
/// ```
/// use trackmesh::transport::validate_address;
///
/// assert!(validate_address("relay.example.net:4443").is_ok());
/// assert!(validate_address("[::1]:4443").is_ok());
/// assert!(validate_address("relay.example.net").is_err());
/// assert!(validate_address("tcp://relay.example.net:4443").is_err());
/// ```
pub mod transport {
    pub use trackmesh_transport::{AddressError, validate_address};
}
