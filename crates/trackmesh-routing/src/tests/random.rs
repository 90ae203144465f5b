//! Seeded random topologies and faults.

use std::collections::BTreeMap;
use std::time::Duration;

use fastrand::Rng;
use strum::VariantArray;

use super::network::Network;
use super::{from_millis, get_metric};
use crate::Router;
use crate::local_claims::EXPIRY_INTERVAL;
use crate::metrics::Counter;
use crate::upstream::{FORGET_DELAY, STALL_RETURN_DELAY};
use crate::{SessionId, Timestamp};

struct Run {
    rng: Rng,
    network: Network,
    max_link_cost: u32,
    has_edges: bool,
    tracks: Vec<(usize, String)>,
}

impl Run {
    fn new(seed: u64, has_edges: bool) -> Self {
        let mut rng = Rng::with_seed(seed);
        let node_count = rng.usize(2..20);
        let edge_count = if has_edges { rng.usize(1..=node_count) } else { 0 };
        let ids =
            (0..node_count).map(|index| format!("{}{index}", if index < edge_count { "edge" } else { "r" }));
        let mut network = Network::with_ids(ids, &[]);
        network.nodes[node_count - 1].serves_filters = edge_count == node_count || !seed.is_multiple_of(5);
        let mut run = Self {
            max_link_cost: rng.choice([1, 3, 100]).unwrap(),
            has_edges,
            rng,
            network,
            tracks: Vec::new(),
        };
        run.network.max_step_count = (seed % 2 == 1).then_some(1);
        for _ in 0..node_count * run.rng.usize(1..4) {
            let node = run.choose_node();
            run.add_link(node);
        }
        run
    }

    fn choose_node(&mut self) -> usize {
        let nodes = &self.network.nodes;
        std::iter::repeat_with(|| self.rng.usize(..nodes.len())).find(|node| nodes[*node].is_alive).unwrap()
    }

    fn add_link(&mut self, node: usize) {
        let (peer, max_delay_micros) = (self.choose_node(), self.rng.choice([1_000, 100_000]).unwrap());
        if peer != node {
            let delay = Duration::from_micros(self.rng.u64(1..max_delay_micros));
            self.network.add_link(node, peer, self.rng.u32(1..=self.max_link_cost), delay);
        }
    }

    fn apply_random_change(&mut self) {
        let node = self.choose_node();
        if self.has_edges && self.rng.u8(..3) == 0 {
            if self.rng.bool() {
                self.network.nodes[node].prefixes.clear();
            }
            let prefix: String = (0..self.rng.u8(1..4)).map(|_| format!("/{}", self.rng.u8(..4))).collect();
            return self.network.request_prefix(node, &prefix);
        }
        let session = self.rng.choice(0..self.network.links.len()).map(|index| SessionId(index as u64));
        match (self.rng.u8(..14), session) {
            (0, Some(session)) => self.network.close_link(session),
            (1..=3, Some(session)) => self.network.set_link_usable(session, self.rng.bool()),
            (4 | 5, Some(session)) => {
                self.network.set_link_cost(session, self.rng.u32(1..=self.max_link_cost))
            }
            (6, _) => self.network.set_transit_cost(node, self.rng.choice([0, 0, 2, u32::MAX]).unwrap()),
            (7, _) => {
                let restarted =
                    self.network.add_starting_node(self.network.nodes[node].config.id.clone().as_str());
                self.network.crash_node(node);
                (0..self.rng.u8(1..5)).for_each(|_| self.add_link(restarted));
            }
            (8, _) => self.network.update_router(node, Router::enable_transit),
            (9, _) => self.add_link(node),
            (10, _) if !self.tracks.is_empty() => {
                let (node, path) = self.tracks.swap_remove(self.rng.usize(..self.tracks.len()));
                self.network.remove_track(node, &path);
            }
            _ => {
                let node = self.tracks.last().filter(|_| self.rng.bool()).map_or(node, |track| track.0);
                let path: String = (0..self.rng.u8(1..7)).map(|_| format!("/{}", self.rng.u8(..4))).collect();
                self.network.add_track(node, &path);
                self.tracks.push((node, path));
            }
        }
    }

    fn check_convergence_after_faults(&mut self) {
        for _ in 0..self.rng.u8(1..40) {
            self.apply_random_change();
            let max_millis = self.rng.choice([0, 2, 2, 50, 50, 2_000]).unwrap();
            self.network.run_for(from_millis(self.rng.u64(..=max_millis)));
        }
        (0..self.network.nodes.len())
            .for_each(|node| self.network.update_router(node, Router::enable_transit));
        self.network.run_for(EXPIRY_INTERVAL * 2 + from_millis(5_000));
        // L1: a stalled session does not resume after an origin has been forgotten.
        let mut stalled_links = Vec::new();
        for index in 0..self.network.links.len() {
            match self.network.links[index].is_usable || self.rng.bool() {
                true => self.network.set_link_usable(SessionId(index as u64), true),
                false => stalled_links.push(SessionId(index as u64)),
            }
        }
        self.network.run_for(STALL_RETURN_DELAY * 2 + from_millis(5_000));
        match self.has_edges {
            true => self.network.assert_requested_origins_are_reachable(),
            false => self.network.assert_converged(),
        }
        stalled_links.into_iter().for_each(|link| self.network.close_link(link));
    }

    fn check_state_is_freed(&mut self) {
        self.tracks.drain(..).for_each(|(node, path)| self.network.remove_track(node, &path));
        self.network.run_for(EXPIRY_INTERVAL * 2 + FORGET_DELAY + from_millis(5_000));
        for node in self.network.nodes.iter().filter(|node| node.is_alive) {
            for gauge in ["origins", "claims", "claim_requests", "hop_lists"] {
                assert_eq!(get_metric(&node.router, gauge), 0, "{gauge}");
            }
            if !self.has_edges {
                assert_eq!(node.router.count_synced_neighbours(), node.router.neighbours.len());
                assert_eq!(node.router.poll_timeout(), Timestamp::MAX);
            }
        }
    }
}

/// `TRACKMESH_ROUTING_SEEDS` sets the number of seeds.
#[test]
fn converges_to_shortest_paths_without_loops_after_random_faults() {
    let seed_count = std::env::var("TRACKMESH_ROUTING_SEEDS").map_or(300, |text| text.parse().unwrap());
    let mut totals: BTreeMap<&str, u64> =
        Counter::VARIANTS.iter().map(|counter| (counter.into(), 0)).collect();
    for (seed, has_edges) in (0..seed_count).flat_map(|seed| [(seed, false), (seed, true)]) {
        let result = std::panic::catch_unwind(|| {
            let mut run = Run::new(seed, has_edges);
            (0..5).for_each(|_| run.check_convergence_after_faults());
            run.check_state_is_freed();
            run.network
        });
        let network = result.unwrap_or_else(|_| panic!("seed {seed} failed, `has_edges` is {has_edges}"));
        totals.iter_mut().for_each(|(name, total)| *total += network.sum_metric(name));
    }
    // Restarts are not id conflicts, and the runs have too few claims for a compaction.
    totals.retain(|_, total| *total == 0);
    assert_eq!(Vec::from_iter(totals.into_keys()), ["claim_compactions", "relay_id_clashes"]);
}
