//! Saves the recent past of a broadcast as fragmented MP4. It reads the mesh's caches, and `moq_mux` writes the file.

mod recording;

use std::io::Write;
use std::task::Poll;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use hang::catalog::Container;
use moq_mux::catalog::hang::Catalog;
use moq_mux::catalog::{CatalogFormat, Consumer, Stream};
use moq_mux::container::fmp4::Export;
use moq_net::{Timestamp, broadcast, group, kio, origin, track};
use trackmesh::{ClientOptions, Path, Prefix, PrefixSet, Subscriber};

use self::recording::{Recorder, Recording};
use crate::names::build_track_path;

const CATALOG_NAME: &str = "catalog.json";
/// The time for the rest of an open group to follow its first frame.
const BURST_DURATION: Duration = Duration::from_millis(500);
/// The audio must reach back to the keyframe before the clip's start, so this exceeds the usual groups.
const REWIND_MARGIN: Duration = Duration::from_secs(6);
/// The oldest retained group is accepted if it begins at most this long after the requested start.
const MAX_SHORTFALL: Duration = Duration::from_secs(1);

/// What [`save_clip`] saves.
pub struct ClipConfig {
    pub relays: Vec<String>,
    pub client_options: ClientOptions,
    pub broadcast: Prefix,
    /// How long ago the clip starts.
    pub age: Duration,
    /// It may extend beyond the present.
    pub duration: Duration,
    /// `None` selects the best rendition.
    pub video_track: Option<String>,
    /// `None` selects the first rendition.
    pub audio_track: Option<String>,
}

/// What [`save_clip`] has saved.
pub struct ClipSummary {
    pub track_names: Vec<String>,
    pub duration: Duration,
    /// What the clip lacks.
    pub warnings: Vec<String>,
}

/// A catalog that never changes.
struct FixedCatalog(Option<Catalog>);

impl Stream for FixedCatalog {
    type Ext = ();

    fn poll_next(&mut self, _waiter: &kio::Waiter) -> Poll<moq_mux::Result<Option<Catalog>>> {
        Poll::Ready(Ok(self.0.take()))
    }
}

/// Returns `requested` if it is among `names`, and otherwise their first. `flag` names the parameter.
fn select_name<'a>(
    names: impl Iterator<Item = &'a String>,
    requested: &Option<String>,
    flag: &str,
) -> anyhow::Result<Option<String>> {
    let names = Vec::from_iter(names);
    match requested {
        Some(name) if !names.contains(&name) => bail!("`{flag}` is {name:?}, and the catalog has {names:?}"),
        _ => Ok(requested.clone().or(names.first().map(ToString::to_string))),
    }
}

/// Returns the current catalog, with only the selected renditions.
async fn read_catalog(
    config: &ClipConfig,
    subscriber: &mut Subscriber,
    local: &broadcast::Producer,
) -> anyhow::Result<Catalog> {
    let (path, mut recorder) = (build_track_path(&config.broadcast, CATALOG_NAME)?, Recorder::default());
    subscriber.set_interest(PrefixSet::from_iter([path.clone()]));
    recorder
        .receive_first_frame(subscriber, &path)
        .await
        .context("the broadcast has no live hang catalog")?;
    let mut groups = recorder.take_recording(&path).groups;
    let track = local.create_track(CATALOG_NAME, None)?;
    let mut group = track.append_group()?;
    for (timestamp, payload) in groups.pop_last().into_iter().flat_map(|(_, frames)| frames) {
        group.write_frame(timestamp, payload)?;
    }
    let mut catalogs = Consumer::<()>::new(&local.consume(), CatalogFormat::Hang).await?;
    let mut catalog =
        catalogs.next().await.context("the catalog is malformed")?.context("the catalog is empty")?;
    catalog.video.renditions.retain(|_, rendition| rendition.broadcast.is_none());
    catalog.audio.renditions.retain(|_, rendition| rendition.broadcast.is_none());
    let video = select_name(catalog.video.ranked().map(|(name, _)| name), &config.video_track, "--video")?;
    let audio = select_name(catalog.audio.renditions.keys(), &config.audio_track, "--audio")?;
    catalog.video.renditions.retain(|name, _| Some(name) == video.as_ref());
    catalog.audio.renditions.retain(|name, _| Some(name) == audio.as_ref());
    Ok(catalog)
}

/// Returns a recording of each of `paths`, from the keyframe of the first at or before the clip's start.
async fn record_tracks(
    config: &ClipConfig,
    mut live: Subscriber,
    paths: &[Path],
    start_time: Instant,
) -> anyhow::Result<Vec<Recording>> {
    let mut recorder = Recorder::default();
    live.set_interest(PrefixSet::from_iter([paths[0].clone()]));
    recorder.receive_first_frame(&mut live, &paths[0]).await?;
    recorder.receive_for(&mut live, BURST_DURATION).await?;
    let live_time = recorder.take_recording(&paths[0]).get_end_time().saturating_sub(start_time.elapsed());
    live.close().await;

    let options =
        config.client_options.clone().with_rewind(config.age + start_time.elapsed() + REWIND_MARGIN);
    let (mut subscriber, mut recorder) =
        (Subscriber::connect(&config.relays, options).await?, Recorder::default());
    subscriber.set_interest(paths.iter().cloned().collect());
    recorder.receive_first_frame(&mut subscriber, &paths[0]).await?;
    let available = live_time.saturating_sub(recorder.get_start_time(&paths[0]));
    ensure!(
        available + MAX_SHORTFALL >= config.age,
        "`--from` is {:.0?} ago, and the mesh has only the last {} s of {}: it is younger than that, or the \
         `cache_duration` of its encoder's relay is shorter",
        config.age,
        available.as_secs(),
        paths[0]
    );
    let end = (live_time + config.duration).saturating_sub(config.age);
    recorder.receive_until_time(&mut subscriber, paths, end).await?;
    let mut recordings = Vec::from_iter(paths.iter().map(|path| recorder.take_recording(path)));
    let start = recordings[0].trim_groups(live_time.saturating_sub(config.age)..end);
    for audio in &mut recordings[1..] {
        audio.trim_groups(start..end);
        audio.trim_first_group(start);
    }
    subscriber.close().await;
    Ok(recordings)
}

/// Writes `recording` as track `name`. The legacy container's timestamps are moved by `start`, so that the file starts at 0.
fn write_track(
    local: &broadcast::Producer,
    name: &str,
    recording: &Recording,
    start: Option<Duration>,
) -> anyhow::Result<track::Producer> {
    let producer = local.create_track(
        name,
        track::Info::default().with_timescale(hang::container::TIMESCALE).with_max_age(Duration::MAX),
    )?;
    for (sequence, frames) in (0..).zip(recording.groups.values()) {
        let mut group = producer.create_group(group::Info { sequence })?;
        for (timestamp, payload) in frames {
            let Some(start) = start else {
                group.write_frame(*timestamp, payload.clone())?;
                continue;
            };
            let mut frame = hang::container::Frame::decode(payload.clone())?;
            frame.timestamp = Timestamp::from_micros(
                Duration::from(frame.timestamp).saturating_sub(start).as_micros() as u64,
            )?;
            frame.write_to(&mut group)?;
        }
        group.finish()?;
    }
    producer.finish()?;
    Ok(producer)
}

/// Writes the clip to `output`. It has one video and one audio rendition, as far as the broadcast has them.
pub async fn save_clip(config: &ClipConfig, output: &mut impl Write) -> anyhow::Result<ClipSummary> {
    let (start_time, origin) = (Instant::now(), moq_tokio::origin::spawn());
    let local = origin.publish("clip", origin::Route::default())?;
    let mut live = Subscriber::connect(&config.relays, config.client_options.clone()).await?;
    let catalog = read_catalog(config, &mut live, &local).await?;
    let video = catalog.video.renditions.iter().map(|(name, rendition)| (name.clone(), &rendition.container));
    let (names, containers): (Vec<_>, Vec<_>) = video
        .chain(catalog.audio.renditions.iter().map(|(name, rendition)| (name.clone(), &rendition.container)))
        .unzip();
    ensure!(!names.is_empty(), "the catalog of {} has no video and no audio", config.broadcast);
    let is_legacy = containers.into_iter().all(|container| matches!(container, Container::Legacy));
    let paths =
        names.iter().map(|name| build_track_path(&config.broadcast, name)).collect::<Result<Vec<_>, _>>()?;
    let recordings = record_tracks(config, live, &paths, start_time).await?;
    ensure!(!recordings[0].groups.is_empty(), "{} has no frame in the requested time", paths[0]);

    let start = recordings.iter().map(Recording::get_start_time).min().unwrap_or_default();
    let write_recording =
        |(name, recording): (&String, _)| write_track(&local, name, recording, is_legacy.then_some(start));
    let _tracks = names.iter().zip(&recordings).map(write_recording).collect::<anyhow::Result<Vec<_>>>()?;
    let source = moq_mux::Source::new(origin.consume(), "clip");
    let mut export = Export::new(source, FixedCatalog(Some(catalog))).with_max_age(Duration::MAX);
    while let Some(chunk) = export.next().await.context("cannot write the tracks as MP4")? {
        output.write_all(&chunk)?;
    }
    Ok(ClipSummary {
        duration: recordings[0].get_end_time().saturating_sub(start),
        track_names: names,
        warnings: recordings.into_iter().flat_map(|recording| recording.warnings).collect(),
    })
}
