//! SIGTERM and SIGINT.

use nix::sys::signal::Signal;

use super::{format_peers, is_forwarding};
use crate::harness::{
    Clients, ConfigDirectory, JsonSubscriber, Relay, TRACKS, spawn_synthetic_publisher, wait_until,
};

/// Returns an origin, a transit relay with `settings`, and an edge that has no other path.
fn start_single_path(settings: &str) -> [Relay; 3] {
    let transit = ConfigDirectory::create(settings).start_relay("transit");
    let [origin, edge] = ["origin", "edge"].map(|id| Relay::start(id, &[&transit]));
    [origin, transit, edge]
}

#[test]
fn sigterm_moves_traffic_before_links_close_although_a_client_does_not_read() {
    // No timeout removes the stopped client or ends the drain.
    let settings = "drain_timeout = '1h'\ntimers = { close_timeout = '1h', retention = '3h' }";
    let mut transit = ConfigDirectory::create(settings).start_relay("transit");
    let backup = Relay::start("backup", &[]);
    let origin = Relay::start("origin", &[&transit, &backup]);
    let edge = ConfigDirectory::create(&format_peers(&[(&transit, 10), (&backup, 500)])).start_relay("edge");
    let mut clients = Clients::start(&[&origin], &[&edge]);
    wait_until("traffic takes the cheaper path", || is_forwarding(&transit, "edge"));
    let mut stopped_client = JsonSubscriber::spawn(&[&transit], &["/"]);
    stopped_client.wait_for_frames(&TRACKS);
    stopped_client.process.send_signal(Signal::SIGSTOP);

    transit.process.send_signal(Signal::SIGTERM);

    // The relay exits before its deadline only if no neighbour has interest in it.
    transit.process.wait_for_exit().assert_success();
    clients.assert_lossless_delivery();
    assert_eq!(clients.subscriber.history.list_events("track_interrupted").len(), 0);
}

#[test]
fn draining_relay_is_not_ready_and_forwards_until_a_second_signal() {
    let [origin, mut transit, edge] = start_single_path("drain_timeout = '1h'");
    let mut clients = Clients::start(&[&origin], &[&edge]);

    transit.process.send_signal(Signal::SIGTERM);
    transit.process.wait_for_stderr("draining");

    assert_eq!(transit.request_admin("/readyz").unwrap().0, 503);
    clients.subscriber.apply_interest(&["/league"]);
    clients.subscriber.wait_for_frames(&TRACKS);
    transit.process.send_signal(Signal::SIGINT);
    transit.process.wait_for_exit().assert_success();
    edge.process.wait_for_stderr("the relay is shutting down");
}

#[test]
fn relay_exits_at_the_deadline_when_traffic_cannot_move() {
    let [origin, mut transit, edge] = start_single_path("drain_timeout = '200ms'");
    let _clients = Clients::start(&[&origin], &[&edge]);

    transit.process.send_signal(Signal::SIGTERM);

    transit.process.wait_for_stderr("traffic remains at the drain deadline");
    transit.process.wait_for_exit().assert_success();
}

#[test]
fn clients_stay_on_a_draining_origin_while_their_fallback_is_down() {
    // Transit traffic that cannot move keeps the origin draining.
    let [upstream, origin, edge] = start_single_path("drain_timeout = '1h'");
    let _transit_publisher = spawn_synthetic_publisher(&[&upstream], &["/cup"]);
    let mut transit_subscriber = JsonSubscriber::spawn(&[&edge], &["/cup"]);
    transit_subscriber.wait_for_frames(&["/cup"]);
    let mut fallback = Relay::start("fallback", &[]);
    let mut clients = Clients::start(&[&origin, &fallback], &[&origin, &fallback]);
    let session_id = origin.wait_for_session("viewer").id;
    fallback.process.kill();

    origin.process.send_signal(Signal::SIGTERM);
    origin.process.wait_for_stderr("draining");

    clients.assert_lossless_delivery();
    assert_eq!(origin.wait_for_session("viewer").id, session_id);
}

#[test]
fn clients_leave_a_draining_relay_and_its_standby_sessions_do_not_delay_it() {
    let mut draining = ConfigDirectory::create("drain_timeout = '1h'").start_relay("draining");
    let fallback = Relay::start("fallback", &[&draining]);
    let mut clients = Clients::start(&[&draining, &fallback], &[&draining, &fallback]);
    let _other_publisher = spawn_synthetic_publisher(&[&fallback, &draining], &["/cup", "--name", "standby"]);
    draining.wait_for_session("standby");

    draining.process.send_signal(Signal::SIGTERM);

    draining.process.wait_for_exit().assert_success();
    clients.assert_lossless_delivery();
    assert_eq!(clients.subscriber.history.list_events("track_interrupted").len(), 0);
}
