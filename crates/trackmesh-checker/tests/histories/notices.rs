//! P4: a stall, and a track that never starts, need a notice.

use trackmesh_checker::ViolationKind::*;
use trackmesh_checker::{EndReason, Event};

use crate::support::*;

/// Two epochs of `/clip` begin and expire while `edge` is isolated.
fn miss_two_clips() -> History {
    let clips = [
        create_publish(6_000, "main", "/clip"),
        create_publish(8_000, "main", "/clip"),
        create_unpublish(9_000, "main", "/clip"),
    ];
    let events = [isolate_relay("edge", 5_000..22_000), clips.to_vec()].concat();
    History::new(create_checker(&events)).edit_interest(&["/clip"]).wait_until(22_500)
}

#[test]
fn requires_notice_for_each_track_that_expires_in_break() {
    miss_two_clips().skip_track(1).skip_track(2).assert_kinds(&[]);
    let with_gap = miss_two_clips().start_track(1, 0).receive_gap(0, 1).end_track(EndReason::Finished);
    with_gap.skip_track(2).assert_kinds(&[]);
    miss_two_clips().skip_track(1).assert_kinds(&[UnreportedTrack]);
    assert!(!miss_two_clips().subscriber.is_drained());
}

#[test]
fn accepts_prefix_gap_only_for_tracks_below_its_prefix() {
    for (prefix, expected) in [("/", &[][..]), ("/clip/other", &[UnreportedTrack])] {
        let report = miss_two_clips().receive_event(Event::PrefixGap { prefix }).assert_kinds(expected);
        assert_eq!(report.prefix_gap_count, 1);
    }
}

#[test]
fn rejects_notice_in_place_of_track_that_has_path() {
    let create_history = || {
        let events = [create_publish(6_000, "main", "/clip"), create_unpublish(6_200, "main", "/clip")];
        History::new(create_checker(&events)).edit_interest(&["/clip"]).wait_until(7_000)
    };
    create_history().skip_track(1).assert_kinds(&[MissingTrack]);
    create_history()
        .receive_event(Event::PrefixGap { prefix: "/" })
        .assert_kinds(&[NeedlessPrefixGap, MissingTrack]);
}

#[test]
fn requires_skip_to_be_final_and_to_name_published_epoch() {
    let create_history = || miss_two_clips().skip_track(1).skip_track(2);
    for history in [
        create_history().skip_track(2),
        create_history().start_track(2, 0).receive_remainder(0),
        create_history().receive_event(Event::TrackSkipped { track: "/clip", epoch: 3, is_final: true }),
    ] {
        history.assert_kinds(&[EventOutOfOrder]);
    }
}

#[test]
fn requires_notice_within_three_seconds_of_stall_that_recovers() {
    let create_history = || History::with_five_groups(create_checker(&isolate_relay("edge", 5_000..9_000)));
    create_history().wait_until(9_000).receive_remainder(5).assert_kinds(&[SilentStall]);
    for (notice_ms, expected) in [(7_900, &[][..]), (8_000, &[SilentStall])] {
        let history = create_history().wait_until(notice_ms).interrupt_track();
        history.wait_until(9_000).receive_remainder(5).assert_kinds(expected);
    }
}

#[test]
fn requires_groups_since_edit_that_is_requested_in_break() {
    for (group, expected) in [(5, &[][..]), (10, &[LateStart])] {
        let history = History::new(create_checker(&isolate_relay("edge", 5_000..10_000))).wait_until(5_100);
        let history = history.edit_interest(&[TRACK]).wait_until(10_500);
        history.start_track(0, group).receive_remainder(group).assert_kinds(expected);
    }
}

#[test]
fn requires_notice_for_crash_of_publisher_but_not_for_pause() {
    let create_history =
        |faults: &[_]| History::with_five_groups(create_checker(&create_encoder_faults(faults)));
    create_history(&[(5_000, "kill")]).assert_kinds(&[SilentStall]);
    create_history(&[(5_000, "kill")])
        .interrupt_track()
        .wait_until(16_000)
        .end_track(EndReason::Lost)
        .assert_kinds(&[]);
    create_history(&[(5_001, "pause"), (9_000, "resume")])
        .wait_until(9_000)
        .receive_remainder(5)
        .assert_kinds(&[]);
}
