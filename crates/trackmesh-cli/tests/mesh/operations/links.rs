//! The state, bit rate, lag and content of links, in `status`, `top`, the admin API and the metrics.

use serde_json::Value;
use trackmesh_bench::proxy::{LinkConditions, LinkProxy};

use crate::harness::{
    JsonSubscriber, Relay, ReservedAddress, run_command, spawn_synthetic_publisher, start_chain,
    wait_for_value,
};

#[track_caller]
fn wait_for_link(relay: &Relay, description: &str, condition: impl Fn(&Value) -> bool) -> Value {
    wait_for_value(&format!("a link of {} {description}", relay.id), || {
        let links: Vec<Value> = serde_json::from_str(&relay.request_admin("/v1/links").unwrap().1).unwrap();
        links.into_iter().find(&condition)
    })
}

/// Runs `command` at `relay` until a line starts with `start` and contains `texts`. Runs of spaces count as one.
#[track_caller]
fn wait_for_line(command: &str, relay: &Relay, start: &str, texts: &[&str]) -> String {
    wait_for_value(&format!("`{command}` prints {start:?} with {texts:?}"), || {
        let report = run_command(&[command, "--admin", &relay.admin_address]).assert_success();
        let mut lines = report.lines().map(|line| Vec::from_iter(line.split_whitespace()).join(" "));
        let is_found =
            lines.any(|line| line.starts_with(start) && texts.iter().all(|text| line.contains(text)));
        is_found.then_some(report)
    })
}

#[test]
fn lists_a_lost_peer_as_down_until_it_returns() {
    let [acceptor, mut lost, dialler] = start_chain();

    lost.process.kill();

    wait_for_line("status", &dialler, "r1 is down since 20", &["connection_lost", &lost.address, "refused"]);
    wait_for_line("status", &acceptor, "r1 is down since 20", &["connection_lost"]);
    wait_for_line("top", &dialler, "r2 r1 down", &["connection_lost"]);
    wait_for_link(&dialler, "has been down across redials", |link| {
        link["duration_ms"].as_u64() > Some(1_500)
    });
    assert_eq!(dialler.get_metric(r#"link_up{peer="r1"}"#), 0);
    // Only a relay that dials the peer knows that it is still part of the mesh.
    assert!(!acceptor.request_admin("/metrics").unwrap().1.contains("link_up{"));

    lost.restart();

    for relay in [&acceptor, &dialler] {
        assert!(!wait_for_line("status", relay, "r1 up", &[]).contains("down"));
        assert_eq!(relay.get_metric(r#"link_up{peer="r1"}"#), 1);
    }
}

#[test]
fn lists_a_peer_that_has_never_answered_by_its_address() {
    let [own, other] = [(); 2].map(|()| ReservedAddress::reserve());
    let flags = [own.address.clone(), other.address.clone()].map(|address| format!("--peer={address}"));
    let mut relay = Relay::spawn("edge", own, &[&flags[0], &flags[1]]);
    wait_for_value("the admin API answers", || relay.request_admin("/readyz").ok());

    let report =
        wait_for_line("status", &relay, &format!("{} is down since 20", other.address), &["refused"]);
    assert_eq!(report.matches("is down").count(), 1, "{report}");

    let _hub = Relay::spawn("hub", other, &[]);
    relay.wait_until_ready();
    assert!(!wait_for_line("status", &relay, "hub up", &[]).contains("down"));
}

#[test]
fn names_a_full_link_and_its_main_content_before_any_gap() {
    const HEAVY_PREFIX: &str = r#"/league/"match\17""#;
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let _guard = runtime.enter();
    let [origin, hub] = start_chain();
    let conditions = LinkConditions { bytes_per_second: Some(250_000.0), ..LinkConditions::default() };
    let proxy = LinkProxy::start(hub.address.parse().unwrap(), conditions).unwrap();
    let edge = Relay::start_with_flags("edge", &[], &["--peer", &proxy.address().to_string()]);
    let _publishers = [
        spawn_synthetic_publisher(&[&origin], &[HEAVY_PREFIX, "--count=2", "--frame-bytes=1300"]),
        spawn_synthetic_publisher(&[&origin], &["/league/scores", "--count=9", "--frame-bytes=100"]),
    ];
    let mut viewer = JsonSubscriber::spawn(&[&edge], &["/league"]);

    let link = wait_for_link(&hub, "lags", |link| link["state"] == "lagging" && link["peer"] == "edge");
    let metrics = hub.request_admin("/metrics").unwrap().1;

    let lag =
        metrics.lines().find_map(|line| line.strip_prefix(r#"trackmesh_link_lag_seconds{peer="edge"} "#));
    assert!(lag.unwrap().parse::<f64>().unwrap() > 0.25, "{metrics}");
    assert!(metrics.contains("\ntrackmesh_gaps_total{reason=\"overload\"} 0\n"), "{metrics}");
    assert!(
        metrics.contains(r#"_content_ratio{peer="edge",prefix="/league/\"match\\17\""} 0."#),
        "{metrics}"
    );
    let content = link["outbound"]["content"].as_array().unwrap();
    assert_eq!(
        Vec::from_iter(content.iter().map(|entry| &entry["prefix"])),
        [HEAVY_PREFIX, "/league/scores"]
    );

    for (relay, peer, direction) in [(&hub, "edge", "outbound"), (&edge, "r1", "inbound")] {
        wait_for_link(relay, "lags at the proxy's bit rate", |link| {
            let [bit_rate, lag_ms] =
                ["bits_per_second", "lag_ms"].map(|key| link[direction][key].as_u64().unwrap());
            link["peer"] == peer && (1_700_000..2_300_000).contains(&bit_rate) && lag_ms >= 500
        });
    }
    wait_for_line("status", &hub, "edge lagging", &["Mbit/s", HEAVY_PREFIX]);
    wait_for_line("status", &edge, "r1 lagging", &["Mbit/s", HEAVY_PREFIX]);
    wait_for_line("top", &origin, "r1 edge lagging", &["Mbit/s", HEAVY_PREFIX]);
    let top = run_command(&["top", "--json", "--count=1", "--admin", &edge.admin_address]).assert_success();
    let top: Value = serde_json::from_str(&top).unwrap();
    for (key, expected_ends) in [("fullest", ["r0", "r1"]), ("slowest", ["r1", "edge"])] {
        let [link] = &top[key].as_array().unwrap()[..] else { panic!("{top}") };
        assert_eq!([&link["relay"], &link["peer"]], expected_ends, "{top}");
    }

    viewer.process.kill();
    wait_for_line("top", &origin, "Slowest: none", &[]);
}
