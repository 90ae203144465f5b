//! One publisher of the trace: writes every frame at its scheduled time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use rustc_hash::FxHashMap;
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::time::MissedTickBehavior;
use trackmesh::{BatchWriter, Error, Publisher, Source, TrackHandle, TrackOptions};
use trackmesh_checker::PartialReport;
use trackmesh_trace::{MILLISECOND, Micros, Publication, Trace};

use crate::clock::TraceClock;
use crate::progress::Progress;

/// The connection's task runs after this many payload bytes, which is about one write.
const MAX_BATCH_BYTES: usize = 48 * 1024;
/// The resolution of the time at which a publisher changes its origin.
const METRICS_INTERVAL: Duration = Duration::from_secs(1);

pub(super) enum PublisherCommand {
    Publish { publication: usize },
    Unpublish { publication: usize },
    EndAllTracks,
}

pub(super) struct PublisherTask {
    /// The index in the trace's publishers.
    index: usize,
    publisher: Publisher,
    trace: Arc<Trace>,
    clock: TraceClock,
    /// By `source_priority`.
    sources: FxHashMap<u8, Source>,
    tracks: FxHashMap<usize, LiveTrack>,
    /// Publications by the time of their next frame, rounded up to the timer's resolution.
    schedule: BTreeMap<Micros, Vec<usize>>,
    payload: Vec<u8>,
    /// The time and the value of the last sample of `standby_sessions_activated`.
    activation_sample: Option<(Micros, u64)>,
    report: PartialReport,
    /// Receives `report` when the task ends or is killed.
    progress: Arc<Progress>,
}

struct LiveTrack {
    publication: Publication,
    handle: TrackHandle,
    next_frame: u64,
}

impl PublisherTask {
    pub fn new(
        index: usize,
        publisher: Publisher,
        trace: Arc<Trace>,
        clock: TraceClock,
        progress: Arc<Progress>,
    ) -> Self {
        let (sources, tracks, schedule, payload, report) = Default::default();
        Self {
            index,
            publisher,
            trace,
            clock,
            sources,
            tracks,
            schedule,
            payload,
            activation_sample: None,
            report,
            progress,
        }
    }

    /// Runs until `commands` closes.
    pub async fn run(mut self, mut commands: UnboundedReceiver<PublisherCommand>) -> Result<()> {
        let mut metrics_timer = tokio::time::interval(METRICS_INTERVAL);
        metrics_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            let due_time = self.schedule.first_key_value().map(|(time, _)| *time);
            tokio::select! {
                command = commands.recv() => match command {
                    Some(PublisherCommand::Publish { publication }) => self.start_track(publication)?,
                    Some(PublisherCommand::Unpublish { publication }) => self.end_track(publication)?,
                    Some(PublisherCommand::EndAllTracks) => {
                        for publication in Vec::from_iter(self.tracks.keys().copied()) {
                            self.end_track(publication)?;
                            tokio::task::coop::consume_budget().await;
                        }
                    }
                    None => return Ok(()),
                },
                _ = metrics_timer.tick() => self.detect_origin_change(),
                () = self.clock.sleep_until(due_time.unwrap_or(0)), if due_time.is_some() => {
                    self.write_due_frames()?;
                    tokio::task::yield_now().await;
                }
            }
        }
    }

    fn detect_origin_change(&mut self) {
        let (now, activation_count) =
            (self.clock.now(), self.publisher.get_metrics().counters["standby_sessions_activated"]);
        if let Some((sampled_at, old_count)) = self.activation_sample.replace((now, activation_count))
            && activation_count > old_count
        {
            self.report.record_origin_change(self.index, sampled_at..now);
        }
    }

    fn start_track(&mut self, index: usize) -> Result<()> {
        let publication = self.trace.publications[index].clone();
        let source = self
            .sources
            .entry(publication.source_priority)
            .or_insert_with_key(|priority| self.publisher.create_source(*priority));
        let options = TrackOptions::default().with_source(Some(*source)).with_priority(publication.priority);
        let handle = self.publisher.create_track_with(publication.track.parse()?, options)?;
        self.schedule.entry(publication.start).or_default().push(index);
        self.tracks.insert(index, LiveTrack { publication, handle, next_frame: 0 });
        Ok(())
    }

    fn end_track(&mut self, index: usize) -> Result<(), Error> {
        let mut track = self.tracks.remove(&index).expect("a trace ends only live publications");
        self.report.record_published_frames(track.publication.frame_count);
        self.publisher.write_batch(|writer| {
            while track.get_next_frame_time().is_some() {
                track.write_next_frame(writer, &mut self.payload)?;
            }
            writer.end_track(track.handle)
        })
    }

    /// Writes up to `MAX_BATCH_BYTES` of the frames that are due, and records the lag of the oldest.
    fn write_due_frames(&mut self) -> Result<(), Error> {
        let now = self.clock.now();
        self.publisher.write_batch(|writer| {
            let (mut byte_count, mut oldest_time) = (0, now);
            while byte_count < MAX_BATCH_BYTES
                && let Some(mut entry) = self.schedule.first_entry().filter(|entry| *entry.key() <= now)
            {
                let Some(index) = entry.get_mut().pop() else {
                    entry.remove();
                    continue;
                };
                let Some(track) = self.tracks.get_mut(&index) else { continue };
                oldest_time = oldest_time.min(track.get_lag_start(now));
                track.write_next_frame(writer, &mut self.payload)?;
                byte_count += self.payload.len();
                if let Some(time) = track.get_next_frame_time() {
                    self.schedule.entry(time.next_multiple_of(MILLISECOND)).or_default().push(index);
                }
            }
            self.report.record_schedule_lag(now - oldest_time);
            Ok(())
        })
    }
}

impl Drop for PublisherTask {
    fn drop(&mut self) {
        self.report.record_published_frames(self.tracks.values().map(|track| track.next_frame).sum());
        self.progress.lock_state().report.merge(std::mem::take(&mut self.report));
    }
}

impl LiveTrack {
    /// Returns the time since which the next frame has been due, not counting a pause.
    fn get_lag_start(&self, now: Micros) -> Micros {
        let resume_times = self.publication.pauses.iter().map(|pause| pause.end).filter(|at| *at <= now);
        resume_times.fold(self.get_next_frame_time().unwrap_or(now), Micros::max)
    }

    fn get_next_frame_time(&self) -> Option<Micros> {
        (self.next_frame < self.publication.frame_count)
            .then(|| self.publication.get_frame_time(self.next_frame))
    }

    fn write_next_frame(&mut self, writer: &mut BatchWriter<'_>, payload: &mut Vec<u8>) -> Result<(), Error> {
        self.publication.write_payload(self.next_frame, payload);
        writer.write_frame(self.handle, self.publication.is_group_start(self.next_frame), payload)?;
        self.next_frame += 1;
        Ok(())
    }
}
