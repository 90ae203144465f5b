//! What a worker does by itself, and what it leaves to the core of its relay.

use std::ops::Range;
use std::time::Duration;

use trackmesh_proto::limits::MAX_BATCH_BYTES;
use trackmesh_proto::wire::{
    Announce, Chunk, Edit, Hello, Message, Record, RecordKind, SessionMessage, TrackMessage,
};
use trackmesh_proto::{
    Alias, Credential, EditId, Endpoint, Epoch, OutputStatus, PeerKind, RelayConfig, RelayCore, RelayWorker,
    Scope, Seq, SessionId, SessionOptions, Timestamp,
};

const TRACK_COUNT: u64 = 2;
const CACHE_BYTES: usize = 256 * 1024;
const FRAME_BYTES: usize = 4 * 1024;

/// A relay whose one worker has every session. Its publisher has sent the first record of each track.
struct TestRelay {
    core: RelayCore,
    worker: RelayWorker,
    now: Timestamp,
    publisher: SessionId,
}

/// The messages of a session's output that the tests examine.
#[derive(Debug, Default, PartialEq)]
struct Output {
    record_count: u64,
    synced_count: usize,
    acknowledged_bytes: Option<u64>,
}

impl TestRelay {
    fn start() -> Self {
        let mut config = RelayConfig::new("relay".parse().unwrap());
        config.limits.cache_bytes = CACHE_BYTES;
        let mut core = RelayCore::new(Timestamp::ZERO, config, 1);
        let mut worker = core.add_worker(Timestamp::ZERO);
        core.detach_worker(&mut worker);
        let mut relay =
            Self { core, worker, now: Timestamp::ZERO + Duration::from_secs(60), publisher: SessionId(0) };
        relay.publisher = relay.open_session(PeerKind::Publisher);
        let mut input = Vec::new();
        TrackMessage::Marker { edit_id: EditId(1) }.encode(&mut input);
        for index in 0..TRACK_COUNT {
            input.extend(encode_announce(index, 0..0));
            input.extend(encode_group(index, 0));
        }
        relay.handle_input(relay.publisher, &input);
        relay.run_section(|_, _| {});
        relay
    }

    fn run_section<T>(&mut self, update: impl FnOnce(&mut RelayCore, Timestamp) -> T) -> T {
        self.core.attach_worker(&mut self.worker);
        self.core.handle_worker_requests(self.now);
        let result = update(&mut self.core, self.now);
        while self.core.poll_timeout() <= self.now {
            self.core.handle_timeout(self.now);
        }
        self.core.detach_worker(&mut self.worker);
        result
    }

    fn open_session(&mut self, kind: PeerKind) -> SessionId {
        let (worker, mut input) = (self.worker.get_id(), Vec::new());
        SessionMessage::Hello(Hello::new(kind, "client").into()).encode(&mut input);
        let session = self.run_section(|core, now| {
            let session = core
                .open_session(now, SessionOptions { credential: Credential::Trusted, ..Default::default() });
            assert!(core.try_move_session(now, session, Some(worker)));
            core.handle_input(now, session, &input);
            session
        });
        self.read_output(session);
        session
    }

    /// Returns an admitted subscriber of `prefix`, which has been sent all output.
    fn add_subscriber(&mut self, prefix: &str) -> SessionId {
        let session = self.open_session(PeerKind::Subscriber);
        self.handle_input(session, &encode_edit(1, &[], &[prefix]));
        for _ in 0..2 {
            self.read_output(session);
            self.run_section(|_, _| {});
        }
        self.read_output(session);
        session
    }

    fn handle_input(&mut self, session: SessionId, input: &[u8]) {
        self.worker.run(self.now, &self.core, |turn| turn.handle_input(self.now, session, input));
    }

    fn read_output(&mut self, session: SessionId) -> Output {
        let (mut bytes, mut output) = (Vec::new(), Output::default());
        self.worker.run(self.now, &self.core, |turn| {
            while turn.poll_output(self.now, session, &mut bytes, MAX_BATCH_BYTES) == OutputStatus::More {}
        });
        let mut remainder = &bytes[..];
        while let Some((message, length)) = Message::decode(remainder).unwrap() {
            match message {
                Message::Chunk(chunk) => output.record_count += u64::from(chunk.record_count),
                Message::Track(TrackMessage::Synced { .. }) => output.synced_count += 1,
                Message::Session(SessionMessage::Ack { bytes_read }) => {
                    output.acknowledged_bytes = Some(bytes_read)
                }
                _ => {}
            }
            remainder = &remainder[length..];
        }
        output
    }

    /// Returns the `bytes_read` with which the worker answers a `PING` that is followed by `input`.
    fn request_ack(&mut self, session: SessionId, input: &[u8]) -> Option<u64> {
        let mut bytes = Vec::new();
        SessionMessage::Ping.encode(&mut bytes);
        self.handle_input(session, &[&bytes, input].concat());
        self.read_output(session).acknowledged_bytes
    }

    /// Returns the number of frames that the worker has appended since the last section, and then runs one.
    fn count_appended_frames(&mut self) -> u64 {
        self.core.attach_worker(&mut self.worker);
        let old_count = self.core.get_metrics().counters["frames_received"];
        self.core.detach_worker(&mut self.worker);
        self.run_section(|core, _| core.get_metrics().counters["frames_received"]) - old_count
    }
}

fn encode_announce(index: u64, unsent_seqs: Range<u64>) -> Vec<u8> {
    let (path, mut input) = (format!("/track-{index}").parse().unwrap(), Vec::new());
    let announce = Announce::new(Scope::ANY, Alias(index), path, Epoch(index));
    TrackMessage::Announce(Announce {
        next_seq: Seq(unsent_seqs.start),
        end_seq: Seq(unsent_seqs.end),
        ..announce
    })
    .encode(&mut input);
    input
}

/// Returns a group of one frame.
fn encode_group(track_index: u64, group: u64) -> Vec<u8> {
    let mut input = Vec::new();
    Chunk::new(Alias(track_index), 1, &[]).encode(&mut input);
    Record { kind: RecordKind::GroupStart { group }, has_more_fragments: false, payload: &[0; FRAME_BYTES] }
        .encode(&mut input);
    input
}

fn encode_edit(edit_id: u64, remove: &[&str], add: &[&str]) -> Vec<u8> {
    let [remove, add] =
        [remove, add].map(|prefixes| prefixes.iter().map(|text| text.parse().unwrap()).collect());
    let (edit, mut input) = (Edit { remove, add, ..Edit::new(Scope::ANY) }, Vec::new());
    TrackMessage::Edit { edit_id: EditId(edit_id), is_last: true, edit }.encode(&mut input);
    input
}

#[test]
fn edit_between_prefixes_of_other_sessions_needs_no_section() {
    let mut relay = TestRelay::start();
    let [first, second, _] = ["/track-0", "/track-0", "/track-1"].map(|prefix| relay.add_subscriber(prefix));

    relay.handle_input(first, &encode_edit(2, &["/track-0"], &["/track-1"]));
    assert_eq!(
        relay.read_output(first),
        Output { record_count: 1, synced_count: 1, acknowledged_bytes: None }
    );
    assert!(!relay.worker.needs_core());

    relay.handle_input(second, &encode_edit(2, &["/track-0"], &[]));
    assert!(relay.worker.needs_core(), "the last session with a prefix changes the demand");
}

#[test]
fn chunk_overtakes_only_the_deferred_messages_of_other_tracks() {
    let mut relay = TestRelay::start();
    let subscriber = relay.add_subscriber("/");
    let mut clock = Vec::new();
    SessionMessage::Clock { time_ms: 0, delay: 0 }.encode(&mut clock);

    relay.handle_input(
        relay.publisher,
        &[encode_announce(0, 1..2), clock, encode_group(0, 1), encode_group(1, 1)].concat(),
    );

    assert_eq!(relay.read_output(subscriber).record_count, 0, "a record is sent only after its commit");
    assert_eq!(relay.count_appended_frames(), 1);
    assert_eq!(relay.read_output(subscriber).record_count, 2);
}

#[test]
fn ack_covers_a_deferred_message_only_once_the_core_has_handled_it() {
    let mut relay = TestRelay::start();
    let start = relay.request_ack(relay.publisher, &[]).unwrap();
    let ping_bytes = relay.request_ack(relay.publisher, &[]).unwrap() - start;
    let mut input = [encode_announce(0, 1..2), encode_group(1, 1), encode_group(1, 2)].concat();
    input.pop();

    assert!(relay.request_ack(relay.publisher, &input).unwrap() <= start + 2 * ping_bytes);
    relay.run_section(|_, _| {});

    let expected_bytes = start + 2 * ping_bytes + input.len() as u64;
    assert_eq!(relay.read_output(relay.publisher).acknowledged_bytes, Some(expected_bytes));
}

#[test]
fn chunk_that_a_worker_has_appended_is_not_fetched() {
    let mut relay = TestRelay::start();
    let subscriber = relay.add_subscriber("/");
    relay.handle_input(relay.publisher, &encode_announce(0, 1..2));
    relay.run_section(|_, _| {});

    relay.read_output(subscriber);
    relay.handle_input(relay.publisher, &encode_group(0, 1));
    relay.run_section(|_, _| {});
    relay.read_output(relay.publisher);

    assert_eq!(relay.read_output(subscriber).record_count, 1);
    assert_eq!(relay.run_section(|core, _| core.get_metrics().counters["fetches_sent"]), 0);
}

#[test]
fn eviction_spares_the_records_that_a_worker_has_yet_to_see() {
    let mut relay = TestRelay::start();
    let subscriber = relay.add_subscriber("/track-0");
    for (track_index, group_count) in [(0, 8), (1, (CACHE_BYTES / FRAME_BYTES) as u64)] {
        let input = Vec::from_iter((1..=group_count).flat_map(|group| encode_group(track_index, group)));
        relay.handle_input(relay.publisher, &input);
        relay.now = relay.now + Duration::from_millis(1);
    }

    assert!(relay.run_section(|core, _| core.get_metrics().counters["cache_bytes_evicted"]) > 0);

    assert_eq!(relay.read_output(subscriber).record_count, 8);
}

#[test]
fn worker_takes_no_more_edits_while_the_core_is_behind() {
    let mut relay = TestRelay::start();
    let subscriber = relay.add_subscriber("/track-0");
    let is_core_behind =
        |relay: &mut TestRelay| relay.worker.run(relay.now, &relay.core, |turn| turn.is_core_behind());

    for index in 0..100 {
        assert!(index > 10 || !is_core_behind(&mut relay));
        relay.handle_input(subscriber, &encode_edit(2 + index, &[], &[&format!("/cold-{index}")]));
    }

    assert!(is_core_behind(&mut relay));
    relay.run_section(|_, _| {});
    assert!(!is_core_behind(&mut relay));
}

#[test]
fn core_decodes_waiting_input_without_its_timers() {
    let mut relay = TestRelay::start();
    relay.handle_input(relay.publisher, &encode_announce(TRACK_COUNT, 0..0));

    let track_count = relay.run_section(|core, now| {
        assert!(!core.decode_waiting_input(now));
        core.get_metrics().gauges["inbound_routes"]
    });

    assert_eq!(track_count, TRACK_COUNT + 1);
}

#[test]
fn large_session_moves_in_slices_and_keeps_the_edits_between_them() {
    const PREFIX_COUNT: u64 = 10_000;
    let mut relay = TestRelay::start();
    let subscriber = relay.add_subscriber("/track-0");
    let run_timers = |relay: &mut TestRelay| {
        let now = relay.now;
        while relay.worker.poll_timeout() <= now {
            relay.worker.run(now, &relay.core, |turn| turn.handle_timeout(now));
        }
    };
    for index in 0..PREFIX_COUNT {
        relay.handle_input(subscriber, &encode_edit(2 + index, &[], &[&format!("/unused-{index}")]));
        relay.run_section(|_, _| {});
        relay.read_output(subscriber);
    }

    // The first call lists the session's cursor, and the prefixes that precede `/unused-`.
    assert!(!relay.run_section(|core, now| core.try_move_session(now, subscriber, None)));
    relay.handle_input(subscriber, &encode_edit(2 + PREFIX_COUNT, &["/track-0"], &["/track-1"]));
    assert_eq!(relay.read_output(subscriber).record_count, 1);
    let finish_move = |relay: &mut TestRelay, target| {
        let mut call_count = 1;
        while !relay.run_section(|core, now| core.try_move_session(now, subscriber, target)) {
            run_timers(relay);
            call_count += 1;
        }
        assert!((3..10).contains(&call_count), "the move to {target:?} took {call_count} calls");
        run_timers(relay);
    };
    finish_move(&mut relay, None);
    relay.handle_input(relay.publisher, &encode_group(1, 1));
    let mut bytes = Vec::new();
    relay.run_section(|core, now| core.poll_output(now, subscriber, &mut bytes, MAX_BATCH_BYTES));
    assert_eq!(bytes.len() / FRAME_BYTES, 1, "the core has the cursor that the edit has added");
    let worker = relay.worker.get_id();
    finish_move(&mut relay, Some(worker));

    let input = [encode_group(0, 1), encode_group(0, 2), encode_group(1, 2)];
    relay.handle_input(relay.publisher, &input.concat());
    relay.run_section(|_, _| {});
    assert_eq!(relay.read_output(subscriber).record_count, 1);
}

#[test]
fn core_continues_its_work_without_its_other_timers() {
    let mut relay = TestRelay::start();
    relay.handle_input(relay.publisher, &encode_announce(TRACK_COUNT, 0..0));
    relay.now = relay.now + Duration::from_secs(1);

    relay.run_section(|core, now| {
        while core.continue_work(now) {}
        assert_eq!(core.get_metrics().gauges["inbound_routes"], TRACK_COUNT + 1);
        assert!(core.poll_timeout() <= now, "the sweep and the stall detector are due");
    });
}

#[test]
fn origin_with_many_links_and_records_does_not_merely_route() {
    let add_links = |core: &mut RelayCore, now| {
        for index in 1..=9 {
            let hello = Hello {
                origin: Some(trackmesh_proto::OriginId(index)),
                ..Hello::new(PeerKind::Relay, &format!("neighbour-{index}"))
            };
            let mut input = Vec::new();
            SessionMessage::Hello(hello.into()).encode(&mut input);
            let options = SessionOptions { credential: Credential::Trusted, ..Default::default() };
            let session = core.open_session(now, options);
            core.handle_input(now, session, &input);
        }
        core.is_routing_only()
    };
    let mut empty_relay = RelayCore::new(Timestamp::ZERO, RelayConfig::new("relay".parse().unwrap()), 1);
    assert!(add_links(&mut empty_relay, Timestamp::ZERO));
    assert!(!TestRelay::start().run_section(add_links));
}
