//! One client that stays within its quotas must not degrade the service of others.

use std::cell::Cell;

use trackmesh_proto::wire::*;
use trackmesh_proto::*;

use crate::common::*;

pub fn encode_session(message: SessionMessage<'_>) -> Vec<u8> {
    encode_message(Message::Session(message))
}

/// Sends `ACK`, and then `bytes`.
pub fn send_raw(world: &mut World, peer: NodeId, bytes: &[u8]) {
    world.update_raw_peer(peer, |peer, _| {
        peer.output.extend(encode_session(SessionMessage::Ack { bytes_read: peer.input.len() as u64 }));
        peer.output.extend(bytes);
    });
}

/// Returns the frames that a viewer gets while each of `session_count` peers sends `seek_count` `SEEK`s in 40 ms.
fn count_frames_beside_seeks(session_count: usize, seek_count: usize) -> usize {
    let world = &mut World::new(1);
    let [origin, edge] =
        add_chain(world, LinkConfig { bytes_per_second: Some(500_000), ..LinkConfig::default() });
    let publisher = world.add_publisher("publisher", &[origin]);
    let tracks = create_idle_tracks(world, publisher, "/league", 3_000);
    let viewer = world.add_subscriber("viewer", &[edge]);
    request_interest(world, viewer, &[&format_track_path("/league", 0)]);
    world.run_for(seconds(3));
    let request = [encode_hello(PeerKind::Subscriber), encode_edit(1, &[], &["/league"])].concat();
    let peers = Vec::from_iter((0..session_count).map(|_| add_raw_peer(world, edge, request.clone())));
    let body = QueryBody::Seek {
        path: parse_path(&format_track_path("/league", 1)),
        epoch: tracks[1].epoch(),
        target: SeekTarget::Group(0),
    };
    let seek = encode_session(Query::new(1, Scope::ANY, body).into());
    let mut frame_count = 0;
    for index in 0..750 {
        for peer in &peers {
            send_raw(world, *peer, &seek.repeat(if index > 75 { seek_count } else { 0 }));
        }
        world
            .update_publisher(publisher, |core, now| {
                core.write_frame(now, tracks[0], index % 25 == 0, &[0; 4_000])
            })
            .unwrap();
        frame_count += count_events(&collect_observations(world, millis(40)), viewer, |event| {
            matches!(event, Event::Frame(_))
        });
    }

    // Another client's `SEEK` does not wait behind them.
    let config = ClientConfig { name: "rewinder".into(), rewind: seconds(2), ..ClientConfig::default() };
    let rewinder = world.add_node(NodeConfig::Subscriber(config));
    world.add_link(rewinder, edge, LinkConfig::default());
    request_interest(world, rewinder, &[&format_track_path("/league", 0)]);
    for _ in 0..25 {
        peers.iter().for_each(|peer| send_raw(world, *peer, &seek.repeat(seek_count)));
        world.run_for(millis(40));
    }
    let observations = collect_observations(world, millis(1));
    assert_eq!(count_events(&observations, rewinder, |event| matches!(event, Event::TrackStarted { .. })), 1);
    frame_count
}

#[test]
fn seeks_of_one_client_do_not_starve_a_viewer() {
    let counts = [0, 400].map(|seek_count| count_frames_beside_seeks(1, seek_count));
    assert!(counts[1] + 25 >= counts[0], "{counts:?}");
}

#[test]
fn seeks_of_many_sessions_do_not_starve_a_viewer() {
    let counts = [0, 50].map(|seek_count| count_frames_beside_seeks(20, seek_count));
    assert!(counts[1] + 25 >= counts[0], "{counts:?}");
}

#[test]
fn flood_of_flushes_is_coalesced_and_the_last_is_confirmed() {
    let world = &mut World::new(1);
    let [origin, edge] = add_chain(world, LinkConfig::default());
    let viewer = world.add_subscriber("viewer", &[edge]);
    request_interest(world, viewer, &["/"]);
    let peer = add_raw_peer(world, origin, encode_hello(PeerKind::Publisher));
    for flush_id in 1..=5_000 {
        send_raw(world, peer, &encode_session(SessionMessage::Flush { flush_id }));
        world.run_for(millis(1));
    }
    world.run_for(millis(100));
    assert_at_most("flushes in 5 s", world.sum_relay_counter("flushes_confirmed"), 501);
    let confirmation = encode_session(SessionMessage::Confirm { flush_id: 5_000, is_complete: true });
    assert!(world.get_raw_peer(peer).input.windows(confirmation.len()).any(|bytes| bytes == confirmation));
}

#[test]
fn subscriber_rewinds_each_of_many_tracks() {
    const TRACK_COUNT: usize = 10_000;
    let world = &mut World::new(1);
    let [origin, edge] =
        add_chain(world, LinkConfig { bytes_per_second: Some(2_000_000), ..LinkConfig::default() });
    let publisher = world.add_publisher("publisher", &[origin]);
    let tracks = create_idle_tracks(world, publisher, "/league", TRACK_COUNT);
    world.run_for(seconds(3));
    for _ in 0..2 {
        world.update_publisher(publisher, |core, now| {
            for track in &tracks {
                core.write_frame(now, *track, true, b"frame").unwrap();
            }
        });
        world.run_for(seconds(1));
    }
    let viewer = world.add_node(NodeConfig::Subscriber(ClientConfig {
        name: "viewer".into(),
        rewind: seconds(4),
        ..ClientConfig::default()
    }));
    world.add_link(viewer, edge, LinkConfig::default());
    request_interest(world, viewer, &["/league"]);
    let observations = collect_observations(world, seconds(4));
    assert_eq!(
        count_events(&observations, viewer, |event| matches!(event, Event::Frame(_))),
        2 * TRACK_COUNT
    );
}

fn publish_paths(world: &mut World, relay: NodeId, paths: impl IntoIterator<Item = String>) {
    let publisher = world.add_publisher("publisher", &[relay]);
    for path in paths {
        world.update_publisher(publisher, |core, now| core.create_track(now, parse_path(&path))).unwrap();
    }
}

/// Links `relay` with 5 origins that claim `/league/match`.
fn add_overlapping_origins(world: &mut World, relay: NodeId) {
    for index in 0..5 {
        let origin = world.add_relay(&format!("origin-{index}"));
        world.add_link(origin, relay, LinkConfig::default());
        publish_paths(world, origin, [format!("/league/match/score-{index}")]);
    }
}

fn publish_claims(world: &mut World, relay: NodeId, claim_count: usize) {
    publish_paths(world, relay, (0..claim_count).map(|index| format!("/league/match/fan-{index}/cam/720p")));
}

#[test]
fn claims_of_one_publisher_do_not_exclude_a_viewer() {
    for is_publisher_first in [false, true] {
        let world = &mut World::new(1);
        let limits = Limits::default().with_max_relay_entries(400).with_max_client_routes(100);
        let relay = add_limited_relay(world, "relay", limits);
        let viewer = world.add_subscriber("viewer", &[relay]);
        request_interest(world, viewer, &["/league/match/score-0"]);
        let mut observations = Vec::new();
        for adds_publisher in [is_publisher_first, !is_publisher_first] {
            match adds_publisher {
                true => publish_claims(world, relay, 90),
                false => add_overlapping_origins(world, relay),
            }
            observations.extend(collect_observations(world, seconds(3)));
        }
        request_interest(world, viewer, &["/league/match/score-0", "/league/match/score-1"]);
        observations.extend(collect_observations(world, seconds(3)));
        assert_eq!(list_closed_clients(world, &observations), [], "is_publisher_first: {is_publisher_first}");
    }
}

#[test]
fn relay_with_a_full_demand_does_not_poll_every_millisecond() {
    let step_counts = [1, 16].map(|claim_count| {
        let world = &mut World::new(1);
        let relay = add_limited_relay(world, "relay", Limits::default().with_max_relay_entries(40));
        add_overlapping_origins(world, relay);
        world.run_for(seconds(3));
        publish_claims(world, relay, claim_count);
        world.run_for(seconds(3));
        let deadline = world.now() + seconds(10);
        std::iter::from_fn(|| world.run_step(deadline).then_some(())).count()
    });
    assert_at_most("steps in 10 idle seconds", step_counts[1], step_counts[0] + 500);
}

#[test]
fn flush_of_many_tracks_is_sliced() {
    const TRACK_COUNT: usize = 100_000;
    /// The largest work budget of one call, in track visits.
    const MAX_SLICE_LENGTH: usize = 6_144;
    thread_local!(static CALL_COUNT: Cell<usize> = const { Cell::new(0) });
    let count_calls = |track_count, flushes| {
        let world = &mut World::new(1);
        let [origin, _] = add_chain(world, LinkConfig::default());
        let publisher = world.add_publisher("publisher", &[origin]);
        let tracks = create_idle_tracks(world, publisher, "/league", track_count);
        world.run_for(millis(5_500));
        // A new claim delays the check of the cursors, so only the scan of the tracks adds calls.
        create_idle_tracks(world, publisher, "/cup", 1);
        world.run_for(millis(50));
        world.update_publisher(publisher, |core, now| {
            core.write_frame(now, tracks[0], true, b"frame").unwrap();
            if flushes {
                core.request_flush(now);
            }
        });
        world.set_call_meter(|call| {
            call();
            CALL_COUNT.set(CALL_COUNT.get() + 1);
            0
        });
        CALL_COUNT.set(0);
        world.run_for(millis(100));
        let call_count = CALL_COUNT.get();
        assert!(!world.update_publisher(publisher, |core, _| core.is_flushed()));
        world.run_for(seconds(3));
        assert_eq!(world.sum_relay_counter("flushes_confirmed"), u64::from(flushes));
        world.run_for(seconds(7));
        assert_eq!(world.update_publisher(publisher, |core, _| core.is_flushed()), flushes);
        call_count
    };
    let call_counts = [1, TRACK_COUNT]
        .map(|track_count| count_calls(track_count, true).saturating_sub(count_calls(track_count, false)));
    assert!(call_counts[1] >= call_counts[0] + TRACK_COUNT / MAX_SLICE_LENGTH, "{call_counts:?}");
}

#[test]
fn tombstone_of_one_publisher_does_not_suppress_that_of_another_path() {
    let world = &mut World::new(1);
    let origin = world.add_relay("origin");
    for path in ["/cup/clip", "/league/clip", "/league/clip"] {
        let tombstone = Tombstone {
            path: parse_path(path),
            epoch: Epoch(5),
            group_count: 1,
            end_age: seconds(0),
            is_ended: true,
        };
        let body =
            QueryBody::Tombstones { entries: vec![tombstone], next_cursor: 0, complete_age: seconds(0) };
        let page = encode_session(Query::new(0, Scope::ANY, body).into());
        add_raw_peer(world, origin, [encode_hello(PeerKind::Publisher), page].concat());
        world.run_for(millis(100));
    }
    assert_eq!(world.get_metrics(origin).gauges["tombstones"], 2);
}
