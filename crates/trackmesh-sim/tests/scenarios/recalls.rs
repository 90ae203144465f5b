//! Tombstones reach each subscriber that missed a track, and disturb no other (P4).

use std::time::Duration;

use trackmesh_proto::Event;

use crate::common::*;

const CLIP: &str = "/league/match-17/clips/goal";

fn is_clip_notice(event: &Event) -> bool {
    match event {
        Event::TrackSkipped { track, .. } | Event::TrackStarted { track, .. } => track.as_str() == CLIP,
        event => matches!(event, Event::PrefixGap { .. }),
    }
}

fn publish_clip(world: &mut World, publisher: NodeId, path: &str) {
    world.update_publisher(publisher, |core, now| {
        let track = core.create_track(now, parse_path(path)).unwrap();
        core.write_frame(now, track, true, b"frame").unwrap();
        core.end_track(now, track).unwrap();
    });
}

/// Returns the origin, the edge and a subscriber, after a clip has expired in a break that has yet to be repaired.
fn miss_clip(world: &mut World, max_lag: Option<Duration>, cuts_subscriber: bool) -> [NodeId; 3] {
    let [origin, edge] = add_chain(world, LinkConfig::with_delay(millis(10)));
    let publisher = world.add_publisher("publisher", &[origin]);
    let subscriber = add_linked_subscriber(world, edge, LinkConfig::with_delay(millis(40)), max_lag);
    request_interest(world, subscriber, &["/league"]);
    create_idle_tracks(world, publisher, "/league/match-17", 1);
    world.run_for(seconds(5));
    world.cut_link(edge, if cuts_subscriber { subscriber } else { origin });
    world.run_for(seconds(1));
    publish_clip(world, publisher, CLIP);
    world.run_for(seconds(16));
    [origin, edge, subscriber]
}

#[test]
fn clip_is_named_to_a_subscriber_with_max_lag() {
    for max_lag in [None, Some(millis(500))] {
        let world = &mut World::new(1);
        let [origin, edge, subscriber] = miss_clip(world, max_lag, false);
        world.heal_link(edge, origin);
        let observations = collect_observations(world, RELEASE_TIME);
        assert_eq!(count_events(&observations, subscriber, is_clip_notice), 1, "{max_lag:?}");
    }
}

#[test]
fn tombstones_of_one_publisher_cause_no_prefix_gap_elsewhere() {
    let world = &mut World::new(1);
    let [origin, edge] = add_chain(world, LinkConfig::default());
    let [archive, camera] = ["archive", "camera"].map(|name| world.add_publisher(name, &[origin]));
    let viewer = world.add_subscriber("viewer", &[edge]);
    request_interest(world, viewer, &["/league"]);
    world.run_for(seconds(3));
    (0..70_000).for_each(|index| publish_clip(world, archive, &format!("/archive/clips/{index}")));
    collect_observations(world, seconds(30));
    create_idle_tracks(world, camera, "/league", 1);
    let observations = collect_observations(world, seconds(5));
    assert_eq!(count_events(&observations, viewer, |event| matches!(event, Event::PrefixGap { .. })), 0);
}

#[test]
fn clip_is_named_if_the_first_session_after_the_break_is_reset() {
    let is_silent = |reset_millis: &u64| {
        let world = &mut World::new(1);
        let [_, edge, subscriber] = miss_clip(world, None, true);
        world.heal_link(edge, subscriber);
        world.run_for(millis(*reset_millis));
        world.reset_connections(subscriber, edge);
        count_events(&collect_observations(world, seconds(70)), subscriber, is_clip_notice) == 0
    };
    assert_eq!(Vec::from_iter((0..2_000).step_by(25).filter(is_silent)), [0; 0]);
}

#[test]
fn clip_is_named_if_the_restart_of_the_edge_ends_the_break() {
    let world = &mut World::new(1);
    let [origin, edge, subscriber] = miss_clip(world, None, false);
    world.restart_node(edge);
    world.heal_link(edge, origin);
    let observations = collect_observations(world, RELEASE_TIME);
    assert!(count_events(&observations, subscriber, is_clip_notice) > 0);
}
