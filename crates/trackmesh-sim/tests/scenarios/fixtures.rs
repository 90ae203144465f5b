//! The chain, the encoders and the link failures that the grids share.

use std::time::Duration;

use trackmesh_proto::{ClientConfig, DEFAULT_PRIORITY};

use crate::common::*;
use crate::grid::*;

pub const CAMERA: &str = "/league/match-17/cam-4/720p";
pub const RETENTION: Duration = seconds(10);
pub const CLOCK_SKEW: Duration = seconds(3_600);

/// A publisher, three relays and a subscriber, in a row.
pub struct Chain {
    pub publisher: NodeId,
    pub relays: [NodeId; 3],
    pub subscriber: NodeId,
}

/// A link of a [`Chain`], named after its upstream end or its client.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Hop {
    Publisher,
    Origin,
    Transit,
    Subscriber,
}

pub const HOPS: [Hop; 4] = [Hop::Publisher, Hop::Origin, Hop::Transit, Hop::Subscriber];

/// How a link stops working. Dials time out in each case.
#[derive(Clone, Copy, Debug)]
pub enum Break {
    Silent,
    /// Both ends see their connections fail.
    Reset,
    /// Only the bytes from the first end are held.
    OneWay,
}

pub const BREAKS: [Break; 3] = [Break::Silent, Break::Reset, Break::OneWay];

/// What determines the rank of a publisher, apart from its start time.
#[derive(Clone, Copy, Debug)]
pub struct Encoder {
    pub priority: u8,
    /// How far its clock is ahead.
    pub skew: Duration,
}

impl Chain {
    /// Returns a chain whose subscriber has requested `prefixes`, with faults announced to the oracle.
    pub fn start(simulation: &mut Simulation, encoder: Encoder, prefixes: &[&str]) -> Result<Self> {
        let relays = add_chain(&mut simulation.world, LinkConfig::with_delay(millis(10)));
        let publisher = encoder.add_publisher(&mut simulation.world, "publisher", relays[0]);
        let subscriber = simulation.world.add_subscriber("subscriber", &relays[2..]);
        simulation.set_interest(subscriber, prefixes);
        simulation.run_for(seconds(3))?;
        simulation.begin_faults();
        Ok(Self { publisher, relays, subscriber })
    }

    /// Returns the upstream and the downstream end of `hop`.
    pub fn get_ends(&self, hop: Hop) -> [NodeId; 2] {
        let nodes = [self.publisher, self.relays[0], self.relays[1], self.relays[2], self.subscriber];
        [nodes[hop as usize], nodes[hop as usize + 1]]
    }
}

impl Break {
    pub fn inject(self, world: &mut World, [first, second]: [NodeId; 2]) {
        match self {
            Self::Silent => world.cut_link(first, second),
            Self::OneWay => world.cut_direction(first, second),
            Self::Reset => {
                world.reset_connections(first, second);
                world.reset_connections(second, first);
                world.cut_link(first, second);
            }
        }
    }

    pub fn repair(self, world: &mut World, [first, second]: [NodeId; 2]) {
        match self {
            Self::Silent | Self::Reset => world.heal_link(first, second),
            Self::OneWay => world.heal_direction(first, second),
        }
    }
}

impl Encoder {
    pub const DEFAULT: Self = Self { priority: DEFAULT_PRIORITY, skew: Duration::ZERO };

    pub fn add_publisher(self, world: &mut World, name: &str, relay: NodeId) -> NodeId {
        let (name, source_priority, clock_offset) = (name.into(), self.priority, self.skew);
        let config = ClientConfig { name, source_priority, clock_offset, ..ClientConfig::default() };
        let publisher = world.add_node(NodeConfig::Publisher(config));
        world.add_link(publisher, relay, LinkConfig::default());
        publisher
    }
}

/// Adds a subscriber of `prefix` that has only `relay` in its list.
pub fn add_viewer(simulation: &mut Simulation, relay: NodeId, prefix: &str) -> NodeId {
    let viewer = add_linked_subscriber(&mut simulation.world, relay, LinkConfig::default(), None);
    simulation.set_interest(viewer, &[prefix]);
    viewer
}

/// Lets the mesh recover, ends every track, and lets the ends arrive.
pub fn finish_tracks(simulation: &mut Simulation) -> Result<()> {
    simulation.run_for(RECOVERY_TIME)?;
    simulation.end_all_tracks();
    Ok(simulation.end_faults(seconds(2))?)
}
