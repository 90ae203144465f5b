//! After a publisher's move and crash, each of its origins has only a part of a track (D10).

use trackmesh_proto::{ClientConfig, Event};

use crate::common::*;
use crate::fixtures::*;
use crate::grid::*;
use crate::reception::*;

/// Where the viewer connects.
#[derive(Clone, Copy, Debug)]
enum Location {
    FirstOrigin,
    SecondOrigin,
    Hub,
    /// It has one link, which carries the routes of both origins.
    Edge,
}

const LOCATIONS: [Location; 4] =
    [Location::FirstOrigin, Location::SecondOrigin, Location::Hub, Location::Edge];
/// Of the links between the hub and each origin.
const DELAYS_MS: [[u64; 2]; 3] = [[1, 20], [20, 1], [5, 5]];

/// Returns the viewer's relay, the viewer, the publisher and its track, 3 s after the publisher has moved.
fn move_publisher(
    simulation: &mut Simulation,
    (location, delays_ms): (Location, [u64; 2]),
    group_frames: usize,
    prefix: &str,
) -> Result<([NodeId; 3], TrackId)> {
    let world = &mut simulation.world;
    let [hub, edge] = add_chain(world, LinkConfig::default());
    let origins = ["first", "second"].map(|id| world.add_relay(id));
    for (origin, delay_ms) in origins.into_iter().zip(delays_ms) {
        world.add_link(origin, hub, LinkConfig::with_delay(millis(delay_ms)));
    }
    let publisher = world.add_publisher("publisher", &origins);
    let relay = [origins[0], origins[1], hub, edge][location as usize];
    let viewer = add_viewer(simulation, relay, prefix);
    simulation.run_for(seconds(3))?;
    simulation.begin_faults();
    let track =
        simulation.publish_track(publisher, CAMERA, TrackPattern { group_frames, ..TrackPattern::VIDEO });
    simulation.run_for(seconds(4))?;
    Break::Reset.inject(&mut simulation.world, [publisher, origins[0]]);
    simulation.run_for(seconds(3))?;
    Ok(([relay, viewer, publisher], track))
}

#[test]
fn request_in_a_break_gets_the_frames_of_the_second_origin() {
    run_cases(
        iproduct!(LOCATIONS, DELAYS_MS, [10, 1_000]),
        |simulation, &(location, delays_ms, group_frames)| {
            let ([relay, viewer, publisher], track) =
                move_publisher(simulation, (location, delays_ms), group_frames, "/cup")?;
            Break::Silent.inject(&mut simulation.world, [relay, viewer]);
            simulation.set_interest(viewer, &["/league"]);
            let requested_at = simulation.world.now();
            simulation.run_for(millis(1_500))?;
            simulation.set_frozen(publisher, true);
            simulation.run_for(millis(50))?;
            simulation.world.crash_node(publisher);
            simulation.run_for(millis(1_500))?;
            Break::Silent.repair(&mut simulation.world, [relay, viewer]);
            simulation.run_for(seconds(15))?;
            let reception = Reception::new(simulation, viewer, track)?;
            reception.check_last_transition(&["lost"])?;
            reception.check_delivered(requested_at..)
        },
    );
}

#[test]
fn fetch_finds_a_group_at_either_origin() {
    run_cases(iproduct!(LOCATIONS, DELAYS_MS, [2, 14]), |simulation, &(location, delays_ms, group)| {
        let ([relay, _, publisher], track) = move_publisher(simulation, (location, delays_ms), 10, "/cup")?;
        let (world, epoch) = (&mut simulation.world, simulation.oracle.history.get_publication(track).epoch);
        world.crash_node(publisher);
        world.run_for(seconds(1));
        let fetcher = world.add_subscriber("fetcher", &[relay]);
        request_interest(world, fetcher, &["/league"]);
        world.run_for(millis(500));
        world.update_subscriber(fetcher, |core, now| {
            core.request_groups(now, parse_path(CAMERA), epoch, group..group + 1)
        });
        let results = collect_observations(world, seconds(6)).into_iter().filter_map(|(_, observation)| {
            match observation {
                Observation::Subscriber(Event::Fetched { result, .. }) => {
                    Some(result.map(|frames| frames.len()))
                }
                _ => None,
            }
        });
        let results = results.collect_vec();
        ensure!(results == [Ok(10)], "`results` is {results:?}");
        Ok(())
    });
}

/// The earlier viewer at `location` requests `prefix`.
fn check_rewind(
    simulation: &mut Simulation,
    &(location, delays_ms, prefix): &(Location, [u64; 2], &str),
) -> Result<()> {
    let ([relay, _, publisher], _) = move_publisher(simulation, (location, delays_ms), 10, prefix)?;
    let world = &mut simulation.world;
    world.crash_node(publisher);
    world.run_for(millis(300));
    let config = ClientConfig { name: "replay".into(), rewind: seconds(9), ..ClientConfig::default() };
    let replay = world.add_node(NodeConfig::Subscriber(config));
    world.add_link(replay, relay, LinkConfig::default());
    request_interest(world, replay, &["/league"]);
    let observations = collect_observations(world, seconds(5));
    let groups = observations.iter().filter_map(|(node, observation)| match observation {
        Observation::Subscriber(Event::Frame(frame)) if *node == replay => Some(frame.group),
        _ => None,
    });
    let groups = groups.dedup().collect_vec();
    ensure!(groups == Vec::from_iter(0..18), "`groups` is {groups:?}");
    Ok(())
}

#[test]
fn rewind_starts_at_the_oldest_group_of_either_origin() {
    let cases = iproduct!(LOCATIONS, DELAYS_MS, ["/cup", "/league"]);
    run_cases(cases.filter(|case| !matches!(case, (Location::FirstOrigin, _, "/league"))), check_rewind);
}

// Bug 635 is open: an origin that has received the track from the next one no longer offers its own part.
#[test]
#[should_panic(expected = "`groups` is [10, ")]
fn rewind_finds_the_groups_of_a_previous_origin_that_has_a_viewer() {
    run_cases(iproduct!([Location::FirstOrigin], DELAYS_MS, ["/league"]), check_rewind);
}
