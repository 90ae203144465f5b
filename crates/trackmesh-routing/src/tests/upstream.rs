//! R7 and the grace period, on a diamond from origin 0 through relay 1 or 2 to relay 3.

use super::from_millis;
use super::network::Network;
use crate::upstream::{CATCH_UP_DURATION, FORGET_DELAY, SETTLE_DELAY, STALL_RETURN_DELAY};
use crate::{RoutingEvent, Upstream};
use crate::{SessionId, Timers, Timestamp};

const PRIMARY: SessionId = SessionId(2);
const BACKUP: SessionId = SessionId(3);

fn build_diamond(backup_link_cost: u32) -> Network {
    let mut network =
        Network::with_links(&[(0, 1, 10), (0, 2, backup_link_cost), (1, 3, 10), (2, 3, backup_link_cost)]);
    network.add_track(0, "/track");
    network.run_for(from_millis(5_000));
    assert_eq!(network.get_upstream(0, 0), Upstream::Local);
    assert_eq!(network.get_upstream(3, 0), Upstream::Session(PRIMARY));
    assert!(network.nodes.iter().all(|node| node.router.poll_timeout() == Timestamp::MAX));
    network.nodes[3].upstream_history.clear();
    network
}

/// Runs for 10 s, and returns the upstream changes of relay 3 with their delays in milliseconds.
fn record_changes(network: &mut Network) -> Vec<(u128, Upstream)> {
    let start = network.now;
    network.run_for(from_millis(10_000));
    let history = network.nodes[3].upstream_history.drain(..);
    history.map(|(time, _, upstream)| (time.duration_since(start).as_millis(), upstream)).collect()
}

#[test]
fn moves_at_once_to_a_feasible_backup() {
    let mut network = build_diamond(11);
    network.crash_node(1);
    assert_eq!(record_changes(&mut network), [(1, Upstream::Session(BACKUP))]);
}

#[test]
fn moves_to_an_infeasible_backup_after_a_seqno_request() {
    let mut network = build_diamond(100);
    network.crash_node(1);
    assert_eq!(record_changes(&mut network), [(1, Upstream::Pending), (7, Upstream::Session(BACKUP))]);
}

#[test]
fn settles_after_a_remote_failure() {
    let mut network = build_diamond(11);
    network.close_link(SessionId(0));
    assert_eq!(record_changes(&mut network), [(2 + SETTLE_DELAY.as_millis(), Upstream::Session(BACKUP))]);
}

#[test]
fn leaves_an_unusable_neighbour_at_once_and_returns_after_one_to_two_minutes() {
    // The two costlier backups need a seqno request.
    for (backup_link_cost, delay_millis) in [(11, 0), (20, 4), (100, 6)] {
        let mut network = build_diamond(backup_link_cost);
        network.set_link_usable(PRIMARY, false);
        assert_eq!(record_changes(&mut network), [(delay_millis, Upstream::Session(BACKUP))]);

        network.set_link_usable(PRIMARY, true);
        network.run_for(STALL_RETURN_DELAY - from_millis(1));
        assert_eq!(network.get_upstream(3, 0), Upstream::Session(BACKUP));
        network.run_for(STALL_RETURN_DELAY + from_millis(1_000));
        assert_eq!(network.get_upstream(3, 0), Upstream::Session(PRIMARY));
    }
}

/// Starts a second origin, which links to relay `first_hub` 200 ms before the other. Returns the
/// milliseconds after the first link at which relay 3 moves its interest, if it does.
fn measure_rebalance_delay(network: &mut Network, first_hub: usize) -> Option<u128> {
    let (node, start) = (network.add_node("r4"), network.now);
    network.add_track(node, "/track");
    network.add_link(node, first_hub, 10, from_millis(1));
    network.run_for(from_millis(200));
    network.add_link(node, 3 - first_hub, 10, from_millis(1));
    network.run_for(from_millis(10_000));
    let mut changes =
        network.nodes[3].upstream_history.iter().filter(|change| change.1 == network.nodes[node].origin);
    changes.nth(1).map(|(time, ..)| time.duration_since(start).as_millis())
}

#[test]
fn delays_an_equal_cost_move_only_after_an_outage() {
    for (has_outage, min_millis) in [(false, 200), (true, CATCH_UP_DURATION.as_millis())] {
        let delays = [1, 2].map(|first_hub| {
            let mut network = Network::with_links(&[(0, 1, 10), (1, 3, 10), (2, 3, 10)]);
            network.add_track(0, "/track");
            network.run_for(from_millis(5_000));
            if has_outage {
                network.crash_node(0);
            }
            measure_rebalance_delay(&mut network, first_hub)
        });
        let [delay] = Vec::from_iter(delays.into_iter().flatten())[..] else { panic!("{delays:?}") };
        assert!((min_millis..min_millis + 1_000).contains(&delay), "{delay} ms, outage: {has_outage}");
    }
}

#[test]
fn moves_to_a_cheaper_path_without_delay_after_an_outage() {
    let mut network = build_diamond(11);
    network.crash_node(0);
    let delay = measure_rebalance_delay(&mut network, 2);
    assert!(matches!(delay, Some(200..1_200)), "{delay:?}");
}

#[test]
fn leaves_a_draining_relay_for_a_neighbour_that_has_just_restarted() {
    let mut network = build_diamond(100);
    network.crash_node(2);
    let restarted = network.add_node("r2");
    network.add_link(0, restarted, 100, from_millis(1));
    let session = network.add_link(3, restarted, 100, from_millis(1));
    network.set_transit_cost(1, u32::MAX);
    let changes = record_changes(&mut network);
    assert!(
        matches!(changes[..], [(..70, upstream)] if upstream == Upstream::Session(session)),
        "{changes:?}"
    );
}

#[test]
fn keeps_the_session_for_the_grace_period_then_forgets_the_origin() {
    let mut network = build_diamond(100);
    network.crash_node(0);
    let grace_millis = Timers::default().grace_period.as_millis();
    assert_eq!(record_changes(&mut network), [(2 + grace_millis, Upstream::Unreachable)]);
    assert_eq!(network.list_claims(3, 0), ["/track"]);

    network.run_for(FORGET_DELAY);
    let origin = network.nodes[0].origin;
    assert_eq!(network.nodes[3].events.last(), Some(&RoutingEvent::OriginForgotten { origin }));
    assert_eq!(network.nodes[3].router.get_claims(origin), None);
}

#[test]
fn closing_the_session_does_not_extend_the_grace_period() {
    let mut network = build_diamond(100);
    network.crash_node(0);
    network.run_for(from_millis(502));
    network.close_link(PRIMARY);
    let remaining_millis = Timers::default().grace_period.as_millis() - 500;
    assert_eq!(
        record_changes(&mut network),
        [(1, Upstream::Pending), (remaining_millis, Upstream::Unreachable)]
    );
}
