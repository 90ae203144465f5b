//! The numbers that one client names, and the messages that it repeats, do not delay another client's track.

use std::ops::Range;
use std::time::Duration;

use trackmesh_proto::wire::*;
use trackmesh_proto::*;

use crate::client_limits::send_raw;
use crate::common::*;

pub const FRAME_INTERVAL: Duration = millis(40);
/// The video takes 2 Mbit/s.
const FRAME_BYTES: usize = 10_000;
const VIDEO_PATH: &str = "/live/video";

/// Returns a link of 5 Mbit/s.
pub fn build_limited_link() -> LinkConfig {
    LinkConfig { bytes_per_second: Some(625_000), ..LinkConfig::with_delay(millis(5)) }
}

/// A video track and its subscriber.
pub struct Bystander {
    publisher: NodeId,
    track: TrackHandle,
    pub viewer: NodeId,
    written_count: u32,
    received_count: u32,
    /// The most frames that have been written and not received.
    max_missing_count: u32,
    /// Those other than frames.
    pub events: Vec<Event>,
}

impl Bystander {
    pub fn start(world: &mut World, origin: NodeId, viewer: NodeId, prefixes: &[&str]) -> Self {
        let publisher = world.add_publisher("camera", &[origin]);
        request_interest(world, viewer, prefixes);
        world.run_for(seconds(3));
        let track = world
            .update_publisher(publisher, |core, now| core.create_track(now, parse_path(VIDEO_PATH)).unwrap());
        let (written_count, received_count, max_missing_count, events) = Default::default();
        Self { publisher, track, viewer, written_count, received_count, max_missing_count, events }
    }

    /// Writes frames for `duration`, and calls `run_peers` before each.
    pub fn run_for(&mut self, world: &mut World, duration: Duration, mut run_peers: impl FnMut(&mut World)) {
        let deadline = world.now() + duration;
        while world.now() < deadline {
            run_peers(world);
            world.update_publisher(self.publisher, |core, now| {
                core.write_frame(now, self.track, self.written_count.is_multiple_of(25), &[0; FRAME_BYTES])
                    .unwrap()
            });
            self.written_count += 1;
            for (node, observation) in collect_observations(world, FRAME_INTERVAL) {
                match observation {
                    Observation::Subscriber(Event::Frame(frame)) if node == self.viewer => {
                        self.received_count += u32::from(frame.track.as_str() == VIDEO_PATH)
                    }
                    Observation::Subscriber(event) if node == self.viewer => self.events.push(event),
                    _ => {}
                }
            }
            self.max_missing_count = self.max_missing_count.max(self.written_count - self.received_count);
        }
    }

    /// A lost frame counts as delayed.
    #[track_caller]
    pub fn assert_max_delay(&self, bound: Duration) {
        assert_at_most("delay of the video", FRAME_INTERVAL * self.max_missing_count, bound);
    }
}

/// Returns an origin and an edge with a limited link, which carries the video.
fn start_chain(world: &mut World) -> ([NodeId; 2], Bystander) {
    let relays @ [origin, edge] = add_chain(world, build_limited_link());
    let viewer = world.add_subscriber("viewer", &[edge]);
    (relays, Bystander::start(world, origin, viewer, &["/live"]))
}

fn encode_fetch(path: &str, epoch: Epoch, seqs: Range<u64>) -> Vec<u8> {
    let range = FetchRange { fetch_id: FetchId(1), scope: Scope::ANY, seqs: Seq(seqs.start)..Seq(seqs.end) };
    encode_data(TrackMessage::Fetch(Fetch { path: parse_path(path), epoch, range }))
}

fn add_raw_subscriber(world: &mut World, relay: NodeId, prefix: &str) -> NodeId {
    add_raw_peer(world, relay, [encode_hello(PeerKind::Subscriber), encode_edit(1, &[], &[prefix])].concat())
}

/// Announces 5 records of `/a`, and answers the `FETCH` for them with `NOT_CACHED` for 2^40.
fn publish_oversized_cache_miss(world: &mut World, origin: NodeId, bystander: &mut Bystander) -> NodeId {
    let publisher = add_raw_peer(world, origin, encode_hello(PeerKind::Publisher));
    let announce = Announce {
        next_seq: Seq(5),
        end_seq: Seq(5),
        ..Announce::new(Scope::ANY, Alias(1), parse_path("/a"), Epoch(1))
    };
    let (seqs, reason) = (Seq(0)..Seq(1 << 40), GapReason::PublisherLost);
    let gap = GapRange { seqs, first_group: 0, last_group: 0, reason };
    for message in [
        TrackMessage::Marker { edit_id: EditId(1) },
        TrackMessage::Announce(announce),
        TrackMessage::Gap { fetch_id: Some(FetchId(1)), alias: Alias(1), gap },
    ] {
        bystander.run_for(world, seconds(1), |world| send_raw(world, publisher, &[]));
        send_raw(world, publisher, &encode_data(message));
    }
    assert_eq!(world.get_metrics(origin).counters["fetches_sent"], 1);
    publisher
}

#[test]
fn oversized_cache_miss_of_a_publisher_is_forwarded_a_bounded_number_of_times() {
    for is_leaving in [true, false] {
        let world = &mut World::new(1);
        let ([origin, edge], mut bystander) = start_chain(world);
        let subscriber = world.add_subscriber("subscriber", &[edge]);
        request_interest(world, subscriber, &["/a"]);
        let publisher = publish_oversized_cache_miss(world, origin, &mut bystander);
        bystander.run_for(world, seconds(8), |world| {
            if !is_leaving {
                send_raw(world, publisher, &[]);
            }
        });
        bystander.assert_max_delay(millis(200));
        assert_at_most("bytes for the subscriber of `/a`", world.get_written_bytes(edge, subscriber), 2_000);
    }
}

#[test]
fn fetch_past_the_end_of_a_detached_track_gets_one_answer() {
    let world = &mut World::new(1);
    let ([origin, edge], mut bystander) = start_chain(world);
    let publisher = world.add_publisher("publisher", &[origin]);
    let track = create_idle_tracks(world, publisher, "/a", 1)[0];
    world.update_publisher(publisher, |core, now| core.write_frame(now, track, true, b"frame")).unwrap();
    let subscriber = add_raw_subscriber(world, edge, "/a");
    bystander.run_for(world, seconds(2), |world| send_raw(world, subscriber, &[]));
    world.crash_node(publisher);
    bystander.run_for(world, seconds(2), |world| send_raw(world, subscriber, &[]));
    let old_byte_count = world.get_raw_peer(subscriber).input.len();
    send_raw(world, subscriber, &encode_fetch(&format_track_path("/a", 0), track.epoch(), 1..1 << 40));
    bystander.run_for(world, seconds(5), |world| send_raw(world, subscriber, &[]));
    let local_subscriber = add_raw_subscriber(world, origin, "/a");
    bystander.run_for(world, millis(200), |_| {});
    send_raw(world, local_subscriber, &encode_fetch(&format_track_path("/a", 0), track.epoch(), 1..1 << 40));
    bystander.run_for(world, FRAME_INTERVAL, |_| {});
    bystander.assert_max_delay(millis(200));
    assert_at_most("bytes at the edge", world.get_raw_peer(subscriber).input.len() - old_byte_count, 500);
    assert_at_most("bytes at the origin", world.get_raw_peer(local_subscriber).input.len(), 500);
}

/// The `GAP`s share a direction of the link with the video, and then the `FETCH`es do.
#[test]
fn fetches_of_expired_records_do_not_delay_a_viewer() {
    for is_reversed in [false, true] {
        let world = &mut World::new(1);
        let (mut relays, mut bystander) = start_chain(world);
        relays.rotate_left(is_reversed.into());
        let publisher = world.add_publisher("publisher", &relays[..1]);
        let tracks = Vec::from_iter((0..200).map(|index| {
            world.update_publisher(publisher, |core, now| {
                let path = format!("/a/{index}");
                let track = core.create_track(now, parse_path(&path)).unwrap();
                (0..1_000).for_each(|_| core.write_frame(now, track, true, b"").unwrap());
                (path, track.epoch())
            })
        }));
        bystander.run_for(world, seconds(13), |_| {});
        let subscriber = add_raw_subscriber(world, relays[1], "/a");
        bystander.run_for(world, seconds(1), |world| send_raw(world, subscriber, &[]));
        let mut seqs = (0..500).cycle();
        bystander.run_for(world, seconds(3), |world| {
            for (seq, (path, epoch)) in itertools::iproduct!(seqs.by_ref().take(6), &tracks) {
                send_raw(world, subscriber, &encode_fetch(path, *epoch, seq..seq + 1));
            }
        });
        assert!(world.get_metrics(relays[1]).counters["fetches_sent"] > 10_000);
        bystander.assert_max_delay(millis(200));
    }
}

#[test]
fn fetches_of_future_records_are_not_each_resolved_for_every_new_record() {
    let allocated_bytes = [1, limits::MAX_FETCHES_PER_TRACK].map(|fetch_count| {
        let world = &mut World::new(1);
        let ([_, edge], mut bystander) = start_chain(world);
        let subscriber = add_raw_subscriber(world, edge, VIDEO_PATH);
        bystander.run_for(world, millis(400), |_| {});
        let fetch = encode_fetch(VIDEO_PATH, bystander.track.epoch(), 1 << 40..1 << 41);
        send_raw(world, subscriber, &fetch.repeat(fetch_count));
        let write_frames = || bystander.run_for(world, seconds(4), |world| send_raw(world, subscriber, &[]));
        allocation_counter::measure(write_frames).bytes_total
    });
    assert_at_most("allocated bytes", allocated_bytes[1], allocated_bytes[0] + 200_000);
}

/// Returns a relay, and its session with a publisher.
fn open_publisher_session() -> (RelayCore, SessionId) {
    let mut relay = RelayCore::new(Timestamp::ZERO, RelayConfig::new("relay".parse().unwrap()), 1);
    let options = SessionOptions { credential: Credential::Trusted, ..SessionOptions::default() };
    let session = relay.open_session(Timestamp::ZERO, options);
    relay.handle_input(Timestamp::ZERO, session, &encode_hello(PeerKind::Publisher));
    (relay, session)
}

#[test]
fn one_call_handles_one_token() {
    let (mut relay, session) = open_publisher_session();
    let token = encode_message(Message::Session(SessionMessage::Token(Token::default())));
    relay.handle_input(Timestamp::ZERO, session, &token.repeat(100));
    let mut output = Vec::new();
    relay.poll_output(Timestamp::ZERO, session, &mut output, limits::MAX_BATCH_BYTES);
    let bytes_read = (encode_hello(PeerKind::Publisher).len() + token.len()) as u64;
    let mut output = &output[..];
    let mut messages = std::iter::from_fn(|| world::take_message(&mut output));
    assert!(messages.any(|message| message == Message::Session(SessionMessage::Ack { bytes_read })));
}
