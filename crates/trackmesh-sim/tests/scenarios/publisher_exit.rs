//! A flush succeeds only once the origin's crash can take nothing from a waiting subscriber (P1).

use std::time::Duration;

use crate::common::*;
use crate::fixtures::*;
use crate::grid::*;
use crate::reception::*;

pub const FLUSH_TIMEOUT: Duration = seconds(20);
const ROUND_TRIP: Duration = millis(100);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fallback {
    Absent,
    /// A relay that has its own link to the origin's neighbour.
    Separate,
    /// The origin's neighbour.
    Neighbour,
}

const FALLBACKS: [Fallback; 3] = [Fallback::Absent, Fallback::Separate, Fallback::Neighbour];

/// Returns a publisher and a chain of relays, whose links carry 10 Mbit/s.
fn add_slow_chain(world: &mut World, fallback: Fallback) -> (NodeId, [NodeId; 3]) {
    let link = LinkConfig { bytes_per_second: Some(1_250_000), ..LinkConfig::with_delay(ROUND_TRIP / 2) };
    let relays = add_chain(world, link);
    let spare = world.add_relay("spare");
    world.add_link(spare, relays[1], link);
    let relay_list: &[NodeId] = match fallback {
        Fallback::Absent => &relays[..1],
        Fallback::Separate => &[relays[0], spare],
        Fallback::Neighbour => &relays[..2],
    };
    (world.add_publisher("publisher", relay_list), relays)
}

/// Runs until `publisher` exits or `timeout` has passed, and returns the time that this took.
pub fn wait_for_exit(simulation: &mut Simulation, publisher: NodeId, timeout: Duration) -> Result<Duration> {
    let start_time = simulation.world.now();
    while simulation.world.has_process(publisher) && simulation.world.now() < start_time + timeout {
        simulation.run_for(millis(1))?;
    }
    Ok(simulation.world.now().duration_since(start_time))
}

/// Flushes `publisher`, and returns the time until it has exited with success.
pub fn flush_and_exit(simulation: &mut Simulation, publisher: NodeId) -> Result<Duration> {
    simulation.world.flush_publisher(publisher, FLUSH_TIMEOUT);
    let duration = wait_for_exit(simulation, publisher, FLUSH_TIMEOUT)?;
    check_flushed(simulation).map(|()| duration)
}

pub fn check_flushed(simulation: &Simulation) -> Result<()> {
    let is_flushed =
        simulation.observations.iter().any(|entry| matches!(entry.2, Observation::Flushed { .. }));
    ensure!(is_flushed, "the flush did not succeed");
    Ok(())
}

#[test]
fn large_frame_survives_the_crash_of_its_origin_after_a_flush() {
    let cases =
        iproduct!(FALLBACKS, [1, 2], [false, true], [false, true], [false, true], [300_000, 3_000_000]);
    let durations = run_cases(
        cases,
        |simulation, &(fallback, hop_count, has_claim, ends_track, is_silent, byte_count)| {
            let (publisher, relays) = add_slow_chain(&mut simulation.world, fallback);
            let subscriber = add_viewer(simulation, relays[hop_count], "/league");
            let pattern = TrackPattern { max_frame_count: 1, ..TrackPattern::VIDEO };
            if has_claim {
                simulation.publish_track(publisher, "/league/match-17/catalog", pattern);
            }
            simulation.run_for(seconds(3))?;
            simulation.begin_faults();
            if !has_claim {
                simulation.world.restart_node(publisher);
                simulation.check_observations()?;
            }

            let track = simulation.publish_track(
                publisher,
                CAMERA,
                TrackPattern { keyframe_bytes: byte_count, ..pattern },
            );
            if ends_track {
                simulation.end_all_tracks();
            }
            let duration = flush_and_exit(simulation, publisher)?;
            let inject_fault = if is_silent { World::power_off_node } else { World::crash_node };
            inject_fault(&mut simulation.world, relays[0]);
            simulation.end_faults(RECOVERY_TIME + RETENTION)?;

            let reception = Reception::new(simulation, subscriber, track)?;
            reception.check_complete()?;
            reception.check_last_transition(&[if ends_track { "finished" } else { "lost" }])?;
            Ok((byte_count == 300_000).then_some(duration))
        },
    );
    print_maximum("flush of 300 KB", durations.into_iter().flatten());
}

#[test]
fn flush_in_a_break_keeps_the_tail_for_the_subscriber_behind_it() {
    let cases = iproduct!(FALLBACKS, BREAKS, [0, 1], [100, 1_000, 3_000].map(millis));
    run_cases(cases, |simulation, &(fallback, kind, link_index, flush_delay)| {
        let (publisher, relays) = add_slow_chain(&mut simulation.world, fallback);
        let subscriber = add_viewer(simulation, relays[2], "/league");
        simulation.run_for(seconds(2))?;
        let track = simulation.publish_track(publisher, CAMERA, TrackPattern::VIDEO);
        simulation.run_for(seconds(3))?;

        simulation.begin_faults();
        let ends = [relays[link_index], relays[link_index + 1]];
        kind.inject(&mut simulation.world, ends);
        simulation.run_for(flush_delay)?;
        simulation.end_track(track);
        simulation.world.flush_publisher(publisher, FLUSH_TIMEOUT);
        wait_for_exit(simulation, publisher, seconds(4) - flush_delay)?;
        kind.repair(&mut simulation.world, ends);
        wait_for_exit(simulation, publisher, FLUSH_TIMEOUT)?;
        check_flushed(simulation)?;
        // The cut keeps the bytes that the origin has written from arriving after its crash.
        simulation.world.cut_link(relays[0], relays[1]);
        simulation.world.crash_node(relays[0]);
        simulation.end_faults(RETENTION)?;

        let reception = Reception::new(simulation, subscriber, track)?;
        reception.check_complete()?;
        reception.check_last_transition(&["finished"])
    });
}

#[test]
fn ordinary_exit_takes_one_retention() {
    let (durations, bound) = ([seconds(3), millis(10)], RETENTION + millis(10));
    let cases = iproduct!(FALLBACKS, [None, Some(0), Some(1), Some(2)], durations);
    let results = run_cases(cases, |simulation, &(fallback, viewer_index, track_duration)| {
        let (publisher, relays) = add_slow_chain(&mut simulation.world, fallback);
        let viewer = viewer_index.map(|index: usize| add_viewer(simulation, relays[index], "/league"));
        simulation.run_for(seconds(3))?;
        let track = simulation.publish_track(publisher, CAMERA, TrackPattern::VIDEO);
        simulation.run_for(track_duration)?;
        simulation.end_track(track);
        let duration = flush_and_exit(simulation, publisher)?;
        simulation.run_for(seconds(2))?;

        viewer
            .into_iter()
            .try_for_each(|viewer| Reception::new(simulation, viewer, track)?.check_complete())?;
        Ok((track_duration, check_at_most("time to exit", duration, bound)?))
    });
    for (track_duration, durations) in results.into_iter().into_group_map() {
        print_maximum(&format!("exit after a track of {track_duration:?}"), durations);
    }
}
