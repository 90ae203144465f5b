//! The mesh as a graph, and which of its parts work.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use trackmesh_trace::{Client, Fault, Micros, Trace};

#[derive(Clone, Copy, Eq, Hash, PartialEq)]
pub(super) enum Element {
    Relay(usize),
    Link(usize),
}

/// What a fault that the replayer imposes does to the mesh.
pub(super) enum Change {
    Failure(Element),
    Recovery(Element),
}

impl Change {
    pub fn from_fault(fault: &Fault) -> Option<Self> {
        match *fault {
            Fault::Kill { relay }
            | Fault::Drain { relay }
            | Fault::Pause { relay }
            | Fault::Throttle { relay, .. } => Some(Self::Failure(Element::Relay(relay))),
            Fault::Restart { relay } | Fault::Resume { relay } => Some(Self::Recovery(Element::Relay(relay))),
            Fault::Cut { link } => Some(Self::Failure(Element::Link(link))),
            Fault::Heal { link } => Some(Self::Recovery(Element::Link(link))),
            Fault::PowerLoss { .. } | Fault::Partition { .. } | Fault::Publisher { .. } => None,
        }
    }
}

/// The relays and links that are certain to work after a sequence of faults.
#[derive(Clone)]
pub(crate) struct FaultState {
    is_stopped: Vec<bool>,
    pub was_stopped: Vec<bool>,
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
                Fault::Kill { relay }
                | Fault::Drain { relay }
                | Fault::Pause { relay }
                | Fault::Throttle { relay, .. } => {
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
                Fault::Publisher { .. } => {}
            }
        }
        self.partitions.extract_if(.., |(until, _)| *until <= now).count() + due_faults.len() > 0
    }

    /// Cuts the links that have a rate limit. Returns whether there are any.
    pub fn cut_limited_links(&mut self, trace: &Trace) -> bool {
        self.is_cut.iter_mut().zip(&trace.links).for_each(|(is_cut, link)| *is_cut |= link.mbit_s.is_some());
        trace.links.iter().any(|link| link.mbit_s.is_some())
    }

    pub fn is_running(&self, relay: usize) -> bool {
        !self.is_stopped[relay] && self.power_loss_times[relay].is_none()
    }

    /// Returns whether `client`, which is on the host of its first relay, can reach `relay`.
    pub fn is_available_to(&self, client: &Client, relay: usize) -> bool {
        self.power_loss_times[client.relays[0]].is_none() && self.is_reachable(client.relays[0], relay)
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

    /// Iterates over the edges of `relay` that lead back along a cheapest path to the source of `distances`.
    pub fn list_previous_hops<'a>(
        &'a self,
        state: &'a FaultState,
        distances: &'a [Option<Distance>],
        relay: usize,
    ) -> impl Iterator<Item = Edge> + 'a {
        self.list_live_edges(state, relay).filter(move |edge| {
            (distances[edge.neighbour].zip(distances[relay])).is_some_and(|((cost, _), (own_cost, _))| {
                self.extend_cost(cost, edge.neighbour, *edge) == own_cost
            })
        })
    }

    /// Returns the relays to which a cheapest path from `source` includes one of `elements`.
    pub(super) fn list_relays_behind(
        &self,
        state: &FaultState,
        source: usize,
        elements: &[Element],
    ) -> Vec<usize> {
        let distances = self.measure_distances(state, source);
        let mut relays: Vec<usize> =
            (0..distances.len()).filter(|relay| distances[*relay].is_some()).collect();
        relays.sort_by_key(|relay| distances[*relay]);
        let mut is_behind = vec![false; distances.len()];
        relays.retain(|&relay| {
            is_behind[relay] = elements.contains(&Element::Relay(relay))
                || (self.list_previous_hops(state, &distances, relay))
                    .any(|edge| is_behind[edge.neighbour] || elements.contains(&Element::Link(edge.link)));
            is_behind[relay]
        });
        relays
    }

    /// Returns the cost of a path that reaches `relay` with `cost` and continues over `edge`.
    fn extend_cost(&self, cost: u64, relay: usize, edge: Edge) -> u64 {
        cost + edge.cost + if cost == 0 { 0 } else { self.transit_costs[relay] }
    }
}
