//! Bulk requests over links whose round trip, and not their capacity, is the limit (P3, D10).

use trackmesh_proto::Event;

use crate::common::*;
use crate::fixtures::*;
use crate::grid::*;
use crate::reception::Reception;

#[test]
fn removal_of_many_prefixes_stops_sends_within_one_second() {
    let world = &mut World::new(1);
    let [origin, edge] = add_chain(world, LinkConfig::with_delay(millis(100)));
    let (publisher, viewer) =
        (world.add_publisher("publisher", &[origin]), world.add_subscriber("viewer", &[edge]));
    let build_path = |index| parse_path(&format!("/league/match/cam-{index:05}"));
    for index in [0, 30_000, 59_999] {
        world.update_publisher(publisher, |core, now| core.create_track(now, build_path(index)).unwrap());
    }
    world
        .update_subscriber(viewer, |core, now| core.set_interest(now, (0..60_000).map(build_path).collect()));
    world.run_for(seconds(10));
    assert_eq!(get_session(world, origin, edge).outbound.route_count, 3);
    request_interest(world, viewer, &[]);
    world.run_for(seconds(1));
    assert_eq!(get_session(world, origin, edge).outbound.route_count, 0);
}

#[test]
fn distant_subscriber_of_many_tracks_has_no_gap() {
    let world = &mut World::new(1);
    let link = LinkConfig { send_buffer_bytes: 4 << 20, ..LinkConfig::with_delay(millis(125)) };
    let [origin, _, _, edge] = add_chain(world, link);
    let (publisher, viewer) =
        (world.add_publisher("publisher", &[origin]), add_linked_subscriber(world, edge, link, None));
    let tracks = create_idle_tracks(world, publisher, "/league", 20_000);
    let mut event_counts = [0; 2];
    for step in 0..50 {
        if step == 9 {
            request_interest(world, viewer, &["/league"]);
        } else if step % 2 == 0 {
            world.update_publisher(publisher, |core, now| {
                tracks.iter().for_each(|track| core.write_frame(now, *track, true, &[0]).unwrap())
            });
        }
        let observations = collect_observations(world, millis(500));
        event_counts[0] +=
            count_events(&observations, viewer, |event| matches!(event, Event::TrackStarted { .. }));
        event_counts[1] += count_events(&observations, viewer, |event| matches!(event, Event::Gap(_)));
    }
    assert_eq!(event_counts, [tracks.len(), 0], "the counts of starts and gaps differ");
}

/// Checks that a break of `break_ms` causes no gap, in a chain whose links have round trips of 250 ms.
fn check_distant_break(simulation: &mut Simulation, case: &(Hop, Break, u64)) -> Result<()> {
    check_break(simulation, *case, false)
}

/// The round trips rise after the sessions have begun, so a handshake measures the publisher's only if it `reconnects`.
fn check_break(
    simulation: &mut Simulation,
    (hop, kind, break_ms): (Hop, Break, u64),
    reconnects: bool,
) -> Result<()> {
    let chain = Chain::start(simulation, Encoder::DEFAULT, &["/league"])?;
    for [upstream, downstream] in HOPS.map(|hop| chain.get_ends(hop)) {
        simulation
            .world
            .update_link(upstream, downstream, |link| (link.delay, link.has_tls) = (millis(125), true));
    }
    if reconnects {
        simulation.world.reset_connections(chain.publisher, chain.relays[0]);
    }
    simulation.run_for(seconds(3))?;
    for group_frames in [1, 25, 100] {
        let pattern = TrackPattern { group_frames, ..TrackPattern::VIDEO };
        simulation.publish_track(chain.publisher, &format!("/league/{group_frames}"), pattern);
    }
    simulation.run_for(millis(6_500))?;
    kind.inject(&mut simulation.world, chain.get_ends(hop));
    simulation.run_for(millis(break_ms))?;
    kind.repair(&mut simulation.world, chain.get_ends(hop));
    simulation.run_for(seconds(5))?;
    finish_tracks(simulation)?;
    let gaps = list_gaps(simulation, chain.subscriber);
    ensure!(gaps.is_empty(), "there are {} gaps, from {:?}", gaps.len(), gaps[0]);
    Ok(())
}

#[test]
fn break_within_retention_loses_nothing_at_long_round_trips() {
    let silent_cases = iproduct!(HOPS, [Break::Silent, Break::OneWay], [8_400, 9_200, 9_900]);
    let silent_cases = silent_cases.filter(|case| case.0 != Hop::Publisher || case.2 == 8_400);
    run_cases(silent_cases.chain(iproduct!(HOPS, [Break::Reset], [8_400])), check_distant_break);
}

#[test]
fn publisher_keeps_its_records_for_the_round_trips_of_a_new_session() {
    run_cases(iproduct!([Hop::Publisher], BREAKS, [9_200, 9_900]), |simulation, case| {
        check_break(simulation, *case, true)
    });
}

/// Its round trip has risen since its handshake.
#[test]
fn break_of_a_distant_publisher_within_retention_loses_nothing() {
    run_cases(
        iproduct!([Hop::Publisher], [Break::OneWay, Break::Silent, Break::Reset], [9_900, 9_200]),
        check_distant_break,
    );
}

#[test]
fn reset_within_retention_ends_no_track_at_long_round_trips() {
    run_cases(
        iproduct!([Hop::Origin, Hop::Transit, Hop::Subscriber], [Break::Reset], [9_200, 9_900]),
        check_distant_break,
    );
}

// Bug 611 is open for an ended track: its publisher releases it before the request arrives.
#[test]
#[should_panic(expected = "frames are missing")]
fn track_that_ends_in_a_distant_break_within_retention_loses_nothing() {
    run_cases(iproduct!(HOPS, BREAKS), |simulation, &(hop, kind)| {
        let chain = Chain::start(simulation, Encoder::DEFAULT, &["/league"])?;
        for [upstream, downstream] in HOPS.map(|hop| chain.get_ends(hop)) {
            simulation
                .world
                .update_link(upstream, downstream, |link| (link.delay, link.has_tls) = (millis(125), true));
        }
        simulation.oracle.conditions.allows_loss = true;
        let track = simulation.publish_track(chain.publisher, CAMERA, TrackPattern::VIDEO);
        simulation.run_for(seconds(6))?;
        kind.inject(&mut simulation.world, chain.get_ends(hop));
        simulation.run_for(millis(100))?;
        simulation.end_track(track);
        simulation.run_for(millis(9_800))?;
        kind.repair(&mut simulation.world, chain.get_ends(hop));
        simulation.run_for(RETENTION)?;
        Reception::new(simulation, chain.subscriber, track)?.check_complete()
    });
}
