//! R5: deriving, replicating and indexing claims.

use super::network::Network;
use super::{from_millis, get_metric, parse_path};
use crate::claims::MAX_CLAIMS;
use crate::local_claims::EXPIRY_INTERVAL;
use crate::neighbour_table::BATCH_DELAY;
use crate::replication::MAX_PUSH_BURST;
use crate::{RoutingEvent, Upstream};

/// Returns a chain of three relays whose initial tables have been exchanged.
fn build_chain() -> Network {
    let mut network = Network::with_links(&[(0, 1, 10), (1, 2, 10)]);
    network.run_for(from_millis(10));
    network
}

/// Publishes `paths` at one end of a chain, and returns the claims at the other end.
fn derive_claims(paths: impl IntoIterator<Item = String>) -> Vec<String> {
    let (mut network, paths) = (build_chain(), Vec::from_iter(paths));
    paths.iter().for_each(|path| network.add_track(0, path));
    network.run_for(from_millis(2));
    network.assert_converged();
    let claims = network.nodes[2].router.get_claims(network.nodes[0].origin).unwrap();
    assert!(paths.iter().all(|path| claims.iter().any(|claim| claim.contains(&parse_path(path)))));
    network.list_claims(2, 0)
}

#[test]
fn claim_omits_two_segments_and_keeps_at_least_two() {
    let paths = ["/a", "/b/1", "/c/1/2", "/d/1/2/3", "/d/1/4/5", "/e/1/2/3/4", "/f/1/2", "/f"];
    assert_eq!(derive_claims(paths.map(String::from)), ["/a", "/b/1", "/c/1", "/d/1", "/e/1/2", "/f"]);
}

#[test]
fn flat_namespace_is_claimed_exactly_up_to_the_limit() {
    let list_paths = |count| (0..count).map(|index| format!("/track-{index}"));
    assert_eq!(derive_claims(list_paths(MAX_CLAIMS)).len(), MAX_CLAIMS);
    assert_eq!(derive_claims(list_paths(MAX_CLAIMS + 1)), ["/"]);
}

#[test]
fn largest_sibling_group_merges_at_either_limit() {
    for (count, width) in [(5_000, 1), (100, 1_000)] {
        let clips = (0..count).map(|index| format!("/clips/{index:0width$}"));
        let paths = ["/league/1", "/league/2"].map(String::from).into_iter().chain(clips);
        assert_eq!(derive_claims(paths), ["/clips", "/league/1", "/league/2"]);
    }
}

#[test]
fn short_tracks_in_a_flat_namespace_never_claim_the_root() {
    let mut network = build_chain();
    for index in 0..5_000 {
        network.add_track(0, &format!("/clip-{index}"));
        network.remove_track(0, &format!("/clip-{index}"));
    }
    network.run_for(from_millis(2));
    network.assert_converged();
    assert!(get_metric(&network.nodes[2].router, "claims") <= MAX_CLAIMS as u64);
    assert_eq!(network.nodes[2].router.find_origins(&parse_path("/other")), []);
}

#[test]
fn merged_claim_narrows_after_its_tracks_end() {
    let mut network = build_chain();
    (0..2_000).for_each(|index| network.add_track(0, &format!("/track-{index}")));
    (1..2_000).for_each(|index| network.remove_track(0, &format!("/track-{index}")));
    network.run_for(EXPIRY_INTERVAL * 2 + from_millis(2));
    assert_eq!(network.list_claims(2, 0), ["/track-0"]);
}

#[test]
fn claim_outlives_the_last_occurrence_of_its_track() {
    let mut network = build_chain();
    network.add_track(0, "/track");
    network.add_track(0, "/track");
    network.remove_track(0, "/track");
    network.run_for(EXPIRY_INTERVAL * 3);
    network.remove_track(0, "/track");
    network.run_for(EXPIRY_INTERVAL);
    assert_eq!(network.list_claims(0, 0), ["/track"]);
    network.run_for(EXPIRY_INTERVAL * 2);
    assert_eq!(network.get_upstream(2, 0), Upstream::Unreachable);

    network.add_track(0, "/other");
    network.run_for(from_millis(2));
    network.assert_converged();
}

#[test]
fn new_claim_takes_the_one_way_delay_and_does_not_resend_the_list() {
    let mut network = build_chain();
    for index in 0..500 {
        let initial_bytes = network.sum_metric("routing_bytes_sent");
        network.nodes.iter_mut().for_each(|node| node.events.clear());
        network.add_track(0, &format!("/league/match-{index}/cam-1/720p"));
        network.run_for(from_millis(2));
        network.assert_converged();
        assert!(network.sum_metric("routing_bytes_sent") - initial_bytes < 120);
        let expected = RoutingEvent::ClaimsChanged { origin: network.nodes[0].origin, retained_count: index };
        assert!(network.nodes.iter().all(|node| node.events.contains(&expected)));
        network.run_for(from_millis(100));
    }
}

#[test]
fn sustained_claim_changes_are_batched() {
    let mut network = build_chain();
    for index in 0..1_000 {
        network.add_track(0, &format!("/track-{index}"));
        network.run_for(from_millis(1));
    }
    network.run_for((BATCH_DELAY + from_millis(1)) * 2);
    network.assert_converged();
    let message_count = get_metric(&network.nodes[0].router, "routing_messages_sent");
    assert!(message_count <= u64::from(MAX_PUSH_BURST) + 10 + 50, "{message_count} messages in 1 s");
}

#[test]
fn flood_of_claims_reaches_a_relay_from_one_of_its_hubs() {
    let (hubs, edge) = (1..=8, 9);
    let mut network =
        Network::with_links(&Vec::from_iter(hubs.flat_map(|hub| [(0, hub, 10), (hub, edge, 10)])));
    let origins = Vec::from_iter((0..200).map(|index| network.add_node(&format!("origin-{index}"))));
    origins.iter().for_each(|origin| _ = network.add_link(*origin, 0, 10, from_millis(1)));
    network.run_for(from_millis(10));
    origins.iter().for_each(|origin| network.add_track(*origin, &format!("/league/match-{origin:0100}")));
    network.run_for(from_millis(100));
    network.assert_converged();
    let redundant_count = get_metric(&network.nodes[edge].router, "claim_updates_redundant");
    assert!(redundant_count < origins.len() as u64, "{redundant_count} redundant updates");
}

#[test]
fn claims_arrive_from_a_second_neighbour_when_the_first_dies() {
    let mut network = build_chain();
    network.add_track(1, "/track");
    network.run_for(from_millis(10));
    let node = network.add_starting_node("new");
    network.add_link(node, 0, 10, from_millis(10));
    network.add_link(node, 2, 10, from_millis(11));
    network.run_for(from_millis(12));
    assert_eq!(network.sum_metric("claim_requests_sent"), 1);
    assert_eq!(network.nodes[node].router.count_synced_neighbours(), 0);

    network.crash_node(0);
    network.run_for(from_millis(32));
    assert_eq!(network.list_claims(node, 1), ["/track"]);
    assert_eq!(network.nodes[node].router.count_synced_neighbours(), 1);
}

#[test]
fn finds_origins_whose_claims_contain_or_lie_within_a_prefix() {
    let mut network = build_chain();
    for (node, path) in
        [(0, "/league/match-1"), (0, "/league/match-2"), (1, "/league/match-17"), (2, "/league")]
    {
        network.add_track(node, path);
    }
    network.run_for(from_millis(2));
    let cases: [(&str, &[usize]); 6] = [
        ("/", &[0, 1, 2]),
        ("/league", &[0, 1, 2]),
        ("/league/match-1", &[0, 2]),
        ("/league/match-17/cam-4", &[1, 2]),
        ("/league/match-3", &[2]),
        ("/cup", &[]),
    ];
    for (prefix, nodes) in cases {
        let mut expected: Vec<_> = nodes.iter().map(|node| network.nodes[*node].origin).collect();
        expected.sort();
        assert_eq!(network.nodes[0].router.find_origins(&parse_path(prefix)), expected, "{prefix}");
    }
}
