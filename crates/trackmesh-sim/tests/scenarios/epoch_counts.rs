//! Cost is near linear in the epochs of a path, and independent of the aliases that a publisher picks.

use std::hash::BuildHasher;

use trackmesh_proto::wire::{Announce, TrackMessage};
use trackmesh_proto::*;

use crate::common::*;

struct Mesh {
    world: World,
    subscriber: NodeId,
    watcher: NodeId,
    tracks: Vec<(NodeId, TrackHandle)>,
}

/// Starts `epoch_count` idle epochs of each path at each origin, 1 ms apart. If `is_concurrent`, each has its own
/// source, so that all run. Otherwise each ends the previous one.
fn start_epochs(origin_count: usize, path_count: usize, epoch_count: usize, is_concurrent: bool) -> Mesh {
    let mut world = World::new(1);
    let edge = world.add_relay("edge");
    let publishers = Vec::from_iter((0..origin_count).map(|index| {
        let origin = world.add_relay(&format!("origin-{index}"));
        world.add_link(edge, origin, LinkConfig::default());
        // Each origin also caches the epochs of the others.
        let subscriber = world.add_subscriber("local", &[origin]);
        request_interest(&mut world, subscriber, &["/"]);
        world.add_publisher("publisher", &[origin])
    }));
    let (subscriber, watcher) =
        (world.add_subscriber("subscriber", &[edge]), world.add_watcher("watcher", &[edge]));
    request_interest(&mut world, subscriber, &["/"]);
    world.update_watcher(watcher, |core, now| core.set_interest(now, PrefixSet::all()));
    collect_observations(&mut world, seconds(2));
    let mut tracks = Vec::new();
    for _ in 0..epoch_count {
        for publisher in &publishers {
            let handles = world.update_publisher(*publisher, |core, now| {
                let source = is_concurrent.then(|| core.create_source(now, DEFAULT_PRIORITY));
                let options = TrackOptions::default().with_source(source);
                let paths = (0..path_count).map(|index| parse_path(&format_track_path("/league", index)));
                Vec::from_iter(paths.map(|path| core.create_track_with(now, path, options).unwrap()))
            });
            tracks.extend(handles.into_iter().map(|track| (*publisher, track)));
        }
        world.run_for(millis(1));
    }
    Mesh { world, subscriber, watcher, tracks }
}

/// A scan of a path collects its epochs, so the allocated bytes count the visits.
fn count_bytes_per_epoch(
    origin_count: usize,
    path_count: usize,
    epoch_count: usize,
    is_concurrent: bool,
) -> u64 {
    let allocations = allocation_counter::measure(|| {
        let Mesh { mut world, watcher, tracks, .. } =
            start_epochs(origin_count, path_count, epoch_count, is_concurrent);
        let ended_count = if is_concurrent { 0 } else { epoch_count - 1 };
        for chunk in tracks.chunks(origin_count * path_count).skip(ended_count) {
            for (publisher, track) in chunk {
                world.update_publisher(*publisher, |core, now| core.end_track(now, *track)).unwrap();
            }
            world.run_for(millis(1));
        }
        let observations = collect_observations(&mut world, seconds(35));
        assert_eq!(observations.iter().find_map(|(_, observation)| get_close_code(observation)), None);
        // A path can leave the listing between the end of one epoch and the start of the next.
        let max_listing_count = path_count * if is_concurrent { 1 } else { epoch_count };
        let event_count = observations.iter().filter(|(node, _)| *node == watcher).count();
        assert_eq!(event_count % 2, 0, "a path is still listed");
        assert!(
            (path_count..=max_listing_count).contains(&(event_count / 2)),
            "{event_count} listing events"
        );
        assert!(
            world.iter_nodes().all(|node| node == watcher || world.get_metrics(node).gauges["tracks"] == 0)
        );
    });
    allocations.bytes_total / (origin_count * path_count * epoch_count) as u64
}

#[test]
fn allocations_are_linear_in_the_epochs_of_a_path() {
    let cases = [
        (1, 1, 200, true),
        (1, 1, 200, false),
        (1, 1, 1_024, false),
        (4, 1, 1_024, false),
        (1, 100, 200, false),
    ];
    for (origin_count, path_count, epoch_count, is_concurrent) in cases {
        let [few, many] = [16, epoch_count]
            .map(|count| count_bytes_per_epoch(origin_count, path_count, count, is_concurrent));
        assert_at_most("allocated bytes per epoch", many, few * 3 / 2);
    }
}

#[test]
fn settled_epochs_need_no_timer() {
    let [one, many] = [1, 200].map(|epoch_count| {
        let Mesh { mut world, subscriber, .. } = start_epochs(1, 1, epoch_count, true);
        world.run_for(seconds(6));
        let mut deadlines = std::collections::BTreeSet::new();
        for _ in 0..2_000 {
            deadlines.insert(world.get_subscriber(subscriber).poll_timeout());
            world.run_for(millis(1));
        }
        deadlines.len()
    });
    assert_at_most("wake-ups in 2 s", many, one + 1);
}

#[test]
fn newest_epoch_of_the_active_source_is_selected_among_silent_ones() {
    let Mesh { mut world, subscriber, tracks, .. } = start_epochs(3, 1, 67, true);
    collect_observations(&mut world, seconds(6));
    for (publisher, track) in [tracks[199], tracks[198], tracks[200]] {
        for _ in 0..30 {
            world.update_publisher(publisher, |core, now| core.write_frame(now, track, true, &[0])).unwrap();
            world.run_for(millis(100));
        }
        let started =
            std::iter::from_fn(|| world.poll_observation()).filter_map(|observation| match observation {
                (node, Observation::Subscriber(Event::TrackStarted { epoch, .. })) if node == subscriber => {
                    Some(epoch)
                }
                _ => None,
            });
        assert_eq!(Vec::from_iter(started), [track.epoch()]);
    }
}

#[test]
fn aliases_that_collide_under_an_unseeded_hash_are_served() {
    const TRACK_COUNT: u64 = 100_000;
    // FxHash multiplies and rotates, so its inverse yields aliases whose hashes share their low 32 bits.
    let compute_hash = |alias| rustc_hash::FxBuildHasher.hash_one(Alias(alias));
    let factor = compute_hash(1).rotate_right(26);
    let inverse = (0..6)
        .fold(factor, |inverse, _| inverse.wrapping_mul(2u64.wrapping_sub(factor.wrapping_mul(inverse))));
    let aliases = (0u64..).map(|index| (index << 32).rotate_right(26).wrapping_mul(inverse));
    let mut output = encode_data(TrackMessage::Marker { edit_id: EditId(1) });
    for alias in aliases.filter(|alias| *alias < limits::MAX_SEQ).take(TRACK_COUNT as usize) {
        assert_eq!(compute_hash(alias) as u32, 0);
        let announce =
            Announce::new(Scope::ANY, Alias(alias), parse_path(&format!("/a/b/{alias}")), Epoch(0));
        output.extend(encode_data(TrackMessage::Announce(announce)));
    }
    let world = &mut World::new(1);
    world.enable_profiling();
    let relay = world.add_relay("relay");
    let publisher = add_raw_peer(world, relay, encode_hello(PeerKind::Publisher));
    world.run_for(millis(100));
    world.update_raw_peer(publisher, |peer, _| peer.output = output);
    world.run_for(seconds(1));
    println!("CPU time of the relay: {:?}", world.get_run_time(relay));
    assert_eq!(world.get_metrics(relay).gauges["inbound_routes"], TRACK_COUNT);
}
