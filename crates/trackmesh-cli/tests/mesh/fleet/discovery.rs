//! A peer entry with a DNS name and a `count`.

use nix::sys::signal::Signal;

use crate::harness::{
    ConfigDirectory, HubName, JsonSubscriber, Relay, ReservedAddress, run_command, spawn_synthetic_publisher,
    wait_until,
};

const TRACKS: [&str; 2] = ["/league/cam-1", "/venue/cam-1"];

fn spawn_relay(
    id: &str,
    listen: ReservedAddress,
    name: &HubName,
    settings: &str,
) -> (Relay, ConfigDirectory) {
    let directory = ConfigDirectory::create(&settings.replace("NAME", &name.address));
    let flags = ["--config", &directory.get_path("relay.toml")];
    (Relay::spawn_with_command(name.create_command(), id, listen, &flags), directory)
}

#[test]
fn is_not_ready_until_it_has_count_links_and_follows_the_name_without_a_gap() {
    let (name, addresses) = HubName::create::<4>();
    let origin = Relay::start("origin", &[]);
    let mut indexes = 0..;
    let hubs = addresses.map(|address| {
        Relay::spawn(&format!("hub-{}", indexes.next().unwrap()), address, &["--peer", &origin.address])
    });
    let settings = "transit_cost = 1000\npeers = [{ address = 'NAME', count = 2 }]";
    let (mut edge, _directory) = spawn_relay("edge", ReservedAddress::reserve(), &name, settings);
    edge.process.wait_for_stderr("cannot resolve a peer's name");
    name.set_addresses(&[&hubs[0].address]);
    edge.wait_for_links(&["hub-0"]);
    wait_until("the start timeout has passed", || edge.wait_for_session("hub-0").uptime_ms > 1_600);
    assert_eq!(edge.request_admin("/readyz").unwrap().0, 503);
    assert_eq!(edge.get_metric("missing_links"), 1);
    let report = run_command(&["status", "--admin", &edge.admin_address]).assert_success();
    assert!(report.contains("warning: 1 of the 2 expected links with hubs.test:"), "{report}");
    name.set_addresses(&[&hubs[0].address, &hubs[1].address]);
    edge.wait_until_ready();
    let _publishers = [(&origin, TRACKS[0]), (&edge, TRACKS[1])]
        .map(|(relay, track)| spawn_synthetic_publisher(&[relay], &[track]));
    let mut viewers = [&origin, &edge].map(|relay| JsonSubscriber::spawn(&[relay], &["/"]));
    viewers.iter_mut().for_each(|viewer| viewer.wait_for_frames(&TRACKS));

    name.set_addresses(&[&hubs[2].address, &hubs[3].address]);

    edge.wait_for_links(&["hub-2", "hub-3"]);
    viewers.iter_mut().for_each(|viewer| _ = viewer.assert_continuous_until_now(&TRACKS));
    let report = run_command(&["top", "--admin", &origin.admin_address]).assert_success();
    assert!(!report.contains("Down"), "{report}");
}

#[test]
fn replaces_a_hub_that_drains_or_crashes_and_returns_to_it() {
    let (name, addresses) = HubName::create::<2>();
    let origin = Relay::start("origin", &[]);
    let mut ids = ["hub-0", "hub-1"].into_iter();
    let mut hubs =
        addresses.map(|address| Relay::spawn(ids.next().unwrap(), address, &["--peer", &origin.address]));
    hubs.iter_mut().for_each(Relay::wait_until_ready);
    name.set_addresses(&[&hubs[0].address, &hubs[1].address]);
    let settings = "transit_cost = 1000\npeers = [{ address = 'NAME', count = 1 }]";
    let (mut edge, _directory) = spawn_relay("edge", ReservedAddress::reserve(), &name, settings);
    edge.wait_until_ready();
    hubs.sort_by_key(|hub| edge.find_session(&hub.id).is_none());
    let _publisher = spawn_synthetic_publisher(&[&origin], &TRACKS);
    let mut viewer = JsonSubscriber::spawn(&[&edge], &["/"]);
    viewer.wait_for_frames(&TRACKS);

    for signal in [Signal::SIGTERM, Signal::SIGKILL] {
        hubs[0].process.send_signal(signal);
        assert!(!hubs[0].process.wait_for_exit().stderr.contains("drain deadline"));
        edge.wait_for_links(&[&hubs[1].id]);
        hubs[0].restart();
        edge.wait_for_links(&[&hubs[0].id]);
        viewer.assert_continuous_until_now(&TRACKS);
    }
}

#[test]
fn links_hubs_that_are_in_their_own_name() {
    let (name, addresses) = HubName::create::<3>();
    name.set_addresses(&addresses.each_ref().map(|address| &address.address));
    let mut ids = ["a", "b", "c"].into_iter();
    let settings = "peers = [{ address = 'NAME', count = 9, min_count = 1 }]";
    let mut hubs = addresses.map(|address| spawn_relay(ids.next().unwrap(), address, &name, settings));

    for ((hub, _), peers) in hubs.iter_mut().zip([["b", "c"], ["a", "c"], ["a", "b"]]) {
        hub.wait_until_ready();
        hub.wait_for_links(&peers);
        wait_until("no link is missing", || hub.get_metric("missing_links") == 0);
    }
}

#[test]
fn refuses_counts_that_cannot_be_met() {
    for (entry, expected_error) in [
        ("address = '127.0.0.1:1', count = 2", "requires a DNS name"),
        ("address = 'hubs.test:1', count = 0", "nonzero"),
        ("address = 'hubs.test:1', count = 2, min_count = 3", "at least as high"),
        ("address = 'hubs.test:1', min_count = 1", "requires a `count`"),
    ] {
        let directory = ConfigDirectory::create(&format!("id = 'edge'\npeers = [{{ {entry} }}]"));
        run_command(&["config", "check", &directory.get_path("relay.toml")])
            .assert_failure(2, &["line 2", expected_error]);
    }
}
