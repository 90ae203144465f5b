//! A cup final: thousands of viewers on each edge, who switch together at a goal.
//!
//! Times are those of a trace of [`DURATION_MS`], and are scaled to the requested duration.

use std::ops::Range;
use std::sync::Arc;

use rustc_hash::FxHashMap;

use super::mesh::CUP_REGIONS;
use super::plan::Plan;
use super::{Failure, Options};
use crate::path::build_prefixes;
use crate::{Action, Fault, FrameFormat, Prefixes};

pub(super) const DURATION_MS: u64 = 34_000;
const ARRIVAL_WINDOW_MS: Range<u64> = 2_000..12_000;
const GOAL_TIMES_MS: [u64; 2] = [14_000, 23_000];
/// A replay starts this long before its goal, and a failure this long after the second goal.
const GOAL_OFFSET_MS: u64 = 300;
const SURGE_MS: u64 = 1_000;
const REPLAY_MS: u64 = 4_000;
const DOWNTIME_MS: u64 = 5_000;
const MIN_EDIT_INTERVAL_MS: u64 = 500;
const MEAN_EDIT_INTERVAL_MS: u64 = 10_000;
const LAST_EDIT_MS: u64 = 31_000;

/// Each rendition's name, frames per second, frame bytes and keyframe bytes. The last has 3 Mbit/s, and only the
/// final has it.
const RENDITIONS: [(&str, f64, usize, usize); 3] =
    [("low", 25.0, 100, 800), ("high", 30.0, 200, 1_800), ("full", 30.0, 10_800, 110_000)];
const FULL_RENDITION_SHARE: f64 = 0.01;
const FINAL_SHARE: f64 = 0.7;
const FINAL_CAMERA_COUNT: usize = 12;
const OTHER_CAMERA_COUNT: usize = 3;
/// The final's commentary for each region. Other matches have the first.
const LANGUAGES: [&str; CUP_REGIONS.len()] = ["en", "es", "pt", "ja"];

#[derive(Clone, Copy, Eq, Hash, Ord, PartialEq, PartialOrd)]
enum Angle {
    Camera(usize),
    Replay(usize),
}

#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd)]
enum ViewerAction {
    Flip,
    WatchReplay(usize),
    Return,
}

/// One camera and one commentary.
#[derive(Clone, Copy, Eq, Hash, PartialEq)]
struct View {
    /// `None` is the final.
    other_match: Option<usize>,
    angle: Angle,
    rendition: usize,
    language: usize,
}

impl View {
    fn build_video_path(self) -> Arc<str> {
        let (prefix, rendition) = (build_match_prefix(self.other_match), RENDITIONS[self.rendition].0);
        match self.angle {
            Angle::Camera(index) => format!("{prefix}/cam-{}/{rendition}", index + 1).into(),
            Angle::Replay(index) => format!("{prefix}/replay-{}/{rendition}", index + 1).into(),
        }
    }
}

fn build_match_prefix(other_match: Option<usize>) -> String {
    other_match.map_or("/cup/final".into(), |index| format!("/league/match-{}", index + 1))
}

fn build_audio_path(other_match: Option<usize>, language: usize) -> Arc<str> {
    format!("{}/audio/{}", build_match_prefix(other_match), LANGUAGES[language]).into()
}

/// Draws indexes in proportion to their weights.
struct WeightedIndex(Vec<f64>);

impl WeightedIndex {
    fn new(weights: impl Iterator<Item = f64>) -> Self {
        let sums = weights.scan(0.0, |sum, weight| {
            *sum += weight;
            Some(*sum)
        });
        Self(sums.collect())
    }

    fn with_zipf_weights(count: usize) -> Self {
        Self::new((1..=count).map(|rank| 1.0 / rank as f64))
    }

    fn draw_index(&self, rng: &mut fastrand::Rng) -> usize {
        let value = rng.f64() * self.0[self.0.len() - 1];
        self.0[..self.0.len() - 1].partition_point(|sum| *sum <= value)
    }
}

pub(super) fn plan_cup_final(plan: &mut Plan, options: &Options) {
    add_publishers(plan, options.get_match_count());
    add_viewers(plan, options.get_match_count());
    add_failure(plan, options.failure.unwrap_or(Failure::HubCrash));
}

fn scale_time(plan: &Plan, time_ms: u64) -> u64 {
    time_ms * plan.sizes.duration_ms / DURATION_MS
}

/// Returns an edge, and a fallback at the region's other site. A site is the relays of one parity.
fn draw_client_relays(plan: &mut Plan, region: usize, index: usize) -> Vec<usize> {
    let edges = &plan.regions[region].edges;
    let index = index % edges.len();
    let other_site = Vec::from_iter(edges.iter().skip(1 - index % 2).step_by(2));
    vec![edges[index], *other_site[plan.rng.usize(..other_site.len())]]
}

fn add_publishers(plan: &mut Plan, match_count: usize) {
    let mut venues = Vec::new();
    for region in 0..plan.regions.len() {
        for index in 0..plan.regions[region].edges.len() {
            let relays = draw_client_relays(plan, region, index);
            venues.push(plan.add_publisher(format!("venue-{}", venues.len()), relays));
        }
    }
    let relays = draw_client_relays(plan, 1, 0);
    let stadium = plan.add_publisher("stadium".into(), relays);
    (0..FINAL_CAMERA_COUNT).for_each(|index| publish_angle(plan, 0, stadium, None, Angle::Camera(index)));
    (0..LANGUAGES.len()).for_each(|language| publish_audio(plan, 0, stadium, None, language));
    for (index, goal_ms) in GOAL_TIMES_MS.into_iter().enumerate() {
        publish_angle(plan, goal_ms - GOAL_OFFSET_MS, stadium, None, Angle::Replay(index));
    }
    for index in 0..match_count {
        let (venue, start_ms) = (venues[index % venues.len()], plan.rng.u64(..1_000));
        for camera in 0..OTHER_CAMERA_COUNT {
            publish_angle(plan, start_ms, venue, Some(index), Angle::Camera(camera));
        }
        publish_audio(plan, start_ms, venue, Some(index), 0);
    }
}

fn publish_angle(plan: &mut Plan, start_ms: u64, publisher: usize, other_match: Option<usize>, angle: Angle) {
    let group_seconds = if other_match.is_none() || plan.rng.bool() { 2.0 } else { 1.0 };
    let renditions = &RENDITIONS[..RENDITIONS.len() - usize::from(other_match.is_some())];
    for (rendition, &(_, fps, frame_bytes, keyframe_bytes)) in renditions.iter().enumerate() {
        let path = View { other_match, angle, rendition, language: 0 }.build_video_path();
        let format = FrameFormat { keyframe_bytes, ..plan.create_format(fps, group_seconds, frame_bytes) };
        plan.publish_track(scale_time(plan, start_ms), publisher, &path, format);
    }
}

fn publish_audio(
    plan: &mut Plan,
    start_ms: u64,
    publisher: usize,
    other_match: Option<usize>,
    language: usize,
) {
    let (path, format) = (build_audio_path(other_match, language), plan.create_format(50.0, 1.0, 80));
    plan.publish_track(scale_time(plan, start_ms), publisher, &path, format);
}

fn add_viewers(plan: &mut Plan, match_count: usize) {
    let regions = WeightedIndex::new(CUP_REGIONS.iter().map(|region| region.1));
    let [matches, final_cameras, other_cameras] =
        [match_count, FINAL_CAMERA_COUNT, OTHER_CAMERA_COUNT].map(WeightedIndex::with_zipf_weights);
    // Millions of edits share a few thousand interest sets.
    let mut interest_sets: FxHashMap<View, Prefixes> = FxHashMap::default();
    for index in 0..plan.sizes.viewer_count {
        let (region, watches_final) = (regions.draw_index(&mut plan.rng), plan.rng.f64() < FINAL_SHARE);
        let relays = draw_client_relays(plan, region, index);
        let subscriber = plan.add_subscriber(format!("viewer-{}", index + 1), relays);
        let has_full_rendition = watches_final && plan.rng.f64() < FULL_RENDITION_SHARE;
        let rendition = if has_full_rendition { 2 } else { plan.rng.usize(..2) };
        let (language, cameras) = if watches_final { (region, &final_cameras) } else { (0, &other_cameras) };
        let mut view = View { other_match: None, angle: Angle::Camera(0), rendition, language };
        for (at_ms, action) in draw_actions(&mut plan.rng) {
            if action == ViewerAction::Flip {
                if !watches_final && (view.other_match.is_none() || plan.rng.bool()) {
                    view.other_match = Some(matches.draw_index(&mut plan.rng));
                }
                view.angle = Angle::Camera(cameras.draw_index(&mut plan.rng));
            } else if !watches_final {
                continue;
            }
            let view = match action {
                ViewerAction::WatchReplay(goal) => View { angle: Angle::Replay(goal), ..view },
                _ => view,
            };
            let prefixes = interest_sets.entry(view).or_insert_with(|| {
                build_prefixes(vec![view.build_video_path(), build_audio_path(view.other_match, language)])
            });
            plan.add_action(
                scale_time(plan, at_ms),
                Action::Interest { subscriber, prefixes: prefixes.clone() },
            );
        }
    }
}

/// Returns one viewer's actions in ascending time. The first is a flip.
fn draw_actions(rng: &mut fastrand::Rng) -> Vec<(u64, ViewerAction)> {
    let (mut at_ms, mut actions) = (rng.u64(ARRIVAL_WINDOW_MS), Vec::new());
    while at_ms < LAST_EDIT_MS {
        actions.push((at_ms, ViewerAction::Flip));
        let mean_ms = (MEAN_EDIT_INTERVAL_MS - MIN_EDIT_INTERVAL_MS) as f64;
        at_ms += MIN_EDIT_INTERVAL_MS + (-(1.0 - rng.f64()).ln() * mean_ms) as u64;
    }
    for (goal, goal_ms) in GOAL_TIMES_MS.into_iter().enumerate() {
        if rng.bool() {
            let [start_ms, end_ms] =
                [0, REPLAY_MS].map(|offset_ms| goal_ms + offset_ms + rng.u64(..SURGE_MS));
            let busy_window = start_ms - MIN_EDIT_INTERVAL_MS..end_ms + MIN_EDIT_INTERVAL_MS;
            actions.retain(|(at_ms, _)| !busy_window.contains(at_ms));
            actions.extend([(start_ms, ViewerAction::WatchReplay(goal)), (end_ms, ViewerAction::Return)]);
        }
    }
    actions.sort_unstable();
    actions
}

fn add_failure(plan: &mut Plan, failure: Failure) {
    let region = &plan.regions[0];
    let relays: Vec<usize> = match failure {
        Failure::None => return,
        Failure::HubCrash | Failure::HubFreeze => vec![region.hubs[0]],
        Failure::SiteCrash | Failure::SiteFreeze => [&region.hubs, &region.edges]
            .into_iter()
            .flat_map(|tier| tier.iter().step_by(2))
            .copied()
            .collect(),
    };
    let [start_ms, end_ms] =
        [0, DOWNTIME_MS].map(|offset_ms| scale_time(plan, GOAL_TIMES_MS[1] + GOAL_OFFSET_MS + offset_ms));
    for relay in relays {
        if matches!(failure, Failure::HubCrash | Failure::SiteCrash) {
            plan.kill_relay(start_ms, Some(relay), Some(end_ms - start_ms));
        } else {
            plan.add_action(start_ms, Action::Fault(Fault::Pause { relay }));
            plan.add_action(end_ms, Action::Fault(Fault::Resume { relay }));
        }
    }
}
