//! Who may read the admin API, and what it answers.

use std::io::{Read, Write};
use std::net::TcpStream;

use serde_json::{Value, json};
use trackmesh_admin::http::MAX_CONNECTIONS;

use super::credentials::Credentials;
use crate::harness::{
    Process, Relay, ReservedAddress, TIMEOUT, run_command, spawn_synthetic_publisher, start_chain, wait_until,
};

/// Sends `head`, a request line with any headers, and returns all that the server answers.
fn send_request(address: &str, head: &str) -> String {
    let mut stream = TcpStream::connect(address).unwrap();
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    let mut response = Vec::new();
    // A server that refuses a request may reset the connection.
    let _ = stream.write_all(format!("{head}\r\nConnection: close\r\n\r\n").as_bytes());
    let _ = stream.read_to_end(&mut response);
    String::from_utf8_lossy(&response).into()
}

#[test]
fn refuses_requests_that_another_site_causes() {
    let relay = Relay::start("hub", &[]);
    let cases = [
        ("Host: localhost:8000", 200),
        ("Host: [::1]:8000\r\nOrigin: http://[::1]:8000\r\nSec-Fetch-Site: same-origin", 200),
        ("Host: rebound.example:8000", 403),
        ("Host: 127.0.0.1.example", 403),
        ("Host: localhost:8000\r\nOrigin: http://localhost:8001", 403),
        ("Host: localhost:8000\r\nOrigin: null", 403),
        ("Host: localhost:8000\r\nSec-Fetch-Site: same-site", 403),
    ];

    for (headers, expected_status) in cases {
        let response = send_request(&relay.admin_address, &format!("GET /v1/sessions HTTP/1.1\r\n{headers}"));
        assert!(response.starts_with(&format!("HTTP/1.1 {expected_status}")), "{headers}: {response}");
        assert!(response.contains("frame-ancestors 'none'") && !response.contains("access-control-allow"));
    }
}

#[test]
fn needs_https_and_an_admin_token_off_loopback() {
    let reservation = ReservedAddress::reserve();
    let wildcard_address = reservation.address.replace("127.0.0.1", "0.0.0.0");
    let arguments = ["relay", "--id", "hub", "--listen", "127.0.0.1:0", "--admin", &wildcard_address];
    run_command(&arguments).assert_failure(2, &[&wildcard_address]);

    let credentials = Credentials::generate();
    let _relay = Process::spawn(&credentials.issue_certificate("hub").append_to(&arguments));
    let url = format!("https://{}", reservation.address);
    let get_status = |grant: &[&str]| {
        run_command(&credentials.issue_token("operator", grant).append_to(&["status", "--admin", &url]))
    };

    wait_until("the admin token is accepted", || get_status(&["--admin"]).stdout.starts_with("relay hub"));
    let token = credentials.read_file("operator.jwt");
    let plaintext_request = format!("GET /v1/relay HTTP/1.1\r\nAuthorization: Bearer {}", token.trim());
    assert!(!send_request(&reservation.address, &plaintext_request).contains("HTTP"));
    get_status(&["--subscribe", "/", "--publish", "/"]).assert_failure(1, &["401", "no `admin` claim"]);
    get_status(&["--admin", "--lifetime", "0s"]).assert_failure(1, &["401", "expired"]);
    run_command(&["status", "--admin", &url, "--ca", &credentials.get_path("ca.pem")])
        .assert_failure(1, &["401"]);
}

#[test]
fn names_the_cause_of_a_bad_request() {
    let relay = Relay::start("hub", &[]);
    let cases =
        [("prefix=/a//b", "empty segment"), ("limit=10001", "maximum of 10000"), ("prefx=/a", "`prefx`")];

    for (query, expected_text) in cases {
        let (status, body) = relay.request_admin(&format!("/v1/tracks?{query}")).unwrap();
        assert!(status == 400 && body.contains(expected_text), "{status} {body}");
    }
    assert!(send_request(&relay.admin_address, "POST /v1/sessions HTTP/1.1").starts_with("HTTP/1.1 405"));
}

#[test]
fn answers_while_stalled_connections_exceed_the_limit() {
    let relay = Relay::start("hub", &[]);
    let connect_stream = |_| TcpStream::connect(&relay.admin_address).unwrap();
    let mut stalled_streams: Vec<_> = (0..MAX_CONNECTIONS + 10).map(connect_stream).collect();

    assert_eq!(relay.request_admin("/readyz").unwrap().0, 200);
    stalled_streams[0].set_read_timeout(Some(TIMEOUT)).unwrap();
    assert_eq!(stalled_streams[0].read(&mut [0]).unwrap(), 0);
}

#[test]
fn omits_the_sessions_of_clients_on_request() {
    let [origin, _edge] = start_chain();
    let _publisher = spawn_synthetic_publisher(&[&origin], &["/cup/final"]);
    let list_kinds = |target: &str| {
        let sessions: Vec<Value> = serde_json::from_str(&origin.request_admin(target).unwrap().1).unwrap();
        Vec::from_iter(sessions.iter().map(|session| session["kind"].clone()))
    };
    wait_until("the origin has both sessions", || list_kinds("/v1/sessions").len() == 2);

    assert_eq!(list_kinds("/v1/sessions?relays_only=true"), ["relay"]);
}

#[test]
fn lists_tracks_that_the_relay_does_not_carry() {
    let [origin, edge] = start_chain();
    let tracks = ["/league/match-1", "/league/match-1/cam-1", "/league/a&b/cam-1", "/cup/final"];
    let _publisher = spawn_synthetic_publisher(&[&origin], &tracks);
    let expected = json!({"track_count": 3, "child_count": 2, "children": [
        {"path": "/league/a&b", "is_track": false, "track_count": 1},
        {"path": "/league/match-1", "is_track": true, "track_count": 2},
    ]});

    wait_until("the listing is complete", || {
        serde_json::from_str::<Value>(&edge.request_admin("/v1/listing?prefix=league").unwrap().1).unwrap()
            == expected
    });

    assert_eq!(edge.wait_for_session(&origin.id).inbound.frame_count, 0);
    assert_eq!(edge.get_metric("tracks"), 0);
    let metrics = origin.request_admin("/metrics").unwrap().1;
    assert!(metrics.contains("\ntrackmesh_tracks 4\n") && !metrics.contains("league"), "{metrics}");
}
