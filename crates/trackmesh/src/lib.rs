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
//! answers. After that the client reconnects for as long as it exists, next relay first, and
//! resumes each track at its cursor. Only a refusal ([`Error::Refused`]) stops it. Dropping a
//! client closes its session.

#![warn(missing_docs)]

#[cfg_attr(not(target_os = "linux"), path = "congestion/unsupported.rs")]
mod congestion;
mod driver;
mod error;
mod event_queue;
mod options;
mod publisher;
mod subscriber;
mod tls;
pub mod transport;
mod watcher;

pub use error::{DialFailure, Error};
pub use event_queue::Notification;
pub use options::ClientOptions;
pub use publisher::{BatchWriter, Publisher};
pub use subscriber::{Subscriber, SubscriberHandle};
pub use tls::{RELAY_SERVER_NAME, TlsConfig, TlsError};
pub use trackmesh_proto::status::{Metrics, SessionStatus};
pub use trackmesh_proto::{
    CloseCode, CloseReason, EndReason, Epoch, Event, Frame, Gap, GapReason, Limits, ListingEvent, Path,
    PathError, Prefix, PrefixSet, PublishError, Timers, TrackHandle, limits,
};
pub use watcher::{Watcher, WatcherHandle};
