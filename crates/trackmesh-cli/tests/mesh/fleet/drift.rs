//! What `verify` says about configurations.

use std::fs;

use crate::harness::{ConfigDirectory, Issuer, Relay, TLS_SETTINGS, reload_relay, run_command};

#[test]
fn names_the_relay_whose_settings_keys_or_deny_list_differ() {
    let issuer = Issuer::generate();
    let hub_directory = ConfigDirectory::create_with_tls("hub", &issuer, "limits.max_sessions = 999");
    let hub = hub_directory.start_relay("hub");
    let template = format!(
        "transit_cost = 1000\nauth.deny_list = 'deny.toml'\npeers = [{{ address = {:?} }}]\n",
        hub.address
    );
    let edges = ["edge-1", "edge-2", "edge-3"].map(|id| {
        let directory = ConfigDirectory::create_with_tls(id, &issuer, &template);
        fs::write(directory.get_path("deny.toml"), format!("# {id}")).unwrap();
        (directory.spawn_relay(id), directory)
    });
    edges.iter().for_each(|(edge, _)| _ = hub.wait_for_session(&edge.id));
    let verify_mesh =
        |flags: &[&str]| run_command(&[&["verify", "--admin", &hub.admin_address], flags].concat());
    assert!(verify_mesh(&[]).assert_success().ends_with("drift: none\n"));

    edges[0].1.write_settings(&format!("{TLS_SETTINGS}{template}timers.retention = '20s'"));
    fs::write(edges[1].1.get_path("deny.toml"), "subjects = ['ana']").unwrap();
    let keys = [&issuer, &Issuer::generate()].map(|issuer| issuer.signer.public_key.as_str().to_owned());
    fs::write(edges[2].1.get_path("current/token.pub"), keys.concat()).unwrap();
    edges.iter().for_each(|(edge, _)| reload_relay(edge, "reloaded"));

    let output = verify_mesh(&[]);
    output.assert_failure(1, &["a host has drifted"]);
    let lines = Vec::from_iter(output.stdout.lines().filter_map(|line| line.strip_prefix("drift: ")));
    let [settings, deny_list, keys] = lines[..] else { panic!("{output:?}") };
    assert_eq!(settings, "edge-1: timers.retention is 20s, but the default on 2 in group edge");
    assert!(
        deny_list.starts_with("edge-2: deny_list is ") && deny_list.ends_with("on 3 in the mesh"),
        "{deny_list}"
    );
    assert!(keys.starts_with("edge-3: token_keys is "), "{keys}");
    verify_mesh(&["--allow-drift"]).assert_success();
}

#[test]
fn compares_peers_only_within_a_configured_group() {
    let hub = Relay::start("hub", &[]);
    let first = Relay::start_with_flags("eu-1", &[&hub], &["--group=eu", "--threads=1"]);
    let verify_mesh = || run_command(&["verify", "--admin", &hub.admin_address]);
    verify_mesh().assert_success();

    let _second = Relay::start_with_flags("eu-2", &[&first], &["--group=eu", "--threads=1"]);

    let expected = format!("drift: eu-2: peers is {}, but {} on 1 in group eu\n", first.address, hub.address);
    let output = verify_mesh();
    assert!(output.stdout.ends_with(&expected), "{output:?}");
    run_command(&["config", "check", "--id=a", "--group=a b"]).assert_failure(2, &["ASCII letters"]);
}
