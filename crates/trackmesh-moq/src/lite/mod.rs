//! The part of a moq-lite viewer's session that depends on that viewer. The MoQ library serves all from one table.
//!
//! The gateway reads the first message of each request. It serves announcements, subscriptions and probes, refuses a
//! request that may have crossed a retraction, and passes the others to the library.

mod announcements;
mod feed;
mod group_stream;
mod probe;
mod requests;
mod retractions;
mod send_order;
mod shared_group;
mod subscription;
mod wire;

pub(crate) use self::feed::Feeds;
pub(crate) use self::requests::{ViewerResources, serve_requests};
pub(crate) use self::wire::Draft;
