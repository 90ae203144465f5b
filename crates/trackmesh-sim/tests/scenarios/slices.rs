//! What a relay does between the slices of large work.

use trackmesh_proto::limits::MAX_BATCH_BYTES;
use trackmesh_proto::wire::{Message, PlaneMessage, SessionMessage};
use trackmesh_proto::{
    CloseCode, CloseReason, Credential, EditId, Endpoint, PeerKind, RelayConfig, RelayCore, SessionId,
    SessionOptions, Timestamp,
};

use crate::common::*;

const NOW: Timestamp = Timestamp::ZERO;

fn open_session(relay: &mut RelayCore, kind: PeerKind) -> SessionId {
    let options = SessionOptions { credential: Credential::Trusted, ..SessionOptions::default() };
    let session = relay.open_session(NOW, options);
    relay.handle_input(NOW, session, &encode_hello(kind));
    relay.poll_output(NOW, session, &mut Vec::new(), MAX_BATCH_BYTES);
    session
}

/// Returns a relay, and the session that publishes its track `/a`.
fn create_origin() -> (RelayCore, SessionId) {
    let mut relay = RelayCore::new(NOW, RelayConfig::new("origin".parse().unwrap()), 1);
    let publisher = open_session(&mut relay, PeerKind::Publisher);
    let marker = encode_data(PlaneMessage::Marker { edit_id: EditId(1) });
    relay.handle_input(NOW, publisher, &[marker, encode_announce(0)].concat());
    (relay, publisher)
}

#[test]
fn routes_are_announced_between_consecutive_large_edits() {
    let (mut relay, _) = create_origin();
    let subscriber = open_session(&mut relay, PeerKind::Subscriber);
    let mut input = encode_edit(1, &[], &["/a"]);
    for edit_id in 2..20 {
        let prefixes = Vec::from_iter((0..500).map(|index| format!("/{edit_id}/{index}")));
        input.extend(encode_edit(edit_id, &[], &Vec::from_iter(prefixes.iter().map(String::as_str))));
    }
    relay.handle_input(NOW, subscriber, &input);
    relay.poll_output(NOW, subscriber, &mut Vec::new(), MAX_BATCH_BYTES);
    while relay.get_metrics().gauges["outbound_routes"] == 0 && relay.poll_timeout() == NOW {
        relay.handle_input(NOW, subscriber, &encode_message(Message::Session(SessionMessage::Ping)));
        relay.handle_timeout(NOW);
        relay.poll_output(NOW, subscriber, &mut Vec::new(), MAX_BATCH_BYTES);
    }
    assert_at_most("edits before the announcement", relay.get_metrics().counters["edits_received"], 2);
}

#[test]
fn drain_waits_for_the_tracks_of_a_closing_publisher() {
    // One of these counts makes `CLOSE` spend the last of a work budget.
    for ping_count in 0..300 {
        let (mut relay, publisher) = create_origin();
        relay.start_drain(NOW);
        let close = SessionMessage::Close(CloseReason::new(CloseCode::Shutdown, ""));
        let [ping, close] =
            [SessionMessage::Ping, close].map(|message| encode_message(Message::Session(message)));
        relay.handle_input(NOW, publisher, &[ping.repeat(ping_count), close].concat());
        assert!(!relay.is_drained(), "`ping_count` is {ping_count}");
    }
}
