//! Safety and convergence checks of a [`Network`].

use std::collections::{BTreeMap, BTreeSet};

use super::network::{Link, Network};
use crate::Upstream;
use crate::{OriginId, Prefix};

impl Network {
    /// R3: following next hops from `start` never returns to it.
    pub fn assert_loop_free(&self, start: usize) {
        let origins = &self.nodes[start].router.origins;
        for origin in origins.list_indexes().into_iter().map(|index| &origins[index]) {
            let find_next = |node: &usize| self.find_next_hop(*node, origin.id);
            let mut hops = std::iter::successors(find_next(&start), find_next).take(self.nodes.len());
            assert!(hops.all(|node| node != start), "node {start} is on a loop toward origin {}", origin.id);
        }
    }

    /// Every upstream lies on a shortest path, and every relay has the claims of each reachable origin.
    pub fn assert_converged(&self) {
        assert_eq!(self.count_messages_in_flight(), 0);
        for (origin_node, source) in self.nodes.iter().enumerate() {
            let claims = source.router.get_claims(source.origin).unwrap();
            let is_origin = source.is_alive && !claims.is_empty();
            let distances = if is_origin { self.compute_distances(origin_node) } else { BTreeMap::new() };
            for (index, node) in self.nodes.iter().enumerate() {
                if !node.is_alive || index == origin_node {
                    continue;
                }
                let (upstream, context) = (self.get_upstream(index, origin_node), (index, origin_node));
                let reported = node.upstream_history.iter().rfind(|(_, origin, _)| *origin == source.origin);
                assert_eq!(reported.map_or(Upstream::Unreachable, |entry| entry.2), upstream, "{context:?}");
                let Some(&distance) = distances.get(&index) else {
                    assert_eq!(upstream, Upstream::Unreachable, "{context:?}");
                    continue;
                };
                let Upstream::Session(session) = upstream else {
                    panic!("{context:?}: upstream is {upstream:?}")
                };
                let link = &self.links[session.0 as usize];
                let peer = link.get_peer(index);
                assert!(link.is_open && link.is_usable, "{context:?}");
                assert_eq!(
                    distances[&peer] + self.compute_hop_cost(origin_node, peer, link),
                    distance,
                    "{context:?}"
                );
                assert_eq!(node.router.get_origin_status(source.origin).unwrap().cost, Some(distance));
                assert_eq!(node.router.get_claims(source.origin), Some(claims), "{context:?}");
                assert!(node.router.find_origins(&Prefix::root()).contains(&source.origin), "{context:?}");
            }
        }
    }

    /// R10, R11: every relay has the claims of each origin that it requests and has links to, and a path to no other.
    pub fn assert_requested_origins_are_reachable(&self) {
        for (origin_node, source) in self.nodes.iter().enumerate() {
            let claims = source.router.get_claims(source.origin).unwrap();
            let is_origin = source.is_alive && !claims.is_empty();
            let distances = if is_origin { self.compute_distances(origin_node) } else { BTreeMap::new() };
            for (index, node) in
                self.nodes.iter().enumerate().filter(|(index, node)| node.is_alive && *index != origin_node)
            {
                let (upstream, context) = (self.get_upstream(index, origin_node), (index, origin_node));
                assert!(
                    node.prefixes.iter().all(|prefix| node.router.is_prefix_resolved(prefix)),
                    "{context:?}"
                );
                let is_requested = !node.router.is_edge()
                    || claims.iter().any(|claim| node.prefixes.iter().any(|prefix| prefix.overlaps(claim)));
                if !distances.contains_key(&index) {
                    assert_eq!(upstream, Upstream::Unreachable, "{context:?}");
                } else if is_requested {
                    assert!(
                        matches!(upstream, Upstream::Session(_)),
                        "{context:?}: upstream is {upstream:?}"
                    );
                    assert_eq!(node.router.get_claims(source.origin), Some(claims), "{context:?}");
                    assert!(node.router.get_partition() <= Some(source.origin), "{context:?}");
                }
            }
        }
    }

    fn find_next_hop(&self, node: usize, origin: OriginId) -> Option<usize> {
        let router = Some(&self.nodes[node].router).filter(|_| self.nodes[node].is_alive)?;
        let session = router.get_session(router.origins[router.origins.find(origin)?].next_hop?);
        Some(self.links[session.0 as usize].get_peer(node))
    }

    fn compute_hop_cost(&self, origin_node: usize, sender: usize, link: &Link) -> u64 {
        let transit_cost = if sender == origin_node { 0 } else { self.nodes[sender].config.transit_cost };
        u64::from(transit_cost) + u64::from(link.cost)
    }

    /// Runs Dijkstra's algorithm over the open, usable links.
    fn compute_distances(&self, origin_node: usize) -> BTreeMap<usize, u64> {
        let (mut distances, mut queue) = (BTreeMap::new(), BTreeSet::from([(0, origin_node)]));
        while let Some((distance, node)) = queue.pop_first() {
            if *distances.entry(node).or_insert(distance) < distance {
                continue;
            }
            for link in
                self.links.iter().filter(|link| link.is_open && link.is_usable && link.nodes.contains(&node))
            {
                queue
                    .insert((distance + self.compute_hop_cost(origin_node, node, link), link.get_peer(node)));
            }
        }
        distances
    }
}
