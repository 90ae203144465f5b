//! A neighbour whose input waits for its core is slow, and has not failed (L1).

use std::time::Duration;

use trackmesh_engine::{Credential, Endpoint, RelayConfig, SessionId, SessionOptions, Timestamp};
use trackmesh_relay_core::RelayCore;

const STEP: Duration = Duration::from_millis(10);

fn create_relay(id: &str, seed: u64, is_dialler: bool) -> (RelayCore, SessionId) {
    let mut relay = RelayCore::new(Timestamp::ZERO, RelayConfig::new(id.parse().unwrap()), seed);
    let options = SessionOptions { credential: Credential::Trusted, is_dialler, ..SessionOptions::default() };
    let session = relay.open_session(Timestamp::ZERO, options);
    (relay, session)
}

/// Passes `input` to `endpoint`, runs its timers, and returns its output.
fn run_endpoint(endpoint: &mut dyn Endpoint, now: Timestamp, session: SessionId, input: &[u8]) -> Vec<u8> {
    let mut output = Vec::new();
    endpoint.handle_input(now, session, input);
    endpoint.handle_timeout(now);
    while endpoint.poll_writable(now).is_some() {
        endpoint.poll_output(now, session, &mut output, usize::MAX);
    }
    output
}

#[test]
fn link_stays_usable_while_only_the_worker_of_a_hub_runs() {
    let ((mut hub, hub_session), (mut edge, edge_session)) =
        (create_relay("hub", 1, false), create_relay("edge", 2, true));
    let (mut now, mut bytes) = (Timestamp::ZERO, Vec::new());
    for _ in 0..300 {
        now = now + STEP;
        bytes = run_endpoint(&mut edge, now, edge_session, &bytes);
        bytes = run_endpoint(&mut hub, now, hub_session, &bytes);
    }
    let mut worker = hub.add_worker(now);
    assert!(hub.try_move_session(now, hub_session, Some(worker.get_id())));
    hub.detach_worker(&mut worker);

    // Only the core handles `LINK_COST`.
    edge.set_link_cost(now, edge_session, Some(20));
    for _ in 0..800 {
        now = now + STEP;
        bytes = run_endpoint(&mut edge, now, edge_session, &bytes);
        bytes = worker.run(now, &hub, |turn| run_endpoint(turn, now, hub_session, &bytes));
    }

    let counters = edge.get_metrics().counters;
    assert_eq!(counters["sessions_unusable"], 0);
}
