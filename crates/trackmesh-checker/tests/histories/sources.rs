//! P1 for a path with a main and a backup source.

use serde_json::{Value, json};
use trackmesh_checker::EndReason::{Lost, Superseded};
use trackmesh_checker::ViolationKind::*;

use crate::support::*;

/// Publication 1 starts at 1 s, with a lower priority than publication 0.
fn start_with_backup(events: &[Value]) -> History {
    let mut backup = create_publish(1_000, "backup", TRACK);
    backup["source_priority"] = json!(64);
    let publisher = json!({"type": "publisher", "id": "backup", "relays": ["edge"]});
    History::with_five_groups(create_checker(&[&[publisher, backup], events].concat()))
}

fn switch_to_backup(history: History, at_ms: u64) -> History {
    history.wait_until(at_ms).end_track(Superseded).start_track(1, at_ms / 1_000 - 1)
}

/// Delivers the backup from 5 s until the main source's `group`.
fn switch_and_return(history: History, group: u64) -> History {
    let history = switch_to_backup(history, 5_400).receive_groups(4..group - 1).end_track(Superseded);
    history.start_track(0, group).receive_remainder(group)
}

#[test]
fn requires_higher_priority_although_other_source_is_later() {
    start_with_backup(&[]).receive_remainder(5).assert_kinds(&[]);
    switch_to_backup(start_with_backup(&[]), 5_000).receive_remainder(4).assert_kinds(&[WrongSource]);
}

#[test]
fn accepts_lower_source_only_after_fault_on_path_of_higher() {
    for (relay, expected) in [("left", &[][..]), ("right", &[WrongSource])] {
        switch_and_return(start_with_backup(&[create_relay_fault(5_000, "pause", relay)]), 7)
            .assert_kinds(expected);
    }
}

#[test]
fn requires_return_to_main_source_once_it_has_recovered() {
    for events in [
        isolate_relay("origin", 5_000..20_000),
        create_encoder_faults(&[(5_000, "pause"), (20_000, "resume")]),
    ] {
        switch_and_return(start_with_backup(&events), 22).assert_kinds(&[]);
        switch_and_return(start_with_backup(&events), 26).assert_kinds(&[WrongSource]);
        switch_to_backup(start_with_backup(&events), 5_400).receive_remainder(4).assert_kinds(&[WrongSource]);
    }
}

#[test]
fn requires_backup_while_main_source_is_frozen() {
    for (resume_ms, expected) in [(7_000, &[][..]), (9_000, &[MissingTrack])] {
        let events = create_encoder_faults(&[(5_000, "pause"), (resume_ms, "resume")]);
        start_with_backup(&events).receive_remainder(5).assert_kinds(expected);
    }
}

#[test]
fn requires_backup_that_is_frozen_only_from_its_resume() {
    for (pause_ms, expected) in [(4_000, &[][..]), (9_000, &[LateStart])] {
        let faults = [(pause_ms, "pause", "backup"), (5_000, "kill", "main"), (15_000, "resume", "backup")];
        let events = faults.map(|(at_ms, name, id)| json!({"at_ms": at_ms, "type": name, "publisher": id}));
        let history = start_with_backup(&events).interrupt_track();
        switch_to_backup(history, 15_000).receive_remainder(14).assert_kinds(expected);
    }
}

#[test]
fn accepts_switch_from_lowest_of_three_sources_to_highest() {
    let publisher = json!({"type": "publisher", "id": "third", "relays": ["origin"]});
    let events = [publisher, create_publish(5_500, "backup", TRACK), create_publish(5_700, "third", TRACK)];
    let history = History::with_five_groups(create_checker(&events)).receive_groups(5..6);
    history.end_track(Superseded).start_track(2, 0).receive_remainder(0).assert_kinds(&[]);
}

#[test]
fn requires_new_higher_source_unless_it_ends_before_switch() {
    let create_history = |end_ms| {
        let events = [create_publish(5_000, "backup", TRACK), create_unpublish(end_ms, "backup", TRACK)];
        History::with_five_groups(create_checker(&events)).receive_remainder(5)
    };
    create_history(5_300).skip_track(1).assert_kinds(&[]);
    create_history(6_000).skip_track(1).assert_kinds(&[WrongSource]);
    create_history(5_300).start_track(1, 0).receive_remainder(0).assert_kinds(&[WrongSource]);
}

#[test]
fn accepts_return_at_newest_group_after_backup_has_ended() {
    let mut events = create_encoder_faults(&[(5_000, "pause"), (20_000, "resume")]);
    events.push(create_unpublish(15_000, "backup", TRACK));
    for (group, expected) in [(20, &[][..]), (23, &[LateStart])] {
        let history = switch_to_backup(start_with_backup(&events), 5_400).receive_remainder(4);
        history
            .wait_until(group * 1_000)
            .start_track(0, group)
            .receive_remainder(group)
            .assert_kinds(expected);
    }
}

#[test]
fn measures_time_from_crash_or_freeze_to_first_current_frame_of_backup() {
    for (fault_type, expected) in [("kill", [(1, 250.0), (0, 0.0)]), ("pause", [(0, 0.0), (1, 250.0)])] {
        let history = start_with_backup(&create_encoder_faults(&[(5_000, fault_type)]));
        let history = history.wait_until(5_100).end_track(Superseded).start_track(1, 3);
        let history = history.receive_groups(3..4).wait_until(5_250);
        let times = history.receive_remainder(4).assert_kinds(&[]).backup_ms;
        assert_eq!([times.crash, times.freeze].map(|times| (times.count, times.max)), expected);
    }
}

#[test]
fn requires_notice_for_unselected_source_that_has_ended() {
    let create_history = || start_with_backup(&[create_unpublish(4_000, "backup", TRACK)]);
    create_history().skip_track(1).receive_remainder(5).assert_kinds(&[]);
    create_history().receive_remainder(5).assert_kinds(&[UnreportedTrack]);
}

#[test]
fn requires_later_of_two_equal_sources_whatever_the_link_delay() {
    for (publication, expected) in [(1, &[][..]), (0, &[WrongSource])] {
        let setup =
            create_checker_with_link(0, json!({"rtt_ms": 250}), &[create_publish(200, "backup", TRACK)]);
        let history = History::new(setup).wait_until(500).edit_interest(&[TRACK]);
        history.start_track(publication, 0).receive_remainder(0).assert_kinds(expected);
    }
}

#[test]
fn requires_subscribers_to_agree_on_sources_that_start_together() {
    for (publications, expected) in [([0, 0], &[][..]), ([1, 1], &[]), ([0, 1], &[SourceDisagreement])] {
        let setup = create_checker(&[create_publish(0, "backup", TRACK)]);
        let [mut merged, other] = publications.map(|publication| {
            let history = History::new(setup.clone()).edit_interest(&[TRACK]);
            history.start_track(publication, 0).receive_remainder(0).finish_partial()
        });
        merged.merge(other);
        assert_kinds(&setup.1.build_report(merged), expected);
    }
}

#[test]
fn rejects_superseded_as_notice_of_frames_that_no_source_replaces() {
    for (reason, expected) in [(Lost, &[][..]), (Superseded, &[SkippedFrames])] {
        let mut events = isolate_relay("origin", 5_000..39_000);
        events.push(json!({"type": "publisher", "id": "third", "relays": ["edge"]}));
        events.push(create_publish(8_000, "third", TRACK));
        let history = History::with_five_groups(create_checker(&events)).interrupt_track().wait_until(8_000);
        history.end_track(reason).start_track(1, 0).receive_remainder(0).assert_kinds(expected);
    }
}
