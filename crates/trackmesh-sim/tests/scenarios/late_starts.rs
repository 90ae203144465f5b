//! Where a track starts, and when its prefix is synced, if a fault follows the request (D7, E5).

use std::time::Duration;

use trackmesh_proto::limits::MAX_BATCH_BYTES;
use trackmesh_proto::wire::*;
use trackmesh_proto::*;

use crate::common::*;
use crate::fixtures::*;
use crate::grid::*;
use crate::reception::*;

const SHORT_GROUPS: TrackPattern =
    TrackPattern { frame_interval: millis(100), group_frames: 1, ..TrackPattern::VIDEO };

/// A subscriber whose relay is scripted, for orders of messages that need a rare backlog in a mesh.
struct ScriptedSession {
    subscriber: SubscriberCore,
    session: SessionId,
    now: Timestamp,
    bytes_read: u64,
}

impl ScriptedSession {
    /// Returns a session that is synced for `/league`.
    fn start() -> Self {
        let now = Timestamp::ZERO + seconds(100);
        let mut subscriber = SubscriberCore::new(now, ClientConfig::default());
        let session = subscriber.open_session(now, SessionOptions { is_dialler: true, ..Default::default() });
        subscriber.set_interest(now, parse_prefixes(&["/league"]));
        let mut script = Self { subscriber, session, now, bytes_read: 0 };
        script.send_bytes(&encode_hello(PeerKind::Relay));
        script.send_messages([
            TrackMessage::Marker { edit_id: EditId(1) },
            TrackMessage::Synced { scope: Scope::ANY, prefix: parse_path("/league") },
        ]);
        script
    }

    fn send_bytes(&mut self, bytes: &[u8]) {
        self.subscriber.handle_input(self.now, self.session, bytes);
        while self.subscriber.poll_timeout() <= self.now {
            self.subscriber.handle_timeout(self.now);
        }
        let mut batch = Vec::new();
        self.subscriber.poll_output(self.now, self.session, &mut batch, MAX_BATCH_BYTES);
        self.bytes_read += batch.len() as u64;
    }

    /// The subscriber gets all `messages` in one read.
    fn send_messages<const N: usize>(&mut self, messages: [TrackMessage; N]) {
        self.send_bytes(&messages.map(encode_data).concat());
    }

    fn run_for(&mut self, duration: Duration) {
        for _ in 0..duration.as_millis() / 100 {
            self.now = self.now + millis(100);
            let ack = SessionMessage::Ack { bytes_read: self.bytes_read };
            self.send_bytes(&encode_message(Message::Session(ack)));
        }
    }

    /// Answers a `SEEK` that the subscriber has just sent.
    fn send_position(&mut self, group: u64) {
        let Announce { path, epoch, join: start, .. } = build_announce(0, group);
        let body = QueryBody::Position { path, epoch, start, is_retained: true, end_seq: start.seq + 1 };
        let answer = Query::new(self.now.as_micros(), Scope::ANY, body);
        self.send_bytes(&encode_message(Message::Session(answer.into())));
    }

    fn list_start_groups(&mut self) -> Vec<u64> {
        let events = std::iter::from_fn(|| self.subscriber.poll_event());
        let get_group =
            |event| if let Event::TrackStarted { group, .. } = event { Some(group) } else { None };
        events.filter_map(get_group).collect()
    }
}

fn encode_end(alias: u64, group_count: u64) -> Vec<u8> {
    encode_record(alias, RecordKind::End { group_count })
}

fn encode_record(alias: u64, kind: RecordKind) -> Vec<u8> {
    let mut record = Vec::new();
    Record { kind, has_more_fragments: false, payload: &[] }.encode(&mut record);
    encode_message(Message::Chunk(Chunk::new(Alias(alias), 1, &record)))
}

/// Announces a track that is older than the request, and whose groups have one record.
fn build_announce(alias: u64, group: u64) -> Announce {
    Announce {
        age: seconds(60),
        join: JoinPoint { seq: Seq(group), group },
        next_seq: Seq(group),
        end_seq: Seq(group + 1),
        ..Announce::new(Scope::ANY, Alias(alias), parse_path(CAMERA), Epoch(1))
    }
}

#[test]
fn track_that_is_withdrawn_before_it_starts_returns_at_the_requested_group() {
    let mut script = ScriptedSession::start();
    let withdrawal = TrackMessage::Withdraw { scope: Scope::ANY, alias: Alias(0) };
    script.send_messages([TrackMessage::Announce(build_announce(0, 60)), withdrawal]);
    script.run_for(seconds(4));
    script.send_messages([TrackMessage::Announce(build_announce(1, 64))]);
    script.send_position(60);
    assert_eq!(script.list_start_groups(), [60]);
}

#[test]
fn track_that_ended_before_it_was_listed_does_not_start_when_it_returns() {
    let mut script = ScriptedSession::start();
    let announce = |alias| TrackMessage::Announce(Announce { is_ended: true, ..build_announce(alias, 60) });
    script.run_for(millis(100));
    script.send_messages([announce(0)]);
    script.send_messages([TrackMessage::Withdraw { scope: Scope::ANY, alias: Alias(0) }]);
    script.run_for(seconds(4));
    script.send_messages([announce(1)]);
    script.send_position(59);
    assert_eq!(script.list_start_groups(), [0; 0]);
}

/// The track ended with 63 groups before the request, which its relay has yet to learn.
#[test]
fn position_that_overtakes_the_end_of_its_track_starts_no_unwritten_group() {
    let mut script = ScriptedSession::start();
    script.run_for(seconds(4));
    script.send_messages([TrackMessage::Announce(build_announce(0, 60))]);
    script.send_position(63);
    assert_eq!(script.list_start_groups(), [60]);
}

#[test]
fn stalled_successor_keeps_the_groups_that_it_begins_during_the_tail() {
    for has_tail in [true, false] {
        let mut script = ScriptedSession::start();
        let announce = |index: u64, group, state| {
            TrackMessage::Announce(Announce {
                epoch: Epoch(index),
                start_offset: index,
                state,
                ..build_announce(index, group)
            })
        };
        script.send_messages([announce(0, 60, RouteState::Live), announce(1, 5, RouteState::Stalled)]);
        script.send_messages([announce(0, 60, RouteState::Stalled)]);
        script.run_for(millis(400));
        script.send_messages([announce(0, 60, RouteState::Held), announce(1, 9, RouteState::Live)]);
        if has_tail {
            script.send_bytes(&encode_record(0, RecordKind::GroupStart { group: 60 }));
        }
        // A known record is awaited for one retention.
        script.run_for(seconds(if has_tail { 1 } else { 11 }));
        assert_eq!(script.list_start_groups(), [60, 5]);
    }
}

/// The origin of the first epoch has yet to close the silent session when the second has been delivered.
#[test]
fn epoch_of_a_dead_publisher_does_not_start_at_its_last_group_after_a_later_one() {
    run_cases((100..1_300).step_by(50).map(millis), |simulation, &duration| {
        let [origin, edge] = add_chain(&mut simulation.world, LinkConfig::default());
        let [first, second] = [("first", origin), ("second", edge)]
            .map(|(name, relay)| simulation.world.add_publisher(name, &[relay]));
        let viewer = add_viewer(simulation, edge, "/league");
        simulation.run_for(seconds(3))?;
        simulation.begin_faults();

        simulation.world.cut_link(origin, edge);
        let track = simulation.publish_track(first, CAMERA, SHORT_GROUPS);
        simulation.run_for(millis(700))?;
        simulation.world.power_off_node(first);
        simulation.run_for(millis(500))?;
        let successor = simulation.publish_track(second, CAMERA, SHORT_GROUPS);
        simulation.run_for(millis(50))?;
        simulation.world.heal_link(origin, edge);
        simulation.run_for(duration)?;
        simulation.end_track(successor);
        simulation.end_faults(3 * RETENTION)?;
        ensure!(!list_transitions(simulation, viewer, track).is_empty());
        Ok(())
    });
}

#[test]
fn epoch_that_is_skipped_in_a_break_is_delivered_when_its_path_returns() {
    run_cases(BREAKS, |simulation, kind| {
        let [origin, edge] = add_chain(&mut simulation.world, LinkConfig::default());
        let main = simulation.world.add_publisher("main", &[edge]);
        let backup = Encoder { priority: 0, ..Encoder::DEFAULT }.add_publisher(
            &mut simulation.world,
            "backup",
            origin,
        );
        let viewer = add_viewer(simulation, edge, "/league");
        let main_track = simulation.publish_track(main, CAMERA, SHORT_GROUPS);
        simulation.run_for(seconds(3))?;
        let track = simulation.publish_track(backup, CAMERA, SHORT_GROUPS);
        simulation.run_for(seconds(2))?;
        simulation.begin_faults();
        simulation.oracle.conditions.allows_loss = true;

        kind.inject(&mut simulation.world, [origin, edge]);
        simulation.run_for(seconds(13))?;
        ensure!(list_transitions(simulation, viewer, track) == ["skipped"]);
        simulation.end_track(main_track);
        simulation.run_for(seconds(2))?;
        kind.repair(&mut simulation.world, [origin, edge]);
        finish_tracks(simulation)?;
        ensure!(list_transitions(simulation, viewer, track).ends_with(&["finished".into()]));
        Ok(())
    });
}

/// The fallback applies both edits, but is closed as redundant before it is ready to send `SYNCED`.
#[test]
fn narrowed_prefix_is_synced_by_a_late_listing_of_its_ancestor() {
    run_cases([400, 500, 600].map(millis), |simulation, &heal_delay| {
        let relays @ [first, second] = add_chain(&mut simulation.world, LinkConfig::default());
        let subscriber = simulation.world.add_subscriber("subscriber", &relays);
        simulation.begin_faults();
        simulation.set_interest(subscriber, &["/league"]);
        // A relay sends `SYNCED` 1.5 s after its start.
        simulation.run_for(millis(1_400))?;

        simulation.world.cut_direction(first, subscriber);
        simulation.run_for(millis(200))?;
        simulation.set_interest(subscriber, &["/league/match-17"]);
        simulation.run_for(millis(200))?;
        simulation.world.restart_node(second);
        simulation.run_for(heal_delay)?;
        simulation.world.heal_direction(first, subscriber);
        simulation.end_faults(RECOVERY_TIME)?;
        ensure!(iter_events(simulation, subscriber).any(|event| matches!(event, Event::Synced { .. })));
        Ok(())
    });
}

#[test]
fn record_that_one_origin_lacks_is_fetched_once_another_is_reachable() {
    run_cases([true, false], |simulation, &is_ended| {
        let relays @ [first, second] = add_chain(&mut simulation.world, LinkConfig::default());
        let publisher = simulation.world.add_publisher("publisher", &relays);
        let subscriber = add_viewer(simulation, second, "/league");
        simulation.run_for(seconds(3))?;
        simulation.begin_faults();

        Break::Reset.inject(&mut simulation.world, [second, subscriber]);
        Break::Reset.inject(&mut simulation.world, relays);
        let track = simulation.publish_track(publisher, CAMERA, SHORT_GROUPS);
        simulation.run_for(seconds(2))?;
        simulation.stop_writing(publisher, is_ended);
        simulation.run_for(millis(50))?;
        simulation.world.crash_node(publisher);
        simulation.world.heal_link(second, subscriber);
        simulation.run_for(seconds(2))?;
        simulation.world.heal_link(first, second);
        simulation.end_faults(RECOVERY_TIME)?;
        Reception::new(simulation, subscriber, track)?.check_delivered(..)
    });
}

#[test]
fn backup_whose_end_record_overtakes_its_announcement_is_not_selected() {
    let mut script = ScriptedSession::start();
    let mut main = Announce { end_seq: Seq(0), ..build_announce(0, 0) };
    main.metadata.source.priority = 200;
    let backup = Announce { epoch: Epoch(2), start_offset: 1, next_seq: Seq(4), ..build_announce(1, 3) };
    script.send_messages([main.clone(), backup].map(TrackMessage::Announce));

    let stall = encode_data(TrackMessage::Announce(Announce { state: RouteState::Stalled, ..main }));
    script.send_bytes(&[stall, encode_end(1, 4)].concat());
    script.run_for(RETENTION);

    assert_eq!(script.list_start_groups(), [0]);
}

#[test]
fn only_running_epoch_of_a_path_keeps_the_groups_of_its_hold() {
    let mut script = ScriptedSession::start();
    script.send_messages([TrackMessage::Announce(Announce { epoch: Epoch(2), ..build_announce(1, 0) })]);
    script.send_bytes(&encode_end(1, 0));
    assert_eq!(script.list_start_groups(), [0]);
    script.send_messages([TrackMessage::Announce(Announce {
        state: RouteState::Held,
        ..build_announce(0, 0)
    })]);
    script.run_for(seconds(3));
    script.send_messages([TrackMessage::Announce(build_announce(0, 30))]);
    script.send_position(0);

    assert_eq!(script.list_start_groups(), [0]);
}

#[test]
fn withdrawn_epoch_yields_only_to_a_successor_that_can_start() {
    let mut script = ScriptedSession::start();
    let later = Announce { epoch: Epoch(2), start_offset: 1, ..build_announce(1, 3) };
    script.send_messages([build_announce(0, 7), later.clone()].map(TrackMessage::Announce));
    script.send_messages([TrackMessage::Withdraw { scope: Scope::ANY, alias: later.alias }]);
    script.run_for(seconds(1));

    let mut events = std::iter::from_fn(|| script.subscriber.poll_event());
    assert_eq!(events.find(|event| matches!(event, Event::TrackEnded { .. })), None);
}

#[test]
fn live_epoch_keeps_its_groups_while_an_earlier_one_is_sought() {
    let mut script = ScriptedSession::start();
    let build_later = |group| Announce { epoch: Epoch(2), start_offset: 1, ..build_announce(1, group) };
    script.send_messages(
        [
            Announce { state: RouteState::Held, ..build_announce(0, 0) },
            Announce { is_ended: true, ..build_announce(0, 1) },
            build_later(5),
        ]
        .map(TrackMessage::Announce),
    );
    script.send_messages([TrackMessage::Announce(build_later(9))]);
    script.send_position(1);

    assert_eq!(script.list_start_groups(), [5]);
}

#[test]
fn greater_epoch_waits_once_for_two_lesser_ones() {
    let mut script = ScriptedSession::start();
    let build_epoch = |index| {
        let announce = Announce {
            epoch: Epoch(index),
            start_offset: index,
            age: Duration::ZERO,
            ..build_announce(index, 0)
        };
        TrackMessage::Announce(announce)
    };
    script.send_messages([0, 1, 2].map(build_epoch));
    script.run_for(millis(600));

    let events = std::iter::from_fn(|| script.subscriber.poll_event());
    assert!(matches!(events.last(), Some(Event::TrackStarted { epoch: Epoch(2), .. })));
}

#[test]
fn gap_before_a_successor_names_the_last_delivered_group_only_if_it_is_incomplete() {
    for (group_length, expected) in [(2_u64, 1..=2), (3, 0..=2)] {
        let mut script = ScriptedSession::start();
        let mut records = Vec::new();
        for kind in [RecordKind::GroupStart { group: 0 }, RecordKind::Continuation] {
            Record { kind, has_more_fragments: false, payload: b"x" }.encode(&mut records);
        }
        script.send_messages([TrackMessage::Announce(Announce::new(
            Scope::ANY,
            Alias(0),
            parse_path(CAMERA),
            Epoch(1),
        ))]);
        script.send_bytes(&encode_message(Message::Chunk(Chunk::new(Alias(0), 2, &records))));

        let mut successor = Announce::new(Scope::ANY, Alias(1), parse_path(CAMERA), Epoch(2));
        let end = JoinPoint { seq: Seq(3 * group_length), group: 3 };
        successor.start_offset = 1;
        successor.metadata.predecessor = Some(Predecessor { epoch: Epoch(1), end });
        successor.metadata.predecessor_runs =
            [GroupRun { first: JoinPoint::default(), stride: group_length, count: 3 }].into();
        script.send_messages([
            TrackMessage::Announce(successor),
            TrackMessage::Withdraw { scope: Scope::ANY, alias: Alias(0) },
        ]);
        script.run_for(seconds(25));

        let gaps = std::iter::from_fn(|| script.subscriber.poll_event()).filter_map(|event| match event {
            Event::Gap(gap) => Some(gap.first_group..=gap.last_group),
            _ => None,
        });
        assert_eq!(Vec::from_iter(gaps), [expected]);
    }
}

/// The request is held in a break, in which the publisher crashes. No group begins after the request.
#[test]
fn track_of_a_crashed_publisher_starts_late_only_if_it_has_a_frame_from_after_the_request() {
    let cases = iproduct!([Hop::Origin, Hop::Subscriber], [1, 5].map(seconds), [true, false]);
    run_cases(cases, |simulation, &(hop, age, has_later_frames)| {
        let chain = Chain::start(simulation, Encoder::DEFAULT, &["/other"])?;
        simulation.oracle.conditions.allows_loss = true;
        let pattern = TrackPattern { frame_interval: millis(100), group_frames: 45, ..TrackPattern::VIDEO };
        let track = simulation.publish_track(chain.publisher, CAMERA, pattern);
        simulation.run_for(age)?;
        if !has_later_frames {
            simulation.world.crash_node(chain.publisher);
            simulation.run_for(seconds(1))?;
        }
        Break::Silent.inject(&mut simulation.world, chain.get_ends(hop));
        simulation.set_interest(chain.subscriber, &["/league"]);
        simulation.run_for(seconds(2))?;
        simulation.world.crash_node(chain.publisher);
        simulation.run_for(seconds(2))?;
        Break::Silent.repair(&mut simulation.world, chain.get_ends(hop));
        simulation.run_for(seconds(30))?;
        let transitions = list_transitions(simulation, chain.subscriber, track);
        ensure!(transitions.is_empty() != has_later_frames, "`transitions` is {transitions:?}");
        let frame_count = count_frames(simulation, chain.subscriber);
        ensure!((frame_count >= 24) == has_later_frames, "`frame_count` is {frame_count}");
        Ok(())
    });
}
