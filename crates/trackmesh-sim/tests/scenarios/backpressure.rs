//! Slow readers, small buffers and overloaded links.

use trackmesh_proto::limits::MAX_FRAME_BYTES;
use trackmesh_proto::wire::SessionMessage;
use trackmesh_proto::{CloseCode, Event, GapReason, PeerKind};

use crate::common::*;

#[test]
fn slow_subscribers_delay_nobody_else() -> CheckResult {
    const BYTES_PER_SECOND: u64 = 25 * 4_000;
    let mut simulation = Simulation::new(10);
    let relay = simulation.world.add_relay("relay");
    let publisher = simulation.world.add_publisher("publisher", &[relay]);
    let link = LinkConfig { window_bytes: 16 << 10, ..LinkConfig::default() };
    let subscribers = [(); 20].map(|()| add_linked_subscriber(&mut simulation.world, relay, link, None));
    let [stopped, slow, others @ ..] = subscribers;
    subscribers.iter().for_each(|subscriber| simulation.set_interest(*subscriber, &["/match"]));
    simulation.run_for(seconds(1))?;
    let track = simulation.publish_track(publisher, "/match/cam-1", TrackPattern::with_frame_bytes(4_000));
    simulation.run_for(seconds(2))?;

    simulation.begin_faults();
    simulation.oracle.conditions.allows_loss = true;
    simulation.world.set_read_rate(stopped, Some(0));
    simulation.world.set_read_rate(slow, Some(BYTES_PER_SECOND / 10));
    for _ in 0..30 {
        simulation.run_for(seconds(1))?;
        // One retention, the open group and a pinned group, with allocation overhead.
        assert!(simulation.world.get_metrics(relay).gauges["cache_bytes"] <= 25 * BYTES_PER_SECOND);
    }
    simulation.world.set_read_rate(stopped, None);
    simulation.world.set_read_rate(slow, None);
    simulation.end_faults(RECOVERY_TIME)?;

    for subscriber in others {
        assert!(
            list_gaps(&simulation, subscriber).is_empty()
                && list_close_codes(&simulation, subscriber).is_empty()
        );
        assert!(get_max_delay(&simulation, subscriber, track) <= millis(15));
    }
    let gaps = list_gaps(&simulation, slow);
    assert!(!gaps.is_empty() && gaps.iter().all(|gap| gap.reason == GapReason::Overload), "{gaps:?}");
    assert_eq!(list_close_codes(&simulation, slow), []);
    assert_at_most("final delay", *list_delays(&simulation, slow, track).last().unwrap(), millis(15));
    Ok(())
}

#[test]
fn slow_subscriber_gets_the_cached_tail_of_a_withdrawn_track() -> CheckResult {
    let mut simulation = Simulation::new(10);
    let (subscriber, track) = start_overload(&mut simulation, LinkConfig::default())?;
    simulation.run_for(seconds(2))?;
    simulation.world.crash_node(simulation.oracle.history.get_publication(track).publisher);
    simulation.end_faults(seconds(10))?;

    let written_count = simulation.oracle.history.get_publication(track).frames.len();
    assert_eq!(count_frames(&simulation, subscriber), written_count);
    Ok(())
}

#[test]
fn slow_subscriber_gets_the_cached_tail_of_a_crashed_origin() -> CheckResult {
    let mut simulation = Simulation::new(10);
    let [origin, edge] = add_chain(&mut simulation.world, LinkConfig::default());
    let link = LinkConfig { bytes_per_second: Some(25_000), ..LinkConfig::default() };
    let subscriber = add_linked_subscriber(&mut simulation.world, edge, link, None);
    let publisher = simulation.world.add_publisher("publisher", &[origin]);
    simulation.set_interest(subscriber, &["/"]);
    simulation.run_for(seconds(2))?;
    simulation.begin_faults();
    let pattern = TrackPattern { max_frame_count: 50, ..TrackPattern::with_frame_bytes(4_000) };
    simulation.publish_track(publisher, "/camera", pattern);
    simulation.run_for(millis(2_100))?;
    simulation.world.crash_node(origin);
    simulation.run_for(seconds(10))?;

    assert_eq!(count_frames(&simulation, subscriber), pattern.max_frame_count);
    Ok(())
}

#[test]
fn delayed_announcement_of_an_old_epoch_skips_no_group_of_the_next() -> CheckResult {
    let mut simulation = Simulation::new(10);
    let link = LinkConfig { window_bytes: 16 << 10, send_buffer_bytes: 64 << 10, ..LinkConfig::default() };
    let (subscriber, busy_track) = start_overload(&mut simulation, link)?;
    let publisher = simulation.oracle.history.get_publication(busy_track).publisher;
    simulation.oracle.conditions.allows_loss = true;
    simulation.world.set_read_rate(subscriber, Some(3_000));
    simulation.run_for(millis(300))?;
    let old_epoch = simulation.publish_track(publisher, "/clip", TrackPattern::with_frame_bytes(3_000));
    simulation.run_for(seconds(2))?;
    simulation.end_track(busy_track);
    simulation.end_track(old_epoch);
    let new_epoch = simulation.publish_track(publisher, "/clip", TrackPattern::VIDEO);
    simulation.run_for(seconds(6))?;
    simulation.world.set_read_rate(subscriber, None);
    simulation.end_faults(seconds(15))?;

    assert_eq!(list_transitions(&simulation, subscriber, new_epoch), ["started at 0"]);
    Ok(())
}

/// Offers 100 KB/s to a subscriber whose `link` carries 25 KB/s.
fn start_overload(simulation: &mut Simulation, link: LinkConfig) -> Result<(NodeId, TrackId), Violation> {
    let relay = simulation.world.add_relay("relay");
    let link = LinkConfig { bytes_per_second: Some(25_000), ..link };
    let subscriber = add_linked_subscriber(&mut simulation.world, relay, link, None);
    simulation.set_interest(subscriber, &["/"]);
    simulation.run_for(seconds(1))?;
    simulation.begin_faults();
    let publisher = simulation.world.add_publisher("publisher", &[relay]);
    Ok((subscriber, simulation.publish_track(publisher, "/cam", TrackPattern::with_frame_bytes(4_000))))
}

#[test]
fn both_directions_progress_through_tiny_socket_buffers() {
    const TRACK_COUNT: usize = 20_000;
    const EDIT_COUNT: usize = 10_000;
    let world = &mut World::new(11);
    let delay = std::time::Duration::from_micros(50);
    let link = LinkConfig { send_buffer_bytes: 256, window_bytes: 1_024, ..LinkConfig::with_delay(delay) };
    let relays: [NodeId; 2] = add_chain(world, link);
    let prefixes = ["/east", "/west"];
    let publishers = relays.map(|relay| world.add_publisher("publisher", &[relay]));
    let subscribers = relays.map(|relay| add_linked_subscriber(world, relay, link, None));
    let payload = vec![7; MAX_FRAME_BYTES];
    for (publisher, prefix) in publishers.into_iter().zip(prefixes) {
        for track in &create_idle_tracks(world, publisher, prefix, TRACK_COUNT)[..2] {
            world.update_publisher(publisher, |core, now| {
                core.write_frame(now, *track, true, &payload).unwrap()
            });
        }
    }
    collect_observations(world, seconds(1));

    for index in 0..EDIT_COUNT {
        for (subscriber, prefix) in subscribers.into_iter().rev().zip(prefixes) {
            request_interest(world, subscriber, &[prefix, &format!("/other/{index}")]);
        }
    }
    let observations = collect_observations(world, seconds(8));

    assert_eq!(observations.iter().find_map(|(_, observation)| get_close_code(observation)), None);
    for subscriber in subscribers {
        let mut counts = [0; 3];
        for (_, observation) in observations.iter().filter(|(node, _)| *node == subscriber) {
            match observation {
                Observation::Subscriber(Event::EditApplied { .. }) => counts[0] += 1,
                Observation::Subscriber(Event::Frame(frame)) if frame.payload == payload => counts[1] += 1,
                Observation::Subscriber(Event::Gap(_)) => counts[2] += 1,
                _ => {}
            }
        }
        assert_eq!(counts, [EDIT_COUNT, 2, 0]);
        assert_eq!(world.list_sessions(subscriber)[0].inbound.route_count, TRACK_COUNT as u64);
    }
    mesh::check_agreement(world).unwrap();
}

#[test]
fn replies_to_a_blocked_peer_take_no_memory() {
    let [few_bytes, many_bytes] = [10, 10_000].map(|edit_count| {
        let world = &mut World::new(11);
        let relay = world.add_relay("relay");
        let edits = (1..=edit_count).flat_map(|edit_id| encode_edit(edit_id, &[], &[]));
        let peer =
            add_raw_peer(world, relay, encode_hello(PeerKind::Subscriber).into_iter().chain(edits).collect());
        world.update_link(peer, relay, |link| (link.send_buffer_bytes, link.window_bytes) = (1, 256));
        world.set_read_rate(peer, Some(0));
        collect_observations(world, seconds(1));
        assert_eq!(get_session(world, relay, peer).outbound.edit_count, edit_count);
        measure_heap_bytes(world, relay)
    });
    assert_at_most("heap bytes with 10,000 markers due", many_bytes, few_bytes + 1_000);
}

#[test]
fn overloaded_link_stays_up_and_drops_whole_groups() -> CheckResult {
    let mut simulation = Simulation::new(12);
    let link = LinkConfig { bytes_per_second: Some(100_000), ..LinkConfig::with_delay(millis(10)) };
    let [origin, edge] = add_chain(&mut simulation.world, link);
    let subscriber = simulation.world.add_subscriber("subscriber", &[edge]);
    simulation.set_interest(subscriber, &["/match"]);
    let publisher = simulation.world.add_publisher("publisher", &[origin]);
    simulation.run_for(seconds(1))?;

    simulation.begin_faults();
    simulation.oracle.conditions.allows_loss = true;
    let pattern = TrackPattern::with_frame_bytes(1_000);
    let tracks: [TrackId; 12] = std::array::from_fn(|index| {
        simulation.publish_track(publisher, &format!("/match/cam-{index}"), pattern)
    });
    simulation.run_for(seconds(40))?;

    assert_eq!(list_close_codes(&simulation, edge), []);
    assert_eq!(get_session(&simulation.world, edge, origin).inbound.route_change_count, tracks.len() as u64);
    for track in tracks {
        assert_eq!(list_transitions(&simulation, subscriber, track), ["started at 0"]);
        let epoch = simulation.oracle.history.get_publication(track).epoch;
        let (mut frame_count, mut gap_count) = (0, 0);
        for event in iter_events(&simulation, subscriber) {
            match event {
                Event::Frame(frame) if frame.epoch == epoch => frame_count += 1,
                Event::Gap(gap) if gap.epoch == epoch => {
                    assert_eq!((frame_count % pattern.group_frames, gap.reason), (0, GapReason::Overload));
                    gap_count += 1;
                }
                _ => {}
            }
        }
        assert!(gap_count > 0 && frame_count >= 150, "{gap_count} gaps and {frame_count} of 1,000 frames");
    }
    simulation.world.update_link(origin, edge, |link| link.bytes_per_second = None);
    simulation.end_faults(seconds(1))
}

#[test]
fn session_survives_batches_that_take_longer_than_the_close_timeout() -> CheckResult {
    let mut simulation = Simulation::new(12);
    simulation.oracle.conditions.allows_loss = true;
    let (subscriber, _) =
        start_overload(&mut simulation, LinkConfig { send_buffer_bytes: 64 << 10, ..LinkConfig::default() })?;
    simulation.run_for(seconds(30))?;
    assert_eq!(list_close_codes(&simulation, subscriber), []);
    Ok(())
}

#[test]
fn peer_that_sends_but_never_reads_is_closed() {
    let world = &mut World::new(13);
    let relay = world.add_relay("relay");
    let peer = add_raw_peer(world, relay, encode_hello(PeerKind::Subscriber));
    world.set_read_rate(peer, Some(0));

    let close = (1..=50).find_map(|edit_id| {
        world.update_raw_peer(peer, |peer, _| {
            SessionMessage::Ack { bytes_read: 0 }.encode(&mut peer.output);
            peer.output.extend(encode_edit(edit_id, &[], &[&format!("/match-{edit_id}")]));
        });
        let observations = collect_observations(world, millis(100));
        Some((edit_id, observations.iter().find_map(|(_, observation)| get_close_code(observation))?))
    });

    assert_eq!(close, Some((21, CloseCode::SendTimeout)), "the close timeout is 20 edits long");
}

#[test]
fn rendition_swap_does_not_wait_behind_buffered_video() -> CheckResult {
    let mut simulation = Simulation::new(15);
    let relay = simulation.world.add_relay("relay");
    let link = LinkConfig {
        bytes_per_second: Some(125_000),
        send_buffer_bytes: 16 << 10,
        ..LinkConfig::with_delay(millis(10))
    };
    let viewer = add_linked_subscriber(&mut simulation.world, relay, link, None);
    let publisher = simulation.world.add_publisher("publisher", &[relay]);
    simulation.publish_track(publisher, "/cam/720p", TrackPattern::with_frame_bytes(12_500));
    let small_track = simulation.publish_track(publisher, "/cam/240p", TrackPattern::with_frame_bytes(1_500));
    simulation.begin_faults();
    simulation.set_interest(viewer, &["/cam/720p"]);
    simulation.run_for(seconds(8))?;

    simulation.set_interest(viewer, &["/cam/240p"]);
    // The socket holds at most two batches and one record: 0.36 s at this capacity.
    simulation.run_for(millis(450))?;

    assert!(!list_delays(&simulation, viewer, small_track).is_empty());
    assert_eq!(list_close_codes(&simulation, viewer), []);
    simulation.end_faults(seconds(1))
}

/// P1: the backlog of a failover fits in the tenth of the capacity that is spare, given time.
#[test]
fn failover_to_a_nearly_full_link_loses_nothing() -> CheckResult {
    let mut simulation = Simulation::new(1);
    let [origin, primary, backup, edge] = add_diamond(&mut simulation.world);
    simulation.world.update_link(origin, backup, |link| link.bytes_per_second = Some(1_000_000));
    let publisher = simulation.world.add_publisher("publisher", &[origin]);
    let subscriber = simulation.world.add_subscriber("subscriber", &[edge]);
    simulation.set_interest(subscriber, &["/"]);
    for index in 0..36 {
        simulation.run_for(millis(130))?;
        simulation.publish_track(
            publisher,
            &format!("/match/cam-{index}"),
            TrackPattern::with_frame_bytes(1_000),
        );
    }

    simulation.begin_faults();
    simulation.world.power_off_node(primary);
    simulation.end_faults(seconds(10))
}

/// The last `CLOCK` reports the delay behind a keyframe when the link is already empty.
#[test]
fn frames_behind_a_keyframe_are_not_skipped_within_max_lag() {
    crate::grid::run_cases((50_000..=80_000).step_by(2_000), |simulation, &keyframe_bytes| {
        let link = LinkConfig::with_delay(millis(30));
        let [origin, edge] = add_chain(&mut simulation.world, link);
        let publisher = simulation.world.add_publisher("publisher", &[origin]);
        let subscriber = add_linked_subscriber(&mut simulation.world, edge, link, Some(seconds(2)));
        simulation.set_interest(subscriber, &["/"]);
        simulation.run_for(seconds(3))?;
        simulation.begin_faults();
        simulation.world.set_read_rate(edge, Some(50_000));
        let pattern = TrackPattern {
            frame_interval: millis(100),
            max_frame_count: 12,
            keyframe_bytes,
            ..TrackPattern::with_frame_bytes(3_000)
        };
        let track = simulation.publish_track(publisher, "/league/cam", pattern);
        simulation.run_for(millis(1_150))?;
        simulation.write_frame(track, true, 3_000);
        Ok(simulation.run_for(seconds(3))?)
    });
}
