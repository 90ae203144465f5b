//! Denials and lifts that a subscriber learns of only after a break.

use std::ops::Range;

use crate::common::*;
use crate::denials::deny_prefixes;
use crate::fixtures::Encoder;
use crate::grid::{ensure, iproduct, run_cases};
use trackmesh_proto::*;

/// An origin and an edge, with one client each. The subscriber requests every track.
struct Chain {
    relays: [NodeId; 2],
    publisher: NodeId,
    subscriber: NodeId,
}

impl Chain {
    fn new(world: &mut World) -> Self {
        let relays = add_chain(world, LinkConfig::default());
        let publisher = world.add_publisher("publisher", &relays[..1]);
        let subscriber = world.add_subscriber("subscriber", &relays[1..]);
        request_interest(world, subscriber, &["/"]);
        world.run_for(seconds(3));
        Self { relays, publisher, subscriber }
    }

    /// Returns the ends of link `index`, counted from the publisher.
    fn get_link(&self, index: usize) -> (NodeId, NodeId) {
        let nodes = [self.publisher, self.relays[0], self.relays[1], self.subscriber];
        (nodes[index], nodes[index + 1])
    }
}

fn create_track(world: &mut World, publisher: NodeId) -> (NodeId, TrackHandle) {
    (publisher, create_idle_tracks(world, publisher, "/league", 1)[0])
}

fn end_track(world: &mut World, (publisher, track): (NodeId, TrackHandle)) {
    world.update_publisher(publisher, |core, now| core.end_track(now, track).unwrap());
}

/// Writes `count` groups of one frame on each of `tracks`, 100 ms apart, and waits 50 ms before and after.
fn write_groups(world: &mut World, tracks: &[(NodeId, TrackHandle)], count: usize) {
    for _ in 0..count {
        world.run_for(millis(50));
        for &(publisher, track) in tracks {
            world.update_publisher(publisher, |core, now| {
                core.write_frame(now, track, true, b"frame").unwrap()
            });
        }
        world.run_for(millis(50));
    }
}

fn collect_events(world: &mut World) -> Vec<Event> {
    let observations = collect_observations(world, seconds(20)).into_iter();
    Vec::from_iter(observations.filter_map(|(_, observation)| match observation {
        Observation::Subscriber(event) => Some(event),
        _ => None,
    }))
}

/// Returns the runs of consecutive values in `groups`.
fn list_runs(groups: &[u64]) -> Vec<Range<u64>> {
    let runs = groups.chunk_by(|left, right| left + 1 == *right);
    Vec::from_iter(runs.map(|run| run[0]..run[run.len() - 1] + 1))
}

fn list_groups(events: &[Event]) -> Vec<u64> {
    Vec::from_iter(events.iter().filter_map(|event| match event {
        Event::Frame(frame) => Some(frame.group),
        _ => None,
    }))
}

fn has_gap(events: &[Event]) -> bool {
    events.iter().any(|event| matches!(event, Event::Gap(_)))
}

/// Adds a main source at a first origin and a backup at a second, whose groups have equal numbers and times.
/// Returns those origins, the hub and the edge, and the two tracks.
fn add_sources(world: &mut World) -> ([NodeId; 4], [(NodeId, TrackHandle); 2]) {
    let relays @ [a, b, hub, edge] = ["a", "b", "hub", "edge"].map(|name| world.add_relay(name));
    for relay in [a, b, edge] {
        world.add_link(relay, hub, LinkConfig::default());
    }
    let publishers = [("main", a, 200), ("backup", b, 100)].map(|(name, origin, priority)| {
        Encoder { priority, ..Encoder::DEFAULT }.add_publisher(world, name, origin)
    });
    let subscriber = world.add_subscriber("subscriber", &[edge]);
    let tracks = publishers.map(|publisher| create_track(world, publisher));
    world.run_for(seconds(15));
    request_interest(world, subscriber, &["/"]);
    world.run_for(seconds(3));
    write_groups(world, &tracks, 80);
    (relays, tracks)
}

#[test]
fn track_continues_from_a_lift_within_a_break() {
    run_cases(
        iproduct!(0..2, 0..3, [false, true], [30, 200]),
        |simulation, &(relay_index, link_index, ends_in_break, denied_count)| {
            let world = &mut simulation.world;
            let chain = Chain::new(world);
            let (relay, (upstream, downstream)) = (chain.relays[relay_index], chain.get_link(link_index));
            let track = create_track(world, chain.publisher);
            write_groups(world, &[track], 20);
            deny_prefixes(world, relay, &["/league"]);
            write_groups(world, &[track], denied_count - 3);
            world.cut_link(upstream, downstream);
            write_groups(world, &[track], 3);
            deny_prefixes(world, relay, &[]);
            write_groups(world, &[track], 50);
            if ends_in_break {
                end_track(world, track);
            }
            world.heal_link(upstream, downstream);
            let tail_count = if ends_in_break { 0 } else { 50 };
            write_groups(world, &[track], tail_count);

            let events = collect_events(world);
            let (groups, lift_group) = (list_groups(&events), 19 + denied_count as u64);
            let expected_groups =
                Vec::from_iter((0..20).chain(lift_group..lift_group + 51 + tail_count as u64));
            ensure!(groups == expected_groups && !has_gap(&events), "{:?}", list_runs(&groups));
            Ok(())
        },
    );
}

#[test]
fn track_continues_from_a_lift_within_a_cut_that_its_sessions_survive() {
    run_cases(
        iproduct!([(0, 0), (1, 0), (1, 1)], [5, 12]),
        |simulation, &((relay_index, link_index), cut_count)| {
            let world = &mut simulation.world;
            let chain = Chain::new(world);
            let (relay, (upstream, downstream)) = (chain.relays[relay_index], chain.get_link(link_index));
            let track = create_track(world, chain.publisher);
            write_groups(world, &[track], 20);
            deny_prefixes(world, relay, &["/league"]);
            write_groups(world, &[track], 29);
            world.cut_link(upstream, downstream);
            write_groups(world, &[track], 1);
            deny_prefixes(world, relay, &[]);
            write_groups(world, &[track], cut_count);
            world.heal_link(upstream, downstream);
            write_groups(world, &[track], 50 - cut_count);

            let groups = list_groups(&collect_events(world));
            ensure!(
                list_runs(&groups) == [0..20, 49..100],
                "the delivered groups are {:?}",
                list_runs(&groups)
            );
            Ok(())
        },
    );
}

#[test]
fn track_that_returns_without_the_group_of_its_lift_has_a_gap_and_no_denied_frame() {
    run_cases(0..2, |simulation, &relay_index| {
        let world = &mut simulation.world;
        let chain = Chain::new(world);
        let (relay, track) = (chain.relays[relay_index], create_track(world, chain.publisher));
        for prefixes in [&["/league"][..], &[], &["/league"]] {
            write_groups(world, &[track], 20);
            deny_prefixes(world, relay, prefixes);
        }
        write_groups(world, &[track], 40);
        collect_observations(world, millis(1));

        world.cut_link(chain.relays[1], chain.subscriber);
        world.crash_node(relay);
        world.restart_node(relay);
        write_groups(world, &[track], 30);
        world.heal_link(chain.relays[1], chain.subscriber);
        write_groups(world, &[track], 30);

        let events = collect_events(world);
        let groups = list_groups(&events);
        ensure!(groups[0] >= 99 && groups == Vec::from_iter(groups[0]..160), "{:?}", list_runs(&groups));
        ensure!(groups[0] <= 100 || has_gap(&events), "{:?}", list_runs(&groups));
        Ok(())
    });
}

#[test]
fn backup_covers_a_break_in_which_the_main_source_is_denied() {
    run_cases(iproduct!([15, 60], [false, true]), |simulation, &(break_count, ends_in_break)| {
        let world = &mut simulation.world;
        let ([a, _, hub, edge], tracks) = add_sources(world);
        world.cut_link(hub, edge);
        write_groups(world, &tracks, 10);
        deny_prefixes(world, a, &["/league"]);
        write_groups(world, &tracks, break_count - 10);
        if ends_in_break {
            end_track(world, tracks[1]);
        }
        world.heal_link(hub, edge);
        let tail_count = if ends_in_break { 0 } else { 150 };
        write_groups(world, &tracks, tail_count);

        let mut groups = list_groups(&collect_events(world));
        let frame_count = groups.len();
        groups.sort_unstable();
        groups.dedup();
        ensure!(
            groups == Vec::from_iter(0..(80 + break_count + tail_count) as u64),
            "{:?}",
            list_runs(&groups)
        );
        // A session that survives brings the 10 groups before the denial as a backlog, which the backup may overlap.
        ensure!(frame_count <= groups.len() + 10 + 3, "{frame_count} frames");
        Ok(())
    });
}

#[test]
fn backup_continues_from_its_lift_within_a_break() {
    run_cases([false, true], |simulation, &is_at_edge| {
        let world = &mut simulation.world;
        let ([a, b, hub, edge], tracks) = add_sources(world);
        let relay = if is_at_edge { edge } else { b };
        [relay, a].into_iter().for_each(|relay| deny_prefixes(world, relay, &["/league"]));
        write_groups(world, &tracks, 197);
        world.cut_link(hub, edge);
        write_groups(world, &tracks, 3);
        deny_prefixes(world, relay, &[]);
        write_groups(world, &tracks, 50);
        world.heal_link(hub, edge);
        write_groups(world, &tracks, 100);

        let events = collect_events(world);
        let groups = list_groups(&events);
        ensure!(
            groups == Vec::from_iter((0..80).chain(279..430)) && !has_gap(&events),
            "{:?}",
            list_runs(&groups)
        );
        Ok(())
    });
}

#[test]
fn clip_that_a_lifted_denial_withholds_is_reported_as_skipped() {
    run_cases(iproduct!(0..2, 0..3), |simulation, &(relay_index, link_index)| {
        let world = &mut simulation.world;
        let chain = Chain::new(world);
        let (upstream, downstream) = chain.get_link(link_index);
        world.cut_link(upstream, downstream);
        let track = create_track(world, chain.publisher);
        write_groups(world, &[track], 10);
        end_track(world, track);
        for prefixes in [&["/league"][..], &[]] {
            world.run_for(seconds(1));
            deny_prefixes(world, chain.relays[relay_index], prefixes);
        }
        world.run_for(seconds(3));
        world.heal_link(upstream, downstream);

        let mut events = collect_events(world);
        events.retain(|event| {
            matches!(event, Event::TrackSkipped { .. } | Event::TrackStarted { .. } | Event::Frame(_))
        });
        ensure!(matches!(events[..], [Event::TrackSkipped { is_final: true, .. }]), "{events:?}");
        Ok(())
    });
}
