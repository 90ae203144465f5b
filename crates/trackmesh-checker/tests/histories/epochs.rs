//! P1 for a path that is published again.

use serde_json::json;
use trackmesh_checker::EndReason::{Finished, Superseded};
use trackmesh_checker::ViolationKind::*;

use crate::support::*;

#[test]
fn requires_new_epoch_from_its_first_group() {
    let create_history = || {
        History::with_five_groups(create_checker(&[create_publish(5_000, "main", TRACK)])).wait_until(5_001)
    };
    create_history().end_track(Finished).start_track(1, 0).receive_remainder(0).assert_kinds(&[]);
    create_history().end_track(Finished).start_track(1, 1).receive_remainder(1).assert_kinds(&[LateStart]);
    create_history().end_track(Finished).assert_kinds(&[MissingTrack, UnreportedTrack]);
    let interleaved = create_history().start_track(1, 0).receive_remainder(0).build_report();
    assert!(interleaved.violation_kinds.contains_key(&EventOutOfOrder));
}

#[test]
fn requires_superseded_epoch_up_to_start_of_successor() {
    for (publish_ms, expected) in [(5_050, &[][..]), (5_200, &[MissingTail])] {
        let history =
            History::with_five_groups(create_checker(&[create_publish(publish_ms, "backup", TRACK)]));
        history
            .wait_until(publish_ms)
            .end_track(Superseded)
            .start_track(1, 0)
            .receive_remainder(0)
            .assert_kinds(expected);
    }
}

#[test]
fn requires_whole_tail_of_ended_epoch_before_its_successor() {
    for publisher in ["main", "backup"] {
        let events = [create_unpublish(6_000, "main", TRACK), create_publish(6_000, publisher, TRACK)];
        for (end_frame, reason, expected) in [(150, Finished, &[][..]), (149, Superseded, &[MissingTail])] {
            let history = History::with_five_groups(create_checker(&events)).receive_frames(125..end_frame);
            history
                .wait_until(6_000)
                .end_track(reason)
                .start_track(1, 0)
                .receive_remainder(0)
                .assert_kinds(expected);
        }
    }
}

#[test]
fn keeps_cursor_of_epoch_that_starts_again() {
    let events = [create_publish(5_200, "backup", TRACK), create_unpublish(5_800, "backup", TRACK)];
    for (frame, expected) in [(5, &[][..]), (0, &[DuplicateFrame]), (6, &[SkippedFrames])] {
        let history = History::with_five_groups(create_checker(&events)).receive_frames(125..130);
        let history = history.wait_until(5_200).end_track(Superseded).start_track(1, 0).receive_remainder(0);
        let history = history.start_track_at_frame(0, 5, frame).receive_frames(125 + frame..150);
        history.receive_remainder(6).assert_kinds(expected);
    }
}

#[test]
fn rejects_ended_epoch_after_later_one() {
    let create_history = || {
        let events =
            [(1_000, 1_200, "main"), (1_200, 3_200, "backup")].map(|(start_ms, end_ms, publisher)| {
                [create_publish(start_ms, publisher, "/clip"), create_unpublish(end_ms, publisher, "/clip")]
            });
        let setup = create_checker_with_link(0, json!({"rtt_ms": 250}), &events.concat());
        History::new(setup).edit_interest(&["/clip"]).wait_until(1_200).start_track(2, 0).receive_remainder(0)
    };
    create_history().skip_track(1).assert_kinds(&[]);
    create_history().assert_kinds(&[UnreportedTrack]);
    create_history().start_track(1, 0).receive_remainder(0).assert_kinds(&[EventOutOfOrder]);
}

#[test]
fn requires_return_to_older_epoch_that_is_still_live() {
    let events = [create_publish(5_000, "backup", TRACK), create_unpublish(15_000, "backup", TRACK)];
    let create_history = || {
        let history = History::with_five_groups(create_checker(&events)).wait_until(5_001);
        history.end_track(Superseded).start_track(1, 0).receive_remainder(0)
    };
    create_history().start_track(0, 14).receive_remainder(14).assert_kinds(&[]);
    create_history().wait_until(20_000).start_track(0, 20).receive_remainder(20).assert_kinds(&[LateStart]);
    create_history().assert_kinds(&[MissingTail]);
}

#[test]
fn accepts_gap_only_for_groups_of_epoch_that_was_superseded() {
    for (publish_ms, expected) in [(5_000, &[][..]), (7_000, &[NeedlessGap])] {
        let events = [create_publish(publish_ms, "backup", TRACK), create_unpublish(15_000, "backup", TRACK)];
        let history = History::with_five_groups(create_checker(&events)).wait_until(publish_ms);
        let history = history.end_track(Superseded).start_track(1, 0).receive_remainder(0);
        history.start_track(0, 5).receive_gap(5, 13).receive_remainder(14).assert_kinds(expected);
    }
}

#[test]
fn accepts_older_epoch_only_once_younger_one_is_silent() {
    for (end_group, expected) in [(35, &[][..]), (34, &[WrongSource, MissingTail])] {
        let history = History::with_five_groups(create_checker(&[create_publish(5_000, "backup", TRACK)]));
        let history = history.wait_until(5_000).end_track(Superseded).start_track(1, 0);
        history.receive_groups(0..end_group).end_track(Superseded).assert_kinds(expected);
    }
}

#[test]
fn requires_one_of_two_epochs_that_start_together() {
    let create_history =
        || History::new(create_checker(&[create_publish(0, "backup", TRACK)])).edit_interest(&[TRACK]);
    create_history().assert_kinds(&[MissingTrack, UnreportedTrack]);
    for publication in [0, 1] {
        create_history().start_track(publication, 0).receive_remainder(0).assert_kinds(&[]);
        create_history()
            .start_track(publication, 0)
            .receive_groups(0..5)
            .assert_kinds(&[MissingTail, SilentStall]);
    }
}

#[test]
fn owes_older_epoch_only_after_late_younger_one_is_delivered() {
    let events = [create_publish(5_000, "backup", TRACK), create_unpublish(6_000, "backup", TRACK)];
    for (group, expected) in [(15, &[][..]), (18, &[LateStart])] {
        let history =
            History::with_five_groups(create_checker(&events)).wait_until(5_001).end_track(Superseded);
        let history = history.start_track(1, 0).interrupt_track().wait_until(15_000).receive_remainder(0);
        history
            .wait_until(group * 1_000)
            .start_track(0, group)
            .receive_remainder(group)
            .assert_kinds(expected);
    }
}
