//! SIGTERM and SIGINT.

use nix::sys::signal::Signal;

use super::{format_peers, is_forwarding};
use crate::harness::{Clients, ConfigDirectory, JsonSubscriber, Relay, TRACKS, wait_until};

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
fn clients_return_to_a_draining_origin_when_their_fallback_is_down() {
    // The origin serves the tracks of a publisher that it has sent away for one retention.
    let settings = "drain_timeout = '1h'\ntimers = { retention = '1h' }";
    let (origin, mut fallback) =
        (ConfigDirectory::create(settings).start_relay("origin"), Relay::start("fallback", &[]));
    let mut clients = Clients::start(&[&origin, &fallback], &[&origin, &fallback]);
    fallback.process.kill();

    origin.process.send_signal(Signal::SIGTERM);

    assert_eq!(clients.subscriber.wait_for_event("session_closed")["reason"], "draining");
    clients.assert_lossless_delivery();
}
