//! Relays, publishers and subscribers that crash or pause (P1, P4).

use std::thread::sleep;
use std::time::Duration;

use nix::sys::signal::Signal;

use crate::harness::{
    Clients, JsonPublisher, JsonSubscriber, Relay, TRACKS, spawn_synthetic_publisher, start_chain, wait_until,
};

/// Returns a hub and two relays that dial it.
fn start_star() -> [Relay; 3] {
    let hub = Relay::start("hub", &[]);
    let [left, right] = ["left", "right"].map(|id| Relay::start(id, &[&hub]));
    [hub, left, right]
}

fn check_diamond_failover(signal: Signal) {
    let [origin, left, right] = start_star();
    let edge = Relay::start("edge", &[&left, &right]);
    let mut clients = Clients::start(&[&origin], &[&edge]);
    let has_routes = |relay: &&Relay| relay.wait_for_session("edge").outbound.route_count > 0;

    [&left, &right].into_iter().find(has_routes).unwrap().process.send_signal(signal);

    clients.assert_lossless_delivery();
}

fn check_subscriber_failover(signal: Signal) {
    let [origin, primary, fallback] = start_star();
    let mut clients = Clients::start(&[&origin], &[&primary, &fallback]);

    primary.process.send_signal(signal);

    clients.subscriber.wait_for_event("session_closed");
    clients.assert_lossless_delivery();
}

fn check_publisher_failover(signal: Signal) {
    let [edge, primary, fallback] = start_star();
    let mut clients = Clients::start(&[&primary, &fallback], &[&edge]);

    primary.process.send_signal(signal);

    clients.publisher.wait_for_stderr("session closed; reconnecting");
    clients.assert_lossless_delivery();
}

#[test]
fn diamond_loses_nothing_when_the_transit_relay_crashes() {
    check_diamond_failover(Signal::SIGKILL);
}

#[test]
fn diamond_loses_nothing_when_the_transit_relay_pauses() {
    check_diamond_failover(Signal::SIGSTOP);
}

#[test]
fn subscriber_moves_to_its_fallback_when_its_relay_crashes() {
    check_subscriber_failover(Signal::SIGKILL);
}

#[test]
fn subscriber_moves_to_its_fallback_when_its_relay_pauses() {
    check_subscriber_failover(Signal::SIGSTOP);
}

#[test]
fn publisher_moves_to_its_fallback_when_its_relay_crashes() {
    check_publisher_failover(Signal::SIGKILL);
}

#[test]
fn publisher_moves_to_its_fallback_when_its_relay_pauses() {
    check_publisher_failover(Signal::SIGSTOP);
}

// Bug 816 is open.
#[test]
#[should_panic(expected = "`gaps` is")]
fn crashed_origin_causes_no_prefix_gap_if_its_publisher_reconnects() {
    let [edge, mut primary, fallback] = start_star();
    let mut clients = Clients::start(&[&primary, &fallback], &[&edge]);

    primary.process.kill();
    sleep(Duration::from_secs(7));
    primary.restart();
    // This wait fails once the bug is fixed.
    clients.subscriber.wait_for_event("prefix_gap");

    clients.assert_lossless_delivery();
    let gaps = clients.subscriber.history.list_events("prefix_gap");
    assert!(gaps.is_empty(), "`gaps` is {gaps:?}");
}

#[test]
fn first_connection_skips_dead_and_paused_relays() {
    let [mut dead, paused, live] = ["dead", "paused", "live"].map(|id| Relay::start(id, &[]));
    dead.process.kill();
    paused.process.send_signal(Signal::SIGSTOP);

    Clients::start(&[&dead, &paused, &live], &[&paused, &dead, &live]).assert_lossless_delivery();
}

#[test]
fn clients_resume_after_their_only_relay_restarts() {
    let mut relay = Relay::start("r0", &[]);
    let mut clients = Clients::start(&[&relay], &[&relay]);

    relay.process.kill();
    clients.subscriber.wait_for_event("track_interrupted");
    clients.subscriber.request_interest(&["/league/match-17"]);
    relay.restart();

    assert_eq!(clients.subscriber.wait_for_event("edit_applied")["prefixes"][0], "/league/match-17");
    clients.assert_lossless_delivery();
}

#[test]
fn subscriber_resumes_after_a_pause_that_closes_its_session() {
    let relay = Relay::start("r0", &[]);
    let mut clients = Clients::start(&[&relay], &[&relay]);

    clients.subscriber.process.send_signal(Signal::SIGSTOP);
    wait_until("the relay closes the silent session", || relay.find_session("viewer").is_none());
    clients.subscriber.process.send_signal(Signal::SIGCONT);

    clients.assert_lossless_delivery();
}

#[test]
fn publisher_exits_only_after_a_relay_has_every_record() {
    let mut relay = Relay::start("r0", &[]);
    let mut subscriber = JsonSubscriber::spawn(&[&relay], &["/"]);
    let mut publisher = JsonPublisher::spawn(&[&relay], &[]);
    publisher.write_frame(TRACKS[0], true, b"before the crash");
    subscriber.wait_for_event("frame");

    relay.process.kill();
    publisher.write_frame(TRACKS[0], false, b"after the crash");
    publisher.process.close_stdin();
    subscriber.wait_for_event("track_interrupted");
    assert!(publisher.process.is_running());
    relay.restart();

    publisher.process.wait_for_exit().assert_success();
    assert_eq!(subscriber.wait_for_event("track_ended")["reason"], "finished");
    assert_eq!(subscriber.history.list_frames(TRACKS[0])[1].payload, b"after the crash");
}

#[test]
fn restarted_publisher_starts_a_new_epoch_at_group_zero() {
    let [origin, edge] = start_chain();
    let mut subscriber = JsonSubscriber::spawn(&[&edge], &["/league"]);
    let mut publisher = spawn_synthetic_publisher(&[&origin], &TRACKS[..1]);
    let old_start = subscriber.wait_for_event("track_started");

    publisher.kill();
    subscriber.wait_for_event("track_interrupted");
    let _new_publisher = spawn_synthetic_publisher(&[&origin], &TRACKS[..1]);

    assert_eq!(subscriber.wait_for_event("track_ended")["reason"], "lost");
    let new_start = subscriber.wait_for_event("track_started");
    assert_ne!(new_start["epoch"], old_start["epoch"]);
    assert_eq!(new_start["group"], 0);
    subscriber.wait_for_frames(&TRACKS[..1]);
}

#[test]
fn signalled_publisher_fails_if_no_relay_answers() {
    let mut relay = Relay::start("r0", &[]);
    let mut clients = Clients::start(&[&relay], &[&relay]);
    relay.process.kill();

    clients.publisher.send_signal(Signal::SIGTERM);

    clients.publisher.wait_for_exit().assert_failure(1, &["stopped before a relay confirmed every record"]);
}
