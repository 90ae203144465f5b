//! Covering thousands of parked epochs again. The world checks each batch against its size limit.

use trackmesh_proto::{DEFAULT_PRIORITY, Event, PublisherCore, Timestamp, TrackHandle, TrackOptions};

use crate::common::*;

const PATH_COUNT: usize = 128;

fn start_epochs(core: &mut PublisherCore, now: Timestamp) -> Vec<TrackHandle> {
    let paths = (0..PATH_COUNT).map(|index| parse_path(&format_track_path("/league", index)));
    paths.map(|path| core.create_track(now, path).unwrap()).collect()
}

/// A source has one running epoch of a path, so each call uses a new source.
fn start_concurrent_epochs(core: &mut PublisherCore, now: Timestamp) -> Vec<TrackHandle> {
    let options = TrackOptions::default().with_source(Some(core.create_source(now, DEFAULT_PRIORITY)));
    let paths = (0..PATH_COUNT).map(|index| parse_path(&format_track_path("/league", index)));
    paths.map(|path| core.create_track_with(now, path, options).unwrap()).collect()
}

#[test]
fn link_survives_the_return_of_parked_epochs_while_new_ones_start() -> CheckResult {
    // The origin reads the new epochs and the edit together, in either order.
    for delay_ms in [0, 20] {
        let world = &mut World::new(1);
        let [origin, edge] =
            add_chain(world, LinkConfig { send_buffer_bytes: 8_192, ..LinkConfig::default() });
        let publisher = world.add_publisher("publisher", &[origin]);
        let subscriber = world.add_subscriber("subscriber", &[edge]);
        request_interest(world, subscriber, &["/league"]);
        let tracks =
            Vec::from_iter((0..80).flat_map(|_| world.update_publisher(publisher, start_concurrent_epochs)));
        world.run_for(seconds(2));
        request_interest(world, subscriber, &[]);
        world.run_for(millis(500));
        // Each route then needs a run of its own, with a join point.
        world.update_publisher(publisher, |core, now| {
            for track in tracks.iter().chain(&tracks) {
                core.write_frame(now, *track, true, &[0]).unwrap();
            }
        });
        world.run_for(millis(500));

        world.pause_node(origin);
        request_interest(world, subscriber, &["/league"]);
        world.run_for(millis(delay_ms));
        world.update_publisher(publisher, start_concurrent_epochs);
        world.run_for(millis(20));
        world.resume_node(origin);
        let observations = collect_observations(world, seconds(1));

        assert_eq!(observations.iter().find_map(|(_, observation)| get_close_code(observation)), None);
        assert_eq!(world.get_metrics(origin).counters["routes_unparked"], tracks.len() as u64);
        mesh::check_agreement(world)?;
    }
    Ok(())
}

#[test]
fn parked_epoch_precedes_the_later_epoch_of_its_path() {
    let world = &mut World::new(1);
    let [origin, edge] =
        add_chain(world, LinkConfig { bytes_per_second: Some(250_000), ..LinkConfig::default() });
    let publisher = world.add_publisher("publisher", &[origin]);
    let subscriber = world.add_subscriber("subscriber", &[edge]);
    let publish_clips = |core: &mut PublisherCore, now| {
        for track in start_epochs(core, now) {
            core.write_frame(now, track, true, &[0]).unwrap();
            core.end_track(now, track).unwrap();
        }
    };
    request_interest(world, subscriber, &["/league"]);
    world.run_for(seconds(3));
    world.cut_link(subscriber, edge);
    for duration in [seconds(3), millis(500)] {
        world.update_publisher(publisher, publish_clips);
        world.run_for(duration);
    }
    world.heal_link(subscriber, edge);
    let observations = collect_observations(world, seconds(5));
    let is_frame = |event: &Event| matches!(event, Event::Frame(_));
    assert_eq!(count_events(&observations, subscriber, is_frame), 2 * PATH_COUNT);
}
