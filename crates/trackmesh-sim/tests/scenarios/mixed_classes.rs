//! Edits in one class, over tracks that another class covers on the same link (E6, E8, D11).

use crate::common::*;
use crate::fixtures::CAMERA;
use crate::grid::*;
use crate::load_fixtures::limit_link;

#[test]
fn widen_beside_another_class_announces_no_route_again() {
    run_cases([true, false], |Simulation { world, .. }, &is_watcher| {
        let [origin, edge] = add_chain(world, LinkConfig::default());
        let publisher = world.add_publisher("publisher", &[origin]);
        let tracks = create_idle_tracks(world, publisher, "/league", 1_000);
        world.update_publisher(publisher, |core, now| {
            tracks.iter().for_each(|track| core.write_frame(now, *track, true, &[0]).unwrap())
        });
        if is_watcher {
            let watcher = world.add_watcher("watcher", &[edge]);
            world.update_watcher(watcher, |core, now| core.set_interest(now, parse_prefixes(&["/"])));
        } else {
            let viewer = add_linked_subscriber(world, edge, LinkConfig::default(), Some(seconds(1)));
            request_interest(world, viewer, &["/"]);
        }
        let editor = world.add_subscriber("editor", &[edge]);
        request_interest(world, editor, &["/league"]);
        world.run_for(seconds(5));
        let count_messages = |world: &World| {
            [
                world.get_metrics(origin).counters["routes_announced"],
                world.get_metrics(edge).counters["resume_cursors_sent"],
            ]
        };
        let expected = count_messages(world);
        for prefix in ["/league/match-1", "/league"].repeat(50) {
            request_interest(world, editor, &[prefix]);
            world.run_for(millis(100));
        }
        let actual = count_messages(world);
        ensure!(
            actual == expected,
            "the counts of ANNOUNCE and RESUME are {actual:?}, expected {expected:?}"
        );
        Ok(mesh::check_agreement(world)?)
    });
}

#[test]
fn edits_in_another_class_do_not_suspend_max_lag() -> Result<()> {
    let simulation = &mut Simulation::new(1);
    let world = &mut simulation.world;
    let [origin, edge] = add_chain(world, LinkConfig { send_buffer_bytes: 8 << 10, ..LinkConfig::default() });
    let publisher = world.add_publisher("publisher", &[origin]);
    let [viewer, editor] = [1_000, 500].map(|max_lag_ms| {
        add_linked_subscriber(world, edge, LinkConfig::default(), Some(millis(max_lag_ms)))
    });
    simulation.set_interest(viewer, &["/league"]);
    simulation.run_for(seconds(3))?;
    let track = simulation.publish_track(publisher, CAMERA, TrackPattern::with_frame_bytes(10_000));
    limit_link(simulation, [origin, edge], Some(1_400));
    simulation.oracle.conditions.allows_loss = true;
    for prefix in ["/league", "/cup"].repeat(100) {
        simulation.set_interest(editor, &[prefix]);
        simulation.run_for(millis(100))?;
    }
    check_at_most("delay", get_max_delay(simulation, viewer, track), seconds(2)).map(drop)
}
