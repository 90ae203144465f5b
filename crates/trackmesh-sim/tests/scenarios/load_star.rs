//! A mesh in which both clients have a fallback relay, and each link or relay can be the bottleneck.

use std::time::Duration;

use trackmesh_proto::ClientConfig;

use crate::common::*;
use crate::grid::*;
use crate::load_fixtures::*;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Bottleneck {
    PublisherLink,
    /// The origin reads slowly.
    Origin,
    OriginLink,
    EdgeLink,
    Edge,
    SubscriberLink,
}

pub const BOTTLENECKS: [Bottleneck; 6] = [
    Bottleneck::PublisherLink,
    Bottleneck::Origin,
    Bottleneck::OriginLink,
    Bottleneck::EdgeLink,
    Bottleneck::Edge,
    Bottleneck::SubscriberLink,
];

/// A publisher with two origins and a subscriber with two edges, each of which has one link, to the hub.
pub struct Star {
    pub publisher: NodeId,
    pub origins: [NodeId; 2],
    pub hub: NodeId,
    pub edges: [NodeId; 2],
    pub subscriber: NodeId,
    pub track: TrackId,
}

impl Star {
    pub fn start(
        simulation: &mut Simulation,
        link: LinkConfig,
        pattern: TrackPattern,
        max_lag: Option<Duration>,
    ) -> Result<Self> {
        let world = &mut simulation.world;
        let hub = world.add_relay("hub");
        let [origins, edges] =
            [["origin-0", "origin-1"], ["edge-0", "edge-1"]].map(|ids| ids.map(|id| world.add_relay(id)));
        let publisher = world.add_publisher("encoder", &[]);
        let config = ClientConfig { name: "viewer".into(), max_lag, ..ClientConfig::default() };
        let subscriber = world.add_node(NodeConfig::Subscriber(config));
        for (client, relays) in [(publisher, origins), (subscriber, edges)] {
            for relay in relays {
                world.add_link(relay, hub, link);
                world.add_link(client, relay, link);
            }
        }
        simulation.set_interest(subscriber, &["/league"]);
        simulation.run_for(seconds(3))?;
        let track = simulation.publish_track(publisher, "/league/camera", pattern);
        simulation.run_for(seconds(5))?;
        Ok(Self { publisher, origins, hub, edges, subscriber, track })
    }

    /// Limits `bottleneck` at the relay with `index` in its client's list.
    pub fn set_limit(
        &self,
        simulation: &mut Simulation,
        bottleneck: Bottleneck,
        index: usize,
        kilobit_rate: Option<usize>,
    ) {
        let (origin, edge) = (self.origins[index], self.edges[index]);
        let byte_rate = kilobit_rate.map(|rate| rate as u64 * 125);
        simulation.begin_faults();
        match bottleneck {
            Bottleneck::PublisherLink => limit_link(simulation, [self.publisher, origin], kilobit_rate),
            Bottleneck::Origin => simulation.world.set_read_rate(origin, byte_rate),
            Bottleneck::OriginLink => limit_link(simulation, [origin, self.hub], kilobit_rate),
            Bottleneck::EdgeLink => limit_link(simulation, [edge, self.hub], kilobit_rate),
            Bottleneck::Edge => simulation.world.set_read_rate(edge, byte_rate),
            Bottleneck::SubscriberLink => limit_link(simulation, [self.subscriber, edge], kilobit_rate),
        }
    }

    /// Returns the most moves that overload has caused for one of the two clients.
    pub fn count_moves(&self, world: &World) -> u64 {
        let get_move_count = |client| world.get_metrics(client).counters["load_moves"];
        get_move_count(self.publisher).max(get_move_count(self.subscriber))
    }

    /// Returns the bytes that the publisher has sent to, and the subscriber been sent by, their relays at `index`.
    pub fn count_client_bytes(&self, world: &World, index: usize) -> u64 {
        world.get_written_bytes(self.publisher, self.origins[index])
            + world.get_written_bytes(self.edges[index], self.subscriber)
    }
}
