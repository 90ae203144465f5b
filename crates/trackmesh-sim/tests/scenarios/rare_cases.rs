//! Cases that fewer than one random seed in 1,000 reaches. They detect the deliberate bugs of `journal/simulator.md`.

use crate::common::*;
use crate::fixtures::*;
use crate::grid::*;
use crate::reception::*;

const BACKUP: Encoder = Encoder { priority: 0, ..Encoder::DEFAULT };
const SINGLE_FRAME: TrackPattern = TrackPattern { max_frame_count: 1, ..TrackPattern::VIDEO };

#[test]
fn origin_that_drops_its_last_claim_causes_no_prefix_gap() -> Result<()> {
    let simulation = &mut Simulation::new(1);
    let chain = Chain::start(simulation, Encoder::DEFAULT, &["/league"])?;
    simulation.publish_track(chain.publisher, CAMERA, SINGLE_FRAME);
    finish_tracks(simulation)?;
    Ok(simulation.run_for(RELEASE_TIME)?)
}

#[test]
fn epoch_that_ends_behind_an_idle_one_is_reported() {
    run_cases([0, 200], |simulation, &priority| {
        let chain = Chain::start(simulation, Encoder::DEFAULT, &["/league"])?;
        let second = Encoder { priority, ..Encoder::DEFAULT }.add_publisher(
            &mut simulation.world,
            "second",
            chain.relays[0],
        );
        simulation.publish_track(chain.publisher, CAMERA, SINGLE_FRAME);
        simulation.end_faults(seconds(1))?;
        let clip = simulation.publish_track(second, CAMERA, SINGLE_FRAME);
        simulation.end_track(clip);
        simulation.run_for(RETENTION + seconds(2))?;
        Reception::new(simulation, chain.subscriber, clip)?.check_last_transition(&["finished", "skipped"])
    });
}

/// The source stays stalled after its video has frozen, although its other tracks continue.
#[test]
fn epoch_that_ends_behind_a_stalled_one_with_sparse_records_is_reported() {
    run_cases([550, 1_500, 3_000].map(millis), |simulation, &delay| {
        let chain = Chain::start(simulation, Encoder::DEFAULT, &["/league"])?;
        let second = BACKUP.add_publisher(&mut simulation.world, "second", chain.relays[0]);
        simulation.end_faults(seconds(2))?;
        let sparse_pattern =
            TrackPattern { frame_interval: millis(1_700), group_frames: 1_000, ..TrackPattern::VIDEO };
        for (path, interval) in [("/other/score", millis(80)), (CAMERA, millis(290))] {
            simulation.publish_track(chain.publisher, path, sparse_pattern);
            simulation.run_for(interval)?;
        }
        let video_pattern =
            TrackPattern { frame_interval: millis(37), max_frame_count: 10, ..TrackPattern::VIDEO };
        simulation.publish_track(chain.publisher, "/other/video", video_pattern);
        simulation.run_for(delay)?;
        let clip = simulation.publish_track(second, CAMERA, SINGLE_FRAME);
        simulation.end_track(clip);
        simulation.run_for(RETENTION + seconds(2))?;
        Reception::new(simulation, chain.subscriber, clip)?.check_last_transition(&["finished", "skipped"])
    });
}

#[test]
fn backup_that_never_started_takes_over_after_a_long_break() {
    run_cases([Hop::Origin, Hop::Transit, Hop::Subscriber], |simulation, &hop| {
        let chain = Chain::start(simulation, Encoder::DEFAULT, &["/league"])?;
        simulation.oracle.conditions.allows_loss = true;
        let backup = BACKUP.add_publisher(&mut simulation.world, "backup", chain.relays[0]);
        let tracks =
            [chain.publisher, backup].map(|node| simulation.publish_track(node, CAMERA, TrackPattern::VIDEO));
        simulation.run_for(seconds(2))?;
        Break::Silent.inject(&mut simulation.world, chain.get_ends(hop));
        simulation.run_for(seconds(15))?;
        Break::Silent.repair(&mut simulation.world, chain.get_ends(hop));
        simulation.end_faults(RECOVERY_TIME)?;
        simulation.end_track(tracks[0]);
        simulation.run_for(seconds(1))?;
        let transitions = list_transitions(simulation, chain.subscriber, tracks[1]);
        ensure!(
            transitions.last().is_some_and(|last| last.starts_with("started")),
            "the backup has {transitions:?}"
        );
        Ok(())
    });
}

#[test]
fn former_origin_does_not_forward_a_stalled_track() -> Result<()> {
    let simulation = &mut Simulation::new(1);
    let [first, hub, fallback] = add_chain(&mut simulation.world, LinkConfig::with_delay(millis(10)));
    let publisher = simulation.world.add_publisher("publisher", &[first, fallback]);
    simulation.run_for(seconds(3))?;
    simulation.publish_track(publisher, CAMERA, TrackPattern { group_frames: 1_000, ..TrackPattern::VIDEO });
    simulation.run_for(seconds(2))?;
    simulation.begin_faults();
    Break::Reset.inject(&mut simulation.world, [publisher, first]);
    simulation.run_for(seconds(1))?;
    simulation.set_frozen(publisher, true);
    simulation.run_for(seconds(4))?;
    add_viewer(simulation, hub, "/league");
    simulation.run_for(seconds(1))?;
    check_at_most("duplicate bytes", simulation.world.sum_relay_counter("duplicate_bytes_received"), 0)?;
    Ok(())
}

#[test]
fn frozen_source_stays_stalled_at_a_new_origin() -> Result<()> {
    let simulation = &mut Simulation::new(1);
    let chain = Chain::start(simulation, BACKUP, &["/league"])?;
    let main = simulation.world.add_publisher("main", &chain.relays[..2]);
    let main_track = simulation.publish_track(main, CAMERA, TrackPattern::VIDEO);
    simulation.run_for(seconds(1))?;
    let backup_track = simulation.publish_track(chain.publisher, CAMERA, TrackPattern::VIDEO);
    simulation.run_for(seconds(2))?;
    simulation.set_frozen(main, true);
    simulation.run_for(seconds(2))?;
    Break::Reset.inject(&mut simulation.world, [main, chain.relays[0]]);
    simulation.run_for(seconds(8))?;
    check_starts(simulation, chain.subscriber, &[main_track, backup_track], &[0, 1])
}

#[test]
fn second_session_drops_a_prefix_while_the_first_is_slow() {
    run_cases([0, 1], |simulation, &slow_index| {
        let relays = ["first", "fallback"].map(|id| simulation.world.add_relay(id));
        let publishers = [0, 1].map(|index| {
            let publisher = simulation.world.add_publisher(&format!("publisher-{index}"), &[relays[index]]);
            simulation.publish_track(publisher, &format!("/league/match-17/catalog-{index}"), SINGLE_FRAME);
            publisher
        });
        let subscriber = simulation.world.add_subscriber("subscriber", &relays);
        simulation.set_interest(subscriber, &["/league"]);
        simulation.run_for(seconds(4))?;
        simulation.begin_faults();
        simulation
            .world
            .update_link(subscriber, relays[slow_index], |link| link.bytes_per_second = Some(3_000));
        simulation.publish_track(
            publishers[slow_index],
            CAMERA,
            TrackPattern { keyframe_bytes: 30_000, ..SINGLE_FRAME },
        );
        simulation.run_for(millis(100))?;
        let count_prefixes =
            |world: &World| get_session(world, relays[1 - slow_index], subscriber).outbound.interest.len();
        ensure!(count_prefixes(&simulation.world) == 1, "the session in the other partition is not active");
        simulation.set_interest(subscriber, &[]);
        simulation.run_for(seconds(2))?;
        check_at_most("prefix count", count_prefixes(&simulation.world), 0)
    });
}

#[test]
fn hold_ends_with_the_session_that_announced_the_main_source() {
    run_cases(BREAKS, |simulation, kind| {
        let [origin, edge] = add_chain(&mut simulation.world, LinkConfig::with_delay(millis(10)));
        let main = simulation.world.add_publisher("main", &[origin]);
        let backup = BACKUP.add_publisher(&mut simulation.world, "backup", edge);
        let tracks = [main, backup].map(|node| simulation.publish_track(node, CAMERA, TrackPattern::VIDEO));
        simulation.run_for(seconds(4))?;
        simulation.begin_faults();
        kind.inject(&mut simulation.world, [origin, edge]);
        simulation.run_for(seconds(4))?;
        let viewer = add_viewer(simulation, edge, "/league");
        simulation.run_for(millis(100))?;
        check_starts(simulation, viewer, &tracks, &[1])
    });
}

#[test]
fn track_that_ends_while_the_edit_is_in_flight_does_not_start_late() {
    run_cases([1_000, 9_700, 12_000].map(millis), |simulation, &exit_delay| {
        let chain = Chain::start(simulation, Encoder::DEFAULT, &[])?;
        let track = simulation.publish_track(chain.publisher, CAMERA, TrackPattern::VIDEO);
        simulation.run_for(millis(2_700))?;
        Break::Silent.inject(&mut simulation.world, chain.get_ends(Hop::Origin));
        simulation.set_interest(chain.subscriber, &["/league"]);
        simulation.run_for(millis(200))?;
        simulation.end_track(track);
        simulation.run_for(millis(10))?;
        Break::Silent.repair(&mut simulation.world, chain.get_ends(Hop::Origin));
        simulation.run_for(exit_delay)?;
        let transitions = list_transitions(simulation, chain.subscriber, track);
        simulation.world.shut_down_node(chain.publisher);
        simulation.end_faults(3 * RETENTION)?;
        let expected = transitions.iter().map(String::as_str).collect_vec();
        Reception::new(simulation, chain.subscriber, track)?.check_transitions(&expected)
    });
}

#[test]
fn track_that_expires_before_its_announcement_is_named() -> Result<()> {
    let simulation = &mut Simulation::new(1);
    let chain = Chain::start(simulation, Encoder::DEFAULT, &["/league"])?;
    simulation.oracle.conditions.allows_loss = true;
    simulation.run_for(RETENTION)?;
    // One record occupies this link for longer than a retention.
    simulation.world.update_link(chain.subscriber, chain.relays[2], |link| {
        (link.send_buffer_bytes, link.window_bytes) = (1, 200)
    });
    simulation.world.set_read_rate(chain.subscriber, Some(1_000));
    simulation.publish_track(
        chain.publisher,
        CAMERA,
        TrackPattern { keyframe_bytes: 16_000, ..SINGLE_FRAME },
    );
    simulation.run_for(millis(500))?;
    let clip = simulation.publish_track(chain.publisher, "/league/match-17/clip", SINGLE_FRAME);
    simulation.end_track(clip);
    simulation.run_for(2 * RETENTION)?;
    simulation.world.set_read_rate(chain.subscriber, None);
    simulation.end_faults(2 * RETENTION)?;
    Reception::new(simulation, chain.subscriber, clip)?.check_last_transition(&["finished", "skipped"])
}

#[test]
fn short_epoch_of_a_source_with_a_slow_clock_is_delivered() {
    let cases = iproduct!(
        [0, 100, 300, 700, 1_500, 3_000, 8_000].map(millis),
        [20, 200, 1_000].map(millis),
        [0, 100].map(millis)
    );
    run_cases(cases, |simulation, &(skew, interval, duration)| {
        let chain = Chain::start(simulation, Encoder { skew, ..Encoder::DEFAULT }, &["/league"])?;
        let second = Encoder::DEFAULT.add_publisher(&mut simulation.world, "second", chain.relays[0]);
        simulation.publish_track(second, "/league/match-17/catalog", SINGLE_FRAME);
        simulation.end_faults(seconds(1))?;
        let mut tracks = Vec::new();
        for publisher in [chain.publisher, second] {
            let track = simulation.publish_track(publisher, CAMERA, TrackPattern::VIDEO);
            simulation.run_for(duration)?;
            simulation.end_track(track);
            simulation.run_for(interval)?;
            tracks.push(track);
        }
        simulation.run_for(seconds(2))?;
        tracks
            .into_iter()
            .try_for_each(|track| Reception::new(simulation, chain.subscriber, track)?.check_complete())
    });
}

#[test]
fn publisher_that_connects_to_a_draining_relay_leaves_it_for_its_fallback() {
    run_cases([2, 5, 10, 20].map(millis), |simulation, &fallback_delay| {
        let chain = Chain::start(simulation, Encoder::DEFAULT, &["/league"])?;
        // A detached track keeps the relay from finishing its drain.
        simulation.publish_track(chain.publisher, "/league/match-17/catalog", SINGLE_FRAME);
        simulation.run_for(seconds(1))?;
        simulation.world.crash_node(chain.publisher);
        simulation.world.drain_relay(chain.relays[0], seconds(20));
        simulation.run_for(millis(500))?;
        let publisher = Encoder::DEFAULT.add_publisher(&mut simulation.world, "camera", chain.relays[0]);
        simulation.world.add_link(publisher, chain.relays[1], LinkConfig::with_delay(fallback_delay));
        simulation.publish_track(publisher, CAMERA, TrackPattern::VIDEO);
        simulation.run_for(seconds(2))?;
        let route_count = get_session(&simulation.world, chain.relays[0], publisher).inbound.route_count;
        check_at_most("route count at the draining relay", route_count, 0)
    });
}

#[test]
fn former_origin_does_not_forward_a_stalled_track_that_it_gets_in_another_class() -> Result<()> {
    let simulation = &mut Simulation::new(1);
    let [first, hub, fallback] = add_chain(&mut simulation.world, LinkConfig::with_delay(millis(10)));
    let publisher = simulation.world.add_publisher("publisher", &[first, fallback]);
    let viewer = add_linked_subscriber(&mut simulation.world, first, LinkConfig::default(), Some(seconds(2)));
    simulation.set_interest(viewer, &["/league"]);
    add_viewer(simulation, hub, "/league");
    simulation.run_for(seconds(3))?;
    simulation.publish_track(publisher, CAMERA, TrackPattern::VIDEO);
    simulation.run_for(seconds(2))?;
    simulation.set_frozen(publisher, true);
    simulation.run_for(seconds(1))?;
    simulation.begin_faults();
    Break::Reset.inject(&mut simulation.world, [publisher, first]);
    simulation.run_for(seconds(4))?;
    let byte_count = simulation.world.sum_relay_counter("duplicate_bytes_received");
    simulation.set_frozen(publisher, false);
    simulation.run_for(seconds(3))?;
    check_at_most(
        "duplicate bytes",
        simulation.world.sum_relay_counter("duplicate_bytes_received"),
        byte_count,
    )?;
    Ok(())
}
