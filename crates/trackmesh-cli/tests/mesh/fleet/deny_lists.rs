//! A deny list at an HTTPS URL.

use trackmesh_admin::api::RelayStatus;
use trackmesh_auth::{DenyListStatus, Permissions, TokenLabels};

use crate::harness::{
    ConfigDirectory, Issuer, JsonSubscriber, ListServer, Relay, TIMEOUT, reload_relay, run_command,
    spawn_synthetic_publisher, wait_for_value,
};

const TRACKS: [&str; 2] = ["/league/match-1/cam-1", "/league/match-17/cam-1"];
const TAKEDOWN: &str = "prefixes = ['/league/match-1']\nversion = 7\n";

fn start_relay(server: &ListServer) -> Relay {
    Relay::start_with_flags("edge", &[], &server.get_flags().each_ref().map(String::as_str))
}

#[track_caller]
fn wait_for_list(relay: &Relay, condition: impl Fn(&DenyListStatus) -> bool) -> DenyListStatus {
    wait_for_value("the deny list has the expected state", || {
        let status: RelayStatus = serde_json::from_str(&relay.request_admin("/v1/relay").unwrap().1).unwrap();
        Some(status.configuration.unwrap().deny_list).filter(&condition)
    })
}

#[track_caller]
fn wait_for_error(relay: &Relay, text: &str) -> DenyListStatus {
    wait_for_list(relay, |list| list.error.as_ref().is_some_and(|error| error.contains(text)))
}

#[test]
fn takes_a_track_down_and_lifts_that_with_a_higher_version() {
    let server = ListServer::start("");
    let relay = start_relay(&server);
    let _publisher = spawn_synthetic_publisher(&[&relay], &TRACKS);
    let mut viewer = JsonSubscriber::spawn(&[&relay], &["/league"]);
    viewer.wait_for_frames(&TRACKS);

    server.silence_open_connections();
    server.set_list(TAKEDOWN);

    let event = viewer.wait_for_event("track_ended");
    assert_eq!([&event["track"], &event["reason"]], [TRACKS[0], "denied"]);
    server.set_list("version = 8");
    viewer.wait_for_frames(&TRACKS);
    viewer.history.assert_continuous(TRACKS[1]);
}

#[test]
fn polls_with_conditional_requests_on_one_connection() {
    let server = ListServer::start(TAKEDOWN);
    let _relay = start_relay(&server);

    let requests = server.wait_for_requests(3);

    assert!(requests[0].starts_with("get /deny.toml?key=secret "), "{requests:?}");
    assert!(requests[0].contains("authorization: basic b3bzonnly3jlda=="), "{requests:?}");
    assert!(requests[1..].iter().all(|request| request.contains("if-none-match")), "{requests:?}");
    assert!(server.count_connections() < requests.len());
}

#[test]
fn keeps_a_takedown_through_each_bad_answer_and_shows_no_credential() {
    let server = ListServer::start(TAKEDOWN);
    let relay = start_relay(&server);
    let expected = wait_for_list(&relay, |list| list.entry_count == 1);
    let plaintext_redirect =
        format!("302 Found\r\nLocation: {}\r\n\r\n", server.url.replace("https:", "http:"));

    for (response, expected_error) in [
        ("503 Service Unavailable\r\n\r\n", "503"),
        ("200 OK\r\nContent-Length: 0\r\n\r\n", "lacks 1 of the entries"),
        ("200 OK\r\nContent-Length: 11\r\n\r\nversion = 6", "7 is in force"),
        ("200 OK\r\nContent-Length: 99\r\n\r\nversion = 8", "error reading a body"),
        ("200 OK\r\nContent-Length: 6\r\n\r\n<html>", "line 1"),
        ("200 OK\r\nContent-Length: 40000000\r\n\r\n", "exceeds 33554432 bytes"),
        (&plaintext_redirect, "must be `https`"),
    ] {
        server.set_response(response);
        assert_eq!(wait_for_error(&relay, expected_error).digest, expected.digest, "{response}");
    }

    let outputs =
        ["status", "verify"].map(|command| run_command(&[command, "--admin", &relay.admin_address]));
    assert!(outputs[0].stdout.contains("warning: the deny list is stale: redirect"), "{outputs:?}");
    assert!(outputs[1].stdout.contains("stale: edge: deny list: redirect"), "{outputs:?}");
    outputs[1].assert_failure(1, &["drifted"]);
    let [status, metrics] = ["/v1/relay", "/metrics"].map(|path| relay.request_admin(path).unwrap().1);
    assert!(metrics.contains("\ntrackmesh_deny_list_failed 1.0\n"), "{metrics}");
    for text in [status, metrics, relay.process.get_stderr(), format!("{outputs:?}")] {
        assert!(!text.contains("secret"), "{text}");
    }
    server.set_list(TAKEDOWN);
    wait_for_list(&relay, |list| list.error.is_none());
}

#[test]
fn restarts_with_the_last_good_list_and_never_without_one() {
    let server = ListServer::start("");
    let mut relay = start_relay(&server);
    server.set_list(TAKEDOWN);
    let expected = wait_for_list(&relay, |list| list.entry_count == 1);
    server.set_response("503 Service Unavailable\r\n\r\n");
    wait_for_error(&relay, "503");

    relay.restart();

    assert_eq!(wait_for_error(&relay, "503").digest, expected.digest);
    let [url, ca, state] = server.get_flags();
    let output = run_command(&["relay", "--id=new", "--listen=127.0.0.1:0", &url, &ca, &state]);
    output.assert_failure(1, &["cannot get deny list https://127.0.0.1:", "503"]);
    server.set_list("version = 6");
    relay.restart();
    assert_eq!(wait_for_error(&relay, "7 is in force").digest, expected.digest);
}

#[test]
fn refuses_an_unverified_server_and_bad_settings() {
    let (server, other_server) = (ListServer::start(""), ListServer::start(""));
    let ([url, ca, _], [_, other_ca, _]) = (server.get_flags(), other_server.get_flags());
    run_command(&["config", "check", "--id=edge", &url, &ca]).assert_success();
    for (settings, flags, expected_error) in [
        (format!("auth.deny_list = {:?}", server.url), vec![&*other_ca], "invalid peer certificate"),
        (format!("auth.deny_list = {:?}", server.url), vec![], "invalid peer certificate"),
        (format!("auth.deny_list = {:?}", server.url.replace("https", "http")), vec![], "must be `https`"),
        (format!("auth.deny_list = {:?}", server.url.replace("//", "/")), vec![], "cannot read"),
        (format!("auth.deny_list = {}", server.url), vec![], "line 1"),
    ] {
        let directory = ConfigDirectory::create(&settings);
        let path = directory.get_path("relay.toml");
        let output = run_command(&[&["config", "check", "--id=edge", &path], &*flags].concat());
        output.assert_failure(2, &[expected_error]);
        assert!(!output.stderr.contains("secret"), "{output:?}");
    }
    let state = format!("--state-dir={}", server.get_path("ca.pem/state"));
    run_command(&["relay", "--id=edge", &url, &ca, &state]).assert_failure(2, &["auth.state_directory"]);
}

#[test]
fn moves_from_a_file_to_a_redirecting_url_at_a_reload_and_revokes_a_subject() {
    let (issuer, server, mirror) = (Issuer::generate(), ListServer::start(""), ListServer::start(""));
    let directory = ConfigDirectory::create_with_tls("edge", &issuer, "auth.deny_list = 'deny.toml'");
    std::fs::write(directory.get_path("deny.toml"), TAKEDOWN).unwrap();
    let authorities =
        [&server, &mirror].map(|server| std::fs::read_to_string(server.get_path("ca.pem")).unwrap());
    std::fs::write(directory.get_path("list-ca.pem"), authorities.concat()).unwrap();
    let relay = directory.start_relay("edge");
    let labels = TokenLabels { subject: Some("ana".into()), ..TokenLabels::default() };
    let token = issuer.signer.issue_labelled_token(&Permissions::all_tracks(), labels, 10 * TIMEOUT).unwrap();
    let flags = [&directory.get_client_flags()[0], "--name=ana", "--token", &token, "/"];
    let mut viewer = JsonSubscriber::spawn(&[&relay], &flags);
    relay.wait_for_session("ana");
    server.set_response("404 Not Found\r\n\r\n");

    let settings = "auth.deny_list_ca = 'list-ca.pem'\nauth.state_directory = 'state'";
    directory.write_settings(&format!(
        "{}{settings}\nauth.deny_list = {:?}",
        crate::harness::TLS_SETTINGS,
        server.url
    ));
    reload_relay(&relay, "reloaded");

    assert_eq!(wait_for_error(&relay, "404").entry_count, 1);
    mirror.set_list("subjects = ['ana']");
    let location = mirror.url.replace("ops:secret@", "");
    server.set_response(&format!("307 Temporary Redirect\r\nLocation: {location}\r\n\r\n"));
    viewer.process.wait_for_exit().assert_failure(1, &["unauthenticated", "deny list"]);
    assert!(!mirror.wait_for_requests(1)[0].contains("authorization"));
}
