//! Interest does not move without an overload, and its moves settle when many relays or all paths have one (R9).

use trackmesh_proto::RelayConfig;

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
        let (mut workload, paths) = (
            Workload::default(),
            Vec::from_iter((0..track_count).map(|index| format!("/league/match-{index}/camera"))),
        );
        for path in &paths {
            workload.publish_track(
                simulation,
                mesh.publisher,
                path,
                encoding.build_pattern(6_000 / track_count),
            );
        }
        workload.run_for(simulation, millis(6_000 + phase_ms))?;
        match disturbance {
            AlignedKeyframes => {}
            Joins => {
                for index in 0..10 {
                    let others =
                        paths.iter().map(String::as_str).filter(|path| *path != paths[index % track_count]);
                    simulation.set_interest(mesh.subscriber, &others.collect_vec());
                    workload.run_for(simulation, millis(2_520))?;
                    simulation.set_interest(mesh.subscriber, &["/league"]);
                    workload.run_for(simulation, millis(3_200))?;
                }
            }
            Failover => simulation.world.power_off_node(mesh.hubs[0]),
            ShortCut => {
                simulation.world.cut_link(mesh.origin, mesh.hubs[0]);
                workload.run_for(simulation, millis(440))?;
                simulation.world.heal_link(mesh.origin, mesh.hubs[0]);
            }
            LongerRoute => {
                simulation.world.update_link(mesh.origin, mesh.hubs[0], |link| link.delay = millis(130))
            }
            SlowPublisher => limit_link(simulation, [mesh.publisher, mesh.origin], Some(5_400)),
        }
        workload.run_for(simulation, seconds(10))?;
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
            let mut workload = Workload::default();
            for index in 0..track_count {
                let pattern = Encoding::Constant.build_pattern(3_000 / track_count);
                workload.publish_track(
                    simulation,
                    mesh.publisher,
                    &format!("/league/match-{index}/camera"),
                    pattern,
                );
            }
            simulation.oracle.conditions.allows_loss = true;
            let peer = if is_first_link { mesh.origin } else { mesh.edge };
            mesh.hubs.iter().for_each(|hub| limit_link(simulation, [*hub, peer], Some(1_200)));
            workload.run_for(simulation, seconds(120))?;
            let (change_count, frame_count) =
                (count_load_changes(&simulation.world), count_frames(simulation, mesh.subscriber));
            workload.run_for(simulation, seconds(180))?;
            let delivered_part = (count_frames(simulation, mesh.subscriber) - frame_count) as f64
                / (180 * 25 * track_count) as f64;
            println!(
                "{track_count} {cost} {is_first_link} {delivered_part} {change_count} {}",
                count_load_changes(&simulation.world)
            );
            ensure!(delivered_part > 0.38, "{delivered_part} of the frames arrive, and one path carries 0.4");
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
            let config = RelayConfig {
                transit_cost: 1_000,
                ..RelayConfig::new(format!("edge-{index}").parse().unwrap())
            };
            let (edge, link) =
                (world.add_node(NodeConfig::Relay(config)), build_link(rng.u64(2..30), 8 << 10));
            world.add_link(edge, hubs[0], link);
            world.add_link(edge, hubs[1], LinkConfig { cost: Some(second_cost), ..link });
            edge
        }));
        let viewers = Vec::from_iter(edges.iter().map(|edge| {
            let prefix = format!("/league/match-{}", (8.0 * rng.f64().powi(2)) as usize);
            (crate::fixtures::add_viewer(simulation, *edge, &prefix), prefix)
        }));
        simulation.run_for(seconds(4))?;
        let mut workload = Workload::default();
        for (index, origin) in edges[..8].iter().enumerate() {
            let publisher = simulation.world.add_publisher(&format!("encoder-{index}"), &[*origin]);
            for (name, rate) in [("video", 200), ("audio", 20)] {
                workload.publish_track(
                    simulation,
                    publisher,
                    &format!("/league/match-{index}/{name}"),
                    Encoding::Keyframes.build_pattern(rate),
                );
            }
        }
        workload.run_for(simulation, seconds(3))?;
        let start = simulation.world.now();
        edges.iter().for_each(|edge| limit_link(simulation, [hubs[0], *edge], Some(EDGE_RATE / 10)));
        for group in viewers.chunks(16) {
            group
                .iter()
                .for_each(|(viewer, prefix)| simulation.set_interest(*viewer, &[prefix, "/league/match-0"]));
            workload.run_for(simulation, millis(40))?;
        }
        let mut change_counts = Vec::new();
        for _ in 0..10 {
            workload.run_for(simulation, seconds(2))?;
            change_counts.push(count_load_changes(&simulation.world));
        }
        println!(
            "moves and penalties, every 2 s: {change_counts:?}; duplicates {}",
            get_duplicate_ratio(&simulation.world)
        );
        check_at_most("changes in the last 10 s", change_counts[9] - change_counts[4], 0)?;
        check_recovery(simulation, &workload, start, seconds(10))
    });
    print_maximum("time above the settled lag", results);
}
