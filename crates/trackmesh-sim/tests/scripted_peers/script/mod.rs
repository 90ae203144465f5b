//! Scripted peers of every kind talk to a real relay and to real clients.
//!
//! Nothing may panic or loop, a track between two well-behaved clients of the relay must arrive
//! whole, and the relay and its real neighbour must release all their state afterwards.
//! Whatever numbers the peers have named, work and output must cease soon after their last message.

mod peer;
mod session_script;
mod track_script;
mod values;

use std::time::Duration;

use arbitrary::Arbitrary;
use peer::{Peer, ScriptedHello};
pub use peer::{ScriptedMessage, ScriptedSubject};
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
/// Bounds the output of all nodes for a step of the script. One frame takes 64 KiB on each of several links.
const MAX_STEP_BYTES: u64 = 1 << 20;
/// Bounds the output of all nodes in a second without scripted messages: heartbeats, and retries of queries.
const MAX_IDLE_BYTES: u64 = 10_000;
/// Bounds the instants of that second at which any node runs.
const MAX_IDLE_INSTANTS: usize = 1_000;

#[derive(Arbitrary, Debug)]
pub struct Script<'a> {
    pub has_routes: bool,
    /// The index of the step before which tracks have time to expire.
    pub expiry_index: u8,
    pub steps: Vec<Step<'a>>,
}

#[derive(Arbitrary, Clone, Debug)]
pub enum Step<'a> {
    Send {
        peer: u8,
        message: ScriptedMessage<'a>,
    },
    Reconnect {
        peer: u8,
        hello: ScriptedHello,
    },
    Wait {
        centiseconds: u8,
    },
    Edit {
        is_watch: bool,
        prefixes: [Option<ScriptedPath>; 2],
    },
    WriteFrame {
        is_group_start: bool,
        byte_count: u16,
    },
    EndTrack,
    Flush,
    /// Ends the session of the scripted publisher, and waits until its tracks are detached.
    DetachTracks,
}

const PEER_COUNT: usize = 9;
/// The index of the peer that dials the real relay as a relay.
pub const NEIGHBOUR: usize = 2;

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
    instant_count: usize,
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
        Self { world, peers: nodes.into_iter().zip(peers).collect(), clients, tracks, instant_count: 0 }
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
            let subject = ScriptedSubject {
                is_initial_route: false,
                origin,
                class: 0,
                path: ScriptedPath(path),
                epoch: 2,
            };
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
                self.run_world(millis(10 * u64::from(centiseconds)));
            }
            Step::DetachTracks => {
                self.run_step(Step::Reconnect { peer: 1, hello: ScriptedHello::default() });
                self.wait_one_second();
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
        self.run_world(millis(3));
    }

    fn count_written_bytes(&self) -> u64 {
        let directions =
            self.world.iter_links().flat_map(|[first, second]| [(first, second), (second, first)]);
        directions.map(|(sender, receiver)| self.world.get_written_bytes(sender, receiver)).sum()
    }

    fn run_world(&mut self, duration: Duration) {
        let (deadline, max_bytes) =
            (self.world.now() + duration, self.count_written_bytes() + MAX_STEP_BYTES);
        while self.world.run_step(deadline) {
            self.instant_count += 1;
            if self.instant_count.is_multiple_of(16) {
                assert!(
                    self.count_written_bytes() <= max_bytes,
                    "the output of a step exceeds {MAX_STEP_BYTES} bytes"
                );
            }
        }
    }

    fn wait_one_second(&mut self) {
        (0..4).for_each(|_| self.run_step(Step::Wait { centiseconds: 25 }));
    }

    fn check_idleness(&mut self) {
        // A starting relay answers an edit with `SYNCED` only after 1.5 s (L3).
        (0..2).for_each(|_| self.wait_one_second());
        let (old_byte_count, old_instant_count) = (self.count_written_bytes(), self.instant_count);
        self.wait_one_second();
        let (byte_count, instant_count) =
            (self.count_written_bytes() - old_byte_count, self.instant_count - old_instant_count);
        assert!(
            byte_count <= MAX_IDLE_BYTES && instant_count <= MAX_IDLE_INSTANTS,
            "nodes write {byte_count} bytes at {instant_count} instants of an idle second"
        );
    }
}

fn add_track(world: &mut World, relays: &[NodeId], path: &str) -> (NodeId, TrackHandle) {
    let publisher = world.add_publisher("publisher", relays);
    (
        publisher,
        world.update_publisher(publisher, |core, now| core.create_track(now, parse_path(path)).unwrap()),
    )
}

impl Script<'_> {
    /// Runs the script, and panics if a property fails. Returns how many sessions were closed for a peer's error.
    pub fn check_properties(&self) -> usize {
        let Self { has_routes, expiry_index, ref steps } = *self;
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
        for (index, step) in steps.iter().cloned().enumerate() {
            // One long wait with open sessions lets tracks expire. More would dominate the run time.
            if index == usize::from(expiry_index) {
                (0..16).for_each(|_| fixture.run_step(Step::Wait { centiseconds: 70 }));
            }
            fixture.world.update_publisher(publisher, |core, now| {
                core.write_frame(now, track, true, b"frame").unwrap()
            });
            fixture.run_step(step);
        }

        fixture.check_idleness();
        fixture.run_step(Step::DetachTracks);
        fixture.check_idleness();

        let world = &mut fixture.world;
        let observations = Vec::from_iter(std::iter::from_fn(|| world.poll_observation()));
        let mut is_refused = false;
        let frames = observations.iter().filter(|(node, observation)| match observation {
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
        let is_error = |observation: &Observation| {
            matches!(observation, Observation::Session(SessionEvent::Closed { reason, .. })
            if ![CloseCode::ConnectionLost, CloseCode::HandshakeTimeout, CloseCode::Shutdown].contains(&reason.code))
        };
        observations.iter().filter(|(_, observation)| is_error(observation)).count()
    }
}
