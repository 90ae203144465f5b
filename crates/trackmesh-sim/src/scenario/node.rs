//! The settings of a node that scenarios vary.

use std::time::Duration;

use trackmesh_proto::{ClientConfig, Limits, RelayConfig, Timers};

use crate::{NodeConfig, millis};

/// Exceeds the longest break. The default would make each teardown five times as long.
const TOMBSTONE_DURATION: Duration = millis(60_000);

#[derive(Clone, Copy, Debug, Default, Eq, PartialEq, serde::Deserialize, serde::Serialize)]
pub enum Role {
    #[default]
    Relay,
    Publisher,
    Subscriber,
    Watcher,
}

/// A limit that is `None` has its default value.
#[derive(Clone, Debug, Default, serde::Deserialize, serde::Serialize)]
pub struct NodePlan {
    pub role: Role,
    pub name: String,
    pub flush_interval: Duration,
    pub park_duration: Duration,
    pub cache_bytes: Option<usize>,
    pub max_group_bytes: Option<usize>,
    /// Only a relay uses this field, and only a client the following ones.
    pub transit_cost: u32,
    pub max_lag: Option<Duration>,
    pub source_priority: u8,
    pub clock_offset: Duration,
}

impl NodePlan {
    pub fn build_config(&self) -> NodeConfig {
        let Self { transit_cost, max_lag, source_priority, clock_offset, .. } = *self;
        let timers = Timers::default()
            .with_flush_interval(self.flush_interval)
            .with_park_duration(self.park_duration)
            .with_tombstone_duration(TOMBSTONE_DURATION);
        let mut limits = Limits::default();
        limits.cache_bytes = self.cache_bytes.unwrap_or(limits.cache_bytes);
        limits.max_group_bytes = self.max_group_bytes.unwrap_or(limits.max_group_bytes);
        let build_client = match self.role {
            Role::Relay => {
                let defaults = RelayConfig::new(self.name.parse().expect("`name` is a valid relay id"));
                return NodeConfig::Relay(RelayConfig { transit_cost, limits, timers, ..defaults });
            }
            Role::Publisher => NodeConfig::Publisher,
            Role::Subscriber => NodeConfig::Subscriber,
            Role::Watcher => NodeConfig::Watcher,
        };
        let (name, defaults) = (self.name.clone(), ClientConfig::default());
        build_client(ClientConfig {
            name,
            max_lag,
            source_priority,
            clock_offset,
            limits,
            timers,
            ..defaults
        })
    }
}
