//! The loss of an origin causes a `PrefixGap`, unless it has drained (P4, D12).

use std::time::Duration;

use trackmesh_proto::wire::{SessionMessage, Writer};
use trackmesh_proto::{OriginId, PeerKind};

use crate::client_limits::encode_session;
use crate::common::*;
use crate::fixtures::*;
use crate::grid::*;
use crate::prefix_gaps::{
    FORGET_TIME, add_camera, add_league_subscriber, check_gap_count, check_gaps, start_drain,
};
use crate::recalls::{CLIP, is_prefix_gap, publish_clip};

struct Mesh {
    origin: NodeId,
    fallback: NodeId,
    edge: NodeId,
    camera: NodeId,
    subscriber: NodeId,
}

impl Mesh {
    fn start(world: &mut World) -> Self {
        let [origin, fallback, edge] = add_chain(world, LinkConfig::default());
        let camera = add_camera(world, &[origin, fallback], CAMERA);
        let subscriber = add_league_subscriber(world, edge);
        world.run_for(seconds(15));
        Self { origin, fallback, edge, camera, subscriber }
    }

    fn isolate_origin(&self, world: &mut World, kind: Break) {
        [self.fallback, self.camera].into_iter().for_each(|peer| kind.inject(world, [self.origin, peer]));
    }

    /// Returns a publisher that has been connected to the origin alone for `uptime`.
    fn add_local_publisher(&self, world: &mut World, uptime: Duration) -> NodeId {
        let publisher = world.add_publisher("publisher", &[self.origin]);
        world.run_for(uptime);
        publisher
    }
}

#[test]
fn gap_covers_a_clip_on_an_origin_that_is_cut_from_all_relays_and_from_its_camera() {
    let cases = iproduct!(BREAKS, [true, false], [500, 3_000, 12_000].map(millis), [true, false]);
    run_cases(cases, |simulation, &(kind, connects_before_cut, lifetime, is_restarted)| {
        let world = &mut simulation.world;
        let mesh = Mesh::start(world);
        let publisher = connects_before_cut.then(|| mesh.add_local_publisher(world, seconds(1)));
        mesh.isolate_origin(world, kind);
        let publisher = publisher.unwrap_or_else(|| mesh.add_local_publisher(world, seconds(1)));
        publish_clip(world, publisher, CLIP);
        world.run_for(lifetime);
        [publisher, mesh.origin].into_iter().for_each(|node| world.crash_node(node));
        world.run_for(seconds(10));
        if is_restarted {
            world.restart_node(mesh.origin);
        }
        [mesh.fallback, mesh.camera].into_iter().for_each(|peer| kind.repair(world, [mesh.origin, peer]));
        check_gaps(world, &[(mesh.subscriber, true)])
    });
}

/// The crash follows the cut by less than half a retention.
#[test]
fn gap_covers_a_clip_whose_publisher_stops_between_the_cut_and_the_crash_of_its_origin() {
    let cases = iproduct!(BREAKS, [true, false], [0, 1_000, 2_500].map(millis));
    run_cases(cases, |simulation, &(kind, is_shutdown, crash_delay)| {
        let world = &mut simulation.world;
        let mesh = Mesh::start(world);
        let publisher = mesh.add_local_publisher(world, seconds(1));
        kind.inject(world, [mesh.origin, mesh.fallback]);
        publish_clip(world, publisher, CLIP);
        world.run_for(millis(300));
        (if is_shutdown { World::shut_down_node } else { World::crash_node })(world, publisher);
        world.run_for(crash_delay);
        world.crash_node(mesh.origin);
        check_gaps(world, &[(mesh.subscriber, true)])
    });
}

/// One publisher has exited, and its tombstone keeps a claim that no other origin makes.
#[test]
fn crash_causes_one_gap_however_many_publishers_survive() {
    check_crash_with_surviving_publishers(1);
}

// Bug 816 is open.
#[test]
#[should_panic(expected = "`gap_count` of")]
fn crash_causes_no_gap_if_all_active_idle_and_standby_publishers_survive() {
    check_crash_with_surviving_publishers(0);
}

fn check_crash_with_surviving_publishers(expected_gap_count: usize) {
    let cases = iproduct!([0, 1, 30], [0, 3].map(seconds), [8, 100].map(seconds));
    run_cases(cases, |simulation, &(camera_count, pause, downtime)| {
        let world = &mut simulation.world;
        let mesh @ Mesh { origin, fallback, .. } = Mesh::start(world);
        for index in 0..camera_count {
            add_camera(world, &[origin, fallback], &format!("/league/match-{index}/active"));
            add_camera(world, &[fallback, origin], &format!("/league/match-{index}/standby"));
            world.add_publisher(&format!("idle-{index}"), &[origin, fallback]);
        }
        let publisher = mesh.add_local_publisher(world, seconds(1));
        publish_clip(world, publisher, "/league/archive/goal");
        world.flush_publisher(publisher, RETENTION + seconds(5));
        world.run_for(RETENTION + seconds(2));
        world.pause_node(origin);
        world.run_for(pause);
        world.crash_node(origin);
        world.run_for(downtime);
        world.restart_node(origin);
        check_gap_count(world, mesh.subscriber, expected_gap_count)
    });
}

/// Lists the events of `survivors` in `observations`, and how many bytes each has sent to each other node.
fn describe_survivors(
    world: &World,
    observations: &[(NodeId, Observation)],
    survivors: &[NodeId],
) -> Vec<String> {
    let events = observations.iter().filter(|(node, _)| survivors.contains(node));
    let byte_counts = iproduct!(world.iter_nodes(), survivors)
        .map(|(receiver, sender)| world.get_written_bytes(*sender, receiver).to_string());
    events.map(|event| format!("{event:?}")).chain(byte_counts).collect()
}

/// In one history the origin loses power. In the other it is cut off, takes a clip from a publisher that no other
/// node knows, and then loses power with it. The gap that the second requires is thus unavoidable in the first.
#[test]
fn power_loss_is_indistinguishable_from_a_partition_that_loses_a_clip() {
    let [without_loss, with_loss] = [false, true].map(|loses_clip| {
        let world = &mut World::new(1);
        let mesh = Mesh::start(world);
        let survivors = Vec::from_iter(world.iter_nodes().filter(|node| *node != mesh.origin));
        if loses_clip {
            mesh.isolate_origin(world, Break::Silent);
        } else {
            world.power_off_node(mesh.origin);
        }
        let publisher = mesh.add_local_publisher(world, seconds(3));
        if loses_clip {
            publish_clip(world, publisher, CLIP);
        }
        world.run_for(seconds(3));
        [publisher, mesh.origin].into_iter().for_each(|node| world.power_off_node(node));
        let observations = collect_observations(world, FORGET_TIME);
        assert_eq!(count_events(&observations, mesh.subscriber, is_prefix_gap), 1);
        describe_survivors(world, &observations, &survivors)
    });
    assert_eq!(without_loss, with_loss);
}

/// Only a neighbour can report a drain. Neither `ORIGIN_STOP` nor the retired type 0x56 does.
#[test]
fn only_a_relay_can_prevent_the_gap_of_a_lost_origin() {
    let cases = iproduct!([PeerKind::Relay, PeerKind::Publisher, PeerKind::Subscriber], 0..3);
    run_cases(cases, |simulation, &(kind, message_index)| {
        let world = &mut simulation.world;
        let mesh = Mesh::start(world);
        let origin = &get_session(world, mesh.fallback, mesh.origin).inbound.interest[0].origin;
        let origin = OriginId(u64::from_str_radix(origin, 16)?);
        let mut reset_body = Vec::new();
        [origin.0, 1].into_iter().for_each(|id| reset_body.write_u64(id));
        [1, 0].into_iter().for_each(|value| reset_body.write_varint(value));
        let messages = [
            SessionMessage::Unknown { message_type: 0x56, body: &reset_body },
            SessionMessage::OriginDrain(origin),
            SessionMessage::OriginStop { origin, age: Duration::ZERO },
        ];
        world.crash_node(mesh.origin);
        let output = [encode_hello(kind), encode_session(messages[message_index].clone())];
        add_raw_peer(world, mesh.fallback, output.concat());
        world.run_for(seconds(1));
        world.restart_node(mesh.origin);
        check_gaps(world, &[(mesh.subscriber, kind != PeerKind::Relay || message_index != 1)])
    });
}

#[derive(Clone, Copy, Debug)]
enum OriginFault {
    /// The origin is cut off, takes a clip, and loses power with its publisher.
    LostClip(Break),
    Crash,
    Drain,
}

/// The edge's new process never has a path to the origin, so its router does not forget it.
#[test]
fn edge_that_restarts_during_the_outage_of_an_origin_reports_the_same_gap_as_other_relays() {
    check_edge_restart(true);
}

// Bug 816 is open.
#[test]
#[should_panic(expected = "`gap_count` of")]
fn edge_that_restarts_after_the_lossless_crash_of_an_origin_reports_no_gap() {
    check_edge_restart(false);
}

fn check_edge_restart(expects_crash_gap: bool) {
    use OriginFault::*;
    let faults = [LostClip(Break::Silent), LostClip(Break::Reset), Crash, Drain];
    let restart_delays = [1, 2, 4, 8, 20, 50, 58, 60, 61, 62, 66].map(seconds);
    let cases = iproduct!(restart_delays, [0, 3].map(seconds), faults, [5, 400].map(seconds));
    run_cases(cases, |simulation, &(restart_delay, downtime, fault, uptime)| {
        let world = &mut simulation.world;
        let mesh = Mesh::start(world);
        world.run_for(uptime);
        match fault {
            LostClip(kind) => {
                let publisher = mesh.add_local_publisher(world, seconds(1));
                mesh.isolate_origin(world, kind);
                publish_clip(world, publisher, CLIP);
                world.run_for(millis(100));
                [publisher, mesh.origin].into_iter().for_each(|node| world.power_off_node(node));
            }
            Crash => world.crash_node(mesh.origin),
            Drain => world.drain_relay(mesh.origin, seconds(1)),
        }
        world.run_for(restart_delay);
        world.crash_node(mesh.edge);
        world.run_for(downtime);
        world.restart_node(mesh.edge);
        let expects_gap = matches!(fault, LostClip(_)) || matches!(fault, Crash) && expects_crash_gap;
        check_gaps(world, &[(mesh.subscriber, expects_gap)])
    });
}

/// Only the edge can tell that the origin's new process replaces the old one.
#[test]
fn quick_restart_of_a_draining_origin_and_its_only_neighbour_causes_no_gap() {
    check_restart_with_only_neighbour(true);
}

// Bug 816 is open.
#[test]
#[should_panic(expected = "`gap_count` of")]
fn quick_restart_of_an_origin_and_its_only_neighbour_causes_no_gap() {
    check_restart_with_only_neighbour(false);
}

fn check_restart_with_only_neighbour(is_draining: bool) {
    let cases = iproduct!([5, 400].map(seconds), [0, 1_000].map(millis), [true, false]);
    run_cases(cases, |simulation, &(uptime, interval, is_power_loss)| {
        let world = &mut simulation.world;
        let relays @ [origin, hub, _] = add_chain(world, LinkConfig::default());
        let camera = add_camera(world, &[origin], CAMERA);
        let subscribers = relays.map(|relay| add_league_subscriber(world, relay));
        world.run_for(uptime);
        if is_draining {
            world.drain_relay(origin, millis(50));
            world.run_for(millis(100));
        }
        for node in [camera, origin, hub] {
            (if is_power_loss { World::power_off_node } else { World::crash_node })(world, node);
        }
        for relay in [hub, origin] {
            world.run_for(interval);
            world.restart_node(relay);
        }
        add_camera(world, &[origin], CAMERA);
        check_gaps(world, &subscribers.map(|subscriber| (subscriber, false)))
    });
}

/// The camera's redial is refused. A drain is no evidence either, if its link has fallen silent.
#[test]
fn gap_covers_a_clip_from_a_short_cut_before_the_crash_of_its_origin() {
    let faults = [(Break::Reset, false), (Break::Silent, false), (Break::Silent, true)];
    let downtimes = [0, 1, 10, 100].map(seconds);
    run_cases(iproduct!(faults, downtimes), |simulation, &((kind, is_draining), downtime)| {
        lose_clip_in_short_cut(&mut simulation.world, kind, is_draining, downtime)
    });
}

// Bug 209 is open for a draining origin, where this is indistinguishable from a kill that ends a rolling restart.
#[test]
#[should_panic(expected = "`gap_count` of NodeId(4) is 0")]
fn gap_covers_a_clip_from_a_reset_before_the_crash_of_a_draining_origin() {
    lose_clip_in_short_cut(&mut World::new(1), Break::Reset, true, Duration::ZERO).unwrap();
}

fn lose_clip_in_short_cut(
    world: &mut World,
    kind: Break,
    is_draining: bool,
    downtime: Duration,
) -> Result<()> {
    let mesh = Mesh::start(world);
    start_drain(world, mesh.origin, is_draining);
    mesh.isolate_origin(world, kind);
    let publisher = mesh.add_local_publisher(world, millis(100));
    publish_clip(world, publisher, CLIP);
    world.run_for(seconds(2));
    [publisher, mesh.origin].into_iter().for_each(|node| world.crash_node(node));
    [mesh.fallback, mesh.camera].into_iter().for_each(|peer| kind.repair(world, [mesh.origin, peer]));
    world.run_for(downtime);
    world.restart_node(mesh.origin);
    check_gaps(world, &[(mesh.subscriber, true)])
}

/// No neighbour can report the crash. A drain, or a reset of the session alone, hides nothing.
#[test]
fn gap_covers_a_clip_from_a_short_cut_before_the_crash_of_a_standalone_relay() {
    use OriginFault::*;
    let faults = BREAKS.map(|kind| Some(LostClip(kind))).into_iter().chain([Some(Drain), None]);
    run_cases(iproduct!(faults, [0, 2].map(seconds)), |simulation, &(fault, downtime)| {
        let world = &mut simulation.world;
        let relay = world.add_relay("relay");
        let camera = add_camera(world, &[relay], CAMERA);
        let subscriber = add_league_subscriber(world, relay);
        world.run_for(seconds(5));
        match fault {
            Some(LostClip(kind)) => {
                kind.inject(world, [relay, subscriber]);
                publish_clip(world, camera, CLIP);
                world.run_for(seconds(2));
                [camera, relay].into_iter().for_each(|node| world.crash_node(node));
                kind.repair(world, [relay, subscriber]);
            }
            Some(_) => start_drain(world, relay, true),
            None => world.reset_connections(subscriber, relay),
        }
        world.run_for(downtime);
        if fault.is_some() {
            world.restart_node(relay);
        }
        check_gaps(world, &[(subscriber, matches!(fault, Some(LostClip(_))))])
    });
}

// Bug 210 is open.
#[test]
#[should_panic(expected = "`gap_count` of NodeId(2) is 0")]
fn gap_covers_the_first_clip_of_a_relay_that_is_cut_off_and_dies() {
    let world = &mut World::new(1);
    let [relay, edge] = add_chain(world, LinkConfig::default());
    let subscriber = add_league_subscriber(world, edge);
    world.run_for(seconds(5));
    world.cut_link(relay, edge);
    let publisher = world.add_publisher("publisher", &[relay]);
    publish_clip(world, publisher, CLIP);
    world.run_for(seconds(3));
    [publisher, relay].into_iter().for_each(|node| world.crash_node(node));
    check_gaps(world, &[(subscriber, true)]).unwrap();
}

/// A hub with 400 neighbours restarts, then 20 edges do, and then one redundant link fails. No origin has a fault.
#[test]
fn restart_cascade_of_other_relays_causes_no_gap() {
    let world = &mut World::new(1);
    let hubs = ["hub-0", "hub-1"].map(|id| world.add_relay(id));
    let edges = Vec::from_iter((0..400).map(|index| world.add_relay(&format!("edge-{index}"))));
    iproduct!(&edges, hubs).for_each(|(edge, hub)| world.add_link(*edge, hub, LinkConfig::default()));
    add_camera(world, &edges[..1], CAMERA);
    edges[1..].iter().for_each(|edge| _ = add_league_subscriber(world, *edge));
    world.run_for(seconds(5));
    let count_gaps = |world: &mut World, duration| {
        let observations = collect_observations(world, duration);
        let is_gap =
            |observation: &_| matches!(observation, Observation::Subscriber(event) if is_prefix_gap(event));
        observations.iter().filter(|(_, observation)| is_gap(observation)).count()
    };
    let gap_counts = [&hubs[..1], &edges[1..=20]].map(|relays| {
        let counts = relays.iter().map(|relay| {
            world.restart_node(*relay);
            count_gaps(world, seconds(2))
        });
        counts.sum::<usize>()
    });
    world.cut_link(edges[399], hubs[0]);
    assert_eq!((gap_counts, count_gaps(world, FORGET_TIME)), ([0, 0], 0));
}
