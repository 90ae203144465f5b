//! Random meshes with cycles, their clients and their settings.

use std::time::Duration;

use fastrand::Rng;
use trackmesh_proto::DEFAULT_PRIORITY;
use trackmesh_proto::limits::MIN_CACHE_BYTES;

use super::node::{NodePlan, Role};
use super::{Profile, choose_item, draw_duration, draw_scaled_duration};
use crate::{LinkConfig, NodeId, millis};

/// Bounds the one-way delay between any two clients. The round trip then stays below the grace
/// period, after which `SYNCED` no longer waits (E5).
const MAX_PATH_DELAY: Duration = millis(330);
/// The longest `flush_interval` of a node.
const MAX_FLUSH_INTERVAL: Duration = millis(20);
/// The lowest capacity of a link without a fault. It exceeds any workload.
pub(super) const LINK_BYTES_PER_SECOND: u64 = 10_000_000;

#[derive(Clone, Debug, serde::Deserialize, serde::Serialize)]
pub struct LinkPlan {
    /// The dialler, then the listener.
    pub nodes: [NodeId; 2],
    pub config: LinkConfig,
    /// Whether [`Profile::LivePath`] spares the link.
    pub is_backbone: bool,
}

#[derive(Clone, serde::Deserialize, serde::Serialize)]
pub struct Topology {
    /// Indexed by [`NodeId`]. Relays come first, and backbone relays first among them.
    pub nodes: Vec<NodePlan>,
    pub links: Vec<LinkPlan>,
    pub relay_count: usize,
    pub backbone_count: usize,
    max_link_delay: Duration,
    has_small_max_lag: bool,
    has_tiny_client_caches: bool,
}

impl Topology {
    pub(super) fn generate(rng: &mut Rng, profile: Profile) -> Self {
        let relay_count = rng.usize(if profile == Profile::LivePath { 3 } else { 1 }..=8);
        let max_link_delay = millis(choose_item(rng, &[1, 10, 40, 150]));
        let mut topology = Self {
            nodes: Vec::new(),
            links: Vec::new(),
            relay_count,
            backbone_count: rng.usize(1..=relay_count.div_ceil(2)),
            max_link_delay: max_link_delay.min(MAX_PATH_DELAY / (relay_count as u32 + 1)),
            has_tiny_client_caches: profile.allows_loss() && rng.u8(..3) == 0,
            has_small_max_lag: profile.allows_loss() && rng.bool(),
        };
        topology.add_relays(rng, profile);
        topology.add_clients(rng, Role::Publisher, "p", 1..=3);
        topology.add_clients(rng, Role::Subscriber, "s", 1..=4);
        topology.add_clients(rng, Role::Watcher, "w", 0..=1);
        topology
    }

    /// Returns the time in which a new track reaches a subscriber: the claim is advertised and
    /// pulled on each hop, the edit travels back, and the records follow, perhaps after a fetch.
    pub fn get_propagation_bound(&self) -> Duration {
        millis(1000) + 7 * self.max_link_delay * (self.relay_count as u32 + 1)
    }

    /// Returns the longest time that a message takes from one client to another.
    pub fn get_path_delay(&self) -> Duration {
        (self.max_link_delay + MAX_FLUSH_INTERVAL) * (self.relay_count as u32 + 1)
    }

    pub fn list_publishers(&self) -> Vec<NodeId> {
        self.list_nodes(&[Role::Publisher])
    }

    /// Returns the first relay in the list of `client`.
    pub fn get_first_relay(&self, client: NodeId) -> NodeId {
        self.links.iter().find(|link| link.nodes[0] == client).expect("a client has a link").nodes[1]
    }

    pub fn list_nodes(&self, roles: &[Role]) -> Vec<NodeId> {
        (0..self.nodes.len()).filter(|index| roles.contains(&self.nodes[*index].role)).map(NodeId).collect()
    }

    fn add_relays(&mut self, rng: &mut Rng, profile: Profile) {
        let extra_link_probability = choose_item(rng, &[0.1, 0.3, 0.6]);
        // A relay fetches what it has evicted (D2), so a tiny cache is no reason for a loss.
        let has_tiny_caches = profile != Profile::NoFaults && rng.u8(..4) == 0;
        let has_small_groups = profile.allows_loss() && rng.u8(..4) == 0;
        for index in 0..self.relay_count {
            let cache_bytes = (has_tiny_caches && rng.bool()).then_some(MIN_CACHE_BYTES);
            let max_group_bytes =
                (has_small_groups && rng.bool()).then(|| choose_item(rng, &[500, 4_000, 30_000]));
            let transit_cost = choose_item(rng, &[0, 1_000, 0, 100]);
            let node = draw_node(rng, Role::Relay, format!("r{index}"));
            self.nodes.push(NodePlan { cache_bytes, max_group_bytes, transit_cost, ..node });
            // The parent links form a spanning tree, whose first `backbone_count` relays are the backbone.
            let parent = rng.usize(..index.max(1));
            for other in 0..index {
                if other == parent || rng.f64() < extra_link_probability {
                    let mut ends = [index, other];
                    rng.shuffle(&mut ends);
                    let is_backbone = other == parent && index < self.backbone_count;
                    self.add_link(rng, ends, is_backbone);
                    if rng.u8(..10) == 0 {
                        self.add_link(rng, [ends[1], ends[0]], is_backbone);
                    }
                }
            }
        }
    }

    fn add_clients(
        &mut self,
        rng: &mut Rng,
        role: Role,
        name_prefix: &str,
        counts: std::ops::RangeInclusive<usize>,
    ) {
        for index in 0..rng.usize(counts) {
            let (name, max_lag) = (format!("{name_prefix}{index}"), self.draw_max_lag(rng));
            let backbone_relay = rng.usize(..self.backbone_count);
            let mut relays: Vec<usize> =
                (0..self.relay_count).filter(|relay| *relay != backbone_relay).collect();
            rng.shuffle(&mut relays);
            relays.truncate(rng.usize(..=2));
            relays.push(backbone_relay);
            for relay in relays {
                self.add_link(rng, [self.nodes.len(), relay], relay == backbone_relay);
            }
            let cache_bytes = (self.has_tiny_client_caches && rng.bool()).then_some(MIN_CACHE_BYTES);
            let node = draw_node(rng, role, name);
            let source_priority = choose_item(rng, &[DEFAULT_PRIORITY, DEFAULT_PRIORITY, 0, 200]);
            let clock_offset = draw_scaled_duration(rng, &[0, 0, 300, 5_000, 3_600_000]);
            self.nodes.push(NodePlan { cache_bytes, max_lag, source_priority, clock_offset, ..node });
        }
    }

    /// Adds a link whose capacity exceeds any workload. Only a fault overloads it.
    fn add_link(&mut self, rng: &mut Rng, ends: [usize; 2], is_backbone: bool) {
        let total_delay = draw_duration(rng, self.max_link_delay) + Duration::from_micros(20);
        let jitter = if rng.bool() { total_delay / 4 } else { Duration::ZERO };
        let config = LinkConfig {
            has_tls: false,
            delay: total_delay - jitter,
            jitter,
            bytes_per_second: choose_item(rng, &[None, None, None, Some(LINK_BYTES_PER_SECOND)]),
            send_buffer_bytes: choose_item(rng, &[1, 300, 4 << 10, 64 << 10, 64 << 10]),
            window_bytes: choose_item(rng, &[512 << 10, 4 << 20]),
            split_probability: choose_item(rng, &[0.0, 0.0, 0.1, 0.5]),
            cost: choose_item(rng, &[None, None, Some(1), Some(10), Some(25)]),
            max_lag: self.draw_max_lag(rng).filter(|_| ends[0] < self.relay_count),
        };
        self.links.push(LinkPlan { nodes: ends.map(NodeId), config, is_backbone });
    }

    fn draw_max_lag(&self, rng: &mut Rng) -> Option<Duration> {
        (self.has_small_max_lag && rng.bool()).then(|| millis(choose_item(rng, &[100, 500, 2_000])))
    }
}

/// Varies the timers on which nodes need not agree.
fn draw_node(rng: &mut Rng, role: Role, name: String) -> NodePlan {
    let flush_interval = choose_item(rng, &[Duration::ZERO, millis(4), millis(4), MAX_FLUSH_INTERVAL]);
    let park_duration = millis(choose_item(rng, &[200, 3_000, 3_000]));
    NodePlan { role, name, flush_interval, park_duration, ..NodePlan::default() }
}
