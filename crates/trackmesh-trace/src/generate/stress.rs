//! Workloads that concentrate edits and route changes on the links between two edges.

use std::sync::Arc;

use super::plan::{EdgePair, Plan};
use crate::FrameFormat;

const BLOCK_COUNT: usize = 50;
const MAX_STEADY_TRACKS: usize = 10;
/// Above 50 edits/s, so that every sampled second reaches that rate.
const STORM_EDIT_INTERVAL_MS: usize = 16;
/// A burst begins once in this many edits (3 s).
const BURST_PERIOD_EDITS: usize = 188;
const BURST_EDITS: usize = 6;
const FLOOD_EDIT_INTERVAL_MS: usize = 20;

/// Many slow tracks in `/NAME/bulk/block-B`, and a few 50 fps tracks in `/NAME/steady` that stay
/// covered through every edit (P2).
pub(super) struct TrackSet {
    publisher: usize,
    pub steady_prefix: Arc<str>,
    steady_tracks: Vec<Arc<str>>,
    bulk_prefix: Arc<str>,
    block_prefixes: Vec<Arc<str>>,
    bulk_tracks: Vec<(Arc<str>, FrameFormat)>,
}

impl TrackSet {
    /// Publishes `track_count` tracks at `relay`.
    fn publish(plan: &mut Plan, name: &str, relay: usize, track_count: usize) -> Self {
        let steady_count = track_count.div_ceil(2).min(MAX_STEADY_TRACKS);
        let publisher = plan.add_publisher(format!("{name}-publisher"), vec![relay]);
        let block_prefixes: Vec<Arc<str>> =
            (0..BLOCK_COUNT).map(|block| format!("/{name}/bulk/block-{block}").into()).collect();
        let create_bulk_track = |index: usize| {
            let fps = if (index / BLOCK_COUNT).is_multiple_of(50) { 25.0 } else { 1.0 };
            (
                format!("{}/track-{index}", block_prefixes[index % BLOCK_COUNT]).into(),
                plan.create_format(fps, 2.0, 200),
            )
        };
        let bulk_tracks: Vec<(Arc<str>, FrameFormat)> =
            (0..track_count - steady_count).map(create_bulk_track).collect();
        let steady_tracks: Vec<Arc<str>> =
            (0..steady_count).map(|index| format!("/{name}/steady/track-{index}").into()).collect();
        let steady_format = plan.create_format(50.0, 1.0, 200);
        for (track, format) in
            steady_tracks.iter().map(|track| (track.clone(), steady_format)).chain(bulk_tracks.clone())
        {
            let start_ms = plan.draw_start_time();
            plan.publish_track(start_ms, publisher, &track, format);
        }
        let [steady_prefix, bulk_prefix] =
            ["steady", "bulk"].map(|segment| format!("/{name}/{segment}").into());
        Self { publisher, steady_prefix, steady_tracks, bulk_prefix, block_prefixes, bulk_tracks }
    }
}

/// Returns the time of the first storm edit at or after `at_ms`.
pub(super) fn align_to_storm_edit(plan: &Plan, at_ms: u64) -> u64 {
    plan.get_edit_window().step_by(STORM_EDIT_INTERVAL_MS).find(|edit_ms| *edit_ms >= at_ms).unwrap_or(at_ms)
}

/// Each edge publishes half of `track_count`, and edits its interest in the other's half at the
/// same instants, so that edits cross. Each edit moves to a block that was not requested recently,
/// so no relay can absorb it. In a burst one side widens to all blocks while the other narrows,
/// and half of the covered tracks restart with a new epoch.
pub(super) fn add_edit_storm(plan: &mut Plan, pair: EdgePair, track_count: usize) -> [TrackSet; 2] {
    let sets = [0, 1].map(|side| {
        TrackSet::publish(plan, &format!("storm-{side}"), pair.edges[side], (track_count + side) / 2)
    });
    for (side, set) in sets.iter().enumerate() {
        let subscriber = plan.add_subscriber(format!("storm-{side}-subscriber"), vec![pair.edges[1 - side]]);
        let mut blocks = set.block_prefixes.clone();
        plan.rng.shuffle(&mut blocks);
        for (edit_index, at_ms) in plan.get_edit_window().step_by(STORM_EDIT_INTERVAL_MS).enumerate() {
            let mut prefixes =
                if plan.rng.bool() { vec![set.steady_prefix.clone()] } else { set.steady_tracks.clone() };
            prefixes.extend((0..3).map(|offset| blocks[(edit_index + offset) % BLOCK_COUNT].clone()));
            let burst_index = (edit_index + BURST_PERIOD_EDITS / 2 - side * BURST_EDITS) % BURST_PERIOD_EDITS;
            match burst_index {
                BURST_EDITS.. => {}
                _ if burst_index.is_multiple_of(2) => prefixes.push(set.bulk_prefix.clone()),
                _ => prefixes.extend(blocks.clone()),
            }
            plan.set_interest(at_ms, subscriber, prefixes);
            if burst_index == BURST_EDITS / 2 {
                for (track, format) in set.bulk_tracks.iter().skip(plan.rng.usize(..2)).step_by(2) {
                    plan.publish_track(at_ms, set.publisher, track, *format);
                }
            }
        }
    }
    sets
}

/// The second edge covers `track_count` tracks of the first. For half of the time it alternates
/// between their prefix and its children, which keeps coverage; then it adds and removes the prefix.
pub(super) fn add_snapshot_flood(plan: &mut Plan, pair: EdgePair, track_count: usize) -> TrackSet {
    let set = TrackSet::publish(plan, "flood", pair.edges[0], track_count);
    let subscriber = plan.add_subscriber("flood-subscriber".into(), vec![pair.edges[1]]);
    let window = plan.get_edit_window();
    // The initial listing gets an interval of its own, so that it does not count as a cost of rekeying.
    let edit_times =
        [window.start].into_iter().chain((2 * window.start..window.end).step_by(FLOOD_EDIT_INTERVAL_MS));
    for (edit_index, at_ms) in edit_times.enumerate() {
        let mut prefixes = vec![set.steady_prefix.clone()];
        if edit_index.is_multiple_of(2) {
            prefixes.push(set.bulk_prefix.clone());
        } else if at_ms < plan.get_time(50) {
            prefixes.extend(set.block_prefixes.clone());
        }
        plan.set_interest(at_ms, subscriber, prefixes);
    }
    set
}
