//! Input that exceeds one work budget.

use trackmesh_engine::budget::SLICE_LENGTH;
use trackmesh_engine::wire::{Hello, SessionMessage};
use trackmesh_engine::{
    CloseCode, CloseReason, Credential, Endpoint, PeerKind, RelayConfig, SessionEvent, SessionId,
    SessionOptions, Timestamp,
};
use trackmesh_relay_core::RelayCore;

const NOW: Timestamp = Timestamp::ZERO;

/// Returns a relay and its sessions, each of which has a `CLOSE` in its second slice of input.
fn create_backlogged_relay(session_count: usize) -> (RelayCore, Vec<SessionId>) {
    let mut input = Vec::new();
    SessionMessage::Hello(Hello::new(PeerKind::Subscriber, "client").into()).encode(&mut input);
    (0..SLICE_LENGTH).for_each(|_| SessionMessage::Ping.encode(&mut input));
    SessionMessage::Close(CloseReason::new(CloseCode::Shutdown, "")).encode(&mut input);
    let mut relay = RelayCore::new(NOW, RelayConfig::new("relay".parse().unwrap()), 1);
    let options = SessionOptions { credential: Credential::Trusted, ..SessionOptions::default() };
    let ids = Vec::from_iter((0..session_count).map(|_| relay.open_session(NOW, options.clone())));
    ids.iter().for_each(|id| relay.handle_input(NOW, *id, &input));
    assert_eq!(count_remote_closes(&mut relay), 0);
    (relay, ids)
}

fn count_remote_closes(relay: &mut RelayCore) -> usize {
    let events = std::iter::from_fn(|| relay.poll_session_event());
    events.filter(|event| matches!(event, SessionEvent::Closed { is_remote: true, .. })).count()
}

#[test]
fn backlogs_share_the_work_budget_of_a_timeout() {
    let (mut relay, _) = create_backlogged_relay(1_000);
    let run_timeout = || {
        (relay.poll_timeout() == NOW).then(|| {
            relay.handle_timeout(NOW);
            count_remote_closes(&mut relay)
        })
    };
    let close_counts = Vec::from_iter(std::iter::from_fn(run_timeout));
    assert_eq!(close_counts.iter().sum::<usize>(), 1_000);
    assert!(close_counts.iter().all(|count| *count <= SLICE_LENGTH), "{close_counts:?}");
}

#[test]
fn backlog_is_decoded_before_a_lost_connection_closes_the_session() {
    let (mut relay, ids) = create_backlogged_relay(1);
    relay.close_session(NOW, ids[0], CloseReason::new(CloseCode::ConnectionLost, ""));
    relay.handle_timeout(NOW);
    assert_eq!(count_remote_closes(&mut relay), 1);
}
