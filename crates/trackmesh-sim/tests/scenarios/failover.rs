//! Origins, publishers and links that fail.

use trackmesh_proto::limits::MIN_CACHE_BYTES;
use trackmesh_proto::{CloseCode, Event, Gap, GapReason, Limits, ListingEvent};
use trackmesh_sim::scenario::Fault;

use crate::common::*;

const TRACK: &str = "/league/match-17/cam-4/720p";

#[test]
fn track_goes_once_when_its_only_origin_dies() -> CheckResult {
    const RELAY_COUNT: usize = 12;
    let mut simulation = Simulation::new(1);
    let (world, mut rng) = (&mut simulation.world, fastrand::Rng::with_seed(1));
    let relays: Vec<NodeId> = (0..RELAY_COUNT).map(|index| world.add_relay(&format!("r{index}"))).collect();
    for (index, relay) in relays.iter().enumerate() {
        for other in &relays[..index] {
            world.add_link(*relay, *other, LinkConfig::with_delay(millis(rng.u64(1..=80))));
        }
    }
    let publisher = world.add_publisher("publisher", &relays[..1]);
    let add_clients = |relay: &NodeId| {
        [world.add_subscriber("subscriber", &[*relay]), world.add_watcher("watcher", &[*relay])]
    };
    let clients: Vec<[NodeId; 2]> = relays[1..].iter().map(add_clients).collect();
    clients.as_flattened().iter().for_each(|client| simulation.set_interest(*client, &["/league"]));
    simulation.run_for(seconds(2))?;
    let track = simulation.publish_track(publisher, TRACK, TrackPattern::VIDEO);
    simulation.run_for(seconds(10))?;

    simulation.begin_faults();
    simulation.oracle.conditions.allows_loss = true;
    simulation.world.crash_node(relays[0]);
    simulation.run_for(seconds(20))?;

    for [subscriber, watcher] in clients {
        assert_eq!(list_transitions(&simulation, subscriber, track), ["started at 0", "interrupted", "lost"]);
        let additions =
            simulation.observations.iter().filter_map(|(_, node, observation)| match observation {
                Observation::Watcher(ListingEvent::Added { .. }) if *node == watcher => Some(true),
                Observation::Watcher(ListingEvent::Removed { .. }) if *node == watcher => Some(false),
                _ => None,
            });
        assert_eq!(Vec::from_iter(additions), [true, false]);
    }
    Ok(())
}

/// Each process has a random clock, so in some of the seeds the new encoder's clock is behind.
#[test]
fn restarted_encoder_is_delivered_from_its_first_group() -> CheckResult {
    for seed in 0..16 {
        let mut simulation = Simulation::new(seed);
        let [origin, other_origin, edge] =
            add_chain(&mut simulation.world, LinkConfig::with_delay(millis(10)));
        let encoder = simulation.world.add_publisher("encoder", &[origin]);
        let subscriber = simulation.world.add_subscriber("subscriber", &[edge]);
        let pattern = TrackPattern { frame_interval: millis(5), group_frames: 2, ..TrackPattern::VIDEO };
        simulation.set_interest(subscriber, &["/league"]);
        simulation.run_for(seconds(1))?;
        let old_track = simulation.publish_track(encoder, TRACK, pattern);
        simulation.run_for(seconds(5))?;

        simulation.begin_faults();
        [World::crash_node, World::power_off_node][seed as usize % 2](&mut simulation.world, encoder);
        simulation.run_for(millis(100))?;
        let encoder =
            simulation.world.add_publisher("encoder", &[[origin, other_origin][seed as usize / 2 % 2]]);
        let new_track = simulation.publish_track(encoder, TRACK, pattern);
        simulation.end_faults(RECOVERY_TIME)?;

        assert_eq!(list_transitions(&simulation, subscriber, old_track).last().unwrap(), "superseded");
        assert_eq!(list_transitions(&simulation, subscriber, new_track), ["started at 0"]);
        assert_at_most(
            "delay of the new epoch",
            get_max_delay(&simulation, subscriber, new_track),
            seconds(1),
        );
    }
    Ok(())
}

/// The listener's old session stays open, because the end of its stream is never sent.
#[test]
fn new_session_is_served_beside_an_old_silent_one() -> CheckResult {
    for case in 0..4 {
        let mut simulation = Simulation::new(case);
        let [origin, edge] = add_chain(&mut simulation.world, LinkConfig::default());
        let publisher = simulation.world.add_publisher("publisher", &[origin]);
        let subscriber = simulation.world.add_subscriber("subscriber", &[edge]);
        simulation.set_interest(subscriber, &["/league"]);
        simulation.run_for(seconds(1))?;
        let track = simulation.publish_track(publisher, TRACK, TrackPattern::VIDEO);
        simulation.run_for(seconds(6))?;

        simulation.begin_faults();
        match case {
            0 => simulation.world.abandon_connections(publisher, origin),
            1 => simulation.world.abandon_connections(edge, origin),
            2 => simulation.world.abandon_connections(subscriber, edge),
            _ => {
                simulation.world.power_off_node(edge);
                simulation.world.restart_node(edge);
                simulation.world.reset_connections(subscriber, edge);
            }
        }
        simulation.end_faults(RECOVERY_TIME)?;

        assert_eq!(list_transitions(&simulation, subscriber, track), ["started at 0"]);
        assert_at_most(
            &format!("stall in case {case}"),
            get_max_delay(&simulation, subscriber, track),
            millis(250),
        );
        mesh::check_agreement(&simulation.world)?;
    }
    Ok(())
}

#[test]
fn frames_and_gaps_cover_what_two_hops_drop() -> CheckResult {
    let mut simulation = Simulation::new(8);
    let link = LinkConfig { max_lag: Some(millis(500)), send_buffer_bytes: 2_000, ..LinkConfig::default() };
    let [origin, transit, edge] = add_chain(&mut simulation.world, link);
    let publisher = simulation.world.add_publisher("publisher", &[origin]);
    let subscriber = simulation.world.add_subscriber("subscriber", &[edge]);
    simulation.set_interest(subscriber, &["/league"]);
    simulation.run_for(seconds(1))?;
    let pattern = TrackPattern { group_frames: 5, ..TrackPattern::with_frame_bytes(4_000) };
    let track = simulation.publish_track(publisher, TRACK, pattern);
    simulation.run_for(seconds(1))?;

    simulation.begin_faults();
    simulation.oracle.conditions.allows_loss = true;
    simulation.world.update_link(origin, transit, |link| link.bytes_per_second = Some(60_000));
    simulation.world.update_link(transit, edge, |link| link.bytes_per_second = Some(25_000));
    simulation.run_for(seconds(10))?;
    simulation.stop_sources();
    // A burst of 200 groups precedes the pause. The oracle requires all of them to be accounted for.
    (0..200).for_each(|_| simulation.write_frame(track, true, 4_000));
    simulation.end_faults(RECOVERY_TIME)?;

    for relay in [origin, transit] {
        assert!(simulation.world.get_metrics(relay).gaps["overload"] > 0);
    }
    let counters = simulation.world.get_metrics(transit).counters;
    assert!(counters["frames_sent"] < counters["frames_received"]);
    let gaps = list_gaps(&simulation, subscriber);
    assert!(gaps.iter().any(|gap| gap.last_group - gap.first_group >= 150), "{gaps:?}");
    Ok(())
}

#[test]
fn partition_longer_than_retention_is_one_gap() -> CheckResult {
    let mut simulation = Simulation::new(8);
    let [origin, _, edge] = add_chain(&mut simulation.world, LinkConfig::default());
    let subscriber = simulation.world.add_subscriber("subscriber", &[edge]);
    let publisher = simulation.world.add_publisher("publisher", &[origin]);
    simulation.publish_track(publisher, TRACK, TrackPattern::VIDEO);
    simulation.set_interest(subscriber, &["/league"]);
    simulation.run_for(seconds(3))?;

    simulation.begin_faults();
    simulation.oracle.conditions.allows_loss = true;
    simulation.world.cut_link(publisher, origin);
    simulation.run_for(seconds(60))?;
    simulation.world.heal_link(publisher, origin);
    simulation.end_faults(RECOVERY_TIME)?;

    assert_eq!(list_gaps(&simulation, subscriber).len(), 1, "{:?}", list_gaps(&simulation, subscriber));
    assert!(matches!(iter_events(&simulation, subscriber).last(), Some(Event::Frame(_))));
    Ok(())
}

#[test]
fn origin_reports_what_left_with_the_publisher() -> CheckResult {
    let mut simulation = Simulation::new(8);
    let origin = add_limited_relay(
        &mut simulation.world,
        "origin",
        Limits::default().with_cache_bytes(MIN_CACHE_BYTES),
    );
    let publisher = simulation.world.add_publisher("publisher", &[origin]);
    let subscriber = simulation.world.add_subscriber("subscriber", &[origin]);
    simulation.begin_faults();
    simulation.world.cut_link(subscriber, origin);
    simulation.set_interest(subscriber, &["/league"]);
    simulation.run_for(seconds(1))?;
    let track = simulation.publish_track(publisher, TRACK, TrackPattern::with_frame_bytes(4_000));
    simulation.run_for(seconds(5))?;
    simulation.end_track(track);
    simulation.run_for(millis(100))?;
    simulation.world.shut_down_node(publisher);
    simulation.world.heal_link(subscriber, origin);
    // The publisher may return with the evicted records within one retention.
    simulation.end_faults(simulation.oracle.conditions.retention)?;

    assert_eq!(list_transitions(&simulation, subscriber, track), ["started at 0", "interrupted", "finished"]);
    let gaps = list_gaps(&simulation, subscriber);
    assert!(matches!(gaps[..], [Gap { reason: GapReason::PublisherLost, .. }]), "{gaps:?}");
    assert!(count_frames(&simulation, subscriber) > 0);
    Ok(())
}

#[test]
fn failover_does_not_resend_the_open_group() -> CheckResult {
    let mut simulation = Simulation::new(5);
    simulation.world.enable_duplicate_detection(seconds(60));
    let [origin, primary, _, edge] = add_diamond(&mut simulation.world);
    let publisher = simulation.world.add_publisher("publisher", &[origin]);
    let track = simulation.publish_track(
        publisher,
        TRACK,
        TrackPattern { group_frames: 1_000, ..TrackPattern::VIDEO },
    );
    let subscriber = simulation.world.add_subscriber("subscriber", &[edge]);
    simulation.set_interest(subscriber, &["/league"]);
    simulation.run_for(millis(10_020))?;
    assert_eq!(get_session(&simulation.world, edge, primary).inbound.route_count, 1);

    simulation.begin_faults();
    simulation.world.crash_node(primary);
    simulation.end_faults(seconds(1))?;

    assert_eq!(simulation.world.get_duplicate_bytes(), 0);
    assert_at_most("stall after a crash", get_max_delay(&simulation, subscriber, track), millis(70));
    Ok(())
}

/// With a cut, `primary` finds a new path through `edge`, whose previous upstream closes a cycle of interest (R8).
#[test]
fn previous_upstream_duplicates_at_most_the_records_of_the_stall() -> CheckResult {
    for is_cut in [false, true] {
        let mut simulation = Simulation::new(5);
        simulation.world.enable_duplicate_detection(seconds(60));
        let [origin, primary, _, edge] = add_diamond(&mut simulation.world);
        let publisher = simulation.world.add_publisher("publisher", &[origin]);
        let subscriber = simulation.world.add_subscriber("subscriber", &[edge]);
        simulation.set_interest(subscriber, &["/league"]);
        simulation.publish_track(publisher, TRACK, TrackPattern::VIDEO);
        simulation.run_for(millis(10_500))?;

        simulation.begin_faults();
        let fault = if is_cut { Fault::Cut([origin, primary]) } else { Fault::Pause(primary) };
        let count_edits = |world: &World| world.get_metrics(edge).counters["edits_sent"];
        let old_edit_count = count_edits(&simulation.world);
        fault.inject(&mut simulation.world, seconds(1));
        simulation.run_for(seconds(1))?;

        // One edit adds the interest at `backup`, and one removes it from `primary`.
        assert_eq!(count_edits(&simulation.world) - old_edit_count, 2);
        simulation.run_for(seconds(5))?;
        // `primary` gets the 20 frames of the stall from `edge`, and sends them back.
        assert_at_most(
            "duplicate bytes",
            simulation.world.get_duplicate_bytes(),
            if is_cut { 2 * 20 * 200 } else { 0 },
        );
    }
    Ok(())
}

#[test]
fn traffic_leaves_a_link_that_is_silent_in_either_direction() -> CheckResult {
    let mut simulation = Simulation::new(14);
    let [origin, primary, backup, edge] = add_diamond(&mut simulation.world);
    let subscriber = simulation.world.add_subscriber("subscriber", &[edge]);
    simulation.set_interest(subscriber, &["/league"]);
    let publisher = simulation.world.add_publisher("publisher", &[origin]);
    let trickle = TrackPattern { frame_interval: millis(300), ..TrackPattern::with_frame_bytes(20) };
    let track = simulation.publish_track(publisher, TRACK, trickle);
    simulation.begin_faults();

    for [near, far] in [[primary, edge], [origin, primary]] {
        for directions in [&[[near, far], [far, near]][..], &[[near, far]], &[[far, near]]] {
            simulation.run_for(crate::load_fixtures::RETURN_TIME)?;
            assert_eq!(get_session(&simulation.world, far, near).inbound.route_count, 1);
            simulation.observations.clear();
            directions
                .iter()
                .for_each(|[sender, receiver]| simulation.world.cut_direction(*sender, *receiver));
            simulation.run_for(seconds(3))?;

            for end in [near, far] {
                let codes = list_close_codes(&simulation, end);
                assert!(
                    matches!(codes[..], [CloseCode::ReceiveTimeout | CloseCode::SendTimeout]),
                    "{codes:?}"
                );
            }
            assert_eq!(get_session(&simulation.world, edge, backup).inbound.route_count, 1);
            assert_at_most("stall", get_max_delay(&simulation, subscriber, track), millis(1_100));
            directions
                .iter()
                .for_each(|[sender, receiver]| simulation.world.heal_direction(*sender, *receiver));
        }
    }
    simulation.end_faults(RECOVERY_TIME)
}

/// A claim within synced interest starts no listing, so nothing would stop a timer for one.
#[test]
fn new_claim_does_not_shorten_a_later_failover() {
    crate::grid::run_cases(
        itertools::iproduct!((1_400..1_600).step_by(10), [1, 2]),
        |simulation, &(delay_ms, index)| {
            let link = LinkConfig::with_delay(millis(10));
            let mesh = crate::load_fixtures::ParallelPaths::start(simulation, &[10, 10], link, "/")?;
            let second = simulation.world.add_publisher("second", &[mesh.edge]);
            simulation.publish_track(mesh.publisher, "/league/match-1/cam-1", TrackPattern::VIDEO);
            simulation.publish_track(second, "/league/match-1/cam-2", TrackPattern::VIDEO);
            simulation.run_for(seconds(5))?;
            simulation.publish_track(mesh.publisher, "/cup/final/cam-1", TrackPattern::VIDEO);
            simulation.run_for(millis(delay_ms))?;
            simulation.begin_faults();
            simulation.world.crash_node(mesh.hubs[index - 1]);
            simulation.run_for(seconds(2))?;
            let is_interrupted = iter_events(simulation, mesh.subscriber)
                .any(|event| matches!(event, trackmesh_proto::Event::TrackInterrupted { .. }));
            anyhow::ensure!(!is_interrupted, "a track is interrupted");
            Ok(())
        },
    );
}
