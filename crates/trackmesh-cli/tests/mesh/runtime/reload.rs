//! SIGHUP.

use std::fs;
use std::time::{Duration, Instant};

use super::{format_peers, is_forwarding};
use crate::harness::{
    Clients, ConfigDirectory, Issuer, Output, Relay, TLS_SETTINGS, reload_relay, run_command, wait_until,
};

fn list_tracks(relay: &Relay, [ca_flag, token_flag]: [&str; 2]) -> Output {
    run_command(&["ls", "--relay", &relay.address, ca_flag, token_flag])
}

#[test]
fn reload_adds_reprices_and_removes_peers_without_a_gap() {
    let origin = Relay::start("origin", &[]);
    let [left, right] = ["left", "right"].map(|id| Relay::start(id, &[&origin]));
    let directory = ConfigDirectory::create(&format_peers(&[(&left, 10)]));
    let edge = directory.start_relay("edge");
    let mut clients = Clients::start(&[&origin], &[&edge]);
    let left_session_id = edge.wait_for_session("left").id;
    let set_peers = |peers: &[(&Relay, u32)]| {
        directory.write_settings(&format_peers(peers));
        reload_relay(&edge, "reloaded");
    };

    set_peers(&[(&left, 10), (&right, 50)]);
    assert_eq!(right.wait_for_session("edge").link_cost, 50);
    set_peers(&[(&left, 100), (&right, 50)]);
    wait_until("traffic moves to the cheaper link", || {
        is_forwarding(&right, "edge") && !is_forwarding(&left, "edge")
    });
    set_peers(&[(&left, 100)]);
    wait_until("the removed link closes", || edge.find_session("right").is_none());

    assert_eq!(edge.wait_for_session("left").id, left_session_id);
    clients.assert_lossless_delivery();
}

#[test]
fn reload_applies_limits_and_keeps_them_after_a_bad_file() {
    let directory = ConfigDirectory::create("");
    let relay = directory.start_relay("r0");
    let mut clients = Clients::start(&[&relay], &[&relay]);

    for (settings, expected_text) in [
        ("limits.max_sessions = 2", "reloaded"),
        ("limits.max_sesions = 9", "unknown field `max_sesions`"),
        ("limits.max_sessions = 9\nthreads = 3", "changing `threads` requires a restart"),
    ] {
        directory.write_settings(settings);
        reload_relay(&relay, expected_text);
        run_command(&["ls", "--relay", &relay.address]).assert_failure(1, &["too_many_sessions"]);
    }

    clients.assert_lossless_delivery();
}

#[test]
fn rotation_applies_to_new_handshakes_and_a_mismatched_pair_is_refused() {
    let [old_issuer, new_issuer] = [Issuer::generate(), Issuer::generate()];
    let hub_directory = ConfigDirectory::create_with_tls("hub", &old_issuer, "");
    let hub = hub_directory.start_relay("hub");
    let start_relay = |id, issuer, peers: &[_]| {
        ConfigDirectory::create_with_tls(id, issuer, &format_peers(peers)).start_relay(id)
    };
    let edge = start_relay("edge", &old_issuer, &[(&hub, 10)]);
    let [old_ca, old_token] = hub_directory.get_client_flags();
    let mut clients = Clients::start_with_flags(&[&hub], &[&edge], &[&old_ca, &old_token]);
    let old_key = fs::read(hub_directory.get_path("current/relay.key")).unwrap();
    let dialling = ConfigDirectory::create_with_tls("dialling", &new_issuer, &format_peers(&[(&hub, 10)]));
    let dialling = dialling.spawn_relay("dialling");
    let dialled = start_relay("dialled", &new_issuer, &[]);
    dialling.process.wait_for_stderr("invalid peer certificate");

    let trust_paths = ["current/ca.pem", "current/token.pub"].map(|name| hub_directory.get_path(name));
    let old_contents = trust_paths.each_ref().map(|path| fs::read(path).unwrap());
    hub_directory.install_credentials("hub", &new_issuer);
    for (path, old_content) in trust_paths.iter().zip(old_contents) {
        fs::write(path, [old_content, fs::read(path).unwrap()].concat()).unwrap();
    }
    hub_directory.write_settings(&format!("{TLS_SETTINGS}{}", format_peers(&[(&dialled, 10)])));
    reload_relay(&hub, "reloaded");
    hub.wait_for_session("dialling");
    hub.wait_for_session("dialled");
    fs::write(hub_directory.get_path("current/relay.key"), old_key).unwrap();
    reload_relay(&hub, "keeping the last good configuration");

    let [new_ca, new_token] = hub_directory.get_client_flags();
    list_tracks(&hub, [&new_ca, &new_token]).assert_success();
    list_tracks(&hub, [&old_ca, &new_token]).assert_failure(1, &["invalid peer certificate"]);
    clients.assert_lossless_delivery();

    hub_directory.install_credentials("hub", &new_issuer);
    reload_relay(&hub, "reloaded");
    list_tracks(&hub, [&new_ca, &old_token]).assert_failure(1, &["unauthenticated"]);
}

#[test]
fn isolated_relay_is_not_ready_unless_the_timeout_is_zero() {
    let mut hub = Relay::start("hub", &[]);
    let peers = format_peers(&[(&hub, 10)]);
    let directory = ConfigDirectory::create(&peers);
    let (standalone, mut edge) = (Relay::start("standalone", &[]), directory.start_relay("edge"));
    let get_readiness = |relay: &Relay| relay.request_admin("/readyz").unwrap().0;
    edge.wait_for_session("hub");

    let kill_time = Instant::now();
    hub.process.kill();

    wait_until("the edge is not ready", || get_readiness(&edge) == 503);
    assert!(kill_time.elapsed() >= Duration::from_secs(5));
    assert_eq!((edge.get_metric("ready"), get_readiness(&standalone)), (0, 200));
    for (isolation_timeout, expected_status) in [("0s", 200), ("1s", 503), ("1h", 200), ("5s", 503)] {
        directory.write_settings(&format!("isolation_timeout = '{isolation_timeout}'\n{peers}"));
        reload_relay(&edge, "reloaded");
        assert_eq!(get_readiness(&edge), expected_status, "{isolation_timeout}");
    }
    hub.restart();
    edge.wait_until_ready();
}

#[test]
fn reload_signal_during_start_up_does_not_kill_the_relay() {
    let directory = ConfigDirectory::create("auth.deny_list = 'deny.toml'");
    let path = directory.get_path("deny.toml");
    nix::unistd::mkfifo(&*path, nix::sys::stat::Mode::S_IRWXU).unwrap();
    let mut relay = directory.spawn_relay("r0");

    // Opening the pipe returns when the relay reads its files.
    let pipe = fs::File::options().write(true).open(&path).unwrap();
    fs::remove_file(&path).unwrap();
    fs::write(&path, "prefixes = ['/league']").unwrap();
    relay.process.send_signal(nix::sys::signal::Signal::SIGHUP);
    drop(pipe);

    relay.wait_until_ready();
    relay.process.wait_for_stderr("deny_list_entries=1");
}

#[test]
fn damaged_ca_file_does_not_block_a_renewed_certificate() {
    let issuer = Issuer::generate();
    let directory = ConfigDirectory::create_with_tls("hub", &issuer, "");
    let hub = directory.start_relay("hub");
    let old_expiry = hub.get_metric("certificate_expiry_timestamp_seconds");
    let pair =
        issuer.authority.issue_relay_certificate(&"hub".parse().unwrap(), &[], Duration::from_secs(600));
    let pair = pair.unwrap();

    for (name, text) in [
        ("relay.pem", pair.certificate.as_str()),
        ("relay.key", pair.private_key.as_str()),
        ("ca.pem", "-----BEGIN"),
    ] {
        fs::write(directory.get_path(&format!("current/{name}")), text).unwrap();
    }
    reload_relay(&hub, "ca.pem");

    assert!(hub.get_metric("certificate_expiry_timestamp_seconds") < old_expiry);
}
