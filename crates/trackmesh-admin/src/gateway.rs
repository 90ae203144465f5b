//! The bodies of a gateway's admin API.

use serde::{Deserialize, Serialize};

use crate::configuration::ConfigurationStatus;

/// `GET /v1/gateway`.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct GatewayStatus {
    pub listen_address: String,
    #[serde(default)]
    pub version: String,
    pub configuration: Option<ConfigurationStatus>,
    /// `None` while `/readyz` succeeds.
    pub unready_reason: Option<String>,
    pub uptime_ms: u64,
    /// In Unix seconds. `None` for a generated certificate.
    pub certificate_expiry: Option<u64>,
    pub relays: Vec<String>,
    /// The id of the relay from which viewers are served.
    pub active_relay: Option<String>,
    pub viewers: usize,
    pub spare_viewers: usize,
    pub encoders: usize,
    pub utilization_ratio: f64,
    /// The most watched ones, in descending order.
    pub broadcasts: Vec<BroadcastAudience>,
    /// The sum over all other broadcasts.
    pub other_broadcast_viewers: u64,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct BroadcastAudience {
    pub broadcast: String,
    /// The sessions that subscribe to one of its tracks, apart from the catalogs.
    pub viewers: u64,
}

/// One element of `GET /v1/viewers`: a current or recent session.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct ViewerSession {
    pub id: u64,
    pub address: String,
    pub subject: Option<String>,
    pub token_id: Option<String>,
    pub transport: String,
    pub version: String,
    pub rewind_ms: u64,
    /// In Unix milliseconds.
    pub start_time_ms: u64,
    pub uptime_ms: u64,
    pub rtt_ms: Option<f64>,
    /// `None` while the session is open.
    pub end_reason: Option<String>,
    #[serde(flatten)]
    pub totals: DeliveryTotals,
    /// The latest ones, oldest first. Only moq-lite sessions have any.
    pub subscriptions: Vec<ViewerSubscription>,
}

/// The groups of one subscription, or of all those of a session.
#[derive(Clone, Copy, Debug, Default, Deserialize, Serialize)]
pub struct DeliveryTotals {
    /// Those that the viewer has received whole.
    pub delivered_groups: u64,
    /// Those that the viewer's link did not carry within its max age.
    pub skipped_groups: u64,
    /// Those that the encoder or the mesh left incomplete, or that the cache evicted.
    pub aborted_groups: u64,
    /// The longest time for which a group was still on its way after the next one had begun.
    pub max_queue_delay_ms: u64,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct ViewerSubscription {
    pub broadcast: String,
    pub track: String,
    /// The time of the request, from the session's start.
    pub start_ms: u64,
    /// `requested`, `active`, `ended`, or `failed`.
    pub state: String,
    pub error: Option<String>,
    /// From the request for the catalog that led to this one, until that was sent.
    pub catalog_ms: Option<u64>,
    /// From this request, until the gateway had the track from the mesh.
    pub mesh_ms: Option<u64>,
    /// From the request for the catalog if there was one, or else from this one, until the first frame was sent.
    pub first_keyframe_ms: Option<u64>,
    /// That of the last group.
    pub queue_delay_ms: u64,
    #[serde(flatten)]
    pub totals: DeliveryTotals,
}
