//! What only the oracle reads: the physical state of the links, and the tracks and claims of a relay.

use trackmesh_proto::Prefix;
use trackmesh_proto::status::TrackStatus;

use super::{LinkConfig, NodeId, World};

/// One link at one instant. It says nothing about the sessions on the link.
pub(crate) struct LinkState {
    /// The dialler, then the listener.
    pub nodes: [NodeId; 2],
    pub config: LinkConfig,
    /// Whether neither direction is cut, both processes run, and neither is a draining relay.
    pub is_working: bool,
    /// The same, but a draining relay counts.
    pub carries_bytes: bool,
    /// Whether a process at either end limits its read rate, or is short of CPU.
    pub has_slow_reader: bool,
}

impl World {
    pub(crate) fn iter_link_states(&self) -> impl Iterator<Item = LinkState> {
        self.links.iter().map(|link| {
            let get_driver =
                |node: NodeId| self.nodes[node.0].process.as_ref().map(|process| &process.driver);
            let is_serving = |node| {
                get_driver(node).is_some_and(|driver| {
                    !driver.is_paused && (driver.drain_deadline.is_none() || !self.is_relay(node))
                })
            };
            LinkState {
                nodes: link.nodes,
                config: link.config,
                is_working: link.cut_counts == [0; 2] && link.nodes.into_iter().all(is_serving),
                carries_bytes: link.cut_counts == [0; 2]
                    && link.nodes.iter().all(|node| self.is_running(*node)),
                has_slow_reader: link.nodes.into_iter().any(|node| {
                    self.has_cpu_backlog(node)
                        || get_driver(node).is_some_and(|driver| driver.read_rate.is_some())
                }),
            }
        })
    }

    /// Lists the tracks within `prefix` that `relay` carries.
    pub fn list_relay_tracks(&self, relay: NodeId, prefix: &Prefix) -> Vec<TrackStatus> {
        let Some(process) = &self.nodes[relay.0].process else { return Vec::new() };
        self.get_relay(relay).list_tracks(process.read_clock(self.now), prefix, usize::MAX)
    }

    /// Lists the prefixes that `relay` claims as an origin.
    pub(crate) fn list_local_claims(&self, relay: NodeId) -> Vec<String> {
        let origins = self.has_process(relay).then(|| self.get_relay(relay).list_origins(&Prefix::root()));
        origins
            .into_iter()
            .flatten()
            .filter(|origin| origin.is_local)
            .flat_map(|origin| origin.claims)
            .collect()
    }
}
