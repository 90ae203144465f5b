//! A client's first relay keeps running, but is cut off from the rest of the mesh (P1).

use crate::common::*;
use crate::fixtures::*;
use crate::grid::*;
use crate::reception::*;

/// Which first relays are cut off. The two are then in different partitions.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Side {
    Publisher,
    Subscriber,
    Both,
}

/// A client's two relays.
struct Site {
    /// The first relay and the fallback.
    relays: [NodeId; 2],
    /// The only link between the first relay and the hub.
    uplink: [NodeId; 2],
}

/// Adds a chain of `relay_count` relays from `hub` to a first relay, and a fallback next to `hub`.
fn add_site(world: &mut World, name: &str, hub: NodeId, relay_count: usize, link: LinkConfig) -> Site {
    let chain = (0..relay_count).map(|index| world.add_relay(&format!("{name}-{index}"))).collect_vec();
    let fallback = world.add_relay(&format!("{name}-fallback"));
    for (listener, dialler) in [fallback, hub].iter().chain(&chain).tuple_windows() {
        world.add_link(*dialler, *listener, link);
    }
    Site { relays: [chain[relay_count - 1], fallback], uplink: [hub, chain[0]] }
}

#[test]
fn clients_use_their_fallback_while_their_first_relay_is_cut_off() {
    let sides = [Side::Publisher, Side::Subscriber, Side::Both];
    let cases = iproduct!(sides, BREAKS, [1, 2, 5], [2, 30].map(millis), [false, true], [0, 130].map(millis));
    let stalls =
        run_cases(cases, |simulation, &(side, kind, relay_count, delay, has_local_clients, cut_delay)| {
            let (world, link) =
                (&mut simulation.world, LinkConfig { has_tls: true, ..LinkConfig::with_delay(delay) });
            let hub = world.add_relay("hub");
            let is_cut = [side != Side::Subscriber, side != Side::Publisher];
            let venue = add_site(world, "venue", hub, if is_cut[0] { relay_count } else { 1 }, link);
            let region = add_site(world, "region", hub, if is_cut[1] { relay_count } else { 1 }, link);
            let publisher = world.add_publisher("publisher", &venue.relays);
            let subscriber = world.add_subscriber("subscriber", &region.relays);
            simulation.set_interest(subscriber, &["/league"]);
            let local_viewer = has_local_clients.then(|| add_viewer(simulation, venue.relays[0], CAMERA));
            simulation.run_for(seconds(3))?;
            let track = simulation.publish_track(publisher, CAMERA, TrackPattern::VIDEO);
            let mut deliveries = vec![(subscriber, track)];
            if let Some(local_viewer) = local_viewer {
                let local_publisher = simulation.world.add_publisher("local-publisher", &region.relays[..1]);
                let local_track = simulation.publish_track(
                    local_publisher,
                    "/league/studio/cam-1/720p",
                    TrackPattern::VIDEO,
                );
                deliveries.extend([(local_viewer, track), (subscriber, local_track)]);
            }
            simulation.run_for(seconds(4) + cut_delay)?;

            simulation.begin_faults();
            let uplinks = [venue.uplink, region.uplink].into_iter().zip(is_cut).filter(|(_, is_cut)| *is_cut);
            uplinks.clone().for_each(|(ends, _)| kind.inject(&mut simulation.world, ends));
            simulation.run_for(seconds(15))?;
            uplinks.for_each(|(ends, _)| kind.repair(&mut simulation.world, ends));
            simulation.run_for(RECOVERY_TIME + seconds(2))?;
            let count_fallback_bytes = |world: &World| {
                world.get_written_bytes(publisher, venue.relays[1])
                    + world.get_written_bytes(region.relays[1], subscriber)
            };
            let byte_count = count_fallback_bytes(&simulation.world);
            finish_tracks(simulation)?;

            let mut stalls = Vec::new();
            for (subscriber, track) in deliveries {
                let reception = Reception::new(simulation, subscriber, track)?;
                reception.check_complete()?;
                stalls.push(check_at_most("stall", reception.get_longest_stall(), millis(2_500))?);
            }
            // The track has 25,000 bytes in this time.
            check_at_most(
                "bytes on fallback sessions after recovery",
                count_fallback_bytes(&simulation.world) - byte_count,
                2_000,
            )?;
            Ok(stalls)
        });
    print_maximum("stall", stalls.into_iter().flatten());
}

#[test]
fn relay_is_not_ready_while_it_has_lost_all_its_links() {
    run_cases(iproduct!(BREAKS, [0, 2]), |simulation, &(kind, isolated_index)| {
        let relays: [_; 3] = add_chain(&mut simulation.world, LinkConfig::default());
        simulation.world.add_relay("standalone");
        let isolated = relays[isolated_index];
        let check_unready_relays = |world: &World, expected: &[NodeId]| {
            let unready =
                world.iter_relays().filter(|relay| !world.get_relay(*relay).is_ready()).collect_vec();
            ensure!(
                unready == expected,
                "{unready:?} are not ready at {:?}, expected {expected:?}",
                world.now()
            );
            Ok(())
        };
        simulation.run_for(seconds(8))?;
        check_unready_relays(&simulation.world, &[])?;

        simulation.begin_faults();
        kind.inject(&mut simulation.world, [relays[1], isolated]);
        simulation.run_for(seconds(2))?;
        check_unready_relays(&simulation.world, &[])?;
        simulation.run_for(seconds(8))?;
        check_unready_relays(&simulation.world, &[isolated])?;

        let publisher = simulation.world.add_publisher("publisher", &[isolated]);
        let viewer = add_viewer(simulation, isolated, "/league");
        simulation.run_for(seconds(1))?;
        let track = simulation.publish_track(
            publisher,
            CAMERA,
            TrackPattern { max_frame_count: 50, ..TrackPattern::VIDEO },
        );
        simulation.run_for(seconds(3))?;
        Reception::new(simulation, viewer, track)?.check_complete()?;

        kind.repair(&mut simulation.world, [relays[1], isolated]);
        finish_tracks(simulation)?;
        check_unready_relays(&simulation.world, &[])
    });
}

/// The second session is faster, so it lists the prefix again before the first has applied its removal.
#[test]
fn synced_follows_the_tracks_that_a_second_session_has_announced_early() {
    run_cases((5..60).step_by(5), |simulation, &interval_ms| {
        let world = &mut simulation.world;
        let subscriber = world.add_subscriber("viewer", &[]);
        let relays = ["first", "second"].map(|id| world.add_relay(id));
        for (relay, delay_ms) in relays.into_iter().zip([20, 13]) {
            world.add_link(subscriber, relay, LinkConfig::with_delay(millis(delay_ms)));
        }
        let publisher = world.add_publisher("encoder", &relays[1..]);
        simulation.publish_track(publisher, "/league/camera", TrackPattern::VIDEO);
        simulation.set_interest(subscriber, &["/league"]);
        simulation.begin_faults();
        simulation.end_faults(seconds(4))?;
        simulation.run_for(seconds(4))?;
        simulation.set_interest(subscriber, &[]);
        simulation.run_for(millis(interval_ms))?;
        simulation.set_interest(subscriber, &["/league"]);
        Ok(simulation.run_for(seconds(4))?)
    });
}
