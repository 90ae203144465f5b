//! What a token lets a client do, and for how long.

use std::time::{Duration, Instant};

use serde_json::json;
use trackmesh::{ClientOptions, Error, TlsConfig, Watcher};

use super::credentials::Credentials;
use crate::harness::{JsonSubscriber, Process, Relay, run_command, spawn_synthetic_publisher};

const TRACKS: [&str; 2] = ["/league/match-1/cam-1", "/league/match-17/cam-1"];

/// Two secured relays. A publisher sends `TRACKS` to one, and `observer` receives them from the other.
struct SecuredMesh {
    observer: JsonSubscriber,
    _publisher: Process,
    edge: Relay,
    origin: Relay,
    credentials: Credentials,
}

impl SecuredMesh {
    fn start() -> Self {
        let credentials = Credentials::generate();
        let origin = credentials.start_relay("origin", &[]);
        let edge = credentials.start_relay("edge", &[&origin]);
        let flags = credentials.issue_token("staff", &["--publish", "/league", "--subscribe", "/"]);
        let publisher = spawn_synthetic_publisher(&[&origin], &flags.append_to(&TRACKS));
        let mut observer = JsonSubscriber::spawn(&[&edge], &flags.append_to(&["/"]));
        observer.wait_for_frames(&TRACKS);
        Self { observer, _publisher: publisher, edge, origin, credentials }
    }

    fn spawn_subscriber(&self, name: &str, grant: &[&str], prefixes: &[&str]) -> JsonSubscriber {
        JsonSubscriber::spawn(&[&self.edge], &self.credentials.issue_token(name, grant).append_to(prefixes))
    }
}

#[track_caller]
fn assert_closed(mut subscriber: JsonSubscriber, expected_reason: &str) {
    assert_eq!(subscriber.wait_for_event("session_closed")["reason"], expected_reason);
    subscriber.process.wait_for_exit().assert_failure(1, &[expected_reason]);
}

#[test]
fn ends_access_at_expiry_and_cuts_interest_to_a_renewed_grant() {
    let mut mesh = SecuredMesh::start();
    let short_grant = ["--publish", "/cup", "--subscribe", "/league", "--lifetime", "8s"];
    let mut renewer = mesh.spawn_subscriber("renewer", &short_grant, &["/league"]);
    renewer.wait_for_frames(&TRACKS);
    mesh.credentials.issue_token("renewer", &["--subscribe", "/league/match-1"]);
    assert_eq!(renewer.wait_for_event("edit_applied")["prefixes"], json!(["/league/match-1"]));

    let issued_at = Instant::now();
    let flags = mesh.credentials.issue_token("expiring", &short_grant);
    let mut publisher = spawn_synthetic_publisher(&[&mesh.origin], &flags.append_to(&["/cup/final"]));
    let mut viewer = JsonSubscriber::spawn(&[&mesh.edge], &flags.append_to(&["/league"]));
    let idle_client = JsonSubscriber::spawn(&[&mesh.edge], &flags.append_to(&[]));
    viewer.wait_for_frames(&TRACKS);
    mesh.observer.wait_for_frames(&["/cup/final"]);

    assert_closed(idle_client, "token_expired");
    assert!(issued_at.elapsed() > Duration::from_secs(6), "the session closed before its token expired");
    assert_closed(viewer, "token_expired");
    publisher.wait_for_exit().assert_failure(1, &["token_expired"]);
    assert_eq!(mesh.observer.wait_for_event("track_interrupted")["track"], "/cup/final");

    // The renewer's first token has expired too, because it was issued earlier.
    renewer.apply_interest(&["/league/match-1"]);
    renewer.wait_for_frames(&TRACKS[..1]);
    renewer.history.assert_continuous(TRACKS[0]);
    assert!(renewer.history.list_events("session_closed").is_empty());
    let [ended] = renewer.history.list_events("track_ended")[..] else { panic!("expected one ended track") };
    assert_eq!([&ended["track"], &ended["reason"]], [TRACKS[1], "uncovered"]);
}

#[test]
fn refuses_a_missing_expired_or_forged_token_and_discloses_no_secret() {
    let mesh = SecuredMesh::start();
    let (credentials, forger) = (&mesh.credentials, Credentials::generate());
    credentials.issue_token("expired", &["--subscribe", "/", "--lifetime", "0s"]);
    forger.issue_token("forged", &["--subscribe", "/"]);
    let [expired, forged] = [credentials.read_file("expired.jwt"), forger.read_file("forged.jwt")];
    let mut disclosed_text = mesh.observer.process.get_stderr();

    for (token, expected) in [("", "requires a token"), (&expired, "token_expired"), (&forged, "signature")] {
        let ca = credentials.get_path("ca.pem");
        let output =
            run_command(&["ls", "--relay", &mesh.edge.address, "--ca", &ca, "--token", token.trim()]);
        output.assert_failure(1, &[expected]);
        assert_eq!(output.stdout, "");
        disclosed_text += &output.stderr;
    }

    mesh.edge.process.wait_for_stderr("signature");
    disclosed_text += &mesh.edge.process.get_stderr();
    for path in
        ["/metrics", "/v1/relay", "/v1/sessions", "/v1/tracks", "/v1/origins", "/v1/joins", "/v1/listing"]
    {
        let (status, body) = mesh.edge.request_admin(path).unwrap();
        assert_eq!(status, 200, "{path}: {body}");
        disclosed_text += &body;
    }
    for secret in [expired, forged, credentials.read_file("staff.jwt"), credentials.read_file("edge.key")] {
        assert!(secret.trim().split(['.', '\n']).all(|part| !disclosed_text.contains(part)));
    }
}

#[test]
fn refuses_to_widen_past_the_grant() {
    let mesh = SecuredMesh::start();
    for prefix in ["/league", "/league/match-17", "/"] {
        let grant = ["--subscribe", "/league/match-1", "--publish", "/", "--admin"];
        let mut viewer = mesh.spawn_subscriber("viewer", &grant, &TRACKS[..1]);
        viewer.wait_for_frames(&TRACKS[..1]);
        viewer.apply_interest(&["/league/match-1"]);

        viewer.request_interest(&[prefix]);

        let event = viewer.receive_until("an answer", |event, _| {
            event.get("track").is_none() && event["event"] != "synced"
        });
        assert_eq!([&event["event"], &event["reason"]], ["session_closed", "unauthorized"]);
        viewer.process.wait_for_exit().assert_failure(1, &[prefix]);
    }
}

#[test]
fn bounds_listings_and_watches_by_the_grant() {
    let mesh = SecuredMesh::start();
    let flags = mesh.credentials.issue_token("lister", &["--subscribe", "/league"]);
    let watcher =
        Process::spawn(&flags.append_to(&["ls", "--watch", "--relay", &mesh.edge.address, "/league"]));
    let mut lines = TRACKS.map(|_| watcher.receive_line());
    lines.sort();
    assert_eq!(lines, TRACKS.map(|track| format!("+ {track}")));

    mesh.credentials.issue_token("lister", &["--subscribe", "/league/match-1"]);

    assert_eq!(watcher.receive_line(), format!("- {}", TRACKS[1]));
    let list_tracks = |prefix| run_command(&flags.append_to(&["ls", "--relay", &mesh.edge.address, prefix]));
    assert_eq!(list_tracks("/league/match-1").assert_success().trim(), TRACKS[0]);
    let granted_tracks = run_command(&flags.append_to(&["ls", "--relay", &mesh.edge.address]));
    assert_eq!(granted_tracks.assert_success().trim(), TRACKS[0]);
    let output = list_tracks("/league");
    output.assert_failure(1, &["unauthorized"]);
    assert_eq!(output.stdout, "");
}

#[test]
fn lists_every_prefix_of_the_grant() {
    let mesh = SecuredMesh::start();
    let grant = ["--subscribe", "/cup", "--subscribe", "/league/match-1", "--subscribe", "/league/match-17"];
    let flags = mesh.credentials.issue_token("lister", &grant);

    let stdout = run_command(&flags.append_to(&["ls", "--relay", &mesh.edge.address])).assert_success();

    assert_eq!(Vec::from_iter(stdout.lines()), TRACKS);
}

#[test]
fn ignores_a_token_file_that_ends_inside_the_signature() {
    let mesh = SecuredMesh::start();
    let mut viewer = mesh.spawn_subscriber("viewer", &["--subscribe", "/league"], &["/league"]);
    viewer.wait_for_frames(&TRACKS);
    let token = mesh.credentials.read_file("viewer.jwt");

    std::fs::write(mesh.credentials.get_path("viewer.jwt"), &token[..token.len() - 10]).unwrap();

    viewer.process.wait_for_stderr("keeping the previous token");
    viewer.apply_interest(&["/league/match-1"]);
    viewer.wait_for_frames(&TRACKS[..1]);
}

#[test]
fn watches_the_whole_grant_of_each_token_if_no_prefix_is_given() {
    let mesh = SecuredMesh::start();
    let flags = mesh.credentials.issue_token("lister", &["--subscribe", "/league/match-1"]);
    let watcher = Process::spawn(&flags.append_to(&["ls", "--watch", "--relay", &mesh.edge.address]));
    assert_eq!(watcher.receive_line(), format!("+ {}", TRACKS[0]));

    mesh.credentials.issue_token("lister", &["--subscribe", "/league/match-17"]);

    assert_eq!(watcher.receive_line(), format!("- {}", TRACKS[0]));
    assert_eq!(watcher.receive_line(), format!("+ {}", TRACKS[1]));
}

#[test]
fn keeps_watching_the_current_grant_if_a_renewal_is_refused() {
    let (mesh, forger) = (SecuredMesh::start(), Credentials::generate());
    let flags = mesh.credentials.issue_token("lister", &["--subscribe", "/league/match-1"]);
    let watcher = Process::spawn(&flags.append_to(&["ls", "--watch", "--relay", &mesh.edge.address]));
    assert_eq!(watcher.receive_line(), format!("+ {}", TRACKS[0]));

    forger.issue_token("lister", &["--subscribe", "/cup"]);
    std::fs::write(mesh.credentials.get_path("lister.jwt"), forger.read_file("lister.jwt")).unwrap();
    watcher.wait_for_stderr("keeping the previous token");
    mesh.credentials.issue_token("lister", &["--subscribe", "/league"]);

    assert_eq!(watcher.receive_line(), format!("+ {}", TRACKS[1]));
}

#[test]
fn refuses_to_publish_outside_the_grant() {
    let mut mesh = SecuredMesh::start();
    let flags = mesh.credentials.issue_token("encoder", &["--publish", "/cup/match-1", "--subscribe", "/"]);

    for track in [TRACKS[0], "/cup/match-17", "/cup"] {
        let mut publisher = spawn_synthetic_publisher(&[&mesh.edge], &flags.append_to(&[track]));
        publisher.wait_for_exit().assert_failure(1, &["unauthorized", track]);
    }

    mesh.observer.apply_interest(&["/"]);
    mesh.observer.wait_for_frames(&TRACKS);
    assert_eq!(mesh.observer.history.list_events("track_started").len(), TRACKS.len());
}

#[test]
fn stops_a_publisher_whose_renewed_token_no_longer_covers_its_track() {
    let mut mesh = SecuredMesh::start();
    let flags = mesh.credentials.issue_token("encoder", &["--publish", "/cup"]);
    let mut publisher = spawn_synthetic_publisher(&[&mesh.edge], &flags.append_to(&["/cup/final"]));
    mesh.observer.wait_for_frames(&["/cup/final"]);

    mesh.credentials.issue_token("encoder", &["--publish", "/cup/semi-final"]);

    assert_eq!(mesh.observer.wait_for_event("track_interrupted")["track"], "/cup/final");
    publisher.wait_for_exit().assert_failure(1, &["unauthorized"]);
}

#[tokio::test]
async fn accepts_a_token_file_passed_to_the_library_if_its_audience_is_configured() {
    let credentials = Credentials::generate();
    let flags = credentials.issue_certificate("hub");
    let relay = Relay::start_with_flags("hub", &[], &flags.append_to(&["--token-audience", "media"]));
    let connect_watcher = async |audience| {
        credentials.issue_token("viewer", &["--subscribe", "/", "--audience", audience]);
        let (token, tls) =
            (credentials.read_file("viewer.jwt"), TlsConfig::from_ca_file(credentials.get_path("ca.pem")));
        assert!(token.ends_with('\n'));
        Watcher::connect([&relay.address], ClientOptions::default().with_tls(tls.unwrap()).with_token(token))
            .await
    };

    assert_eq!(connect_watcher("media").await.err(), None);
    assert!(
        matches!(connect_watcher("billing").await, Err(Error::Refused(reason)) if reason.detail.contains("`aud`"))
    );
}
