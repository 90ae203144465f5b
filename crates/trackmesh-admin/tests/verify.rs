//! `verify_mesh` against mock admin APIs, because real relays do not disagree.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use axum::routing::get;
use axum::{Json, Router};
use tokio::net::TcpListener;
use trackmesh_admin::api::RelayStatus;
use trackmesh_admin::client::AdminClient;
use trackmesh_admin::http::{Transport, serve_router};
use trackmesh_admin::verify::{Verification, verify_mesh};
use trackmesh_proto::status::{InterestStatus, SessionStatus};

const SHORT_TIMEOUT: Duration = Duration::from_millis(500);

/// Changes a relay's sessions, given the number of earlier requests for them.
type SessionEditor = fn(&mut Vec<SessionStatus>, u64);

/// Verifies the relays `a` and `b`, which agree except for what `edit_sessions` does to `b`.
async fn verify_pair(timeout: Duration, edit_sessions: SessionEditor) -> Verification {
    let first = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let second = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let addresses = [first.local_addr().unwrap(), second.local_addr().unwrap()];
    spawn_mock_relay(first, "a", ("b", addresses[1].to_string()), |_, _| {});
    spawn_mock_relay(second, "b", ("a", addresses[0].to_string()), edit_sessions);
    verify_mesh(&AdminClient::default(), &[addresses[1].into()], timeout).await
}

fn spawn_mock_relay(
    listener: TcpListener,
    id: &str,
    (peer, admin_address): (&str, String),
    edit_sessions: SessionEditor,
) {
    let mut session = SessionStatus::default();
    (session.peer, session.kind, session.admin_address) = (peer.into(), "relay".into(), admin_address);
    let request_count = Arc::new(AtomicU64::new(0));
    let list_sessions = move || async move {
        let mut sessions = vec![session];
        edit_sessions(&mut sessions, request_count.fetch_add(1, Ordering::Relaxed));
        Json(sessions)
    };
    let router = Router::new()
        .route("/v1/relay", get(Json(RelayStatus { id: id.into(), ..Default::default() })))
        .route("/v1/sessions", get(list_sessions));
    tokio::spawn(serve_router(listener, router, Transport::Loopback));
}

#[tokio::test]
async fn reports_each_kind_of_disagreement_at_rest() {
    let cases: [(SessionEditor, &str); 4] = [
        (
            |sessions, _| {
                let mut interest = InterestStatus::default();
                (interest.origin, interest.prefix) = ("7f".into(), "/cup".into());
                sessions[0].outbound.interest.push(interest);
            },
            "interest of a: only b has prefix /cup for origin 7f",
        ),
        (
            |sessions, _| sessions[0].inbound.route_digest = "9c".into(),
            "interest of b: b has 0 routes with digest 9c",
        ),
        (|sessions, _| sessions[0].watch_inbound.route_count = 3, "watch of b: b has 3 routes"),
        (|sessions, _| sessions[0].watch_outbound.route_count = 3, "watch of a: a has 0 routes"),
    ];
    for (edit_sessions, expected) in cases {
        let result = verify_pair(SHORT_TIMEOUT, edit_sessions).await;
        assert_eq!((result.agreed_link_count, result.disagreements.len()), (0, 1), "{result:?}");
        assert!(result.disagreements[0].detail.starts_with(expected), "{result:?}");
    }
}

#[tokio::test]
async fn reports_a_session_that_only_one_end_keeps() {
    let result = verify_pair(Duration::from_secs(4), |sessions, request_index| match request_index {
        0 => sessions[0].inbound.route_count = 1,
        _ => sessions.clear(),
    })
    .await;

    assert_eq!(result.disagreements[0].detail, "only a has the session");
}

#[tokio::test]
async fn accepts_directions_that_agree_at_different_readings() {
    let result = verify_pair(Duration::from_secs(30), |sessions, request_index| {
        sessions[0].inbound.route_count = request_index % 2;
        sessions[0].outbound.route_count = 1 - request_index % 2;
    })
    .await;

    assert_eq!((result.relay_count, result.agreed_link_count), (2, 1), "{result:?}");
}

#[tokio::test]
async fn leaves_a_link_undecided_while_edits_continue() {
    let result = verify_pair(SHORT_TIMEOUT, |sessions, request_index| {
        sessions[0].outbound.route_count = 1;
        sessions[0].outbound.edit_count = request_index;
    })
    .await;

    assert_eq!((result.changing_links.len(), result.disagreements.len()), (1, 0), "{result:?}");
}

#[tokio::test]
async fn reports_an_admin_address_at_which_another_relay_answers() {
    let result = verify_pair(SHORT_TIMEOUT, |sessions, _| sessions[0].peer = "c".into()).await;

    assert!(
        result.unreachable["c"].contains("relay \"a\" answers there; set `admin_advertise`"),
        "{result:?}"
    );
}
