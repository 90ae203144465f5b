//! Random tracks and edits, on a tree of paths that is small enough for them to collide.

use std::collections::BTreeMap;
use std::time::Duration;

use fastrand::Rng;
use trackmesh_proto::DEFAULT_PRIORITY;

use super::node::Role;
use super::{Action, ActionKind, Fault, Profile, Topology, choose_item, draw_duration, draw_scaled_duration};
use crate::oracle::remove_nested;
use crate::{NodeId, TrackPattern, millis};

/// The segments at each depth. `m1` is a byte prefix of `m17`, and not its ancestor.
const SEGMENTS: [[&str; 2]; 4] = [["a", "b"], ["m1", "m17"], ["c1", "c2"], ["hd", "sd"]];

pub(super) fn generate_tracks(
    rng: &mut Rng,
    profile: Profile,
    topology: &Topology,
    duration: Duration,
    faults: &[Action],
) -> Vec<Action> {
    let publishers = topology.list_publishers();
    let has_high_bitrates = profile == Profile::Overload || rng.u8(..8) == 0;
    let reuses_paths = rng.u8(..3) == 0;
    let mut paths: Vec<String> = Vec::new();
    let mut actions = Vec::new();
    for _ in 0..choose_item(rng, &[1, 3, 6, 12]) {
        let depth = choose_item(rng, &[2, 3, 4, 4, 4, 4]);
        let is_reuse = reuses_paths && !paths.is_empty() && rng.bool();
        let path = if is_reuse { choose_item(rng, &paths) } else { draw_path(rng, depth) };
        if paths.contains(&path) && !reuses_paths {
            continue;
        }
        paths.push(path.clone());
        let mut start = if rng.bool() { Duration::ZERO } else { draw_start(rng, duration, faults) };
        let mut publisher = choose_item(rng, &publishers);
        loop {
            let lifetime = match rng.u8(..4) {
                0 => Some(draw_scaled_duration(rng, &[0, 50, 1_000, 8_000])),
                1 => draw_start(rng, duration, faults).checked_sub(start),
                _ => None,
            };
            let kind = ActionKind::Publish {
                publisher,
                path: path.clone(),
                pattern: TrackPattern {
                    priority: choose_item(rng, &[DEFAULT_PRIORITY, DEFAULT_PRIORITY, 0, 200]),
                    ..draw_pattern(rng, has_high_bitrates)
                },
            };
            actions.push(Action { start, duration: lifetime, kind });
            // An encoder publishes its path again after a restart, and sometimes after an end.
            let crash = faults.iter().find(|fault| match fault.kind {
                ActionKind::Fault(Fault::Crash(node) | Fault::PowerLoss(node)) => {
                    node == publisher && fault.start > start
                }
                _ => false,
            });
            start = match (crash, lifetime) {
                (Some(crash), _) => crash.start + crash.duration.unwrap_or_default() + millis(1),
                (None, Some(lifetime)) if reuses_paths && rng.bool() => start + lifetime,
                _ => break,
            };
            if rng.u8(..4) == 0 {
                publisher = choose_item(rng, &publishers);
            }
        }
    }
    if rng.u8(..100) == 0 {
        let (publisher, start) = (choose_item(rng, &publishers), draw_start(rng, duration, faults));
        actions.extend(generate_listing(rng, publisher, start));
    }
    actions
}

/// In some scenarios, draws an encoder that publishes the paths of another one.
pub(super) fn generate_backups(
    rng: &mut Rng,
    topology: &Topology,
    duration: Duration,
    actions: &[Action],
) -> Vec<Action> {
    let mut publishers = topology.list_publishers();
    rng.shuffle(&mut publishers);
    let (&[main, backup, ..], 0) = (&publishers[..], rng.u8(..3)) else { return Vec::new() };
    let start = if rng.bool() { Duration::ZERO } else { draw_start(rng, duration, actions) };
    let lifetime = (rng.u8(..4) == 0).then(|| draw_scaled_duration(rng, &[1_000, 8_000]));
    let patterns = actions.iter().filter_map(|action| match &action.kind {
        ActionKind::Publish { publisher, path, pattern } if *publisher == main => {
            Some((path.clone(), *pattern))
        }
        _ => None,
    });
    let build_action = |(path, pattern)| Action {
        start,
        duration: lifetime,
        kind: ActionKind::Publish { publisher: backup, path, pattern },
    };
    BTreeMap::from_iter(patterns).into_iter().map(build_action).collect()
}

/// Draws encoders that stop writing and resume.
pub(super) fn generate_freezes(
    rng: &mut Rng,
    topology: &Topology,
    duration: Duration,
    actions: &[Action],
) -> Vec<Action> {
    let freeze_count = choose_item(rng, &[0, 0, 0, 1, 1, 3]);
    let draw_freeze = |_| Action {
        start: draw_start(rng, duration, actions),
        duration: Some(draw_scaled_duration(rng, &[600, 3_000, 12_000])),
        kind: ActionKind::Freeze { publisher: choose_item(rng, &topology.list_publishers()) },
    };
    (0..freeze_count).map(draw_freeze).collect()
}

/// Draws nearly idle tracks for several slices of a listing, with paths so long that claims merge.
fn generate_listing(rng: &mut Rng, publisher: NodeId, start: Duration) -> impl Iterator<Item = Action> {
    let pattern = TrackPattern { max_frame_count: 2, ..TrackPattern::VIDEO };
    (0..300).map(move |index| {
        let path = format!("{}/{index:0250}", draw_path(rng, 1 + index % 2));
        let duration = rng.bool().then(|| draw_duration(rng, millis(5_000)));
        Action {
            start: start + millis(index as u64 / 10),
            duration,
            kind: ActionKind::Publish { publisher, path, pattern },
        }
    })
}

fn draw_pattern(rng: &mut Rng, has_high_bitrates: bool) -> TrackPattern {
    if has_high_bitrates && rng.bool() {
        let (group_frames, keyframe_bytes) =
            choose_item(rng, &[(1, 3_000), (4, 8_000), (4, 20_000), (15, 3_000), (15, 70_000)]);
        return TrackPattern {
            frame_interval: millis(100),
            group_frames,
            keyframe_bytes,
            ..TrackPattern::with_frame_bytes(3_000)
        };
    }

    let frame_bytes = choose_item(rng, &[0, 20, 20, 200, 1_000]);
    let pattern = TrackPattern {
        frame_interval: millis(choose_item(rng, &[37, 100, 230, 1_700])),
        group_frames: choose_item(rng, &[1, 3, 8, 25, 1_000]),
        frame_bytes,
        keyframe_bytes: frame_bytes,
        max_frame_count: if rng.u8(..5) == 0 { rng.usize(..12) } else { usize::MAX },
        priority: DEFAULT_PRIORITY,
    };
    if rng.u8(..6) > 0 {
        return pattern;
    }
    // Frames of exactly one fragment, and of several.
    TrackPattern {
        frame_interval: pattern.frame_interval.max(millis(230)),
        group_frames: choose_item(rng, &[2, 5]),
        frame_bytes: choose_item(rng, &[100, 100, 17_000]),
        keyframe_bytes: choose_item(rng, &[16_384, 16_385, 32_768, 50_000]),
        ..pattern
    }
}

/// Draws sparse edits, storms and flapping. Some coincide with `other_actions`.
pub(super) fn generate_edits(
    rng: &mut Rng,
    topology: &Topology,
    duration: Duration,
    other_actions: &[Action],
) -> Vec<Action> {
    let mut actions = Vec::new();
    for client in topology.list_nodes(&[Role::Subscriber, Role::Watcher]) {
        let burst_count = rng.u64(..=duration.as_secs().min(8));
        let mut starts: Vec<Duration> =
            (0..burst_count).map(|_| draw_start(rng, duration, other_actions)).collect();
        starts.push(if rng.bool() { Duration::ZERO } else { draw_duration(rng, duration) });
        starts.sort();
        let (mut prefixes, mut previous_prefixes) = (Vec::new(), Vec::new());
        let mut time = Duration::ZERO;
        for start in starts {
            time = time.max(start);
            let (is_flapping, max_interval) = (rng.bool(), millis(choose_item(rng, &[0, 5, 40, 300])));
            for index in 0..choose_item(rng, &[1, 1, 1, 2, 3, 6, 25]) {
                let next =
                    if is_flapping && index > 0 { previous_prefixes } else { edit_prefixes(rng, &prefixes) };
                previous_prefixes = std::mem::replace(&mut prefixes, next);
                let kind = ActionKind::Edit { client, prefixes: prefixes.clone() };
                actions.push(Action { start: time.min(duration), duration: None, kind });
                time += draw_duration(rng, max_interval);
            }
        }
    }
    actions
}

/// Draws edits that last until 3 s after all `actions`. Each covers what the client's latest edit in `actions` covers.
pub(super) fn generate_edit_storms(rng: &mut Rng, topology: &Topology, actions: &[Action]) -> Vec<Action> {
    let ends = actions.iter().map(|action| action.start + action.duration.unwrap_or_default());
    let (end, mut storms) = (ends.max().unwrap_or_default() + millis(3_000), Vec::new());
    for client in topology.list_nodes(&[Role::Subscriber, Role::Watcher]) {
        let (mut start, max_interval) = (Duration::ZERO, millis(choose_item(rng, &[40, 200])));
        while start < end {
            let steady_prefixes = actions.iter().rev().find_map(|action| match &action.kind {
                ActionKind::Edit { client: other, prefixes } if *other == client && action.start <= start => {
                    Some(&prefixes[..])
                }
                _ => None,
            });
            let steady_prefixes = steady_prefixes.unwrap_or_default();
            let prefixes = remove_nested(&[steady_prefixes, &edit_prefixes(rng, steady_prefixes)].concat());
            let kind = ActionKind::Edit { client, prefixes: prefixes.into_iter().collect() };
            storms.push(Action { start, duration: None, kind });
            start += draw_duration(rng, max_interval);
        }
    }
    storms
}

/// Draws runs of switches, mostly between published paths. Some coincide with `actions`, and edits interleave with them.
pub(super) fn generate_switches(rng: &mut Rng, topology: &Topology, actions: &[Action]) -> Vec<Action> {
    let duration = actions.iter().map(|action| action.start).max().unwrap_or_default();
    let paths = Vec::from_iter(actions.iter().filter_map(|action| match &action.kind {
        ActionKind::Publish { path, .. } => Some(path.clone()),
        _ => None,
    }));
    let draw_target = |rng: &mut Rng| match (paths.is_empty(), rng.usize(..32)) {
        (false, 5..) => choose_item(rng, &paths),
        (_, depth) => draw_path(rng, depth.min(SEGMENTS.len())),
    };
    let mut switches = Vec::new();
    for client in topology.list_nodes(&[Role::Subscriber]) {
        for _ in 0..rng.usize(1..=4) {
            let mut start = draw_start(rng, duration, actions);
            let mut kind = ActionKind::Edit { client, prefixes: vec![draw_target(rng)] };
            for _ in 0..choose_item(rng, &[2, 4, 12, 30]) {
                switches.push(Action { start: start.min(duration), duration: None, kind });
                start += draw_scaled_duration(rng, &[0, 30, 300, 1_500, 1_500]);
                kind = match rng.u8(..4) {
                    0 => ActionKind::Toggle { client, prefix: draw_target(rng) },
                    _ => ActionKind::Switch {
                        client,
                        from_index: rng.usize(..12),
                        targets: (0..4).map(|_| draw_target(rng)).collect(),
                    },
                };
            }
        }
    }
    switches
}

/// Returns `prefixes` after one addition, removal, swap, widening or merge, narrowing or split.
fn edit_prefixes(rng: &mut Rng, prefixes: &[String]) -> Vec<String> {
    let mut prefixes = prefixes.to_vec();
    if prefixes.is_empty() {
        let depth = choose_item(rng, &[0, 0, 1, 2]);
        return vec![draw_path(rng, depth)];
    }
    let prefix = prefixes.swap_remove(rng.usize(..prefixes.len()));
    let stem = prefix.trim_end_matches('/');
    let children = match SEGMENTS.get(stem.matches('/').count()) {
        Some(segments) => segments.map(|segment| format!("{stem}/{segment}")).to_vec(),
        None => vec![prefix.clone()],
    };
    let depth = rng.usize(1..=SEGMENTS.len());
    match rng.u8(..9) {
        0 => prefixes.extend([prefix, draw_path(rng, depth)]),
        1 => {}
        2 => prefixes.clear(),
        3 => prefixes.push(draw_path(rng, depth)),
        4 | 5 => prefixes.push(prefix[..prefix.rfind('/').unwrap_or(0).max(1)].into()),
        6 => prefixes.push(choose_item(rng, &children)),
        _ => prefixes.extend(children),
    }
    remove_nested(&prefixes).into_iter().collect()
}

fn draw_path(rng: &mut Rng, depth: usize) -> String {
    // The bias makes tracks and prefixes meet more often.
    let segments: Vec<&str> =
        SEGMENTS[..depth].iter().map(|names| names[usize::from(rng.u8(..3) == 0)]).collect();
    format!("/{}", segments.join("/"))
}

/// Returns a time that is uniform within `duration`, or close to the start or end of an action.
fn draw_start(rng: &mut Rng, duration: Duration, actions: &[Action]) -> Duration {
    if actions.is_empty() || rng.bool() {
        return draw_duration(rng, duration);
    }
    let action = &actions[rng.usize(..actions.len())];
    let time = action.start + action.duration.filter(|_| rng.bool()).unwrap_or_default();
    let offset = draw_scaled_duration(rng, &[2, 30, 300]);
    if rng.bool() { time + offset } else { time.saturating_sub(offset) }
}
