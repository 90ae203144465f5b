//! Which relays `/v1/targets` and `top` list.

use nix::sys::signal::Signal;
use serde_json::{Value, json};

use crate::harness::{Relay, run_command, wait_until};

fn list_down_peers(relay: &Relay) -> Vec<String> {
    let output = run_command(&["top", "--json", "--admin", &relay.admin_address]);
    let ranking: Value = serde_json::from_str(&output.stdout).unwrap();
    ranking["down"].as_array().unwrap().iter().map(|link| link["peer"].as_str().unwrap().into()).collect()
}

#[test]
fn forgets_a_drained_relay_and_keeps_a_crashed_one() {
    let mut dialled = Relay::start("dialled", &[]);
    let hub = Relay::start("hub", &[&dialled]);
    let [mut drained, mut crashed, near] = ["drained", "crashed", "near"].map(|id| Relay::start(id, &[&hub]));
    let far = Relay::start_with_flags("far", &[&near], &["--group=venue"]);
    let targets = hub.wait_for_targets(
        "relay",
        &[&dialled, &hub, &drained, &crashed, &near, &far].map(|relay| &relay.admin_address),
    );
    let labels = json!({
        "__meta_trackmesh_id": "far", "__meta_trackmesh_group": "venue", "__meta_trackmesh_role": "hub", "__scheme__": "http"
    });
    assert!(targets.contains(&json!({ "targets": [far.admin_address], "labels": labels })), "{targets:?}");

    crashed.process.kill();
    for relay in [&mut drained, &mut dialled] {
        relay.process.send_signal(Signal::SIGTERM);
        relay.process.wait_for_exit().assert_success();
    }

    let remaining =
        hub.wait_for_targets("relay", &[&hub, &crashed, &near, &far].map(|relay| &relay.admin_address));
    assert!(remaining.iter().all(|target| targets.contains(target)), "{remaining:?}");
    wait_until("`top` lists only the crashed relay", || list_down_peers(&far) == ["crashed"]);
    // The hub's configuration still names it.
    assert_eq!(hub.get_metric(r#"link_up{peer="dialled"}"#), 0);
    assert_eq!(hub.request_admin("/v1/targets?kind=hub").unwrap().0, 400);
}
