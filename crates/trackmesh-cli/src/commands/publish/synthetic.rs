//! Publishes generated frames at a fixed rate.

use std::collections::HashSet;
use std::io::Write;
use std::time::Duration;

use anyhow::{bail, ensure};
use clap::value_parser;
use tokio::time::{Instant, sleep_until};
use trackmesh::limits::MAX_FRAME_BYTES;
use trackmesh::{Error, Path, PublishError, Publisher, TrackOptions};

#[derive(clap::Args)]
#[command(next_help_heading = "Synthetic tracks")]
pub struct SyntheticArgs {
    /// Paths of the tracks
    #[arg(value_name = "TRACK", required_unless_present = "json")]
    tracks: Vec<Path>,

    /// Publish TRACK/0 to TRACK/N-1 instead of each TRACK
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    count: Option<u32>,

    /// Frames per second of each track
    #[arg(long, default_value_t = 30, value_parser = value_parser!(u32).range(1..))]
    fps: u32,

    /// Frames in each group
    #[arg(long, value_name = "N", default_value_t = 30, value_parser = value_parser!(u32).range(1..))]
    group_frames: u32,

    /// Size of each frame
    #[arg(long, value_name = "N", default_value_t = 200)]
    #[arg(value_parser = value_parser!(u32).range(..=MAX_FRAME_BYTES as i64))]
    frame_bytes: u32,

    /// How long to publish, such as 20s or 5m [default: until SIGINT or SIGTERM]
    #[arg(long, value_parser = humantime::parse_duration)]
    duration: Option<Duration>,
}

impl SyntheticArgs {
    pub fn list_paths(&self, max_track_count: usize) -> anyhow::Result<Vec<Path>> {
        let mut distinct_paths = HashSet::new();
        if let Some(path) = self.tracks.iter().find(|path| !distinct_paths.insert(*path)) {
            bail!("track {path} is listed twice");
        }
        let Some(count) = self.count else {
            ensure!(!self.tracks.iter().any(Path::is_root), PublishError::RootPath);
            return Ok(self.tracks.clone());
        };
        let track_count = self.tracks.len().saturating_mul(count as usize);
        ensure!(
            track_count <= max_track_count,
            "`--count` gives {track_count} tracks, the limit is {max_track_count}"
        );
        let parents = self.tracks.iter().map(|parent| parent.as_str().trim_end_matches('/'));
        let paths =
            parents.flat_map(|parent| (0..count).map(move |index| format!("{parent}/{index}").parse()));
        Ok(paths.collect::<Result<_, _>>()?)
    }

    /// Each payload is the frame's number in its track as text, padded with spaces.
    pub async fn publish_tracks(
        &self,
        publisher: &Publisher,
        paths: Vec<Path>,
        options: TrackOptions,
    ) -> Result<(), Error> {
        let tracks = paths
            .into_iter()
            .map(|path| publisher.create_track_with(path, options))
            .collect::<Result<Vec<_>, _>>()?;
        tracing::info!(track_count = tracks.len(), fps = self.fps, "publishing");
        let mut payload = vec![b' '; self.frame_bytes as usize];
        let start = Instant::now();
        for frame_number in 0u64.. {
            let offset = Duration::from_secs(frame_number) / self.fps;
            if self.duration.is_some_and(|duration| offset >= duration) {
                break;
            }
            sleep_until(start + offset).await;
            // A payload that is too short holds the leading digits.
            let _ = write!(payload.as_mut_slice(), "{frame_number}");
            let is_group_start = frame_number.is_multiple_of(self.group_frames.into());
            for track in &tracks {
                publisher.wait_for_capacity().await?;
                publisher.write_frame(*track, is_group_start, &payload)?;
            }
        }
        Ok(())
    }
}
