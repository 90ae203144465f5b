//! Fields that relays must handle for other implementations, and peers with other timers.

use trackmesh_proto::wire::*;
use trackmesh_proto::*;

use crate::common::*;

const TRACK: &str = "/league/match-17/cam-4";

/// A chain of three relays, with a raw peer at each end.
struct Chain {
    world: World,
    relays: [NodeId; 3],
    upstream: NodeId,
    subscriber: NodeId,
}

impl Chain {
    /// Returns a chain whose upstream peer is a publisher, and whose subscriber requests every track.
    fn with_track(announce: Announce) -> Self {
        let mut chain = Self::new(PeerKind::Publisher);
        chain.send_bytes(chain.subscriber, encode_edit(1, &[], &["/"]));
        for message in [TrackMessage::Marker { edit_id: EditId(1) }, TrackMessage::Announce(announce)] {
            chain.send_bytes(chain.upstream, encode_data(message));
        }
        chain
    }

    /// Returns a chain whose upstream peer is an origin that claims `/league`.
    fn with_origin() -> Self {
        const HOPS: &[u8] = b"\0\x02\x01\0";
        const PATH: &[u8] = b"\x01\x0c\x01\0\0\0\0\0\0\0\x01\0\0\x01";
        const CLAIMS: &[u8] = b"\x04\x18\x01\0\0\0\0\0\0\0\x03raw\0\0\x01\x08\x07/league";
        let mut chain = Self::new(PeerKind::Relay);
        let message = SessionMessage::Routing(&[HOPS, PATH, CLAIMS].concat());
        chain.send_bytes(chain.upstream, encode_message(Message::Session(message)));
        chain
    }

    fn new(upstream_kind: PeerKind) -> Self {
        let mut world = World::new(1);
        let relays = add_chain(&mut world, LinkConfig::default());
        world.run_for(seconds(2));
        let upstream = add_raw_peer(&mut world, relays[0], encode_hello(upstream_kind));
        let subscriber = add_raw_peer(&mut world, relays[2], encode_hello(PeerKind::Subscriber));
        world.run_for(millis(10));
        Self { world, relays, upstream, subscriber }
    }

    fn send_bytes(&mut self, peer: NodeId, bytes: Vec<u8>) {
        self.world.update_raw_peer(peer, |peer, _| peer.output.extend(bytes));
        self.world.run_for(millis(50));
    }

    fn iter_messages(&self, peer: NodeId) -> impl Iterator<Item = Message<'_>> {
        let mut input = &self.world.get_raw_peer(peer).input[..];
        std::iter::from_fn(move || world::take_message(&mut input))
    }

    /// Lists the prefixes that the upstream peer has been asked for, with the parameters of their edits.
    fn list_additions(&self) -> Vec<(Prefix, Parameters)> {
        let additions = self.iter_messages(self.upstream).flat_map(|message| match message {
            Message::Track(TrackMessage::Edit { edit: Edit { add, parameters, .. }, .. }) => {
                add.into_iter().map(|prefix| (prefix, parameters.clone())).collect()
            }
            _ => Vec::new(),
        });
        let mut additions = Vec::from_iter(additions);
        additions.sort_by(|left, right| left.0.cmp(&right.0));
        additions
    }
}

fn build_announce() -> Announce {
    Announce::new(Scope::ANY, Alias(0), parse_path(TRACK), Epoch(1))
}

/// Encodes a chunk whose one record starts `group`.
fn encode_group(group: u64, first_seq: Option<Seq>, queue_delay: u8) -> Vec<u8> {
    let mut bytes = Vec::new();
    Record { kind: RecordKind::GroupStart { group }, has_more_fragments: false, payload: b"frame" }
        .encode(&mut bytes);
    encode_message(Message::Chunk(Chunk { first_seq, queue_delay, ..Chunk::new(Alias(0), 1, &bytes) }))
}

fn encode_addition(edit_id: u64, (prefix, parameters): (Prefix, Parameters)) -> Vec<u8> {
    let edit = Edit { add: vec![prefix], parameters, ..Edit::new(Scope::ANY) };
    encode_data(TrackMessage::Edit { edit_id: EditId(edit_id), is_last: true, edit })
}

fn build_additions() -> [(Prefix, Parameters); 3] {
    [
        (parse_path("/league/a"), Parameters::new(200, b"a")),
        (parse_path("/league/b"), Parameters::default()),
        (parse_path("/league/c"), Parameters::new(201, &[7; 253])),
    ]
}

#[test]
fn relays_pass_on_the_unknown_parameters_of_each_edit() {
    let mut chain = Chain::with_origin();
    for (edit_id, addition) in (1..).zip(build_additions()) {
        chain.send_bytes(chain.subscriber, encode_addition(edit_id, addition));
    }
    assert_eq!(chain.list_additions(), build_additions());
}

#[test]
fn simultaneous_edits_keep_their_own_parameters() {
    let mut chain = Chain::with_origin();
    let edits =
        (1..).zip(build_additions()).flat_map(|(edit_id, addition)| encode_addition(edit_id, addition));
    chain.send_bytes(chain.subscriber, edits.collect());
    assert_eq!(chain.list_additions(), build_additions());
}

#[test]
fn edit_parameters_outlast_another_client_of_the_prefix_and_a_reconnection() {
    let (mut chain, [addition, ..]) = (Chain::with_origin(), build_additions());
    chain.send_bytes(chain.subscriber, encode_addition(1, addition.clone()));
    let visitor = add_raw_peer(&mut chain.world, chain.relays[2], encode_hello(PeerKind::Subscriber));
    chain.send_bytes(
        visitor,
        [encode_edit(1, &[], &["/league/a"]), encode_edit(2, &["/league/a"], &[])].concat(),
    );
    chain.world.reset_connections(chain.relays[2], chain.relays[1]);
    chain.world.run_for(millis(300));
    assert_eq!(chain.list_additions(), [addition.clone(), addition]);
}

#[test]
fn relays_pass_on_the_metadata_of_a_track_with_its_unknown_parameters() {
    let metadata = TrackMetadata {
        predecessor_runs: Box::default(),
        source: Source { priority: 7, start_time: 8, id: 9 },
        priority: 3,
        predecessor: Some(Predecessor { epoch: Epoch(2), end: JoinPoint { seq: Seq(50), group: 2 } }),
        is_continuous: true,
        first_allowed: Default::default(),
        parameters: Parameters::new(200, &[7; 253]),
    };
    let chain =
        Chain::with_track(Announce { start_offset: 5, metadata: metadata.clone(), ..build_announce() });
    let received = chain.iter_messages(chain.subscriber).filter_map(|message| match message {
        Message::Track(TrackMessage::Announce(announce)) => Some((announce.start_offset, announce.metadata)),
        _ => None,
    });
    assert_eq!(Vec::from_iter(received), [(5, metadata)]);
}

#[test]
fn first_seq_moves_the_live_stream_forward_and_never_back() {
    let mut chain = Chain::with_track(build_announce());
    for (group, first_seq, expected_seq) in [(0, Some(0), 0), (1, Some(5), 5), (2, None, 6)] {
        chain.send_bytes(chain.upstream, encode_group(group, first_seq.map(Seq), 0));
        let track = get_track(&mut chain.world, chain.relays[0]);
        assert_eq!((track.join_seq, track.head_seq), (expected_seq, expected_seq + 1));
    }
    let fetches = chain.iter_messages(chain.upstream).filter_map(|message| match message {
        Message::Track(TrackMessage::Fetch(fetch)) => Some(fetch.range.seqs),
        _ => None,
    });
    assert_eq!(Vec::from_iter(fetches), [Seq(1)..Seq(5)]);

    chain.send_bytes(chain.upstream, encode_group(3, Some(Seq(6)), 0));
    assert_eq!(chain.world.get_metrics(chain.relays[0]).closes["protocol_violation"], 1);
}

fn get_track(world: &mut World, relay: NodeId) -> status::TrackStatus {
    world.update_relay(relay, |core, now| core.list_tracks(now, &Prefix::root(), 1).remove(0))
}

#[test]
fn idle_relays_pass_on_the_queue_delay_unchanged() {
    let (mut chain, expected) = (Chain::with_origin(), [3, 255, 0]);
    chain.send_bytes(chain.subscriber, encode_edit(1, &[], &["/"]));
    let announce = Announce { scope: OriginId(1).into(), ..build_announce() };
    for message in [TrackMessage::Marker { edit_id: EditId(1) }, TrackMessage::Announce(announce)] {
        chain.send_bytes(chain.upstream, encode_data(message));
    }
    for (group, queue_delay) in (0..).zip(expected) {
        // Without a heartbeat, the peer's silence would count as a delay of its link.
        let bytes_read = chain.world.get_raw_peer(chain.upstream).input.len() as u64;
        let ack = encode_message(Message::Session(SessionMessage::Ack { bytes_read }));
        chain.send_bytes(chain.upstream, [ack, encode_group(group, None, queue_delay)].concat());
    }
    let delays = chain.iter_messages(chain.subscriber).filter_map(|message| match message {
        Message::Chunk(chunk) => Some(chunk.queue_delay),
        _ => None,
    });
    assert_eq!(Vec::from_iter(delays), expected);
}

#[test]
fn queue_delay_accumulates_over_congested_links() -> CheckResult {
    let mut simulation = Simulation::new(1);
    let world = &mut simulation.world;
    let relays: [NodeId; 4] = add_chain(world, LinkConfig { send_buffer_bytes: 1, ..LinkConfig::default() });
    for (hop, rate) in [(0, 300_000), (1, 200_000)] {
        world.update_link(relays[hop], relays[hop + 1], |link| link.bytes_per_second = Some(rate));
    }
    let (publisher, subscriber) =
        (world.add_publisher("publisher", &relays[..1]), world.add_subscriber("subscriber", &relays[3..]));
    simulation.set_interest(subscriber, &["/"]);
    simulation.run_for(seconds(2))?;
    simulation.begin_faults();
    simulation.publish_track(publisher, TRACK, TrackPattern::with_frame_bytes(16_000));
    simulation.run_for(seconds(8))?;

    // The source writes 400 kB/s, so the links lag by a quarter and by a further third of the time.
    for (relay, expected_ms) in relays.into_iter().zip([0, 2_000, 4_667, 4_667]) {
        let delay_ms = get_track(&mut simulation.world, relay).queue_delay_ms;
        assert_at_most(&format!("error of {delay_ms} ms"), delay_ms.abs_diff(expected_ms), expected_ms / 10);
    }
    Ok(())
}

#[test]
fn seek_finds_a_group_by_number_or_age_with_and_without_its_publisher() {
    for has_publisher in [true, false] {
        let mut world = World::new(1);
        let relays = add_chain(&mut world, LinkConfig::default());
        let upstream = world.add_publisher("publisher", &relays[..1]);
        let (track, path) = (
            create_idle_tracks(&mut world, upstream, "/league", 2)[0],
            parse_path(&format_track_path("/league", 0)),
        );
        for index in 0..200 {
            world.run_for(millis(100));
            world
                .update_publisher(upstream, |core, now| {
                    core.write_frame(now, track, index % 10 == 0, b"frame")
                })
                .unwrap();
        }
        if !has_publisher {
            world.crash_node(upstream);
        }
        let output = [encode_hello(PeerKind::Subscriber), encode_edit(1, &[], &["/"])].concat();
        let subscriber = add_raw_peer(&mut world, relays[2], output);
        world.run_for(millis(50));
        let mut chain = Chain { world, relays, upstream, subscriber };
        let mut seek_group = |target| {
            let body = QueryBody::Seek { path: path.clone(), epoch: track.epoch(), target };
            let query_id = chain.world.now().as_micros();
            let query = Query::new(query_id, Scope::ANY, body);
            chain.send_bytes(subscriber, encode_message(Message::Session(query.into())));
            let answer = chain.iter_messages(subscriber).find_map(|message| match message {
                Message::Session(SessionMessage::Query(query)) if query.query_id == query_id => {
                    Some(query.body).filter(|body| !matches!(body, QueryBody::History { .. }))
                }
                _ => None,
            });
            let Some(QueryBody::Position { start, is_retained, .. }) = answer else {
                panic!("{target:?} has the answer {answer:?}")
            };
            assert_eq!(start.seq, Seq(10 * start.group));
            (start.group, is_retained)
        };

        assert_eq!(seek_group(SeekTarget::Age(millis(2_500))), (17, true));
        assert_eq!([12, 19].map(|group| seek_group(SeekTarget::Group(group))), [(12, true), (19, true)]);
        for target in [SeekTarget::Group(0), SeekTarget::Group(20), SeekTarget::Age(seconds(19))] {
            assert!(matches!(seek_group(target), (5..=10, false)), "{target:?}");
        }
    }
}

/// Returns a publisher, two relays and a subscriber. The timers of each are the defaults times its percentage.
fn add_nodes_with_scaled_timers(world: &mut World, percentages: [u32; 4]) -> [NodeId; 4] {
    let nodes = [0, 1, 2, 3].map(|index| {
        let (name, mut timers) = (format!("node-{index}"), Timers::default());
        for duration in
            [&mut timers.heartbeat_interval, &mut timers.unusable_timeout, &mut timers.close_timeout]
        {
            *duration = *duration * percentages[index] / 100;
        }
        world.add_node(match index {
            0 => NodeConfig::Publisher(ClientConfig { name, timers, ..ClientConfig::default() }),
            3 => NodeConfig::Subscriber(ClientConfig { name, timers, ..ClientConfig::default() }),
            _ => NodeConfig::Relay(RelayConfig { timers, ..RelayConfig::new(name.parse().unwrap()) }),
        })
    });
    for (dialler, listener) in [(0, 1), (2, 1), (3, 2)] {
        world.add_link(nodes[dialler], nodes[listener], LinkConfig::with_delay(millis(10)));
    }
    nodes
}

#[test]
fn peers_with_different_heartbeat_intervals_stay_usable_and_detect_silence() -> CheckResult {
    // The close timeout of the origin, plus three times the excess of the edge's interval.
    let cases = [
        ([100, 1_000, 100, 1_000], seconds(20)),
        ([1_000, 100, 1_000, 100], millis(8_750)),
        ([100, 20, 100, 20], seconds(1)),
    ];
    for (percentages, close_timeout) in cases {
        let mut simulation = Simulation::new(1);
        let nodes @ [publisher, origin, edge, subscriber] =
            add_nodes_with_scaled_timers(&mut simulation.world, percentages);
        simulation.set_interest(subscriber, &["/"]);
        simulation.run_for(seconds(30))?;
        let track = simulation.publish_track(publisher, TRACK, TrackPattern::VIDEO);
        simulation.run_for(seconds(30))?;
        assert_eq!(
            nodes.map(|node| simulation.world.get_metrics(node).counters["sessions_unusable"]),
            [0; 4]
        );
        assert_at_most("frame delay", get_max_delay(&simulation, subscriber, track), millis(100));

        simulation.world.cut_link(origin, edge);
        simulation.world.run_for(close_timeout + millis(10));
        assert_eq!(simulation.world.get_metrics(origin).closes["receive_timeout"], 1, "{percentages:?}");
    }
    Ok(())
}
