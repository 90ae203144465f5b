//! `pub --json` encoders that lose one track.

use std::time::Duration;

use serde_json::json;

use crate::harness::{JsonPublisher, JsonSubscriber, Relay};

const VIDEO: &str = "/cam/video";

#[test]
fn backup_replaces_a_publisher_whose_continuous_track_stops() {
    let relay = Relay::start("r0", &[]);
    let mut subscriber = JsonSubscriber::spawn(&[&relay], &[VIDEO]);
    subscriber.wait_for_event("synced");
    let [mut main, mut backup] =
        ["200", "100"].map(|priority| JsonPublisher::spawn(&[&relay], &["--source-priority", priority]));
    let write_frame = |publisher: &mut JsonPublisher, track, payload| {
        let record = json!({"type": "frame", "track": track, "group_start": true, "continuous": true, "payload": payload});
        publisher.process.write_stdin(format!("{record}\n"));
    };

    // Each payload is valid base64.
    for (main_tracks, expected_payload) in [(&["/cam/audio", VIDEO][..], "main"), (&["/cam/audio"], "back")] {
        std::thread::scope(|scope| {
            let reader = scope.spawn(|| {
                subscriber.receive_until(expected_payload, |event, history| {
                    event["payload"] == expected_payload && history.count_frames(VIDEO) > 20
                });
            });
            while !reader.is_finished() {
                main_tracks.iter().for_each(|track| write_frame(&mut main, *track, "main"));
                write_frame(&mut backup, VIDEO, "back");
                std::thread::sleep(Duration::from_millis(30));
            }
        });
    }
}
