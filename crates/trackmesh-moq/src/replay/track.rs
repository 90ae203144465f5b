//! Copies one track for one viewer: it reads past groups slightly ahead, and writes each frame when it is due.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use moq_net::{Error, frame, group, track};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::sleep;
use trackmesh::Path;
use trackmesh_service::log_limited;

use super::live_edge::{LiveEdge, follow_track, to_seconds};
use super::search::TimeSearch;
use crate::context::Context;
use crate::egress::TrackKind;
use crate::refusal::REWIND_UNAVAILABLE;

/// How long a broadcast or a track is kept without a viewer. A viewer's requests for one are a round trip apart.
pub(super) const IDLE_TIMEOUT: Duration = Duration::from_secs(1);
/// The media that is fetched before it is due, in seconds. It covers a few round trips to the encoder's region.
const READ_AHEAD_SECONDS: f64 = 2.0;
/// Bounds the groups of [`READ_AHEAD_SECONDS`].
const MAX_READ_AHEAD_GROUPS: f64 = 256.0;
/// After this many missing groups in a row, the replay ends. A break of 10 s loses about half as many of audio.
const MAX_MISSING_GROUPS: u32 = 1000;
/// A timestamp that goes back by more seconds is a discontinuity, and not a reordered frame.
const MAX_REORDER_SECONDS: f64 = 1.0;
/// How long a sent group stays cached. Each replay has its own, so the encoder's usual 30 s would multiply.
const MAX_GROUP_AGE: Duration = Duration::from_secs(5);

/// The time between two uses of each group that is still to be replayed. The cache drops one that is unused for 30 s.
const REFRESH_INTERVAL: Duration = Duration::from_secs(10);
/// Bounds the time from the end of a track in the mesh until its viewers see that.
const MAX_END_DELAY: Duration = Duration::from_secs(15);

pub(super) struct TrackReplay {
    pub context: Arc<Context>,
    pub live: track::Consumer,
    pub path: Path,
    pub rewind: Duration,
}

/// The frames of one group that were available together.
struct Batch {
    sequence: u64,
    frames: Vec<frame::Frame>,
    /// `Some` if the group has no further frame.
    end: Option<moq_net::Result<()>>,
}

/// Waits for a frame or the end of `group`, and returns all that is available then.
async fn read_batch(group: &mut group::Consumer) -> Batch {
    let (mut batch, mut next) =
        (Batch { sequence: group.sequence, frames: Vec::new(), end: None }, Some(group.read_frame().await));
    while let Some(result) = next.take() {
        match result {
            Ok(Some(frame)) => {
                batch.frames.push(frame);
                next = group.read_frame().now_or_never();
            }
            result => batch.end = Some(result.map(drop)),
        }
    }
    batch
}

/// Either call fails only if the group is already closed.
fn close_group(group: group::Producer, end: moq_net::Result<()>) {
    let _ = match end {
        Ok(()) => group.finish(),
        Err(error) => group.abort(error),
    };
}

async fn copy_group(mut source: group::Consumer, mut group: group::Producer) {
    let copy_frames = async {
        while let Some(frame) = source.read_frame().await? {
            group.write_frame(frame.timestamp, frame.payload)?;
        }
        Ok(())
    };
    let end = copy_frames.await;
    close_group(group, end);
}

async fn copy_live_groups(mut live: track::Subscriber, producer: &track::Producer) -> moq_net::Result<()> {
    let mut groups = JoinSet::new();
    while let Some(source) = live.recv_group().await? {
        while groups.try_join_next().is_some() {}
        let group = producer.create_group(group::Info { sequence: source.sequence })?;
        groups.spawn(copy_group(source, group));
    }
    groups.join_all().await;
    Ok(())
}

/// Runs `write_groups` while the track has a viewer, and then ends the track.
async fn run_track(producer: &track::Producer, write_groups: impl Future<Output = moq_net::Result<()>>) {
    let wait_until_abandoned = async {
        while producer.unused().await.is_ok() {
            sleep(IDLE_TIMEOUT).await;
            if producer.clone().abort_unused(Error::Cancel).is_ok() {
                return;
            }
        }
    };
    // Either call fails only if the track is already closed.
    let _ = tokio::select! {
        () = wait_until_abandoned => return,
        result = write_groups => match result {
            Ok(()) => producer.finish(),
            Err(error) => producer.clone().abort(error),
        },
    };
}

impl TrackReplay {
    pub(super) async fn serve_request(self, request: track::Request) {
        let subscribe = async {
            let live = self.live.subscribe(None).await?;
            Ok((self.context.egress.get_track_kind(self.path.clone()).await.ok_or(Error::Dropped)?, live))
        };
        match subscribe.await {
            Ok((TrackKind::Media, live)) => self.serve_media(request, live).await,
            Ok((TrackKind::Sparse, live)) => {
                let producer = request.accept(live.info().clone());
                run_track(&producer, copy_live_groups(live, &producer)).await
            }
            Ok((TrackKind::UntimedMedia, _)) => request.reject(self.refuse_rewind(0.0)),
            Err(error) => request.reject(error),
        }
    }

    fn refuse_rewind(&self, available_seconds: f64) -> Error {
        self.context.sessions.count_refusal("rewind_unavailable");
        log_limited!(
            warn,
            5,
            track = %self.path,
            rewind_ms = self.rewind.as_millis() as u64,
            available_ms = (available_seconds * 1e3) as u64,
            "rewind_unavailable: the track is younger than `rewind` or has ended, or its relay's `cache_duration` is shorter"
        );
        REWIND_UNAVAILABLE
    }

    async fn serve_media(&self, request: track::Request, mut live: track::Subscriber) {
        let read_first_frame = async {
            loop {
                let mut group = live.recv_group().await?.ok_or(Error::NotFound)?;
                let frames = read_batch(&mut group).await.frames;
                let Some(first) = frames.first() else { continue };
                let mut edge = LiveEdge::new(&group, first.timestamp);
                frames.iter().for_each(|frame| edge.record_frame(frame.timestamp));
                return Ok(((group.sequence, to_seconds(first.timestamp)), group, watch::Sender::new(edge)));
            }
        };
        let (newest, group, edge) = match read_first_frame.await {
            Ok(start) => start,
            Err(error) => return request.reject(error),
        };
        let info = live.info().clone();
        let mut follower = Box::pin(follow_track(live, group, &edge));
        let search = TimeSearch::new(newest, edge.borrow().get_live_time() - self.rewind.as_secs_f64());
        let search = tokio::select! {
            error = &mut follower => return request.reject(error),
            search = self.run_search(search) => search,
        };
        let first_sequence = match search.finish() {
            Ok(sequence) => sequence,
            Err(oldest_time) => {
                return request.reject(self.refuse_rewind(edge.borrow().get_live_time() - oldest_time));
            }
        };
        let producer = request.accept(info.clone().with_max_age(info.max_age.min(MAX_GROUP_AGE)));
        let group_count = READ_AHEAD_SECONDS / search.group_duration.unwrap_or(READ_AHEAD_SECONDS);
        let (sender, receiver) = mpsc::channel(group_count.clamp(1.0, MAX_READ_AHEAD_GROUPS) as usize);
        let next_sequence = AtomicU64::new(first_sequence);
        let write_groups = async {
            let copy_groups = async {
                let (read_result, write_result) = tokio::join!(
                    self.read_groups(&next_sequence, newest.0, edge.subscribe(), sender),
                    self.write_groups(receiver, &edge, &producer)
                );
                write_result.and(read_result)
            };
            // A denial or a switch ends the replay at once, and not after its delay.
            tokio::select! {
                error = follower => Err(error),
                result = copy_groups => result,
                never = self.retain_groups(&next_sequence, newest.0, &edge) => match never {},
            }
        };
        run_track(&producer, write_groups).await
    }

    async fn run_search(&self, mut search: TimeSearch) -> TimeSearch {
        while let Some(sequence) = search.get_next_probe() {
            let read_start =
                async { self.live.fetch_group(sequence, None).await.ok()?.read_frame().await.ok()? };
            search.record_probe(sequence, read_start.await.map(|frame| to_seconds(frame.timestamp)));
        }
        search
    }

    /// Keeps the groups from `first_live_sequence` in the cache until they are read. The mesh answers no fetch once the
    /// broadcast has ended.
    async fn retain_groups(
        &self,
        next_sequence: &AtomicU64,
        first_live_sequence: u64,
        edge: &watch::Sender<LiveEdge>,
    ) -> Infallible {
        if self.rewind < REFRESH_INTERVAL {
            return std::future::pending().await;
        }
        loop {
            sleep(REFRESH_INTERVAL).await;
            let sequences =
                first_live_sequence.max(next_sequence.load(Relaxed))..=edge.borrow().newest_sequence;
            // A cached group is returned by the first poll.
            let misses = sequences.filter(|sequence| {
                self.live.fetch_group(*sequence, None).now_or_never().is_none_or(|result| result.is_err())
            });
            misses.take(MAX_MISSING_GROUPS as usize).for_each(drop);
        }
    }

    /// A group that the mesh lacks is skipped, which is how MoQ shows a gap. After the broadcast's end that is an error:
    /// at once for the groups before `first_live_sequence`, which are then all lost, and otherwise after the last group.
    async fn read_groups(
        &self,
        next_sequence: &AtomicU64,
        first_live_sequence: u64,
        mut edge: watch::Receiver<LiveEdge>,
        sender: mpsc::Sender<Batch>,
    ) -> moq_net::Result<()> {
        let (mut missing_count, mut miss_time) = (0, None);
        loop {
            let sequence = next_sequence.fetch_add(1, Relaxed);
            let has_begun = edge.wait_for(|edge| edge.newest_sequence >= sequence || edge.is_finished).await;
            if !has_begun.is_ok_and(|edge| edge.newest_sequence >= sequence) {
                break;
            }
            let Ok(mut group) = self.live.fetch_group(sequence, None).await else {
                missing_count += 1;
                let is_finished = edge.borrow().is_finished;
                miss_time = Some(Instant::now());
                if missing_count > MAX_MISSING_GROUPS || is_finished && sequence < first_live_sequence {
                    return Err(self.refuse_rewind(0.0));
                }
                continue;
            };
            missing_count = 0;
            loop {
                let batch = read_batch(&mut group).await;
                let is_last = batch.end.is_some();
                sender.send(batch).await.or(Err(Error::Cancel))?;
                if is_last {
                    break;
                }
            }
        }
        let is_incomplete = miss_time.is_some_and(|time| time.elapsed() < self.rewind + MAX_END_DELAY);
        if is_incomplete { Err(self.refuse_rewind(0.0)) } else { Ok(()) }
    }

    async fn write_groups(
        &self,
        mut receiver: mpsc::Receiver<Batch>,
        edge: &watch::Sender<LiveEdge>,
        producer: &track::Producer,
    ) -> moq_net::Result<()> {
        let rewind = self.rewind.as_secs_f64();
        let (mut open_group, mut previous_time, mut correction) = (None, f64::MIN, 0.0);
        while let Some(Batch { sequence, frames, end }) = receiver.recv().await {
            // A frame is due with the earliest one that depends on it.
            let mut due_times = Vec::from_iter(frames.iter().map(|frame| to_seconds(frame.timestamp)));
            (1..due_times.len())
                .rev()
                .for_each(|index| due_times[index - 1] = due_times[index - 1].min(due_times[index]));
            for (frame, time) in frames.into_iter().zip(due_times) {
                let mut delay = time + correction + rewind - edge.borrow().get_live_time();
                // The frame has been live, so a longer delay than `rewind` is a discontinuity too.
                if time < previous_time - MAX_REORDER_SECONDS || delay > rewind + MAX_REORDER_SECONDS {
                    (correction, delay) = (correction - delay, 0.0);
                }
                previous_time = time;
                if delay > 0.0 {
                    sleep(Duration::from_secs_f64(delay)).await;
                }
                let group = match &mut open_group {
                    Some(group) => group,
                    None => open_group.insert(producer.create_group(group::Info { sequence })?),
                };
                // The cache has evicted the group, and has told its viewer.
                let _ = group.write_frame(frame.timestamp, frame.payload);
            }
            if let Some((end, group)) = end.and_then(|end| Some((end, open_group.take()?))) {
                close_group(group, end);
            }
        }
        Ok(())
    }
}
