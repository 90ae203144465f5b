//! Edits that race with other traffic.

use trackmesh_proto::Event;

use crate::common::*;

#[test]
fn narrowing_crosses_frames_ends_fetches_and_withdrawals() -> CheckResult {
    const ROUND_COUNT: usize = 1_000;
    for is_client_link_slow in [false, true] {
        let (mut simulation, mut rng) = (Simulation::new(3), fastrand::Rng::with_seed(3));
        let mut links = [LinkConfig::with_delay(millis(100)), LinkConfig::default()];
        links.rotate_left(is_client_link_slow.into());
        let [origin, edge] = add_chain(&mut simulation.world, links[0]);
        let subscriber = add_linked_subscriber(&mut simulation.world, edge, links[1], None);
        let publisher = simulation.world.add_publisher("publisher", &[origin]);
        simulation.set_interest(subscriber, &["/match/steady"]);
        simulation.run_for(seconds(1))?;
        let steady_track = simulation.publish_track(publisher, "/match/steady", TrackPattern::VIDEO);

        for round in 0..ROUND_COUNT {
            simulation.set_interest(subscriber, &["/match"]);
            simulation.run_for(millis(rng.u64(..400)))?;
            // Several groups exist before the announcement, so a start at record 0 needs a fetch.
            // The route is withdrawn one retention after the end, during some later round.
            let track =
                simulation.publish_track(publisher, &format!("/match/clip-{round}"), TrackPattern::VIDEO);
            (0..3).for_each(|_| simulation.write_frame(track, true, 100));
            simulation.run_for(millis(rng.u64(..200)))?;
            simulation.end_track(track);
            simulation.run_for(millis(rng.u64(..150)))?;
            simulation.set_interest(subscriber, &["/match/steady"]);
            simulation.run_for(millis(rng.u64(..1_000)))?;
        }
        simulation.run_for(seconds(15))?;

        let markers =
            iter_events(&simulation, subscriber).filter(|event| matches!(event, Event::EditApplied { .. }));
        assert_eq!(markers.count(), 2 * ROUND_COUNT + 1);
        assert_eq!(list_transitions(&simulation, subscriber, steady_track), ["started at 0"]);
        mesh::check_agreement(&simulation.world)?;
    }
    Ok(())
}

#[test]
fn one_client_keeps_a_prefix_that_others_toggle_during_reconnects() -> CheckResult {
    let (mut simulation, mut rng) = (Simulation::new(4), fastrand::Rng::with_seed(4));
    let [origin, edge] = add_chain(&mut simulation.world, LinkConfig::with_delay(millis(20)));
    let publisher = simulation.world.add_publisher("publisher", &[origin]);
    let [steady_client, toggling_clients @ ..] =
        [(); 51].map(|()| simulation.world.add_subscriber("client", &[edge]));
    simulation.set_interest(steady_client, &["/match"]);
    simulation.run_for(seconds(1))?;
    let track = simulation.publish_track(publisher, "/match/cam-1", TrackPattern::VIDEO);

    simulation.begin_faults();
    for step in 0..2_000 {
        let prefixes = &["/match"][..rng.usize(..=1)];
        simulation.set_interest(toggling_clients[rng.usize(..toggling_clients.len())], prefixes);
        if step % 300 == 100 {
            simulation.world.reset_connections(edge, origin);
        }
        simulation.run_for(millis(5))?;
    }
    toggling_clients.iter().for_each(|client| simulation.set_interest(*client, &[]));
    simulation.end_faults(RECOVERY_TIME)?;
    assert_eq!(list_transitions(&simulation, steady_client, track)[0], "started at 0");
    let written_count = simulation.oracle.history.get_publication(track).frames.len();
    assert_at_most("frames in flight", written_count - count_frames(&simulation, steady_client), 1);

    simulation.set_interest(steady_client, &[]);
    simulation.run_for(seconds(2))?;
    let frame_count = get_session(&simulation.world, origin, edge).outbound.frame_count;
    simulation.run_for(seconds(5))?;
    let outbound = get_session(&simulation.world, origin, edge).outbound;
    assert_eq!((outbound.frame_count, outbound.route_count, outbound.interest), (frame_count, 0, vec![]));
    Ok(())
}

/// The tables are large enough that every cut, listing and input takes several slices.
#[test]
fn wide_edits_at_any_interval_leave_a_steady_track_alone() -> CheckResult {
    let (mut simulation, mut rng) = (Simulation::new(5), fastrand::Rng::with_seed(5));
    let [origin, edge] = add_chain(&mut simulation.world, LinkConfig::with_delay(millis(2)));
    let publisher = simulation.world.add_publisher("publisher", &[origin]);
    let subscriber = simulation.world.add_subscriber("subscriber", &[edge]);
    simulation.set_interest(subscriber, &["/steady"]);
    simulation.run_for(seconds(2))?;
    let steady_track = simulation.publish_track(publisher, "/steady", TrackPattern::VIDEO);
    let pattern = TrackPattern { frame_interval: seconds(1), ..TrackPattern::VIDEO };
    let paths = Vec::from_iter((0..3_000).map(|index| format_track_path("/league", index)));
    let mut tracks =
        Vec::from_iter(paths.iter().map(|path| simulation.publish_track(publisher, path, pattern)));

    for round in 0..200 {
        let prefix = ["/league", "/league/match-1", "/cup"][rng.usize(..3)];
        simulation.set_interest(subscriber, &["/steady", prefix]);
        if round % 50 == 25 {
            for (track, path) in tracks.iter_mut().zip(&paths).step_by(2) {
                simulation.end_track(*track);
                *track = simulation.publish_track(publisher, path, pattern);
            }
        }
        simulation.run_for(millis([0, 1, 5, 50][rng.usize(..4)]))?;
    }
    simulation.set_interest(subscriber, &["/"]);
    simulation.run_for(seconds(15))?;

    assert_eq!(list_transitions(&simulation, subscriber, steady_track), ["started at 0"]);
    assert_eq!(get_session(&simulation.world, subscriber, edge).inbound.route_count, 3_001);
    mesh::check_agreement(&simulation.world)
}

/// It would take minutes if each edit visited each track.
#[test]
fn burst_of_wide_edits_gets_every_marker_and_sends_each_resume_cursor_once() {
    const TRACK_COUNT: usize = 50_000;
    const EDIT_COUNT: usize = 15_000;
    let world = &mut World::new(1);
    let relay = world.add_relay("relay");
    let publisher = world.add_publisher("publisher", &[relay]);
    let subscriber = world.add_subscriber("subscriber", &[relay]);
    let tracks = create_idle_tracks(world, publisher, "/league", TRACK_COUNT);
    world.update_publisher(publisher, |core, now| {
        tracks.iter().for_each(|track| core.write_frame(now, *track, true, b"frame").unwrap())
    });
    // Afterwards the subscriber has each track in its cache, and no route for it.
    for prefixes in [&["/league"][..], &[]] {
        request_interest(world, subscriber, prefixes);
        collect_observations(world, seconds(5));
    }

    world.update_subscriber(subscriber, |core, now| {
        for index in 0..EDIT_COUNT {
            core.set_interest(now, parse_prefixes(&["/league"][..index % 2]));
        }
    });
    let observations = collect_observations(world, seconds(2));

    let is_marker =
        |(_, observation): &&_| matches!(observation, Observation::Subscriber(Event::EditApplied { .. }));
    assert_eq!(observations.iter().filter(is_marker).count(), EDIT_COUNT);
    assert_eq!(observations.iter().find_map(|(_, observation)| get_close_code(observation)), None);
    assert_eq!(world.get_metrics(subscriber).counters["resume_cursors_sent"], TRACK_COUNT as u64);
    assert_eq!(get_session(world, subscriber, relay).inbound.route_count, TRACK_COUNT as u64);
}

#[test]
fn flapping_prefix_does_not_keep_withdrawn_tracks() {
    let world = &mut World::new(1);
    let [origin, edge] = add_chain(world, LinkConfig::default());
    let publisher = world.add_publisher("publisher", &[origin]);
    let subscriber = world.add_subscriber("subscriber", &[edge]);
    create_idle_tracks(world, publisher, "/league", 10);
    for round in 0..45 {
        request_interest(world, subscriber, &["/league"]);
        world.run_for(millis(100));
        request_interest(world, subscriber, &[]);
        world.run_for(millis(400));
        if round == 3 {
            // The withdrawals follow one retention later, when the routes are parked again.
            world.update_publisher(publisher, |core, now| core.end_all_tracks(now));
        }
        world.run_for(millis(500));
    }
    assert_eq!([origin, edge, subscriber].map(|node| world.get_metrics(node).gauges["tracks"]), [0; 3]);
}

#[test]
fn marker_does_not_wait_for_a_listing_that_the_subscriber_reads_slowly() {
    let world = &mut World::new(1);
    let relay = world.add_relay("relay");
    let publisher = world.add_publisher("publisher", &[relay]);
    let link = LinkConfig { bytes_per_second: Some(100_000_000), ..LinkConfig::default() };
    let subscriber = add_linked_subscriber(world, relay, link, None);
    create_idle_tracks(world, publisher, "/league", 50_000);
    world.run_for(seconds(2));
    world.set_read_rate(subscriber, Some(10_000_000));
    request_interest(world, subscriber, &["/league"]);
    collect_observations(world, millis(100));

    request_interest(world, subscriber, &["/"]);
    let observations = collect_observations(world, millis(15));

    assert!(
        observations
            .iter()
            .any(|(_, event)| matches!(event, Observation::Subscriber(Event::EditApplied { .. })))
    );
    assert_at_most("routes at the marker", get_session(world, subscriber, relay).inbound.route_count, 40_000);
    world.run_for(millis(300));
    assert_eq!(get_session(world, subscriber, relay).inbound.route_count, 50_000);
}
