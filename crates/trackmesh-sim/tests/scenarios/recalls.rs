//! Tombstones reach each subscriber that missed a track, and disturb no other (P4).

use std::time::Duration;

use trackmesh_proto::Event;

use crate::common::*;
use crate::fixtures::*;
use crate::grid::*;
use crate::prefix_gaps::{add_camera, add_league_subscriber};

pub const CLIP: &str = "/league/match-17/clips/goal";

fn is_clip_notice(event: &Event) -> bool {
    match event {
        Event::TrackSkipped { track, .. } | Event::TrackStarted { track, .. } => track.as_str() == CLIP,
        event => matches!(event, Event::PrefixGap { .. }),
    }
}

pub fn publish_clip(world: &mut World, publisher: NodeId, path: &str) {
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

pub fn is_prefix_gap(event: &Event) -> bool {
    matches!(event, Event::PrefixGap { .. })
}

#[test]
fn clip_is_named_to_a_subscriber_that_is_absent_when_the_break_ends() {
    run_cases(iproduct!([true, false], [3, 12, 40].map(seconds)), |simulation, &(restarts_edge, absence)| {
        let world = &mut simulation.world;
        let [origin, edge, subscriber] = miss_clip(world, None, false);
        world.run_for(seconds(10));
        Break::Reset.inject(world, [edge, subscriber]);
        if restarts_edge {
            world.restart_node(edge);
        }
        world.heal_link(edge, origin);
        world.run_for(absence);
        world.heal_link(edge, subscriber);
        let observations = collect_observations(world, RECOVERY_TIME);
        ensure!(count_events(&observations, subscriber, is_clip_notice) == 1, "the clip has no notice");
        ensure!(count_events(&observations, subscriber, is_prefix_gap) == 0, "a needless `PrefixGap`");
        Ok(())
    });
}

/// No relay is isolated, and the origin's first claim falls inside the partition.
#[test]
fn prefix_gap_covers_a_clip_whose_tombstone_expires_in_a_partition() {
    let cases = iproduct!([true, false], [true, false], [true, false], [330, 700].map(seconds));
    run_cases(cases, |simulation, &(is_crash, has_camera, restarts_edge, duration)| {
        let world = &mut simulation.world;
        let [origin, near, middle, _, edge] = add_chain(world, LinkConfig::with_delay(millis(10)));
        let publisher = world.add_publisher("publisher", &[origin]);
        let subscribers = [(edge, "/league"), (edge, "/other"), (near, "/league")].map(|(relay, prefix)| {
            let subscriber = add_linked_subscriber(world, relay, LinkConfig::default(), None);
            request_interest(world, subscriber, &[prefix]);
            subscriber
        });
        world.run_for(seconds(5));
        if is_crash {
            world.crash_node(middle)
        } else {
            world.cut_link(near, middle)
        }
        world.run_for(seconds(3));
        publish_clip(world, publisher, CLIP);
        if has_camera {
            world.update_publisher(publisher, |core, now| core.create_track(now, parse_path(CAMERA)))?;
        }
        world.run_for(duration - seconds(20));
        if restarts_edge {
            world.restart_node(edge);
        }
        world.run_for(seconds(20));
        if is_crash {
            world.restart_node(middle)
        } else {
            world.heal_link(near, middle)
        }

        let observations = collect_observations(world, RECOVERY_TIME);
        let gap_counts = subscribers.map(|subscriber| count_events(&observations, subscriber, is_prefix_gap));
        ensure!(gap_counts == [1, 0, 0], "`gap_counts` is {gap_counts:?}");

        // A later, short partition hides nothing.
        world.restart_node(middle);
        let observations = collect_observations(world, RECOVERY_TIME);
        ensure!(count_events(&observations, subscribers[0], is_prefix_gap) == 0, "the gap is repeated");
        Ok(())
    });
}

/// The origin stays cut off, and the publisher cannot reach its fallback until the clip has expired.
#[test]
fn publisher_names_an_expired_clip_through_its_fallback() {
    run_cases(iproduct!([true, false], [1, 2_000]), |simulation, &(has_claim, clip_count)| {
        let world = &mut simulation.world;
        let [origin, fallback, _, edge] = add_chain(world, LinkConfig::default());
        let publisher = world.add_publisher("publisher", &[origin, fallback]);
        let subscriber = world.add_subscriber("subscriber", &[edge]);
        request_interest(world, subscriber, &["/league"]);
        if has_claim {
            let camera = world.add_publisher("camera", &[fallback]);
            world.update_publisher(camera, |core, now| core.create_track(now, parse_path(CAMERA)))?;
        }
        world.run_for(seconds(15));
        world.cut_link(origin, fallback);
        world.cut_link(publisher, fallback);
        world.run_for(seconds(3));
        (0..clip_count).for_each(|index| publish_clip(world, publisher, &format!("{CLIP}-{index}")));
        world.run_for(seconds(15));
        world.heal_link(publisher, fallback);

        let observations = collect_observations(world, RECOVERY_TIME);
        let skip_count =
            count_events(&observations, subscriber, |event| matches!(event, Event::TrackSkipped { .. }));
        ensure!(skip_count == clip_count, "`skip_count` is {skip_count}");
        Ok(())
    });
}

#[derive(Clone, Copy, Debug)]
enum OriginFault {
    Restart,
    Drain,
    /// It is cut off, and another link comes up meanwhile.
    Partition,
    /// It restarts after a long time, before the subscriber's request.
    EarlierCrash,
}

#[test]
fn origin_that_hides_no_track_causes_a_prefix_gap_only_by_a_crash() {
    check_lossless_origin_faults(true);
}

// Bug 816 is open.
#[test]
#[should_panic(expected = "`has_gap` is true")]
fn origin_that_hides_no_track_causes_no_prefix_gap() {
    check_lossless_origin_faults(false);
}

fn check_lossless_origin_faults(expects_crash_gap: bool) {
    use OriginFault::*;
    let cases = iproduct!([Restart, Drain, Partition, EarlierCrash], [true, false]);
    run_cases(cases, |simulation, &(fault, has_fallback)| {
        let world = &mut simulation.world;
        let relays @ [origin, transit, edge, spare] = add_chain(world, LinkConfig::default());
        let publisher = world.add_publisher("publisher", &relays[..1 + usize::from(has_fallback)]);
        let subscriber = world.add_subscriber("subscriber", &[edge]);
        create_idle_tracks(world, publisher, "/league", 1);
        if !matches!(fault, EarlierCrash) {
            request_interest(world, subscriber, &["/league"]);
        }
        world.run_for(seconds(5));
        match fault {
            Restart => world.restart_node(origin),
            Drain => world.drain_relay(origin, seconds(15)),
            Partition => world.cut_link(origin, transit),
            EarlierCrash => world.crash_node(origin),
        }
        world.run_for(seconds(20));
        world.restart_node(if matches!(fault, EarlierCrash) { origin } else { spare });
        world.run_for(seconds(5));
        request_interest(world, subscriber, &["/league"]);
        if matches!(fault, Partition) {
            world.heal_link(origin, transit);
        }
        let has_gap = count_events(&collect_observations(world, seconds(70)), subscriber, is_prefix_gap) > 0;
        ensure!(has_gap == (matches!(fault, Restart) && expects_crash_gap), "`has_gap` is {has_gap}");
        Ok(())
    });
}

/// The tombstone arrives while the routes of the closed session are still pending.
#[test]
fn held_epoch_that_expires_while_its_subscriber_does_not_read_is_named() {
    run_cases([seconds(13)], |simulation, &duration| {
        let Chain { publisher, relays, subscriber } =
            Chain::start(simulation, Encoder::DEFAULT, &["/league"])?;
        let encoder = Encoder { priority: 0, ..Encoder::DEFAULT };
        let backup = encoder.add_publisher(&mut simulation.world, "backup", relays[0]);
        simulation.oracle.conditions.allows_loss = true;
        simulation.publish_track(publisher, CAMERA, TrackPattern::VIDEO);
        simulation.run_for(seconds(1))?;
        let track = simulation.publish_track(backup, CAMERA, TrackPattern::VIDEO);
        simulation.run_for(millis(300))?;
        simulation.world.set_read_rate(subscriber, Some(0));
        simulation.run_for(seconds(3))?;
        simulation.end_track(track);
        simulation.run_for(duration)?;
        simulation.world.set_read_rate(subscriber, None);
        simulation.run_for(RECOVERY_TIME)?;
        ensure!(list_transitions(simulation, subscriber, track) == ["skipped"]);
        Ok(())
    });
}

/// Its break is shorter than retention, counted from its first request.
#[test]
fn subscriber_of_a_restarted_relay_gets_no_prefix_gap_if_nothing_can_have_expired() {
    run_cases([0, 20].map(seconds), |simulation, &request_delay| {
        let world = &mut simulation.world;
        let relay = world.add_relay("relay");
        let subscriber = world.add_subscriber("subscriber", &[relay]);
        world.run_for(seconds(5));
        world.crash_node(relay);
        world.run_for(request_delay);
        request_interest(world, subscriber, &["/league"]);
        world.run_for(seconds(7));
        world.restart_node(relay);
        let observations = collect_observations(world, RECOVERY_TIME);
        ensure!(count_events(&observations, subscriber, is_prefix_gap) == 0, "a needless `PrefixGap`");
        Ok(())
    });
}

/// Returns a chain and its clients, after the origin has made its first claim behind the cut link `cut_index`.
fn hide_first_clip(world: &mut World, cut_index: usize) -> ([NodeId; 4], [NodeId; 2]) {
    let relays: [NodeId; 4] = add_chain(world, LinkConfig::default());
    let publisher = world.add_publisher("publisher", &relays[..1]);
    let subscriber = world.add_subscriber("subscriber", &relays[3..]);
    request_interest(world, subscriber, &["/league"]);
    world.run_for(seconds(5));
    world.cut_link(relays[cut_index], relays[cut_index + 1]);
    world.run_for(seconds(3));
    publish_clip(world, publisher, CLIP);
    (relays, [publisher, subscriber])
}

#[test]
fn prefix_gap_covers_an_origin_that_appears_and_dies_in_a_partition() {
    run_cases(iproduct!([1, 2], [15, 100].map(seconds)), |simulation, &(cut_index, duration)| {
        let world = &mut simulation.world;
        let (relays, [publisher, subscriber]) = hide_first_clip(world, cut_index);
        world.run_for(seconds(2));
        world.crash_node(publisher);
        world.crash_node(relays[0]);
        world.run_for(duration);
        world.heal_link(relays[cut_index], relays[cut_index + 1]);
        world.run_for(RECOVERY_TIME);
        world.restart_node(relays[2]);
        let gap_count = count_events(&collect_observations(world, RECOVERY_TIME), subscriber, is_prefix_gap);
        ensure!(gap_count == 1, "`gap_count` is {gap_count}");
        Ok(())
    });
}

#[test]
fn clip_has_a_notice_if_the_restart_of_the_edge_ends_a_long_isolation() {
    run_cases([290, 330, 700].map(seconds), |simulation, &duration| {
        let world = &mut simulation.world;
        let ([.., hub, edge], [_, subscriber]) = hide_first_clip(world, 2);
        world.run_for(duration);
        world.restart_node(edge);
        world.heal_link(hub, edge);
        ensure!(count_events(&collect_observations(world, RECOVERY_TIME), subscriber, is_clip_notice) > 0);
        Ok(())
    });
}

/// The session that has the request is still open when the fallback lists the prefix.
#[test]
fn clip_is_named_if_it_expires_before_any_session_has_listed_its_prefix() {
    let world = &mut World::new(1);
    let [origin, edge] = add_chain(world, LinkConfig::default());
    let publisher = world.add_publisher("publisher", &[origin]);
    let subscriber = world.add_subscriber("subscriber", &[edge, origin]);
    world.run_for(seconds(5));
    world.set_read_rate(subscriber, Some(0));
    world.power_off_node(edge);
    request_interest(world, subscriber, &["/league"]);
    world.run_for(seconds(1));
    publish_clip(world, publisher, CLIP);
    world.run_for(seconds(20));
    world.set_read_rate(subscriber, None);
    assert_eq!(count_events(&collect_observations(world, RECOVERY_TIME), subscriber, is_clip_notice), 1);
}

#[test]
fn prefix_gap_covers_a_claim_that_a_known_origin_makes_before_it_dies_in_a_partition() {
    run_cases(
        iproduct!([1, 15].map(seconds), [15, 100].map(seconds), [&["/other"][..], &["/cup", "/other"]]),
        |simulation, &(lifetime, duration, old_prefixes)| {
            let world = &mut simulation.world;
            let [origin, near, far, edge] = add_chain(world, LinkConfig::default());
            let publisher = world.add_publisher("publisher", &[origin]);
            let subscriber = world.add_subscriber("subscriber", &[edge]);
            request_interest(world, subscriber, &["/league"]);
            old_prefixes.iter().for_each(|prefix| _ = create_idle_tracks(world, publisher, prefix, 1));
            world.run_for(seconds(5));
            world.cut_link(near, far);
            world.run_for(seconds(1));
            publish_clip(world, publisher, CLIP);
            world.run_for(lifetime);
            world.crash_node(publisher);
            world.crash_node(origin);
            world.run_for(duration);
            world.heal_link(near, far);
            let gap_count =
                count_events(&collect_observations(world, RECOVERY_TIME), subscriber, is_prefix_gap);
            ensure!(gap_count == 1, "`gap_count` is {gap_count}");
            Ok(())
        },
    );
}

#[test]
fn clip_is_named_if_its_announcement_waits_behind_a_slow_reader() {
    let simulation = &mut Simulation::new(1);
    let world = &mut simulation.world;
    let [origin, edge] = add_chain(world, LinkConfig::default());
    let publisher = world.add_publisher("publisher", &[origin]);
    let link = LinkConfig { send_buffer_bytes: 300, window_bytes: 4096, ..LinkConfig::default() };
    let subscriber = add_linked_subscriber(world, edge, link, None);
    request_interest(world, subscriber, &["/"]);
    let track = create_idle_tracks(world, publisher, "/other", 1)[0];
    world.run_for(seconds(5));
    world.set_read_rate(subscriber, Some(2_000));
    world.update_publisher(publisher, |core, now| core.write_frame(now, track, true, &[0; 58_000]).unwrap());
    world.run_for(millis(100));
    publish_clip(world, publisher, CLIP);
    assert_eq!(count_events(&collect_observations(world, seconds(60)), subscriber, is_clip_notice), 1);
}

/// The edge has not yet forgotten the origin, whose last claim expired shortly before the break.
#[test]
fn clip_is_named_if_its_origin_claims_again_in_a_break() {
    run_cases((320..380).step_by(10).map(seconds), |simulation, &idle_time| {
        let world = &mut simulation.world;
        let [origin, edge] = add_chain(world, LinkConfig::default());
        let publisher = world.add_publisher("publisher", &[origin]);
        let subscriber = world.add_subscriber("subscriber", &[edge]);
        request_interest(world, subscriber, &["/league"]);
        publish_clip(world, publisher, CAMERA);
        world.run_for(idle_time);
        world.cut_link(origin, edge);
        publish_clip(world, publisher, CLIP);
        world.run_for(seconds(25));
        world.heal_link(origin, edge);
        let notice_count =
            count_events(&collect_observations(world, RECOVERY_TIME), subscriber, is_clip_notice);
        ensure!(notice_count == 1, "`notice_count` is {notice_count}");
        Ok(())
    });
}

/// The evicted prefix contains the viewer's. A break that can hide an evicted clip still causes a gap.
#[test]
fn new_claim_of_an_origin_with_evicted_tombstones_causes_a_gap_only_after_a_break() {
    run_cases([false, true], |simulation, &has_break| {
        let world = &mut simulation.world;
        let [origin, edge] = add_chain(world, LinkConfig::default());
        let [archive, camera] = ["archive", "camera"].map(|name| world.add_publisher(name, &[origin]));
        let viewers = ["/league/match-900", "/league/match-901"].map(|prefix| {
            let viewer = world.add_subscriber(prefix, &[edge]);
            request_interest(world, viewer, &[prefix]);
            viewer
        });
        create_idle_tracks(world, camera, "/league/match-900", 1);
        world.run_for(seconds(3));
        if has_break {
            world.cut_link(origin, edge);
            publish_clip(world, archive, "/league/match-901/goal");
            world.run_for(seconds(1));
        }
        (0..70_000).for_each(|index| {
            publish_clip(world, archive, &format!("/league/match-{}/{index}", index % 200))
        });
        world.run_for(seconds(30));
        if has_break {
            world.heal_link(origin, edge);
        }
        create_idle_tracks(world, camera, "/league/match-901", 1);
        let observations = collect_observations(world, seconds(10));
        let has_gaps = viewers.map(|viewer| count_events(&observations, viewer, is_prefix_gap) > 0);
        ensure!(has_gaps == [has_break; 2], "`has_gaps` is {has_gaps:?}");
        Ok(())
    });
}

/// A partition gives the clip two origins. It ends just before the clip expires, so that each has the other's route then.
#[test]
fn clip_is_named_if_it_expires_at_two_origins_at_once() {
    run_cases((8_000..10_000).step_by(200).map(millis), |simulation, &duration| {
        let world = &mut simulation.world;
        let origins @ [first, second] = ["first", "second"].map(|id| world.add_relay(id));
        add_camera(world, &[first], "/other/first");
        add_camera(world, &[second], "/other/second");
        let publisher = world.add_publisher("publisher", &origins);
        let [.., subscriber] = [first, second, first].map(|relay| add_league_subscriber(world, relay));
        world.run_for(seconds(3));
        Break::Reset.inject(world, [first, subscriber]);
        publish_clip(world, publisher, CLIP);
        world.run_for(duration);
        world.add_link(second, first, LinkConfig::with_delay(millis(50)));
        world.run_for(seconds(15));
        Break::Reset.repair(world, [first, subscriber]);
        let observations = collect_observations(world, RECOVERY_TIME);
        ensure!(count_events(&observations, subscriber, is_clip_notice) == 1, "the clip has no notice");
        Ok(())
    });
}
