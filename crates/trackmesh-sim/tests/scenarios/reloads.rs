//! Settings that change while sessions are open.

use std::time::Duration;

use trackmesh_proto::*;

use crate::common::*;

fn reload_relay(world: &mut World, relay: NodeId, change: impl FnOnce(&mut RelayConfig)) {
    let mut config = RelayConfig::new(world.get_name(relay).parse().unwrap());
    change(&mut config);
    world.update_relay(relay, |core, now| core.update_config(now, config));
}

#[test]
fn longer_heartbeat_interval_keeps_open_sessions_usable() -> CheckResult {
    let mut simulation = Simulation::new(1);
    let relays @ [origin, _, edge] = add_chain(&mut simulation.world, LinkConfig::with_delay(millis(10)));
    let publisher = simulation.world.add_publisher("publisher", &[origin]);
    let subscriber = simulation.world.add_subscriber("subscriber", &[edge]);
    simulation.set_interest(subscriber, &["/"]);
    simulation.run_for(seconds(2))?;
    simulation.publish_track(publisher, "/league/cam", TrackPattern::VIDEO);

    for relay in relays {
        reload_relay(&mut simulation.world, relay, |RelayConfig { timers, .. }| {
            (timers.heartbeat_interval, timers.unusable_timeout) = (millis(1_500), seconds(4));
            (timers.close_timeout, timers.retention) = (seconds(6), seconds(20));
        });
        simulation.run_for(seconds(10))?;
    }

    for node in relays.into_iter().chain([publisher, subscriber]) {
        assert_eq!(simulation.world.get_metrics(node).counters["sessions_unusable"], 0);
    }
    Ok(())
}

/// Returns how many clients and how many links have closed, if a client requests 300 entries `delay` after the
/// origin's `max_relay_entries` has changed.
fn count_closes(
    limits: [usize; 2],
    is_edge_limited: bool,
    requests_routes: bool,
    delay: Duration,
) -> (usize, u64) {
    let world = &mut World::new(1);
    let build_limits = |limit| Limits::default().with_max_relay_entries(limit);
    let [origin, edge] = add_chain(world, LinkConfig::with_delay(millis(100)));
    let limited = if is_edge_limited { edge } else { origin };
    reload_relay(world, limited, |config| config.limits = build_limits(limits[0]));
    let publisher = world.add_publisher("publisher", &[origin]);
    let subscriber = world.add_subscriber("subscriber", &[edge]);
    create_idle_tracks(world, publisher, "/league", if requests_routes { 300 } else { 1 });
    world.run_for(seconds(3));
    let prefixes = Vec::from_iter((0..300).map(|index| format!("/league/match-0/unused-{index}")));
    let prefixes = if requests_routes { parse_prefixes(&["/league"]) } else { parse_prefixes(&prefixes) };

    reload_relay(world, limited, |config| config.limits = build_limits(limits[1]));
    let mut observations = collect_observations(world, delay);
    world.update_subscriber(subscriber, |core, now| core.set_interest(now, prefixes));
    observations.extend(collect_observations(world, seconds(3)));

    let client_count = list_closed_clients(world, &observations).len();
    let close_count: u64 =
        [origin, edge].iter().flat_map(|relay| world.get_metrics(*relay).closes.into_values()).sum();
    (client_count, close_count - client_count as u64)
}

#[test]
fn raised_entry_limit_reaches_an_open_link() {
    for is_route_limit in [false, true] {
        assert_eq!(count_closes([100, 100], is_route_limit, is_route_limit, seconds(1)), (1, 0));
        assert_eq!(count_closes([100, 1_000], is_route_limit, is_route_limit, seconds(1)), (0, 0));
    }
}

#[test]
fn lowered_entry_limit_refuses_the_client_and_keeps_the_link() {
    for is_route_limit in [false, true] {
        assert_eq!(count_closes([1_000, 100], is_route_limit, is_route_limit, seconds(1)), (1, 0));
    }
}

#[test]
fn edit_that_crosses_a_lowered_entry_limit_keeps_the_link() {
    assert_eq!(count_closes([1_000, 100], false, false, Duration::ZERO).1, 0);
}

#[test]
fn subscriber_learns_a_changed_prefix_limit() {
    let world = &mut World::new(1);
    let relay = world.add_relay("relay");
    let subscriber = world.add_subscriber("subscriber", &[relay]);
    world.run_for(seconds(2));
    for limit in [10, 100_000] {
        reload_relay(world, relay, |config| {
            config.limits = Limits::default().with_max_client_prefixes(limit)
        });
        world.run_for(seconds(1));
        world.update_subscriber(subscriber, |core, _| assert_eq!(core.get_max_prefixes(), Some(limit)));
    }
}
