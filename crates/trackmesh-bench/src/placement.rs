//! Assigns relays to shards, as a pure function of the trace. A client runs with its first relay.

use std::cmp::Reverse;
use std::ops::Range;

use trackmesh_trace::{Action, LinkKind, SECOND, Trace};

/// Estimated CPU costs for balancing hosts, relative to one published track.
const RELAY_LOAD: u64 = 200;
const SUBSCRIBER_LOAD: u64 = 30;
/// For one edit a second.
const EDIT_RATE_LOAD: u64 = 90;
/// The viewers of a dense edge share their tracks, so any further load of theirs adds none upstream.
const MAX_SHARED_SUBSCRIBER_LOAD: u64 = 10_000;
/// Hubs and cores.
const UPSTREAM_TIER_COUNT: usize = 2;
/// Each tier uses about half the CPU time of the tier below it, with its clients.
const TIER_LOAD_DIVISOR: u64 = 2;

/// Returns the shard of each relay on one machine, balanced by the shards' descriptors.
pub(crate) fn place_on_local_shards(descriptor_counts: &[u64], shard_count: usize) -> Vec<usize> {
    let mut balancer = Balancer::new(descriptor_counts, vec![1; shard_count]);
    balancer.assign_relays((0..descriptor_counts.len()).collect(), 0..shard_count);
    balancer.relay_shards
}

/// Returns the host of each relay. Regions, in order of first appearance, get contiguous blocks of
/// hosts in proportion to their relays. Within a block, estimated load follows `core_counts`.
pub(crate) fn place_on_hosts(trace: &Trace, core_counts: Vec<u64>) -> Vec<usize> {
    let mut regions: Vec<&str> = Vec::new();
    for relay in &trace.relays {
        if !regions.contains(&&*relay.region) {
            regions.push(&relay.region);
        }
    }
    let (loads, host_count) = (estimate_loads(trace), core_counts.len());
    let mut balancer = Balancer::new(&loads, core_counts);
    let mut placed_count = 0;
    for region in regions {
        let relays = trace.list_region_relays(region);
        let [start, end] =
            [placed_count, placed_count + relays.len()].map(|count| count * host_count / loads.len());
        placed_count += relays.len();
        balancer.assign_relays(relays.into(), start..end.max(start + 1));
    }
    balancer.relay_shards
}

/// A relay's load is that of its clients, plus a share of the load of each relay below it.
fn estimate_loads(trace: &Trace) -> Vec<u64> {
    let mut loads = vec![RELAY_LOAD; trace.relays.len()];
    for subscriber in &trace.subscribers {
        loads[subscriber.relays[0]] += SUBSCRIBER_LOAD;
    }
    for event in &trace.events {
        if let Action::Interest { subscriber, .. } = event.action {
            loads[trace.subscribers[subscriber].relays[0]] +=
                (EDIT_RATE_LOAD * SECOND).div_ceil(trace.end.max(1));
        }
    }
    let local_loads =
        Vec::from_iter(loads.iter().map(|load| load.saturating_sub(MAX_SHARED_SUBSCRIBER_LOAD)));
    loads.iter_mut().for_each(|load| *load = MAX_SHARED_SUBSCRIBER_LOAD.min(*load));
    for publication in &trace.publications {
        loads[trace.publishers[publication.publisher].relays[0]] += 1;
    }
    let upstream_links = trace.links.iter().filter(|link| link.kind == LinkKind::Upstream);
    let mut upstream_counts = vec![0; loads.len()];
    upstream_links.clone().for_each(|link| upstream_counts[link.from] += 1);
    let own_loads = loads.clone();
    for _ in 0..UPSTREAM_TIER_COUNT {
        let lower_loads = std::mem::replace(&mut loads, own_loads.clone());
        for link in upstream_links.clone() {
            loads[link.to] += lower_loads[link.from] / (TIER_LOAD_DIVISOR * upstream_counts[link.from]);
        }
    }
    loads.into_iter().zip(local_loads).map(|(load, local_load)| load + local_load).collect()
}

struct Balancer<'a> {
    relay_loads: &'a [u64],
    capacities: Vec<u64>,
    shard_loads: Vec<u64>,
    relay_shards: Vec<usize>,
}

impl<'a> Balancer<'a> {
    fn new(relay_loads: &'a [u64], capacities: Vec<u64>) -> Self {
        let (shard_loads, relay_shards) = (vec![0; capacities.len()], vec![0; relay_loads.len()]);
        Self { relay_loads, capacities, shard_loads, relay_shards }
    }

    /// Gives each relay, heaviest first, to the shard whose utilisation is then the lowest.
    fn assign_relays(&mut self, mut relays: Vec<usize>, shards: Range<usize>) {
        relays.sort_by_key(|relay| Reverse(self.relay_loads[*relay]));
        for relay in relays {
            let load = self.relay_loads[relay];
            let compute_utilisation =
                |shard: &usize| (self.shard_loads[*shard] + load) / self.capacities[*shard];
            let shard = shards.clone().min_by_key(compute_utilisation).expect("`shards` is not empty");
            self.shard_loads[shard] += load;
            self.relay_shards[relay] = shard;
        }
    }
}

#[cfg(test)]
mod tests {
    use trackmesh_trace::Relay;
    use trackmesh_trace::generate::{Options, Scenario, generate_trace};

    use super::*;

    fn build_trace(regions: &[&str]) -> Trace {
        let build_relay =
            |region: &&str| Relay { id: String::new(), region: region.to_string(), transit_cost: 0 };
        Trace { relays: regions.iter().map(build_relay).collect(), ..Trace::default() }
    }

    #[test]
    fn gives_a_heavy_relay_its_own_shard() {
        assert_eq!(place_on_local_shards(&[1, 100, 1, 1, 1], 3), [1, 0, 2, 1, 2]);
    }

    #[test]
    fn gives_each_region_a_contiguous_block_of_hosts() {
        assert_eq!(place_on_hosts(&build_trace(&["eu", "us", "eu", "us"]), vec![1; 4]), [0, 2, 1, 3]);
    }

    #[test]
    fn lets_hubs_share_a_host_before_dense_edges_do() {
        let options =
            Options { edges: Some(20), subscribers: Some(40_000), ..Options::new(Scenario::CupFinal) };
        let trace = generate_trace(&options).unwrap();
        let relay_hosts = place_on_hosts(&trace, vec![1; 25]);
        let edges =
            trace.relays.iter().zip(relay_hosts).filter(|(relay, _)| relay.id.starts_with("eu-west-edge"));
        let edge_hosts = Vec::from_iter(edges.map(|(_, host)| host));
        assert_eq!(std::collections::BTreeSet::from_iter(&edge_hosts).len(), 8, "{edge_hosts:?}");
    }

    #[test]
    fn keeps_a_region_on_one_host_when_regions_outnumber_hosts() {
        assert_eq!(place_on_hosts(&build_trace(&["eu", "us", "ap", "ap"]), vec![1; 2]), [0, 0, 1, 1]);
    }
}
