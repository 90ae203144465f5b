//! Heap bytes of a relay, measured as what its crash frees.

use trackmesh_proto::limits::MAX_MESSAGE_BYTES;
use trackmesh_proto::wire::Writer;
use trackmesh_proto::{CloseCode, GapReason, Limits, PeerKind};

use crate::common::*;

const ROUTE_COUNT: usize = 100_000;

fn measure_transit_bytes(route_count: usize, neighbour_count: usize) -> i64 {
    let world = &mut World::new(10);
    world.pin_sessions();
    let [origin, transit] = add_chain(world, LinkConfig::default());
    let publisher = world.add_publisher("publisher", &[origin]);
    create_idle_tracks(world, publisher, "/league", route_count);
    for index in 0..neighbour_count {
        let edge = world.add_relay(&format!("edge-{index}"));
        world.add_link(edge, transit, LinkConfig::default());
        let subscriber = world.add_subscriber("subscriber", &[edge]);
        request_interest(world, subscriber, &["/league"]);
    }
    collect_observations(world, seconds(5));
    assert_eq!(world.get_metrics(transit).gauges["outbound_routes"], (route_count * neighbour_count) as u64);
    measure_heap_bytes(world, transit)
}

#[test]
fn route_takes_at_most_400_bytes_and_64_more_per_neighbour() {
    let idle_bytes = measure_transit_bytes(0, 1);
    let [one, five] =
        [1, 5].map(|count| (measure_transit_bytes(ROUTE_COUNT, count) - idle_bytes) / ROUTE_COUNT as i64);
    let bytes_per_neighbour = (five - one) / 4;
    assert_at_most("heap bytes of an idle relay", idle_bytes, 1 << 20);
    // Each thread has its own list of a track's readers, which T10 allows for the gain of T9.
    if let list_bytes @ 1.. = 32 * World::new(0).count_workers() as i64 {
        assert_at_most("bytes per route and neighbour", (five - one - list_bytes) / 4, 64);
        return assert_at_most("bytes per route with one neighbour", one, 400 + list_bytes + 64);
    }
    assert_at_most("bytes per route and neighbour", bytes_per_neighbour, 64);
    assert_at_most("bytes per route", one - bytes_per_neighbour, 400);
}

#[test]
fn declared_lengths_allocate_nothing() {
    const SESSION_COUNT: usize = 500;
    let world = &mut World::new(17);
    let relay = world.add_relay("relay");
    for length in std::iter::repeat_n(MAX_MESSAGE_BYTES as u64, SESSION_COUNT).chain([i64::MAX as u64]) {
        let mut output = encode_hello(PeerKind::Subscriber);
        output.push(encode_edit(1, &[], &[])[0]);
        output.write_varint(length);
        add_raw_peer(world, relay, output);
    }
    world.run_for(millis(500));

    let metrics = world.get_metrics(relay);
    assert_eq!(metrics.closes[<&str>::from(CloseCode::MessageTooLarge)], 1);
    assert_eq!(metrics.gauges["client_sessions"], SESSION_COUNT as u64);
    assert_at_most(
        "bytes per stalled session",
        measure_heap_bytes(world, relay) / SESSION_COUNT as i64,
        MAX_MESSAGE_BYTES as i64 / 4,
    );
}

#[test]
fn endless_group_stays_within_the_budget_and_spares_other_tracks() -> CheckResult {
    const CACHE_BYTES: usize = 4 << 20;
    let mut simulation = Simulation::new(17);
    let limits = Limits::default().with_cache_bytes(CACHE_BYTES).with_max_group_bytes(1 << 20);
    let relay = add_limited_relay(&mut simulation.world, "relay", limits);
    let [early, late] = ["early", "late"].map(|name| simulation.world.add_subscriber(name, &[relay]));
    let publisher = simulation.world.add_publisher("publisher", &[relay]);
    simulation.set_interest(early, &["/"]);
    simulation.run_for(seconds(1))?;
    let pattern = TrackPattern { group_frames: usize::MAX, ..TrackPattern::with_frame_bytes(50_000) };
    let endless_track = simulation.publish_track(publisher, "/endless", pattern);
    let other_track = simulation.publish_track(publisher, "/other", TrackPattern::VIDEO);
    simulation.run_for(seconds(60))?;

    simulation.oracle.conditions.allows_loss = true;
    simulation.set_interest(late, &["/"]);
    simulation.run_for(seconds(5))?;
    simulation.write_frame(endless_track, true, 100);
    simulation.run_for(seconds(2))?;

    let gaps = list_gaps(&simulation, late).into_iter().map(|gap| (gap.last_group, gap.reason));
    assert_eq!(Vec::from_iter(gaps), [(0, GapReason::GroupTooLarge)]);
    assert!(list_gaps(&simulation, early).is_empty());
    assert_at_most("delay of the other track", get_max_delay(&simulation, early, other_track), millis(15));
    assert_at_most(
        "heap bytes",
        measure_heap_bytes(&mut simulation.world, relay),
        CACHE_BYTES as i64 + 65_536,
    );
    Ok(())
}

#[test]
fn origin_restarts_leave_no_state_at_a_transit_relay() {
    let [few, many] = [20, 220].map(|restart_count| {
        let world = &mut World::new(1);
        let [hub, origin] = add_chain(world, LinkConfig::default());
        let publisher = world.add_publisher("publisher", &[origin]);
        create_idle_tracks(world, publisher, "/league", 1);
        for index in 0..10 {
            let edge = world.add_relay(&format!("edge-{index}"));
            world.add_link(edge, hub, LinkConfig::default());
            let viewer = world.add_subscriber("viewer", &[edge]);
            request_interest(world, viewer, &["/league"]);
        }
        for _ in 0..restart_count {
            collect_observations(world, seconds(10));
            world.restart_node(origin);
        }
        collect_observations(world, RELEASE_TIME);
        measure_heap_bytes(world, hub)
    });
    assert_at_most("bytes per restart and neighbour", (many - few) / 2_000, 4);
}
