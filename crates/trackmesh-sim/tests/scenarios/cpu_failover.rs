//! A failover that is slow for lack of CPU interrupts tracks, but ends none whose origin is reachable (E7, D16).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use trackmesh_proto::{EndReason, Event};

use crate::common::*;
use crate::grid::*;

const ORIGIN_COUNT: usize = 10;
const MATCH_COUNT: usize = 50;
const TRACKS_PER_MATCH: usize = 60;
/// The time after the last crash. It exceeds one retention.
const OBSERVATION_DURATION: Duration = seconds(12);
const PATTERN: TrackPattern =
    TrackPattern { frame_interval: millis(500), group_frames: 3, ..TrackPattern::VIDEO };

/// Origins and one edge, each linked to a cheap and an expensive hub. One subscriber takes every track.
struct Mesh {
    /// The cheap hub, the expensive hub and the edge.
    relays: [NodeId; 3],
    subscriber: NodeId,
    /// Those of `relays`.
    hosts: [HostId; 3],
    publishers: [NodeId; ORIGIN_COUNT],
}

/// Starts the traffic of `prefixes`, and then gives the host of each of [`Mesh::relays`] its factor from `cost_factors`.
/// A chain of `downstream_count` further relays is between the edge and the subscriber.
fn start_mesh(
    simulation: &mut Simulation,
    prefixes: &[&str],
    cost_factors: [f64; 3],
    downstream_count: usize,
) -> Result<Mesh> {
    let world = &mut simulation.world;
    let relays @ [cheap_hub, expensive_hub, edge] =
        ["hub-0", "hub-1", "edge"].map(|name| world.add_relay(name));
    let origins: [_; ORIGIN_COUNT] = std::array::from_fn(|index| world.add_relay(&format!("origin-{index}")));
    for (relay, (hub, cost)) in
        iproduct!(origins.into_iter().chain([edge]), [(cheap_hub, 10), (expensive_hub, 20)])
    {
        world.add_link(relay, hub, LinkConfig { cost: Some(cost), ..LinkConfig::default() });
    }
    let publishers: [_; ORIGIN_COUNT] =
        std::array::from_fn(|index| world.add_publisher(&format!("encoder-{index}"), &[origins[index]]));
    let last_relay = (0..downstream_count).fold(edge, |upstream, index| {
        let relay = world.add_relay(&format!("downstream-{index}"));
        world.add_link(relay, upstream, LinkConfig::default());
        relay
    });
    let subscriber = world.add_subscriber("recorder", &[last_relay]);
    let hosts = relays.map(|relay| world.add_host(HostConfig { core_count: 1, cost_factor: 1.0 }, &[relay]));
    simulation.run_for(seconds(3))?;
    for match_index in 0..MATCH_COUNT {
        for index in 0..TRACKS_PER_MATCH {
            let path = format!("/league/match-{match_index}/cam-{index}");
            simulation.publish_track(publishers[match_index % ORIGIN_COUNT], &path, PATTERN);
        }
        simulation.run_for(millis(10))?;
    }
    simulation.run_for(seconds(1))?;
    simulation.set_interest(subscriber, prefixes);
    simulation.run_for(seconds(2))?;
    simulation.begin_faults();
    simulation.oracle.conditions.allows_loss = true;
    for (host, cost_factor) in hosts.into_iter().zip(cost_factors) {
        simulation.world.set_cost_factor(host, cost_factor);
    }
    simulation.run_for(millis(2500))?;
    Ok(Mesh { relays, subscriber, hosts, publishers })
}

/// Crashes `relay` `crash_count` times, 2.5 s apart.
fn run_crash_loop(simulation: &mut Simulation, relay: NodeId, crash_count: usize) -> Result<()> {
    for _ in 0..crash_count {
        simulation.world.crash_node(relay);
        simulation.run_for(millis(833))?;
        simulation.world.restart_node(relay);
        simulation.run_for(millis(1667))?;
    }
    Ok(())
}

fn check_no_track_is_lost(simulation: &Simulation, subscriber: NodeId) -> Result<usize> {
    let is_lost = |event: &&Event| matches!(event, Event::TrackEnded { reason: EndReason::Lost, .. });
    check_at_most("lost tracks", iter_events(simulation, subscriber).filter(is_lost).count(), 0)
}

/// Returns the longest time from a frame to the next frame or interruption of its track.
fn measure_longest_silence(simulation: &Simulation) -> Duration {
    let (mut frame_times, mut longest_silence) = (BTreeMap::new(), Duration::ZERO);
    for (time, _, observation) in &simulation.observations {
        let frame_time = match observation {
            Observation::Subscriber(Event::Frame(frame)) => frame_times.insert(&frame.track, *time),
            Observation::Subscriber(Event::TrackInterrupted { track, .. }) => frame_times.remove(track),
            _ => None,
        };
        longest_silence = longest_silence.max(time.duration_since(frame_time.unwrap_or(*time)));
    }
    frame_times
        .values()
        .map(|time| simulation.world.now().duration_since(*time))
        .fold(longest_silence, Duration::max)
}

#[test]
fn hub_crash_loop_loses_no_track_at_an_edge_that_is_short_of_cpu() {
    run_cases(iproduct!(list_pinning_cases(), [70.0]), |simulation, &(is_pinned, cost_factor)| {
        if is_pinned {
            simulation.world.pin_sessions();
        }
        let Mesh { relays: [hub, ..], subscriber, .. } =
            start_mesh(simulation, &["/league"], [1.0, 1.0, cost_factor], 0)?;
        simulation.observations.clear();
        run_crash_loop(simulation, hub, 4)?;
        simulation.run_for(OBSERVATION_DURATION)?;
        check_no_track_is_lost(simulation, subscriber)?;
        // With a separate `OVERDUE` for each stalled track, the edge has CPU for about 12,000 frames.
        check_at_most(
            "required frames",
            if is_pinned { 30_000 } else { 1 },
            count_frames(simulation, subscriber),
        )
    });
}

#[test]
fn crash_loop_of_hubs_that_are_short_of_cpu_interrupts_tracks_in_time_and_loses_none() {
    run_cases([40.0], |simulation, &cost_factor| {
        let Mesh { relays: [hub, ..], subscriber, .. } =
            start_mesh(simulation, &["/league"], [cost_factor, cost_factor, 1.0], 0)?;
        run_crash_loop(simulation, hub, 4)?;
        simulation.run_for(OBSERVATION_DURATION)?;
        check_at_most("silence", measure_longest_silence(simulation), PATTERN.frame_interval + seconds(3))?;
        check_no_track_is_lost(simulation, subscriber)
    });
}

#[test]
fn subscriber_loses_no_track_while_its_restarted_edge_lists_for_longer_than_retention() {
    run_cases([250.0], |simulation, &cost_factor| {
        let Mesh { relays: [.., edge], subscriber, .. } =
            start_mesh(simulation, &["/league"], [1.0, 1.0, cost_factor], 0)?;
        run_crash_loop(simulation, edge, 1)?;
        simulation.run_for(OBSERVATION_DURATION)?;
        check_no_track_is_lost(simulation, subscriber)
    });
}

#[test]
fn listing_that_outlasts_retention_names_every_track() {
    check_late_listings_name_every_track(0);
}

/// Lets clips expire behind lagging relays. The subscriber is `downstream_count` relays after the one that fails over.
pub fn check_late_listings_name_every_track(downstream_count: usize) {
    let cost_factors = [[1.0, 1.0, 500.0], [150.0, 150.0, 1.0], [400.0, 400.0, 1.0]];
    let old_prefixes: [&[&str]; 3] = [&[], &["/league/match-0"], &["/league"]];
    run_cases(iproduct!(cost_factors, old_prefixes), |simulation, &(cost_factors, old_prefixes)| {
        let Mesh { relays: [hub, ..], subscriber, hosts, publishers } =
            start_mesh(simulation, old_prefixes, cost_factors, downstream_count)?;
        simulation.set_interest(subscriber, &["/league"]);
        for match_index in 0..MATCH_COUNT {
            let path = format!("/league/match-{match_index}/clip");
            let clip = simulation.publish_track(publishers[match_index % ORIGIN_COUNT], &path, PATTERN);
            simulation.run_for(millis(500))?;
            simulation.end_track(clip);
        }
        run_crash_loop(simulation, hub, 4)?;
        hosts.into_iter().for_each(|host| simulation.world.set_cost_factor(host, 1.0));
        simulation.run_for(OBSERVATION_DURATION)?;
        let named_tracks =
            BTreeSet::from_iter(iter_events(simulation, subscriber).filter_map(|event| match event {
                Event::TrackStarted { track, .. } | Event::TrackSkipped { track, .. } => Some(track),
                _ => None,
            }));
        check_at_most("unnamed tracks", MATCH_COUNT * (TRACKS_PER_MATCH + 1) - named_tracks.len(), 0)
    });
}

/// Each move to the restarted hub would discard the other hub's work on the failover (R7).
#[test]
fn hub_in_a_crash_loop_takes_no_interest_from_one_that_is_short_of_cpu() {
    run_cases([33.0], |simulation, &cost_factor| {
        let Mesh { relays: [hub, _, edge], subscriber, .. } =
            start_mesh(simulation, &["/league"], [cost_factor, cost_factor, 1.0], 0)?;
        for _ in 0..4 {
            let initial_bytes = simulation.world.get_written_bytes(edge, hub);
            run_crash_loop(simulation, hub, 1)?;
            // The `RESUME` messages for the tracks of one origin exceed this.
            let byte_count = simulation.world.get_written_bytes(edge, hub) - initial_bytes;
            check_at_most("bytes to the restarted hub", byte_count, 5_000)?;
        }
        simulation.run_for(OBSERVATION_DURATION)?;
        check_at_most("gaps", list_gaps(simulation, subscriber).len(), 0)
    });
}

#[test]
fn track_whose_end_record_expires_behind_a_lagging_hub_finishes() {
    run_cases([150.0, 400.0], |simulation, &cost_factor| {
        let Mesh { relays: [hub, ..], subscriber, hosts: [hub_hosts @ .., _], publishers } =
            start_mesh(simulation, &["/league"], [1.0; 3], 0)?;
        let clips = Vec::from_iter((0..MATCH_COUNT).map(|match_index| {
            let path = format!("/league/match-{match_index}/clip");
            simulation.publish_track(publishers[match_index % ORIGIN_COUNT], &path, PATTERN)
        }));
        simulation.run_for(seconds(1))?;
        hub_hosts.into_iter().for_each(|host| simulation.world.set_cost_factor(host, cost_factor));
        simulation.run_for(seconds(8))?;
        clips.into_iter().for_each(|clip| simulation.end_track(clip));
        // The origins forget the clips, and the crash then discards the end records that the hub has queued.
        simulation.run_for(OBSERVATION_DURATION)?;
        run_crash_loop(simulation, hub, 4)?;
        hub_hosts.into_iter().for_each(|host| simulation.world.set_cost_factor(host, 1.0));
        simulation.run_for(OBSERVATION_DURATION * 2)?;
        check_no_track_is_lost(simulation, subscriber)?;
        let is_finished =
            |event: &&Event| matches!(event, Event::TrackEnded { reason: EndReason::Finished, .. });
        check_at_most(
            "unfinished clips",
            MATCH_COUNT - iter_events(simulation, subscriber).filter(is_finished).count(),
            0,
        )
    });
}
