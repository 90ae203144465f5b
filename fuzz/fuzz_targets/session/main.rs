//! Scripted peers of every kind talk to a real relay and to real clients.
//!
//! Nothing may panic or loop, a track between two well-behaved clients of the relay must arrive
//! whole, and the relay must release all its state afterwards.

#![no_main]

mod script;

use arbitrary::Arbitrary;
use script::{Peer, ScriptedMessage, SmallPath};
use trackmesh_proto::{Event, OriginId, PeerKind, Prefix, SessionEvent, TrackHandle};
use trackmesh_sim::oracle::mesh;
use trackmesh_sim::*;

/// No script can produce this byte, so none can publish under the bystanders' path.
const RESERVED_BYTE: u8 = b'~';
const BYSTANDER_PATH: &str = "/~";

#[derive(Arbitrary, Debug)]
enum Step<'a> {
    Send { peer: u8, message: ScriptedMessage<'a> },
    Reconnect { peer: u8 },
    Wait { centiseconds: u8 },
    Edit { is_watch: bool, prefixes: [Option<SmallPath>; 2] },
    WriteFrame { is_group_start: bool, byte_count: u16 },
    EndTrack,
}

struct Fixture {
    world: World,
    /// Three peers that dial the relay, then three that act as the relays of real clients.
    peers: Vec<(NodeId, Peer)>,
    /// The subscriber and the watcher of scripted relays.
    clients: [NodeId; 2],
    /// Tracks that scripts can name: one on the real relay, and one on a scripted relay.
    tracks: [(NodeId, TrackHandle); 2],
}

impl Fixture {
    fn new(mut world: World, relay: NodeId) -> Self {
        let nodes = [(); 6].map(|()| world.add_node(NodeConfig::Raw("raw".into())));
        for node in &nodes[..3] {
            let link = LinkConfig { send_buffer_bytes: 100, split_probability: 0.2, ..LinkConfig::default() };
            world.add_link(*node, relay, link);
        }
        let clients =
            [world.add_subscriber("subscriber", &nodes[3..4]), world.add_watcher("watcher", &nodes[4..5])];
        let tracks = [relay, nodes[5]].map(|relay| add_track(&mut world, relay, "/a/a"));
        let viewer = world.add_subscriber("viewer", &[relay]);
        world.update_subscriber(viewer, |core, now| core.set_interest(now, parse_prefixes(&["/a"])));
        world.run_for(millis(20));
        let origin = &world.get_relay(relay).list_origins(&Prefix::root())[0].origin;
        let origin = OriginId(u64::from_str_radix(origin, 16).unwrap());
        let kinds =
            [PeerKind::Subscriber, PeerKind::Publisher].into_iter().chain(std::iter::repeat(PeerKind::Relay));
        let peers = kinds.map(|kind| Peer::new(kind, origin, tracks.map(|(_, track)| track.epoch())));
        Self { world, peers: nodes.into_iter().zip(peers).collect(), clients, tracks }
    }

    /// Gives the sessions routes and interest, which a script would take long to find by itself.
    fn open_routes(&mut self) {
        self.run_step(Step::Edit { is_watch: false, prefixes: [Some(SmallPath(0)), None] });
        let message =
            ScriptedMessage::Advertise { origin: 1, seqno: 1, cost: 1, claims_base: 0, claim: SmallPath(1) };
        self.run_step(Step::Send { peer: 2, message });
        self.run_step(Step::Wait { centiseconds: 10 });
        for (peer, indices) in [(0, 2..3), (1, 0..2), (2, 0..3), (3, 0..2), (5, 2..3)] {
            for message in ScriptedMessage::list_opening((peer == 2).into())
                .into_iter()
                .take(indices.end)
                .skip(indices.start)
            {
                self.run_step(Step::Send { peer, message });
            }
        }
    }

    fn run_step(&mut self, step: Step) {
        let (world, peer_count) = (&mut self.world, self.peers.len());
        match step {
            Step::Send { peer, message } => {
                let (node, peer) = &mut self.peers[usize::from(peer) % peer_count];
                world.update_raw_peer(*node, |raw, _| peer.write_message(raw, message));
            }
            Step::Reconnect { peer } => {
                let (node, peer) = &mut self.peers[usize::from(peer) % peer_count];
                peer.reset_session();
                world.restart_node(*node);
            }
            Step::Wait { centiseconds } => {
                for (node, peer) in &mut self.peers {
                    world.update_raw_peer(*node, |raw, _| peer.write_message(raw, ScriptedMessage::Ack));
                }
                world.run_for(millis(10 * u64::from(centiseconds)));
            }
            Step::Edit { is_watch, prefixes } => {
                let prefixes = prefixes.into_iter().flatten().map(SmallPath::to_path).collect();
                if is_watch {
                    world.update_watcher(self.clients[1], |core, now| core.set_interest(now, prefixes));
                } else {
                    world.update_subscriber(self.clients[0], |core, now| core.set_interest(now, prefixes));
                }
            }
            Step::WriteFrame { is_group_start, byte_count } => {
                let payload = vec![0; byte_count.into()];
                for (publisher, track) in self.tracks {
                    world.update_publisher(publisher, |core, now| {
                        core.write_frame(now, track, is_group_start, &payload).ok()
                    });
                }
            }
            Step::EndTrack => {
                for (publisher, track) in self.tracks {
                    world.update_publisher(publisher, |core, now| core.end_track(now, track).ok());
                }
            }
        }
        world.run_for(millis(3));
    }
}

fn add_track(world: &mut World, relay: NodeId, path: &str) -> (NodeId, TrackHandle) {
    let publisher = world.add_publisher("publisher", &[relay]);
    (
        publisher,
        world.update_publisher(publisher, |core, now| core.create_track(now, parse_path(path)).unwrap()),
    )
}

libfuzzer_sys::fuzz_target!(|input: (bool, Vec<Step>)| {
    let (has_routes, steps) = input;
    let mut world = World::new(0);
    let relay = world.add_relay("relay");
    world.run_for(millis(1));
    let baseline = mesh::read_gauges(&world, [relay]);
    let bystander = world.add_subscriber("bystander", &[relay]);
    world.update_subscriber(bystander, |core, now| core.set_interest(now, parse_prefixes(&["/"])));
    let (publisher, track) = add_track(&mut world, relay, BYSTANDER_PATH);
    let (mut fixture, step_count) = (Fixture::new(world, relay), steps.len());

    if has_routes {
        fixture.open_routes();
        assert_eq!(fixture.world.get_metrics(relay).gauges["inbound_routes"], 4);
    }
    for step in steps {
        fixture
            .world
            .update_publisher(publisher, |core, now| core.write_frame(now, track, true, b"frame").unwrap());
        fixture.run_step(step);
    }

    let world = &mut fixture.world;
    world.run_for(millis(50));
    let frames =
        std::iter::from_fn(|| world.poll_observation()).filter(|(node, observation)| match observation {
            _ if *node != bystander => false,
            Observation::Session(event @ SessionEvent::Closed { .. }) => panic!("bystander: {event:?}"),
            Observation::Subscriber(Event::Frame(frame)) => frame.track.as_str() == BYSTANDER_PATH,
            _ => false,
        });
    assert_eq!(frames.count(), step_count);
    world.iter_nodes().filter(|node| *node != relay).for_each(|node| world.crash_node(node));
    world.run_for(seconds(100));
    mesh::check_gauges(world, &baseline).unwrap();
});
