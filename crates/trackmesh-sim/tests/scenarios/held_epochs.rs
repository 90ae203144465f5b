//! A subscriber whose path has only a held epoch waits without a timer (D7).

use trackmesh_proto::wire::{Announce, Message, RouteState, SessionMessage, TrackMessage};
use trackmesh_proto::{
    Alias, ClientConfig, EditId, Endpoint, Epoch, PeerKind, Scope, SessionEvent, SessionOptions,
    SubscriberCore, Timestamp,
};

use crate::common::*;

/// Counts the timeouts in 10 s of a subscriber whose relay lists one route in `state`, and then only acknowledges its output.
fn count_timeouts(state: RouteState) -> usize {
    let (mut now, mut output, mut timeout_count) = (Timestamp::ZERO, Vec::new(), 0);
    let mut core = SubscriberCore::new(now, ClientConfig::default());
    core.set_interest(now, parse_prefixes(&["/a"]));
    let session = core.open_session(now, SessionOptions { is_dialler: true, ..SessionOptions::default() });
    let announce = Announce::new(Scope::ANY, Alias(0), parse_path("/a"), Epoch(1));
    let listing = [
        encode_data(TrackMessage::Marker { edit_id: EditId(1) }),
        encode_data(TrackMessage::Announce(Announce { state, ..announce })),
        encode_data(TrackMessage::Synced { scope: Scope::ANY, prefix: parse_path("/a") }),
    ];
    for input in [encode_hello(PeerKind::Relay), listing.concat()] {
        core.poll_output(now, session, &mut output, usize::MAX);
        core.handle_input(now, session, &input);
    }
    while now < Timestamp::ZERO + seconds(10) {
        (now, timeout_count) = (now.max(core.poll_timeout()), timeout_count + 1);
        core.handle_timeout(now);
        core.poll_output(now, session, &mut output, usize::MAX);
        let ack = SessionMessage::Ack { bytes_read: output.len() as u64 };
        core.handle_input(now, session, &encode_message(Message::Session(ack)));
    }
    let mut events = std::iter::from_fn(|| core.poll_session_event());
    assert!(!events.any(|event| matches!(event, SessionEvent::Closed { .. })));
    timeout_count
}

#[test]
fn held_epoch_without_a_delivered_one_is_not_polled() {
    assert_at_most("timeouts", count_timeouts(RouteState::Held), count_timeouts(RouteState::Live));
}
