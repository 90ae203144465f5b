//! The sessions of a client with the relays that it is not using.

use serde_json::json;

use crate::harness::{Clients, JsonPublisher, JsonSubscriber, Relay, start_chain, wait_until};

fn count_routes(relay: &Relay, peer: &str) -> Option<u64> {
    relay.find_session(peer).map(|session| session.outbound.route_count)
}

#[track_caller]
fn wait_for_clean_close(relay: &Relay) {
    wait_until("the session closes", || relay.get_metric("client_sessions") == 0);
    assert_eq!(["shutdown", "connection_lost"].map(|reason| relay.count_closes(reason)), [1, 0]);
}

#[test]
fn standby_carries_nothing_and_its_loss_is_not_reported() {
    let [primary, mut fallback] = start_chain();
    let mut clients = Clients::start(&[&primary, &fallback], &[&primary, &fallback]);
    fallback.wait_for_session("viewer");

    fallback.restart();

    wait_until("both clients have redialled", || fallback.get_metric("client_sessions") == 2);
    wait_until("the standby has no route", || count_routes(&fallback, "viewer") == Some(0));
    clients.assert_lossless_delivery();
    assert_eq!(clients.subscriber.history.list_events("session_closed").len(), 0);
    assert!(!clients.publisher.get_stderr().contains("session closed"));
}

#[test]
fn subscriber_uses_its_standby_while_its_relay_is_isolated() {
    let [origin, mut hub, primary] = start_chain();
    let mut clients = Clients::start(&[&origin], &[&primary, &origin]);

    hub.process.kill();
    wait_until("the standby is active", || count_routes(&origin, "viewer") == Some(2));
    hub.restart();

    wait_until("only the first relay is used", || {
        [&primary, &origin].map(|relay| count_routes(relay, "viewer")) == [Some(2), Some(0)]
    });
    clients.assert_lossless_delivery();
}

#[test]
fn exiting_publisher_closes_every_session() {
    let relays = start_chain::<3>();
    let mut publisher = JsonPublisher::spawn(&relays.each_ref(), &["--name", "encoder"]);
    relays.iter().for_each(|relay| _ = relay.wait_for_session("encoder"));

    publisher.process.close_stdin();

    publisher.process.wait_for_exit().assert_success();
    relays.iter().for_each(wait_for_clean_close);
}

#[test]
fn refused_subscriber_closes_its_standby_without_using_it() {
    let [primary, fallback] = start_chain();
    let mut subscriber = JsonSubscriber::spawn(&[&primary, &fallback], &["/a", "--name", "viewer"]);
    fallback.wait_for_session("viewer");

    subscriber.write_record(&json!({"type": "raw_edit", "remove": ["/b"]}));

    subscriber.process.wait_for_exit().assert_failure(1, &["unknown_prefix"]);
    wait_for_clean_close(&fallback);
    assert_eq!(fallback.get_metric("edits_received_total"), 0);
}
