//! A relay that pays for its work keeps its throughput in an overload, and recovers after it (T16).

use std::time::Duration;

use trackmesh_proto::{DEFAULT_PRIORITY, Event};

use crate::common::*;
use crate::grid::*;

/// Runs for `duration`, and returns the frames that `relay` has sent in a second.
fn measure_frame_rate(simulation: &mut Simulation, relay: NodeId, duration: Duration) -> Result<f64> {
    let count_sent_frames = |world: &World| world.get_metrics(relay).counters["frames_sent"];
    let old_count = count_sent_frames(&simulation.world);
    simulation.run_for(duration)?;
    Ok((count_sent_frames(&simulation.world) - old_count) as f64 / duration.as_secs_f64())
}

/// The hub is nearly saturated while each viewer has two matches. They take more for 10 s, and then one.
#[test]
fn hub_keeps_its_throughput_at_up_to_four_times_its_capacity() {
    const VIEWER_COUNT: usize = 16;
    const MATCH_COUNT: usize = 8;
    const TRACKS_PER_MATCH: usize = 16;
    let cases = iproduct!(list_pinning_cases(), [3, MATCH_COUNT], [[80, 160, 240, 320], [200; 4]]);
    run_cases(cases, |simulation, &(is_pinned, peak_match_count, frame_sizes)| {
        let world = &mut simulation.world;
        if is_pinned {
            world.pin_sessions();
        }
        let hub = world.add_relay("hub");
        world.add_host(HostConfig { core_count: 1, cost_factor: 45.0 }, &[hub]);
        let viewers: [_; VIEWER_COUNT] =
            std::array::from_fn(|index| world.add_subscriber(&format!("viewer-{index}"), &[hub]));
        // A session is read once in each iteration of the hub, so a single publisher would lag before the hub does.
        let publishers: [_; MATCH_COUNT + 1] =
            std::array::from_fn(|index| world.add_publisher(&format!("encoder-{index}"), &[hub]));
        let request_matches = |simulation: &mut Simulation, match_count| {
            let prefixes = Vec::from_iter((0..match_count).map(|index| format!("/match-{index}")));
            let prefixes = Vec::from_iter(prefixes.iter().map(String::as_str).chain(["/commentary"]));
            viewers.iter().for_each(|viewer| simulation.set_interest(*viewer, &prefixes));
        };
        simulation.run_for(seconds(2))?;
        simulation.begin_faults();
        request_matches(simulation, 2);
        let mut tracks = Vec::new();
        for (match_index, index) in iproduct!(0..MATCH_COUNT, 0..TRACKS_PER_MATCH) {
            let (path, frame_bytes) = (format!("/match-{match_index}/cam-{index}"), frame_sizes[index % 4]);
            tracks.push(simulation.publish_track(
                publishers[match_index],
                &path,
                TrackPattern::with_frame_bytes(frame_bytes),
            ));
            simulation.run_for(millis(3))?;
        }
        let pattern = TrackPattern { priority: DEFAULT_PRIORITY + 1, ..TrackPattern::with_frame_bytes(400) };
        let priority_track = simulation.publish_track(publishers[MATCH_COUNT], "/commentary", pattern);
        simulation.run_for(seconds(2))?;
        let capacity = measure_frame_rate(simulation, hub, seconds(2))?;

        simulation.oracle.conditions.allows_loss = peak_match_count == MATCH_COUNT;
        request_matches(simulation, peak_match_count);
        simulation.run_for(seconds(3))?;
        simulation.observations.clear();
        let frame_rate = measure_frame_rate(simulation, hub, seconds(7))?;
        let priority_delay = get_max_delay(simulation, viewers[0], priority_track);
        if is_pinned {
            check_at_most("share of the capacity that is lost", 1.0 - frame_rate / capacity, 0.05)?;
        }
        check_at_most("delay of the track with priority", priority_delay, seconds(1))?;

        request_matches(simulation, 1);
        simulation.end_faults(seconds(10))?;
        simulation.observations.clear();
        simulation.run_for(seconds(1))?;
        let delays =
            tracks[..TRACKS_PER_MATCH].iter().map(|track| get_max_delay(simulation, viewers[0], *track));
        check_at_most("delay after the overload", delays.max(), Some(millis(150)))
    });
}

/// Each viewer keeps a sliding window of tracks that no other has. The edge is two thirds busy with them, and a pause
/// leaves it a backlog of edits, markers and listings.
#[test]
fn edge_recovers_from_a_pause_during_a_storm_of_cold_joins() {
    const VIEWER_COUNT: usize = 100;
    const WINDOW_LENGTH: usize = 25;
    const STEP_COUNT: usize = 200;
    const PAUSED_STEPS: std::ops::Range<usize> = 25..40;
    const ROUND_TRIP_STEP_COUNT: usize = 10;
    let world = &mut World::new(1);
    let [origin, edge] = add_chain(world, LinkConfig::with_delay(millis(100)));
    world.add_host(HostConfig { core_count: 1, cost_factor: 1.5 }, &[edge]);
    let publisher = world.add_publisher("encoder", &[origin]);
    create_idle_tracks(world, publisher, "/league", VIEWER_COUNT * STEP_COUNT);
    let viewers = Vec::from_iter(
        (0..VIEWER_COUNT).map(|index| world.add_subscriber(&format!("viewer-{index}"), &[edge])),
    );
    collect_observations(world, seconds(3));
    let mut start_counts = Vec::new();
    for step in 0..STEP_COUNT {
        if step == PAUSED_STEPS.start {
            world.pause_node(edge);
        } else if step == PAUSED_STEPS.end {
            world.resume_node(edge);
        }
        for (index, viewer) in viewers.iter().enumerate() {
            let steps = step.saturating_sub(WINDOW_LENGTH - 1)..=step;
            let paths =
                Vec::from_iter(steps.map(|step| format_track_path("/league", step * VIEWER_COUNT + index)));
            request_interest(world, *viewer, &Vec::from_iter(paths.iter().map(String::as_str)));
        }
        let observations = collect_observations(world, millis(20));
        let is_start = |entry: &&(NodeId, Observation)| {
            matches!(entry.1, Observation::Subscriber(Event::TrackStarted { .. }))
        };
        start_counts.push(observations.iter().filter(is_start).count());
    }
    let count_missing_starts = |start_counts: &[usize]| {
        (VIEWER_COUNT * start_counts.len()).saturating_sub(start_counts.iter().sum())
    };
    // The pause and the round trip delay the joins of 25 steps, which their viewers may replace first.
    assert_at_most(
        "replaced joins",
        count_missing_starts(&start_counts[ROUND_TRIP_STEP_COUNT..]),
        25 * VIEWER_COUNT,
    );
    assert_at_most("replaced joins at the end", count_missing_starts(&start_counts[STEP_COUNT - 50..]), 0);
}
