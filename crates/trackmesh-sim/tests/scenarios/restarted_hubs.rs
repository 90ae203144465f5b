//! Origins spread over equal hubs, whatever their `seqno` was when a hub started (R1, R3).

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
