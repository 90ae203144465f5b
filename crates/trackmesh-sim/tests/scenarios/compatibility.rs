//! Sessions with peers of release 0.1.0, as in a rolling upgrade.

use trackmesh_proto::PeerKind;
use trackmesh_proto::wire::{Hello, Message, PlaneMessage, SessionMessage};

use crate::common::*;

/// Lists the route changes that a subscriber gets, up to 1.5 s after the publisher's crash.
fn list_route_changes(accepts_abandoned: bool) -> Vec<&'static str> {
    let mut world = World::new(1);
    let [origin, edge] = add_chain(&mut world, LinkConfig::default());
    let publisher = world.add_publisher("publisher", &[origin]);
    create_idle_tracks(&mut world, publisher, "/league", 1);
    world.run_for(seconds(2));
    let hello = Hello { accepts_abandoned, ..Hello::new(PeerKind::Subscriber, "raw") };
    let hello = encode_message(Message::Session(SessionMessage::Hello(hello.into())));
    let subscriber = add_raw_peer(&mut world, edge, [hello, encode_edit(1, &[], &["/"])].concat());
    world.run_for(millis(100));

    world.crash_node(publisher);
    world.run_for(millis(1_500));

    let mut input = &world.get_raw_peer(subscriber).input[..];
    let changes =
        std::iter::from_fn(|| world::take_message(&mut input)).filter_map(|message| match message {
            Message::Plane(_, PlaneMessage::Announce(announce)) if announce.is_abandoned => Some("abandoned"),
            Message::Plane(_, PlaneMessage::Announce(_)) => Some("live"),
            Message::Plane(_, PlaneMessage::Withdraw { .. }) => Some("withdrawn"),
            _ => None,
        });
    changes.collect()
}

#[test]
fn abandoned_route_is_withdrawn_from_a_peer_that_cannot_decode_the_flag() {
    assert_eq!(list_route_changes(true), ["live", "abandoned"]);
    assert_eq!(list_route_changes(false), ["live", "withdrawn"]);
}
