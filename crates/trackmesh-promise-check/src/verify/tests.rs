//! Histories with one planted defect each, and correct ones that come close to a defect.

use std::ops::Range;

use serde_json::json;

use super::{Rule, judge_history};
use crate::history::{Event, Exit, History, InterestEntry, Route, Sample, Session, Track};
use crate::payload::FrameId;
use crate::plan::{Direction, Edit, Fault, Format, Node, Plan, Seconds, list_ticks};

const PATH: &str = "/league/camera";
/// Group `n` is published from `n` to `n + 1` seconds.
const FORMAT: Format = Format { frame_rate: 2.0, group_frames: 2, frame_bytes: 1000 };
const END_TIME: Seconds = 30.0;
const DELAY: Seconds = 0.01;

struct Fixture {
    plan: Plan,
    history: History,
}

/// A publisher on relay 0 and a subscriber on relay 1, which link 0 joins.
fn create_plan() -> Plan {
    let mut plan = Plan { relay_count: 3, ..Plan::default() };
    plan.add_link(Node::Relay(1), 0);
    let publisher = plan.add_publisher(&[0]);
    plan.add_publication(publisher, PATH, 0.0..END_TIME, FORMAT);
    plan.add_subscriber(&[1], &["/league"]);
    plan
}

fn cut_link(plan: &mut Plan, period: Range<Seconds>) {
    plan.add_outage(period, Fault::Cut { link: 0, direction: Direction::ToDialler });
}

impl Fixture {
    /// Modifies the default plan, and creates a history in which every frame arrives at once.
    fn new(modify_plan: impl FnOnce(&mut Plan)) -> Self {
        let mut plan = create_plan();
        modify_plan(&mut plan);
        let mut history = History { faults: plan.faults.clone(), end_time: END_TIME, ..History::new(&plan) };
        let mut frame_events = Vec::new();
        for (publication, record) in history.publications.iter_mut().enumerate() {
            record.frame_times = plan.publications[publication].list_frame_times().collect();
            record.end_time = Some(plan.publications[publication].period.end);
            frame_events.extend(record.frame_times.iter().enumerate().map(|(index, time)| {
                (time + DELAY, create_frame_event(&plan, FrameId { publication, index }))
            }));
        }
        for (subscriber, record) in plan.subscribers.iter().zip(&mut history.subscribers) {
            for (time, edit) in &subscriber.edits {
                record.edit_times.push(*time);
                if let Edit::Interest { prefixes } = edit {
                    record
                        .events
                        .push((*time, Event::EditApplied { prefixes: prefixes.iter().cloned().collect() }));
                }
            }
            record.events.extend_from_slice(&frame_events);
        }
        Self { plan, history }
    }

    fn remove_frames(&mut self, subscriber: usize, publication: usize, period: Range<Seconds>) {
        self.history.subscribers[subscriber].events.retain(|(time, event)| {
            !period.contains(time)
                || event.get_frame_id().is_none_or(|frame| frame.publication != publication)
        });
    }

    fn add_frame(&mut self, time: Seconds, publication: usize, index: usize) {
        self.history.subscribers[0]
            .events
            .push((time, create_frame_event(&self.plan, FrameId { publication, index })));
    }

    /// Adds an event of subscriber 0. `fields` override the track and epoch of publication 0.
    fn add_event(&mut self, time: Seconds, name: &str, mut fields: serde_json::Value) {
        for (key, value) in [("event", name), ("track", PATH), ("epoch", "0")] {
            fields.as_object_mut().unwrap().entry(key).or_insert(value.into());
        }
        self.history.subscribers[0].events.push((time, serde_json::from_value(fields).unwrap()));
    }

    /// Replaces `groups` of publication 0 by timely notices.
    fn replace_with_gap(&mut self, groups: Range<u32>) {
        let period = f64::from(groups.start)..f64::from(groups.end);
        self.remove_frames(0, 0, period.clone());
        self.add_event(period.start + 0.9, "track_interrupted", json!({}));
        self.add_event(
            period.end,
            "gap",
            json!({"first_group": groups.start, "last_group": groups.end - 1, "reason": "expired"}),
        );
    }

    /// Adds samples of relays 0 and 1, with only the session between them.
    fn add_samples(&mut self, modify_sample: impl Fn(usize, Seconds, &mut Sample)) {
        for relay in 0..2 {
            for time in list_ticks(0.0..END_TIME, 4.0) {
                let session = Session { peer: Node::Relay(1 - relay).to_string(), ..Session::default() };
                let mut sample =
                    Sample { period: time..time + DELAY, sessions: vec![session], ..Sample::default() };
                modify_sample(relay, time, &mut sample);
                self.history.samples[relay].push(sample);
            }
        }
    }

    #[track_caller]
    fn assert_violations(&mut self, expected: &[(&str, Rule)]) {
        for record in &mut self.history.subscribers {
            record.events.sort_by(|left, right| left.0.total_cmp(&right.0));
        }
        let violations = judge_history(&self.plan, &self.history);
        let mut actual: Vec<_> =
            violations.iter().map(|violation| (violation.promise, violation.rule)).collect();
        actual.dedup();
        assert_eq!(actual, expected, "{violations:#?}");
    }
}

fn create_frame_event(plan: &Plan, frame: FrameId) -> Event {
    Event::Frame {
        track: plan.publications[frame.publication].path.clone(),
        epoch: frame.publication.to_string(),
        group: frame.index / FORMAT.group_frames,
        frame: frame.index % FORMAT.group_frames,
        payload: Some(frame),
    }
}

fn create_interest_entry() -> InterestEntry {
    InterestEntry { origin: "1".into(), prefix: "/league".into() }
}

/// Judges a history in which `groups` are lost, with timely notices.
#[track_caller]
fn assert_gap_verdict(groups: Range<u32>, is_excused: bool, modify_plan: impl FnOnce(&mut Plan)) {
    let mut fixture = Fixture::new(modify_plan);
    fixture.replace_with_gap(groups);
    fixture.assert_violations(if is_excused { &[] } else { &[("P1", Rule::AvoidableLoss)] });
}

/// The subscriber removes its only prefix at 10 s.
fn create_removal_fixture() -> Fixture {
    let mut fixture = Fixture::new(|plan| plan.add_edit(0, 10.0, Edit::from_prefixes(&[])));
    fixture.remove_frames(0, 0, 10.0..END_TIME);
    fixture
}

#[test]
fn accepts_complete_delivery() {
    let mut fixture = Fixture::new(|_| {});
    fixture.add_samples(|_, _, _| {});
    fixture.assert_violations(&[]);
}

#[test]
fn rejects_lost_first_middle_or_last_group() {
    for start in [0.0, 5.0, END_TIME - 1.0] {
        let mut fixture = Fixture::new(|_| {});
        fixture.remove_frames(0, 0, start..start + 1.0);
        fixture.assert_violations(&[("P1", Rule::AvoidableLoss), ("P4", Rule::SilentLoss)]);
    }
}

#[test]
fn rejects_gap_without_fault_or_within_retention() {
    assert_gap_verdict(5..6, false, |_| {});
    assert_gap_verdict(5..6, false, |plan| cut_link(plan, 5.0..12.0));
}

#[test]
fn excuses_only_expired_groups_of_long_break() {
    assert_gap_verdict(5..11, true, |plan| cut_link(plan, 5.0..20.0));
    assert_gap_verdict(5..13, false, |plan| cut_link(plan, 5.0..20.0));
}

#[test]
fn counts_detour_and_fallback_relays_as_live_paths() {
    let detour = [(Node::Relay(2), 0), (Node::Relay(2), 1)];
    for links in [&detour[..], &[(Node::Subscriber(0), 0)], &[(Node::Publisher(0), 1)]] {
        assert_gap_verdict(5..11, false, |plan| {
            cut_link(plan, 5.0..20.0);
            links.iter().for_each(|&(dialler, relay)| _ = plan.add_link(dialler, relay));
        });
    }
}

#[test]
fn finds_no_live_path_through_another_client() {
    assert_gap_verdict(5..11, true, |plan| {
        cut_link(plan, 5.0..20.0);
        plan.add_publisher(&[0, 1]);
    });
}

#[test]
fn excuses_path_only_if_shorter_lived_than_handshake_and_fetch() {
    for (uptime, is_excused) in [(1.0, true), (2.0, false)] {
        assert_gap_verdict(5..11, is_excused, |plan| {
            plan.links[0].round_trip = 0.25;
            cut_link(plan, 5.0..8.0);
            cut_link(plan, 8.0 + uptime..20.0);
        });
    }
}

#[test]
fn excuses_overload_only_if_all_paths_together_lack_capacity() {
    for (link_count, is_excused) in [(1, true), (2, false)] {
        assert_gap_verdict(15..20, is_excused, |plan| {
            plan.links[0].bit_rate = Some(10_000.0);
            plan.links.extend(vec![plan.links[0]; link_count - 1]);
        });
    }
}

#[test]
fn excuses_gap_that_subscriber_requested() {
    assert_gap_verdict(5..6, true, |plan| plan.subscribers[0].max_lag_ms = Some(500));
}

#[test]
fn excuses_publisher_crash_only_for_records_that_no_relay_had() {
    for (link, is_excused) in [(1, true), (0, false)] {
        assert_gap_verdict(27..30, is_excused, |plan| {
            plan.add_outage(27.0..32.0, Fault::Cut { link, direction: Direction::Both });
            plan.add_fault(END_TIME, Fault::Kill(Node::Publisher(0)));
        });
    }
}

#[test]
fn rejects_unavoidable_loss_without_gap_notice() {
    let mut fixture = Fixture::new(|plan| cut_link(plan, 5.0..20.0));
    fixture.replace_with_gap(5..10);
    fixture.remove_frames(0, 0, 10.0..11.0);
    fixture.assert_violations(&[("P4", Rule::SilentLoss)]);
}

#[test]
fn rejects_dead_path_without_interruption_notice() {
    let mut fixture = Fixture::new(|plan| cut_link(plan, 5.0..20.0));
    fixture.replace_with_gap(5..11);
    fixture.history.subscribers[0]
        .events
        .retain(|(_, event)| !matches!(event, Event::TrackInterrupted { .. }));
    fixture.assert_violations(&[("P4", Rule::SilentInterruption)]);
}

#[test]
fn rejects_expired_track_until_event_names_it() {
    let notices = [
        ("track_skipped", json!({"track": "/league/clip", "epoch": "1"})),
        ("prefix_gap", json!({"prefix": "/league"})),
    ];
    for (name, fields) in notices {
        let mut fixture = Fixture::new(|plan| {
            cut_link(plan, 5.0..20.0);
            plan.add_publication(0, "/league/clip", 6.0..8.0, FORMAT);
        });
        fixture.remove_frames(0, 1, 0.0..END_TIME);
        fixture.add_event(20.0, "prefix_gap", json!({"prefix": "/cup"}));
        fixture.add_event(1.0, "prefix_gap", json!({"prefix": "/league"}));
        fixture.assert_violations(&[("P4", Rule::UnnamedTrack)]);
        fixture.add_event(20.0, name, fields);
        fixture.assert_violations(&[]);
    }
}

#[test]
fn rejects_duplicate_after_second_track_started() {
    let mut fixture = Fixture::new(|_| {});
    fixture.add_event(5.1, "track_ended", json!({"reason": "lost"}));
    fixture.add_event(5.2, "track_started", json!({"group": 5}));
    fixture.add_frame(5.3, 0, 10);
    fixture.assert_violations(&[("P1", Rule::Duplicate)]);
}

#[test]
fn rejects_reordered_frame() {
    let mut fixture = Fixture::new(|_| {});
    fixture.remove_frames(0, 0, 5.0..5.5);
    fixture.add_frame(5.7, 0, 10);
    fixture.assert_violations(&[("P1", Rule::OutOfOrder)]);
}

#[test]
fn rejects_ended_epoch_after_later_epoch() {
    let mut fixture = Fixture::new(|plan| plan.add_publication(0, PATH, -0.5..-0.1, FORMAT));
    fixture.assert_violations(&[]);
    fixture.remove_frames(0, 1, -1.0..0.0);
    fixture.add_frame(END_TIME, 1, 0);
    fixture.assert_violations(&[("P1", Rule::OutOfOrder)]);
}

#[test]
fn rejects_altered_payload() {
    let mut fixture = Fixture::new(|_| {});
    fixture.add_event(5.2, "frame", json!({"group": 5, "frame": 1, "payload": "AAEC"}));
    fixture.assert_violations(&[("P1", Rule::AlteredFrame)]);
}

#[test]
fn rejects_gap_and_duplicate_across_edit() {
    let mut fixture = Fixture::new(|plan| plan.add_edit(0, 5.0, Edit::from_prefixes(&["/"])));
    fixture.replace_with_gap(5..6);
    fixture.add_frame(5.1, 0, 9);
    fixture.assert_violations(&[("P2", Rule::Duplicate), ("P2", Rule::AvoidableLoss)]);
}

#[test]
fn requires_groups_from_the_first_that_starts_after_edit() {
    let mut fixture = Fixture::new(|plan| plan.subscribers[0].edits[0].0 = 5.5);
    fixture.remove_frames(0, 0, 0.0..6.0);
    fixture.assert_violations(&[]);
    fixture.remove_frames(0, 0, 6.0..7.0);
    fixture.assert_violations(&[("P1", Rule::AvoidableLoss), ("P4", Rule::SilentLoss)]);
}

#[test]
fn excuses_unselected_source_only_if_subscribers_agree() {
    for (other_unselected, expected) in [(0, &[][..]), (1, &[("P1", Rule::DifferentSources)])] {
        let mut fixture = Fixture::new(|plan| {
            let publisher = plan.add_publisher(&[1]);
            plan.add_publication(publisher, PATH, 0.0..END_TIME, FORMAT);
            plan.add_subscriber(&[0], &["/league"]);
        });
        for (subscriber, publication) in [(0, 0), (1, other_unselected)] {
            fixture.remove_frames(subscriber, publication, 0.0..END_TIME);
            let notice = Event::TrackSkipped { track: PATH.into(), epoch: publication.to_string() };
            fixture.history.subscribers[subscriber].events.push((5.0, notice));
        }
        fixture.assert_violations(expected);
    }
}

#[test]
fn rejects_superseded_as_notice_of_frames_that_no_source_replaces() {
    for (reason, expected) in [("lost", &[][..]), ("superseded", &[("P4", Rule::SilentLoss)])] {
        let mut fixture = Fixture::new(|plan| {
            cut_link(plan, 5.0..END_TIME);
            let publisher = plan.add_publisher(&[1]);
            plan.add_publication(publisher, PATH, 7.5..END_TIME, FORMAT);
        });
        fixture.remove_frames(0, 0, 5.0..END_TIME);
        fixture.add_event(6.0, "track_interrupted", json!({}));
        fixture.add_event(7.5, "track_ended", json!({"reason": reason}));
        fixture.assert_violations(expected);
    }
}

#[test]
fn accepts_late_start_as_notice_only_for_unselected_source() {
    for (has_other_source, expected) in
        [(true, &[][..]), (false, &[("P1", Rule::AvoidableLoss), ("P4", Rule::SilentLoss)])]
    {
        let mut fixture = Fixture::new(|plan| {
            if has_other_source {
                let publisher = plan.add_publisher(&[1]);
                plan.add_publication(publisher, PATH, 0.0..5.0, FORMAT);
            }
        });
        fixture.remove_frames(0, 0, 0.0..5.0);
        fixture.add_event(5.0, "track_started", json!({"group": 5, "frame": 0}));
        fixture.assert_violations(expected);
    }
}

#[test]
fn requires_gap_for_loss_after_second_track_started() {
    for (start, expected) in [
        (json!({"group": 11, "frame": 0}), &[][..]),
        (json!({"group": 10, "frame": 1}), &[("P4", Rule::SilentLoss)]),
    ] {
        let mut fixture = Fixture::new(|plan| cut_link(plan, 5.0..20.0));
        fixture.remove_frames(0, 0, 5.0..11.0);
        fixture.add_event(6.0, "track_ended", json!({"reason": "lost"}));
        fixture.add_event(11.0, "track_started", start);
        fixture.assert_violations(expected);
    }
}

#[test]
fn rejects_frame_whose_group_lacks_its_predecessor() {
    let mut fixture = Fixture::new(|plan| cut_link(plan, 5.0..20.0));
    fixture.replace_with_gap(5..11);
    fixture.add_frame(11.0, 0, 21);
    fixture.assert_violations(&[("P1", Rule::OutOfOrder)]);
}

#[test]
fn accepts_standby_session_only_beside_active_one() {
    for (active_relays, expected) in
        [(&[1][..], &[][..]), (&[0, 1], &[]), (&[], &[("P3", Rule::Disagreement)])]
    {
        let mut fixture = Fixture::new(|plan| _ = plan.add_link(Node::Subscriber(0), 0));
        fixture.add_samples(|relay, _, sample| {
            let mut session = Session { peer: Node::Subscriber(0).to_string(), ..Session::default() };
            session.outbound.interest.extend(active_relays.contains(&relay).then(create_interest_entry));
            sample.sessions.push(session);
        });
        fixture.assert_violations(expected);
    }
}

#[test]
fn rejects_lasting_disagreement_on_routes() {
    for (end_time, expected) in [(1.5, &[][..]), (END_TIME, &[("P3", Rule::Disagreement)])] {
        let mut fixture = Fixture::new(|_| {});
        fixture.add_samples(|relay, time, sample| {
            sample.sessions[0].outbound.route_count = u64::from(relay == 0 && time < end_time);
        });
        fixture.assert_violations(expected);
    }
}

#[test]
fn rejects_disagreement_on_interest() {
    let mut fixture = Fixture::new(|_| {});
    fixture
        .add_samples(|_, _, sample| _ = sample.sessions[0].inbound.interest.insert(create_interest_entry()));
    fixture.assert_violations(&[("P3", Rule::Disagreement)]);
}

#[test]
fn rejects_sends_later_than_two_seconds_after_removal() {
    let count_frames = |count, sample: &mut Sample| sample.sessions[0].outbound.frame_count = count;
    let advance_cursor = |cursor, sample: &mut Sample| {
        let downstreams = vec![Route { peer: Node::Relay(1).to_string(), cursor }];
        sample.tracks.push(Track { path: PATH.into(), epoch: "0".into(), downstreams });
    };
    for record_sends in [count_frames, advance_cursor] {
        for (stop_time, expected) in [(12.0, &[][..]), (13.0, &[("P3", Rule::LateSend)])] {
            let mut fixture = create_removal_fixture();
            fixture.add_samples(|relay, time, sample| {
                if relay == 0 {
                    record_sends((time.min(stop_time) * FORMAT.frame_rate) as u64, sample);
                }
            });
            fixture.assert_violations(expected);
        }
    }
}

#[test]
fn rejects_interest_that_no_subscriber_has() {
    let mut fixture = create_removal_fixture();
    fixture.add_samples(|relay, _, sample| {
        let Session { inbound, outbound, .. } = &mut sample.sessions[0];
        [outbound, inbound][relay].interest.insert(create_interest_entry());
    });
    fixture.assert_violations(&[("P3", Rule::StaleInterest)]);
}

#[test]
fn rejects_frame_outside_applied_interest() {
    let mut fixture = create_removal_fixture();
    fixture.add_frame(10.1, 0, 20);
    fixture.assert_violations(&[("P6", Rule::UnrequestedFrame)]);
}

#[test]
fn requires_refusal_and_exit_after_invalid_edit() {
    for edit in [Edit::from_changes(&["/cup"], &[]), Edit::from_changes(&[], &[PATH])] {
        let mut fixture = Fixture::new(|plan| plan.add_edit(0, 29.9, edit));
        fixture.assert_violations(&[("P5", Rule::InvalidEditAccepted)]);
        fixture.add_event(END_TIME, "session_closed", json!({"reason": "unknown_prefix"}));
        fixture.assert_violations(&[("P5", Rule::InvalidEditAccepted)]);
        fixture.history.exits.push(Exit { time: END_TIME, node: Node::Subscriber(0), code: Some(1) });
        fixture.assert_violations(&[]);
    }
}

#[test]
fn rejects_exit_without_cause() {
    for node in [Node::Relay(2), Node::Publisher(0), Node::Subscriber(0)] {
        let mut fixture = Fixture::new(|_| {});
        fixture.history.exits.push(Exit { time: 29.9, node, code: Some(0) });
        fixture.assert_violations(&[("P1", Rule::UnexpectedExit)]);
    }
}

#[test]
fn excuses_duplicate_traffic_only_at_path_change() {
    for (change_time, expected) in [(10.0, &[][..]), (5.0, &[("P6", Rule::DuplicateTraffic)])] {
        let mut fixture = Fixture::new(|_| {});
        fixture.add_samples(|_, time, sample| {
            sample.counters.upstream_changes = u64::from(time > change_time);
            sample.counters.duplicate_bytes_received = u64::from(time > 10.0);
        });
        fixture.assert_violations(expected);
    }
}

/// The publisher leaves relay 0 at 10 s, which sends its backlog until 12 s.
#[test]
fn excuses_duplicate_traffic_only_while_previous_origin_sends_its_backlog() {
    for (has_moved, duplicate_time, is_excused) in
        [(true, 12.0, true), (true, 14.0, false), (true, 8.0, false), (false, 12.0, false)]
    {
        let mut fixture = Fixture::new(|_| {});
        fixture.add_samples(|relay, time, sample| {
            let mut session = Session { peer: Node::Publisher(0).to_string(), ..Session::default() };
            session.inbound.route_count =
                u64::from(if relay == 0 { time < 10.0 } else { has_moved && time > 9.0 });
            sample.sessions[0].outbound.frame_count = (4.0 * time.min(12.0)) as u64 * u64::from(relay == 0);
            sample.sessions.push(session);
            sample.counters.duplicate_bytes_received = u64::from(time > duplicate_time);
        });
        fixture.assert_violations(if is_excused { &[] } else { &[("P6", Rule::DuplicateTraffic)] });
    }
}

#[test]
fn rejects_duplicate_traffic_that_relay_does_not_count() {
    let mut fixture = Fixture::new(|_| {});
    fixture.add_samples(|_, time, sample| sample.counters.payload_bytes_received = time as u64 * 4000);
    fixture.assert_violations(&[("P6", Rule::DuplicateTraffic)]);
}

#[test]
fn lag_is_judged_only_for_a_track_with_room_or_a_subscriber_with_max_lag() {
    for (on_time_from, max_lag_ms, is_late) in
        [(None, None, false), (Some(3.0), None, true), (None, Some(500), true), (None, Some(1500), false)]
    {
        let mut fixture = Fixture::new(|plan| {
            (plan.publications[0].on_time_from, plan.subscribers[0].max_lag_ms) = (on_time_from, max_lag_ms);
        });
        let frames = fixture.history.subscribers[0]
            .events
            .iter_mut()
            .filter(|(_, event)| event.get_frame_id().is_some());
        frames.for_each(|(time, _)| *time += 2.0 * *time / END_TIME);
        fixture.assert_violations(if is_late { &[("P1", Rule::AvoidableLag)] } else { &[] });
    }
}

#[test]
fn rejects_frames_on_a_link_that_must_be_idle() {
    for (last_send_time, expected) in [(9.0, &[][..]), (11.0, &[("P6", Rule::NeedlessDetour)])] {
        let mut fixture = Fixture::new(|plan| plan.links[0].idle_from = Some(10.0));
        fixture.add_samples(|relay, time, sample| {
            sample.sessions[0].outbound.frame_count = time.min(last_send_time) as u64 * u64::from(relay == 0);
        });
        fixture.assert_violations(expected);
    }
}

#[test]
fn busy_loops_excuse_no_loss() {
    let mut fixture =
        Fixture::new(|plan| plan.add_outage(5.0..20.0, Fault::StartBusyLoops { thread_count: 1 }));
    fixture.replace_with_gap(6..8);
    fixture.assert_violations(&[("P1", Rule::AvoidableLoss)]);
}
