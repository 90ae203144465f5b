//! The tracks of a match night: `/league-L/match-M/cam-C/RENDITION`.

use std::sync::Arc;

use super::Options;
use super::mesh::list_with_partner;
use super::plan::Plan;
use super::video::{self, VideoBudget};
use crate::{DEFAULT_PRIORITY, FrameFormat, RecordError};

/// The name and the frame rate of each track of a camera.
const RENDITIONS: [(&str, f64); 5] =
    [("720p", 30.0), ("1080p", 50.0), ("360p", 25.0), ("audio", 50.0), ("telemetry", 1.0)];
const MAX_CAMERAS_PER_MATCH: usize = 12;
const MATCHES_PER_LEAGUE: usize = 20;
const FRAME_BYTES: usize = 200;
const VIDEO_FRAME_BYTES: usize = 12_500;
/// The frame rate of a match beyond the publish budget is divided by this.
const SLOWDOWN: f64 = 25.0;

pub(super) struct Match {
    pub prefix: Arc<str>,
    /// In descending popularity.
    pub cameras: Vec<Camera>,
}

pub(super) struct Camera {
    pub prefix: Arc<str>,
    pub tracks: Vec<Arc<str>>,
}

/// The tracks of one camera, and when they are published.
struct CameraSchedule<'a> {
    camera: &'a Camera,
    match_rank: usize,
    is_full_rate: bool,
    formats: Vec<FrameFormat>,
    toggle_times: Vec<u64>,
}

/// Publishes `track_count` paths within the budgets of `options`. Returns the matches in descending popularity.
pub(super) fn publish_matches(
    plan: &mut Plan,
    track_count: usize,
    options: &Options,
) -> Result<Vec<Match>, RecordError> {
    let matches = name_matches(track_count, plan.sizes.origin_count);
    let publishers = add_publishers(plan, matches.len());
    let mut schedules = schedule_cameras(plan, &matches, track_count, options);
    if let Some(mbit_s) = options.get_video_mbit_s() {
        assign_video_sizes(&mut schedules, mbit_s)?;
    }
    for CameraSchedule { camera, match_rank, formats, toggle_times, .. } in schedules {
        let publisher = publishers[match_rank % publishers.len()];
        for (track_index, (track, format)) in camera.tracks.iter().zip(formats).enumerate() {
            let priority = if options.video { video::get_priority(track_index) } else { DEFAULT_PRIORITY };
            for span in toggle_times.chunks(2) {
                plan.publish_with_priority(span[0], publisher, track, format, priority);
                span[1..].iter().for_each(|end_ms| plan.unpublish_track(*end_ms, publisher, track));
            }
        }
    }
    Ok(matches)
}

/// Gives video sizes to as many of the most popular cameras as `mbit_s` allows.
fn assign_video_sizes(schedules: &mut [CameraSchedule<'_>], mbit_s: f64) -> Result<(), RecordError> {
    let mut budget = VideoBudget::new(mbit_s, schedules.iter().flat_map(|schedule| &schedule.formats))?;
    for schedule in schedules.iter_mut().filter(|schedule| schedule.is_full_rate) {
        let video_formats = (schedule.formats.iter().zip(RENDITIONS).enumerate())
            .map(|(track_index, (format, (_, fps)))| video::resize_frames(*format, track_index, fps))
            .collect();
        budget.upgrade_camera(&mut schedule.formats, video_formats);
    }
    Ok(())
}

/// Returns schedules with about `publish_rate` frames per second or less.
fn schedule_cameras<'a>(
    plan: &mut Plan,
    matches: &'a [Match],
    track_count: usize,
    options: &Options,
) -> Vec<CameraSchedule<'a>> {
    let mean_fps = RENDITIONS.iter().map(|(_, fps)| fps).sum::<f64>() / RENDITIONS.len() as f64;
    let full_rate = plan.create_format(mean_fps, 1.0, FRAME_BYTES).fps * track_count as f64;
    let full_rate_share = (options.publish_rate as f64 / full_rate * SLOWDOWN - 1.0) / (SLOWDOWN - 1.0);
    let full_rate_match_count = ((full_rate_share * matches.len() as f64) as usize).max(1);

    let cameras = matches
        .iter()
        .enumerate()
        .flat_map(|(rank, game)| game.cameras.iter().map(move |camera| (rank, camera)));
    let schedule_camera = |(camera_index, (match_rank, camera)): (usize, (usize, &'a Camera))| {
        let is_full_rate = match_rank < full_rate_match_count;
        let slowdown = if is_full_rate { 1.0 } else { SLOWDOWN };
        let group_seconds = 1.0 + plan.rng.f64();
        let toggle_times = draw_toggle_times(plan, camera_index);
        let create_format = |track_index: usize| {
            // Fixed positions, so that the seed does not decide how popular the large tracks are.
            let is_video_size = !options.video && track_index == 0 && camera_index % 100 == 26;
            let frame_bytes = if is_video_size { VIDEO_FRAME_BYTES } else { FRAME_BYTES };
            plan.create_format(RENDITIONS[track_index].1 / slowdown, group_seconds, frame_bytes)
        };
        let formats = (0..camera.tracks.len()).map(create_format).collect();
        CameraSchedule { camera, match_rank, is_full_rate, formats, toggle_times }
    };
    cameras.enumerate().map(schedule_camera).collect()
}

/// Returns the times at which a camera starts, ends, and starts again. One in 20 does each of:
/// start late, end early, and pause.
fn draw_toggle_times(plan: &mut Plan, camera_index: usize) -> Vec<u64> {
    let start_ms = plan.draw_start_time();
    let change_ms = plan.rng.u64(plan.get_time(15)..plan.get_time(65));
    match camera_index % 20 {
        5 => vec![change_ms],
        10 => vec![start_ms, change_ms],
        15 => vec![start_ms, change_ms, change_ms + plan.rng.u64(..plan.get_time(20))],
        _ => vec![start_ms],
    }
}

fn name_matches(track_count: usize, origin_count: usize) -> Vec<Match> {
    let camera_count = track_count.div_ceil(RENDITIONS.len());
    let cameras_per_match = (camera_count / origin_count).clamp(1, MAX_CAMERAS_PER_MATCH);
    let name_match = |rank: usize| {
        let prefix = format!("/league-{}/match-{}", rank / MATCHES_PER_LEAGUE + 1, rank + 1);
        let name_camera = |camera_index: usize| {
            let prefix = format!("{prefix}/cam-{}", camera_index % cameras_per_match + 1);
            let renditions = RENDITIONS.iter().take(track_count - camera_index * RENDITIONS.len());
            Camera {
                tracks: renditions.map(|(name, _)| format!("{prefix}/{name}").into()).collect(),
                prefix: prefix.into(),
            }
        };
        let cameras =
            (rank * cameras_per_match..camera_count).take(cameras_per_match).map(name_camera).collect();
        Match { cameras, prefix: prefix.into() }
    };
    (0..camera_count.div_ceil(cameras_per_match)).map(name_match).collect()
}

/// Adds one publisher for each origin: random edges first, then hubs, then cores.
fn add_publishers(plan: &mut Plan, match_count: usize) -> Vec<usize> {
    let mut candidates = Vec::new();
    for region in &plan.regions {
        for (level, tier) in region.list_tiers().into_iter().enumerate() {
            candidates.extend((0..tier.len()).map(|index| (level, list_with_partner(tier, index))));
        }
    }
    plan.rng.shuffle(&mut candidates);
    candidates.sort_by_key(|(level, _)| *level);
    candidates.truncate(plan.sizes.origin_count.min(match_count));
    (candidates.into_iter().zip(1..))
        .map(|((_, relays), number)| plan.add_publisher(format!("venue-{number}"), relays))
        .collect()
}
