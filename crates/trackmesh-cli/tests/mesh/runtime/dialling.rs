//! Dialling, redialling and duplicate links.

use std::net::TcpListener;
use std::time::{Duration, Instant};

use trackmesh::{ClientOptions, Subscriber};
use trackmesh_admin::api::RelayStatus;

use crate::harness::{
    Clients, ConfigDirectory, Relay, ReservedAddress, reload_relay, spawn_synthetic_publisher, wait_until,
};

/// Exceeds the longest redial delay.
const REDIAL_OBSERVATION_MS: u64 = 1_500;

/// Waits until every relay has `session_count` sessions, each at least `uptime_ms` old.
fn wait_for_stable_sessions(relays: &[Relay], session_count: usize, uptime_ms: u64) {
    for relay in relays {
        wait_until(&format!("relay {} has {session_count} stable sessions", relay.id), || {
            let sessions = relay.list_sessions();
            sessions.len() == session_count && sessions.iter().all(|session| session.uptime_ms >= uptime_ms)
        });
    }
}

/// 21 relays with one shared peer list are 210 pairs.
#[test]
fn relays_that_dial_each_other_keep_one_session() {
    let addresses: Vec<_> = (0..21).map(|_| ReservedAddress::reserve()).collect();
    let peers = addresses.iter().map(|reserved| reserved.address.as_str()).collect::<Vec<_>>().join(",");
    let spawn_relay = |(index, address)| Relay::spawn(&format!("r{index}"), address, &["--peer", &peers]);
    let mut relays: Vec<_> = addresses.into_iter().enumerate().map(spawn_relay).collect();
    relays.iter_mut().for_each(Relay::wait_until_ready);
    let count_duplicates = || relays.iter().map(|relay| relay.count_closes("duplicate_session")).sum::<u64>();

    wait_for_stable_sessions(&relays, 20, REDIAL_OBSERVATION_MS);
    let duplicate_count = count_duplicates();
    wait_for_stable_sessions(&relays, 20, 2 * REDIAL_OBSERVATION_MS);

    assert_eq!(count_duplicates(), duplicate_count);
    Clients::start(&[&relays[0]], &[&relays[20]]).assert_lossless_delivery();
    assert!(relays[20].list_sessions().iter().all(|session| session.inbound.duplicate_bytes == 0));
}

#[test]
fn remaining_session_has_the_higher_configured_cost_whichever_end_dialled() {
    for costs in [[30, 70], [70, 30]] {
        let [first, second] = [ReservedAddress::reserve(), ReservedAddress::reserve()];
        let directories = [(&second, costs[0]), (&first, costs[1])].map(|(peer, cost)| {
            ConfigDirectory::create(&format!("peers = [{{ address = {:?}, cost = {cost} }}]", peer.address))
        });
        let mut relays = [("a", first, &directories[0]), ("b", second, &directories[1])].map(
            |(id, address, directory)| {
                Relay::spawn(id, address, &["--config", &directory.get_path("relay.toml")])
            },
        );
        relays.iter_mut().for_each(Relay::wait_until_ready);

        wait_for_stable_sessions(&relays, 1, REDIAL_OBSERVATION_MS);

        assert_eq!(relays.each_ref().map(|relay| relay.list_sessions()[0].link_cost), [70, 70]);
    }
}

#[test]
fn relay_dials_its_own_address_once() {
    let (hub, own_address) = (Relay::start("hub", &[]), ReservedAddress::reserve());
    let peers = format!("{},{}", own_address.address, hub.address);
    let relay = Relay::spawn("r0", own_address, &["--peer", &peers]);

    relay.process.wait_for_stderr("the peer is this relay itself");
    wait_for_stable_sessions(&[hub], 1, REDIAL_OBSERVATION_MS);

    assert_eq!(relay.count_closes("self_dial"), 2, "one connection has two ends");
}

#[test]
fn log_names_an_id_that_two_live_relays_share() {
    for transit_count in 0..3 {
        let mut relays = vec![Relay::start("twin", &[])];
        for index in 0..transit_count {
            relays.push(Relay::start(&format!("r{index}"), &[&relays[index]]));
        }
        let flags = ["--peer", &relays[transit_count].address];
        let mut second_twin = Relay::spawn("twin", ReservedAddress::reserve(), &flags);
        second_twin.wait_until_ready();
        let _publisher = spawn_synthetic_publisher(&[&relays[0]], &["/track"]);
        relays.push(second_twin);

        wait_until(&format!("a relay logs the id conflict across {transit_count} transit relays"), || {
            let is_id_conflict =
                |line: &str| line.contains("two live relays have the same id") && line.contains("twin");
            relays.iter().any(|relay| relay.process.get_stderr().lines().any(is_id_conflict))
        });
    }
}

#[test]
fn peer_that_closes_every_connection_does_not_reset_the_backoff() {
    let peer = TcpListener::bind("127.0.0.1:0").unwrap();
    peer.set_nonblocking(true).unwrap();
    let start = Instant::now();
    let relay =
        Relay::spawn("r0", ReservedAddress::reserve(), &["--peer", &peer.local_addr().unwrap().to_string()]);

    for _ in 0..10 {
        wait_until("the relay redials", || peer.accept().is_ok());
    }

    // Each delay is at least a quarter of a ceiling that doubles from 20 ms to 1 s.
    assert!(start.elapsed() >= Duration::from_millis((1_260 + 3 * 1_000) / 4), "{:?}", start.elapsed());
    relay.process.wait_for_stderr("cannot connect to peer");
}

#[test]
fn two_thousand_clients_return_after_a_restart() {
    const CLIENT_COUNT: usize = 2_000;
    rlimit::increase_nofile_limit(u64::MAX).unwrap();
    let mut relay = Relay::start("r0", &[]);
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
    let connect =
        |_| runtime.block_on(Subscriber::connect([&relay.address], ClientOptions::default())).unwrap();
    let _subscribers: Vec<_> = (0..CLIENT_COUNT).map(connect).collect();

    relay.restart();

    wait_until("every client has reconnected", || relay.list_sessions().len() == CLIENT_COUNT);
}

#[test]
fn unresolvable_peer_delays_neither_a_later_peer_nor_readiness_with_it() {
    let late_address = ReservedAddress::reserve();
    // A name with an empty label fails to resolve without a DNS query.
    let peers = format!("empty..label:4443,{}", late_address.address.replace("127.0.0.1", "localhost"));
    let mut edge = Relay::spawn("edge", ReservedAddress::reserve(), &["--peer", &peers]);
    edge.process.wait_for_stderr("failed to lookup address");
    edge.process.wait_for_stderr("refused");

    let mut origin = Relay::spawn("origin", late_address, &[]);
    origin.wait_until_ready();
    edge.wait_until_ready();

    Clients::start(&[&origin], &[&edge]).assert_lossless_delivery();
    assert_eq!(
        edge.process.get_stderr().matches("empty..label").count(),
        1,
        "a repeated error is logged once"
    );
}

#[test]
fn relay_with_a_peer_is_not_ready_before_its_first_link() {
    let hub_address = ReservedAddress::reserve();
    let directory = ConfigDirectory::create(&format!(
        "isolation_timeout = '1h'\n[[peers]]\naddress = {:?}",
        hub_address.address
    ));
    let mut edge = directory.spawn_relay("edge");
    edge.process.wait_for_stderr("cannot connect to peer");
    wait_until("the start-up phase is over", || {
        let status: RelayStatus = serde_json::from_str(&edge.request_admin("/v1/relay").unwrap().1).unwrap();
        status.uptime_ms > 2_500
    });

    assert_eq!(edge.request_admin("/readyz").unwrap().0, 503);

    let _hub = Relay::spawn("hub", hub_address, &[]);
    edge.wait_until_ready();
}

#[test]
fn relay_whose_only_peer_is_itself_is_standalone() {
    let address = ReservedAddress::reserve();
    let directory = ConfigDirectory::create(&format!(
        "isolation_timeout = '1ms'\n[[peers]]\naddress = {:?}",
        address.address
    ));
    let mut relay = Relay::spawn("r0", address, &["--config", &directory.get_path("relay.toml")]);

    relay.wait_until_ready();
    reload_relay(&relay, "reloaded");

    assert_eq!(relay.request_admin("/readyz").unwrap().0, 200);
}
