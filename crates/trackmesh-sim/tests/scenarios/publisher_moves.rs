//! A publisher finds the relays that together have the capacity for its tracks (L8).

use crate::common::*;
use crate::fixtures::add_viewer;
use crate::grid::*;
use crate::load_fixtures::*;

/// That of all tracks, in kbit/s.
const TOTAL_RATE: usize = 2_400;

#[test]
fn publisher_leaves_a_full_path_once_the_link_to_its_fallback_has_recovered() {
    let cases = iproduct!([20, 40], [(60, 6), (80, 15), (85, 30), (80, 120)], BUFFER_SIZES, ENCODINGS);
    run_cases(
        cases,
        |simulation, &(path_percentage, (dip_percentage, dip_seconds), buffer_bytes, encoding)| {
            let (world, link) = (&mut simulation.world, build_link(10, buffer_bytes));
            let [first, fallback, edge] = ["first", "fallback", "edge"].map(|id| world.add_relay(id));
            world.add_link(edge, first, link);
            world.add_link(edge, fallback, LinkConfig::default());
            let publisher = world.add_publisher("publisher", &[first]);
            world.add_link(publisher, fallback, link);
            add_viewer(simulation, edge, "/league");
            simulation.run_for(seconds(3))?;
            simulation.oracle.conditions.allows_loss = true;
            simulation.publish_track(publisher, "/league/camera", encoding.build_pattern(TOTAL_RATE));
            for (ends, percentage, duration) in [
                ([publisher, fallback], 130, 4),
                ([first, edge], path_percentage, 10),
                ([publisher, fallback], dip_percentage, dip_seconds),
                ([publisher, fallback], 130, 10),
            ] {
                limit_link(simulation, ends, Some(TOTAL_RATE * percentage / 100));
                simulation.run_for(seconds(duration))?;
            }
            let start = simulation.world.now();
            simulation.run_for(seconds(40))?;
            check_at_most(
                "lost frames",
                30 * 25 - count_delivered_frames(simulation, start..start + seconds(30)),
                0,
            )
        },
    );
}

#[test]
fn publisher_whose_tracks_need_three_relays_settles_without_loss() {
    run_cases(
        iproduct!([45, 50], [false, true], ENCODINGS),
        |simulation, &(percentage, is_own_link, encoding)| {
            let (world, link) = (&mut simulation.world, build_link(10, BUFFER_SIZES[0]));
            let (hub, publisher) = (world.add_relay("hub"), world.add_publisher("publisher", &[]));
            let origins = ["origin-0", "origin-1", "origin-2"].map(|id| world.add_relay(id));
            iproduct!([hub, publisher], origins)
                .for_each(|(node, origin)| world.add_link(node, origin, link));
            add_viewer(simulation, hub, "/league");
            simulation.run_for(seconds(3))?;
            for index in 0..16 {
                let pattern = encoding.build_pattern(TOTAL_RATE / 16);
                simulation.publish_track(publisher, &format!("/league/camera-{index}"), pattern);
            }
            simulation.run_for(seconds(10))?;
            simulation.oracle.conditions.allows_loss = true;
            for origin in origins {
                let ends = [origin, if is_own_link { publisher } else { hub }];
                limit_link(simulation, ends, Some(TOTAL_RATE * percentage / 100));
            }
            let start = simulation.world.now() + seconds(25);
            simulation.run_for(seconds(75))?;
            let frame_count = count_delivered_frames(simulation, start..start + seconds(35));
            check_at_most("lost frames", 35 * 25 * 16 - frame_count, 0)
        },
    );
}

#[test]
fn split_of_a_publisher_between_unequal_relays_keeps_the_promises() {
    run_cases([[66, 7, 7, 7], [66, 7, 7, 50], [7, 7, 66, 50]], |simulation, percentages| {
        let world = &mut simulation.world;
        let (hub, publisher) = (world.add_relay("hub"), world.add_publisher("publisher", &[]));
        let origins = ["origin-0", "origin-1", "origin-2", "origin-3"].map(|id| world.add_relay(id));
        let link = build_link(10, BUFFER_SIZES[0]);
        iproduct!([hub, publisher], origins).for_each(|(node, origin)| world.add_link(node, origin, link));
        add_viewer(simulation, hub, "/league");
        simulation.run_for(seconds(3))?;
        for index in 0..24 {
            let pattern = Encoding::Constant.build_pattern(TOTAL_RATE / 24);
            simulation.publish_track(publisher, &format!("/league/camera-{index}"), pattern);
        }
        simulation.run_for(seconds(5))?;
        simulation.oracle.conditions.allows_loss = true;
        for (origin, percentage) in origins.into_iter().zip(percentages) {
            limit_link(simulation, [publisher, origin], Some(TOTAL_RATE * percentage / 100));
        }
        Ok(simulation.run_for(seconds(60))?)
    });
}
