//! Client state machines.
//!
//! A client has at most one session: `open_session` replaces the previous one. The driver redials
//! after `SessionEvent::Closed`, unless the close code is a refusal. Every method also works while
//! there is no session.

mod coverage;
mod delivery;
mod epochs;
mod event;
mod interest;
mod publisher;
mod role;
mod subscriber;
mod subscriptions;
mod tombstones;
mod watcher;

pub use event::{EndReason, Event, Frame, Gap, ListingEvent};
pub use publisher::{PublishError, PublisherCore, TrackHandle};
pub use subscriber::SubscriberCore;
pub use watcher::WatcherCore;
