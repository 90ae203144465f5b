//! Interest does not move without an overload, and its moves settle when many relays or all paths have one (R9).

use crate::common::*;
use crate::grid::*;
use crate::load_fixtures::*;

#[derive(Clone, Copy, Debug)]
enum Disturbance {
    AlignedKeyframes,
    Joins,
    Failover,
    ShortCut,
    LongerRoute,
    SlowPublisher,
}

#[test]
fn nothing_moves_on_paths_that_are_80_percent_full() {
    use Disturbance::*;
    let cases = iproduct!(
        [AlignedKeyframes, Joins, Failover, ShortCut, LongerRoute, SlowPublisher],
        [3, 20],
        BUFFER_SIZES,
        ENCODINGS,
        [0, 600, 1_400]
    );
    run_cases(cases, |simulation, &(disturbance, track_count, buffer_bytes, encoding, phase_ms)| {
        let mesh = ParallelPaths::start(simulation, &[10, 12, 14], build_link(10, buffer_bytes), "/league")?;
        for ends in iproduct!([mesh.origin, mesh.edge], mesh.hubs.clone()) {
            limit_link(simulation, ends.into(), Some(7_500));
        }
        let paths = Vec::from_iter((0..track_count).map(|index| format!("/league/match-{index}/camera")));
        for path in &paths {
            simulation.publish_track(mesh.publisher, path, encoding.build_pattern(6_000 / track_count));
        }
        simulation.run_for(millis(14_000 + phase_ms))?;
        match disturbance {
            AlignedKeyframes => {}
            Joins => {
                for index in 0..10 {
                    let others =
                        paths.iter().map(String::as_str).filter(|path| *path != paths[index % track_count]);
                    simulation.set_interest(mesh.subscriber, &others.collect_vec());
                    simulation.run_for(millis(2_520))?;
                    simulation.set_interest(mesh.subscriber, &["/league"]);
                    simulation.run_for(millis(3_200))?;
                }
            }
            Failover => simulation.world.power_off_node(mesh.hubs[0]),
            ShortCut => {
                simulation.world.cut_link(mesh.origin, mesh.hubs[0]);
                simulation.run_for(millis(440))?;
                simulation.world.heal_link(mesh.origin, mesh.hubs[0]);
            }
            LongerRoute => {
                simulation.world.update_link(mesh.origin, mesh.hubs[0], |link| link.delay = millis(130))
            }
            SlowPublisher => limit_link(simulation, [mesh.publisher, mesh.origin], Some(5_400)),
        }
        simulation.run_for(seconds(10))?;
        check_at_most("moves and penalties", count_load_changes(&simulation.world), 0)
    });
}

#[test]
fn moves_become_rare_when_every_path_is_full() {
    let results = run_cases(
        iproduct!([1, 3, 20], [10, 40], [false, true]),
        |simulation, &(track_count, cost, is_first_link)| {
            let mesh =
                ParallelPaths::start(simulation, &[10, cost], build_link(10, BUFFER_SIZES[0]), "/league")?;
            for index in 0..track_count {
                let pattern = Encoding::Constant.build_pattern(3_000 / track_count);
                simulation.publish_track(mesh.publisher, &format!("/league/match-{index}/camera"), pattern);
            }
            simulation.oracle.conditions.allows_loss = true;
            let peer = if is_first_link { mesh.origin } else { mesh.edge };
            mesh.hubs.iter().for_each(|hub| limit_link(simulation, [*hub, peer], Some(1_200)));
            simulation.run_for(seconds(120))?;
            let (change_count, frame_count) =
                (count_load_changes(&simulation.world), count_frames(simulation, mesh.subscriber));
            simulation.run_for(seconds(180))?;
            let delivered_part = (count_frames(simulation, mesh.subscriber) - frame_count) as f64
                / (180 * 25 * track_count) as f64;
            ensure!(delivered_part > 0.35, "{delivered_part} of the frames arrive, and one path carries 0.4");
            check_at_most(
                "moves and penalties in 3 min",
                count_load_changes(&simulation.world) - change_count,
                9,
            )
        },
    );
    print_maximum("moves and penalties in 3 min", results);
}

/// Eight origins have a match each. Every edge has a viewer of one, the first being the most popular, and in the
/// surge all add the first.
#[test]
fn edges_leave_a_hub_that_slows_to_a_tenth_during_a_surge() {
    const EDGE_RATE: usize = 600;
    let results = run_cases([10, 20], |simulation, &second_cost| {
        let (world, mut rng) = (&mut simulation.world, fastrand::Rng::with_seed(1));
        let hubs = ["hub-0", "hub-1"].map(|id| world.add_relay(id));
        let edges = Vec::from_iter((0..400).map(|index| {
            let (edge, link) = (add_edge(world, index, 1_000), build_link(rng.u64(2..30), 8 << 10));
            world.add_link(edge, hubs[0], link);
            world.add_link(edge, hubs[1], LinkConfig { cost: Some(second_cost), ..link });
            edge
        }));
        let viewers = Vec::from_iter(edges.iter().map(|edge| {
            let prefix = format!("/league/match-{}", (8.0 * rng.f64().powi(2)) as usize);
            (crate::fixtures::add_viewer(simulation, *edge, &prefix), prefix)
        }));
        simulation.run_for(seconds(4))?;
        for (index, origin) in edges[..8].iter().enumerate() {
            let publisher = simulation.world.add_publisher(&format!("encoder-{index}"), &[*origin]);
            for (name, rate) in [("video", 200), ("audio", 20)] {
                simulation.publish_track(
                    publisher,
                    &format!("/league/match-{index}/{name}"),
                    Encoding::Keyframes.build_pattern(rate),
                );
            }
        }
        simulation.run_for(seconds(3))?;
        let start = simulation.world.now();
        edges.iter().for_each(|edge| limit_link(simulation, [hubs[0], *edge], Some(EDGE_RATE / 10)));
        for group in viewers.chunks(16) {
            group
                .iter()
                .for_each(|(viewer, prefix)| simulation.set_interest(*viewer, &[prefix, "/league/match-0"]));
            simulation.run_for(millis(40))?;
        }
        let mut change_counts = Vec::new();
        for _ in 0..10 {
            simulation.run_for(seconds(2))?;
            change_counts.push(count_load_changes(&simulation.world));
        }
        println!(
            "moves and penalties, every 2 s: {change_counts:?}; duplicates {}",
            get_duplicate_ratio(&simulation.world)
        );
        check_at_most("changes in the last 10 s", change_counts[9] - change_counts[4], 0)?;
        check_recovery(simulation, start, seconds(10))
    });
    print_maximum("recovery time", results);
}

/// Three regions have a preferred and a backup hub each, and eight edges. Six edges publish a match, whose popularity is
/// uneven. Some links of the preferred hubs then fall to between 30% and 80% of their traffic.
#[test]
fn match_night_loses_nothing_while_the_backup_hubs_have_room() {
    let results = run_cases(
        iproduct!([0, 1_000], [0.1, 0.3, 1.0], 0..4),
        |simulation, &(transit_cost, limited_part, seed)| {
            let (world, mut rng) = (&mut simulation.world, fastrand::Rng::with_seed(seed));
            let hubs =
                [0, 1, 2].map(|region| [0, 1].map(|index| world.add_relay(&format!("hub-{region}-{index}"))));
            let edges = Vec::from_iter((0..24).map(|index| add_edge(world, index, transit_cost)));
            let pairs = edges.iter().zip(hubs.iter().cycle()).map(|(edge, hubs)| [[*edge; 2], *hubs]);
            let mut preferred_links = Vec::new();
            for [first, second] in pairs.chain(hubs.into_iter().array_combinations()) {
                let link = build_link(rng.u64(2..40), BUFFER_SIZES[0]);
                world.add_link(first[0], second[0], link);
                world.add_link(first[1], second[1], LinkConfig { cost: Some(20), ..link });
                preferred_links.push([first[0], second[0]]);
            }
            for edge in edges.iter().chain(&edges) {
                let prefix = format!(
                    "/league/match-{}{}",
                    (6.0 * rng.f64().powi(2)) as usize,
                    ["", "/cam-0"][rng.usize(..2)]
                );
                crate::fixtures::add_viewer(simulation, *edge, &prefix);
            }
            simulation.run_for(seconds(5))?;
            for (index, origin) in edges[..6].iter().enumerate() {
                let publisher = simulation.world.add_publisher(&format!("encoder-{index}"), &[*origin]);
                for (camera, (name, rate)) in iproduct!(0..3, [("720p", 600), ("240p", 150), ("audio", 32)]) {
                    let path = format!("/league/match-{index}/cam-{camera}/{name}");
                    simulation.publish_track(publisher, &path, Encoding::Keyframes.build_pattern(rate));
                }
                simulation.run_for(millis(320))?;
            }
            let count_bytes = |world: &World, [first, second]: [NodeId; 2]| {
                world.get_written_bytes(first, second).max(world.get_written_bytes(second, first))
            };
            preferred_links.retain(|_| rng.f64() < limited_part);
            let byte_counts =
                preferred_links.iter().map(|ends| count_bytes(&simulation.world, *ends)).collect_vec();
            simulation.run_for(seconds(8))?;
            check_at_most("changes without an overload", count_load_changes(&simulation.world), 0)?;
            for (ends, old_count) in preferred_links.into_iter().zip(byte_counts) {
                let kilobit_rate = (count_bytes(&simulation.world, ends) - old_count) as usize / 1_000;
                limit_link(simulation, ends, Some(kilobit_rate * rng.usize(30..=80) / 100));
            }
            let start = simulation.world.now();
            simulation.run_for(seconds(40))?;
            check_at_most("duplicate ratio", get_duplicate_ratio(&simulation.world), 0.01)?;
            check_recovery(simulation, start, seconds(7))
        },
    );
    print_maximum("recovery time", results);
}

/// Each relay's only other path is through the other, and a `seqno` that makes one feasible makes the other infeasible.
#[test]
fn two_overloaded_neighbours_do_not_keep_raising_the_seqno() {
    let results = run_cases(
        iproduct!([[40, 40], [40, 90], [70, 70]], [1, 20]),
        |simulation, &(percentages, track_count)| {
            let (world, link) = (&mut simulation.world, build_link(10, BUFFER_SIZES[0]));
            let [origin, edges @ ..]: [NodeId; 3] = add_chain(world, link);
            world.add_link(edges[1], origin, link);
            let publisher = world.add_publisher("encoder", &[origin]);
            edges.iter().for_each(|edge| _ = crate::fixtures::add_viewer(simulation, *edge, "/league"));
            simulation.run_for(seconds(5))?;
            for index in 0..track_count {
                let pattern = Encoding::Constant.build_pattern(1_000 / track_count);
                simulation.publish_track(publisher, &format!("/league/match-{index}/camera"), pattern);
            }
            simulation.oracle.conditions.allows_loss = true;
            for (edge, percentage) in edges.into_iter().zip(percentages) {
                limit_link(simulation, [origin, edge], Some(10 * percentage));
            }
            let count_increments = |simulation: &mut Simulation| -> Result<u64> {
                simulation.run_for(seconds(10))?;
                let old_count = simulation.world.sum_relay_counter("seqno_increments");
                simulation.run_for(seconds(60))?;
                Ok(simulation.world.sum_relay_counter("seqno_increments") - old_count)
            };
            let increment_count = count_increments(simulation)?;
            edges.iter().for_each(|edge| limit_link(simulation, [origin, *edge], None));
            check_at_most("increments after the overload", count_increments(simulation)?, 0)?;
            check_at_most("increments in a minute of overload", increment_count, 1)
        },
    );
    print_maximum("increments in a minute of overload", results);
}
