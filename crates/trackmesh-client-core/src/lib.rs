//! The publisher, the subscriber and the watcher as state machines without I/O. Each implements [`Endpoint`].

mod client;
mod publisher;
mod subscriber;

pub use client::TokenSizeError;
pub use publisher::{PublishError, PublisherCore, PublisherHealth, TrackHandle, TrackOptions};
pub use subscriber::{
    EndReason, Event, FetchError, Frame, Gap, ListingEvent, SourceState, SubscriberCore, SwitchError,
    WatcherCore,
};
pub use trackmesh_engine::*;
