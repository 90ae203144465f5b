//! Main and backup encoders of one broadcast.

use std::time::Duration;

use moq_tokio::moq_net::{Timestamp, broadcast, origin};
use tokio::sync::watch;

use super::clients::{Gateway, MoqClient, await_with_timeout, read_frame};
use crate::harness::{JsonSubscriber, start_chain};

/// Publishes `cam`, whose catalog names `video` and the track `label`. Each payload is `label`. The encoder
/// freezes while the result is false, and ends its tracks when that is dropped.
fn start_encoder(
    gateway: &Gateway,
    label: &'static str,
    source_priority: u8,
    group_frames: usize,
) -> watch::Sender<bool> {
    let client = gateway.connect_url("http", &format!("/?source_priority={source_priority}"));
    let broadcast = client.published.create_broadcast("cam").unwrap();
    let mut tracks = ["catalog.json", "video", label].map(|name| broadcast.create_track(name, None).unwrap());
    let catalog = serde_json::json!({"tracks": {"video": {}}, "track": label});
    tracks[0].write_frame(Timestamp::now(), catalog.to_string()).unwrap();
    broadcast.announce(origin::Route::default()).unwrap();
    let (sender, is_running) = watch::channel(true);
    tokio::spawn(async move {
        while is_running.has_changed().is_ok() {
            let running_tracks = tracks[1..].iter_mut().filter(|_| *is_running.borrow());
            let mut groups = Vec::from_iter(running_tracks.map(|track| track.append_group().unwrap()));
            for frame_count in 1..=group_frames {
                for group in &mut groups {
                    group.write_frame(Timestamp::now(), label).unwrap();
                    if frame_count == group_frames {
                        group.finish().unwrap();
                    }
                }
                tokio::time::sleep(Duration::from_millis(30)).await;
            }
        }
        tracks.iter().for_each(|track| track.finish().unwrap());
        drop((client.connection.closed().await, broadcast));
    });
    sender
}

/// Reads a frame of each track as a player does, catalog first. Returns the label that they all have.
async fn read_label(broadcast: &broadcast::Consumer) -> Option<String> {
    let read_payload = async |name: &str| {
        let mut track = broadcast.track(name).ok()?.subscribe(None).await.ok()?;
        // A live subscription abandons a group when the next begins.
        loop {
            if let Ok(Some(frame)) = read_frame(&mut track.recv_group().await.ok()??).await {
                return Some(frame.payload);
            }
        }
    };
    let catalog: serde_json::Value = serde_json::from_slice(&read_payload("catalog.json").await?).unwrap();
    let label = catalog["track"].as_str().unwrap();
    for name in ["video", label] {
        assert_eq!(read_payload(name).await?, label, "track {name} is not from the catalog's encoder");
    }
    Some(label.into())
}

/// Follows the announcements of `cam` until one is from the encoder `label`.
async fn wait_for_encoder(viewer: &MoqClient, label: &str) {
    loop {
        let broadcast =
            await_with_timeout("the broadcast", viewer.viewed.routed_broadcast("cam")).await.unwrap();
        if await_with_timeout("the tracks", read_label(&broadcast))
            .await
            .is_some_and(|actual| actual == label)
        {
            return;
        }
        await_with_timeout(&format!("the announcement of {label}"), broadcast.closed()).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn switches_whole_broadcasts_by_source_priority() {
    let relays = start_chain::<2>();
    let gateways = relays.each_ref().map(|relay| Gateway::start(relay, &[]));
    for backup_gateway in &gateways {
        let main = start_encoder(&gateways[0], "main", 200, 1);
        // Only a source with a known frame interval can stall.
        JsonSubscriber::spawn(&[&relays[1]], &["/cam/main"])
            .receive_until("1 s of frames", |_, history| history.count_frames("/cam/main") > 100);
        let _backup = start_encoder(backup_gateway, "backup", 100, 1);
        JsonSubscriber::spawn(&[&relays[1]], &["/cam/backup"]).wait_for_frames(&["/cam/backup"]);
        let viewer = gateways[1].connect_client();
        wait_for_encoder(&viewer, "main").await;

        for (is_running, expected_label) in [(false, "backup"), (true, "main")] {
            main.send_replace(is_running);
            wait_for_encoder(&viewer, expected_label).await;
        }
        drop(main);
        wait_for_encoder(&viewer, "backup").await;
        wait_for_encoder(&gateways[1].connect_client(), "backup").await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn backup_that_returns_within_a_group_repeats_no_frame() {
    let [relay] = start_chain();
    let gateway = Gateway::start(&relay, &[]);
    let viewer = gateway.connect_client();
    let subscribe_backup = async || {
        wait_for_encoder(&viewer, "backup").await;
        let mut track = viewer.subscribe_track("cam", "video").await.unwrap();
        let group = await_with_timeout("a group", track.recv_group()).await.unwrap().unwrap();
        (track, group.sequence)
    };
    let _backup = start_encoder(&gateway, "backup", 100, 130);
    let (_track, first_sequence) = subscribe_backup().await;

    let main = start_encoder(&gateway, "main", 200, 1);
    wait_for_encoder(&viewer, "main").await;
    drop(main);

    let (_, second_sequence) = subscribe_backup().await;
    assert!(second_sequence > first_sequence, "group {second_sequence} follows group {first_sequence}");
}
