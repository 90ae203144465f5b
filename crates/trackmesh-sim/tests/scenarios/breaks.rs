//! A running track across a break of its only path (P1, P4).

use std::time::Duration;

use trackmesh_proto::Timestamp;

use crate::common::*;
use crate::fixtures::*;
use crate::grid::*;
use crate::reception::*;

/// Publishes one track across a break. Returns what the subscriber got, and the time of the repair.
fn run_break(
    simulation: &mut Simulation,
    (hop, kind, duration): (Hop, Break, Duration),
    pattern: TrackPattern,
) -> Result<(Reception<'_>, Timestamp)> {
    let chain = Chain::start(simulation, Encoder::DEFAULT, &["/league"])?;
    simulation.oracle.conditions.allows_loss = true;
    let track = simulation.publish_track(chain.publisher, CAMERA, pattern);
    simulation.run_for(millis(2_300))?;
    kind.inject(&mut simulation.world, chain.get_ends(hop));
    simulation.run_for(duration)?;
    kind.repair(&mut simulation.world, chain.get_ends(hop));
    let repair_time = simulation.world.now();
    finish_tracks(simulation)?;

    let reception = Reception::new(simulation, chain.subscriber, track)?;
    reception.check_last_transition(&["finished"])?;
    reception.check_losses_reported()?;
    reception.check_silence()?;
    Ok((reception, repair_time))
}

#[test]
fn open_group_continues_without_a_repeat_after_a_long_break() {
    let pattern = TrackPattern { frame_interval: millis(500), group_frames: 1_000, ..TrackPattern::VIDEO };
    run_cases(iproduct!(HOPS, BREAKS, [13, 25, 70, 400].map(seconds)), |simulation, case| {
        run_break(simulation, *case, pattern)?.0.check_complete()
    });
}

#[test]
fn only_expired_groups_are_lost_in_a_break_beyond_retention() {
    let durations = (9_000..15_000).step_by(500).chain([25_000, 70_000]).map(millis);
    run_cases(
        iproduct!(iproduct!(HOPS, BREAKS, durations), [1, 25, 100]),
        |simulation, &(case, group_frames)| {
            let (reception, repair_time) =
                run_break(simulation, case, TrackPattern { group_frames, ..TrackPattern::VIDEO })?;
            let resume_time = reception.find_arrival_after(repair_time)?;
            // A fetch that follows the first frame takes a round trip.
            let expiry_time = resume_time.duration_since(Timestamp::ZERO) + millis(100) - RETENTION;
            reception.check_delivered(Timestamp::ZERO + expiry_time..)
        },
    );
}

/// The longest break leaves 1 s of the retention for a redial delay, and 0.5 s for a handshake and a fetch.
#[test]
fn nothing_is_lost_in_a_break_within_retention() {
    run_cases(iproduct!(HOPS, BREAKS, (500..=8_500).step_by(250).map(millis)), |simulation, case| {
        run_break(simulation, *case, TrackPattern::VIDEO)?.0.check_complete()
    });
}

#[test]
fn prefix_that_is_added_in_a_break_delivers_every_later_group() {
    let old_interests: [&[&str]; 2] = [&[], &["/cup"]];
    let cases = iproduct!(HOPS, BREAKS, [0, 100, 1_000, 3_000].map(millis), old_interests);
    run_cases(cases, |simulation, &(hop, kind, edit_delay, old_interest)| {
        let chain = Chain::start(simulation, Encoder::DEFAULT, old_interest)?;
        let tracks = [CAMERA, "/cup/final/cam-1/720p"]
            .map(|path| simulation.publish_track(chain.publisher, path, TrackPattern::VIDEO));
        simulation.run_for(millis(12_300))?;

        kind.inject(&mut simulation.world, chain.get_ends(hop));
        simulation.run_for(edit_delay)?;
        let edit_time = simulation.world.now();
        simulation.set_interest(chain.subscriber, &["/cup", "/league"]);
        simulation.run_for(seconds(5) - edit_delay)?;
        kind.repair(&mut simulation.world, chain.get_ends(hop));
        finish_tracks(simulation)?;

        tracks.into_iter().try_for_each(|track| {
            Reception::new(simulation, chain.subscriber, track)?.check_delivered(edit_time..)
        })
    });
}

/// The relays of two readers. With separate edges, the links of those edges break instead of the readers' own.
#[derive(Clone, Copy, Debug)]
enum Placement {
    Origin,
    SharedEdge,
    SeparateEdges,
}

/// The late reader returns from a break of about 16 s while the other is in one of 4.4 s, and needs
/// expired records.
#[test]
fn late_reader_does_not_take_the_tail_of_a_stopped_publisher_from_another() {
    let placements = [Placement::Origin, Placement::SharedEdge, Placement::SeparateEdges];
    let cases = iproduct!(
        placements,
        BREAKS,
        [false, true],
        [0, 1_000].map(millis),
        (0..4_000).step_by(700).map(millis)
    );
    run_cases(cases, |simulation, &(placement, kind, ends_track, cut_delay, return_delay)| {
        let [origin, edge] = add_chain(&mut simulation.world, LinkConfig::with_delay(millis(10)));
        let other_edge = simulation.world.add_relay("other-edge");
        simulation.world.add_link(other_edge, origin, LinkConfig::with_delay(millis(10)));
        let publisher = simulation.world.add_publisher("publisher", &[origin]);
        let [(reader, link), (late_reader, late_link)] = [edge, other_edge].map(|own_edge| {
            let relay = match placement {
                Placement::Origin => origin,
                Placement::SharedEdge => edge,
                Placement::SeparateEdges => {
                    return (add_viewer(simulation, own_edge, "/league"), [origin, own_edge]);
                }
            };
            let viewer = add_viewer(simulation, relay, "/league");
            (viewer, [relay, viewer])
        });
        simulation.run_for(seconds(2))?;
        simulation.begin_faults();
        simulation.oracle.conditions.allows_loss = true;
        let track = simulation.publish_track(
            publisher,
            CAMERA,
            TrackPattern { max_frame_count: 400, ..TrackPattern::VIDEO },
        );
        simulation.run_for(cut_delay)?;

        kind.inject(&mut simulation.world, late_link);
        simulation.run_for(millis(15_100) - cut_delay)?;
        kind.inject(&mut simulation.world, link);
        simulation.run_for(millis(850))?;
        if ends_track {
            simulation.end_track(track);
        }
        simulation.run_for(millis(50))?;
        simulation.world.crash_node(publisher);
        simulation.run_for(return_delay)?;
        kind.repair(&mut simulation.world, late_link);
        simulation.run_for(millis(3_500) - return_delay)?;
        kind.repair(&mut simulation.world, link);
        simulation.end_faults(RECOVERY_TIME + RETENTION)?;

        Reception::new(simulation, reader, track)?.check_complete()?;
        Reception::new(simulation, late_reader, track)?.check_losses_reported()
    });
}

/// The break begins between two groups, and only the origin is left to say what has expired.
#[test]
fn gap_from_an_origin_omits_the_group_that_was_delivered_whole() {
    run_cases([1, 3], |simulation, &group_frames| {
        let chain = Chain::start(simulation, Encoder::DEFAULT, &["/league"])?;
        simulation.oracle.conditions.allows_loss = true;
        let pattern = TrackPattern { frame_interval: seconds(1), group_frames, ..TrackPattern::VIDEO };
        simulation.publish_track(chain.publisher, CAMERA, pattern);
        simulation.run_for(millis(2_500))?;
        ensure!(count_frames(simulation, chain.subscriber) == 3, "the break does not follow frame 3");
        Break::Reset.inject(&mut simulation.world, chain.get_ends(Hop::Origin));
        simulation.run_for(seconds(20))?;
        simulation.world.crash_node(chain.publisher);
        Break::Reset.repair(&mut simulation.world, chain.get_ends(Hop::Origin));
        simulation.run_for(seconds(15))?;
        let first_groups =
            list_gaps(simulation, chain.subscriber).iter().map(|gap| gap.first_group).collect_vec();
        ensure!(first_groups.first() == Some(&(3 / group_frames as u64)), "gaps begin at {first_groups:?}");
        Ok(())
    });
}

#[test]
fn epoch_that_has_outlived_a_later_one_loses_only_expired_groups() {
    run_cases(HOPS, |simulation, &hop| {
        let chain = Chain::start(simulation, Encoder::DEFAULT, &["/league"])?;
        simulation.oracle.conditions.allows_loss = true;
        let second = Encoder::DEFAULT.add_publisher(&mut simulation.world, "second", chain.relays[0]);
        let track = simulation.publish_track(chain.publisher, CAMERA, TrackPattern::VIDEO);
        simulation.run_for(seconds(2))?;
        let later_track = simulation.publish_track(second, CAMERA, TrackPattern::VIDEO);
        simulation.run_for(seconds(2))?;
        simulation.end_track(later_track);
        simulation.run_for(seconds(5))?;
        Break::Reset.inject(&mut simulation.world, chain.get_ends(hop));
        simulation.run_for(seconds(10))?;
        let start = simulation.world.now();
        simulation.run_for(seconds(5))?;
        Break::Reset.repair(&mut simulation.world, chain.get_ends(hop));
        finish_tracks(simulation)?;
        Reception::new(simulation, chain.subscriber, track)?.check_delivered(start..)
    });
}
