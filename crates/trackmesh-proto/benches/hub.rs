//! The CPU time of a hub's state machine, without sockets: one publisher, and sessions whose viewers flip cameras.
//!
//! `cargo bench -p trackmesh-proto --bench hub -- viewers=10000 sessions=400 edits=1 fps=30 flush_ms=16 relays=0`
//!
//! The cost of a join is the difference from a run with `edits=0`, divided by the joins.
//! `relays=1 failover=1` then adds as many neighbours again, which resume their tracks as after another hub's crash.
//! `output_mb=500` limits the output to that many MB a second from second 10, as a shortage of CPU would.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::time::{Duration, Instant};

use trackmesh_proto::limits::MAX_BATCH_BYTES;
use trackmesh_proto::wire::{
    Announce, Chunk, Edit, Hello, Record, RecordKind, Resume, SessionMessage, TrackMessage,
};
use trackmesh_proto::{
    Alias, Credential, EditId, Endpoint, Epoch, OriginId, OutputStatus, PeerKind, Prefix, RelayConfig,
    RelayCore, Scope, Seq, SessionEvent, SessionId, SessionOptions, Timestamp,
};

const MATCH_COUNT: usize = 200;
const CAMERA_COUNT: usize = 12;
const RENDITION_COUNT: usize = 5;
const TRACK_COUNT: usize = MATCH_COUNT * CAMERA_COUNT * RENDITION_COUNT;
const TILES_PER_VIEWER: usize = 3;
const GROUP_FRAME_COUNT: usize = 45;
const ACK_INTERVAL_MS: usize = 200;
const OVERLOAD_START_MS: usize = 10_000;
/// In an overload, the smaller tracks stay live and the others lag.
const UNEQUAL_FRAME_BYTES: [usize; RENDITION_COUNT] = [160, 320, 120, 320, 80];
/// The cache and the parked cursors have reached their full size by then.
const MEASURED_MS: std::ops::Range<usize> = 16_000..20_000;

fn get_option(name: &str, default: usize) -> usize {
    let value = std::env::args().find_map(|word| word.strip_prefix(name)?.strip_prefix('=')?.parse().ok());
    value.unwrap_or(default)
}

fn format_prefix(camera: usize) -> Prefix {
    format!("/league/match-{}/cam-{}", camera / CAMERA_COUNT, camera % CAMERA_COUNT).parse().unwrap()
}

fn format_path(track: usize) -> Prefix {
    format!("{}/r{}", format_prefix(track / RENDITION_COUNT), track % RENDITION_COUNT).parse().unwrap()
}

fn draw_zipf(rng: &mut fastrand::Rng, count: usize) -> usize {
    ((0.5 * (2.0 * count as f64 + 1.0).powf(rng.f64())).round() as usize).clamp(1, count) - 1
}

struct Peer {
    session: SessionId,
    bytes_read: u64,
    edit_count: u64,
    /// The number of tiles that show each camera.
    tile_counts: BTreeMap<usize, usize>,
}

impl Peer {
    /// Returns the encoded edit that follows a tile's change of camera. It is empty if the interest is unchanged.
    fn change_camera(&mut self, scope: Scope, old_camera: Option<usize>, new_camera: usize) -> Vec<u8> {
        let (mut edit, mut input) = (Edit::new(scope), Vec::new());
        if *self.tile_counts.entry(new_camera).and_modify(|count| *count += 1).or_insert(1) == 1 {
            edit.add.push(format_prefix(new_camera));
        }
        if let Some(camera) = old_camera
            && *self.tile_counts.entry(camera).and_modify(|count| *count -= 1).or_default() == 0
        {
            self.tile_counts.remove(&camera);
            edit.remove.push(format_prefix(camera));
        }
        if edit.add.len() + edit.remove.len() > 0 {
            self.edit_count += 1;
            TrackMessage::Edit { edit_id: EditId(self.edit_count), is_last: true, edit }.encode(&mut input);
        }
        input
    }
}

struct Hub {
    relay: RelayCore,
    now: Timestamp,
    /// The first is the publisher.
    peers: Vec<Peer>,
    peer_indexes: HashMap<SessionId, usize>,
    batch: Vec<u8>,
    /// Each gets one batch in its turn, as in the relay's driver.
    writable_sessions: VecDeque<SessionId>,
    /// The bytes that may still be written.
    output_credit: i64,
    /// The time in each kind of call.
    durations: BTreeMap<&'static str, Duration>,
    write_count: u64,
}

impl Hub {
    fn add_peer(&mut self, hello: Hello) {
        let options = SessionOptions { credential: Credential::Trusted, ..SessionOptions::default() };
        let (session, mut input) = (self.relay.open_session(self.now, options), Vec::new());
        SessionMessage::Hello(hello.into()).encode(&mut input);
        self.relay.handle_input(self.now, session, &input);
        self.peer_indexes.insert(session, self.peers.len());
        self.peers.push(Peer { session, bytes_read: 0, edit_count: 0, tile_counts: BTreeMap::new() });
    }

    fn handle_input(&mut self, phase: &'static str, index: usize, input: &[u8]) {
        let start = Instant::now();
        self.relay.handle_input(self.now, self.peers[index].session, input);
        *self.durations.entry(phase).or_default() += start.elapsed();
    }

    #[inline(never)]
    fn run_timers(&mut self) {
        let start = Instant::now();
        for _ in 0..1_000 {
            if self.relay.poll_timeout() > self.now {
                break;
            }
            self.relay.handle_timeout(self.now);
        }
        *self.durations.entry("timers").or_default() += start.elapsed();
    }

    #[inline(never)]
    fn write_output(&mut self) {
        let start = Instant::now();
        while self.output_credit > 0 {
            self.writable_sessions.extend(std::iter::from_fn(|| self.relay.poll_writable(self.now)));
            let Some(session) = self.writable_sessions.pop_front() else { break };
            self.batch.clear();
            if self.relay.poll_output(self.now, session, &mut self.batch, MAX_BATCH_BYTES)
                == OutputStatus::More
            {
                self.writable_sessions.push_back(session);
            }
            self.peers[self.peer_indexes[&session]].bytes_read += self.batch.len() as u64;
            self.write_count += u64::from(!self.batch.is_empty());
            self.output_credit -= self.batch.len() as i64;
        }
        *self.durations.entry("output").or_default() += start.elapsed();
        while let Some(event) = self.relay.poll_session_event() {
            assert!(!matches!(event, SessionEvent::Closed { .. }), "{event:?}");
        }
    }
}

fn encode_announcements() -> Vec<u8> {
    let mut input = Vec::new();
    TrackMessage::Marker { edit_id: EditId(1) }.encode(&mut input);
    for track in 0..TRACK_COUNT {
        let (alias, epoch) = (Alias(track as u64), Epoch(track as u64));
        TrackMessage::Announce(Announce::new(Scope::ANY, alias, format_path(track), epoch))
            .encode(&mut input);
    }
    input
}

fn encode_frame(track: usize, index: usize, frame_bytes: usize, input: &mut Vec<u8>) {
    let position = index + track % GROUP_FRAME_COUNT;
    let kind = match index == 0 || position.is_multiple_of(GROUP_FRAME_COUNT) {
        true => RecordKind::GroupStart { group: (position / GROUP_FRAME_COUNT) as u64 },
        false => RecordKind::Continuation,
    };
    Chunk::new(Alias(track as u64), 1, &[]).encode(input);
    Record { kind, has_more_fragments: false, payload: &[0; 320][..frame_bytes] }.encode(input);
}

/// Gives each neighbour a twin that requests its cameras, with one edit for each match. Prints the time for each route.
#[inline(never)]
fn measure_failover(hub: &mut Hub, scope: Scope, seq: Seq) {
    let (peer_count, mut inputs) = (hub.peers.len(), Vec::new());
    for index in 1..peer_count {
        let (cameras, mut input) = (Vec::from_iter(hub.peers[index].tile_counts.keys().copied()), Vec::new());
        for (cameras, edit_id) in
            cameras.chunk_by(|left, right| left / CAMERA_COUNT == right / CAMERA_COUNT).zip(1..)
        {
            for track in
                cameras.iter().flat_map(|camera| camera * RENDITION_COUNT..(camera + 1) * RENDITION_COUNT)
            {
                let (path, epoch) = (format_path(track), Epoch(track as u64));
                TrackMessage::Resume(Resume { path, epoch, seq, is_required: true }).encode(&mut input);
            }
            let edit = Edit { add: cameras.iter().copied().map(format_prefix).collect(), ..Edit::new(scope) };
            TrackMessage::Edit { edit_id: EditId(edit_id), is_last: true, edit }.encode(&mut input);
        }
        inputs.push(input);
        let origin = Some(OriginId(1_000_000 + index as u64));
        hub.add_peer(Hello { origin, ..Hello::new(PeerKind::Relay, &format!("twin-{index}")) });
    }
    hub.write_output();
    hub.durations.clear();
    let old_count = hub.relay.get_metrics().counters["routes_announced"];
    for (input, index) in inputs.iter().zip(peer_count..) {
        hub.handle_input("edits", index, input);
        hub.run_timers();
        hub.write_output();
    }
    let route_count = hub.relay.get_metrics().counters["routes_announced"] - old_count;
    hub.durations.insert("total", hub.durations.values().sum());
    for (phase, duration) in &hub.durations {
        print!("{phase} {:.2}, ", duration.as_secs_f64() * 1e6 / route_count as f64);
    }
    println!("in µs for each of {route_count} moved routes");
}

fn main() {
    let (viewer_count, session_count) = (get_option("viewers", 10_000), get_option("sessions", 400));
    let (edit_rate, frame_rate, has_relays) =
        (get_option("edits", 1), get_option("fps", 30), get_option("relays", 0) > 0);
    let mut config = RelayConfig::new("hub".parse().unwrap());
    config.timers.flush_interval = Duration::from_millis(get_option("flush_ms", 16) as u64);
    config.limits.cache_bytes = 2 << 30;
    let (now, mut rng) = (Timestamp::ZERO, fastrand::Rng::with_seed(1));
    let (peers, peer_indexes, batch, durations, write_count) = Default::default();
    let relay = RelayCore::new(now, config, 1);
    let scope = if has_relays { relay.get_incarnation().into() } else { Scope::ANY };
    let (writable_sessions, output_credit, output_mb) =
        (VecDeque::new(), i64::MAX, get_option("output_mb", 0));
    let mut hub = Hub {
        relay,
        now,
        peers,
        peer_indexes,
        batch,
        writable_sessions,
        output_credit,
        durations,
        write_count,
    };
    hub.add_peer(Hello::new(PeerKind::Publisher, "encoder"));
    hub.write_output();
    hub.handle_input("ingest", 0, &encode_announcements());
    for index in 0..session_count {
        let kind = if has_relays { PeerKind::Relay } else { PeerKind::Subscriber };
        let origin = has_relays.then_some(OriginId(1_000 + index as u64));
        hub.add_peer(Hello { origin, ..Hello::new(kind, &format!("edge-{index}")) });
    }
    let mut tracks = Vec::from_iter(0..TRACK_COUNT);
    rng.shuffle(&mut tracks);
    let (mut tiles, mut frame_count) = (vec![None; viewer_count * TILES_PER_VIEWER], 0);
    let (mut input, mut old_counters) = (Vec::new(), BTreeMap::new());
    for time_ms in 0..MEASURED_MS.end {
        hub.now = hub.now + Duration::from_millis(1);
        if time_ms == MEASURED_MS.start {
            (hub.durations, hub.write_count) = Default::default();
            old_counters = hub.relay.get_metrics().counters;
        }
        if output_mb > 0 && time_ms >= OVERLOAD_START_MS {
            hub.output_credit = hub.output_credit.min(0) + 1_000 * output_mb as i64;
            hub.relay.set_cpu_shortage(hub.now, true);
        }
        input.clear();
        while frame_count < time_ms * frame_rate * TRACK_COUNT / 1000 {
            let track = tracks[frame_count % TRACK_COUNT];
            let frame_bytes = if output_mb > 0 { UNEQUAL_FRAME_BYTES[track % RENDITION_COUNT] } else { 200 };
            encode_frame(track, frame_count / TRACK_COUNT, frame_bytes, &mut input);
            frame_count += 1;
        }
        hub.handle_input("ingest", 0, &input);
        for index in (time_ms % ACK_INTERVAL_MS..hub.peers.len()).step_by(ACK_INTERVAL_MS) {
            input.clear();
            SessionMessage::Ack { bytes_read: hub.peers[index].bytes_read }.encode(&mut input);
            hub.handle_input("timers", index, &input);
        }
        let changed_tiles = match time_ms {
            ..2_000 => Vec::new(),
            2_000..3_000 => Vec::from_iter((time_ms - 2_000..tiles.len()).step_by(1_000)),
            _ => Vec::from_iter((0..viewer_count * edit_rate / 1_000).map(|_| rng.usize(..tiles.len()))),
        };
        for tile in changed_tiles {
            let camera = draw_zipf(&mut rng, MATCH_COUNT) * CAMERA_COUNT + draw_zipf(&mut rng, CAMERA_COUNT);
            let index = 1 + tile / TILES_PER_VIEWER % session_count;
            let edit = hub.peers[index].change_camera(scope, tiles[tile].replace(camera), camera);
            hub.handle_input("edits", index, &edit);
        }
        hub.run_timers();
        hub.write_output();
    }
    let (metrics, seconds) = (hub.relay.get_metrics(), MEASURED_MS.len() as f64 / 1000.0);
    assert!(output_mb > 0 || metrics.gaps.values().sum::<u64>() == 0, "{:?}", metrics.gaps);
    let get_rate = |name| (metrics.counters[name] - old_counters[name]) as f64 / seconds;
    hub.durations.insert("total", hub.durations.values().sum());
    for (phase, duration) in &hub.durations {
        print!("{phase} {:.3}, ", duration.as_secs_f64() / seconds);
    }
    println!(
        "in cores; each second {:.0} frames sent, {:.0} joins, {:.0} writes; {:.0} ns of output for each frame",
        get_rate("frames_sent"),
        get_rate("routes_announced") + get_rate("routes_unparked"),
        hub.write_count as f64 / seconds,
        hub.durations["output"].as_secs_f64() / seconds * 1e9 / get_rate("frames_sent")
    );
    if get_option("failover", 0) > 0 {
        measure_failover(&mut hub, scope, Seq((frame_count / TRACK_COUNT) as u64));
    }
}
