//! Sessions with peers of release 0.1.0, as in a rolling upgrade.

use trackmesh_proto::limits::MAX_BATCH_BYTES;
use trackmesh_proto::wire::{GapRange, Hello, Message, PlaneMessage, Record, RecordKind, SessionMessage};
use trackmesh_proto::{
    ClientConfig, Endpoint, Event, GapReason, PeerKind, SessionOptions, SubscriberCore, Timestamp,
};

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

#[test]
fn refused_fetch_of_an_oversized_group_is_reported_and_not_repeated() {
    let now = Timestamp::ZERO;
    let mut subscriber = SubscriberCore::new(now, ClientConfig::default());
    let session = subscriber.open_session(now, SessionOptions::default());
    subscriber.set_interest(now, parse_prefixes(&["/"]));
    subscriber.poll_output(now, session, &mut Vec::new(), MAX_BATCH_BYTES);
    // Returns the events that `input` causes, and the number of fetches.
    let mut process_input = |input: Vec<u8>| {
        subscriber.handle_input(now, session, &input);
        subscriber.handle_timeout(now);
        let (events, mut batch) =
            (Vec::from_iter(std::iter::from_fn(|| subscriber.poll_event())), Vec::new());
        subscriber.poll_output(now, session, &mut batch, MAX_BATCH_BYTES);
        let mut output = &batch[..];
        let messages = std::iter::from_fn(|| world::take_message(&mut output));
        (
            events,
            messages.filter(|message| matches!(message, Message::Plane(_, PlaneMessage::Fetch(_)))).count(),
        )
    };
    let gap = GapRange { seqs: 0..5, first_group: 0, last_group: 0, reason: GapReason::GroupTooLarge };
    let encode_gap = |fetch_id| encode_data(PlaneMessage::Gap { fetch_id, alias: 0, gap: gap.clone() });
    let record = Record {
        alias: 0,
        kind: RecordKind::GroupStart { group: 1 },
        has_more_fragments: false,
        payload: b"",
    };
    process_input(encode_hello(PeerKind::Relay));
    process_input(encode_data(PlaneMessage::Marker { edit_id: 1 }));
    process_input(encode_announce(0));
    assert_eq!(process_input(encode_gap(0)).1, 1);

    let (events, fetch_count) =
        process_input([encode_gap(1), encode_message(Message::Record(record))].concat());

    assert_eq!(fetch_count, 0);
    assert!(matches!(events[..], [Event::Gap(_), Event::Frame(_)]), "{events:?}");
}
