//! The least loaded paths from a publisher's relays to those of a track's subscribers.

use std::iter::successors;

use pathfinding::directed::dijkstra::dijkstra;
use rustc_hash::FxHashMap;
use trackmesh_trace::Client;

use super::queues::{Channel, Load, Queues};
use crate::oracle::{FaultState, Topology};

pub(super) struct Network<'a> {
    pub topology: &'a Topology,
    pub state: FaultState,
    pub queues: Queues,
}

#[derive(Clone, Copy)]
struct Hop {
    sender: usize,
    channel: Channel,
}

impl Network<'_> {
    /// Iterates over the live hops that end at `relay`, with the cost of each for `load`.
    fn list_hops(&self, relay: usize, load: Load) -> impl Iterator<Item = (Hop, u64)> {
        self.topology.list_live_edges(&self.state, relay).map(move |edge| {
            let channel = Channel::new(edge.link, edge.neighbour, relay);
            (Hop { sender: edge.neighbour, channel }, 1 + self.queues.compute_cost(channel, load))
        })
    }
}

/// The hop on which each relay receives a track, or `None` for a relay of the publisher.
#[derive(Default)]
pub(super) struct Tree(FxHashMap<usize, Option<Hop>>);

impl Tree {
    pub fn new(state: &FaultState, publisher: &Client) -> Self {
        Self(list_available_relays(state, publisher).map(|relay| (relay, None)).collect())
    }

    pub fn contains(&self, relay: usize) -> bool {
        self.0.contains_key(&relay)
    }

    /// Extends the tree to a relay of `subscriber`, and returns that relay, or `None` without a live path.
    /// Each new hop gets the load that `get_load` returns for its receiver.
    pub fn add_subscriber(
        &mut self,
        network: &mut Network<'_>,
        subscriber: &Client,
        get_load: impl Fn(usize) -> Load,
    ) -> Option<usize> {
        // The search runs upstream, from the node `None`, which is the subscriber.
        let list_senders = |node: &Option<usize>| -> Vec<_> {
            match *node {
                None => {
                    list_available_relays(&network.state, subscriber).map(|relay| (Some(relay), 0)).collect()
                }
                Some(relay) => network
                    .list_hops(relay, get_load(relay))
                    .map(|(hop, cost)| (Some(hop.sender), cost))
                    .collect(),
            }
        };
        let (path, _) = dijkstra(&None, list_senders, |node| node.is_some_and(|relay| self.contains(relay)))?;
        let relays: Vec<usize> = path.into_iter().flatten().collect();
        for &[relay, sender] in relays.array_windows() {
            let hops = network.list_hops(relay, get_load(relay)).filter(|(hop, _)| hop.sender == sender);
            let (hop, _) = hops.min_by_key(|(_, cost)| *cost).expect("the path consists of live hops");
            network.queues.add_load(hop.channel, get_load(relay));
            self.0.insert(relay, Some(hop));
        }
        relays.first().copied()
    }

    /// Iterates over the channels from `relay` back to the publisher.
    pub fn list_channels(&self, relay: usize) -> impl Iterator<Item = Channel> {
        successors(self.0[&relay], |hop| self.0[&hop.sender]).map(|hop| hop.channel)
    }
}

fn list_available_relays(state: &FaultState, client: &Client) -> impl Iterator<Item = usize> {
    client.relays.iter().copied().filter(|relay| state.is_available_to(client, *relay))
}
