//! A relay's links with other relays: their state, bit rate, lag and main content.

mod content;
mod monitor;
mod outages;

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

pub(crate) use self::monitor::LinkMonitor;
pub(crate) use self::outages::{LOSS_LIFETIME, MAX_LOSSES};
pub use self::outages::{Loss, Outages};

/// A keyframe on a link that is not full waits for less. `deploy/alerts.yml` and the page use the same value.
pub const LAGGING_THRESHOLD: Duration = Duration::from_millis(500);

/// One entry of `GET /v1/links`.
#[derive(Clone, Debug, Default, Deserialize, PartialEq, Serialize)]
pub struct LinkStatus {
    /// The relay's id, or the configured address of one that has never answered.
    pub peer: String,
    pub state: LinkState,
    /// How long the link has had its session, or has been down.
    pub duration_ms: u64,
    /// Why the link is down.
    pub reason: Option<String>,
    /// The address that this relay keeps dialling while the link is down.
    pub redial_address: Option<String>,
    /// As in the session; `None` while the link is down.
    pub admin_address: Option<String>,
    /// While the link is down, that of its last session.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_admin_address: Option<String>,
    /// Whether the link is down because the peer has shut down. Such a peer is listed only while it is dialled.
    #[serde(default)]
    pub is_drained: bool,
    pub inbound: LinkTraffic,
    pub outbound: LinkTraffic,
}

/// Ordered from the worst to the best.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum LinkState {
    #[default]
    Down,
    /// The session is open but unusable (L1).
    Silent,
    /// Records wait at least 500 ms for this link, in either direction.
    Lagging,
    Up,
}

/// One direction of a link.
#[derive(Clone, Debug, Default, Deserialize, PartialEq, Serialize)]
pub struct LinkTraffic {
    pub bits_per_second: u64,
    /// All bytes of the session, without TLS.
    pub total_bytes: u64,
    /// Outbound: how long records wait for this link. Inbound: how long they have waited at all hops.
    pub lag_ms: u64,
    /// The prefixes with the most bytes, largest first.
    pub content: Vec<Content>,
}

#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct Content {
    pub prefix: String,
    /// The prefix's part of the bit rate of all tracks in this direction, from 0 to 1.
    pub ratio: f64,
}

impl fmt::Display for LinkState {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}
