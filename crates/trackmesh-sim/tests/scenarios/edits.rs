//! Edits that race with other traffic.

use trackmesh_proto::Event;

use crate::common::*;

#[test]
fn s3_narrowing_crosses_frames_ends_fetches_and_withdrawals() -> CheckResult {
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
fn s4_one_client_keeps_a_prefix_that_others_toggle_during_reconnects() -> CheckResult {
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
