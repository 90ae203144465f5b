//! Certificates, and who may act as a relay.

use std::os::unix::fs::PermissionsExt;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use trackmesh::TlsConfig;
use trackmesh_auth::RelayTls;
use trackmesh_proto::{
    CloseCode, Credential, Endpoint, RelayConfig, RelayCore, SessionEvent, SessionOptions, Timestamp,
};
use trackmesh_transport::dial_tls;

use super::credentials::Credentials;
use crate::harness::{Relay, ReservedAddress, TIMEOUT, run_command};

/// Dials `relay` with `tls`, and says `HELLO` as relay `claimed_id`. Returns the relay's close code.
async fn claim_relay_id(relay: &Relay, tls: TlsConfig, claimed_id: &str) -> CloseCode {
    let now = Timestamp::ZERO;
    let mut core = RelayCore::new(now, RelayConfig::new(claimed_id.parse().unwrap()), 1);
    let options = SessionOptions { is_dialler: true, credential: Credential::Trusted, ..Default::default() };
    let session = core.open_session(now, options);
    let (mut hello, mut answer) = (Vec::new(), Vec::new());
    assert_eq!(core.poll_writable(now), Some(session));
    core.poll_output(now, session, &mut hello, 4096);

    let mut stream = dial_tls(&relay.address, &tls).await.unwrap();
    stream.write_all(&hello).await.unwrap();
    stream.flush().await.unwrap();
    // The connection may end without a TLS `close_notify`.
    let _ = tokio::time::timeout(TIMEOUT, stream.read_to_end(&mut answer)).await.unwrap();

    core.handle_input(now, session, &answer);
    let find_code = |event| match event {
        SessionEvent::Closed { reason, is_remote: true, .. } => Some(reason.code),
        _ => None,
    };
    std::iter::from_fn(|| core.poll_session_event()).find_map(find_code).expect("the relay sends `CLOSE`")
}

#[tokio::test]
async fn refuses_a_client_that_claims_to_be_a_relay() {
    let credentials = Credentials::generate();
    let hub = credentials.start_relay("hub", &[]);
    let tls = TlsConfig::from_ca_file(credentials.get_path("ca.pem")).unwrap();

    assert_eq!(claim_relay_id(&hub, tls, "edge").await, CloseCode::Unauthenticated);
}

#[tokio::test]
async fn refuses_a_relay_with_the_certificate_of_another_id() {
    let credentials = Credentials::generate();
    let hub = credentials.start_relay("hub", &[]);
    let flags = credentials.issue_certificate("edge");
    let [ca, certificate, key] = ["ca.pem", "edge.pem", "edge.key"].map(|name| credentials.get_path(name));
    let tls = RelayTls::load_files(ca.as_ref(), certificate.as_ref(), key.as_ref()).unwrap();

    for id in ["venue", "Edge"] {
        assert_eq!(
            claim_relay_id(&hub, tls.client_config.clone().into(), id).await,
            CloseCode::IdentityMismatch
        );
        let output = run_command(&flags.append_to(&["relay", "--id", id, "--listen", "127.0.0.1:0"]));
        output.assert_failure(2, &["edge.pem", id]);
    }
}

#[test]
fn refuses_the_wrong_ca_in_both_directions() {
    let (credentials, other) = (Credentials::generate(), Credentials::generate());
    let hub = credentials.start_relay("hub", &[]);
    let client_flags = other.issue_token("viewer", &["--subscribe", "/"]);
    run_command(&client_flags.append_to(&["ls", "--relay", &hub.address]))
        .assert_failure(1, &["check the CA"]);

    // The outsider trusts the hub, so only the hub's check can keep them apart.
    std::fs::write(other.get_path("ca.pem"), other.read_file("ca.pem") + &credentials.read_file("ca.pem"))
        .unwrap();
    let flags = other.issue_certificate("outsider");
    let _outsider =
        Relay::spawn("outsider", ReservedAddress::reserve(), &flags.append_to(&["--peer", &hub.address]));

    hub.process.wait_for_stderr("UnknownIssuer");
    assert_eq!(hub.list_sessions(), []);
}

#[test]
fn writes_private_files_for_their_owner_and_overwrites_no_key() {
    let credentials = Credentials::generate();
    credentials.issue_certificate("hub");
    credentials.issue_token("viewer", &["--subscribe", "/league"]);
    let private_files = ["ca.key", "hub.key", "token.key", "viewer.jwt"];
    let expected_contents = private_files.map(|name| credentials.read_file(name));
    let (directory, key) = (credentials.get_path(""), credentials.get_path("token.key"));

    for arguments in [
        &["cert", "ca", "--output-dir", &directory][..],
        &["cert", "issue", "edge", "hub", "--ca-dir", &directory, "--output-dir", &directory],
        &["token", "keygen", "--output-dir", &directory],
        &["token", "issue", "--admin", "--key", &key, "--output", &key],
    ] {
        run_command(arguments).assert_failure(2, &["exists"]);
    }

    assert_eq!(private_files.map(|name| credentials.read_file(name)), expected_contents);
    assert!(!std::fs::exists(credentials.get_path("edge.pem")).unwrap());
    for name in private_files {
        assert_eq!(
            std::fs::metadata(credentials.get_path(name)).unwrap().permissions().mode() & 0o777,
            0o600
        );
    }
}

#[test]
fn token_check_prints_the_grant_or_the_refusal() {
    let (credentials, other) = (Credentials::generate(), Credentials::generate());
    let flags = credentials.issue_token("viewer", &["--subscribe", "league/", "--subscribe", "/cup"]);
    let check_token = |owner: &Credentials| {
        run_command(&flags.append_to(&["token", "check", "--key", &owner.get_path("token.pub")]))
    };

    let grant: serde_json::Value = serde_json::from_str(&check_token(&credentials).assert_success()).unwrap();

    assert_eq!(grant["subscribe"], serde_json::json!(["/cup", "/league"]));
    check_token(&other).assert_failure(1, &["signature"]);
}

#[test]
fn replaces_a_token_that_follows_a_byte_order_mark() {
    let credentials = Credentials::generate();
    credentials.issue_token("viewer", &["--subscribe", "/league"]);
    let old_token = credentials.read_file("viewer.jwt");
    std::fs::write(credentials.get_path("viewer.jwt"), format!("\u{feff}\r\n{old_token}")).unwrap();

    credentials.issue_token("viewer", &["--subscribe", "/cup"]);

    let new_token = credentials.read_file("viewer.jwt");
    assert!(new_token.starts_with("eyJ") && new_token != old_token);
}
