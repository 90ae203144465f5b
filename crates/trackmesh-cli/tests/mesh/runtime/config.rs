//! Configuration sources and errors.

use crate::harness::{ConfigDirectory, Issuer, Output, Process, Relay, run_command};

fn check_config(directory: &ConfigDirectory, variables: &[(&str, &str)], flags: &[&str]) -> Output {
    let mut command = Process::create_command(env!("CARGO_BIN_EXE_trackmesh"));
    command.args(["config", "check", &directory.get_path("relay.toml")]).args(flags);
    Process::spawn_command(command.envs(variables.iter().copied())).wait_for_exit()
}

fn check_settings(settings: &str) -> Output {
    check_config(&ConfigDirectory::create(settings), &[], &[])
}

#[test]
fn flag_overrides_variable_which_overrides_file() {
    let directory = ConfigDirectory::create("id = 'file'\nlisten = '127.0.0.1:1'\nadmin = '127.0.0.1:2'");
    let variables =
        [("TRACKMESH_ID", "variable"), ("TRACKMESH_LISTEN", "127.0.0.1:3"), ("TRACKMESH_PEER", "a:1, b:2")];

    let summary = check_config(&directory, &variables, &["--id", "flag"]).assert_success();

    assert!(summary.contains("id flag, listen 127.0.0.1:3, admin 127.0.0.1:2, peers 2"), "{summary}");
}

#[test]
fn byte_order_mark_and_crlf_change_nothing() {
    let settings = "id = 'r1'\n\n[[peers]]\naddress = 'hub:4443'\n[limits]\ncache_bytes = '2 GiB'\n";
    let windows_settings = format!("\u{feff}{}", settings.replace('\n', "\r\n"));

    assert_eq!(check_settings(&windows_settings).assert_success(), check_settings(settings).assert_success());
}

#[test]
fn invalid_setting_is_reported_with_its_line_and_value() {
    for (table, line, expected_text) in [
        ("", "lisen = '127.0.0.1:1'", "unknown field `lisen`"),
        ("", "listen = '4443'", "HOST:PORT"),
        ("", "listen = '0.0.0.0:4443'", "requires TLS"),
        ("", "admin = '0.0.0.0:9090'", "requires TLS and a token key"),
        ("", "threads = 0", "nonzero"),
        ("", "transit_cost = -1", "invalid value"),
        ("", "congestion_control = 'bbq'", "unavailable"),
        ("", "peers = [{ address = 'a:1', cost = 0 }]", "nonzero"),
        ("", "peers = [{ address = 'a:1' }, { address = 'a:1' }]", "listed twice"),
        ("[[peers]]", "address = '192.0.2.1:4443'", "requires TLS"),
        ("", "tls.ca = 'ca.pem'", "requires `tls.cert`"),
        ("[auth]", "token_keys = ['missing.pub']", "/missing.pub"),
        ("[timers]", "retension = '10s'", "unknown field `retension`"),
        ("[timers]", "retention = 10", "expected a duration"),
        ("[timers]", "retention = '1s'", "must exceed"),
        ("[limits]", "max_sessions = 0", "nonzero"),
        ("[limits]", "cache_bytes = 'lots'", "invalid value"),
    ] {
        check_settings(&format!("id = 'r1'\n{table}\n{line}\n"))
            .assert_failure(2, &["relay.toml", "line 3", line, expected_text]);
    }
}

#[test]
fn error_in_a_flag_does_not_cite_the_file() {
    let directory = ConfigDirectory::create("id = 'r1'\nlisten = '127.0.0.1:1'");

    let output = check_config(&directory, &[], &["--listen", "0.0.0.0:4443"]);

    output.assert_failure(2, &["0.0.0.0:4443 requires TLS"]);
    assert!(!output.stderr.contains("relay.toml"), "{output:?}");
}

#[test]
fn id_defaults_to_the_certificate_and_must_match_it() {
    let directory = ConfigDirectory::create_with_tls("eu-1", &Issuer::generate(), "listen = '0.0.0.0:4443'");

    assert!(check_config(&directory, &[], &[]).assert_success().contains("id eu-1,"));
    check_config(&directory, &[], &["--id", "eu-2"]).assert_failure(2, &["eu-1", "eu-2"]);
}

#[test]
fn relay_distinguishes_bad_input_from_a_failure() {
    let running = Relay::start("r0", &[]);

    run_command(&["relay"]).assert_failure(2, &["`id` is missing"]);
    run_command(&["relay", "--config", "missing.toml"]).assert_failure(2, &["missing.toml"]);
    run_command(&["relay", "--id", "r1", "--listen", &running.address])
        .assert_failure(1, &["cannot bind", &running.address]);
}

#[test]
fn port_zero_is_logged_as_the_bound_port() {
    let relay = Process::spawn(&["relay", "--id", "r0", "--listen", "127.0.0.1:0", "--log-format", "json"]);
    relay.wait_for_stderr("listening");

    let line: serde_json::Value = serde_json::from_str(relay.get_stderr().lines().next().unwrap()).unwrap();

    run_command(&["ls", "--relay", line["listen"].as_str().unwrap()]).assert_success();
}
