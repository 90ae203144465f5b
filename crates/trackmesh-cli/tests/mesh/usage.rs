//! Exit statuses and error messages of the client commands.

use std::process::Stdio;

use crate::harness::{ConfigDirectory, Issuer, Process, Relay, ReservedAddress, run_command};

#[test]
fn exits_with_one_and_names_each_relay_if_none_answers() {
    let (first, second) = (ReservedAddress::reserve(), ReservedAddress::reserve());
    let relays = format!("{},{}", first.address, second.address);

    for [command, argument] in [["pub", "--json"], ["sub", "--json"], ["ls", "/"]] {
        let output = run_command(&[command, argument, "--relay", &relays]);
        output.assert_failure(1, &["no relay answered", &first.address, &second.address, "refused"]);
        assert_eq!(output.stdout, "");
    }
}

#[test]
fn exits_with_two_for_invalid_arguments() {
    let unused = ReservedAddress::reserve();
    let cases: [(&[&str], &str); 14] = [
        (&["ls", "--relay", "localhost"], "\"localhost\" is not HOST:PORT"),
        (&["ls", "/a//b"], "empty segment"),
        (&["ls", "--ca", "missing.pem"], "cannot load CA file \"missing.pem\""),
        (&["ls", "--ca", "Cargo.toml"], "BEGIN CERTIFICATE"),
        (&["ls", "--token-file", "missing.jwt"], "cannot read token file \"missing.jwt\""),
        (&["ls", "--name", &"n".repeat(256)], "`name` has 256 bytes"),
        (&["sub"], "PREFIX"),
        (&["pub"], "TRACK"),
        (&["pub", "/"], "`/` is not a track path"),
        (&["pub", "/a", "--fps", "0"], "--fps"),
        (&["pub", "/a", "--source-priority", "256"], "'--source-priority <0-255>': 256 is not in 0..=255"),
        (&["pub", "/a", "--source-priority", "-1"], "'--source-priority <0-255>': -1 is not in 0..=255"),
        (&["pub", "/a", "--priority", "high"], "invalid value 'high' for '--priority <0-255>'"),
        (&["pub", "/a", "--json"], "cannot be used with"),
    ];

    for (arguments, expected_message) in cases {
        run_command(&[arguments, &["--relay", &unused.address]].concat())
            .assert_failure(2, &[expected_message]);
    }
}

#[test]
fn exits_quietly_when_stdout_is_closed() {
    let relay = Relay::start("r0", &[]);
    let (_, closed_pipe) = std::io::pipe().unwrap();
    let mut command = Process::create_command(env!("CARGO_BIN_EXE_trackmesh"));
    command.args(["sub", "/"]).env("TRACKMESH_RELAY", &relay.address);

    let output = command.stdout(closed_pipe).stderr(Stdio::piped()).output().unwrap();

    assert!(output.status.success() && output.stderr.is_empty(), "{output:?}");
}

#[test]
fn prints_readable_events_without_json() {
    let relay = Relay::start("r0", &[]);
    let _publisher = Process::spawn(&["pub", "--relay", &relay.address, "/league/cam-1"]);
    let subscriber = Process::spawn(&["sub", "--relay", &relay.address, "/league"]);
    let mut lines = std::iter::repeat_with(|| subscriber.receive_line()).take(30);

    for expected_text in ["interest     /league", "started      /league/cam-1", "receiving    1 track,"] {
        assert!(lines.any(|line| line.contains(expected_text)), "no line contains {expected_text:?}");
    }
}

#[test]
fn prints_completions_that_name_the_flags() {
    for shell in ["bash", "zsh", "fish"] {
        assert!(run_command(&["completions", shell]).assert_success().contains("token-file"));
    }
}

#[test]
fn names_a_mismatch_between_tls_and_plaintext() {
    let directory = ConfigDirectory::create_with_tls("tls", &Issuer::generate(), "");
    let (tls_relay, plaintext_relay) = (directory.start_relay("tls"), Relay::start("plaintext", &[]));
    let [ca_flag, _] = directory.get_client_flags();

    run_command(&["ls", "--relay", &tls_relay.address]).assert_failure(1, &["the relay requires TLS"]);
    run_command(&["ls", "--relay", &plaintext_relay.address, &ca_flag]).assert_failure(1, &["not use TLS"]);
}

/// Linux would deliver a connection to 0.0.0.0 to the relay's loopback listener.
#[test]
fn sends_no_token_in_plaintext_to_a_non_loopback_address() {
    let relay = Relay::start("r0", &[]);
    let address = relay.address.replace("127.0.0.1", "0.0.0.0");

    run_command(&["ls", "--relay", &address, "--token", "secret"]).assert_failure(1, &["requires TLS"]);
}
