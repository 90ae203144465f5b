//! R1 to R4, and L3.

use std::collections::BTreeSet;

use super::network::Network;
use super::{from_millis, get_metric};
use crate::SessionId;
use crate::neighbour_table::BATCH_DELAY;
use crate::{Router, Upstream};

#[test]
fn origin_death_in_a_full_mesh_is_reported_once_with_few_messages() {
    for seed in 0..200 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let mut network = Network::with_ids((0..12).map(|index| format!("r{index}")), &[]);
        for (left, right) in (0..12).flat_map(|left| (0..left).map(move |right| (left, right))) {
            let cost = if seed % 2 == 0 { 10 } else { rng.u32(1..100) };
            network.add_link(left, right, cost, from_millis(rng.u64(1..125)));
        }
        network.add_track(0, "/track");
        network.run_for(from_millis(5_000));
        network.nodes.iter_mut().for_each(|node| node.upstream_history.clear());
        let initial_count = network.sum_metric("routing_messages_sent");

        network.crash_node(0);
        network.run_for(from_millis(2_000));

        network.assert_converged();
        for node in &network.nodes[1..] {
            let index = node.upstream_history.iter().position(|entry| entry.2 == Upstream::Unreachable);
            assert_eq!(index, Some(node.upstream_history.len() - 1), "seed {seed}");
        }
        let message_count = network.sum_metric("routing_messages_sent") - initial_count;
        // Unequal costs leave more feasible backups, which are tried one after another.
        let max_per_direction = if seed % 2 == 0 { 2 } else { 5 };
        assert!(
            message_count <= max_per_direction * 2 * network.links.len() as u64,
            "seed {seed}: {message_count} messages"
        );
    }
}

#[test]
fn equal_cost_paths_are_spread_over_neighbours() {
    let links: Vec<_> = (2..103).flat_map(|edge| [(edge, 0, 10), (edge, 1, 10)]).collect();
    let mut network = Network::with_links(&links);
    (3..103).for_each(|node| network.add_track(node, &format!("/track-{node}")));
    network.run_for(from_millis(5_000));
    network.assert_converged();
    let count =
        (3..103).filter(|node| network.get_upstream(2, *node) == Upstream::Session(SessionId(0))).count();
    assert!((35..=65).contains(&count), "{count} of 100 origins use the first hub");
}

#[test]
fn all_edges_divide_an_origin_between_the_same_four_hubs() {
    let (hub_count, edges) = (12, 12..72);
    let links: Vec<_> =
        edges.clone().flat_map(|edge| (0..hub_count).map(move |hub| (edge, hub, 10))).collect();
    let mut network = Network::with_links(&links);
    let origins = 12..32;
    origins.clone().for_each(|node| network.add_track(node, &format!("/track-{node}")));
    network.run_for(from_millis(5_000));
    network.assert_converged();

    let mut used_hubs = BTreeSet::new();
    for origin in origins {
        let get_hub = |edge| match network.get_upstream(edge, origin) {
            Upstream::Session(session) => Some(links[session.0 as usize].1),
            _ => None,
        };
        let hubs: BTreeSet<_> = edges.clone().filter_map(get_hub).collect();
        assert_eq!(hubs.len(), 4, "origin {origin} uses hubs {hubs:?}");
        used_hubs.extend(hubs);
    }
    assert_eq!(used_hubs.len(), hub_count);
}

#[test]
fn path_may_be_longer_than_its_hop_list() {
    let links: Vec<_> = (0..300).map(|node| (node, (node + 1) % 300, u32::MAX)).collect();
    let mut network = Network::with_links(&links);
    network.add_track(0, "/track");
    network.run_for(from_millis(5_000));
    network.close_link(SessionId(0));
    network.run_for(from_millis(5_000));
    network.assert_converged();
    let status = network.nodes[1].router.get_origin_status(network.nodes[0].origin).unwrap();
    assert_eq!((status.relay_id.as_str(), status.hop_count), ("r0", 299));
}

#[test]
fn starting_relay_advertises_only_its_own_origin() {
    let mut network = Network::with_ids(["left", "right"], &[]);
    let middle = network.add_starting_node("middle");
    network.add_link(0, middle, 10, from_millis(1));
    let session = network.add_link(1, middle, 10, from_millis(1));
    network.add_track(0, "/left");
    network.add_track(middle, "/middle");
    network.run_for(from_millis(100));
    assert_eq!(network.get_upstream(1, middle), Upstream::Session(session));
    assert_eq!(network.get_upstream(1, 0), Upstream::Unreachable);

    network.update_router(middle, Router::enable_transit);
    network.run_for(from_millis(1));
    network.assert_converged();
}

#[test]
fn cost_increase_of_the_only_path_retracts_nothing() {
    let mut network = Network::with_links(&[(0, 1, 10), (1, 2, 10), (2, 3, 10)]);
    network.add_track(0, "/track");
    network.run_for(from_millis(100));
    network.set_transit_cost(1, u32::MAX);
    network.run_for(from_millis(100));
    network.assert_converged();
    assert_eq!(network.sum_metric("path_retractions_sent") + network.sum_metric("seqno_requests_sent"), 0);
}

#[test]
fn cost_decreases_share_one_message_and_an_increase_is_sent_at_once() {
    let mut network = Network::with_links(&[(0, 1, 100), (1, 2, 10)]);
    network.add_track(0, "/track");
    network.run_for(from_millis(100));
    let initial_count = network.sum_metric("routing_messages_sent");
    (1..100).rev().for_each(|cost| network.set_link_cost(SessionId(0), cost));
    network.run_for(BATCH_DELAY + from_millis(1));
    network.assert_converged();
    assert_eq!(network.sum_metric("routing_messages_sent"), initial_count + 1);

    network.set_link_cost(SessionId(0), 100);
    network.run_for(from_millis(1));
    network.assert_converged();
}

#[test]
fn change_of_an_omitted_hop_is_not_advertised() {
    let mut network =
        Network::with_links(&[(0, 1, 1), (0, 2, 1), (1, 3, 1), (2, 3, 1), (3, 4, 1), (4, 5, 1), (5, 6, 1)]);
    network.add_track(0, "/track");
    network.run_for(from_millis(5_000));
    let Upstream::Session(session) = network.get_upstream(3, 0) else { panic!("node 3 has no upstream") };
    let initial_count = get_metric(&network.nodes[5].router, "path_updates_sent");
    network.close_link(session);
    network.run_for(from_millis(100));
    network.assert_converged();
    assert_eq!(get_metric(&network.nodes[5].router, "path_updates_sent"), initial_count);
}

/// Three regions of 10 peered cores, at 20, 40 and 60 ms from the origin. Each has a shorter link to the others.
fn build_regions() -> Network {
    let mut network = Network::with_ids((0..=30).map(|index| format!("r{index}")), &[]);
    for node in 1..=30 {
        let region = (node as u32 - 1) / 10;
        network.add_link(
            node,
            0,
            20 * (region + 1),
            from_millis(u64::from(20 * (region + 1)) + node as u64 % 10),
        );
        for other in 1..node {
            match region - (other as u32 - 1) / 10 {
                0 => _ = network.add_link(node, other, 10, from_millis(1)),
                distance if node % 10 == other % 10 => {
                    _ = network.add_link(node, other, 25 * distance, from_millis(u64::from(30 * distance)))
                }
                _ => {}
            }
        }
    }
    network.add_track(0, "/track");
    network.run_for(from_millis(5_000));
    network
}

#[test]
fn origin_death_behind_many_neighbours_sends_few_paths() {
    let mut network = build_regions();
    let initial_count =
        network.sum_metric("path_updates_sent") - get_metric(&network.nodes[0].router, "path_updates_sent");
    network.crash_node(0);
    network.run_for(from_millis(2_000));
    network.assert_converged();
    let path_count = network.sum_metric("path_updates_sent")
        - get_metric(&network.nodes[0].router, "path_updates_sent")
        - initial_count;
    assert!(
        path_count < network.links.len() as u64 / 2,
        "{path_count} paths on {} links",
        network.links.len()
    );
}

#[test]
fn relay_with_many_neighbours_keeps_an_origin_that_only_one_of_them_still_reaches() {
    let mut network = build_regions();
    for index in 0..network.links.len() {
        if network.links[index].nodes[1] == 0 && network.links[index].nodes[0] != 30 {
            network.close_link(SessionId(index as u64));
        }
    }
    network.run_for(from_millis(10_000));
    network.assert_converged();
    assert_eq!(network.sum_metric("origins_lost"), 0);
}

#[test]
fn first_higher_cost_is_not_held_down() {
    // Node 1 has nine neighbours, and a costlier path through node 2. Node 4 has a path through node 3 in between.
    let links = [(1, 0, 10), (2, 0, 5), (1, 2, 50), (3, 0, 11), (4, 1, 10), (4, 3, 10)];
    let mut network =
        Network::with_links(&Vec::from_iter(links.into_iter().chain((5..11).map(|leaf| (leaf, 1, 10)))));
    network.add_track(0, "/track");
    network.run_for(from_millis(5_000));
    network.close_link(SessionId(0));
    network.run_for(from_millis(5));
    assert_eq!(network.nodes[4].router.get_origin_status(network.nodes[0].origin).unwrap().cost, Some(21));
}
