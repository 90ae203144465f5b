//! Live paths, delays and capacities, computed from the topology and the recorded faults alone.

use std::collections::{HashMap, VecDeque};
use std::ops::Range;

use super::intervals::{ALL_TIME, Intervals};
use crate::history::History;
use crate::plan::{Fault, Link, Node, Plan, Seconds};

/// Stands in for the capacity of a link with no rate limit, in bits per second.
const UNLIMITED_BIT_RATE: f64 = 1e12;

pub struct Network {
    outages: Vec<(Range<Seconds>, Fault)>,
    edges: Vec<Edge>,
}

/// What the network offers from one node to another.
pub struct Connectivity {
    /// The times at which one chain of links has worked for as long as a handshake and a fetch take.
    pub live_times: Intervals,
    /// The one-way delay of the shortest working chain, at the time when that is longest.
    pub delay: Seconds,
    /// The maximum flow over all working chains, at the time when that is lowest but not zero.
    pub bit_rate: f64,
}

/// One direction of a link. The other direction of edge `index` is edge `index ^ 1`.
struct Edge {
    index: usize,
    sender: Node,
    receiver: Node,
    link: Link,
    /// When the link is not cut in either direction, and both ends run.
    working_times: Intervals,
}

impl Network {
    pub fn new(plan: &Plan, history: &History) -> Self {
        let mut network = Self { outages: list_outages(&history.faults), edges: Vec::new() };
        for (index, &link) in plan.links.iter().enumerate() {
            let working_times = network
                .get_outage_times(
                    |fault| matches!(fault, Fault::Cut { link, .. } | Fault::Reset { link } if link == index),
                )
                .complement()
                .intersection(&network.get_running_times(link.dialler))
                .intersection(&network.get_running_times(Node::Relay(link.relay)));
            for (sender, receiver) in link.list_directions() {
                network.edges.push(Edge {
                    index: network.edges.len(),
                    sender,
                    receiver,
                    link,
                    working_times: working_times.clone(),
                });
            }
        }
        network
    }

    pub fn get_running_times(&self, node: Node) -> Intervals {
        let is_affected = |fault| match fault {
            Fault::Kill(target) | Fault::Pause(target) => node == target,
            Fault::Drain { relay } => node == Node::Relay(relay),
            Fault::StopReading { subscriber } => node == Node::Subscriber(subscriber),
            _ => false,
        };
        self.get_outage_times(is_affected).complement()
    }

    /// Lists the periods in which a fault can keep messages in flight. A dead process holds none, so
    /// only the instants of its crash and its restart count.
    pub fn list_disruptions(&self) -> impl Iterator<Item = Range<Seconds>> {
        self.outages.iter().flat_map(|(period, fault)| match fault {
            Fault::Kill(_) => vec![period.start..period.start, period.end..period.end],
            _ => vec![period.clone()],
        })
    }

    pub fn compute_connectivity(&self, source: Node, target: Node) -> Connectivity {
        let (mut delay, mut bit_rate) = (0.0, UNLIMITED_BIT_RATE);
        let change_times = self.outages.iter().flat_map(|(period, _)| [period.start, period.end]);
        for time in change_times.chain([ALL_TIME.start]) {
            let delays = self.propagate_values(source, 0.0, |edge, &delay, previous| {
                let delay: Seconds = delay + edge.link.round_trip / 2.0;
                edge.is_working(time).then(|| previous.map_or(delay, |&previous| delay.min(previous)))
            });
            if let Some(current_delay) = delays.get(&target) {
                delay = current_delay.max(delay);
                bit_rate = bit_rate.min(self.compute_maximum_flow(source, target, time));
            }
        }

        // TCP, TLS and HELLO take a round trip each, on all links at once. Finding the track and
        // fetching from it take a round trip each, over the whole chain.
        let link_round_trip = self.edges.iter().map(|edge| edge.link.round_trip).fold(0.0, f64::max);
        let setup_duration = 3.0 * link_round_trip + 4.0 * delay + 0.1;
        let mut live_times =
            self.propagate_values(source, Intervals::from_iter([ALL_TIME]), |edge, times, previous| {
                let usable_times =
                    edge.working_times.iter().map(|range| range.start + setup_duration..range.end).collect();
                Some(times.intersection(&usable_times).union(previous.unwrap_or(&Intervals::default())))
            });
        Connectivity { live_times: live_times.remove(&target).unwrap_or_default(), delay, bit_rate }
    }

    /// Lists the nodes that `source` can reach, faults aside, without passing through `excluded`.
    pub fn list_reachable_nodes(&self, source: Node, excluded: Node) -> Vec<Node> {
        if !matches!(source, Node::Relay(_)) {
            return vec![source];
        }
        self.propagate_values(source, (), |edge, (), _| (edge.receiver != excluded).then_some(()))
            .into_keys()
            .collect()
    }

    fn get_outage_times(&self, is_selected: impl Fn(Fault) -> bool) -> Intervals {
        self.outages
            .iter()
            .filter(|(_, fault)| is_selected(*fault))
            .map(|(period, _)| period.clone())
            .collect()
    }

    /// Relaxes edges breadth-first from `source` until no value changes. Only relays forward.
    ///
    /// `relax_edge` maps an edge and the values of its sender and receiver to the receiver's new value.
    fn propagate_values<T: PartialEq>(
        &self,
        source: Node,
        initial_value: T,
        relax_edge: impl Fn(&Edge, &T, Option<&T>) -> Option<T>,
    ) -> HashMap<Node, T> {
        let mut values = HashMap::from([(source, initial_value)]);
        let mut queue = VecDeque::from([source]);
        while let Some(sender) = queue.pop_front() {
            for edge in self.edges.iter().filter(|edge| edge.sender == sender) {
                let previous = values.get(&edge.receiver);
                if let Some(value) = relax_edge(edge, &values[&sender], previous)
                    && previous != Some(&value)
                {
                    values.insert(edge.receiver, value);
                    if matches!(edge.receiver, Node::Relay(_)) {
                        queue.push_back(edge.receiver);
                    }
                }
            }
        }
        values
    }

    /// The Edmonds-Karp algorithm, on the links that work at `time`.
    fn compute_maximum_flow(&self, source: Node, target: Node, time: Seconds) -> f64 {
        let get_capacity = |edge: &Edge| {
            if edge.is_working(time) { edge.link.bit_rate.unwrap_or(UNLIMITED_BIT_RATE) } else { 0.0 }
        };
        let mut residuals: Vec<_> = self.edges.iter().map(get_capacity).collect();
        let mut total_flow = 0.0;
        loop {
            let mut chains = self.propagate_values(source, Vec::new(), |edge, chain, previous| {
                (previous.is_none() && residuals[edge.index] > 0.0)
                    .then(|| [chain, &[edge.index][..]].concat())
            });
            let Some(chain) = chains.remove(&target) else { return total_flow };
            let flow = chain.iter().map(|&index| residuals[index]).fold(UNLIMITED_BIT_RATE, f64::min);
            for index in chain {
                residuals[index] -= flow;
                residuals[index ^ 1] += flow;
            }
            total_flow += flow;
        }
    }
}

impl Edge {
    fn is_working(&self, time: Seconds) -> bool {
        self.working_times.find_range(time).is_some()
    }
}

/// Pairs each fault with the period until its repair.
fn list_outages(faults: &[(Seconds, Fault)]) -> Vec<(Range<Seconds>, Fault)> {
    let mut outages: Vec<(Range<Seconds>, Fault)> = Vec::new();
    for &(time, fault) in faults {
        match outages.iter_mut().rfind(|(_, cause)| cause.get_repair() == Some(fault)) {
            Some((period, _)) => period.end = time,
            None if matches!(fault, Fault::Reset { .. }) => outages.push((time..time.next_up(), fault)),
            None => outages.push((time..ALL_TIME.end, fault)),
        }
    }
    outages
}
