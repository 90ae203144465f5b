//! The last records of a publisher that has exited, while their origin drains.

use std::time::Duration;

use trackmesh_proto::{EndReason, Event};

use crate::common::*;

const TRACK: &str = "/league/match-17/cam-4/720p";
const IDLE_PATTERN: TrackPattern = TrackPattern { max_frame_count: 0, ..TrackPattern::VIDEO };

/// The origin stays for about one retention.
const LONG_DRAIN: Duration = Duration::from_secs(20);
/// The origin exits while the records are still in flight beyond its neighbour.
const SHORT_DRAIN: Duration = Duration::from_secs(1);

/// The drain timeout, and the time for which the claim spreads before the tracks begin.
type Case = (Duration, Duration);

const CASES: [Case; 4] = [
    (LONG_DRAIN, Duration::ZERO),
    (LONG_DRAIN, Duration::from_secs(1)),
    (SHORT_DRAIN, Duration::from_secs(1)),
    (SHORT_DRAIN, Duration::ZERO),
];

/// Connects a publisher, and a subscriber of every track. Faults may follow.
fn add_clients(
    simulation: &mut Simulation,
    origins: &[NodeId],
    edge: NodeId,
) -> CheckResult<(NodeId, NodeId)> {
    let publisher = simulation.world.add_publisher("publisher", origins);
    let subscriber = simulation.world.add_subscriber("subscriber", &[edge]);
    simulation.set_interest(subscriber, &["/"]);
    simulation.run_for(seconds(4))?;
    simulation.begin_faults();
    Ok((publisher, subscriber))
}

/// Publishes `track_count` tracks of 30 frames each, stops the publisher, and drains its origin.
/// Returns the subscriber.
fn start_tail(
    simulation: &mut Simulation,
    [origin, edge]: [NodeId; 2],
    (track_count, frame_bytes): (usize, usize),
    (drain_timeout, claim_time): Case,
) -> CheckResult<NodeId> {
    let (publisher, subscriber) = add_clients(simulation, &[origin, edge], edge)?;
    // Without time for the claim to spread, the subscriber has to fetch the tracks.
    simulation.publish_track(publisher, TRACK, IDLE_PATTERN);
    simulation.run_for(claim_time)?;
    let paths = (0..track_count).map(|index| format!("/league/match-17/{index:0>900}/720p"));
    let tracks: Vec<TrackId> =
        paths.map(|path| simulation.publish_track(publisher, &path, IDLE_PATTERN)).collect();
    if !claim_time.is_zero() {
        // The first hop then gets every record on the live stream, and fetches nothing.
        simulation.run_for(millis(100))?;
    }
    for track in tracks {
        (0..30).for_each(|_| simulation.write_frame(track, true, frame_bytes));
    }
    simulation.end_all_tracks();
    simulation.world.update_publisher(publisher, |core, now| core.request_flush(now));
    simulation.run_for(millis(200))?;
    // The publisher does not wait for its flush, so only the origin has the records.
    assert_eq!(
        get_session(&simulation.world, origin, publisher).inbound.frame_count,
        30 * track_count as u64
    );

    // The two closes cross, so the origin cannot know that the publisher will not reach its fallback.
    simulation.world.shut_down_node(publisher);
    simulation.world.drain_relay(origin, drain_timeout);
    Ok(subscriber)
}

fn check_tail_arrives(
    simulation: &mut Simulation,
    [origin, edge]: [NodeId; 2],
    (track_count, frame_bytes): (usize, usize),
    case: Case,
) -> CheckResult {
    let subscriber = start_tail(simulation, [origin, edge], (track_count, frame_bytes), case)?;
    simulation.run_for(seconds(7))?;

    assert_eq!(simulation.world.has_process(origin), case.0 == LONG_DRAIN);
    assert_eq!(count_frames(simulation, subscriber), 30 * track_count);
    let events = iter_events(simulation, subscriber);
    assert!(!events.clone().any(|event| matches!(event, Event::TrackInterrupted { .. })));
    let is_finished = |event: &&Event| matches!(event, Event::TrackEnded { track, reason: EndReason::Finished, .. } if track.as_str() != TRACK);
    assert_eq!(events.filter(is_finished).count(), track_count);
    simulation.run_for(millis(3_500))?;
    assert!(!simulation.world.has_process(origin));
    Ok(())
}

/// Adds a chain of five relays, whose link `slow_hop` carries 1 MB/s.
fn add_slow_chain(world: &mut World, slow_hop: usize) -> [NodeId; 5] {
    let relays = add_chain(world, LinkConfig::with_delay(millis(10)));
    world.update_link(relays[slow_hop], relays[slow_hop + 1], |link| link.bytes_per_second = Some(1_000_000));
    relays
}

fn check_tail_crosses_chain(
    slow_hop: usize,
    track_count: usize,
    frame_bytes: usize,
    cases: &[Case],
) -> CheckResult {
    for &case in cases {
        let mut simulation = Simulation::new(1);
        let relays = add_slow_chain(&mut simulation.world, slow_hop);
        check_tail_arrives(&mut simulation, [relays[0], relays[4]], (track_count, frame_bytes), case)?;
    }
    Ok(())
}

#[test]
fn tail_of_a_drained_origin_crosses_a_slow_link_at_any_hop() -> CheckResult {
    // A short drain ends before a slow first hop has the records.
    check_tail_crosses_chain(0, 1, 150_000, &CASES[..2])?;
    (1..4).try_for_each(|slow_hop| check_tail_crosses_chain(slow_hop, 1, 150_000, &CASES))
}

/// The announcements alone take longer than a short drain, which therefore leaves no time to fetch.
#[test]
fn tail_of_a_drained_origin_includes_unannounced_tracks() -> CheckResult {
    check_tail_crosses_chain(1, 3_000, 10, &CASES[..3])
}

/// The retraction through `backup` is late, so interest first moves to a relay without the records.
#[test]
fn tail_of_a_drained_origin_survives_a_move_to_a_stale_path() -> CheckResult {
    for case in CASES {
        let mut simulation = Simulation::new(1);
        let [origin, primary, backup, edge] = add_diamond(&mut simulation.world);
        simulation.world.update_link(primary, edge, |link| link.bytes_per_second = Some(1_000_000));
        simulation.world.update_link(origin, backup, |link| link.delay = millis(100));
        check_tail_arrives(&mut simulation, [origin, edge], (1, 150_000), case)?;
    }
    Ok(())
}

#[test]
fn tail_of_a_drained_origin_survives_a_restart_of_any_other_relay() -> CheckResult {
    for (restarted_index, case) in (1..5).flat_map(|index| [(index, CASES[0]), (index, CASES[1])]) {
        let mut simulation = Simulation::new(1);
        let relays = add_slow_chain(&mut simulation.world, 2);
        let subscriber = start_tail(&mut simulation, [relays[0], relays[4]], (1, 150_000), case)?;
        simulation.run_for(seconds(2))?;
        simulation.world.crash_node(relays[restarted_index]);
        simulation.world.restart_node(relays[restarted_index]);
        simulation.run_for(seconds(8))?;
        assert_eq!(count_frames(&simulation, subscriber), 30, "relay {restarted_index}");
    }
    Ok(())
}

#[test]
fn tail_that_a_crashed_origin_has_read_goes_to_the_fallback() -> CheckResult {
    let mut simulation = Simulation::new(1);
    let [origin, edge] = add_chain(&mut simulation.world, LinkConfig::default());
    let (publisher, subscriber) = add_clients(&mut simulation, &[origin, edge], edge)?;
    let track = simulation.publish_track(publisher, TRACK, IDLE_PATTERN);
    simulation.run_for(seconds(1))?;
    simulation.world.cut_link(origin, edge);
    simulation.write_frame(track, true, 100);
    simulation.end_track(track);
    simulation.run_for(millis(400))?;
    assert_eq!(get_session(&simulation.world, origin, publisher).inbound.frame_count, 1);

    simulation.world.crash_node(origin);
    simulation.run_for(millis(3))?;
    simulation.world.flush_publisher(publisher, seconds(20));
    simulation.run_for(seconds(3))?;

    assert_eq!(count_frames(&simulation, subscriber), 1);
    // The fallback has lost its only link, so the flush times out.
    simulation.run_for(seconds(12))?;
    assert!(!simulation.world.has_process(publisher));
    Ok(())
}

#[test]
fn tail_of_a_drained_origin_leaves_it_although_the_publisher_stays() -> CheckResult {
    let mut simulation = Simulation::new(1);
    let [origin, .., edge] = add_slow_chain(&mut simulation.world, 0);
    let (publisher, subscriber) = add_clients(&mut simulation, &[origin], edge)?;
    let track = simulation.publish_track(publisher, TRACK, IDLE_PATTERN);
    simulation.run_for(seconds(1))?;
    (0..30).for_each(|_| simulation.write_frame(track, true, 150_000));

    simulation.world.drain_relay(origin, LONG_DRAIN);
    simulation.run_for(seconds(7))?;

    assert!(!simulation.world.has_process(origin));
    assert_eq!(count_frames(&simulation, subscriber), 30);
    Ok(())
}

#[test]
fn fallback_origin_does_not_repeat_the_open_group() -> CheckResult {
    let mut simulation = Simulation::new(1);
    let [origin, edge] = add_chain(&mut simulation.world, LinkConfig::default());
    let fallback = simulation.world.add_relay("fallback");
    simulation.world.add_link(edge, fallback, LinkConfig::default());
    let (publisher, subscriber) = add_clients(&mut simulation, &[origin, fallback], edge)?;
    simulation.publish_track(publisher, TRACK, TrackPattern { group_frames: 1_000, ..TrackPattern::VIDEO });
    simulation.run_for(seconds(8))?;

    simulation.begin_faults();
    simulation.world.drain_relay(origin, seconds(5));
    simulation.run_for(seconds(3))?;
    // Both origins are live for about 1 s, which is 25 frames of the group's 275.
    let duplicate_bytes = simulation.world.sum_relay_counter("duplicate_bytes_received");
    assert!(duplicate_bytes < 30 * TrackPattern::VIDEO.frame_bytes as u64, "{duplicate_bytes}");
    assert!(count_frames(&simulation, subscriber) > 270);
    Ok(())
}
