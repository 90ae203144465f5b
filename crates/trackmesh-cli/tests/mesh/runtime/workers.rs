//! Relays whose sessions run on worker threads. `TRACKMESH_MIN_THREADS=3` runs any other test that way.

use crate::harness::{Clients, Relay, wait_until};

const FLAGS: [&str; 2] = ["--threads=3", "--min-threads=3"];

#[test]
fn workers_deliver_every_frame_across_the_restart_of_a_hub() {
    let origin = Relay::start_with_flags("origin", &[], &FLAGS);
    let mut hub = Relay::start_with_flags("hub", &[&origin], &FLAGS);
    let edge = Relay::start_with_flags("edge", &[&hub], &FLAGS);
    let mut clients = Clients::start(&[&origin], &[&edge]);

    hub.restart();

    edge.wait_for_session("hub");
    clients.assert_lossless_delivery();
    for relay in [&origin, &hub, &edge] {
        wait_until("a worker has sessions", || relay.get_metric("workers") > 0);
        assert!(relay.get_metric("exclusive_section_microseconds_total") > 0);
    }
}

#[test]
fn relay_with_one_thread_starts_no_worker() {
    let relay = Relay::start_with_flags("r0", &[], &["--threads=1", "--min-threads=3"]);

    Clients::start(&[&relay], &[&relay]).assert_lossless_delivery();

    assert_eq!(relay.get_metric("exclusive_section_microseconds_total"), 0);
}
