//! The loss of an origin causes a `PrefixGap`, unless all its publishers report its crash (P4, D12).

use std::time::Duration;

use trackmesh_proto::wire::{OriginReset, SessionMessage};
use trackmesh_proto::{OriginId, PeerKind};

use crate::client_limits::encode_session;
use crate::common::*;
use crate::fixtures::*;
use crate::grid::*;
use crate::prefix_gaps::{FORGET_TIME, add_camera, add_league_subscriber, check_gaps};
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

/// The camera reports a true crash, which follows the cut by less than half a retention.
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
fn crash_causes_no_gap_if_all_active_idle_and_standby_publishers_survive() {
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
        check_gaps(world, &[(mesh.subscriber, false)])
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

#[test]
fn reports_of_one_publisher_neither_fill_a_link_nor_displace_those_of_another() -> Result<()> {
    let world = &mut World::new(1);
    let mesh = Mesh::start(world);
    let reports = (0..10_000).flat_map(|publisher_id| {
        let reset =
            OriginReset { origin: OriginId(1), publisher_id, publisher_count: 1, age: Duration::ZERO };
        encode_session(SessionMessage::OriginReset(reset))
    });
    let initial_bytes = world.get_written_bytes(mesh.fallback, mesh.origin);
    add_raw_peer(
        world,
        mesh.fallback,
        encode_hello(PeerKind::Publisher).into_iter().chain(reports).collect(),
    );
    world.run_for(seconds(1));
    let forwarded_bytes = world.get_written_bytes(mesh.fallback, mesh.origin) - initial_bytes;
    ensure!((500..1_000).contains(&forwarded_bytes), "`forwarded_bytes` is {forwarded_bytes}");
    world.crash_node(mesh.origin);
    check_gaps(world, &[(mesh.subscriber, false)])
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
        check_gaps(world, &[(mesh.subscriber, matches!(fault, LostClip(_)))])
    });
}

/// Only the edge can tell that the origin's new process replaces the old one.
#[test]
fn quick_restart_of_an_origin_and_its_only_neighbour_causes_no_gap() {
    let cases = iproduct!([5, 400].map(seconds), [0, 1_000].map(millis), [true, false]);
    run_cases(cases, |simulation, &(uptime, interval, is_power_loss)| {
        let world = &mut simulation.world;
        let relays @ [origin, hub, _] = add_chain(world, LinkConfig::default());
        let camera = add_camera(world, &[origin], CAMERA);
        let subscribers = relays.map(|relay| add_league_subscriber(world, relay));
        world.run_for(uptime);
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
