//! Collects the MoQ groups of a few mesh tracks in memory.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use moq_net::{Timescale, Timestamp};
use tokio::time::{Instant, timeout_at};
use trackmesh::{Event, Path, Subscriber};

use crate::message::{Message, parse_timestamp};

/// How long a track may have no frame. It is the default retention, after which a break loses frames.
const FRAME_TIMEOUT: Duration = Duration::from_secs(10);
/// About an hour at 4.5 Mbit/s.
const MAX_RECORDED_BYTES: usize = 2 << 30;

#[derive(Default)]
pub(super) struct Recording {
    /// The frames of each group, by sequence. A group that was cut short has its first ones, which decode.
    pub groups: BTreeMap<u64, Vec<(Timestamp, Bytes)>>,
    pub warnings: Vec<String>,
    timescale: Option<Timescale>,
    open_sequence: Option<u64>,
    /// The next epoch is from another encoder, whose timestamps and codecs may differ.
    has_ended: bool,
}

impl Recording {
    pub(super) fn get_start_time(&self) -> Duration {
        self.groups.values().next().map_or(Duration::MAX, |frames| frames[0].0.into())
    }

    pub(super) fn get_end_time(&self) -> Duration {
        let frames = self.groups.values().next_back().into_iter().flatten();
        frames.map(|(timestamp, _)| Duration::from(*timestamp)).max().unwrap_or_default()
    }

    /// Keeps the groups from the one that has `range.start`, and no frame after the last within `range`. Returns the new start.
    pub(super) fn trim_groups(&mut self, range: Range<Duration>) -> Duration {
        let is_early = |frames: &[(Timestamp, Bytes)]| Duration::from(frames[0].0) <= range.start;
        let first_sequence =
            self.groups.iter().rfind(|(_, frames)| is_early(frames)).map_or(0, |(sequence, _)| *sequence);
        self.groups.retain(|sequence, frames| {
            let last_index = frames.iter().rposition(|(timestamp, _)| Duration::from(*timestamp) < range.end);
            frames.truncate(last_index.map_or(0, |index| index + 1));
            *sequence >= first_sequence && !frames.is_empty()
        });
        self.get_start_time()
    }

    /// Removes the frames of the first group that end before `start`. Only audio decodes without them.
    pub(super) fn trim_first_group(&mut self, start: Duration) {
        if let Some(frames) = self.groups.values_mut().next() {
            let first_index = frames.iter().rposition(|(timestamp, _)| Duration::from(*timestamp) <= start);
            frames.drain(..first_index.unwrap_or(0));
        }
    }

    fn append_message(&mut self, message: Message) -> moq_net::Result<()> {
        match message {
            Message::TrackInfo(info) => self.timescale = Some(info.timescale),
            // The mesh repeats the last group of a quiet track.
            Message::GroupStart { sequence } => {
                self.open_sequence = (!self.groups.contains_key(&sequence)).then_some(sequence)
            }
            Message::Frame { timestamp, payload } => {
                if let Some((sequence, timescale)) = self.open_sequence.zip(self.timescale) {
                    self.groups
                        .entry(sequence)
                        .or_default()
                        .push((parse_timestamp(timestamp, timescale)?, payload));
                }
            }
            Message::GroupEnd | Message::GroupAbort => self.open_sequence = None,
            Message::TrackEnd | Message::Datagram { .. } => {}
        }
        Ok(())
    }
}

#[derive(Default)]
pub(super) struct Recorder {
    recordings: HashMap<Path, Recording>,
    byte_count: usize,
}

impl Recorder {
    pub(super) fn take_recording(&mut self, path: &Path) -> Recording {
        self.recordings.remove(path).unwrap_or_default()
    }

    pub(super) fn get_start_time(&self, path: &Path) -> Duration {
        self.recordings.get(path).map_or(Duration::MAX, Recording::get_start_time)
    }

    /// Returns the next event after recording it, or `None` at `deadline`.
    async fn receive_event(
        &mut self,
        subscriber: &mut Subscriber,
        deadline: Instant,
    ) -> anyhow::Result<Option<Event>> {
        let Ok(event) = timeout_at(deadline, subscriber.receive_event()).await else { return Ok(None) };
        let event = event?;
        match &event {
            Event::Frame(frame) => {
                let recording = self.recordings.entry(frame.track.clone()).or_default();
                if !recording.has_ended {
                    let message = Message::decode(frame.payload.clone());
                    let message =
                        message.with_context(|| format!("{} is not from a MoQ encoder", frame.track))?;
                    recording
                        .append_message(message)
                        .with_context(|| format!("{} is malformed", frame.track))?;
                    self.byte_count += frame.payload.len();
                    ensure!(self.byte_count <= MAX_RECORDED_BYTES, "the clip exceeds the limit of 2 GiB");
                }
            }
            Event::Gap(gap) => {
                let recording = self.recordings.entry(gap.track.clone()).or_default();
                recording.open_sequence = None;
                recording.warnings.push(format!("{} has a gap: {}", gap.track, gap.reason));
            }
            Event::TrackEnded { track, reason, .. } => {
                let recording = self.recordings.entry(track.clone()).or_default();
                recording.has_ended = true;
                recording.warnings.push(format!("{track} ended before the clip did: {reason}"));
            }
            _ => {}
        }
        Ok(Some(event))
    }

    pub(super) async fn receive_first_frame(
        &mut self,
        subscriber: &mut Subscriber,
        path: &Path,
    ) -> anyhow::Result<()> {
        let deadline = Instant::now() + FRAME_TIMEOUT;
        while self.get_start_time(path) == Duration::MAX {
            match self.receive_event(subscriber, deadline).await? {
                None => bail!("{path} has had no frame for {FRAME_TIMEOUT:?}"),
                Some(Event::Synced { prefix, .. })
                    if prefix == *path && subscriber.list_epochs(path).is_empty() =>
                {
                    bail!("{path} has no publisher")
                }
                Some(_) => {}
            }
        }
        Ok(())
    }

    pub(super) async fn receive_for(
        &mut self,
        subscriber: &mut Subscriber,
        duration: Duration,
    ) -> anyhow::Result<()> {
        let deadline = Instant::now() + duration;
        while Instant::now() < deadline && self.receive_event(subscriber, deadline).await?.is_some() {}
        Ok(())
    }

    /// Returns once each of `paths` has reached the timestamp `end`, has ended, or has stopped.
    pub(super) async fn receive_until_time(
        &mut self,
        subscriber: &mut Subscriber,
        paths: &[Path],
        end: Duration,
    ) -> anyhow::Result<()> {
        for path in paths {
            let mut deadline = Instant::now() + FRAME_TIMEOUT;
            while self
                .recordings
                .get(path)
                .is_none_or(|recording| !recording.has_ended && recording.get_end_time() < end)
            {
                match self.receive_event(subscriber, deadline).await? {
                    Some(Event::Frame(frame)) if frame.track == *path => {
                        deadline = Instant::now() + FRAME_TIMEOUT
                    }
                    Some(_) if Instant::now() < deadline => {}
                    _ => {
                        let warning = format!("{path} stopped before the clip's end");
                        self.recordings.entry(path.clone()).or_default().warnings.push(warning);
                        break;
                    }
                }
            }
        }
        Ok(())
    }
}
