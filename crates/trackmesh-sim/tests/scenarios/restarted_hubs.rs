//! Origins spread over equal hubs, whatever their `seqno` was when a hub started (R1, R3).

use trackmesh_proto::{CpuLoad, Endpoint};

use crate::common::*;
use crate::fixtures::CAMERA;
use crate::grid::*;

#[test]
fn restarted_hubs_carry_an_origin_whose_seqno_has_increased() {
    run_cases(0..4, |simulation, _| {
        let world = &mut simulation.world;
        let [origin, primary, _, core] = add_diamond(world);
        let hubs = ["hub-0", "hub-1", "hub-2"].map(|id| world.add_relay(id));
        hubs.iter().for_each(|hub| world.add_link(*hub, core, LinkConfig::default()));
        let publisher = world.add_publisher("publisher", &[origin]);
        world.update_publisher(publisher, |core, now| core.create_track(now, parse_path(CAMERA)))?;
        for index in 0..30 {
            let edge = world.add_relay(&format!("edge-{index}"));
            hubs.iter().for_each(|hub| world.add_link(edge, *hub, LinkConfig::default()));
            let viewer = world.add_subscriber(&format!("viewer-{index}"), &[edge]);
            request_interest(world, viewer, &["/league"]);
        }
        world.run_for(seconds(10));
        world.cut_link(primary, core);
        world.run_for(seconds(3));
        world.heal_link(primary, core);
        for hub in &hubs[..2] {
            world.run_for(seconds(10));
            world.crash_node(*hub);
            world.run_for(seconds(1));
            world.restart_node(*hub);
        }
        world.run_for(seconds(30));
        let route_counts = hubs.map(|hub| world.get_metrics(hub).gauges["outbound_routes"]);
        ensure!(route_counts.iter().all(|count| *count > 0), "`route_counts` is {route_counts:?}");
        Ok(())
    });
}

/// A hub on a shared host is short of CPU whenever it waits for a core for longer than it runs (R12).
#[test]
fn interest_returns_to_a_hub_that_is_short_of_cpu_only_if_that_mostly_sleeps() {
    run_cases([(0.1, true), (0.7, false)], |Simulation { world, .. }, &(run_ratio, is_return_expected)| {
        let [origin, primary, backup, edge] = add_diamond(world);
        let set_cost = |world: &mut World, cost| {
            let session = world.list_session_ids(edge, primary)[0];
            world.update_relay(edge, |core, now| core.set_link_cost(now, session, Some(cost)));
        };
        let publisher = world.add_publisher("publisher", &[origin]);
        world.update_publisher(publisher, |core, now| core.create_track(now, parse_path(CAMERA)))?;
        let readers = Vec::from_iter((0..4).map(|index| world.add_relay(&format!("reader-{index}"))));
        readers.iter().for_each(|reader| world.add_link(*reader, primary, LinkConfig::default()));
        for (index, relay) in readers.into_iter().chain([edge]).enumerate() {
            let viewer = world.add_subscriber(&format!("viewer-{index}"), &[relay]);
            request_interest(world, viewer, &["/league"]);
        }
        world.run_for(seconds(5));
        set_cost(world, 35);
        world.run_for(seconds(5));
        ensure!(
            get_session(world, edge, backup).inbound.route_count == 1,
            "the route has not left `primary`"
        );
        for index in 0..12 {
            world.update_relay(primary, |core, now| {
                core.set_cpu_shortage(now, true);
                core.set_cpu_load(CpuLoad {
                    sampled_at: now,
                    run_ratio,
                    wait_ratio: 0.15,
                    host_busy_ratio: 0.9,
                });
            });
            world.run_for(millis(250));
            if index == 3 {
                set_cost(world, 25);
            }
        }
        let has_returned = get_session(world, edge, primary).inbound.route_count == 1;
        ensure!(has_returned == is_return_expected, "`has_returned` is {has_returned}");
        Ok(())
    });
}
