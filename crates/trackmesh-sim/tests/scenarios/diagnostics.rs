//! The figures that the admin API shows after faults that last for a minute or more.

use std::time::Duration;

use trackmesh_proto::Prefix;

use crate::common::*;
use crate::fixtures::add_viewer;
use crate::grid::Result;
use crate::load_fixtures::{Encoding, limit_link};

/// Sends tracks of 80 kbit/s, at one frame a second, over 4 Mbit/s. The first `starved_count` have a low priority.
fn check_lag_figures(track_count: usize, group_frames: usize, starved_count: usize) -> Result<()> {
    let mut simulation = Simulation::new(1);
    let relays @ [origin, edge] = add_chain(&mut simulation.world, LinkConfig::default());
    let publisher = simulation.world.add_publisher("encoder", &[origin]);
    add_viewer(&mut simulation, edge, "/league");
    simulation.run_for(seconds(3))?;
    for index in 0..track_count {
        let (priority, frame_interval) = (u8::from(index >= starved_count), seconds(1));
        let pattern =
            TrackPattern { priority, frame_interval, group_frames, ..TrackPattern::with_frame_bytes(10_000) };
        simulation.publish_track(publisher, &format!("/league/{index}"), pattern);
    }
    simulation.oracle.conditions.allows_loss = true;
    limit_link(&mut simulation, relays, Some(4_000));

    for _ in 0..10 {
        simulation.run_for(millis(9_700))?;
        let world = &mut simulation.world;
        let (tracks, sample) = world.update_relay(origin, |core, now| {
            let sample = core.sample_links(now).remove(0);
            core.report_link_lag(now, &sample);
            (core.list_tracks(now, &Prefix::root(), track_count), sample)
        });
        let received =
            world.update_relay(edge, |core, now| core.list_tracks(now, &Prefix::root(), track_count));
        let (mut max_lag_ms, mut mismatch_count) = (0, 0);
        for (track, received) in tracks.iter().zip(received) {
            // The age of the first record that the edge lacks. The origin counts one in flight as sent.
            let missing_count = track.head_seq - received.head_seq;
            let expected_ms = missing_count.checked_sub(1).map_or(0, |count| count * 1000 + track.idle_ms);
            let lag_ms = track.downstreams[0].lag_ms;
            mismatch_count += usize::from(lag_ms.abs_diff(expected_ms) > 200);
            max_lag_ms = max_lag_ms.max(lag_ms);
        }
        let in_flight_count = world.get_metrics(origin).counters["frames_sent"]
            - world.get_metrics(edge).counters["frames_received"];
        assert_at_most("tracks with another lag", mismatch_count, in_flight_count as usize);
        assert_at_most(
            "error of the link's lag",
            sample.outbound_lag.abs_diff(millis(max_lag_ms)),
            millis(500),
        );
        simulation.run_for(seconds(1))?;
        assert_eq!(get_inbound_lag(&mut simulation.world, edge).as_millis(), sample.outbound_lag.as_millis());
    }
    simulation.run_for(seconds(3))?;
    assert_eq!(get_inbound_lag(&mut simulation.world, edge), Duration::ZERO);
    Ok(())
}

fn get_inbound_lag(world: &mut World, relay: NodeId) -> Duration {
    world.update_relay(relay, |core, now| core.sample_links(now)[0].inbound_lag)
}

#[test]
fn both_ends_of_a_link_show_the_lag_of_its_slowest_track() -> Result<()> {
    check_lag_figures(100, 30, 0)
}

#[test]
fn route_that_gets_only_gaps_shows_the_age_of_its_first_unsent_record() -> Result<()> {
    check_lag_figures(250, 1, 200)
}

#[test]
fn origin_shows_a_standing_backlog_of_its_publisher_but_not_that_of_keyframes() -> Result<()> {
    let mut simulation = Simulation::new(1);
    let origin = simulation.world.add_relay("origin");
    let publisher = simulation.world.add_publisher("encoder", &[origin]);
    add_viewer(&mut simulation, origin, "/league");
    simulation.run_for(seconds(3))?;
    simulation.publish_track(publisher, "/league/cam", Encoding::Keyframes.build_pattern(3_000));

    for (kilobit_rate, has_backlog) in [(4_500, false), (2_400, true), (9_000, false)] {
        limit_link(&mut simulation, [publisher, origin], Some(kilobit_rate));
        simulation.run_for(seconds(8))?;
        for _ in 0..20 {
            simulation.run_for(millis(170))?;
            let tracks =
                simulation.world.update_relay(origin, |core, now| core.list_tracks(now, &Prefix::root(), 1));
            assert_eq!(
                tracks[0].publisher_backlog_ms > 2_000,
                has_backlog,
                "{kilobit_rate} kbit/s: {tracks:?}"
            );
        }
    }
    Ok(())
}

/// The writer waits above 256 KiB, as `wait_for_capacity` does. At these rates that is less than one unit of `queue_delay`.
#[test]
fn origin_shows_the_backlog_of_a_writer_that_waits_for_a_fast_uplink() -> Result<()> {
    let mut simulation = Simulation::new(1);
    let origin = simulation.world.add_relay("origin");
    let publisher = simulation.world.add_publisher("encoder", &[origin]);
    simulation.run_for(seconds(3))?;
    let pattern = TrackPattern { frame_interval: seconds(3_600), ..TrackPattern::VIDEO };
    let track = simulation.publish_track(publisher, "/league/cam", pattern);

    for (kilobit_rate, has_backlog) in [(60_000, true), (120_000, false)] {
        limit_link(&mut simulation, [publisher, origin], Some(kilobit_rate));
        for _ in 0..2_000 {
            if simulation.world.update_publisher(publisher, |core, _| core.get_unsent_bytes()) < 256 * 1024 {
                simulation.write_frame(track, true, 20_000);
            }
            simulation.run_for(millis(2))?;
        }
        let tracks =
            simulation.world.update_relay(origin, |core, now| core.list_tracks(now, &Prefix::root(), 1));
        assert_eq!(tracks[0].publisher_backlog_ms > 2_000, has_backlog, "{kilobit_rate} kbit/s: {tracks:?}");
    }
    Ok(())
}

#[test]
fn relay_remembers_the_claims_of_a_forgotten_origin() {
    let mut world = World::new(1);
    let [origin, _, edge] = add_chain(&mut world, LinkConfig::default());
    let publisher = world.add_publisher("encoder", &[origin]);
    create_idle_tracks(&mut world, publisher, "/league", 1);
    world.run_for(seconds(3));
    let find_lost_origin = |world: &mut World, path| {
        world.update_relay(edge, |core, now| core.find_lost_origin(now, &parse_path(path)))
    };

    world.crash_node(origin);
    world.run_for(seconds(70));

    assert_eq!(world.get_relay(edge).list_origins(&Prefix::root()), []);
    for path in ["/league", "/league/match-0/cam-0/240p"] {
        let lost_origin = find_lost_origin(&mut world, path).unwrap();
        assert!(
            lost_origin.relay_id == "r0" && lost_origin.lost_ms.abs_diff(70_000) < 1_500,
            "{lost_origin:?}"
        );
    }
    assert_eq!(find_lost_origin(&mut world, "/leage/match-0/cam-0/240p"), None);
    world.run_for(seconds(240));
    assert_eq!(find_lost_origin(&mut world, "/league"), None);
}
