//! One client's large tables neither disturb another client, nor make one call into a relay long.

use trackmesh_proto::{CloseCode, Event, Limits, ListingEvent, PeerKind};

use crate::common::*;

/// The work of a call is measured in heap operations. One for each entry of a test's table would exceed this.
const MAX_CALL_WORK: u64 = 6_000;

fn count_heap_operations(call: &mut dyn FnMut()) -> u64 {
    let allocations = allocation_counter::measure(call);
    (2 * allocations.count_total as i64 - allocations.count_current) as u64
}

#[track_caller]
fn assert_calls_are_short(world: &mut World) {
    for relay in Vec::from_iter(world.iter_relays()) {
        let name = format!("heap operations in one call into {}", world.get_name(relay));
        assert_at_most(&name, world.take_max_call_work(relay), MAX_CALL_WORK);
    }
}

/// Requests the prefixes `/league/match/cam-N` for each `N` of `indexes`, without the oracle.
fn request_cameras(world: &mut World, subscriber: NodeId, indexes: std::ops::Range<usize>) {
    let prefixes = indexes.map(|index| parse_path(&format!("/league/match/cam-{index}"))).collect();
    world.update_subscriber(subscriber, |core, now| core.set_interest(now, prefixes));
}

/// Three subscribers each request `prefix_count` prefixes below a match that `origin_count` origins claim.
/// A viewer on their relay watches one camera, while it edits and while a hub fails. Returns how many of
/// the three are refused.
fn run_prefix_flood(prefix_count: usize, origin_count: usize) -> usize {
    let world = &mut World::new(46);
    world.set_call_meter(count_heap_operations);
    let [edge, primary, backup] = ["edge", "primary", "backup"].map(|id| world.add_relay(id));
    let origins = Vec::from_iter((0..origin_count).map(|index| world.add_relay(&format!("origin-{index}"))));
    for (hub, cost) in [(primary, 10), (backup, 20)] {
        let link = LinkConfig { cost: Some(cost), ..LinkConfig::with_delay(millis(1)) };
        origins.iter().chain([&edge]).for_each(|relay| world.add_link(*relay, hub, link));
    }
    let tracks = Vec::from_iter(origins.iter().enumerate().map(|(index, origin)| {
        let (publisher, path) = (
            world.add_publisher("publisher", &[*origin]),
            parse_path(&format!("/league/match/cam-{index}/720p")),
        );
        (publisher, world.update_publisher(publisher, |core, now| core.create_track(now, path).unwrap()))
    }));
    let viewer = world.add_subscriber("viewer", &[edge]);
    let archives = ["a", "b", "c"].map(|name| world.add_subscriber(name, &[edge]));
    request_cameras(world, viewer, 0..1);
    collect_observations(world, seconds(5));
    let baseline = world.get_metrics(edge).gauges["inbound_prefixes"];

    let run_phase = |world: &mut World| {
        let mut observations = Vec::new();
        for _ in 0..20 {
            world.update_publisher(tracks[0].0, |core, now| {
                core.write_frame(now, tracks[0].1, true, b"frame").unwrap()
            });
            let start = observations.len();
            observations.extend(collect_observations(world, millis(500)));
            assert_eq!(
                count_events(&observations[start..], viewer, |event| matches!(event, Event::Frame(_))),
                1
            );
        }
        assert_eq!(
            count_events(&observations, viewer, |event| matches!(
                event,
                Event::Gap(_) | Event::TrackInterrupted { .. }
            )),
            0
        );
        assert_calls_are_short(world);
        observations
    };
    for (index, archive) in archives.into_iter().enumerate() {
        request_cameras(world, archive, index * prefix_count..(index + 1) * prefix_count);
    }
    let observations = run_phase(world);
    let refusals = list_closed_clients(world, &observations);
    assert!(
        refusals.iter().all(|(node, code)| archives.contains(node) && *code == CloseCode::TooManyPrefixes)
    );
    for archive in archives.into_iter().filter(|archive| refusals.iter().all(|(node, _)| node != archive)) {
        assert_eq!(
            count_events(&observations, archive, |event| matches!(event, Event::Synced { .. })),
            prefix_count
        );
    }
    let phases: [&dyn Fn(&mut World); 4] = [
        &|world| request_interest(world, viewer, &["/league/match"]),
        &|world| request_cameras(world, viewer, 0..1),
        &|world| world.crash_node(primary),
        &|world| archives.into_iter().for_each(|archive| world.crash_node(archive)),
    ];
    for start_phase in phases {
        start_phase(world);
        let observations = run_phase(world);
        assert_eq!(list_closed_clients(world, &observations), []);
        mesh::check_agreement(world).unwrap();
    }
    assert_eq!(world.get_metrics(edge).gauges["inbound_prefixes"], baseline);
    refusals.len()
}

#[test]
fn prefix_flood_spares_another_viewer() {
    assert_eq!(run_prefix_flood(8_192, 3), 0);
}

#[test]
#[ignore = "4 million prefixes on each link take minutes and several GiB"]
fn prefix_flood_beyond_the_link_limit_spares_another_viewer() {
    assert_eq!(run_prefix_flood(Limits::default().max_client_prefixes, 24), 1);
}

/// Starts one subscriber after another, each with its count of prefixes. Returns the indexes of those
/// that are refused, after checking that the link is intact and the others are served.
fn list_refused_subscribers(max_relay_entries: usize, prefix_counts: &[usize]) -> Vec<usize> {
    let world = &mut World::new(47);
    let limits = Limits::default().with_max_relay_entries(max_relay_entries);
    let [origin, edge] = ["origin", "edge"].map(|id| add_limited_relay(world, id, limits.clone()));
    world.add_link(edge, origin, LinkConfig::default());
    let publisher = world.add_publisher("publisher", &[origin]);
    world.update_publisher(publisher, |core, now| {
        core.create_track(now, parse_path("/league/match/cam-0")).unwrap()
    });
    let (mut observations, mut subscribers, mut start) =
        (collect_observations(world, seconds(2)), Vec::new(), 0);
    for count in prefix_counts {
        subscribers.push(world.add_subscriber("subscriber", &[edge]));
        request_cameras(world, subscribers[subscribers.len() - 1], start..start + count);
        observations.extend(collect_observations(world, seconds(1)));
        start += count;
    }
    assert_eq!(world.get_metrics(origin).closes.values().sum::<u64>(), 0);
    let closes = list_closed_clients(world, &observations);
    let (refused, served): (Vec<_>, _) = (0..subscribers.len())
        .partition(|index| closes.contains(&(subscribers[*index], CloseCode::TooManyPrefixes)));
    for index in served {
        assert_eq!(
            count_events(&observations, subscribers[index], |event| matches!(event, Event::Synced { .. })),
            prefix_counts[index]
        );
    }
    refused
}

#[test]
fn client_that_does_not_fit_in_the_link_limit_is_refused() {
    assert_eq!(list_refused_subscribers(100, &[60, 50, 40, 1]), [1, 3]);
}

#[test]
fn clients_with_many_prefixes_do_not_exclude_one_with_few() {
    assert_eq!(list_refused_subscribers(1_000, &[693, 300, 1]), [0; 0]);
}

#[test]
fn edit_that_does_not_fit_closes_only_its_own_client() {
    assert_eq!(list_refused_subscribers(2_000, &[1_980, 40, 2]), [1]);
}

#[test]
fn new_origin_serves_a_viewer_ahead_of_a_prefix_flood() {
    let world = &mut World::new(1);
    let [origin, edge] = add_chain(world, LinkConfig::with_delay(millis(100)));
    let publisher = world.add_publisher("publisher", &[origin]);
    let [archive, viewer] = ["archive", "viewer"].map(|name| world.add_subscriber(name, &[edge]));
    request_cameras(world, archive, 0..60_000);
    request_interest(world, viewer, &["/league/match/studio"]);
    collect_observations(world, seconds(3));
    world.update_publisher(publisher, |core, now| {
        let track = core.create_track(now, parse_path("/league/match/studio")).unwrap();
        core.write_frame(now, track, true, b"frame").unwrap()
    });
    let observations = collect_observations(world, millis(500));
    assert_eq!(count_events(&observations, viewer, |event| matches!(event, Event::Frame(_))), 1);
}

#[test]
fn entries_that_await_removal_cause_no_refusal() {
    let world = &mut World::new(1);
    let limits = Limits::default().with_max_relay_entries(24_000);
    let [edge, near, far] = ["edge", "near", "far"].map(|id| add_limited_relay(world, id, limits.clone()));
    world.add_link(edge, near, LinkConfig::default());
    world.add_link(edge, far, LinkConfig::with_delay(millis(100)));
    let publish_camera = |world: &mut World, origin| {
        let publisher = world.add_publisher("publisher", &[origin]);
        world.update_publisher(publisher, |core, now| {
            core.create_track(now, parse_path("/league/match/cam-0")).unwrap()
        });
    };
    publish_camera(world, far);
    let [archive, viewer] = ["archive", "viewer"].map(|name| world.add_subscriber(name, &[edge]));
    request_cameras(world, archive, 0..20_000);
    request_cameras(world, viewer, 0..1);
    world.run_for(seconds(4));
    request_cameras(world, archive, 0..0);
    world.run_for(millis(50));
    publish_camera(world, near);
    world.run_for(seconds(3));

    let metrics = world.get_metrics(edge);
    assert_eq!((metrics.closes.values().sum::<u64>(), metrics.gauges["inbound_prefixes"]), (0, 4));
    // Each origin is asked for the viewer's prefix, and for the routes that the other origin watches.
    for session in [near, far].map(|origin| get_session(world, edge, origin)) {
        assert_eq!((session.inbound.interest.len(), session.watch_inbound.interest.len()), (1, 1));
    }
}

#[test]
fn watches_and_closes_at_a_large_origin_are_sliced() {
    const TRACK_COUNT: usize = 60_000;
    let world = &mut World::new(48);
    let [origin, edge] = add_chain(world, LinkConfig::default());
    collect_observations(world, seconds(2));
    let baseline = mesh::read_gauges(world, [origin, edge]);
    let (publisher, subscriber) =
        (world.add_publisher("publisher", &[origin]), world.add_subscriber("subscriber", &[edge]));
    let watchers = [origin, edge].map(|relay| world.add_watcher("watcher", &[relay]));
    world.set_call_meter(count_heap_operations);
    create_idle_tracks(world, publisher, "/league", TRACK_COUNT);
    request_interest(world, subscriber, &["/league"]);
    collect_observations(world, seconds(3));

    for watcher in watchers {
        for prefixes in [&["/league"][..], &[], &["/league"]] {
            world.update_watcher(watcher, |core, now| core.set_interest(now, parse_prefixes(prefixes)));
        }
        let observations = collect_observations(world, seconds(2));
        let events = Vec::from_iter(
            observations.iter().filter(|(node, _)| *node == watcher).map(|(_, observation)| observation),
        );
        assert_eq!(events.len(), TRACK_COUNT + 1);
        assert!(matches!(events[TRACK_COUNT], Observation::Watcher(ListingEvent::Synced { .. })));
        world.crash_node(watcher);
        collect_observations(world, seconds(1));
    }
    for node in [subscriber, publisher] {
        world.crash_node(node);
    }
    collect_observations(world, RELEASE_TIME);
    assert_calls_are_short(world);
    mesh::check_gauges(world, &baseline).unwrap();
}

#[test]
fn session_that_closes_inside_a_large_edit_leaves_no_interest() {
    let world = &mut World::new(49);
    let relay = world.add_relay("relay");
    let prefixes = Vec::from_iter((0..3_000).map(|index| format!("/a/{index}")));
    let prefixes = Vec::from_iter(prefixes.iter().map(String::as_str));
    let nested = [&prefixes[..], &["/a/0/nested"]].concat();
    let output =
        [encode_hello(PeerKind::Subscriber), encode_edit(1, &[], &["/a"]), encode_edit(2, &["/a"], &nested)];
    let origin = world.add_relay("origin");
    world.add_link(relay, origin, LinkConfig::default());
    let publisher = world.add_publisher("publisher", &[origin]);
    create_idle_tracks(world, publisher, "/a", 10);
    collect_observations(world, seconds(2));
    add_raw_peer(world, relay, output.concat());
    collect_observations(world, seconds(1));

    let metrics = world.get_metrics(relay);
    assert_eq!((metrics.closes["nested_prefix"], metrics.gauges["inbound_prefixes"]), (1, 0));
}
