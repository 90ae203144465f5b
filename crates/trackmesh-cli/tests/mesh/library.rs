//! The client library, in this process, against relay processes.

use std::time::Duration;

use anyhow::Result;
use tokio::time::{sleep, timeout};
use trackmesh::{
    ClientOptions, CloseCode, Error, Event, Frame, Notification, PrefixSet, PublishError, Publisher,
    Subscriber,
};

use crate::harness::{Relay, TIMEOUT, wait_until};

/// Runs `test` with a publisher and a synced subscriber of `/`. Their drivers run on other threads.
fn run_test(test: impl AsyncFnOnce(&mut Relay, Publisher, Subscriber) -> Result<()>) -> Result<()> {
    let mut relay = Relay::start("r0", &[]);
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    let connect_and_test = async {
        let publisher = Publisher::connect([&relay.address], ClientOptions::default()).await?;
        let options = ClientOptions::default().with_name("viewer");
        let mut subscriber = Subscriber::connect([&relay.address], options).await?;
        subscriber.set_interest(PrefixSet::all());
        while !matches!(subscriber.receive_event().await?, Event::Synced { .. }) {}
        test(&mut relay, publisher, subscriber).await
    };
    runtime.block_on(async { timeout(TIMEOUT, connect_and_test).await? })
}

/// Returns the next frame. Panics at a gap or a closed session.
async fn receive_frame(subscriber: &mut Subscriber) -> Result<Frame> {
    loop {
        match subscriber.receive_notification().await? {
            Notification::Event(Event::Frame(frame)) => return Ok(frame),
            Notification::Event(Event::TrackStarted { .. }) => {}
            notification => panic!("unexpected {notification:?}"),
        }
    }
}

#[test]
fn sends_heartbeats_while_the_application_does_not_poll() -> Result<()> {
    run_test(async |relay, publisher, mut subscriber| {
        let track = publisher.create_track("/a".parse()?)?;
        let close_timeout = ClientOptions::default().timers.close_timeout;
        wait_until("the session outlasts the close timeout", || {
            Duration::from_millis(relay.wait_for_session("viewer").uptime_ms) > close_timeout.mul_f64(1.5)
        });

        publisher.write_frame(track, true, b"frame")?;

        assert_eq!(receive_frame(&mut subscriber).await?.payload, "frame");
        let client_end = subscriber.get_session_status().unwrap().inbound;
        assert_eq!(client_end.route_digest, relay.wait_for_session("viewer").outbound.route_digest);
        Ok(())
    })
}

#[test]
fn bounds_the_queue_of_a_stalled_application_and_loses_nothing() -> Result<()> {
    run_test(async |_, publisher, mut subscriber| {
        let track = publisher.create_track("/a".parse()?)?;
        for frame_index in 0..4_000 {
            publisher.wait_for_capacity().await?;
            publisher.write_frame(track, frame_index == 0, &[frame_index as u8; 8_000])?;
        }
        publisher.flush().await?;
        let count_received_bytes = || subscriber.get_metrics().counters["payload_bytes_received"];
        wait_until("the queue is full", || count_received_bytes() > 1_000_000);

        sleep(ClientOptions::default().timers.close_timeout.mul_f64(1.5)).await;

        assert!(count_received_bytes() < 1_200_000);
        let mut next_index = 0;
        while next_index < 4_000 {
            if let Event::Frame(frame) = subscriber.receive_event().await? {
                assert_eq!((frame.index, &frame.payload[..]), (next_index, &[next_index as u8; 8_000][..]));
                next_index += 1;
            }
        }
        Ok(())
    })
}

#[test]
fn loses_no_event_when_receiving_is_cancelled() -> Result<()> {
    run_test(async |_, publisher, mut subscriber| {
        let track = publisher.create_track("/a".parse()?)?;
        for group in 0..50 {
            publisher.write_frame(track, true, b"")?;
            let frame = loop {
                tokio::select! {
                    frame = receive_frame(&mut subscriber) => break frame?,
                    () = tokio::task::yield_now() => {}
                }
            };
            assert_eq!(frame.group, group);
        }
        Ok(())
    })
}

#[test]
fn applies_edits_of_a_handle_in_order_and_ends_at_a_refusal() -> Result<()> {
    run_test(async |_, _, mut subscriber| {
        let handle = subscriber.handle();
        let edits = [
            (handle.remove_prefix(&"/".parse()?), PrefixSet::new()),
            (handle.add_prefix("/a/b".parse()?), PrefixSet::from_iter(["/a/b".parse()?])),
            (handle.add_prefix("/a".parse()?), PrefixSet::from_iter(["/a".parse()?])),
        ];
        handle.request_raw_edit(vec!["/a/b".parse()?], vec![]);

        let mut applied_edits = Vec::new();
        while let Ok(event) = subscriber.receive_event().await {
            if let Event::EditApplied { edit_id: Some(edit_id), prefixes, .. } = event {
                applied_edits.push((edit_id, prefixes));
            }
        }

        assert_eq!(applied_edits, edits);
        let result = subscriber.try_receive_event();
        assert!(matches!(result, Err(Error::Refused(reason)) if reason.code == CloseCode::UnknownPrefix));
        Ok(())
    })
}

#[test]
fn keeps_publishing_after_an_invalid_write_and_stops_after_finish() -> Result<()> {
    run_test(async |_, publisher, mut subscriber| {
        let track = publisher.create_track("/a".parse()?)?;
        let expected_error = PublishError::MissingGroupStart { track: "/a".parse()? };
        assert_eq!(publisher.write_frame(track, false, b"delta"), Err(expected_error.into()));

        publisher.write_frame(track, true, b"keyframe")?;
        publisher.finish().await?;

        assert_eq!(receive_frame(&mut subscriber).await?.payload, "keyframe");
        assert_eq!(publisher.create_track("/b".parse()?), Err(Error::Closed));
        Ok(())
    })
}

#[test]
fn closes_the_session_cleanly_on_drop() -> Result<()> {
    run_test(async |relay, publisher, subscriber| {
        let _handle = subscriber.handle();

        drop((publisher, subscriber));

        wait_until("the relay counts two clean closes", || relay.count_closes("shutdown") == 2);
        Ok(())
    })
}

#[test]
fn closes_while_reconnecting() -> Result<()> {
    run_test(async |relay, _, mut subscriber| {
        relay.process.kill();

        let notification = subscriber.receive_notification().await?;

        assert!(
            matches!(notification, Notification::SessionClosed(reason) if reason.code == CloseCode::ConnectionLost)
        );
        assert_eq!(subscriber.get_session_status(), None);
        subscriber.close().await;
        Ok(())
    })
}
