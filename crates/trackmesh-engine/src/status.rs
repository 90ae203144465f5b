//! Read-only snapshots of a relay, for the admin API, metrics and tests.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::{Path, Source, TokenIdentity};

macro_rules! define_snapshots {
    ($($item:item)*) => {$(
        #[derive(Clone, Debug, Default, PartialEq)]
        #[cfg_attr(feature = "serde", derive(serde::Serialize, serde::Deserialize))]
        $item
    )*};
}

define_snapshots! {
    /// One established session, in the shape of `GET /v1/sessions`.
    #[non_exhaustive]
    pub struct SessionStatus {
        pub id: u64,
        /// A relay's id or a client's name.
        pub peer: String,
        /// `relay` or `client`.
        pub kind: String,
        /// The `jti` claim of a client's token.
        pub token_id: Option<String>,
        /// The `sub` claim of a client's token.
        pub subject: Option<String>,
        /// The admin address that a relay peer reported; otherwise empty.
        pub admin_address: String,
        pub link_cost: u32,
        /// False after `unusable_timeout` without progress (L1).
        pub is_usable: bool,
        pub uptime_ms: u64,
        /// Bytes written that the peer has not yet reported as read.
        pub unacknowledged_bytes: u64,
        /// What this end asked for.
        pub inbound: DirectionStatus,
        /// What the peer asked for.
        pub outbound: DirectionStatus,
        pub watch_inbound: DirectionStatus,
        pub watch_outbound: DirectionStatus,
    }

    /// One direction of a session.
    #[non_exhaustive]
    pub struct DirectionStatus {
        /// The interest set in force, sorted by origin and prefix.
        pub interest: Vec<InterestStatus>,
        pub route_count: u64,
        /// An order-independent hash of the routes, in hexadecimal.
        pub route_digest: String,
        pub frame_count: u64,
        pub payload_bytes: u64,
        /// All bytes in the direction of the records that are not part of a record.
        pub control_bytes: u64,
        /// Bytes of record headers.
        pub header_bytes: u64,
        /// Inbound payload bytes that were already in the cache (P6).
        pub duplicate_bytes: u64,
        /// Edits applied to the interest set.
        pub edit_count: u64,
        /// Outbound only: edits that arrived while an edit of this end awaited its marker.
        pub crossing_edit_count: u64,
        /// Routes announced, unparked, withdrawn, or dropped by a cut.
        pub route_change_count: u64,
    }

    #[non_exhaustive]
    pub struct InterestStatus {
        /// An origin's incarnation in hexadecimal, or `*` for any origin.
        pub origin: String,
        pub prefix: String,
        /// The part of the tracks that is requested, if the origin is split between upstreams (R9).
        pub share: Option<u8>,
    }

    /// One track that the relay carries.
    pub struct TrackStatus {
        pub path: String,
        pub epoch: String,
        pub age_ms: u64,
        pub is_ended: bool,
        /// `live`, `held`, `stalled`, or `pending` during a failover.
        pub state: String,
        pub source_priority: u8,
        pub priority: u8,
        /// How long the newest records had waited at earlier hops, in steps of 50 ms up to 12,750.
        pub queue_delay_ms: u64,
        /// At the origin: for how long the publisher's queue has not been empty.
        #[cfg_attr(feature = "serde", serde(default))]
        pub publisher_backlog_ms: u64,
        /// The start of the newest group.
        pub join_seq: u64,
        /// One more than the newest record received.
        pub head_seq: u64,
        /// Time since the newest record arrived.
        pub idle_ms: u64,
        pub cached_bytes: u64,
        pub upstreams: Vec<RouteStatus>,
        pub downstreams: Vec<RouteStatus>,
    }

    /// One track's route on one session.
    pub struct RouteStatus {
        pub session: u64,
        pub peer: String,
        pub origin: String,
        /// The `seq` of the next live record on the session.
        pub cursor: u64,
        /// How long the record at `cursor` has waited at this relay, or the first skipped one while only gaps have
        /// followed it. It is an estimate if the record has left the cache.
        pub lag_ms: u64,
    }

    /// One known origin.
    pub struct OriginStatus {
        pub origin: String,
        pub relay_id: String,
        pub is_local: bool,
        /// The session that interest in the origin goes to; `None` if local or unreachable.
        pub upstream_session: Option<u64>,
        /// The cost of the selected path; `None` if unreachable.
        pub cost: Option<u64>,
        pub hop_count: u64,
        pub claims: Vec<String>,
    }

    /// An origin that has been unreachable for so long that it has left the routing table.
    pub struct LostOrigin {
        pub relay_id: String,
        /// A prefix within which it had tracks.
        pub claim: String,
        /// Time since it became unreachable.
        pub lost_ms: u64,
    }
}

/// A change of the source that is on air for `path`. The relay is the origin of at least one of the two.
#[derive(Clone, Debug)]
pub struct SourceSwitch {
    /// The number of the relay's earlier switches.
    pub index: u64,
    pub path: Path,
    pub previous_source: Source,
    pub source: Source,
    /// Whether a greater source than `source` has been on air.
    pub is_backup: bool,
    /// The client name of `source`, if this relay is its origin.
    pub publisher: Option<String>,
    /// That of `publisher`.
    pub token_identity: Option<Box<TokenIdentity>>,
}

/// One reading of a session with a relay.
#[derive(Clone, Debug, Default)]
pub struct LinkSample {
    pub session: u64,
    pub peer: String,
    pub admin_address: String,
    pub is_usable: bool,
    pub uptime: Duration,
    pub received_bytes: u64,
    /// Those that the peer has read, so bytes that wait in a buffer do not count.
    pub sent_bytes: u64,
    /// How long records wait for the link, in the cache and in the buffers between the two ends.
    pub outbound_lag: Duration,
    /// The peer's `outbound_lag`, or zero if it has not reported one lately.
    pub inbound_lag: Duration,
}

/// What one track contributes to the links that carry it.
#[derive(Clone, Debug)]
pub struct TrackTraffic {
    pub path: Path,
    /// The rate at which it is published; 1 if that is unknown or the track is idle.
    pub bytes_per_second: f64,
    /// As [`TrackStatus::queue_delay_ms`], but zero for an idle track.
    pub queue_delay: Duration,
    /// The id of each session, and whether the track is outbound on it.
    pub links: Vec<(u64, bool)>,
}

/// Upper bounds of the buckets of a [`Histogram`], in microseconds.
pub const HISTOGRAM_BOUNDS_MICROS: [u64; 12] =
    [500, 1_000, 2_500, 5_000, 10_000, 25_000, 50_000, 100_000, 250_000, 500_000, 1_000_000, 5_000_000];

/// A distribution of durations.
#[derive(Clone, Debug, Default, Eq, PartialEq)]
#[non_exhaustive]
pub struct Histogram {
    /// Samples in each bucket, not cumulative. The last bucket has no upper bound.
    pub bucket_counts: [u64; HISTOGRAM_BOUNDS_MICROS.len() + 1],
    pub sum: Duration,
}

impl Histogram {
    pub fn record(&mut self, sample: Duration) {
        let micros = crate::time::to_micros(sample);
        self.bucket_counts[HISTOGRAM_BOUNDS_MICROS.partition_point(|bound| *bound < micros)] += 1;
        self.sum = self.sum.saturating_add(sample);
    }
}

/// A relay's totals and table sizes. Every key comes from a fixed set, and is always present.
#[derive(Clone, Debug, Default, Eq, PartialEq)]
#[non_exhaustive]
pub struct Metrics {
    /// Totals since the process started, closed sessions included. Among the keys are
    /// `frames_received`, `frames_sent`, `payload_bytes_received`, `payload_bytes_sent`,
    /// `duplicate_bytes_received`, `header_bytes_sent`, `control_bytes_received`,
    /// `control_bytes_sent`, `edits_received`, `edits_sent` and `upstream_changes`.
    pub counters: BTreeMap<&'static str, u64>,
    /// Current table sizes. Among the keys are `relay_sessions`, `client_sessions`, `tracks`,
    /// `inbound_routes`, `outbound_routes`, `origins` and `cache_bytes`.
    pub gauges: BTreeMap<&'static str, u64>,
    /// `GAP` messages sent, by reason.
    pub gaps: BTreeMap<&'static str, u64>,
    /// Closed sessions, by close code.
    pub closes: BTreeMap<&'static str, u64>,
    /// From a client's edit to the first record sent on each newly covered route.
    pub join_time: Histogram,
    /// From this relay's edit to its marker.
    pub marker_time: Histogram,
    /// Time in the cache of the first record of each batch.
    pub lag: Histogram,
}
