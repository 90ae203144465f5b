//! Scripted peers of every kind talk to a real relay and to real clients.
//!
//! Nothing may panic or loop, a track between two well-behaved clients of the relay must arrive
//! whole, and the relay and its real neighbour must release all their state afterwards.

#![no_main]

mod peer;
mod session_script;
mod track_script;
mod values;

use arbitrary::Arbitrary;
use peer::{Peer, ScriptedHello, ScriptedMessage, ScriptedSubject};
use session_script::ScriptedSessionMessage;
use track_script::{ScriptedAnnounce, ScriptedTrackMessage};
use trackmesh_proto::{
    CloseCode, Event, OriginId, PeerKind, Prefix, PublisherCore, RelayConfig, SessionEvent, Timers,
    TrackHandle,
};
use trackmesh_sim::oracle::mesh;
use trackmesh_sim::*;
use values::{Number, ScriptedPath};

/// No script can produce this byte, so none can publish under the bystanders' path.
const RESERVED_BYTE: u8 = b'~';
const BYSTANDER_PATH: &str = "/~";

#[derive(Arbitrary, Debug)]
enum Step<'a> {
    Send { peer: u8, message: ScriptedMessage<'a> },
    Reconnect { peer: u8, hello: ScriptedHello },
    Wait { centiseconds: u8 },
    Edit { is_watch: bool, prefixes: [Option<ScriptedPath>; 2] },
    WriteFrame { is_group_start: bool, byte_count: u16 },
    EndTrack,
    Flush,
}

const PEER_COUNT: usize = 9;
/// The index of the peer that dials the real relay as a relay.
const NEIGHBOUR: usize = 2;

impl Step<'_> {
    fn may_refuse_interest(&self) -> bool {
        match self {
            Self::Send {
                peer,
                message:
                    ScriptedMessage::Bytes(_) | ScriptedMessage::Session(_, ScriptedSessionMessage::Refuse),
            }
            | Self::Reconnect { peer, hello: ScriptedHello { max_entries: Some(_), .. } } => {
                usize::from(*peer) % PEER_COUNT == NEIGHBOUR
            }
            _ => false,
        }
    }
}

struct Fixture {
    world: World,
    /// Three peers that dial the relay, then the first relays of three real clients, then their fallbacks.
    peers: Vec<(NodeId, Peer)>,
    /// The subscriber and the watcher of scripted relays.
    clients: [NodeId; 2],
    /// Tracks that scripts can name: one on the real relay, and one on a scripted relay.
    tracks: [(NodeId, TrackHandle); 2],
}

impl Fixture {
    fn new(mut world: World, [relay, edge]: [NodeId; 2]) -> Self {
        let nodes = [(); PEER_COUNT].map(|()| world.add_node(NodeConfig::Raw("raw".into())));
        for node in &nodes[..3] {
            let link = LinkConfig { send_buffer_bytes: 100, split_probability: 0.2, ..LinkConfig::default() };
            world.add_link(*node, relay, link);
        }
        let clients = [
            world.add_subscriber("subscriber", &[nodes[3], nodes[6]]),
            world.add_watcher("watcher", &[nodes[4], nodes[7]]),
        ];
        let tracks =
            [&[relay][..], &[nodes[5], nodes[8]]].map(|relays| add_track(&mut world, relays, "/a/a"));
        let viewer = world.add_subscriber("viewer", &[edge]);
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
        self.run_step(Step::Edit { is_watch: false, prefixes: [Some(ScriptedPath(0)), None] });
        let message = ScriptedMessage::Advertise {
            origin: 1,
            seqno: 1,
            cost: 1,
            claims_base: 0,
            claim: ScriptedPath(1),
        };
        self.run_step(Step::Send { peer: 2, message });
        self.run_step(Step::Wait { centiseconds: 10 });
        let mut send_message = |peer, origin, path, message| {
            let subject = ScriptedSubject { origin, class: 0, path: ScriptedPath(path), epoch: 2 };
            self.run_step(Step::Send { peer, message: ScriptedMessage::Track(subject, message) });
        };
        // The relay asks its neighbour for records and, as an origin, for routes.
        [1, 2, 2, 3].into_iter().for_each(|peer| send_message(peer, 0, 0, ScriptedTrackMessage::Marker));
        for (peer, origin) in [(1, 0), (2, 1), (3, 0)] {
            let announce = ScriptedAnnounce { seqs: [Number(2); 2], ..ScriptedAnnounce::default() };
            send_message(peer, origin, 3, ScriptedTrackMessage::Announce(announce));
        }
        for (peer, origin) in [(0, 0), (2, 3), (5, 0), (8, 0)] {
            let edit =
                ScriptedTrackMessage::Edit { is_last: true, remove: None, add: Some(0), parameters: 0 };
            send_message(peer, origin, 1, edit);
        }
    }

    fn run_step(&mut self, step: Step) {
        let world = &mut self.world;
        match step {
            Step::Send { peer, message } => {
                let (node, peer) = &mut self.peers[usize::from(peer) % PEER_COUNT];
                world.update_raw_peer(*node, |raw, _| peer.write_message(raw, message));
            }
            Step::Reconnect { peer, hello } => {
                let (node, peer) = &mut self.peers[usize::from(peer) % PEER_COUNT];
                peer.reset_session(hello);
                world.restart_node(*node);
            }
            Step::Wait { centiseconds } => {
                for (node, peer) in &mut self.peers {
                    world.update_raw_peer(*node, |raw, _| peer.write_message(raw, ScriptedMessage::Ack));
                }
                world.run_for(millis(10 * u64::from(centiseconds)));
            }
            Step::Edit { is_watch, prefixes } => {
                let prefixes = prefixes.into_iter().flatten().map(ScriptedPath::to_path).collect();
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
            Step::Flush => {
                for (publisher, _) in self.tracks {
                    world.update_publisher(publisher, PublisherCore::request_flush);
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

fn add_track(world: &mut World, relays: &[NodeId], path: &str) -> (NodeId, TrackHandle) {
    let publisher = world.add_publisher("publisher", relays);
    (
        publisher,
        world.update_publisher(publisher, |core, now| core.create_track(now, parse_path(path)).unwrap()),
    )
}

libfuzzer_sys::fuzz_target!(|input: (bool, u8, Vec<Step>)| {
    let (has_routes, expiry_index, steps) = input;
    let may_refuse = steps.iter().any(Step::may_refuse_interest);
    let mut world = World::new(0);
    let relays @ [relay, edge] = ["relay", "edge"].map(|id| {
        let timers = Timers::default().with_tombstone_duration(seconds(15));
        world.add_node(NodeConfig::Relay(RelayConfig { timers, ..RelayConfig::new(id.parse().unwrap()) }))
    });
    world.add_link(edge, relay, LinkConfig::default());
    world.run_for(millis(20));
    let baseline = mesh::read_gauges(&world, relays);
    let bystander = world.add_subscriber("bystander", &[relay]);
    world.update_subscriber(bystander, |core, now| core.set_interest(now, parse_prefixes(&["/"])));
    let (publisher, track) = add_track(&mut world, &[relay], BYSTANDER_PATH);
    let (mut fixture, step_count) = (Fixture::new(world, relays), steps.len());

    if has_routes {
        fixture.open_routes();
        assert_eq!(fixture.world.get_metrics(relay).gauges["inbound_routes"], 4);
    }
    for (index, step) in steps.into_iter().enumerate() {
        // One long wait with open sessions lets tracks expire. More would dominate the run time.
        if index == usize::from(expiry_index) {
            (0..16).for_each(|_| fixture.run_step(Step::Wait { centiseconds: 70 }));
        }
        fixture
            .world
            .update_publisher(publisher, |core, now| core.write_frame(now, track, true, b"frame").unwrap());
        fixture.run_step(step);
    }

    let world = &mut fixture.world;
    world.run_for(millis(50));
    let mut is_refused = false;
    let frames =
        std::iter::from_fn(|| world.poll_observation()).filter(|(node, observation)| match observation {
            _ if *node != bystander => false,
            // A neighbouring relay may have no capacity for the prefix (E10).
            Observation::Session(SessionEvent::Closed { reason, .. })
                if may_refuse && reason.code == CloseCode::TooManyPrefixes =>
            {
                is_refused = true;
                false
            }
            Observation::Session(event @ SessionEvent::Closed { .. }) => panic!("bystander: {event:?}"),
            Observation::Subscriber(Event::Frame(frame)) => frame.track.as_str() == BYSTANDER_PATH,
            _ => false,
        });
    assert!(frames.count() == step_count || is_refused);
    world.iter_nodes().filter(|node| !relays.contains(node)).for_each(|node| world.crash_node(node));
    let deadline = world.now() + seconds(150);
    while world.now() < deadline && mesh::check_gauges(world, &baseline).is_err() {
        world.run_for(seconds(10));
    }
    mesh::check_gauges(world, &baseline).unwrap();
});
