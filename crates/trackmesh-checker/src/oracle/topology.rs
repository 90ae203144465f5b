//! The mesh as a graph, and which of its parts work.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use trackmesh_trace::{Client, Fault, Micros, Trace};

/// The relays and links that are certain to work after a sequence of faults.
#[derive(Clone)]
pub(crate) struct FaultState {
    is_stopped: Vec<bool>,
    was_stopped: Vec<bool>,
    /// For each relay that loses power, the time by which it certainly has.
    pub power_loss_times: Vec<Option<Micros>>,
    is_cut: Vec<bool>,
    /// The end of each partition in force, and which relays are inside it.
    partitions: Vec<(Micros, Vec<bool>)>,
}

impl FaultState {
    pub fn new(trace: &Trace) -> Self {
        let [is_stopped, was_stopped] = [(); 2].map(|()| vec![false; trace.relays.len()]);
        Self {
            is_stopped,
            was_stopped,
            power_loss_times: vec![None; trace.relays.len()],
            is_cut: vec![false; trace.links.len()],
            partitions: Vec::new(),
        }
    }

    /// Applies the leading `faults` that are due at `now`, and removes them from the slice.
    /// Returns whether the state may have changed.
    pub fn advance(&mut self, faults: &mut &[(Micros, Fault)], now: Micros) -> bool {
        let due_faults;
        (due_faults, *faults) = faults.split_at(faults.partition_point(|(at, _)| *at <= now));
        for (_, fault) in due_faults {
            match *fault {
                Fault::Kill { relay } | Fault::Drain { relay } | Fault::Pause { relay } => {
                    (self.is_stopped[relay], self.was_stopped[relay]) = (true, true);
                }
                Fault::Restart { relay } | Fault::Resume { relay } => self.is_stopped[relay] = false,
                Fault::Cut { link } => self.is_cut[link] = true,
                Fault::Heal { link } => self.is_cut[link] = false,
                Fault::PowerLoss { ref relays, until } => {
                    relays.iter().for_each(|relay| _ = self.power_loss_times[*relay].get_or_insert(until))
                }
                Fault::Partition { ref relays, until } => {
                    let mut is_inside = vec![false; self.is_stopped.len()];
                    relays.iter().for_each(|relay| is_inside[*relay] = true);
                    self.partitions.push((until, is_inside));
                }
            }
        }
        self.partitions.extract_if(.., |(until, _)| *until <= now).count() + due_faults.len() > 0
    }

    pub fn is_running(&self, relay: usize) -> bool {
        !self.is_stopped[relay] && self.power_loss_times[relay].is_none()
    }

    /// Iterates over the running relays to which `client` may be connected: its first relay, and
    /// also its fallbacks once that relay has stopped.
    pub fn list_client_relays<'a>(&'a self, client: &'a Client) -> impl Iterator<Item = usize> + 'a {
        let first_relay = client.relays[0];
        let count = if self.was_stopped[first_relay] { client.relays.len() } else { 1 };
        let is_available = move |relay: &usize| {
            self.power_loss_times[first_relay].is_none() && self.is_reachable(first_relay, *relay)
        };
        client.relays[..count].iter().copied().filter(is_available)
    }

    fn is_reachable(&self, from: usize, to: usize) -> bool {
        self.is_running(to) && self.partitions.iter().all(|(_, is_inside)| is_inside[from] == is_inside[to])
    }
}

/// One direction of a link.
#[derive(Clone, Copy)]
pub(crate) struct Edge {
    pub link: usize,
    pub neighbour: usize,
    cost: u64,
    rtt: Micros,
}

/// The cost of a path and its round-trip time, ordered by cost first.
pub(crate) type Distance = (u64, Micros);

pub(crate) struct Topology {
    /// Indexed by relay.
    pub edges: Vec<Vec<Edge>>,
    transit_costs: Vec<u64>,
}

impl Topology {
    pub fn new(trace: &Trace) -> Self {
        let mut edges = vec![Vec::new(); trace.relays.len()];
        for (index, link) in trace.links.iter().enumerate() {
            for (relay, neighbour) in [(link.from, link.to), (link.to, link.from)] {
                edges[relay].push(Edge { link: index, neighbour, cost: link.cost.into(), rtt: link.rtt });
            }
        }
        Self { edges, transit_costs: trace.relays.iter().map(|relay| relay.transit_cost.into()).collect() }
    }

    pub fn list_live_edges<'a>(
        &'a self,
        state: &'a FaultState,
        relay: usize,
    ) -> impl Iterator<Item = Edge> + 'a {
        let is_live = move |edge: &Edge| {
            state.is_running(relay) && !state.is_cut[edge.link] && state.is_reachable(relay, edge.neighbour)
        };
        self.edges[relay].iter().copied().filter(is_live)
    }

    /// Returns for each relay the lowest index of a relay in its connected component.
    pub fn label_components(&self, state: &FaultState) -> Vec<usize> {
        let mut labels = vec![usize::MAX; self.edges.len()];
        let mut stack = Vec::new();
        for root in 0..labels.len() {
            stack.push(root);
            while let Some(relay) = stack.pop() {
                if labels[relay] == usize::MAX {
                    labels[relay] = root;
                    stack.extend(self.list_live_edges(state, relay).map(|edge| edge.neighbour));
                }
            }
        }
        labels
    }

    /// Returns the distance of the cheapest live path from `source` to each relay (Dijkstra).
    pub fn measure_distances(&self, state: &FaultState, source: usize) -> Vec<Option<Distance>> {
        let mut distances = vec![None; self.edges.len()];
        let mut queue = BinaryHeap::from([Reverse(((0, 0), source))]);
        while let Some(Reverse(((cost, rtt), relay))) = queue.pop() {
            if distances[relay].is_some() {
                continue;
            }
            distances[relay] = Some((cost, rtt));
            for edge in self.list_live_edges(state, relay).filter(|edge| distances[edge.neighbour].is_none())
            {
                queue.push(Reverse(((self.extend_cost(cost, relay, edge), rtt + edge.rtt), edge.neighbour)));
            }
        }
        distances
    }

    /// Returns the cost of a path that reaches `relay` with `cost` and continues over `edge`.
    pub fn extend_cost(&self, cost: u64, relay: usize, edge: Edge) -> u64 {
        cost + edge.cost + if cost == 0 { 0 } else { self.transit_costs[relay] }
    }
}
