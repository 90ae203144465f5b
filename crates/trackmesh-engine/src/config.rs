//! Protocol settings and their defaults.

use std::sync::Arc;
use std::time::Duration;

use crate::dial::MAX_REDIAL_DELAY;
use crate::{PrefixSet, RelayId};

/// Time that routing may take to converge after a failure, for the L4 check.
const CONVERGENCE_ALLOWANCE: Duration = Duration::from_millis(500);

/// Durations that relays and clients share.
#[derive(Clone, Debug, Eq, PartialEq, getset::WithSetters)]
#[getset(set_with = "pub")]
#[non_exhaustive]
pub struct Timers {
    /// The longest break that loses no record. Recovery timeouts derive from it (D1).
    pub retention: Duration,
    /// How long a cache keeps records for rewinds, if that is longer than `retention` (D10).
    pub cache_duration: Duration,
    /// The shortest time between two flushes of running tracks' records, at any load. A publisher waits half as long.
    pub flush_interval: Duration,
    /// The time between two batches that a relay of a large, loaded mesh asks for and accepts (L10). Zero disables them.
    pub batch_interval: Duration,
    /// The longest time between two reports of bytes read (L1).
    pub heartbeat_interval: Duration,
    /// Silence after which traffic moves away from a peer (L1).
    pub unusable_timeout: Duration,
    /// Silence after which a session closes (L1).
    pub close_timeout: Duration,
    /// How long routes to an unreachable origin or a lost publisher are held (E7).
    pub grace_period: Duration,
    /// How long a dropped route stays parked (E6).
    pub park_duration: Duration,
    /// How long an expired track can still be named to a subscriber that missed it.
    pub tombstone_duration: Duration,
}

/// Those of a dial that is in progress when a path returns, the next dial, TLS, `HELLO`, routes and edits.
const RECOVERY_ROUND_TRIPS: u32 = 12;

impl Default for Timers {
    fn default() -> Self {
        Self {
            retention: Duration::from_secs(10),
            cache_duration: Duration::ZERO,
            flush_interval: Duration::from_micros(500),
            // Three frames at 50 a second. The sum over a path stays below the round trips of the slowest joins.
            batch_interval: Duration::from_millis(62),
            heartbeat_interval: Duration::from_millis(250),
            unusable_timeout: Duration::from_millis(750),
            close_timeout: Duration::from_secs(2),
            grace_period: Duration::from_millis(900),
            park_duration: Duration::from_secs(3),
            tombstone_duration: Duration::from_secs(300),
        }
    }
}

/// Resource limits. A peer that exceeds one is closed with the matching [`crate::CloseCode`].
#[derive(Clone, Debug, Eq, PartialEq, getset::WithSetters)]
#[getset(set_with = "pub")]
#[non_exhaustive]
pub struct Limits {
    /// Established sessions of one relay.
    pub max_sessions: usize,
    /// Prefixes in one client's interest set.
    pub max_client_prefixes: usize,
    /// Edits per second from one client. A burst may use ten seconds' allowance.
    pub max_client_edit_rate: u32,
    /// Cached tracks of one publisher, over all the sessions that have its name and publish grant.
    pub max_client_routes: usize,
    /// Prefixes, and separately routes, on one session between relays. Also the cached tracks of all
    /// the publishers of one relay, of which one publish grant gets half, or `max_client_routes` if that is more.
    pub max_relay_entries: usize,
    /// Memory for cached records. The oldest records are evicted beyond it (D1).
    pub cache_bytes: usize,
    /// The largest open group that a new subscriber can join (D1).
    pub max_group_bytes: usize,
    /// The output above which a relay admits no new subscriber, although it has the CPU time (L9).
    pub max_output_bytes_per_second: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            max_sessions: 16_384,
            max_client_prefixes: 65_536,
            max_client_edit_rate: 2_000,
            max_client_routes: 1_000_000,
            max_relay_entries: 4_000_000,
            cache_bytes: 1 << 30,
            max_group_bytes: 64 << 20,
            max_output_bytes_per_second: usize::MAX,
        }
    }
}

/// Settings of a [`crate::RelayCore`].
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct RelayConfig {
    pub id: RelayId,
    /// Added to the cost of every path through this relay (R1).
    pub transit_cost: u32,
    /// How many peers the driver dials. Readiness waits for their paths, or for a timeout (L3).
    pub peer_count: usize,
    /// The sessions for which the driver has descriptors. Clients get none that a link has needed.
    pub session_descriptor_count: usize,
    /// The address of this relay's admin API, which neighbouring relays report; may be empty.
    pub admin_address: String,
    /// How long a relay that dials or has had a link may have none, and stay ready (L3). `None` is for ever.
    pub isolation_timeout: Option<Duration>,
    /// No client gets a track below these, and no peer gets one from a local publisher.
    pub denied_prefixes: Arc<PrefixSet>,
    pub timers: Timers,
    pub limits: Limits,
}

impl RelayConfig {
    pub fn new(id: RelayId) -> Self {
        let (timers, limits) = Default::default();
        Self {
            id,
            transit_cost: 0,
            peer_count: 0,
            session_descriptor_count: usize::MAX,
            admin_address: String::new(),
            isolation_timeout: Some(Duration::from_secs(5)),
            denied_prefixes: Arc::default(),
            timers,
            limits,
        }
    }
}

/// Settings of a client state machine.
#[derive(Clone)]
pub struct ClientConfig {
    /// The name in the relay's logs and admin API.
    pub name: String,
    /// The credential that the relay checks; empty for none.
    pub token: String,
    /// A random number by which a relay recognises this client's earlier session, for `max_sessions`; or 0.
    pub client_id: u64,
    /// The address of a gateway's admin API, and otherwise empty.
    pub admin_address: String,
    /// The lag at which the relay skips to the newest group (D11). `None` is just under retention.
    pub max_lag: Option<Duration>,
    /// How long before its coverage a subscriber's track starts (D10).
    pub rewind: Duration,
    /// The priority of a publisher's default [`crate::Source`].
    pub source_priority: u8,
    /// The time since the Unix epoch at [`crate::Timestamp::ZERO`]. It orders sources of equal priority.
    pub clock_offset: Duration,
    pub timers: Timers,
    pub limits: Limits,
}

impl Default for ClientConfig {
    fn default() -> Self {
        let (name, token, max_lag, rewind, clock_offset, timers, limits) = Default::default();
        Self {
            name,
            token,
            client_id: 0,
            admin_address: String::new(),
            max_lag,
            rewind,
            source_priority: crate::DEFAULT_PRIORITY,
            clock_offset,
            timers,
            limits,
        }
    }
}

/// Timers that contradict each other.
#[derive(Clone, Debug, Eq, PartialEq, thiserror::Error)]
#[error("`{name}` is {value:?}, and must exceed {bound_name} ({bound:?})")]
pub struct ConfigError {
    pub name: &'static str,
    value: Duration,
    bound_name: &'static str,
    bound: Duration,
}

impl Timers {
    /// Returns how long a recovery may take beyond its break: a redial, routes, edits and a fetch.
    pub(crate) fn get_max_recovery_time(&self) -> Duration {
        self.retention / 5 * 2
    }

    /// Returns the part of that time which is due to a path's `round_trip`.
    pub fn estimate_recovery_time(&self, round_trip: Duration) -> Duration {
        round_trip.saturating_mul(RECOVERY_ROUND_TRIPS).min(self.get_max_recovery_time())
    }

    /// Bounds how long the records of running tracks wait for a shared write.
    pub(crate) fn get_max_flush_delay(&self) -> Duration {
        (self.heartbeat_interval / 4).max(self.flush_interval)
    }

    /// Returns the longest time between two batches (L10).
    pub fn get_max_batch_interval(&self) -> Duration {
        self.heartbeat_interval / 2
    }

    /// Returns the `close_timeout` of a session with a relay that is short of CPU (L1).
    pub fn get_shortage_close_timeout(&self) -> Duration {
        self.close_timeout.saturating_mul(9) / 4
    }

    /// Returns how long a route stays pending after a change of upstream (E7).
    pub fn get_pending_timeout(&self) -> Duration {
        self.unusable_timeout.saturating_mul(2)
    }

    /// A lagging session skips whole groups before their records expire (D11).
    pub fn get_default_max_lag(&self) -> Duration {
        self.retention / 10 * 9
    }

    /// Checks the relations that lossless failover depends on (L4).
    pub fn validate(&self) -> Result<(), ConfigError> {
        let failover = self.close_timeout.saturating_add(MAX_REDIAL_DELAY + CONVERGENCE_ALLOWANCE);
        let two_heartbeats = self.heartbeat_interval.saturating_mul(2);
        let relations = [
            ("heartbeat_interval", self.heartbeat_interval, "`flush_interval`", self.flush_interval),
            ("unusable_timeout", self.unusable_timeout, "twice `heartbeat_interval`", two_heartbeats),
            ("close_timeout", self.close_timeout, "`unusable_timeout`", self.unusable_timeout),
            ("retention", self.retention, "twice the failover time", failover.saturating_mul(2)),
        ];
        match relations.into_iter().find(|(_, value, _, bound)| value <= bound) {
            Some((name, value, bound_name, bound)) => Err(ConfigError { name, value, bound_name, bound }),
            None => Ok(()),
        }
    }
}
