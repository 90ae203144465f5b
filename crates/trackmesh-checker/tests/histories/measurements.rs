//! Black-screen time, merging, and the shape of the report.

use serde_json::json;
use trackmesh_checker::{BlackScreen, JoinWaits};

use crate::support::*;

fn join_track(history: History, at_ms: u64) -> History {
    history.wait_until(at_ms).edit_interest(&[TRACK])
}

#[track_caller]
fn assert_join(history: History, expected_ms: f64) -> BlackScreen {
    let joins = history.build_report().black_screen_ms;
    assert_eq!((joins.all.count, joins.all.max), (1, expected_ms));
    joins
}

#[test]
fn measures_to_first_frame_of_newest_group() {
    let history = join_track(History::new(create_checker(&[])), 10_010).wait_until(10_015).start_track(0, 9);
    let joins = assert_join(history.receive_groups(9..10).wait_until(10_040).receive_remainder(10), 30.0);
    assert_eq!((joins.cold.count, joins.cached.count, joins.censored), (1, 0, 0));
}

#[test]
fn divides_the_slowest_join_at_its_marker_and_its_first_frame() {
    let history =
        History::new(create_checker(&[])).wait_until(10_010).request_edit(&[TRACK]).wait_until(10_012);
    let history = history.receive_marker(&[TRACK]).wait_until(10_017).start_track(0, 9).receive_groups(9..10);
    let joins = history.wait_until(10_040).receive_remainder(10).build_report().slow_joins;
    let expected =
        JoinWaits { marker_ms: 2.0, first_frame_ms: 5.0, newest_group_ms: 23.0, round_trip_ms: 0.0 };
    assert_eq!((joins.count, joins.cold_count, joins.mean), (1, 1, expected));
    let example = &joins.examples[0];
    assert_eq!((&*example.relay, &*example.origin, example.waits), ("edge", "origin", expected));
}

#[test]
fn ignores_group_that_could_not_have_arrived_by_edit() {
    let history = join_track(History::new(create_checker_with_link(0, json!({"rtt_ms": 100}), &[])), 10_010);
    let history = history.wait_until(10_115).start_track(0, 9).receive_groups(9..10).wait_until(10_500);
    assert_eq!(assert_join(history.receive_remainder(10), 105.0).cold_excess.max, 5.0);
}

#[test]
fn censors_join_at_edit_that_uncovers_it() {
    let create_history = || {
        join_track(History::new(create_checker(&[])), 10_010)
            .wait_until(10_030)
            .request_edit(&[])
            .wait_until(10_050)
    };
    let with_late_frame = create_history().start_track(0, 10).receive_frames(250..251);
    for history in [create_history(), with_late_frame] {
        assert_eq!(assert_join(history.receive_marker(&[]), 20.0).censored, 1);
    }
}

#[test]
fn counts_join_that_never_completes() {
    let without_marker = History::new(create_checker(&[])).wait_until(10_000).request_edit(&[TRACK]);
    assert_eq!(assert_join(without_marker, 30_000.0).incomplete, 1);
    let ending_track = History::new(create_checker(&[create_unpublish(10_002, "main", TRACK)]));
    assert_eq!(assert_join(join_track(ending_track, 10_000), 2.0).incomplete, 1);
}

#[test]
fn ends_track_when_host_of_publisher_has_lost_power() {
    let events = [json!({"at_ms": 9_000, "type": "power_loss", "relays": ["origin"], "until_ms": 11_000})];
    assert_join(join_track(History::new(create_checker(&events)), 10_000), 1_000.0);
    let late_join = join_track(History::new(create_checker(&events)), 11_000);
    assert_eq!(late_join.build_report().black_screen_ms.all.count, 0);
}

#[test]
fn excludes_slow_future_and_already_covered_tracks() {
    let mut slow_track = create_publish(0, "main", "/m/slow");
    slow_track["fps"] = json!(24.9);
    let setup = create_checker(&[slow_track, create_publish(20_000, "main", "/m/future")]);
    assert_join(History::with_five_groups(setup).edit_interest(&["/m"]), 1.0);
}

#[test]
fn counts_join_as_cached_if_track_is_covered_at_relay() {
    let edit = json!({"at_ms": 0, "type": "interest", "subscriber": "viewer", "prefixes": ["/m"]});
    let history =
        join_track(History::new(create_checker(&[edit])), 10_010).wait_until(10_012).start_track(0, 10);
    assert_eq!(assert_join(history.receive_remainder(10), 2.0).cached.count, 1);
}

#[test]
fn takes_worst_second_among_those_with_100_samples() {
    let events: Vec<_> =
        (0..199).map(|index| create_publish(0, "main", &format!("/{}/{index}", index / 100))).collect();
    let history =
        History::new(create_checker(&events)).wait_until(1_900).edit_interest(&["/0"]).wait_until(2_100);
    let joins =
        history.edit_interest(&["/1"]).wait_until(3_000).edit_interest(&[]).build_report().black_screen_ms;
    assert_eq!((joins.all.count, joins.all.p99, joins.worst_second_p99), (199, 900.0, 200.0));
}

#[test]
fn gives_equal_report_from_merged_parts() {
    let mut history = start_history();
    let first_part = history.subscriber.take_report();
    let checker = history.checker.clone();
    let mut merged = history.receive_remainder(4).finish_partial();
    merged.merge(first_part);
    assert_eq!(
        json!(checker.build_report(merged)),
        json!(start_history().receive_remainder(4).build_report())
    );
}

#[test]
fn serializes_stable_field_names() {
    let report = json!(start_history().build_report());
    let fields = "violations/P1 violations/P6 relay_count track_count frames_published frames_delivered gap_count \
        black_screen_ms/count black_screen_ms/censored black_screen_ms/worst_second_p99 marker_ms/p50 stop_ms/p99 \
        delivery_ms/max schedule_lag_ms/max duplicate_byte_ratio control_bytes relay_cpu_s relay_rss_max_bytes";
    for field in fields.split(' ') {
        assert!(report.pointer(&format!("/{field}")).is_some_and(|value| value.is_number()), "{field}");
    }
}
