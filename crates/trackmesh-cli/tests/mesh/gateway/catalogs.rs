//! Encoders whose catalogs and tracks change.

use std::time::Duration;

use moq_tokio::moq_net::{Error, Timestamp, origin, track};
use tokio::task::JoinSet;

use super::clients::{Gateway, VIDEO_TRACK, await_with_timeout, expect_group, read_frame};
use crate::harness::{JsonSubscriber, Relay};

/// Writes a group every 30 ms, until `track` closes or the result is dropped.
fn write_groups(mut track: track::Producer, payload: &'static str) -> JoinSet<()> {
    JoinSet::from_iter([async move {
        while track.write_frame(Timestamp::now(), payload).is_ok() {
            tokio::time::sleep(Duration::from_millis(30)).await;
        }
    }])
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn main_encoder_without_its_video_yields_to_the_backup() {
    let relay = Relay::start("r0", &[]);
    let gateway = Gateway::start(&relay, &[]);
    let [main, backup] =
        [2, 1].map(|priority| gateway.connect_url("http", &format!("/?source_priority={priority}")));
    let viewer = gateway.connect_client();
    for name in ["aborted", "finished", "absent"] {
        let mut subscriber = JsonSubscriber::spawn(&[&relay], &[&format!("/{name}")]);
        let mut camera = main.create_camera(name);
        let catalog = serde_json::json!({"video": {"renditions": {VIDEO_TRACK: {}, "audio": {}}}});
        camera.catalog.write_frame(Timestamp::now(), catalog.to_string()).unwrap();
        let _audio = write_groups(camera.broadcast.create_track("audio", None).unwrap(), "main");
        let _video = write_groups(camera.video.clone(), "main");
        if name == "absent" {
            camera.video.clone().abort(Error::Cancel).unwrap();
        }
        camera.broadcast.announce(origin::Route::default()).unwrap();
        subscriber.wait_for_frames(&[&format!("/{name}/audio")]);
        let backup_camera = backup.publish_camera(name);
        let _backup_video = write_groups(backup_camera.video.clone(), "backup");
        let _backup_audio =
            write_groups(backup_camera.broadcast.create_track("audio", None).unwrap(), "backup");
        backup_camera.catalog.clone().write_frame(Timestamp::now(), catalog.to_string()).unwrap();

        match name {
            "aborted" => camera.video.clone().abort(Error::Cancel).unwrap(),
            "finished" => camera.video.finish().unwrap(),
            _ => {}
        }

        let read_payload = async || {
            let mut track = viewer.subscribe_track(name, VIDEO_TRACK).await.ok()?;
            Some(read_frame(&mut track.recv_group().await.ok()??).await.ok()??.payload)
        };
        await_with_timeout(&format!("the backup of {name} video"), async {
            while read_payload().await.is_none_or(|payload| payload != "backup") {
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        })
        .await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn serves_a_finished_catalog_to_later_viewers() {
    let relay = Relay::start("r0", &[]);
    let ingest = Gateway::start(&relay, &[]);
    let encoder = ingest.connect_client();
    let camera = encoder.publish_camera("cam");
    JsonSubscriber::spawn(&[&relay], &["/"])
        .receive_until("the catalog", |event, _| event["track"] == "/cam/catalog.json");

    camera.catalog.finish().unwrap();

    for _ in 0..2 {
        let gateway = Gateway::start(&relay, &[]);
        let viewer = gateway.connect_client();
        let mut catalog = viewer.subscribe_track("cam", "catalog.json").await.unwrap();
        let mut group = await_with_timeout("the catalog", catalog.recv_group()).await.unwrap().unwrap();
        assert!(read_frame(&mut group).await.unwrap().is_some());
        assert!(await_with_timeout("the end", catalog.recv_group()).await.unwrap().is_none());
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn copies_a_track_that_is_aborted_and_created_again() {
    let relay = Relay::start("r0", &[]);
    let [ingest, egress] = [(); 2].map(|()| Gateway::start(&relay, &[]));
    let (encoder, viewer) = (ingest.connect_client(), egress.connect_client());
    for (name, next_sequence) in [("continued", 8), ("restarted", 0)] {
        let mut camera = encoder.publish_camera(name);
        let mut track = viewer.subscribe_track(name, VIDEO_TRACK).await.unwrap();
        camera.start_group(7, "old").finish().unwrap();
        expect_group(&mut track, 7, "old").await;
        camera.video.abort(Error::Timeout).unwrap();
        assert!(await_with_timeout("the abort", track.recv_group()).await.is_err());

        camera.video = camera.broadcast.create_track(VIDEO_TRACK, track.info().clone()).unwrap();
        camera.start_group(next_sequence, "new").finish().unwrap();

        // The MoQ libraries may confirm one subscription from the aborted track, and only then end it.
        let mut may_end = true;
        let (mut group, _track) = await_with_timeout("the new track", async {
            loop {
                let Ok(mut track) = viewer.subscribe_track(name, VIDEO_TRACK).await else { continue };
                match track.recv_group().await {
                    Ok(group) => return (group.unwrap(), track),
                    Err(error) => {
                        assert!(std::mem::take(&mut may_end), "a second subscription ended: {error}")
                    }
                }
            }
        })
        .await;
        assert_eq!(group.sequence, next_sequence);
        assert_eq!(read_frame(&mut group).await.unwrap().unwrap().payload, "new");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn retracts_a_broadcast_whose_tracks_outlive_its_announcement() {
    let relay = Relay::start("r0", &[]);
    let gateway = Gateway::start(&relay, &[]);
    let [encoder, viewer] = [(); 2].map(|()| gateway.connect_client());
    let camera = encoder.publish_camera("cam");
    let _video = write_groups(camera.video.clone(), "key");
    JsonSubscriber::spawn(&[&relay], &["/"]).wait_for_frames(&["/cam/video%2Fhd"]);
    let broadcast = await_with_timeout("the broadcast", viewer.viewed.routed_broadcast("cam")).await.unwrap();

    camera.broadcast.unannounce();

    await_with_timeout("the retraction", broadcast.closed()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn ends_a_silent_rendition_that_the_catalog_has_removed() {
    let relay = Relay::start("r0", &[]);
    let gateway = Gateway::start(&relay, &[]);
    let mut subscriber = JsonSubscriber::spawn(&[&relay], &["/"]);
    let encoder = gateway.connect_client();
    let mut camera = encoder.publish_camera("cam");
    let _audio = write_groups(camera.broadcast.create_track("audio", None).unwrap(), "key");
    subscriber.receive_until("the video", |event, _| event["track"] == "/cam/video%2Fhd");

    camera.catalog.write_frame(Timestamp::now(), r#"{"audio":{"renditions":{"audio":{}}}}"#).unwrap();

    assert_eq!(subscriber.wait_for_event("track_ended")["track"], "/cam/video%2Fhd");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn copies_a_finished_track_again_only_if_it_is_created_again() {
    let relay = Relay::start("r0", &[]);
    let gateway = Gateway::start(&relay, &["--track=replaced", "--track=unchanged", "--track=dropped"]);
    let mut subscriber = JsonSubscriber::spawn(&[&relay], &["/"]);
    let [encoder, viewer] = [(); 2].map(|()| gateway.connect_client());
    let mut camera = encoder.publish_camera("cam");
    camera.start_group(7, "old").finish().unwrap();
    let [replaced, unchanged, dropped] = ["replaced", "unchanged", "dropped"].map(|name| {
        let mut track = camera.broadcast.create_track(name, None).unwrap();
        track.write_frame(Timestamp::now(), "old").unwrap();
        track
    });
    let mut info = Vec::new();
    for producer in [&camera.video, &replaced, &unchanged, &dropped] {
        let mut track = viewer.subscribe_track("cam", producer.name()).await.unwrap();
        await_with_timeout("a group", track.recv_group()).await.unwrap().unwrap();
        producer.finish().unwrap();
        assert!(await_with_timeout("the end", track.recv_group()).await.unwrap().is_none());
        info.push(track.info().clone());
    }
    drop((camera.video, replaced, dropped));

    camera.video = camera.broadcast.create_track(VIDEO_TRACK, info[0].clone()).unwrap();
    camera.video.write_frame(Timestamp::from_scale(0, info[0].timescale.as_u64()).unwrap(), "new").unwrap();
    let mut replaced = camera.broadcast.create_track("replaced", None).unwrap();
    replaced.write_frame(Timestamp::now(), "new").unwrap();

    // Until then the encoder's MoQ library answers from the finished tracks.
    tokio::time::sleep(Duration::from_secs(30)).await;
    let mut paths = [(); 2].map(|()| subscriber.wait_for_event("track_ended")["track"].to_string());
    paths.sort();
    assert_eq!(paths, [r#""/cam/replaced""#, r#""/cam/video%2Fhd""#]);
    for (name, expected) in
        [(VIDEO_TRACK, "new"), ("replaced", "new"), ("unchanged", "old"), ("dropped", "old")]
    {
        gateway.wait_for_payload("cam", name, expected).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn delivers_the_groups_of_a_removed_rendition_that_its_catalog_has_overtaken() {
    let relay = Relay::start("r0", &[]);
    let gateway = Gateway::start(&relay, &[]);
    let mut subscriber = JsonSubscriber::spawn(&[&relay], &["/cam/audio"]);
    let [encoder, viewer] = [(); 2].map(|()| gateway.connect_client());
    let mut camera = encoder.publish_camera("cam");
    let _audio = write_groups(camera.broadcast.create_track("audio", None).unwrap(), "key");
    let mut track = viewer.subscribe_track("cam", VIDEO_TRACK).await.unwrap();
    let mut sent = camera.start_group(0, "key");
    let mut received = expect_group(&mut track, 0, "key").await;

    camera.catalog.write_frame(Timestamp::now(), r#"{"audio":{"renditions":{"audio":{}}}}"#).unwrap();
    subscriber.wait_for_frames(&["/cam/audio"]);
    tokio::time::sleep(Duration::from_secs(1)).await;
    sent.write_frame(Timestamp::from_scale(0, sent.timescale().as_u64()).unwrap(), "delta").unwrap();
    sent.finish().unwrap();
    tokio::time::sleep(Duration::from_secs(1)).await;
    camera.start_group(1, "last").finish().unwrap();
    camera.video.finish().unwrap();

    assert_eq!(read_frame(&mut received).await.unwrap().unwrap().payload, "delta");
    assert!(read_frame(&mut received).await.unwrap().is_none());
    expect_group(&mut track, 1, "last").await;
    assert!(await_with_timeout("the end", track.recv_group()).await.unwrap().is_none());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn keeps_a_removed_rendition_live_while_it_awaits_a_missing_group() {
    let relay = Relay::start("r0", &[]);
    let gateway = Gateway::start(&relay, &[]);
    let mut subscriber = JsonSubscriber::spawn(&[&relay], &["/cam/video%2Fhd"]);
    let [encoder, viewer] = [(); 2].map(|()| gateway.connect_client());
    let mut camera = encoder.publish_camera("cam");
    let mut track = viewer.subscribe_track("cam", VIDEO_TRACK).await.unwrap();
    for sequence in [0, 2] {
        camera.start_group(sequence, "key").finish().unwrap();
        expect_group(&mut track, sequence, "key").await;
    }

    camera.video.finish().unwrap();
    camera.catalog.write_frame(Timestamp::now(), r#"{"audio":{"renditions":{"audio":{}}}}"#).unwrap();

    let last_payload = std::cell::Cell::new(serde_json::Value::Null);
    subscriber.receive_until("two keepalives", |event, _| {
        event["payload"].is_string() && last_payload.replace(event["payload"].clone()) == event["payload"]
    });
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn serves_the_first_groups_of_a_track_that_is_aborted_and_created_again() {
    let relay = Relay::start("r0", &[]);
    let [ingest, egress] = [(); 2].map(|()| Gateway::start(&relay, &[]));
    let (encoder, viewer) = (ingest.connect_client(), ingest.connect_client());
    let mut camera = encoder.publish_camera("cam");
    let mut track = viewer.subscribe_track("cam", VIDEO_TRACK).await.unwrap();
    camera.start_group(100, "old").finish().unwrap();
    expect_group(&mut track, 100, "old").await;
    let mut subscriber = JsonSubscriber::spawn(&[&relay], &["/cam/video%2Fhd"]);
    subscriber.wait_for_event("track_started");
    camera.video.abort(Error::Timeout).unwrap();
    assert!(await_with_timeout("the abort", track.recv_group()).await.is_err());

    camera.video = camera.broadcast.create_track(VIDEO_TRACK, track.info().clone()).unwrap();
    (0..5).for_each(|sequence| camera.start_group(sequence, "new").finish().unwrap());
    subscriber.wait_for_event("track_started");

    // This version starts at the gateway's first group, and so gets no group that a prefetch adds.
    let viewer = egress.connect_with_version("http", "/", "moq-transport-14");
    let mut track = viewer.subscribe_track("cam", VIDEO_TRACK).await.unwrap();
    while await_with_timeout("group 0", track.recv_group()).await.unwrap().unwrap().sequence > 0 {}
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn copies_the_first_groups_of_a_moq_transport_track_that_continues_after_an_abort() {
    let relay = Relay::start("r0", &[]);
    let gateway = Gateway::start(&relay, &[]);
    let (encoder, viewer) =
        (gateway.connect_with_version("http", "/", "moq-transport-22"), gateway.connect_client());
    let mut camera = encoder.publish_camera("cam");
    let mut track = viewer.subscribe_track("cam", VIDEO_TRACK).await.unwrap();
    camera.start_group(100, "old").finish().unwrap();
    expect_group(&mut track, 100, "old").await;
    let info = camera.video.subscribe(None).info().clone();
    camera.video.abort(Error::Timeout).unwrap();
    assert!(await_with_timeout("the abort", track.recv_group()).await.is_err());

    camera.video = camera.broadcast.create_track(VIDEO_TRACK, info).unwrap();
    (101..=105).for_each(|sequence| camera.start_group(sequence, "new").finish().unwrap());

    gateway.wait_for_payload("cam", VIDEO_TRACK, "new").await;
    let viewer = gateway.connect_client();
    let track = viewer.viewed.routed_broadcast("cam").await.unwrap().track(VIDEO_TRACK).unwrap();
    await_with_timeout("group 101", async {
        while track.fetch_group(101, None).await.is_err() {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    })
    .await;
}
