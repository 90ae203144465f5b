//! Topologies and queries that the scenarios share.

use std::time::Duration;

use trackmesh_proto::status::SessionStatus;
use trackmesh_proto::wire::{Announce, Edit, Hello, Message, SessionMessage, TrackMessage};
use trackmesh_proto::{
    Alias, ClientConfig, CloseCode, EditId, Epoch, Event, Gap, Limits, OriginId, PeerKind, RelayConfig,
    Scope, SessionEvent, TrackHandle,
};
use trackmesh_sim::oracle::Position;
pub use trackmesh_sim::oracle::mesh;
pub use trackmesh_sim::*;

/// A close timeout, a dial timeout, a redial delay and convergence.
pub const RECOVERY_TIME: Duration = seconds(5);

/// Exceeds the lifetime of any state: a track, then its tombstone, its claim and the distance of its origin.
pub const RELEASE_TIME: Duration = seconds(420);

/// Adds the relays `r0` to `r{N-1}`, each of which dials the one before it.
pub fn add_chain<const N: usize>(world: &mut World, link: LinkConfig) -> [NodeId; N] {
    let relays: [NodeId; N] = std::array::from_fn(|index| world.add_relay(&format!("r{index}")));
    relays.windows(2).for_each(|pair| world.add_link(pair[1], pair[0], link));
    relays
}

/// Adds `origin`, `primary`, `backup` and `edge`. The path through `primary` is cheaper.
pub fn add_diamond(world: &mut World) -> [NodeId; 4] {
    let relays @ [origin, primary, backup, edge] =
        ["origin", "primary", "backup", "edge"].map(|id| world.add_relay(id));
    for (transit, cost) in [(primary, 10), (backup, 20)] {
        let link = LinkConfig { cost: Some(cost), ..LinkConfig::default() };
        world.add_link(transit, origin, link);
        world.add_link(edge, transit, link);
    }
    relays
}

pub fn add_limited_relay(world: &mut World, id: &str, limits: Limits) -> NodeId {
    world.add_node(NodeConfig::Relay(RelayConfig { limits, ..RelayConfig::new(id.parse().unwrap()) }))
}

pub fn add_linked_subscriber(
    world: &mut World,
    relay: NodeId,
    link: LinkConfig,
    max_lag: Option<Duration>,
) -> NodeId {
    let name = format!("subscriber-{}", world.iter_nodes().count());
    let subscriber =
        world.add_node(NodeConfig::Subscriber(ClientConfig { name, max_lag, ..ClientConfig::default() }));
    world.add_link(subscriber, relay, link);
    subscriber
}

pub fn add_raw_peer(world: &mut World, relay: NodeId, output: Vec<u8>) -> NodeId {
    let peer = world.add_node(NodeConfig::Raw("raw".into()));
    world.add_link(peer, relay, LinkConfig::default());
    world.update_raw_peer(peer, |peer, _| peer.output = output);
    peer
}

pub fn encode_message(message: Message<'_>) -> Vec<u8> {
    let mut bytes = Vec::new();
    message.encode(&mut bytes);
    bytes
}

pub fn encode_hello(kind: PeerKind) -> Vec<u8> {
    let origin = (kind == PeerKind::Relay).then_some(OriginId(1));
    encode_message(Message::Session(SessionMessage::Hello(
        Hello { origin, ..Hello::new(kind, "raw") }.into(),
    )))
}

pub fn encode_data(message: TrackMessage) -> Vec<u8> {
    encode_message(Message::Track(message))
}

/// Encodes the announcement of the epoch `alias` of `/a`.
pub fn encode_announce(alias: u64) -> Vec<u8> {
    encode_data(TrackMessage::Announce(Announce::new(
        Scope::ANY,
        Alias(alias),
        parse_path("/a"),
        Epoch(alias),
    )))
}

pub fn encode_edit(edit_id: u64, remove: &[&str], add: &[&str]) -> Vec<u8> {
    let [remove, add] = [remove, add].map(|prefixes| prefixes.iter().copied().map(parse_path).collect());
    let edit = Edit { remove, add, ..Edit::new(Scope::ANY) };
    encode_data(TrackMessage::Edit { edit_id: EditId(edit_id), is_last: true, edit })
}

/// Publishes tracks without frames and without the oracle, for tables of realistic size.
pub fn create_idle_tracks(
    world: &mut World,
    publisher: NodeId,
    prefix: &str,
    count: usize,
) -> Vec<TrackHandle> {
    world.update_publisher(publisher, |core, now| {
        (0..count)
            .map(|index| core.create_track(now, parse_path(&format_track_path(prefix, index))).unwrap())
            .collect()
    })
}

pub fn format_track_path(prefix: &str, index: usize) -> String {
    format!("{prefix}/match-{}/cam-{}/{}p", index / 100, index / 4 % 25, [240, 480, 720, 1080][index % 4])
}

/// Edits a subscriber's interest without the oracle.
pub fn request_interest(world: &mut World, subscriber: NodeId, prefixes: &[&str]) {
    world.update_subscriber(subscriber, |core, now| core.set_interest(now, parse_prefixes(prefixes)));
}

/// Runs without the oracle, and returns the observations.
pub fn collect_observations(world: &mut World, duration: Duration) -> Vec<(NodeId, Observation)> {
    world.run_for(duration);
    std::iter::from_fn(|| world.poll_observation()).collect()
}

pub fn count_events(
    observations: &[(NodeId, Observation)],
    subscriber: NodeId,
    is_match: fn(&Event) -> bool,
) -> usize {
    let is_match =
        |observation: &Observation| matches!(observation, Observation::Subscriber(event) if is_match(event));
    observations.iter().filter(|(node, observation)| *node == subscriber && is_match(observation)).count()
}

pub fn list_closed_clients(
    world: &World,
    observations: &[(NodeId, Observation)],
) -> Vec<(NodeId, CloseCode)> {
    let closes =
        observations.iter().filter_map(|(node, observation)| Some((*node, get_close_code(observation)?)));
    closes.filter(|(node, _)| !world.is_relay(*node)).collect()
}

pub fn get_session(world: &World, node: NodeId, peer: NodeId) -> SessionStatus {
    let session = world.list_sessions(node).into_iter().find(|session| session.peer == world.get_name(peer));
    session.expect("the session is established")
}

pub fn iter_events(simulation: &Simulation, subscriber: NodeId) -> impl Iterator<Item = &Event> + Clone {
    simulation.observations.iter().filter_map(move |(_, node, observation)| match observation {
        Observation::Subscriber(event) if *node == subscriber => Some(event),
        _ => None,
    })
}

pub fn count_frames(simulation: &Simulation, subscriber: NodeId) -> usize {
    iter_events(simulation, subscriber).filter(|event| matches!(event, Event::Frame(_))).count()
}

pub fn list_gaps(simulation: &Simulation, subscriber: NodeId) -> Vec<&Gap> {
    let events = iter_events(simulation, subscriber);
    events.filter_map(|event| if let Event::Gap(gap) = event { Some(gap) } else { None }).collect()
}

/// Lists `started at N`, `interrupted`, `skipped` and the end reasons of `track`.
pub fn list_transitions(simulation: &Simulation, subscriber: NodeId, track: TrackId) -> Vec<String> {
    let transitions = iter_events(simulation, subscriber).filter_map(|event| match event {
        Event::TrackStarted { epoch, group, .. } => Some((*epoch, format!("started at {group}"))),
        Event::TrackInterrupted { epoch, .. } => Some((*epoch, "interrupted".into())),
        Event::TrackSkipped { epoch, .. } => Some((*epoch, "skipped".into())),
        Event::TrackEnded { epoch, reason, .. } => Some((*epoch, reason.to_string())),
        _ => None,
    });
    let track_epoch = simulation.oracle.history.get_publication(track).epoch;
    transitions.filter(|(epoch, _)| *epoch == track_epoch).map(|(_, text)| text).collect()
}

/// Lists the time from writing to delivery of each frame of `track`.
pub fn list_delays(simulation: &Simulation, subscriber: NodeId, track: TrackId) -> Vec<Duration> {
    let publication = simulation.oracle.history.get_publication(track);
    let delays = simulation.observations.iter().filter_map(|(time, node, observation)| match observation {
        Observation::Subscriber(Event::Frame(frame))
            if *node == subscriber && frame.epoch == publication.epoch =>
        {
            let written = publication.find_frame(Position { group: frame.group, index: frame.index })?;
            Some(time.duration_since(written.written_at))
        }
        _ => None,
    });
    delays.collect()
}

pub fn get_max_delay(simulation: &Simulation, subscriber: NodeId, track: TrackId) -> Duration {
    list_delays(simulation, subscriber, track).into_iter().max().expect("a frame was delivered")
}

pub fn get_close_code(observation: &Observation) -> Option<CloseCode> {
    match observation {
        Observation::Session(SessionEvent::Closed { reason, .. }) => Some(reason.code),
        _ => None,
    }
}

pub fn list_close_codes(simulation: &Simulation, node: NodeId) -> Vec<CloseCode> {
    let observations = simulation.observations.iter().filter(|(_, observer, _)| *observer == node);
    observations.filter_map(|(_, _, observation)| get_close_code(observation)).collect()
}

/// Asserts `actual <= bound`, and prints both, so that `--nocapture` shows the measured figure.
#[track_caller]
pub fn assert_at_most<T: PartialOrd + std::fmt::Debug>(name: &str, actual: T, bound: T) {
    println!("{name}: {actual:?}, bound {bound:?}");
    assert!(actual <= bound, "{name} is {actual:?}, expected at most {bound:?}");
}

/// Stops `node`, and returns the heap bytes that this frees.
pub fn measure_heap_bytes(world: &mut World, node: NodeId) -> i64 {
    -allocation_counter::measure(|| world.power_off_node(node)).bytes_current
}
