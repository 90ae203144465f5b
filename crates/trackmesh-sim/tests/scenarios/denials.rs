//! Tracks below a denied prefix.

use trackmesh_proto::wire::*;
use trackmesh_proto::*;

use crate::common::*;

pub fn deny_prefixes(world: &mut World, relay: NodeId, prefixes: &[&str]) {
    let defaults = RelayConfig::new(world.get_name(relay).parse().unwrap());
    let config = RelayConfig { denied_prefixes: parse_prefixes(prefixes).into(), ..defaults };
    world.update_relay(relay, |core, now| core.update_config(now, config));
}

#[test]
fn fetch_of_a_cached_record_is_cancelled_once_its_track_is_denied() {
    let mut world = World::new(1);
    let relay = world.add_relay("relay");
    let publisher = world.add_publisher("publisher", &[relay]);
    let track = create_idle_tracks(&mut world, publisher, "/league", 1)[0];
    world.update_publisher(publisher, |core, now| core.write_frame(now, track, true, b"frame")).unwrap();
    let peer = add_raw_peer(
        &mut world,
        relay,
        [encode_hello(PeerKind::Subscriber), encode_edit(1, &[], &["/"])].concat(),
    );
    world.run_for(millis(300));
    let fetch_record = |world: &mut World, fetch_id| {
        let range = FetchRange { fetch_id, scope: Scope::ANY, seqs: Seq(0)..Seq(1) };
        let fetch = Fetch { path: parse_path(&format_track_path("/league", 0)), epoch: track.epoch(), range };
        world.update_raw_peer(peer, |peer, _| peer.output = encode_data(TrackMessage::Fetch(fetch)));
        world.run_for(millis(100));
        let counters = world.get_metrics(relay).counters;
        (counters["payload_bytes_sent"], counters["fetches_cancelled"])
    };
    assert_eq!(fetch_record(&mut world, FetchId(1)), (10, 0));

    deny_prefixes(&mut world, relay, &["/league"]);

    assert_eq!(fetch_record(&mut world, FetchId(2)), (10, 1));
}

#[test]
fn denial_finds_the_tracks_among_many_prefixes_without_any() {
    let mut world = World::new(1);
    let relay = world.add_relay("relay");
    let (publisher, subscriber) =
        (world.add_publisher("publisher", &[relay]), world.add_subscriber("subscriber", &[relay]));
    for prefix in ["/a", "/c", "/c-1", "/d/1", "/f", "/z"] {
        create_idle_tracks(&mut world, publisher, prefix, 2);
    }
    request_interest(&mut world, subscriber, &["/"]);
    world.run_for(seconds(2));

    deny_prefixes(&mut world, relay, &["/0", "/b", "/c", "/d/0", "/d/1", "/d/2", "/e", "/f", "/g", "/h"]);

    let observations = collect_observations(&mut world, seconds(1));
    let is_denial = |event: &Event| matches!(event, Event::TrackEnded { reason: EndReason::Denied, .. });
    assert_eq!(count_events(&observations, subscriber, is_denial), 6);
}

#[test]
fn denial_does_not_wait_for_the_backlog_of_a_slow_subscriber() {
    let mut world = World::new(1);
    let relay = world.add_relay("relay");
    let (publisher, subscriber) =
        (world.add_publisher("publisher", &[relay]), world.add_subscriber("subscriber", &[relay]));
    let track = create_idle_tracks(&mut world, publisher, "/league", 1)[0];
    request_interest(&mut world, subscriber, &["/"]);
    world.run_for(seconds(2));
    world.set_read_rate(subscriber, Some(4_000_000));
    for _ in 0..2_000 {
        world
            .update_publisher(publisher, |core, now| core.write_frame(now, track, true, &[0; 10_000]))
            .unwrap();
    }
    world.run_for(millis(500));

    deny_prefixes(&mut world, relay, &["/league"]);

    let observations = collect_observations(&mut world, seconds(2));
    assert_eq!(count_events(&observations, subscriber, is_denial), 1);
}

#[test]
fn only_the_list_of_an_origin_applies_beyond_its_own_clients() {
    let mut world = World::new(1);
    let [origin, transit, edge] = add_chain(&mut world, LinkConfig::default());
    let publisher = world.add_publisher("publisher", &[origin]);
    let subscribers =
        [("near", transit), ("far", edge)].map(|(name, relay)| world.add_subscriber(name, &[relay]));
    for track in create_idle_tracks(&mut world, publisher, "/league", 1_000) {
        world.update_publisher(publisher, |core, now| core.write_frame(now, track, true, b"frame")).unwrap();
    }
    subscribers.iter().for_each(|subscriber| request_interest(&mut world, *subscriber, &["/"]));
    world.run_for(seconds(3));

    for (relay, prefix, expected_counts) in
        [(transit, "/league/match-1", [100, 0]), (origin, "/league", [900, 1_000])]
    {
        deny_prefixes(&mut world, relay, &[prefix]);
        let observations = collect_observations(&mut world, seconds(1));
        assert_eq!(
            subscribers.map(|subscriber| count_events(&observations, subscriber, is_denial)),
            expected_counts
        );
    }
}

#[test]
fn lifted_denial_delivers_nothing_before_the_newest_group() {
    for (denying_indexes, rewind, join_group) in [&[0][..], &[2], &[0, 1, 2]]
        .into_iter()
        .flat_map(|indexes| [(0, 0), (0, 3), (8, 3), (8, 7)].map(|case| (indexes, seconds(case.0), case.1)))
    {
        let world = &mut World::new(1);
        let relays @ [origin, _, edge] = add_chain(world, LinkConfig::default());
        let publisher = world.add_publisher("publisher", &[origin]);
        let config = ClientConfig { name: "subscriber".into(), rewind, ..ClientConfig::default() };
        let subscriber = world.add_node(NodeConfig::Subscriber(config));
        world.add_link(subscriber, edge, LinkConfig::default());
        denying_indexes.iter().for_each(|index| deny_prefixes(world, relays[*index], &["/league"]));
        world.run_for(seconds(2));
        let mut tracks = Vec::new();
        for group in 0..10 {
            if group == join_group {
                request_interest(world, subscriber, &["/"]);
            }
            world.run_for(millis(500));
            if group == 0 {
                tracks = create_idle_tracks(world, publisher, "/league", 2);
            }
            world.update_publisher(publisher, |core, now| {
                tracks.iter().for_each(|track| core.write_frame(now, *track, true, b"frame").unwrap());
                if group == 4 {
                    core.end_track(now, tracks.pop().unwrap()).unwrap();
                }
            });
            world.run_for(millis(500));
            if group == 6 {
                denying_indexes.iter().for_each(|index| deny_prefixes(world, relays[*index], &[]));
            }
        }

        let case = format!("denied at {denying_indexes:?}, `rewind` {rewind:?}, `join_group` {join_group}");
        let observations = collect_observations(world, seconds(1));
        let groups = Vec::from_iter(observations.iter().filter_map(|(_, observation)| match observation {
            Observation::Subscriber(Event::Frame(frame)) => Some(frame.group),
            Observation::Subscriber(Event::Gap(gap)) => panic!("{case}: {gap:?}"),
            _ => None,
        }));
        assert_eq!(groups, [6, 7, 8, 9], "{case}");
    }
}

#[test]
fn rewind_into_a_longer_cache_of_the_origin_starts_after_a_lifted_denial() {
    let world = &mut World::new(1);
    let mut config = RelayConfig::new("origin".parse().unwrap());
    config.timers.cache_duration = seconds(60);
    let (origin, edge) = (world.add_node(NodeConfig::Relay(config)), world.add_relay("edge"));
    world.add_link(edge, origin, LinkConfig::default());
    let (publisher, viewer) =
        (world.add_publisher("publisher", &[origin]), world.add_subscriber("viewer", &[origin]));
    let config = ClientConfig { name: "subscriber".into(), rewind: seconds(40), ..ClientConfig::default() };
    let subscriber = world.add_node(NodeConfig::Subscriber(config));
    world.add_link(subscriber, edge, LinkConfig::default());
    request_interest(world, viewer, &["/"]);
    deny_prefixes(world, edge, &["/league"]);
    world.run_for(seconds(2));
    let track = create_idle_tracks(world, publisher, "/league", 1)[0];
    for group in 0..30 {
        world.update_publisher(publisher, |core, now| core.write_frame(now, track, true, b"frame").unwrap());
        world.run_for(millis(500));
        if group == 6 {
            deny_prefixes(world, edge, &[]);
        }
        world.run_for(millis(500));
    }

    request_interest(world, subscriber, &["/"]);

    let observations = collect_observations(world, seconds(2));
    let groups = observations.iter().filter_map(|(node, observation)| match observation {
        Observation::Subscriber(Event::Frame(frame)) if *node == subscriber => Some(frame.group),
        _ => None,
    });
    assert_eq!(Vec::from_iter(groups), Vec::from_iter(6..30));
}

fn is_denial(event: &Event) -> bool {
    matches!(event, Event::TrackEnded { reason: EndReason::Denied, .. })
}

#[test]
fn track_that_is_denied_during_a_break_ends_as_denied() {
    let mut world = World::new(1);
    let relay = world.add_relay("relay");
    let (publisher, subscriber) =
        (world.add_publisher("publisher", &[relay]), world.add_subscriber("subscriber", &[relay]));
    let track = create_idle_tracks(&mut world, publisher, "/league", 1)[0];
    world.update_publisher(publisher, |core, now| core.write_frame(now, track, true, b"frame")).unwrap();
    request_interest(&mut world, subscriber, &["/"]);
    world.run_for(seconds(2));
    world.cut_link(relay, subscriber);
    world.run_for(seconds(3));
    deny_prefixes(&mut world, relay, &["/league"]);
    world.heal_link(relay, subscriber);

    let observations = collect_observations(&mut world, RECOVERY_TIME);
    let is_denial = |event: &Event| matches!(event, Event::TrackEnded { reason: EndReason::Denied, .. });
    assert_eq!(count_events(&observations, subscriber, is_denial), 1);
}

#[test]
fn track_that_its_next_origin_denies_ends_as_denied() {
    crate::grid::run_cases(
        crate::grid::iproduct!([false, true], [false, true], 1..4),
        |simulation, &(has_fallback, drains, edge_index)| {
            let world = &mut simulation.world;
            let relays: [NodeId; 4] = add_chain(world, LinkConfig::default());
            let (origin, fallback) = (relays[0], world.add_relay("fallback"));
            world.add_link(fallback, relays[1], LinkConfig::default());
            let publisher =
                world.add_publisher("publisher", &[origin, fallback][..1 + usize::from(has_fallback)]);
            let subscriber = world.add_subscriber("subscriber", &[relays[edge_index]]);
            let track = create_idle_tracks(world, publisher, "/league", 1)[0];
            world.update_publisher(publisher, |core, now| core.write_frame(now, track, true, b"frame"))?;
            request_interest(world, subscriber, &["/"]);
            world.run_for(seconds(3));
            deny_prefixes(world, fallback, &["/league"]);
            if drains {
                world.drain_relay(origin, seconds(2))
            } else {
                world.crash_node(origin)
            }
            world.run_for(seconds(3));
            world.restart_node(origin);
            deny_prefixes(world, origin, &["/league"]);

            let observations = collect_observations(world, seconds(20));
            crate::grid::ensure!(count_events(&observations, subscriber, is_denial) == 1);
            Ok(())
        },
    );
}

/// Writes `count` groups of one frame, 100 ms apart.
fn write_groups(world: &mut World, publisher: NodeId, track: TrackHandle, count: usize) {
    for _ in 0..count {
        world.update_publisher(publisher, |core, now| {
            core.write_frame(now, track, true, &[0; 5_000]).unwrap()
        });
        world.run_for(millis(100));
    }
}

/// Lists the groups that have been delivered, of which none may be in a gap.
fn list_groups(world: &mut World) -> Vec<u64> {
    let observations = collect_observations(world, seconds(12));
    Vec::from_iter(observations.iter().filter_map(|(_, observation)| match observation {
        Observation::Subscriber(Event::Frame(frame)) => Some(frame.group),
        Observation::Subscriber(Event::Gap(gap)) => panic!("{gap:?}"),
        _ => None,
    }))
}

#[test]
fn failover_to_a_relay_that_has_lifted_a_denial_loses_nothing() {
    for (first_index, tail_count) in [(0, 30), (0, 4), (2, 30), (2, 4)] {
        let world = &mut World::new(1);
        let hub = world.add_relay("hub");
        let relays = ["a", "b", "e", "f"].map(|name| world.add_relay(name));
        for relay in relays {
            world.add_link(relay, hub, LinkConfig::default());
        }
        let publisher = world.add_publisher("publisher", &relays[..2]);
        let subscriber = world.add_subscriber("subscriber", &relays[2..]);
        request_interest(world, subscriber, &["/"]);
        deny_prefixes(world, relays[first_index + 1], &["/league"]);
        world.run_for(seconds(3));
        let track = create_idle_tracks(world, publisher, "/league", 1)[0];
        write_groups(world, publisher, track, 20);
        deny_prefixes(world, relays[first_index + 1], &[]);
        write_groups(world, publisher, track, 50);

        world.cut_link(relays[first_index], hub);
        world.cut_link(relays[first_index], if first_index == 0 { publisher } else { subscriber });
        write_groups(world, publisher, track, tail_count);
        world.update_publisher(publisher, |core, now| core.end_track(now, track).unwrap());

        assert_eq!(list_groups(world), Vec::from_iter(0..70 + tail_count as u64), "relay {first_index}");
    }
}

#[test]
fn lift_behind_a_backlog_delivers_nothing_of_the_denied_period() {
    for (is_at_edge, is_silent) in [(false, false), (false, true), (true, false), (true, true)] {
        let world = &mut World::new(1);
        let [origin, edge] = add_chain(world, LinkConfig::default());
        let publisher = world.add_publisher("publisher", &[origin]);
        let subscriber = world.add_subscriber("subscriber", &[edge]);
        let (upstream, relay) = if is_at_edge { (origin, edge) } else { (publisher, origin) };
        request_interest(world, subscriber, &["/"]);
        deny_prefixes(world, relay, &["/league"]);
        world.run_for(seconds(3));
        let track = create_idle_tracks(world, publisher, "/league", 1)[0];
        write_groups(world, publisher, track, 10);
        world.update_link(upstream, relay, |link| link.bytes_per_second = (!is_silent).then_some(20_000));
        write_groups(world, publisher, track, 25);
        if is_silent {
            world.cut_link(upstream, relay);
        }
        write_groups(world, publisher, track, 5);

        deny_prefixes(world, relay, &[]);
        world.update_link(upstream, relay, |link| link.bytes_per_second = None);
        if is_silent {
            world.heal_link(upstream, relay);
        }
        write_groups(world, publisher, track, 30);

        let groups = list_groups(world);
        assert!(
            groups[0] >= 39 && groups == Vec::from_iter(groups[0]..70),
            "{is_at_edge} {is_silent}: {groups:?}"
        );
    }
}

#[test]
fn origin_that_restarts_after_a_lift_serves_nothing_of_the_denied_period() {
    let world = &mut World::new(1);
    let [origin, edge] = add_chain(world, LinkConfig::default());
    let publisher = world.add_publisher("publisher", &[origin]);
    let config = ClientConfig { name: "subscriber".into(), rewind: seconds(10), ..ClientConfig::default() };
    let subscriber = world.add_node(NodeConfig::Subscriber(config));
    world.add_link(subscriber, edge, LinkConfig::default());
    deny_prefixes(world, origin, &["/league"]);
    world.run_for(seconds(3));
    let track = create_idle_tracks(world, publisher, "/league", 1)[0];
    write_groups(world, publisher, track, 20);
    deny_prefixes(world, origin, &[]);
    world.run_for(millis(100));
    write_groups(world, publisher, track, 10);

    world.crash_node(origin);
    world.restart_node(origin);
    write_groups(world, publisher, track, 40);
    request_interest(world, subscriber, &["/"]);

    assert_eq!(list_groups(world), Vec::from_iter(19..70));
}

#[test]
fn subscriber_whose_break_spans_a_denial_gets_nothing_of_that_period() {
    for edge_index in [0, 1] {
        let world = &mut World::new(1);
        let origin = world.add_relay("origin");
        let edges = ["e", "f"].map(|name| world.add_relay(name));
        let publisher = world.add_publisher("publisher", &[origin]);
        let subscriber = world.add_subscriber("subscriber", &edges);
        for edge in edges {
            world.add_link(edge, origin, LinkConfig::default());
        }
        request_interest(world, subscriber, &["/"]);
        world.run_for(seconds(3));
        let track = create_idle_tracks(world, publisher, "/league", 1)[0];
        write_groups(world, publisher, track, 20);
        edges.iter().for_each(|edge| world.cut_link(*edge, subscriber));
        for (count, prefixes) in [(10, &["/league"][..]), (30, &[])] {
            write_groups(world, publisher, track, count);
            edges.iter().for_each(|edge| deny_prefixes(world, *edge, prefixes));
        }
        write_groups(world, publisher, track, 10);

        world.heal_link(edges[edge_index], subscriber);
        write_groups(world, publisher, track, 50);

        let observations = collect_observations(world, seconds(1));
        let groups = Vec::from_iter(observations.iter().filter_map(|(_, observation)| match observation {
            Observation::Subscriber(Event::Frame(frame)) => Some(frame.group),
            _ => None,
        }));
        let count_frames =
            |range: std::ops::Range<u64>| groups.iter().filter(|group| range.contains(group)).count();
        assert_eq!([count_frames(30..59), count_frames(61..120)], [0, 59], "edge {edge_index}");
    }
}

#[test]
fn join_soon_after_a_lift_starts_at_the_open_group_before_synced() {
    for has_parked_route in [false, true] {
        let world = &mut World::new(1);
        let [origin, _, edge] = add_chain(world, LinkConfig::default());
        let publisher = world.add_publisher("publisher", &[origin]);
        let subscriber = world.add_subscriber("subscriber", &[edge]);
        request_interest(world, subscriber, if has_parked_route { &["/"] } else { &[] });
        deny_prefixes(world, edge, &["/league"]);
        world.run_for(seconds(3));
        let track = create_idle_tracks(world, publisher, "/league", 1)[0];
        write_groups(world, publisher, track, 10);
        request_interest(world, subscriber, &[]);
        write_groups(world, publisher, track, 5);
        deny_prefixes(world, edge, &[]);
        write_groups(world, publisher, track, 15);
        collect_observations(world, millis(1));

        request_interest(world, subscriber, &["/"]);

        let observations = collect_observations(world, seconds(1));
        let first_group = observations.iter().find_map(|(_, observation)| match observation {
            Observation::Subscriber(Event::TrackStarted { group, .. }) => Some(Some(*group)),
            Observation::Subscriber(Event::Synced { .. }) => Some(None),
            _ => None,
        });
        assert_eq!(first_group, Some(Some(29)), "`has_parked_route` is {has_parked_route}");
    }
}

fn add_rewinding_subscriber(world: &mut World, relay: NodeId, rewind: std::time::Duration) -> NodeId {
    let config = ClientConfig { name: "subscriber".into(), rewind, ..ClientConfig::default() };
    let subscriber = world.add_node(NodeConfig::Subscriber(config));
    world.add_link(subscriber, relay, LinkConfig::default());
    subscriber
}

/// A restarted relay has an empty list, so without a reload the restart itself lifts the denial.
#[test]
fn restarted_relay_serves_nothing_of_a_period_that_it_has_denied() {
    let cases = crate::grid::iproduct!([(1, 0), (2, 0), (2, 1), (3, 2)], [false, true], [1, 2]);
    for ((relay_count, denying_index), has_reload, restart_count) in cases {
        let world = &mut World::new(1);
        let relays = Vec::from_iter((0..relay_count).map(|index| world.add_relay(&format!("relay-{index}"))));
        relays.windows(2).for_each(|pair| world.add_link(pair[1], pair[0], LinkConfig::default()));
        let (relay, publisher) = (relays[denying_index], world.add_publisher("publisher", &relays[..1]));
        let subscriber = add_rewinding_subscriber(world, relays[relay_count - 1], seconds(10));
        deny_prefixes(world, relay, &["/league"]);
        world.run_for(seconds(3));
        let [track, clip] = create_idle_tracks(world, publisher, "/league", 2)[..] else { unreachable!() };
        write_groups(world, publisher, track, 10);
        write_groups(world, publisher, clip, 5);
        world.update_publisher(publisher, |core, now| core.end_track(now, clip).unwrap());
        write_groups(world, publisher, track, 10);
        if has_reload {
            deny_prefixes(world, relay, &[]);
            world.run_for(millis(100));
            write_groups(world, publisher, track, 10);
        }

        for _ in 0..restart_count {
            world.restart_node(relay);
            write_groups(world, publisher, track, 20);
        }
        request_interest(world, subscriber, &["/"]);

        // A publisher learns of a lift by a restart only when it reconnects.
        let max_first_group = if !has_reload && denying_index == 0 { 24 } else { 20 };
        let (groups, end) = (list_groups(world), 20 + 10 * u64::from(has_reload) + 20 * restart_count);
        assert!(
            (19..=max_first_group).contains(&groups[0]) && groups == Vec::from_iter(groups[0]..end),
            "relay {denying_index} of {relay_count}, `has_reload` {has_reload}, {restart_count} restarts: {groups:?}"
        );
    }
}

#[test]
fn restarts_long_after_a_lift_lose_nothing() {
    for (denying_index, has_reload) in crate::grid::iproduct!([0, 1], [false, true]) {
        let world = &mut World::new(1);
        let relays: [NodeId; 2] = add_chain(world, LinkConfig::default());
        let publisher = world.add_publisher("publisher", &relays[..1]);
        let subscriber = world.add_subscriber("subscriber", &relays[1..]);
        deny_prefixes(world, relays[denying_index], &["/league"]);
        world.run_for(seconds(3));
        let track = create_idle_tracks(world, publisher, "/league", 1)[0];
        write_groups(world, publisher, track, 20);
        match has_reload {
            true => deny_prefixes(world, relays[denying_index], &[]),
            false => world.restart_node(relays[denying_index]),
        }
        write_groups(world, publisher, track, 30);
        request_interest(world, subscriber, &["/"]);
        world.run_for(millis(500));

        for relay in [relays, relays].concat() {
            world.crash_node(relay);
            write_groups(world, publisher, track, 30);
            world.restart_node(relay);
            write_groups(world, publisher, track, 50);
        }

        assert_eq!(
            list_groups(world),
            Vec::from_iter(49..370),
            "relay {denying_index}, `has_reload` {has_reload}"
        );
    }
}

#[test]
fn fetch_from_a_longer_cache_of_the_origin_gets_no_group_of_a_lifted_denial() {
    for has_restart in [false, true] {
        let world = &mut World::new(1);
        let mut config = RelayConfig::new("origin".parse().unwrap());
        config.timers.cache_duration = seconds(60);
        let (origin, edge) = (world.add_node(NodeConfig::Relay(config)), world.add_relay("edge"));
        world.add_link(edge, origin, LinkConfig::default());
        let (publisher, subscriber) =
            (world.add_publisher("publisher", &[origin]), world.add_subscriber("subscriber", &[edge]));
        deny_prefixes(world, edge, &["/league"]);
        world.run_for(seconds(3));
        let track = create_idle_tracks(world, publisher, "/league", 1)[0];
        write_groups(world, publisher, track, 50);
        deny_prefixes(world, edge, &[]);
        write_groups(world, publisher, track, 200);
        if has_restart {
            world.restart_node(edge);
        }
        request_interest(world, subscriber, &["/"]);
        write_groups(world, publisher, track, 30);

        let fetch_results = [20, 48, 51].map(|group| {
            let path = parse_path(&format_track_path("/league", 0));
            world.update_subscriber(subscriber, |core, now| {
                core.request_groups(now, path, track.epoch(), group..group + 1)
            });
            let observations = collect_observations(world, seconds(2));
            observations.iter().find_map(|(_, observation)| match observation {
                Observation::Subscriber(Event::Fetched { result, .. }) => Some(result.is_ok()),
                _ => None,
            })
        });
        assert_eq!(fetch_results, [false, false, true].map(Some), "`has_restart` is {has_restart}");
    }
}

// Bug 415 is open: no running process knows of the lift.
#[test]
#[should_panic(expected = "the rewind starts in the denied period")]
fn edge_that_restarts_with_its_only_neighbour_serves_nothing_of_the_denied_period() {
    let world = &mut World::new(1);
    let [origin, hub, edge] = add_chain(world, LinkConfig::default());
    let (publisher, subscriber) =
        (world.add_publisher("publisher", &[origin]), add_rewinding_subscriber(world, edge, seconds(10)));
    deny_prefixes(world, edge, &["/league"]);
    world.run_for(seconds(3));
    let track = create_idle_tracks(world, publisher, "/league", 1)[0];
    write_groups(world, publisher, track, 20);
    deny_prefixes(world, edge, &[]);
    write_groups(world, publisher, track, 10);

    [hub, edge].into_iter().for_each(|relay| world.restart_node(relay));
    write_groups(world, publisher, track, 30);
    request_interest(world, subscriber, &["/"]);

    assert!(list_groups(world)[0] >= 19, "the rewind starts in the denied period");
}

#[test]
fn previous_origin_of_a_crashed_publisher_serves_no_group_of_a_lifted_denial() {
    for (move_delay, joins_before_crash) in [(20, false), (150, false), (150, true)] {
        let world = &mut World::new(1);
        let edge = world.add_relay("edge");
        let origins = ["first", "second"].map(|id| {
            let timers = Timers::default().with_cache_duration(seconds(60));
            let origin = world
                .add_node(NodeConfig::Relay(RelayConfig { timers, ..RelayConfig::new(id.parse().unwrap()) }));
            world.add_link(edge, origin, LinkConfig::default());
            origin
        });
        let (publisher, subscriber) =
            (world.add_publisher("publisher", &origins), world.add_subscriber("subscriber", &[edge]));
        deny_prefixes(world, edge, &["/league"]);
        world.run_for(seconds(3));
        let track = create_idle_tracks(world, publisher, "/league", 1)[0];
        write_groups(world, publisher, track, 30);
        deny_prefixes(world, edge, &[]);
        write_groups(world, publisher, track, move_delay);
        crate::fixtures::Break::Reset.inject(world, [publisher, origins[0]]);
        write_groups(world, publisher, track, 20);
        request_interest(world, subscriber, if joins_before_crash { &["/"] } else { &[] });
        write_groups(world, publisher, track, 10);
        world.crash_node(publisher);
        world.run_for(millis(100));
        request_interest(world, subscriber, &["/"]);
        world.run_for(seconds(2));

        let fetch_results = [20, 50 + move_delay as u64].map(|group| {
            let path = parse_path(&format_track_path("/league", 0));
            world.update_subscriber(subscriber, |core, now| {
                core.request_groups(now, path, track.epoch(), group..group + 1)
            });
            collect_observations(world, seconds(1)).iter().find_map(|(_, observation)| match observation {
                Observation::Subscriber(Event::Fetched { result, .. }) => Some(result.is_ok()),
                _ => None,
            })
        });
        assert_eq!(
            fetch_results,
            [false, true].map(Some),
            "`move_delay` {move_delay}, `joins_before_crash` {joins_before_crash}"
        );
    }
}
