//! A gap names no group that has arrived whole, even if no relay can describe it any more (D2).

use crate::common::*;
use crate::fixtures::*;
use crate::grid::*;

/// The frame count of each group.
const GROUP_LENGTHS: [[usize; 4]; 2] = [[3, 3, 3, 3], [2, 5, 1, 4]];

#[test]
fn gap_over_the_unreachable_tail_of_an_ended_track_starts_at_the_first_lost_frame() {
    run_cases(iproduct!(GROUP_LENGTHS, 1..12), |simulation, &(group_lengths, delivered_count)| {
        let chain = Chain::start(simulation, Encoder::DEFAULT, &["/league"])?;
        let ends @ [edge, subscriber] = chain.get_ends(Hop::Subscriber);
        simulation.oracle.conditions.allows_loss = true;
        simulation.world.update_link(edge, subscriber, |link| link.delay = millis(50));
        let pattern = TrackPattern { max_frame_count: 1, ..TrackPattern::VIDEO };
        let track = simulation.publish_track(chain.publisher, CAMERA, pattern);
        let groups = (0_u64..).zip(group_lengths);
        let frames = Vec::from_iter(groups.flat_map(|(group, length)| iproduct!([group], 0..length)));
        for (frame_number, (_, index)) in frames.iter().enumerate().skip(1) {
            if frame_number == delivered_count {
                simulation.run_for(seconds(1))?;
                Break::Reset.inject(&mut simulation.world, ends);
            }
            simulation.write_frame(track, *index == 0, pattern.frame_bytes);
        }
        // No relay lags, so each learns of the end from its record.
        simulation.run_for(millis(200))?;
        simulation.end_track(track);
        simulation.run_for(seconds(5))?;

        // The subscriber receives the announcement of the end, but its fetch does not arrive.
        let count_announcements = |world: &World| world.get_metrics(edge).counters["routes_announced"];
        let old_count = count_announcements(&simulation.world);
        let deadline = simulation.world.now() + seconds(4);
        Break::Reset.repair(&mut simulation.world, ends);
        while count_announcements(&simulation.world) == old_count {
            ensure!(simulation.world.now() < deadline, "the edge has not announced the track again");
            simulation.run_for(millis(10))?;
        }
        simulation.world.cut_direction(subscriber, edge);
        simulation.run_for(seconds(25))?;

        let frame_count = count_frames(simulation, subscriber);
        ensure!(frame_count == delivered_count, "{frame_count} frames were delivered");
        let gaps = list_gaps(simulation, subscriber);
        let lost_groups = Vec::from_iter(gaps.iter().flat_map(|gap| gap.first_group..=gap.last_group));
        let expected = Vec::from_iter(frames[delivered_count..].iter().map(|(group, _)| *group).dedup());
        ensure!(lost_groups == expected, "the gaps name groups {lost_groups:?}, expected {expected:?}");
        Ok(())
    });
}
