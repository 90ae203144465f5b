//! A subscriber gets `PrefixGap` if restarts can have hidden a track, and otherwise none (P4, D12).

use std::time::Duration;

use crate::common::*;
use crate::fixtures::*;
use crate::grid::*;
use crate::recalls::{CLIP, is_prefix_gap, publish_clip};

/// Exceeds the 60 s after which an unreachable origin is forgotten.
pub const FORGET_TIME: Duration = seconds(70);

pub fn add_league_subscriber(world: &mut World, relay: NodeId) -> NodeId {
    let subscriber = add_linked_subscriber(world, relay, LinkConfig::default(), None);
    request_interest(world, subscriber, &["/league"]);
    subscriber
}

pub fn add_camera(world: &mut World, relays: &[NodeId], path: &str) -> NodeId {
    let publisher = world.add_publisher(path, relays);
    world.update_publisher(publisher, |core, now| core.create_track(now, parse_path(path))).unwrap();
    publisher
}

/// Starts a drain that the next fault of `origin` will cut short, if it `is_draining`.
pub fn start_drain(world: &mut World, origin: NodeId, is_draining: bool) {
    if is_draining {
        world.drain_relay(origin, seconds(15));
        world.run_for(millis(100));
    }
}

/// Runs for `FORGET_TIME`, and checks how many prefix gaps `subscriber` has ever had.
pub fn check_gap_count(world: &mut World, subscriber: NodeId, expected_count: usize) -> Result<()> {
    let gap_count = count_events(&collect_observations(world, FORGET_TIME), subscriber, is_prefix_gap);
    ensure!(gap_count == expected_count, "`gap_count` of {subscriber:?} is {gap_count}");
    Ok(())
}

/// Runs for `FORGET_TIME`, and checks for each subscriber whether it has ever had a prefix gap.
pub fn check_gaps(world: &mut World, expectations: &[(NodeId, bool)]) -> Result<()> {
    let observations = collect_observations(world, FORGET_TIME);
    for &(subscriber, expects_gap) in expectations {
        let gap_count = count_events(&observations, subscriber, is_prefix_gap);
        ensure!((gap_count > 0) == expects_gap, "`gap_count` of {subscriber:?} is {gap_count}");
    }
    Ok(())
}

#[test]
fn crashed_origin_causes_one_gap_although_its_publisher_reconnects() {
    check_crash_with_reconnect(1);
}

// Bug 816 is open.
#[test]
#[should_panic(expected = "`gap_count` of")]
fn crashed_origin_causes_no_gap_if_its_publisher_reconnects() {
    check_crash_with_reconnect(0);
}

fn check_crash_with_reconnect(expected_gap_count: usize) {
    let cases = iproduct!([8, 20, 50, 100].map(seconds), [true, false], [5, 400].map(seconds));
    let cases = cases.filter(|(downtime, has_fallback, _)| *has_fallback || *downtime < seconds(60));
    run_cases(cases, |simulation, &(downtime, has_fallback, uptime)| {
        let world = &mut simulation.world;
        let relays @ [origin, _, _, edge] = add_chain(world, LinkConfig::default());
        add_camera(world, &relays[..1 + usize::from(has_fallback)], CAMERA);
        let subscriber = add_league_subscriber(world, edge);
        world.run_for(uptime);
        world.crash_node(origin);
        world.run_for(downtime);
        world.restart_node(origin);
        check_gap_count(world, subscriber, expected_gap_count)
    });
}

/// The camera uses its fallback, but the origin still runs, and takes a clip from another publisher.
#[test]
fn gap_covers_a_clip_on_a_partitioned_origin_whose_other_publisher_has_moved() {
    let breaks = [(None, CLIP), (Some(Break::Silent), CLIP), (Some(Break::Reset), "/league/match-18/goal")];
    run_cases(
        iproduct!(BREAKS, breaks, [true, false]),
        |simulation, &(kind, (camera_break, path), is_restarted)| {
            let world = &mut simulation.world;
            let [origin, fallback, edge] = add_chain(world, LinkConfig::default());
            let camera = add_camera(world, &[origin, fallback], CAMERA);
            let publisher = world.add_publisher("publisher", &[origin]);
            let subscriber = add_league_subscriber(world, edge);
            publish_clip(world, publisher, &format!("{path}-earlier"));
            world.run_for(seconds(15));
            kind.inject(world, [origin, fallback]);
            camera_break.inspect(|kind| kind.inject(world, [origin, camera]));
            world.run_for(seconds(3));
            publish_clip(world, publisher, path);
            world.run_for(seconds(12));
            world.crash_node(publisher);
            (if is_restarted { World::restart_node } else { World::crash_node })(world, origin);
            kind.repair(world, [origin, fallback]);
            check_gaps(world, &[(subscriber, true)])
        },
    );
}

#[test]
fn short_break_causes_no_gap_at_a_restarted_edge() {
    run_cases(
        iproduct!([15, 400].map(seconds), (0..5_000).step_by(500)),
        |simulation, &(uptime, delay_ms)| {
            let world = &mut simulation.world;
            let [origin, hub, edge] = add_chain(world, LinkConfig::default());
            add_camera(world, &[origin], CAMERA);
            let subscriber = add_league_subscriber(world, edge);
            world.run_for(uptime);
            [origin, edge].into_iter().for_each(|relay| world.cut_link(hub, relay));
            world.run_for(millis(500));
            world.restart_node(edge);
            world.run_for(millis(delay_ms));
            world.heal_link(hub, edge);
            world.run_for(seconds(2));
            world.heal_link(hub, origin);
            check_gaps(world, &[(subscriber, false)])
        },
    );
}

/// The edge has no link when `ORIGIN_STOP` is flooded, and the new process has no claim until later.
#[test]
fn quick_restart_of_a_draining_origin_causes_no_gap_behind_a_short_break() {
    check_restart_behind_a_short_break(true);
}

// Bug 816 is open.
#[test]
#[should_panic(expected = "`gap_count` of")]
fn quick_restart_of_an_origin_causes_no_gap_behind_a_short_break() {
    check_restart_behind_a_short_break(false);
}

fn check_restart_behind_a_short_break(is_draining: bool) {
    run_cases([2, 3].map(seconds), |simulation, &duration| {
        let world = &mut simulation.world;
        let [origin, hub, edge] = add_chain(world, LinkConfig::default());
        let camera = add_camera(world, &[origin], CAMERA);
        let subscriber = add_league_subscriber(world, edge);
        world.run_for(seconds(5));
        start_drain(world, origin, is_draining);
        Break::Reset.inject(world, [hub, edge]);
        world.crash_node(camera);
        world.restart_node(origin);
        world.run_for(duration);
        world.heal_link(hub, edge);
        world.run_for(seconds(15));
        add_camera(world, &[origin], "/other/camera");
        check_gaps(world, &[(subscriber, false)])
    });
}

/// Each wave drains one hub, one origin and one edge, and restarts them in the order of `offsets`.
#[test]
fn rolling_restart_causes_no_gap() {
    let offsets = [0, 300, 1_500].into_iter().permutations(3);
    let cases = iproduct!([3, 20, 400].map(seconds), [3_000, 6_000, 12_000], offsets, [1, 40].map(millis));
    run_cases(cases, |simulation, (uptime, downtime_ms, offsets, delay)| {
        let world = &mut simulation.world;
        let tiers @ [hubs, origins, edges] = ["hub", "origin", "edge"]
            .map(|name| [0, 1].map(|index| world.add_relay(&format!("{name}-{index}"))));
        for (relay, hub) in iproduct!(origins.into_iter().chain(edges), hubs) {
            world.add_link(relay, hub, LinkConfig::with_delay(*delay));
        }
        add_camera(world, &origins, CAMERA);
        add_camera(world, &[origins[1], origins[0]], "/league/match-18/camera");
        let roaming_subscriber = world.add_subscriber("roaming", &edges);
        request_interest(world, roaming_subscriber, &["/league"]);
        let [first, second] = edges.map(|edge| add_league_subscriber(world, edge));
        world.run_for(*uptime);
        for (wave, time_ms) in iproduct!([0, 1], (0..2 * downtime_ms).step_by(100)) {
            for (tier, offset_ms) in tiers.iter().zip(offsets) {
                if time_ms == *offset_ms {
                    world.drain_relay(tier[wave], seconds(15));
                } else if time_ms == offset_ms + downtime_ms {
                    world.restart_node(tier[wave]);
                }
            }
            world.run_for(millis(100));
        }
        // A subscriber with one relay has a break of its own, which can hide a track from 5 s.
        let subscribers = [roaming_subscriber, first, second].map(|subscriber| (subscriber, false));
        check_gaps(world, &subscribers[..if *downtime_ms < 5_000 { 3 } else { 1 }])
    });
}

/// The exit of the hub closes its link with the origin, whose slow viewer prolongs the drain.
#[test]
fn exit_of_a_hub_is_not_the_stop_of_its_draining_origin() {
    run_cases([15, 30].map(seconds), |simulation, &drain_timeout| {
        let world = &mut simulation.world;
        let [edge, hub, origin, other_hub] = add_chain(world, LinkConfig::default());
        world.add_link(edge, other_hub, LinkConfig::default());
        let camera = add_camera(world, &[origin], CAMERA);
        let link = LinkConfig { bytes_per_second: Some(10_000), ..LinkConfig::default() };
        let viewer = add_linked_subscriber(world, origin, link, None);
        request_interest(world, viewer, &["/league"]);
        let subscriber = add_league_subscriber(world, edge);
        let track = create_idle_tracks(world, camera, "/league/match-17", 1)[0];
        world.run_for(seconds(5));
        world.update_publisher(camera, |core, now| core.write_frame(now, track, true, &[0; 400_000]))?;
        world.drain_relay(origin, drain_timeout);
        world.run_for(millis(100));
        world.shut_down_node(hub);
        world.run_for(seconds(11));
        ensure!(world.has_process(origin), "the drain has ended within one retention");
        world.run_for(drain_timeout);
        check_gaps(world, &[(subscriber, false)])
    });
}

/// Two relays are cut off together. Both restart `interval` apart, and the second `lead_time` before the repair.
#[test]
fn gap_covers_a_clip_if_every_relay_of_a_long_partition_restarts() {
    let times = iproduct!([0, 3, 20].map(seconds), [0, 3, 50].map(seconds), [true, false]);
    let cases = iproduct!(times, [None, Some(0), Some(1)], [true, false], [true, false]);
    run_cases(cases, |simulation, &((interval, lead_time, is_reversed), local_index, has_camera, is_cut)| {
        let world = &mut simulation.world;
        let [origin, hub, border, edge] = add_chain(world, LinkConfig::with_delay(millis(10)));
        let publisher = world.add_publisher("publisher", &[origin]);
        if let Some(index) = local_index {
            add_camera(world, &[[border, edge][index]], "/other/camera");
        }
        let subscribers = [hub, border, edge].map(|relay| add_league_subscriber(world, relay));
        world.run_for(seconds(15));
        if is_cut {
            world.cut_link(hub, border);
        }
        world.run_for(seconds(3));
        publish_clip(world, publisher, CLIP);
        if has_camera {
            add_camera(world, &[origin], CAMERA);
        }
        world.run_for(seconds(400));
        let relays = if is_reversed { [edge, border] } else { [border, edge] };
        for (relay, delay) in relays.into_iter().zip([interval, lead_time]) {
            world.restart_node(relay);
            world.run_for(delay);
        }
        if is_cut {
            world.heal_link(hub, border);
        }
        check_gaps(world, &Vec::from_iter(subscribers.into_iter().zip([false, is_cut, is_cut])))
    });
}

#[test]
fn gap_covers_a_clip_if_its_subscriber_leaves_a_long_partition() {
    run_cases([true, false], |simulation, &has_local_origin| {
        let world = &mut simulation.world;
        let [origin, hub, border, edge] = add_chain(world, LinkConfig::default());
        let publisher = world.add_publisher("publisher", &[origin]);
        if has_local_origin {
            add_camera(world, &[border], "/other/camera");
        }
        let subscriber = world.add_subscriber("subscriber", &[edge, hub]);
        request_interest(world, subscriber, &["/league"]);
        world.run_for(seconds(15));
        [border, subscriber].into_iter().for_each(|node| world.cut_link(hub, node));
        world.run_for(seconds(3));
        publish_clip(world, publisher, CLIP);
        world.run_for(seconds(400));
        world.crash_node(edge);
        world.heal_link(hub, subscriber);
        check_gaps(world, &[(subscriber, true)])
    });
}

#[test]
fn gap_covers_an_origin_that_appears_and_dies_while_a_cut_off_edge_restarts() {
    let cases = iproduct!([1, 2], [4, 8, 15].map(seconds), [20, 100].map(seconds));
    run_cases(cases, |simulation, &(cut_index, restart_time, duration)| {
        let world = &mut simulation.world;
        let relays @ [origin, _, _, edge] = add_chain(world, LinkConfig::default());
        let publisher = world.add_publisher("publisher", &[origin]);
        let subscriber = add_league_subscriber(world, edge);
        world.run_for(seconds(5));
        world.cut_link(relays[cut_index], relays[cut_index + 1]);
        publish_clip(world, publisher, CLIP);
        for time in (0..duration.as_secs()).map(seconds) {
            if time == restart_time {
                world.restart_node(edge);
            } else if time == seconds(5) {
                [publisher, origin].into_iter().for_each(|node| world.crash_node(node));
            }
            world.run_for(seconds(1));
        }
        world.heal_link(relays[cut_index], relays[cut_index + 1]);
        check_gaps(world, &[(subscriber, true)])
    });
}

/// Each relay restarts within 1 s, and its next process and its neighbours exchange what they know of the last.
#[test]
fn quick_restarts_in_any_order_cause_no_gap_if_the_origin_is_draining() {
    check_quick_restarts(true);
}

// Bug 816 is open.
#[test]
#[should_panic(expected = "`gap_count` of")]
fn quick_restarts_in_any_order_cause_no_gap() {
    check_quick_restarts(false);
}

fn check_quick_restarts(is_draining: bool) {
    let cases = iproduct!(iproduct!(0..3, 0..3, 0..3), [true, false], [6, 20].map(seconds));
    run_cases(cases, |simulation, &(indices, is_power_loss, interval)| {
        let world = &mut simulation.world;
        let relays: [NodeId; 3] = add_chain(world, LinkConfig::with_delay(millis(20)));
        add_camera(world, &relays[..1], CAMERA);
        let subscribers = relays.map(|relay| add_league_subscriber(world, relay));
        world.run_for(seconds(15));
        for index in <[usize; 3]>::from(indices) {
            start_drain(world, relays[index], is_draining && index == 0);
            let is_power_loss = is_power_loss && !(is_draining && index == 0);
            (if is_power_loss { World::power_off_node } else { World::crash_node })(world, relays[index]);
            world.run_for(millis(if is_power_loss { 200 } else { 1_000 }));
            world.restart_node(relays[index]);
            world.run_for(interval);
        }
        check_gaps(world, &subscribers.map(|subscriber| (subscriber, false)))
    });
}

/// The paused relay still has a path to the origin's previous process, and must not report it as a recent contact.
#[test]
fn pause_of_another_relay_during_the_restart_of_a_draining_origin_causes_no_gap() {
    check_pause_during_a_restart(true);
}

// Bug 816 is open.
#[test]
#[should_panic(expected = "`gap_count` of")]
fn pause_of_another_relay_during_a_quick_restart_causes_no_gap() {
    check_pause_during_a_restart(false);
}

fn check_pause_during_a_restart(is_draining: bool) {
    let cases = iproduct!([8, 15, 40, 100, 400].map(seconds), [5, 400].map(seconds), [0, 7].map(seconds));
    run_cases(cases, |simulation, &(pause, uptime, restart_delay)| {
        let world = &mut simulation.world;
        let [origin, hub, edge] = add_chain(world, LinkConfig::default());
        add_camera(world, &[origin], CAMERA);
        let subscriber = add_league_subscriber(world, hub);
        world.run_for(uptime);
        world.pause_node(edge);
        world.run_for(restart_delay);
        start_drain(world, origin, is_draining);
        world.restart_node(origin);
        world.run_for(pause - restart_delay);
        world.resume_node(edge);
        check_gaps(world, &[(subscriber, false)])
    });
}

/// The origin returns with its tombstones, so it can name every track of its pause.
#[test]
fn paused_origin_that_resumes_causes_no_gap() {
    let cases = iproduct!([3, 6, 12, 30, 58].map(seconds), [5, 400].map(seconds));
    run_cases(cases, |simulation, &(pause, uptime)| {
        let world = &mut simulation.world;
        let [origin, fallback, edge] = add_chain(world, LinkConfig::default());
        add_camera(world, &[origin, fallback], CAMERA);
        let roaming_subscriber = world.add_subscriber("roaming", &[origin, edge]);
        request_interest(world, roaming_subscriber, &["/league"]);
        let [local, remote] = [origin, edge].map(|relay| add_league_subscriber(world, relay));
        world.run_for(uptime);
        world.pause_node(origin);
        world.run_for(pause);
        world.resume_node(origin);
        check_gaps(world, &[roaming_subscriber, local, remote].map(|subscriber| (subscriber, false)))
    });
}

#[test]
fn drained_origin_causes_no_gap_however_late_it_restarts() {
    run_cases([8, 100].map(seconds), |simulation, &downtime| {
        let world = &mut simulation.world;
        let [origin, fallback, edge] = add_chain(world, LinkConfig::default());
        add_camera(world, &[origin, fallback], CAMERA);
        let subscriber = add_league_subscriber(world, edge);
        world.run_for(seconds(15));
        world.drain_relay(origin, seconds(1));
        world.run_for(downtime);
        world.restart_node(origin);
        check_gaps(world, &[(subscriber, false)])
    });
}
