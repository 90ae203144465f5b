//! The CPU time of a cold join at an origin, a hub and an edge, without sockets. Each viewer of the edge keeps a
//! window of single tracks, and replaces the oldest by a random one.
//!
//! `cargo bench -p trackmesh-proto --bench cold_joins -- joins=20000 sessions=2000 tracks=50000`

use std::collections::{HashMap, VecDeque};
use std::time::{Duration, Instant};

use trackmesh_proto::limits::MAX_BATCH_BYTES;
use trackmesh_proto::wire::{Announce, Chunk, Edit, Hello, Record, RecordKind, SessionMessage, TrackMessage};
use trackmesh_proto::{
    Alias, Credential, EditId, Endpoint, Epoch, OutputStatus, PeerKind, Prefix, RelayConfig, RelayCore,
    Scope, SessionEvent, SessionId, SessionOptions, Timestamp,
};

const NAMES: [&str; 3] = ["origin", "hub", "edge"];
const WINDOW_LENGTH: usize = 5;
const ACK_INTERVAL_MS: usize = 200;
const EDIT_START_MS: usize = 3_000;
/// The parked routes have reached their full number by then.
const MEASURED_MS: std::ops::Range<usize> = 10_000..14_000;

/// A relay's index in [`NAMES`], and one of its sessions.
type SessionKey = (usize, SessionId);

fn get_option(name: &str, default: usize) -> usize {
    let value = std::env::args().find_map(|word| word.strip_prefix(name)?.strip_prefix('=')?.parse().ok());
    value.unwrap_or(default)
}

fn format_path(track: usize) -> Prefix {
    format!("/league/match-{}/cam-{}/r{}", track / 60, track / 5 % 12, track % 5).parse().unwrap()
}

#[derive(Default)]
struct Chain {
    relays: Vec<RelayCore>,
    durations: [Duration; 3],
    now: Timestamp,
    links: HashMap<SessionKey, SessionKey>,
    /// What each client has read.
    byte_counts: HashMap<SessionKey, u64>,
}

impl Chain {
    fn call_relay<T>(&mut self, index: usize, call: impl FnOnce(&mut RelayCore, Timestamp) -> T) -> T {
        let start = Instant::now();
        let result = call(&mut self.relays[index], self.now);
        self.durations[index] += start.elapsed();
        result
    }

    fn open_session(&mut self, index: usize, is_dialler: bool) -> SessionKey {
        let options = SessionOptions { credential: Credential::Trusted, is_dialler, ..Default::default() };
        (index, self.relays[index].open_session(self.now, options))
    }

    fn add_client(&mut self, index: usize, kind: PeerKind) -> SessionKey {
        let (key, mut input) = (self.open_session(index, false), Vec::new());
        SessionMessage::Hello(Hello::new(kind, "client").into()).encode(&mut input);
        self.handle_input(key, &input);
        key
    }

    fn handle_input(&mut self, (index, session): SessionKey, input: &[u8]) {
        self.call_relay(index, |relay, now| relay.handle_input(now, session, input));
    }

    /// Runs the timers of one relay, and delivers its output.
    fn run_relay(&mut self, index: usize, batch: &mut Vec<u8>) {
        self.call_relay(index, |relay, now| {
            (0..1_000).any(|_| {
                relay.poll_timeout() > now || {
                    relay.handle_timeout(now);
                    false
                }
            })
        });
        while let Some(session) = self.call_relay(index, RelayCore::poll_writable) {
            let mut status = OutputStatus::More;
            while status == OutputStatus::More {
                batch.clear();
                status = self
                    .call_relay(index, |relay, now| relay.poll_output(now, session, batch, MAX_BATCH_BYTES));
                match self.links.get(&(index, session)) {
                    Some(peer) => self.handle_input(*peer, batch),
                    None => *self.byte_counts.entry((index, session)).or_default() += batch.len() as u64,
                }
            }
        }
        while let Some(event) = self.relays[index].poll_session_event() {
            assert!(!matches!(event, SessionEvent::Closed { .. }), "{event:?}");
        }
    }
}

/// Encodes a publisher's tracks, each with one frame.
fn encode_tracks(track_count: usize) -> Vec<u8> {
    let mut input = Vec::new();
    TrackMessage::Marker { edit_id: EditId(1) }.encode(&mut input);
    for track in 0..track_count {
        let (alias, epoch) = (Alias(track as u64), Epoch(track as u64));
        TrackMessage::Announce(Announce::new(Scope::ANY, alias, format_path(track), epoch))
            .encode(&mut input);
        Chunk::new(alias, 1, &[]).encode(&mut input);
        let kind = RecordKind::GroupStart { group: 0 };
        Record { kind, has_more_fragments: false, payload: &[0; 200] }.encode(&mut input);
    }
    input
}

fn main() {
    let (join_rate, session_count) = (get_option("joins", 20_000), get_option("sessions", 2_000));
    let track_count = get_option("tracks", 50_000);
    let (mut chain, mut rng, mut buffer) = (Chain::default(), fastrand::Rng::with_seed(1), Vec::new());
    for (index, name) in NAMES.into_iter().enumerate() {
        chain.relays.push(RelayCore::new(chain.now, RelayConfig::new(name.parse().unwrap()), index as u64));
        if index > 0 {
            let (dialler, acceptor) = (chain.open_session(index, true), chain.open_session(index - 1, false));
            chain.links.extend([(dialler, acceptor), (acceptor, dialler)]);
        }
    }
    let mut clients = Vec::from_iter((0..session_count).map(|_| chain.add_client(2, PeerKind::Subscriber)));
    clients.push(chain.add_client(0, PeerKind::Publisher));
    chain.run_relay(0, &mut buffer);
    chain.handle_input(clients[session_count], &encode_tracks(track_count));
    let (mut viewers, mut old_count) = (vec![(EditId(0), VecDeque::new()); session_count], 0);
    let count_joins = |chain: &Chain| {
        let counters = chain.relays[2].get_metrics().counters;
        counters["routes_announced"] + counters["routes_unparked"]
    };
    for time_ms in 0..MEASURED_MS.end {
        chain.now = chain.now + Duration::from_millis(1);
        if time_ms == MEASURED_MS.start {
            (chain.durations, old_count) = (Default::default(), count_joins(&chain));
        }
        for key in clients.iter().skip(time_ms % ACK_INTERVAL_MS).step_by(ACK_INTERVAL_MS) {
            buffer.clear();
            let bytes_read = chain.byte_counts.get(key).copied().unwrap_or(0);
            SessionMessage::Ack { bytes_read }.encode(&mut buffer);
            chain.handle_input(*key, &buffer);
        }
        for _ in 0..if time_ms < EDIT_START_MS { 0 } else { join_rate / 1_000 } {
            let (index, track) = (rng.usize(..session_count), rng.usize(..track_count));
            let (edit_id, window) = &mut viewers[index];
            if !window.contains(&track) {
                window.push_back(track);
                let old_track = (window.len() > WINDOW_LENGTH).then(|| window.pop_front()).flatten();
                let remove = Vec::from_iter(old_track.map(format_path));
                let edit = Edit { add: vec![format_path(track)], remove, ..Edit::new(Scope::ANY) };
                *edit_id += 1;
                buffer.clear();
                TrackMessage::Edit { edit_id: *edit_id, is_last: true, edit }.encode(&mut buffer);
                chain.handle_input(clients[index], &buffer);
            }
        }
        [2, 1, 0, 1, 2].into_iter().for_each(|index| chain.run_relay(index, &mut buffer));
    }
    let join_count = count_joins(&chain) - old_count;
    for (name, duration) in NAMES.iter().zip(chain.durations) {
        print!("{name} {:.1}, ", duration.as_secs_f64() * 1e6 / join_count as f64);
    }
    println!("in µs for each of {join_count} joins");
}
