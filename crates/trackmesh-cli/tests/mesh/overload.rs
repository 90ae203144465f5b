//! Replays with limited links and throttled relays.

use serde_json::{Value, json};

use crate::workspace::Workspace;

/// A track of 1 Mbit/s in groups of 0.4 s.
fn create_video(at_ms: u64, track: &str) -> Value {
    json!({
        "at_ms": at_ms, "type": "publish", "publisher": "encoder", "track": track,
        "fps": 25, "group_frames": 10, "frame_bytes": 5_000,
    })
}

/// Writes a trace in which a viewer on `edge` takes every track of `origin`. Each of `paths` is the cost of
/// both links through one hub, and the `mbit_s` of the link from `origin` to that hub.
fn create_workspace(
    paths: &[(u32, f64)],
    max_lag_ms: Option<u64>,
    events: &[Value],
    end_ms: u64,
) -> Workspace {
    let mut records = vec![
        json!({"type": "relay", "id": "origin"}),
        json!({"type": "relay", "id": "edge"}),
        json!({"type": "publisher", "id": "encoder", "relays": ["origin"]}),
        json!({"type": "subscriber", "id": "viewer", "relays": ["edge"], "max_lag_ms": max_lag_ms}),
    ];
    for (index, (cost, mbit_s)) in paths.iter().enumerate() {
        let hub = format!("hub-{index}");
        records.extend([
            json!({"type": "relay", "id": hub}),
            json!({"type": "link", "from": hub, "to": "origin", "cost": cost, "mbit_s": mbit_s}),
            json!({"type": "link", "from": "edge", "to": hub, "cost": cost}),
        ]);
    }
    records.push(json!({"at_ms": 0, "type": "interest", "subscriber": "viewer", "prefixes": ["/"]}));
    records.extend_from_slice(events);
    Workspace::with_records("", &records, end_ms)
}

/// Returns the sum of `field` over the rounds of `interest_moves` from `start_ms`.
fn sum_moves(report: &Value, field: &str, start_ms: u64) -> u64 {
    let rounds = report["interest_moves"].as_array().unwrap().iter();
    rounds
        .filter(|round| round["at_ms"].as_u64().unwrap() >= start_ms)
        .map(|round| round[field].as_u64().unwrap())
        .sum()
}

#[test]
fn leaves_slow_cheapest_path_and_settles() {
    let workspace = create_workspace(&[(10, 0.5), (20, 100.0)], None, &[create_video(500, "/cam")], 12_500);
    let report = workspace.assert_lossless("bench replay trace");
    assert_eq!(report["frames_delivered"], 300);
    assert!(sum_moves(&report, "detours", 10_000) > 0, "{report}");
    assert_eq!(
        ["upstream_changes", "load_moves", "load_returns"].map(|field| sum_moves(&report, field, 10_000)),
        [0; 3],
        "{report}"
    );
}

#[test]
fn delivers_whole_tail_behind_slow_link_before_next_epoch() {
    let epochs = [500, 4_500].map(|at_ms| create_video(at_ms, "/cam"));
    let report = create_workspace(&[(10, 0.6)], None, &epochs, 5_500).assert_lossless("bench replay trace");
    assert_eq!(report["frames_delivered"], 125);
}

#[test]
fn skips_groups_behind_slow_link_only_with_max_lag() {
    let create_slow_path =
        |max_lag_ms| create_workspace(&[(10, 0.6)], max_lag_ms, &[create_video(500, "/cam")], 4_500);
    assert_eq!(create_slow_path(None).assert_lossless("bench replay trace")["frames_delivered"], 100);
    let report = create_slow_path(Some(500)).assert_no_violations("bench replay trace");
    assert!(report["gap_reasons"]["overload"].as_u64() > Some(0), "{report}");
    assert!((30..=90).contains(&report["frames_delivered"].as_u64().unwrap()), "{report}");
}

/// The link has room for 1.5 of five tracks of equal bit rate. One has 25 times as many frames as each of
/// the others, so the count of delivered frames shows whether it was whole.
#[test]
fn delivers_higher_priority_whole_while_others_lose_groups() {
    const FAST_FRAME_COUNT: u64 = 3_750;
    let count_delivered_frames = |priority: u8| {
        let mut tracks = ["/fast", "/a", "/b", "/c", "/d"].map(|track| create_video(500, track));
        let fields = json!({"fps": 625, "group_frames": 250, "frame_bytes": 200, "priority": priority});
        tracks[0].as_object_mut().unwrap().extend(fields.as_object().unwrap().clone());
        let report = create_workspace(&[(10, 1.5)], Some(1_000), &tracks, 6_500)
            .assert_no_violations("bench replay trace");
        assert!(report["gap_reasons"]["overload"].as_u64() > Some(0), "{report}");
        report["frames_delivered"].as_u64().unwrap()
    };
    let frame_counts @ [equal_count, higher_count] = [128, 200].map(count_delivered_frames);
    assert!(equal_count < FAST_FRAME_COUNT && FAST_FRAME_COUNT < higher_count, "{frame_counts:?}");
}

#[test]
fn replays_video_on_rings_while_preferred_hub_crashes_repeatedly() {
    let arguments = "match-night --relays 8 --origins 8 --tracks 40 --subscribers 6 --duration 6s \
                     --video --video-mbit-s 25 --backup-hub-cost 20 --peer-rings --hub-crashes 2";
    let report = Workspace::with_scenario(arguments).assert_lossless("bench replay trace");
    assert_eq!(report["faults"].as_array().unwrap().len(), 4);
}

#[test]
fn replays_throttled_hub() {
    let arguments = "match-night --relays 6 --tracks 100 --duration 6s --backup-hub-cost 20 --slow-hub 2";
    let report = Workspace::with_scenario(arguments).assert_lossless("bench replay trace");
    assert_eq!(report["faults"][0]["type"], "throttle");
    // The hub is stopped for 49 ms at a time.
    assert!(report["faults"][0]["stall_ms"].as_f64().unwrap() > 49.0, "{report}");
}
