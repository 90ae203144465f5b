//! Relays that start or drain, paths that improve, and publishers that finish.

use trackmesh_proto::PublisherCore;

use crate::common::*;

const TRACK: &str = "/league/match-17/cam-4/720p";

#[test]
fn restarted_hub_syncs_a_client_only_after_its_neighbours_have_redialled() -> CheckResult {
    let mut simulation = Simulation::new(1);
    let world = &mut simulation.world;
    let [origin, hub] = ["origin", "hub"].map(|id| world.add_relay(id));
    world.add_link(origin, hub, LinkConfig::with_delay(millis(10)));
    let publisher = world.add_publisher("publisher", &[origin]);
    let track = simulation.publish_track(publisher, TRACK, TrackPattern::VIDEO);
    simulation.begin_faults();
    simulation.world.crash_node(hub);
    simulation.run_for(seconds(5))?;

    simulation.world.restart_node(hub);
    let subscriber = simulation.world.add_subscriber("subscriber", &[hub]);
    simulation.set_interest(subscriber, &["/"]);
    assert!(!simulation.world.get_relay(hub).is_ready());
    let is_synced = |observation: &Observation| {
        matches!(observation, Observation::Subscriber(trackmesh_proto::Event::Synced { .. }))
    };
    for _ in 0..3_000 {
        simulation.run_for(millis(1))?;
        if simulation.observations.iter().any(|(_, _, observation)| is_synced(observation)) {
            assert_eq!(list_transitions(&simulation, subscriber, track).len(), 1);
            return Ok(());
        }
    }
    panic!("the prefix was not synced within 3 s");
}

#[test]
fn move_to_a_cheaper_path_duplicates_nothing() -> CheckResult {
    let mut simulation = Simulation::new(1);
    let world = &mut simulation.world;
    let [origin, _, edge] = add_chain(world, LinkConfig::with_delay(millis(20)));
    world.add_link(edge, origin, LinkConfig::with_delay(millis(90)));
    let (publisher, subscriber) =
        (world.add_publisher("publisher", &[origin]), world.add_subscriber("subscriber", &[edge]));
    simulation.set_interest(subscriber, &["/"]);
    simulation.run_for(seconds(10))?;

    // The path over two short links arrives first, and the direct one is cheaper.
    simulation.publish_track(
        publisher,
        TRACK,
        TrackPattern { frame_interval: millis(5), ..TrackPattern::VIDEO },
    );
    simulation.run_for(seconds(5))?;

    let sessions = simulation.world.list_sessions(edge);
    assert_eq!(sessions.iter().filter(|session| session.inbound.frame_count > 0).count(), 2);
    assert_eq!(simulation.world.sum_relay_counter("duplicate_bytes_received"), 0);
    Ok(())
}

#[test]
fn publisher_reports_a_loss_only_after_an_outage_longer_than_retention() -> CheckResult {
    for (outage, is_loss_expected) in [(seconds(5), false), (seconds(14), true)] {
        let mut simulation = Simulation::new(1);
        let relay = simulation.world.add_relay("relay");
        let publisher = simulation.world.add_publisher("publisher", &[relay]);
        let track = simulation.publish_track(publisher, TRACK, TrackPattern::VIDEO);
        simulation.run_for(seconds(15))?;

        simulation.begin_faults();
        simulation.world.cut_link(publisher, relay);
        simulation.run_for(outage)?;
        simulation.end_track(track);
        simulation.world.update_publisher(publisher, PublisherCore::request_flush);
        simulation.world.heal_link(publisher, relay);
        simulation.run_for(seconds(6))?;
        assert_eq!(simulation.world.get_publisher(publisher).has_lost_records(), is_loss_expected);
        simulation.run_for(millis(4_100))?;

        let core = simulation.world.get_publisher(publisher);
        assert_eq!((core.is_flushed(), core.has_lost_records()), (true, is_loss_expected));
    }
    Ok(())
}

#[test]
fn publisher_that_finishes_after_a_move_stays_for_repairs() -> CheckResult {
    let mut simulation = Simulation::new(1);
    let world = &mut simulation.world;
    let [origin, edge, fallback] = add_chain(world, LinkConfig::with_delay(millis(10)));
    let (publisher, subscriber) =
        (world.add_publisher("publisher", &[origin, fallback]), world.add_subscriber("subscriber", &[edge]));
    simulation.set_interest(subscriber, &["/"]);
    let track = simulation.publish_track(publisher, TRACK, TrackPattern::VIDEO);
    simulation.run_for(seconds(3))?;

    simulation.begin_faults();
    simulation.world.cut_link(origin, edge);
    simulation.run_for(seconds(4))?;
    simulation.world.crash_node(origin);
    simulation.end_track(track);
    simulation.world.flush_publisher(publisher, seconds(20));
    simulation.run_for(seconds(5))?;

    assert_eq!(list_transitions(&simulation, subscriber, track), ["started at 0", "finished"]);
    simulation.run_for(millis(5_100))?;
    assert!(!simulation.world.has_process(publisher));
    Ok(())
}

/// The subscriber is cut off until the publisher has gone, so it cannot fetch from the publisher.
#[test]
fn new_origin_fetches_what_only_the_old_one_confirmed() -> CheckResult {
    for crashes in [true, false] {
        let mut simulation = Simulation::new(1);
        let world = &mut simulation.world;
        let [origin, edge, fallback] = add_chain(world, LinkConfig::with_delay(millis(10)));
        let (publisher, subscriber) = (
            world.add_publisher("publisher", &[origin, fallback]),
            world.add_subscriber("subscriber", &[edge]),
        );
        simulation.set_interest(subscriber, &["/"]);
        let track = simulation.publish_track(publisher, TRACK, TrackPattern::with_frame_bytes(20_000));
        simulation.run_for(seconds(3))?;

        simulation.begin_faults();
        [origin, fallback].into_iter().for_each(|relay| simulation.world.cut_link(relay, edge));
        simulation.run_for(millis(2_500))?;
        simulation.world.crash_node(origin);
        simulation.end_track(track);
        simulation.world.flush_publisher(publisher, seconds(20));
        simulation.run_for(millis(2_500))?;
        if crashes {
            simulation.world.crash_node(publisher);
        }
        simulation.world.heal_link(fallback, edge);
        simulation.run_for(crate::fixtures::RETENTION)?;
        assert!(!simulation.world.has_process(publisher));
        assert_eq!(crate::publisher_exit::check_flushed(&simulation).is_ok(), !crashes);
        simulation.end_faults(RECOVERY_TIME)?;

        assert_eq!(
            count_frames(&simulation, subscriber),
            simulation.oracle.history.get_publication(track).frames.len()
        );
    }
    Ok(())
}

/// The gap, the end record and the withdrawal reach `edge` in one read.
#[test]
fn gap_before_a_withdrawal_is_passed_on() -> CheckResult {
    let mut simulation = Simulation::new(1);
    let world = &mut simulation.world;
    let [origin, edge] =
        add_chain(world, LinkConfig { bytes_per_second: Some(100_000), ..LinkConfig::default() });
    let (publisher, subscriber) =
        (world.add_publisher("publisher", &[origin]), world.add_subscriber("subscriber", &[edge]));
    simulation.set_interest(subscriber, &["/"]);
    let track = simulation.publish_track(publisher, TRACK, TrackPattern::VIDEO);
    simulation.run_for(seconds(2))?;

    simulation.begin_faults();
    simulation.oracle.conditions.allows_loss = true;
    (0..3).for_each(|_| simulation.write_frame(track, true, 1_300_000));
    simulation.end_track(track);
    simulation.world.flush_publisher(publisher, seconds(1));
    simulation.run_for(seconds(30))?;

    assert_eq!(list_transitions(&simulation, subscriber, track), ["started at 0", "interrupted", "finished"]);
    assert_eq!(list_gaps(&simulation, subscriber).len(), 1);
    Ok(())
}

#[test]
fn clients_return_to_a_draining_relay_if_their_fallback_is_down() -> CheckResult {
    let mut simulation = Simulation::new(1);
    let relays @ [relay, fallback] = add_chain(&mut simulation.world, LinkConfig::default());
    let publisher = simulation.world.add_publisher("publisher", &relays);
    let subscriber = simulation.world.add_subscriber("subscriber", &relays);
    simulation.set_interest(subscriber, &["/"]);
    simulation.publish_track(publisher, TRACK, TrackPattern::VIDEO);
    simulation.run_for(seconds(4))?;

    simulation.begin_faults();
    simulation.world.crash_node(fallback);
    simulation.world.drain_relay(relay, seconds(20));
    simulation.run_for(millis(300))?;
    let frame_count = count_frames(&simulation, subscriber);
    simulation.run_for(seconds(2))?;

    assert!(count_frames(&simulation, subscriber) > frame_count);
    simulation.run_for(seconds(8))?;
    assert!(!simulation.world.has_process(relay));
    Ok(())
}

#[test]
fn origin_whose_last_claim_expires_causes_no_prefix_gap() -> CheckResult {
    let mut simulation = Simulation::new(1);
    let world = &mut simulation.world;
    let [origin, _, edge] = add_chain(world, LinkConfig::default());
    let (publisher, subscriber) =
        (world.add_publisher("publisher", &[origin]), world.add_subscriber("subscriber", &[edge]));
    simulation.set_interest(subscriber, &["/"]);
    let track = simulation.publish_track(publisher, TRACK, TrackPattern::VIDEO);
    simulation.run_for(seconds(3))?;
    simulation.end_track(track);
    simulation.run_for(2 * RELEASE_TIME)?;

    let last_event = iter_events(&simulation, subscriber).last();
    assert!(matches!(last_event, Some(trackmesh_proto::Event::TrackEnded { .. })), "{last_event:?}");
    Ok(())
}
