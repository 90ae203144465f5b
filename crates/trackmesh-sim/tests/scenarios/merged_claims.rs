//! Claims that become narrower while subscribers read their tracks (R5, R6).

use trackmesh_proto::wire::{Announce, Message, SessionMessage, TrackMessage};
use trackmesh_proto::{Alias, EditId, Epoch, Event, OriginId, PeerKind};

use crate::common::*;
use crate::grid::*;

#[test]
fn end_of_one_match_keeps_the_nested_claims_of_all_others() {
    let world = &mut World::new(1);
    let [origin, edge] = add_chain(world, LinkConfig::default());
    let publisher = world.add_publisher("publisher", &[origin]);
    let subscriber = world.add_subscriber("subscriber", &[edge]);
    let tracks = world.update_publisher(publisher, |core, now| {
        let paths = iproduct!(0..1_100, ["score", "cam-1/video/720p"])
            .map(|(index, name)| parse_path(&format!("/league/match-{index:04}/{name}")));
        Vec::from_iter(paths.map(|path| core.create_track(now, path).unwrap()))
    });
    world.run_for(seconds(3));
    for ended_tracks in [&tracks[..2], &tracks[2_198..]] {
        world.update_publisher(publisher, |core, now| {
            ended_tracks.iter().for_each(|track| core.end_track(now, *track).unwrap())
        });
        world.run_for(RELEASE_TIME);
    }
    request_interest(world, subscriber, &["/league/match-1000"]);
    world.run_for(seconds(1));
    assert_eq!(get_session(world, edge, subscriber).outbound.route_count, 2);
}

/// Encodes the path of the origin 1, and its claim list with `base` that has only `/{name}`.
fn encode_claim(base: u8, name: u8) -> Vec<u8> {
    let origin = 1_u64.to_le_bytes();
    let path = [&[0, 2, 0, 0, 1, 12][..], &origin, &[0; 4]].concat();
    let claims = [&[4, 19][..], &origin, b"\x03raw", &[base, 0, 1, 3, 2, b'/', name]].concat();
    encode_message(Message::Session(SessionMessage::Routing(&[path, claims].concat())))
}

#[test]
fn subscriber_is_told_if_the_claim_of_a_live_track_is_dropped() {
    let world = &mut World::new(1);
    let edge = world.add_relay("edge");
    let subscriber = world.add_subscriber("subscriber", &[edge]);
    request_interest(world, subscriber, &["/a"]);
    world.run_for(seconds(3));
    let origin = add_raw_peer(world, edge, [encode_hello(PeerKind::Relay), encode_claim(0, b'a')].concat());
    let encode_marker = |edit_id| encode_data(TrackMessage::Marker { edit_id: EditId(edit_id) });
    let announce = Announce::new(OriginId(1).into(), Alias(0), parse_path("/a"), Epoch(1));
    let announce = encode_data(TrackMessage::Announce(announce));
    world.run_for(millis(100));
    for output in [encode_marker(1), announce, encode_claim(1, b'b'), encode_marker(2)] {
        world.update_raw_peer(origin, |peer, _| peer.output = output);
        world.run_for(millis(100));
    }
    let outbound = get_session(world, edge, subscriber).outbound;
    assert_eq!((outbound.route_change_count, outbound.route_count), (2, 0));
    let observations = collect_observations(world, seconds(15));
    let is_notice =
        |event: &Event| matches!(event, Event::TrackInterrupted { .. } | Event::TrackSkipped { .. });
    assert_eq!(count_events(&observations, subscriber, is_notice), 1);
}
