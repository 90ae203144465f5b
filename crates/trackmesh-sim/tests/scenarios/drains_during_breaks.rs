//! A relay drains while its only link is broken (L3, D12).

use trackmesh_proto::Event;

use crate::common::*;
use crate::fixtures::*;
use crate::grid::*;
use crate::prefix_gaps::{FORGET_TIME, add_camera, add_league_subscriber, check_gaps};
use crate::recalls::{CLIP, is_prefix_gap, publish_clip};

#[test]
fn drain_during_a_short_break_causes_no_gap() {
    let cases = iproduct!(BREAKS, [0, 500, 1_500].map(millis), [2, 3, 6].map(seconds), [1, 40].map(millis));
    run_cases(cases, |simulation, &(kind, drain_delay, duration, delay)| {
        let world = &mut simulation.world;
        let [origin, fallback, edge] = add_chain(world, LinkConfig::with_delay(delay));
        add_camera(world, &[origin, fallback], CAMERA);
        let subscriber = add_league_subscriber(world, edge);
        world.run_for(seconds(15));
        kind.inject(world, [origin, fallback]);
        world.run_for(drain_delay);

        world.drain_relay(origin, seconds(15));

        world.run_for(duration - drain_delay);
        kind.repair(world, [origin, fallback]);
        while world.has_process(origin) {
            world.run_for(millis(100));
        }
        world.restart_node(origin);
        check_gaps(world, &[(subscriber, false)])
    });
}

#[test]
fn clip_from_a_break_during_a_drain_is_delivered_or_reported() {
    check_clips(0, &[2_400, 4_000, 6_000, 12_000], 0);
    check_clips(0, &[1_200, 1_600], 150);
}

// Bug 247 is open.
#[test]
#[should_panic(expected = "no event concerns the clip")]
fn clip_is_delivered_or_reported_if_a_link_resumes_at_the_timeout_of_a_drain() {
    check_clips(0, &[1_600], 0);
}

// Bug 247 is open.
#[test]
#[should_panic(expected = "no event concerns the clip")]
fn clip_is_delivered_or_reported_if_a_distant_link_breaks_during_a_drain() {
    check_clips(1, &[1_200, 2_400, 4_000, 6_000, 12_000], 0);
}

/// Breaks the link at `link_index` from the origin, whose drain times out at least `min_margin_ms` after the repair.
/// The publisher dies, so only the origin has its clip.
fn check_clips(link_index: usize, durations_ms: &[u64], min_margin_ms: u64) {
    let durations = durations_ms.iter().copied().map(millis);
    let margins_ms = (min_margin_ms..1_500).step_by(50).chain([2_000, 3_000, 8_000]);
    let cases = iproduct!(BREAKS, durations, margins_ms, [true, false]);
    run_cases(cases, |simulation, &(kind, duration, margin_ms, is_early)| {
        let world = &mut simulation.world;
        let relays @ [origin, _, edge] = add_chain(world, LinkConfig::with_delay(millis(40)));
        let link = [relays[link_index], relays[link_index + 1]];
        let publisher = add_camera(world, &[origin], CAMERA);
        let subscriber = add_league_subscriber(world, edge);
        world.run_for(seconds(15));
        kind.inject(world, link);
        world.drain_relay(origin, duration + millis(margin_ms));
        let clip_delay = if is_early { millis(100) } else { duration - millis(200) };
        world.run_for(clip_delay);
        if !world.has_process(origin) {
            return Ok(());
        }

        publish_clip(world, publisher, CLIP);

        world.run_for(millis(100));
        world.crash_node(publisher);
        world.run_for(duration - clip_delay - millis(100));
        kind.repair(world, link);
        let is_notice = |event: &Event| is_prefix_gap(event) || format!("{event:?}").contains(CLIP);
        let notice_count = count_events(&collect_observations(world, FORGET_TIME), subscriber, is_notice);
        ensure!(notice_count > 0, "no event concerns the clip");
        Ok(())
    });
}

#[test]
fn drain_ends_soon_after_its_link_has_returned() {
    run_cases(BREAKS, |simulation, &kind| {
        let world = &mut simulation.world;
        let relays @ [origin, _] = add_chain(world, LinkConfig::default());
        world.run_for(seconds(15));
        kind.inject(world, relays);

        world.drain_relay(origin, seconds(30));

        world.run_for(seconds(3));
        ensure!(world.has_process(origin), "the drain has ended within the break");
        kind.repair(world, relays);
        world.run_for(seconds(4));
        ensure!(!world.has_process(origin), "the drain has not ended");
        Ok(())
    });
}

#[test]
fn drain_awaits_no_neighbour_that_has_stopped_or_has_been_lost_for_one_retention() {
    run_cases([true, false], |simulation, &is_shutdown| {
        let world = &mut simulation.world;
        let [origin, neighbour] = add_chain(world, LinkConfig::default());
        world.run_for(seconds(15));
        (if is_shutdown { World::shut_down_node } else { World::crash_node })(world, neighbour);
        world.run_for(if is_shutdown { millis(100) } else { RETENTION });

        world.drain_relay(origin, seconds(15));

        world.run_for(seconds(1));
        ensure!(!world.has_process(origin), "the drain has not ended");
        Ok(())
    });
}
