//! Two relays with one id.

use super::from_millis;
use super::network::Network;
use crate::{RoutingEvent, Upstream};
use crate::{Timers, Timestamp};

/// Checks that a chain of `ids` routes to `origin_node`, and lists a node for each id conflict report.
fn list_reporters(ids: &[&str], origin_node: usize) -> Vec<usize> {
    let links: Vec<_> = (1..ids.len()).map(|node| (node - 1, node, 10)).collect();
    let mut network = Network::with_ids(ids, &links);
    network.add_track(origin_node, "/track");
    network.run_for(from_millis(50));
    network.assert_converged();
    network.run_for(from_millis(30_000));
    network.assert_converged();
    assert!(network.nodes.iter().all(|node| node.router.poll_timeout() == Timestamp::MAX));
    let expected = RoutingEvent::RelayIdConflict { id: "same".parse().unwrap() };
    let counts =
        network.nodes.iter().map(|node| node.events.iter().filter(|event| **event == expected).count());
    counts.enumerate().flat_map(|(node, count)| std::iter::repeat_n(node, count)).collect()
}

#[test]
fn adjacent_duplicates_both_report_once() {
    assert_eq!(list_reporters(&["same", "same"], 0), [0, 1]);
}

#[test]
fn hub_reports_duplicate_neighbours() {
    assert_eq!(list_reporters(&["same", "hub", "same"], 1), [1]);
}

#[test]
fn duplicate_origin_three_hops_away_is_reported() {
    assert_eq!(list_reporters(&["same", "a", "b", "same"], 0), [3]);
}

#[test]
fn duplicate_transit_relay_three_hops_away_is_reported() {
    assert_eq!(list_reporters(&["origin", "same", "a", "b", "same"], 0), [4]);
}

#[test]
fn restart_beside_a_silent_session_is_served_at_once_and_is_no_id_conflict() {
    let mut network = Network::with_links(&[(0, 1, 10), (1, 2, 10)]);
    network.add_track(0, "/track");
    network.run_for(from_millis(100));

    network.nodes[0].is_alive = false;
    let restarted = network.add_node("r0");
    let session = network.add_link(restarted, 1, 10, from_millis(1));
    network.add_track(restarted, "/track");
    network.run_for(from_millis(1));
    assert_eq!(network.get_upstream(1, restarted), Upstream::Session(session));

    network.run_for(Timers::default().close_timeout);
    network.crash_node(0);
    network.run_for(from_millis(10_000));
    network.assert_converged();
    assert_eq!(network.sum_metric("relay_id_clashes"), 0);
}

/// On a backlogged link, bytes of a dead relay keep its session usable beyond the close timeout.
#[test]
fn restart_is_no_id_conflict_however_long_the_old_incarnation_appears_live() {
    for (dead_node, peer) in [(0, 1), (0, 3), (1, 2), (1, 3)] {
        let mut network = Network::with_links(&[(0, 1, 10), (1, 2, 10), (2, 3, 10)]);
        network.add_track(0, "/track");
        network.run_for(from_millis(100));
        network.nodes[dead_node].is_alive = false;
        let restarted = network.add_node(&format!("r{dead_node}"));
        network.add_link(restarted, peer, 10, from_millis(1));
        network.run_for(from_millis(30_000));
        assert_eq!(network.sum_metric("relay_id_clashes"), 0, "node {dead_node}, peer {peer}");
    }
}

#[test]
fn edges_with_one_id_report_it_although_neither_requests_the_other() {
    let mut network =
        Network::with_ids(["edge", "hub-0", "hub-1", "edge"], &[(0, 1, 10), (1, 2, 10), (3, 2, 10)]);
    (0..4).for_each(|node| network.add_track(node, &format!("/track-{node}")));
    network.run_for(from_millis(10_000));
    assert_eq!(
        [0, 3].map(|node| super::get_metric(&network.nodes[node].router, "relay_id_conflicts")),
        [1, 1]
    );
}
