//! Which evidence moves a client to a fallback relay, and what `OVERLOAD` tells a publisher (L8).

use std::time::Duration;

use trackmesh_proto::wire::{Message, Query, QueryBody, SessionMessage, TrackMessage};
use trackmesh_proto::{EditId, Endpoint, Event, PeerKind, Scope, SessionId};
use trackmesh_sim::world::take_message;

use crate::common::*;
use crate::grid::*;
use crate::load_fixtures::*;
use crate::raw_publisher::{publish_queue_delays, send_with_ack};

/// Two origins and two edges around one hub. Each client lists both of its kind.
struct Mesh {
    origins: [NodeId; 2],
    hub: NodeId,
    edges: [NodeId; 2],
    publisher: NodeId,
    subscriber: NodeId,
}

impl Mesh {
    /// Starts a track of 1 Mbit/s.
    fn start(simulation: &mut Simulation) -> Result<Self> {
        let (world, link) = (&mut simulation.world, build_link(10, BUFFER_SIZES[0]));
        let hub = world.add_relay("hub");
        let [origins, edges] =
            [["origin-0", "origin-1"], ["edge-0", "edge-1"]].map(|ids| ids.map(|id| world.add_relay(id)));
        origins.iter().chain(&edges).for_each(|relay| world.add_link(*relay, hub, link));
        let (publisher, subscriber) =
            (world.add_publisher("encoder", &origins), world.add_subscriber("viewer", &edges));
        simulation.set_interest(subscriber, &["/"]);
        simulation.publish_track(publisher, "/league/camera", Encoding::Keyframes.build_pattern(1_000));
        simulation.run_for(seconds(8))?;
        simulation.begin_faults();
        Ok(Self { origins, hub, edges, publisher, subscriber })
    }

    fn check_no_client_has_moved(&self, world: &World) -> Result<u64> {
        let counts =
            [self.publisher, self.subscriber].map(|node| world.get_metrics(node).counters["load_moves"]);
        check_at_most("moves", counts.iter().sum(), 0)
    }
}

#[test]
fn full_uplink_of_another_publisher_moves_no_client() {
    run_cases(
        iproduct!(BUFFER_SIZES, ENCODINGS, [None, Some(4_000)]),
        |simulation, &(buffer_bytes, encoding, rate)| {
            let mesh = Mesh::start(simulation)?;
            limit_link(simulation, [mesh.subscriber, mesh.edges[0]], rate);
            let publisher = simulation.world.add_publisher("slow-encoder", &[]);
            mesh.origins.iter().for_each(|origin| {
                simulation.world.add_link(publisher, *origin, build_link(10, buffer_bytes))
            });
            // The oracle knows only the limits of links.
            mesh.origins.iter().for_each(|origin| limit_link(simulation, [publisher, *origin], Some(1_500)));
            simulation.world.set_uplink_rate(publisher, Some(1_500 * 125));
            simulation.oracle.conditions.allows_loss = true;
            simulation.publish_track(publisher, "/cup/camera", encoding.build_pattern(3_000));
            simulation.run_for(seconds(60))?;
            mesh.check_no_client_has_moved(&simulation.world)
        },
    );
}

#[test]
fn queue_delay_that_another_publisher_states_moves_no_client() {
    run_cases([1, 2], |simulation, &step| {
        let mesh = Mesh::start(simulation)?;
        publish_queue_delays(&mut simulation.world, mesh.origins[0], (0..100).map(|index| index * step))?;
        mesh.check_no_client_has_moved(&simulation.world)
    });
}

#[test]
fn repeated_pauses_of_a_client_do_not_move_it() {
    run_cases(iproduct!([false, true], [520, 700]), |simulation, &(is_publisher, pause_ms)| {
        let mesh = Mesh::start(simulation)?;
        let client = if is_publisher { mesh.publisher } else { mesh.subscriber };
        for _ in 0..12 {
            simulation.world.pause_node(client);
            simulation.run_for(millis(pause_ms))?;
            simulation.world.resume_node(client);
            simulation.run_for(millis(40))?;
        }
        simulation.run_for(seconds(5))?;
        mesh.check_no_client_has_moved(&simulation.world)
    });
}

#[test]
fn client_leaves_a_slow_path_despite_recurring_pauses() {
    let cases = iproduct!([false, true], [false, true], [400, 600, 700]);
    run_cases(cases, |simulation, &(is_publisher, is_own_link, pause_ms)| {
        let mesh = Mesh::start(simulation)?;
        let (client, relay) =
            if is_publisher { (mesh.publisher, mesh.origins[0]) } else { (mesh.subscriber, mesh.edges[0]) };
        limit_link(simulation, [relay, if is_own_link { client } else { mesh.hub }], Some(400));
        for _ in 0..3 {
            simulation.world.pause_node(client);
            simulation.run_for(millis(pause_ms))?;
            simulation.world.resume_node(client);
            simulation.run_for(SETTLING_TIME / 3 - millis(pause_ms))?;
        }
        let move_count = simulation.world.get_metrics(client).counters["load_moves"];
        ensure!(move_count == 1, "the client has moved {move_count} times, expected once");
        Ok(())
    });
}

#[test]
fn subscriber_leaves_a_slow_link_only_once_neither_it_nor_its_fallback_is_short_of_cpu() {
    run_cases([false, true], |simulation, &is_fallback| {
        let mesh = Mesh::start(simulation)?;
        let set_shortage = |world: &mut World, is_short| match is_fallback {
            true => set_cpu_shortage(world, mesh.edges[1], is_short),
            false => {
                world.update_subscriber(mesh.subscriber, |core, now| core.set_cpu_shortage(now, is_short))
            }
        };
        set_shortage(&mut simulation.world, true);
        limit_link(simulation, [mesh.subscriber, mesh.edges[0]], Some(500));
        simulation.run_for(seconds(8))?;
        mesh.check_no_client_has_moved(&simulation.world)?;
        set_shortage(&mut simulation.world, false);
        let start = simulation.world.now();
        simulation.run_for(seconds(10))?;
        check_recovery(simulation, start, SETTLING_TIME)
    });
}

fn check_move_beside_busy_loops(
    simulation: &mut Simulation,
    &(is_fallback, busy_loop_count, has_viewer): &(bool, usize, bool),
) -> Result<Duration> {
    let world = &mut simulation.world;
    let [origin, edge, fallback] = ["origin", "edge", "fallback"].map(|id| world.add_relay(id));
    [edge, fallback].into_iter().for_each(|relay| world.add_link(relay, origin, LinkConfig::default()));
    let publisher = world.add_publisher("encoder", &[origin]);
    let viewer = world.add_subscriber("viewer", &[edge, fallback]);
    let config = HostConfig { core_count: 1, cost_factor: if has_viewer { 20.0 } else { 1.0 } };
    let host = world.add_host(config, &[if is_fallback { fallback } else { viewer }]);
    world.set_busy_loop_count(host, busy_loop_count);
    if has_viewer {
        let other_viewer = world.add_subscriber("other-viewer", &[fallback]);
        simulation.set_interest(other_viewer, &["/league"]);
    }
    simulation.set_interest(viewer, &["/league"]);
    simulation.run_for(seconds(3))?;
    simulation.publish_track(publisher, "/league/camera", Encoding::Constant.build_pattern(1_600));
    simulation.run_for(seconds(5))?;
    limit_link(simulation, [viewer, edge], Some(640));
    let start = simulation.world.now();
    simulation.run_for(seconds(20))?;
    check_recovery(simulation, start, SETTLING_TIME)
}

#[test]
fn lightly_loaded_node_beside_busy_loops_takes_part_in_a_move() {
    run_cases(iproduct!([false, true], [2, 4], [false]), check_move_beside_busy_loops);
}

#[test]
fn lightly_loaded_fallback_beside_many_busy_loops_takes_a_client() {
    run_cases(iproduct!([true], [8, 24], [false]), check_move_beside_busy_loops);
}

// Bug 614 is open for a relay that runs for over 2% of the time.
#[test]
#[should_panic(expected = "needless gap")]
fn working_fallback_beside_busy_loops_takes_a_client() {
    run_cases(iproduct!([true], [2, 3, 4], [true]), check_move_beside_busy_loops);
}

#[test]
fn saturated_hub_prevents_only_the_moves_that_cannot_help() {
    run_cases([false, true], |simulation, &is_own_link| {
        let mesh = Mesh::start(simulation)?;
        // A link between the edges is no path around the hub.
        simulation.world.add_link(mesh.edges[0], mesh.edges[1], build_link(10, BUFFER_SIZES[0]));
        set_cpu_shortage(&mut simulation.world, mesh.hub, true);
        match is_own_link {
            true => limit_link(simulation, [mesh.subscriber, mesh.edges[0]], Some(500)),
            false => mesh.edges.iter().for_each(|edge| limit_link(simulation, [*edge, mesh.hub], Some(500))),
        }
        let start = simulation.world.now();
        simulation.run_for(seconds(12))?;
        match is_own_link {
            true => check_recovery(simulation, start, SETTLING_TIME).map(drop),
            false => mesh.check_no_client_has_moved(&simulation.world).map(drop),
        }
    });
}

#[test]
fn client_bypasses_a_saturated_hub_through_a_fallback_at_the_other_end() {
    run_cases([false, true], |simulation, &is_publisher| {
        let [origin, hub, edge] = add_chain(&mut simulation.world, build_link(10, BUFFER_SIZES[0]));
        let publisher = simulation.world.add_publisher("encoder", &[origin, edge][..=is_publisher.into()]);
        let subscriber =
            simulation.world.add_subscriber("viewer", &[edge, origin][..=(!is_publisher).into()]);
        simulation.set_interest(subscriber, &["/"]);
        simulation.publish_track(publisher, "/league/camera", Encoding::Constant.build_pattern(1_000));
        simulation.run_for(seconds(5))?;
        set_cpu_shortage(&mut simulation.world, hub, true);
        limit_link(simulation, [hub, edge], Some(500));
        let start = simulation.world.now();
        simulation.run_for(seconds(12))?;
        check_recovery(simulation, start, SETTLING_TIME)
    });
}

#[test]
fn publisher_receives_no_id_of_another_source() {
    run_cases([()], |simulation, _| {
        let mesh = ParallelPaths::start(simulation, &[10], build_link(10, BUFFER_SIZES[0]), "/league")?;
        simulation.publish_track(mesh.publisher, "/league/camera", Encoding::Constant.build_pattern(1_000));
        simulation.run_for(seconds(3))?;
        let source_id = iter_events(simulation, mesh.subscriber)
            .find_map(|event| match event {
                Event::TrackStarted { source, .. } => Some(source.id),
                _ => None,
            })
            .context("the track has not started")?;
        limit_link(simulation, [mesh.hubs[0], mesh.edge], Some(500));

        let publisher = add_raw_peer(&mut simulation.world, mesh.edge, encode_hello(PeerKind::Publisher));
        let mut output = encode_data(TrackMessage::Marker { edit_id: EditId(1) });
        for _ in 0..80 {
            simulation.run_for(millis(100))?;
            send_with_ack(&mut simulation.world, publisher, std::mem::take(&mut output));
        }
        let input = simulation.world.update_raw_peer(publisher, |peer, _| peer.input.clone());
        let mut input = input.as_slice();
        let mut reported_ids = Vec::new();
        while let Some(message) = take_message(&mut input) {
            if let Message::Session(SessionMessage::Query(query)) = message
                && let QueryBody::Overload { source_id, .. } = query.body
            {
                reported_ids.push(source_id);
            }
        }
        ensure!(!reported_ids.is_empty(), "the edge has sent no `OVERLOAD`");
        ensure!(!reported_ids.contains(&source_id), "`OVERLOAD` has the `source_id` {source_id}");
        Ok(())
    });
}

/// The publisher's first relay reads slowly, and lies between its second and the subscriber's. The announcement through
/// the second waits behind another track, so the subscriber's relay cannot name the clip's source.
#[test]
fn publisher_whose_tracks_have_ended_tries_a_third_relay() {
    run_cases([400, 600, 1_000], |simulation, &duration_ms| {
        let link = build_link(10, BUFFER_SIZES[0]);
        let [edge, middle, origin] = add_chain(&mut simulation.world, link);
        let publisher = simulation.world.add_publisher("encoder", &[middle, origin, edge]);
        let other_publisher = simulation.world.add_publisher("other-encoder", &[origin]);
        let subscriber = simulation.world.add_subscriber("viewer", &[edge]);
        simulation.set_interest(subscriber, &["/"]);
        simulation.publish_track(other_publisher, "/cup/camera", Encoding::Constant.build_pattern(1_000));
        simulation.run_for(seconds(5))?;
        simulation.begin_faults();
        simulation.oracle.conditions.allows_loss = true;
        simulation.world.set_read_rate(middle, Some(3_000));
        let clip =
            simulation.publish_track(publisher, "/league/clip", Encoding::Keyframes.build_pattern(2_000));
        simulation.run_for(millis(duration_ms))?;
        simulation.end_track(clip);
        simulation.run_for(seconds(20))?;
        let frame_count = list_delays(simulation, subscriber, clip).len();
        check_at_most("missing frames", (duration_ms as usize / 40).saturating_sub(frame_count), 0)
    });
}

#[test]
fn relay_answers_a_bounded_number_of_a_clients_probes() {
    run_cases([PeerKind::Subscriber, PeerKind::Publisher], |simulation, &kind| {
        let relay = simulation.world.add_relay("edge");
        let body = match kind {
            PeerKind::Publisher => {
                QueryBody::UplinkProbe { route: vec![SessionId(u64::MAX)], is_padded: true }
            }
            _ => QueryBody::Probe { is_padded: true },
        };
        let probe = encode_message(Message::Session(Query::new(1, Scope::ANY, body).into()));
        let client =
            add_raw_peer(&mut simulation.world, relay, [encode_hello(kind), probe.repeat(200)].concat());
        simulation.run_for(millis(500))?;
        let input = simulation.world.update_raw_peer(client, |peer, _| peer.input.clone());
        let mut input = input.as_slice();
        let answer_count = std::iter::from_fn(|| take_message(&mut input))
            .filter(|message| matches!(message, Message::Session(SessionMessage::Query(_))))
            .count();
        ensure!(answer_count == 64, "the relay has answered {answer_count} probes, expected 64");
        Ok(())
    });
}
