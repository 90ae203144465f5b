//! `sub --rewind`, and the `fetch` record.

use serde_json::json;

use crate::harness::{JsonPublisher, JsonSubscriber, start_chain};

#[test]
fn rewinds_and_fetches_through_a_relay_that_has_no_past_group() {
    let [origin, edge] = start_chain();
    let mut publisher = JsonPublisher::spawn(&[&origin], &[]);
    (0..3).for_each(|group| publisher.write_frame("/cam", true, &[group]));
    let mut subscriber = JsonSubscriber::spawn(&[&origin], &["/"]);
    let epoch = subscriber.receive_until("the last group", |event, _| event["group"] == 2)["epoch"].clone();

    let mut rewinder = JsonSubscriber::spawn(&[&edge], &["--rewind=1h", "/"]);
    assert_eq!([(); 3].map(|()| rewinder.wait_for_event("frame")["group"].clone()), [0, 1, 2]);

    for (group, event, field, expected) in
        [(1, "fetched", "payloads", json!(["AQ=="])), (2, "fetch_failed", "reason", json!("incomplete"))]
    {
        subscriber.write_record(&json!({"type": "fetch", "track": "/cam", "epoch": epoch, "group": group}));
        assert_eq!(subscriber.wait_for_event(event)[field], expected);
    }
}

#[test]
fn switch_starts_at_a_new_group_although_the_subscriber_rewinds() {
    let [origin, edge] = start_chain();
    let mut publisher = JsonPublisher::spawn(&[&origin], &[]);
    (0..3).for_each(|group| publisher.write_frame("/cam/sd", true, &[group]));
    JsonSubscriber::spawn(&[&origin], &["/"]).receive_until("the last group", |event, _| event["group"] == 2);
    let mut rewinder = JsonSubscriber::spawn(&[&edge], &["--rewind=1h", "/cam/hd"]);

    rewinder.write_record(&json!({"type": "switch", "from": "/cam/hd", "to": "/cam/sd"}));

    crate::harness::wait_until("the edge sends the past groups", || {
        edge.list_sessions()
            .iter()
            .any(|session| session.kind != "relay" && session.outbound.frame_count >= 3)
    });
    publisher.write_frame("/cam/sd", true, &[3]);
    assert_eq!(rewinder.wait_for_event("frame")["group"], 3);
}
