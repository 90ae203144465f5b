//! What a reload of keys, CAs and the deny list does to established sessions.

use std::fs;

use nix::sys::signal::Signal;
use trackmesh_auth::{Permissions, TokenLabels};

use super::credentials::{Credentials, Flags};
use crate::harness::{
    ConfigDirectory, Issuer, JsonPublisher, JsonSubscriber, Process, Relay, TIMEOUT, reload_relay,
    run_command, spawn_synthetic_publisher, wait_until,
};

const TRACKS: [&str; 2] = ["/league/match-1/cam-1", "/league/match-17/cam-1"];
const DENY_FIRST_TRACK: &str = "prefixes = ['/league/match-1']";

/// A publisher sends `TRACKS` to `origin`, and `observer` receives them from `edge`, which dials `origin`.
struct Mesh {
    observer: JsonSubscriber,
    publisher: Process,
    edge: Relay,
    origin: Relay,
    staff_flags: Flags,
    credentials: Credentials,
}

impl Mesh {
    fn start() -> Self {
        let credentials = Credentials::generate();
        let start_relay = |id: &str, peers: &[&Relay]| {
            let path = credentials.get_path(&format!("{id}-deny.toml"));
            fs::write(&path, "").unwrap();
            Relay::start_with_flags(
                id,
                peers,
                &credentials.issue_certificate(id).append_to(&["--deny-list", &path]),
            )
        };
        let origin = start_relay("origin", &[]);
        let edge = start_relay("edge", &[&origin]);
        let staff_flags = credentials.issue_token("staff", &["--publish", "/", "--subscribe", "/"]);
        let publisher = spawn_synthetic_publisher(&[&origin], &staff_flags.append_to(&TRACKS));
        let mut observer = JsonSubscriber::spawn(&[&edge], &staff_flags.append_to(&["/league"]));
        observer.wait_for_frames(&TRACKS);
        Self { observer, publisher, edge, origin, staff_flags, credentials }
    }

    fn reload_deny_list(&self, relay: &Relay, content: &str) {
        fs::write(self.credentials.get_path(&format!("{}-deny.toml", relay.id)), content).unwrap();
        reload_relay(relay, "reloaded");
    }

    fn start_viewer(&self, flags: &Flags) -> JsonSubscriber {
        let mut viewer = JsonSubscriber::spawn(&[&self.edge], &flags.append_to(&["/league"]));
        viewer.wait_for_frames(&TRACKS);
        viewer
    }

    fn list_tracks(&self, relay: &Relay) -> Vec<String> {
        let output = run_command(&self.staff_flags.append_to(&["ls", "--relay", &relay.address]));
        output.assert_success().lines().map(String::from).collect()
    }

    /// Asserts that only the first track ends for the observer, and that a new subscriber gets only the second.
    fn assert_first_track_denied(&mut self) {
        let event = self.observer.wait_for_event("track_ended");
        assert_eq!([&event["track"], &event["reason"]], [TRACKS[0], "denied"]);
        let frame_count = self.observer.history.count_frames(TRACKS[0]);
        let mut late_viewer = JsonSubscriber::spawn(&[&self.edge], &self.staff_flags.append_to(&TRACKS));
        late_viewer.wait_for_frames(&TRACKS[1..]);
        assert_eq!(late_viewer.history.list_events("track_started").len(), 1);
        assert_eq!(self.list_tracks(&self.edge), TRACKS[1..]);
        self.observer.wait_for_frames(&TRACKS[1..]);
        self.observer.history.assert_continuous(TRACKS[1]);
        assert_eq!(self.observer.history.count_frames(TRACKS[0]), frame_count);
    }
}

#[test]
fn closes_and_refuses_denied_token_ids_and_subjects() {
    let mut mesh = Mesh::start();
    let subject = "Zoë \"7\"\nERROR forged";
    let leaked = mesh.credentials.issue_token("leaked", &["--subscribe", "/", "--id", "ticket-1"]);
    let banned = mesh.credentials.issue_token("banned", &["--subscribe", "/", "--subject", subject]);
    let viewers = [&leaked, &banned].map(|flags| mesh.start_viewer(flags));
    let sessions = mesh.edge.list_sessions();
    assert!(sessions.iter().any(|session| session.token_id.as_deref() == Some("ticket-1")));
    assert!(
        sessions
            .iter()
            .any(|session| session.subject.as_deref() == Some(subject) && session.token_id.is_some())
    );

    mesh.reload_deny_list(&mesh.edge, &format!("token_ids = ['ticket-1']\nsubjects = [{subject:?}]"));
    fs::write(mesh.credentials.get_path("edge-deny.toml"), "token_ids = []\nprefixes = ['/league/..']")
        .unwrap();
    reload_relay(&mesh.edge, "edge-deny.toml: TOML parse error at line 2");

    for (mut viewer, (flags, claim)) in viewers.into_iter().zip([(&leaked, "`jti`"), (&banned, "`sub`")]) {
        let expected_texts = ["unauthenticated", claim, "deny list"];
        viewer.process.wait_for_exit().assert_failure(1, &expected_texts);
        run_command(&flags.append_to(&["ls", "--relay", &mesh.edge.address]))
            .assert_failure(1, &expected_texts);
    }
    mesh.edge.process.wait_for_stderr(r#"token_id="ticket-1""#);
    mesh.edge.process.wait_for_stderr(&format!("subject={subject:?}"));
    assert!(!mesh.edge.process.get_stderr().contains("\nERROR forged"));
    mesh.observer.wait_for_frames(&TRACKS);
    assert!(mesh.observer.process.is_running());
}

#[test]
fn closes_only_the_sessions_of_a_removed_token_key() {
    let (mut mesh, next) = (Mesh::start(), Credentials::generate());
    let key_path = mesh.credentials.get_path("token.pub");
    fs::write(&key_path, mesh.credentials.read_file("token.pub") + &next.read_file("token.pub")).unwrap();
    fs::copy(mesh.credentials.get_path("ca.pem"), next.get_path("ca.pem")).unwrap();
    reload_relay(&mesh.edge, "reloaded");
    let mut viewer = mesh.start_viewer(&next.issue_token("viewer", &["--subscribe", "/"]));
    assert!(mesh.observer.process.is_running());

    fs::write(&key_path, next.read_file("token.pub")).unwrap();
    reload_relay(&mesh.edge, "reloaded");

    mesh.observer.process.wait_for_exit().assert_failure(1, &["unauthenticated", "has been removed"]);
    viewer.apply_interest(&["/"]);
    viewer.wait_for_frames(&TRACKS);
    assert!(viewer.history.list_events("session_closed").is_empty());
}

#[test]
fn closes_and_refuses_a_denied_relay_at_either_end_of_a_link() {
    let mesh = Mesh::start();
    mesh.origin.process.wait_for_stderr("certificate_serial=");
    let log = mesh.origin.process.get_stderr();
    let serial = log.split_once("certificate_serial=").unwrap().1.split('"').nth(1).unwrap().to_uppercase();
    let cases = [
        (&mesh.origin, format!("certificate_serials = ['{serial}']"), "edge", "handshake failed"),
        (&mesh.edge, "relay_ids = ['origin']".into(), "origin", "cannot connect to peer"),
    ];

    for (relay, deny_list, peer, refusal_message) in cases {
        mesh.reload_deny_list(relay, &deny_list);
        for message in ["link closed", refusal_message] {
            wait_until(message, || {
                relay
                    .process
                    .get_stderr()
                    .lines()
                    .any(|line| line.contains(message) && line.contains("deny list"))
            });
        }
        assert_eq!(relay.find_session(peer), None);
        mesh.reload_deny_list(relay, "");
        relay.wait_for_session(peer);
    }
}

#[test]
fn closes_a_link_whose_ca_is_removed() {
    let (mesh, next) = (Mesh::start(), Credentials::generate());
    next.issue_certificate("origin");
    for file_name in ["ca.pem", "origin.pem", "origin.key"] {
        fs::copy(next.get_path(file_name), mesh.credentials.get_path(file_name)).unwrap();
    }

    reload_relay(&mesh.origin, "reloaded");

    mesh.origin.process.wait_for_stderr("is no longer trusted");
    assert_eq!(mesh.origin.find_session("edge"), None);
}

#[test]
fn ends_denied_tracks_under_a_wider_interest_until_the_entry_is_removed() {
    let mut mesh = Mesh::start();

    mesh.reload_deny_list(&mesh.edge, DENY_FIRST_TRACK);
    mesh.assert_first_track_denied();
    assert_eq!(mesh.list_tracks(&mesh.origin), TRACKS);

    mesh.reload_deny_list(&mesh.edge, "");
    assert_eq!(mesh.observer.wait_for_event("track_started")["track"], TRACKS[0]);
    mesh.observer.wait_for_frames(&TRACKS);
}

#[test]
fn json_publisher_continues_after_its_only_track_is_denied() {
    let mut mesh = Mesh::start();
    mesh.reload_deny_list(&mesh.origin, DENY_FIRST_TRACK);
    let mut publisher =
        crate::harness::JsonPublisher::spawn(&[&mesh.origin], &mesh.staff_flags.append_to(&[]));

    publisher.write_frame("/league/match-1/clip", true, b"denied");
    publisher.process.wait_for_stderr("the relay has denied a track");
    publisher.write_frame("/league/match-3/clip", true, b"allowed");
    publisher.process.close_stdin();

    mesh.observer
        .receive_until("the allowed frame", |_, history| history.count_frames("/league/match-3/clip") == 1);
    publisher.process.wait_for_exit().assert_failure(1, &["/league/match-1/clip", "deny list"]);
}

#[test]
fn withholds_denied_tracks_of_a_publisher_from_the_whole_mesh() {
    let mut mesh = Mesh::start();

    mesh.reload_deny_list(&mesh.origin, DENY_FIRST_TRACK);
    let flags = mesh.staff_flags.append_to(&["/league/match-1/cam-2"]);
    let output = spawn_synthetic_publisher(&[&mesh.origin], &flags).wait_for_exit();

    output.assert_failure(1, &["/league/match-1/cam-2", "deny list"]);
    mesh.assert_first_track_denied();
    assert_eq!(mesh.observer.history.list_events("track_started").len(), TRACKS.len());
    mesh.publisher.wait_for_stderr("the relay has denied a track");
    // A flush must not wait for the readers from which a track is withheld.
    mesh.publisher.send_signal(Signal::SIGINT);
    mesh.publisher.wait_for_exit().assert_failure(1, &[TRACKS[0], "deny list"]);
    let event = mesh.observer.wait_for_event("track_ended");
    assert_eq!([&event["track"], &event["reason"]], [TRACKS[1], "finished"]);
}

#[test]
fn applies_the_list_of_a_configuration_file_from_start_up() {
    let directory = ConfigDirectory::create("auth.deny_list = 'deny.toml'");
    fs::write(directory.get_path("deny.toml"), format!("\u{feff}{DENY_FIRST_TRACK}\r\n")).unwrap();
    let relay = directory.start_relay("hub");
    let mut publisher = JsonPublisher::spawn(&[&relay], &[]);

    publisher.write_frame(TRACKS[0], true, b"frame");
    publisher.process.close_stdin();

    publisher.process.wait_for_exit().assert_failure(1, &[TRACKS[0], "deny list"]);
}

#[test]
fn revokes_a_subject_whichever_file_is_invalid() {
    let issuer = Issuer::generate();
    let directory = ConfigDirectory::create_with_tls("hub", &issuer, "auth.deny_list = 'deny.toml'");
    fs::write(directory.get_path("deny.toml"), "").unwrap();
    let (relay, [_, token_flag]) = (directory.start_relay("hub"), directory.get_client_flags());
    issuer.authority.pem.certificate.write_file(directory.get_path("client-ca.pem")).unwrap();
    let ca_flag = format!("--ca={}", directory.get_path("client-ca.pem"));

    for name in [
        "relay.toml",
        "deny.toml",
        "current/token.pub",
        "current/ca.pem",
        "current/relay.pem",
        "current/relay.key",
    ] {
        let labels = TokenLabels { subject: Some(name.into()), ..TokenLabels::default() };
        let token =
            issuer.signer.issue_labelled_token(&Permissions::all_tracks(), labels, 10 * TIMEOUT).unwrap();
        let mut viewer = JsonSubscriber::spawn(&[&relay], &[&ca_flag, "--token", &token, "/"]);
        viewer.wait_for_event("synced");
        fs::write(directory.get_path("deny.toml"), format!("subjects = ['{name}']")).unwrap();
        let content = fs::read_to_string(directory.get_path(name)).unwrap();

        fs::write(directory.get_path(name), format!("invalid\nsubjects = ['{name}']")).unwrap();
        reload_relay(&relay, "reload failed");

        viewer.process.wait_for_exit().assert_failure(1, &["deny list"]);
        run_command(&["ls", "--relay", &relay.address, &ca_flag, &token_flag]).assert_success();
        assert_eq!(relay.get_metric("reload_failed"), 1);
        fs::write(directory.get_path(name), content).unwrap();
        reload_relay(&relay, "reloaded");
        assert_eq!(relay.get_metric("reload_failed"), 0);
    }
}

#[test]
fn removes_a_ca_although_the_key_file_is_invalid() {
    let [own, other] = [(); 2].map(|()| Credentials::generate());
    let (own_ca, both_cas) = (own.read_file("ca.pem"), own.read_file("ca.pem") + &other.read_file("ca.pem"));
    [&own, &other]
        .iter()
        .for_each(|credentials| fs::write(credentials.get_path("ca.pem"), &both_cas).unwrap());
    let hub = own.start_relay("hub", &[]);
    let _edge = other.start_relay("edge", &[&hub]);

    fs::write(own.get_path("ca.pem"), own_ca).unwrap();
    fs::write(own.get_path("hub.key"), "").unwrap();
    reload_relay(&hub, "reload failed");

    hub.process.wait_for_stderr("is no longer trusted");
}
