//! The cost of an edit follows the size of the change, never the size of a table.

use std::time::Duration;

use trackmesh_proto::Event;

use crate::common::*;

#[derive(Debug)]
struct EditCost {
    marker_time: Duration,
    control_bytes: u64,
    route_change_count: u64,
    allocated_bytes: u64,
}

/// Measures 100 one-track edits beside `route_count` routes on the same link. Then stops the
/// neighbour that holds half of the routes, and checks that another track is not delayed.
fn measure_edits_beside_routes(route_count: usize) -> EditCost {
    let world = &mut World::new(5);
    world.pin_sessions();
    let [origin, edge, neighbour] = add_chain(world, LinkConfig::with_delay(millis(5)));
    let [publisher, other_publisher] =
        [origin, neighbour].map(|relay| world.add_publisher("publisher", &[relay]));
    let [viewer, archive] = ["viewer", "archive"].map(|name| world.add_subscriber(name, &[edge]));
    create_idle_tracks(world, publisher, "/league", route_count / 2);
    create_idle_tracks(world, other_publisher, "/cup", route_count / 2);
    let tracks = create_idle_tracks(world, publisher, "/final", 100);
    request_interest(world, archive, &["/league", "/cup"]);
    collect_observations(world, seconds(10));
    assert_eq!(get_session(world, edge, archive).outbound.route_count, route_count as u64);

    let before = get_session(world, origin, edge).outbound;
    let mut marker_time = Duration::ZERO;
    let allocations = allocation_counter::measure(|| {
        for index in 0..tracks.len() {
            request_interest(world, viewer, &[&format_track_path("/final", index)]);
            marker_time =
                marker_time.max(measure_wait(world, |event| matches!(event, Event::EditApplied { .. })));
            collect_observations(world, millis(20));
        }
    });
    let after = get_session(world, origin, edge).outbound;

    world.crash_node(neighbour);
    for _ in 0..200 {
        world.update_publisher(publisher, |core, now| {
            core.write_frame(now, tracks[99], true, b"frame").unwrap()
        });
        assert!(measure_wait(world, |event| matches!(event, Event::Frame(_))) <= millis(25));
        collect_observations(world, millis(10));
    }
    assert_eq!(get_session(world, edge, archive).outbound.route_count, route_count as u64 / 2);
    EditCost {
        marker_time,
        control_bytes: after.control_bytes - before.control_bytes,
        route_change_count: after.route_change_count - before.route_change_count,
        allocated_bytes: allocations.bytes_total,
    }
}

/// Returns the virtual time until a subscriber reports a matching event.
fn measure_wait(world: &mut World, is_match: impl Fn(&Event) -> bool) -> Duration {
    let start = world.now();
    while world.run_step(start + seconds(5)) {
        while let Some((_, observation)) = world.poll_observation() {
            if matches!(&observation, Observation::Subscriber(event) if is_match(event)) {
                return world.now().duration_since(start);
            }
        }
    }
    panic!("no matching event within 5 s");
}

#[test]
fn edit_cost_is_flat_from_1_000_to_300_000_routes() {
    let [small, large] = [1_000, 300_000].map(measure_edits_beside_routes);
    println!("{small:?}\n{large:?}");
    assert_eq!(large.marker_time, small.marker_time);
    assert_at_most("route changes", large.route_change_count, small.route_change_count * 11 / 10);
    assert_at_most("control bytes", large.control_bytes, small.control_bytes * 11 / 10);
    assert_at_most("allocated bytes", large.allocated_bytes, small.allocated_bytes * 2);
}

/// Alternates between two interest sets over 10,000 routes. For the link between the relays and the
/// client's link, returns the bytes per edit as a share of the first listing, and the route changes.
fn measure_alternation(sets: [&[&str]; 2], interval: Duration) -> [(f64, u64); 2] {
    const EDIT_COUNT: usize = 50;
    let world = &mut World::new(4);
    let [origin, edge] = add_chain(world, LinkConfig::default());
    let (publisher, subscriber) =
        (world.add_publisher("publisher", &[origin]), world.add_subscriber("subscriber", &[edge]));
    let read_totals = |world: &World| {
        [[origin, edge], [edge, subscriber]].map(|[sender, receiver]| {
            let byte_count =
                world.get_written_bytes(sender, receiver) + world.get_written_bytes(receiver, sender);
            (byte_count as f64, get_session(world, sender, receiver).outbound.route_change_count)
        })
    };
    create_idle_tracks(world, publisher, "/sport/league", 10_000);
    request_interest(world, subscriber, sets[1]);
    collect_observations(world, seconds(2));
    let snapshots = read_totals(world);
    for index in 0..EDIT_COUNT {
        request_interest(world, subscriber, sets[index % 2]);
        collect_observations(world, interval);
    }
    assert_eq!(get_session(world, subscriber, edge).inbound.route_count, 10_000);
    mesh::check_agreement(world).unwrap();
    let totals = read_totals(world);
    [0, 1].map(|link| {
        let bytes_per_edit = (totals[link].0 - snapshots[link].0) / EDIT_COUNT as f64;
        (bytes_per_edit / snapshots[link].0, totals[link].1 - snapshots[link].1)
    })
}

#[test]
fn flapping_costs_at_most_two_percent_of_a_snapshot_per_edit() {
    // The slow flapping outlasts any time for which the client's relay keeps a removed prefix.
    for interval in [millis(20), millis(800)] {
        for (share, _) in measure_alternation([&[], &["/sport/league"]], interval) {
            assert_at_most("share of a snapshot per edit", share, 0.02);
        }
    }
}

#[test]
fn rekeying_resends_no_route() {
    let matches: Vec<String> = (0..100).map(|index| format!("/sport/league/match-{index}")).collect();
    let matches: Vec<&str> = matches.iter().map(String::as_str).collect();
    for other_set in [&["/sport"][..], &["/"], &matches] {
        for interval in [millis(20), millis(800)] {
            for (share, route_change_count) in measure_alternation([other_set, &["/sport/league"]], interval)
            {
                assert_eq!(route_change_count, 0);
                assert_at_most("share of a snapshot per edit", share, 0.02);
            }
        }
    }
}
