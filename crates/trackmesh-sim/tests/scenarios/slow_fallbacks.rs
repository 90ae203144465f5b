//! A viewer at a slow fallback relay costs the viewers of a healthy relay no frame (P1, L8).

use crate::common::*;
use crate::grid::*;
use crate::load_fixtures::*;

const TOTAL_RATE: usize = 800;

#[test]
fn viewer_at_a_slow_fallback_takes_no_frame_from_the_healthy_relay() {
    let cases = iproduct!([15, 30, 45, 60, 80], [1, 2], [false, true], [false, true]);
    run_cases(cases, |simulation, &(percentage, publisher_count, has_fallback, is_shared)| {
        let world = &mut simulation.world;
        let [healthy, slow] = add_chain(world, build_link(5, BUFFER_SIZES[0]));
        let publishers = Vec::from_iter(
            (0..publisher_count)
                .map(|index| world.add_publisher(&format!("encoder-{index}"), &[healthy, slow])),
        );
        let viewer = world.add_subscriber("viewer", &[healthy, slow][..1 + usize::from(has_fallback)]);
        let remote_viewer = world.add_subscriber("remote-viewer", &[slow]);
        [viewer, remote_viewer].into_iter().for_each(|node| simulation.set_interest(node, &["/league"]));
        simulation.run_for(seconds(3))?;
        for (index, publisher) in publishers.iter().cycle().take(8).enumerate() {
            let pattern = Encoding::Constant.build_pattern(TOTAL_RATE / 8);
            simulation.publish_track(*publisher, &format!("/league/camera-{index}"), pattern);
        }
        simulation.run_for(seconds(5))?;
        simulation.oracle.conditions.allows_loss = true;
        let rate = TOTAL_RATE * percentage / 100;
        if is_shared {
            simulation.begin_faults();
            simulation.world.set_read_rate(slow, Some(rate as u64 * 125));
        } else {
            limit_link(simulation, [healthy, slow], Some(rate));
            publishers
                .iter()
                .for_each(|node| limit_link(simulation, [*node, slow], Some(rate / publisher_count)));
        }
        simulation.run_for(seconds(70))?;
        let gaps = list_gaps(simulation, viewer);
        ensure!(gaps.is_empty(), "the viewer has {} gaps, from {:?}", gaps.len(), gaps[0]);
        Ok(())
    });
}

/// The publisher's own link to the fallback is faster than the path from its first relay, and too slow for its tracks.
#[test]
fn publisher_returns_to_the_relay_at_which_some_viewers_do_not_lag() {
    let cases = iproduct!([(10, 30), (15, 60), (20, 45)], [1, 8], [false, true]);
    run_cases(cases, |simulation, &((path_percentage, link_percentage), track_count, has_hub)| {
        let world = &mut simulation.world;
        let [first, slow] = ["first", "slow"].map(|id| world.add_relay(id));
        let link = build_link(5, BUFFER_SIZES[0]);
        let healthy = if has_hub { world.add_relay("hub") } else { first };
        if has_hub {
            world.add_link(healthy, first, link);
        }
        world.add_link(slow, healthy, link);
        let publisher = world.add_publisher("encoder", &[first, slow]);
        let viewers = [("viewer", healthy), ("remote-viewer", slow)]
            .map(|(name, relay)| world.add_subscriber(name, &[relay]));
        viewers.into_iter().for_each(|node| simulation.set_interest(node, &["/league"]));
        simulation.run_for(seconds(3))?;
        for index in 0..track_count {
            let pattern = Encoding::Constant.build_pattern(TOTAL_RATE / track_count);
            simulation.publish_track(publisher, &format!("/league/camera-{index}"), pattern);
        }
        simulation.run_for(seconds(5))?;
        simulation.oracle.conditions.allows_loss = true;
        limit_link(simulation, [healthy, slow], Some(TOTAL_RATE * path_percentage / 100));
        limit_link(simulation, [publisher, slow], Some(TOTAL_RATE * link_percentage / 100));
        simulation.run_for(seconds(200))?;
        let gaps = list_gaps(simulation, viewers[0]);
        ensure!(gaps.is_empty(), "the viewer has {} gaps, from {:?}", gaps.len(), gaps[0]);
        Ok(())
    });
}
