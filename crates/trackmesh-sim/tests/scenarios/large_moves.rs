//! Changes of upstream on links whose routes are mostly idle (E7, R8, R9).

use trackmesh_proto::{Event, ListingEvent, TrackHandle};

use crate::common::*;
use crate::grid::*;

/// Writes 25 frames of `frame_bytes` a second to each of `tracks`. Returns the frames that arrive in each second.
fn run_cameras(
    world: &mut World,
    [publisher, viewer]: [NodeId; 2],
    tracks: &[TrackHandle],
    frame_bytes: usize,
    duration_s: usize,
) -> Vec<usize> {
    let mut frame_counts = vec![0; duration_s];
    for (second, index) in iproduct!(0..duration_s, 0..25) {
        world.update_publisher(publisher, |core, now| {
            for track in tracks {
                core.write_frame(now, *track, index == 0, &vec![0; frame_bytes]).unwrap();
            }
        });
        let observations = collect_observations(world, millis(40));
        frame_counts[second] += count_events(&observations, viewer, |event| matches!(event, Event::Frame(_)));
    }
    frame_counts
}

#[test]
fn relay_leaves_a_full_link_whichever_of_its_routes_have_the_load() {
    run_cases(iproduct!([2_100, 30_000], 0..3), |Simulation { world, .. }, &(track_count, offset)| {
        let [origin, primary, _, edge] = add_diamond(world);
        let clients @ [publisher, viewer] =
            [world.add_publisher("publisher", &[origin]), world.add_subscriber("viewer", &[edge])];
        let tracks = create_idle_tracks(world, publisher, "/league", track_count);
        request_interest(world, viewer, &["/league"]);
        world.run_for(seconds(5));
        world.update_link(primary, edge, |link| link.bytes_per_second = Some(125_000));
        let frame_count: usize =
            run_cameras(world, clients, &tracks[offset..=offset], 14_400, 15).into_iter().sum();
        check_at_most("undelivered frames", 25 * 15 - frame_count, 5)
    });
}

/// Returns a diamond whose edge needs several seconds for a listing of the returned tracks, and their publisher.
fn start_slow_diamond(world: &mut World) -> ([NodeId; 4], NodeId, Vec<TrackHandle>) {
    let relays @ [origin, primary, backup, edge] = add_diamond(world);
    for hub in [primary, backup] {
        world.update_link(hub, edge, |link| link.bytes_per_second = Some(125_000));
    }
    let publisher = world.add_publisher("publisher", &[origin]);
    let tracks = create_idle_tracks(world, publisher, "/league", 10_000);
    world.update_publisher(publisher, |core, now| {
        tracks.iter().for_each(|track| core.write_frame(now, *track, true, &[0]).unwrap())
    });
    (relays, publisher, tracks)
}

fn raise_link_cost(world: &mut World, relay: NodeId, peer: NodeId) {
    let session = world.list_session_ids(relay, peer)[0];
    world.update_relay(relay, |core, now| core.set_link_cost(now, session, Some(1_000)));
}

#[test]
fn planned_move_keeps_a_running_track_until_the_new_path_has_listed_it() {
    let world = &mut World::new(1);
    let ([_, primary, backup, edge], publisher, tracks) = start_slow_diamond(world);
    let [viewer, recorder] = ["viewer", "recorder"].map(|name| world.add_subscriber(name, &[edge]));
    world.run_for(seconds(5));
    request_interest(world, viewer, &[&format_track_path("/league", 9_999)]);
    request_interest(world, recorder, &["/league"]);
    run_cameras(world, [publisher, viewer], &tracks[9_999..], 200, 20);
    raise_link_cost(world, edge, primary);
    let frame_counts = run_cameras(world, [publisher, viewer], &tracks[9_999..], 200, 25);
    assert!(frame_counts.iter().all(|count| *count >= 20), "`frame_counts` is {frame_counts:?}");
    assert_eq!([primary, backup].map(|hub| get_session(world, edge, hub).inbound.route_count), [0, 10_000]);
}

#[test]
fn watcher_keeps_live_tracks_while_a_slow_listing_advances() {
    run_cases(
        iproduct!([false, true], [false, true]),
        |Simulation { world, .. }, &(has_crash, has_recorder)| {
            let ([_, primary, _, edge], ..) = start_slow_diamond(world);
            let (watcher, recorder) =
                (world.add_watcher("watcher", &[edge]), world.add_subscriber("recorder", &[edge]));
            world.run_for(seconds(5));
            world.update_watcher(watcher, |core, now| core.set_interest(now, parse_prefixes(&["/league"])));
            request_interest(world, recorder, if has_recorder { &["/league"] } else { &[] });
            world.run_for(seconds(30));
            if has_crash {
                world.crash_node(primary);
            } else {
                raise_link_cost(world, edge, primary);
            }
            let observations = collect_observations(world, seconds(30));
            let removals = observations.iter().filter(|(_, observation)| {
                matches!(observation, Observation::Watcher(ListingEvent::Removed { .. }))
            });
            check_at_most("removed tracks", removals.count(), 0)
        },
    );
}

const SPARSE_ORIGIN_COUNT: usize = 40;
const SPARSE_TRACK_COUNT: usize = 200;

/// A diamond with an origin for each of many prefixes. A recorder takes all, and each track has had one frame.
struct SparseMesh {
    primary: NodeId,
    backup: NodeId,
    edge: NodeId,
    recorder: NodeId,
    publishers: Vec<(NodeId, Vec<TrackHandle>)>,
}

impl SparseMesh {
    fn start(world: &mut World) -> Self {
        let [_, primary, backup, edge] = add_diamond(world);
        let add_origin = |index| {
            let origin = world.add_relay(&format!("origin-{index}"));
            [primary, backup].iter().for_each(|hub| world.add_link(origin, *hub, LinkConfig::default()));
            let publisher = world.add_publisher(&format!("publisher-{index}"), &[origin]);
            (publisher, create_idle_tracks(world, publisher, &format!("/league-{index}"), SPARSE_TRACK_COUNT))
        };
        let publishers = Vec::from_iter((0..SPARSE_ORIGIN_COUNT).map(add_origin));
        let recorder = world.add_subscriber("recorder", &[edge]);
        request_interest(world, recorder, &["/"]);
        world.run_for(seconds(5));
        let mesh = Self { primary, backup, edge, recorder, publishers };
        mesh.write_frames(world);
        collect_observations(world, seconds(5));
        mesh
    }

    fn write_frames(&self, world: &mut World) {
        for (publisher, tracks) in &self.publishers {
            world.update_publisher(*publisher, |core, now| {
                tracks.iter().for_each(|track| core.write_frame(now, *track, true, &[0]).unwrap())
            });
        }
    }

    fn count_moved_routes(&self, world: &World) -> usize {
        get_session(world, self.edge, self.backup).inbound.route_count as usize
    }
}

#[test]
fn failover_of_sparse_tracks_is_spread_and_loses_nothing() {
    let world = &mut World::new(1);
    let mesh = SparseMesh::start(world);
    world.crash_node(mesh.primary);
    mesh.write_frames(world);
    let (mut observations, mut route_counts) = (Vec::new(), vec![0]);
    for _ in 0..8 {
        observations.extend(collect_observations(world, millis(100)));
        route_counts.push(mesh.count_moved_routes(world));
    }
    let route_count = SPARSE_ORIGIN_COUNT * SPARSE_TRACK_COUNT;
    let is_spread = route_counts.windows(2).all(|pair| pair[1] - pair[0] <= route_count / 4);
    assert!(is_spread && route_counts[8] == route_count, "`route_counts` is {route_counts:?}");
    observations.extend(collect_observations(world, seconds(3)));
    let frame_count = count_events(&observations, mesh.recorder, |event| matches!(event, Event::Frame(_)));
    assert_eq!([frame_count, count_events(&observations, mesh.recorder, |_| true)], [route_count; 2]);
}

#[test]
fn running_track_and_join_do_not_wait_for_the_failover_of_sparse_tracks() {
    run_cases(iproduct!(0..4, [false, true]), |Simulation { world, .. }, &(index, is_join)| {
        let mesh = SparseMesh::start(world);
        let (viewer, (publisher, tracks)) =
            (world.add_subscriber("viewer", &[mesh.edge]), &mesh.publishers[index]);
        let path = format_track_path(&format!("/league-{index}"), 0);
        if !is_join {
            request_interest(world, viewer, &[&path]);
            run_cameras(world, [*publisher, viewer], &tracks[..1], 200, 3);
        }
        collect_observations(world, millis(100));
        world.crash_node(mesh.primary);
        collect_observations(world, millis(20));
        request_interest(world, viewer, &[&path]);
        world.update_publisher(*publisher, |core, now| core.write_frame(now, tracks[0], true, &[1]))?;
        let observations = collect_observations(world, millis(60));
        let is_new_frame = |event: &Event| matches!(event, Event::Frame(frame) if frame.payload[..] == [1]);
        ensure!(count_events(&observations, viewer, is_new_frame) == 1, "the frame has not arrived");
        check_at_most("moved routes", mesh.count_moved_routes(world), 2_000)
    });
}

#[test]
fn sparse_tracks_wait_for_a_late_upstream_until_their_routes_are_overdue() {
    let world = &mut World::new(1);
    let mesh = SparseMesh::start(world);
    let count_cursors = |world: &World| world.get_metrics(mesh.edge).counters["resume_cursors_sent"] as usize;
    world.update_link(mesh.edge, mesh.backup, |link| link.delay = millis(200));
    world.crash_node(mesh.primary);
    world.run_for(millis(1_400));
    assert_at_most("resume cursors", count_cursors(world), 3_000);
    world.run_for(millis(200));
    assert_eq!(count_cursors(world), SPARSE_ORIGIN_COUNT * SPARSE_TRACK_COUNT);
}

#[test]
fn sparse_tracks_wait_for_the_listing_of_a_running_track() {
    let world = &mut World::new(1);
    let mesh = SparseMesh::start(world);
    let (origin, link) = (world.add_relay("distant-origin"), LinkConfig::with_delay(millis(100)));
    [mesh.primary, mesh.backup].iter().for_each(|hub| world.add_link(origin, *hub, link));
    let publisher = world.add_publisher("distant-publisher", &[origin]);
    let tracks = create_idle_tracks(world, publisher, "/cup", 1);
    run_cameras(world, [publisher, mesh.recorder], &tracks, 200, 5);
    world.crash_node(mesh.primary);
    world.run_for(millis(190));
    assert_at_most("moved routes", mesh.count_moved_routes(world), 500);
    world.run_for(millis(710));
    assert_eq!(mesh.count_moved_routes(world), SPARSE_ORIGIN_COUNT * SPARSE_TRACK_COUNT + 1);
}

/// Each hub is up for less time than the last sparse tracks wait in the queue.
#[test]
fn sparse_tracks_lose_nothing_while_their_hubs_crash_in_turn() {
    const CRASH_COUNT: usize = 24;
    let world = &mut World::new(1);
    let mesh = SparseMesh::start(world);
    let hubs = [mesh.primary, mesh.backup];
    let mut observations = Vec::new();
    for index in 0..CRASH_COUNT {
        world.crash_node(hubs[index % 2]);
        if index % 8 == 0 {
            mesh.write_frames(world);
        }
        observations.extend(collect_observations(world, millis(10)));
        world.restart_node(hubs[index % 2]);
        observations.extend(collect_observations(world, millis(590)));
    }
    observations.extend(collect_observations(world, RECOVERY_TIME));
    let frame_count = count_events(&observations, mesh.recorder, |event| matches!(event, Event::Frame(_)));
    let gap_count = count_events(&observations, mesh.recorder, |event| matches!(event, Event::Gap(_)));
    assert_eq!([frame_count, gap_count], [CRASH_COUNT / 8 * SPARSE_ORIGIN_COUNT * SPARSE_TRACK_COUNT, 0]);
}

#[test]
fn second_failover_of_sparse_tracks_is_spread_too() {
    let world = &mut World::new(1);
    let mesh = SparseMesh::start(world);
    world.crash_node(mesh.primary);
    world.run_for(millis(10));
    world.restart_node(mesh.primary);
    world.run_for(millis(1_390));
    world.crash_node(mesh.backup);
    world.run_for(millis(200));
    let route_count = get_session(world, mesh.edge, mesh.primary).inbound.route_count as usize;
    assert!(
        (1..SPARSE_ORIGIN_COUNT * SPARSE_TRACK_COUNT / 2).contains(&route_count),
        "`route_count` is {route_count}"
    );
}
