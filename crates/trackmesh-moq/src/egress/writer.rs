//! Turns the frames of a mesh track into a MoQ track.

use std::ops::Range;
use std::pin::pin;
use std::task::{Context, Waker};
use std::time::Duration;

use moq_net::{Error, Timescale, Timestamp, group, track};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout_at};
use trackmesh::{Epoch, FetchError, Frame};

use super::backfill::{Backfill, MAX_BACKFILL_DURATION};
use super::fetch::{Fetcher, FetcherRequest, GroupNumbers};
use super::group_log::GroupLog;
use super::overlap::{GroupAction, INCOMPLETE_GROUP_ERROR, Overlap};
use super::prefetch::Prefetch;
use super::starts::{NEWEST_GROUP, StartBarrier, TrackStarts};
use super::tail::MAX_TAIL_DURATION;
use crate::message::{Message, parse_timestamp};
use crate::names::is_catalog;

/// What viewers see when a track ends without its last group. On moq-transport, `Cancel` would be a clean end.
const INCOMPLETE_TRACK_ERROR: Error = Error::Dropped;
/// Mesh group 0 holds several MoQ groups. A session sends the newest first, and a player begins with the first that it
/// receives, so those after the first are held this long after the subscription.
const HOLD_DURATION: Duration = Duration::from_millis(100);
/// A new track is kept this long without a viewer. A moq-lite viewer requests the track's properties
/// and subscribes one round trip later, and the MoQ library reports the track as unused in between.
const SUBSCRIBE_TIMEOUT: Duration = Duration::from_secs(1);
/// A track is kept this long after a fetch from the mesh, so that an HLS server finds the next groups cached.
const FETCH_LINGER: Duration = Duration::from_secs(10);
/// The time for the viewers' sessions to begin sending the last groups of a track.
const MIN_FINISH_DELAY: Duration = Duration::from_millis(100);
/// A complete group that a viewer has not received delays the end of its track until it is this old, or as old as the
/// viewers' max age, up to [`MAX_TAIL_DURATION`].
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns the properties in the `first_frame` of a mesh group, or `None` for a native track.
pub(super) fn decode_track_info(first_frame: &Frame) -> Option<track::Info> {
    match Message::decode(first_frame.payload.clone())? {
        Message::TrackInfo(info) => Some(info),
        _ => None,
    }
}

/// Returns whether a session is sending `group`, or awaits its acknowledgement.
fn is_used(group: &group::Producer) -> bool {
    pin!(group.unused()).poll(&mut Context::from_waker(Waker::noop())).is_pending()
}

/// A MoQ track that ends cleanly.
pub(super) struct FinishedTrack {
    producer: track::Producer,
    /// Runs until the end is declared.
    finish_task: JoinHandle<()>,
    /// Keeps the [`Fetcher`] running.
    _newest_group: watch::Sender<GroupNumbers>,
}

impl FinishedTrack {
    pub(super) fn is_sending(&self) -> bool {
        !self.finish_task.is_finished()
    }

    /// Returns whether the MoQ library has stopped answering requests from it.
    pub(super) fn is_released(&self) -> bool {
        !self.is_sending() && !self.producer.is_used()
    }

    /// Removes it from its broadcast. After a declared end, its readers still get every group and a clean end.
    pub(super) fn close_track(self) {
        // Aborting fails only if the track is already closed.
        let _ = self.producer.abort(INCOMPLETE_TRACK_ERROR);
    }
}

pub(super) struct TrackWriter {
    producer: track::Producer,
    /// `None` for a native track, which no gateway published. Its payloads are not [`Message`]s.
    timescale: Option<Timescale>,
    open_group: Option<group::Producer>,
    /// The successor of a native group that exceeded a limit of the MoQ library, until it begins.
    next_group: Option<group::Producer>,
    /// That of a group which is created with its first frame. A viewer that changes sessions skips a group that it has empty.
    pending_sequence: Option<u64>,
    /// Whether the last [`Message::GroupStart`] has had no [`Message::GroupEnd`].
    has_incomplete_group: bool,
    /// The highest group or datagram when the encoder last migrated.
    migration_sequence: Option<u64>,
    /// The mesh group and index of the last frame written.
    cursor: Option<(u64, u64)>,
    /// Whether frames after `cursor` may have been skipped.
    is_interrupted: bool,
    overlap: Overlap,
    /// `Some` until the first viewer's start is known and fetched, and again when the encoder migrates.
    backfill: Option<Backfill>,
    /// `None` for a native track.
    info: Option<track::Info>,
    /// True until the first group. A catalog has no prefetch, because its earlier groups are obsolete.
    /// Nor has a source that returns, whose earlier groups viewers have had.
    needs_prefetch: bool,
    prefetch: Option<Prefetch>,
    starts: TrackStarts,
    hold_deadline: Option<Instant>,
    held_frames: Vec<Frame>,
    /// Until when the track is kept without a viewer.
    subscribe_deadline: Instant,
    newest_group: watch::Sender<GroupNumbers>,
    /// Complete groups that sessions may still be sending, each with the time of its end.
    recent_groups: Vec<(group::Producer, Instant)>,
    /// Whether [`Message::TrackEnd`] has arrived.
    has_end_message: bool,
}

impl TrackWriter {
    /// Accepts `request` with the properties in `first_frame`, which starts a mesh group. It skips `served_groups`.
    pub(super) fn accept_request(
        request: track::Request,
        first_frame: &Frame,
        served_groups: GroupLog,
        fetch_sender: mpsc::UnboundedSender<FetcherRequest>,
        starts: TrackStarts,
    ) -> Self {
        let info = decode_track_info(first_frame);
        let timescale = info.as_ref().map(|info| info.timescale);
        let (newest_group, receiver) =
            watch::channel(GroupNumbers { sequence: 0, mesh_group: 0, epoch: first_frame.epoch });
        let (requests, producer, mut overlap) =
            (request.dynamic(), request.accept(info.clone()), Overlap::default());
        (overlap.log, overlap.is_catalog) = (served_groups, is_catalog(&first_frame.track));
        tokio::spawn(Fetcher::new(first_frame.track.clone(), timescale, fetch_sender).serve_fetches(
            producer.clone(),
            requests,
            receiver,
        ));
        Self {
            newest_group,
            info,
            needs_prefetch: !overlap.is_catalog && overlap.log.get_first_sequence().is_none(),
            prefetch: None,
            starts,
            producer,
            timescale,
            open_group: None,
            next_group: None,
            pending_sequence: None,
            has_incomplete_group: false,
            migration_sequence: None,
            cursor: None,
            overlap,
            backfill: Some(Backfill::new(timescale)),
            is_interrupted: false,
            hold_deadline: None,
            held_frames: Vec::new(),
            subscribe_deadline: Instant::now() + SUBSCRIBE_TIMEOUT,
            recent_groups: Vec::new(),
            has_end_message: false,
        }
    }

    /// Starts the track where its first subscription asks, and otherwise at the live frames.
    pub(super) fn start_track(&mut self) {
        let subscription = self.producer.subscription().unwrap_or_default();
        let Some(backfill) = &mut self.backfill else { return };
        match subscription.start {
            Some(start) => backfill.set_target(start.group, subscription.max_age),
            None => backfill.set_target(u64::MAX, Duration::ZERO),
        }
    }

    /// Fetches the groups from `sequence` for a subscription that is about to begin. It does when `subscription` is dropped.
    pub(super) fn prepare_start(&mut self, sequence: u64, max_age: Duration, subscription: StartBarrier) {
        match (&mut self.prefetch, &mut self.backfill) {
            // Mesh group 0 holds several MoQ groups, and the MoQ library can skip only those that it has.
            (None, backfill) if sequence == NEWEST_GROUP => {
                let starts_at_zero =
                    |backfill: &Backfill| backfill.frames.first().is_some_and(|frame| frame.group == 0);
                if backfill.as_ref().is_none_or(|backfill| self.needs_prefetch && starts_at_zero(backfill)) {
                    self.release_held_frames();
                }
            }
            (Some(prefetch), _) => prefetch.hold_subscription(sequence, max_age, subscription),
            // The aggregate subscription has no start if one viewer names none.
            (None, Some(backfill)) if self.needs_prefetch => backfill.extend_target(sequence, max_age),
            _ => {}
        }
    }

    /// Fetches the recent groups for a session that is about to begin. It does when `session` is dropped.
    pub(super) fn prepare_unnamed_start(&mut self, session: StartBarrier) {
        self.prefetch.iter_mut().for_each(|prefetch| prefetch.hold_session(session.clone()));
    }

    /// Writes the frames of a complete backfill or prefetch, or calls `request_groups` if it needs more. That returns a `fetch_id`.
    pub(super) fn advance_backfill(&mut self, mut request_groups: impl FnMut(Epoch, Range<u64>) -> u64) {
        if self.backfill.as_mut().is_some_and(|backfill| backfill.poll_completion(&mut request_groups)) {
            self.hold_deadline = self.producer.latest().is_none().then(|| Instant::now() + HOLD_DURATION);
            self.finish_backfill();
        }
        let end_sequence = self.overlap.log.get_first_sequence().unwrap_or(u64::MAX);
        self.prefetch.take_if(|prefetch| {
            prefetch.poll_completion(end_sequence, request_groups);
            prefetch.is_exhausted()
        });
    }

    pub(super) fn handle_backfill_result(&mut self, fetch_id: u64, result: Result<Vec<Frame>, FetchError>) {
        let mut backfills =
            self.backfill.iter_mut().chain(self.prefetch.as_mut().map(|prefetch| &mut prefetch.backfill));
        if let Some(backfill) = backfills.find(|backfill| backfill.fetch_id == Some(fetch_id)) {
            backfill.handle_fetch_result(result);
        }
    }

    fn finish_backfill(&mut self) {
        if let Some(backfill) = self.backfill.take() {
            backfill.frames.iter().for_each(|frame| self.write_frame(frame));
            // The fetcher waits for a change, even if there is no group yet.
            self.newest_group.send_modify(|_| ());
        }
    }

    /// Aborts the MoQ track if `frame` cannot be decoded.
    pub(super) fn write_frame(&mut self, frame: &Frame) {
        if let Some(backfill) = &mut self.backfill {
            return backfill.frames.push(frame.clone());
        } else if frame.group > 0 {
            self.release_held_frames();
        } else if self.hold_deadline.is_some()
            && self.open_group.is_none()
            && self.producer.latest().is_some()
        {
            return self.held_frames.push(frame.clone());
        }
        // A track that is covered again restarts at the first frame of a group.
        if Some((frame.group, frame.index)) <= self.cursor {
            self.is_interrupted = false;
            return;
        }
        if frame.index == 0 {
            self.end_mesh_group();
        }
        (self.cursor, self.is_interrupted) = (Some((frame.group, frame.index)), false);
        let result = match self.timescale {
            Some(timescale) => self.write_message(frame, timescale),
            None => self.write_native_frame(frame),
        };
        if let Err(error) = result {
            // Aborting fails only if the track is already closed, which was logged then.
            if self.producer.clone().abort(error.clone()).is_ok() {
                tracing::warn!(track = %frame.track, %error, "malformed_track: aborted the track");
            }
        }
    }

    fn release_held_frames(&mut self) {
        self.hold_deadline = None;
        self.finish_backfill();
        std::mem::take(&mut self.held_frames).iter().for_each(|frame| self.write_frame(frame));
    }

    fn write_message(&mut self, frame: &Frame, timescale: Timescale) -> moq_net::Result<()> {
        let message = Message::decode(frame.payload.clone()).ok_or(Error::MalformedTrack)?;
        if matches!(message, Message::Frame { .. } | Message::GroupEnd | Message::GroupAbort)
            && let Some(sequence) = self.pending_sequence.take()
        {
            match self.overlap.start_group(sequence) {
                GroupAction::Create => self.start_group(sequence, frame)?,
                GroupAction::Continue(group) => self.open_group = Some(group),
                GroupAction::Skip => {}
            }
        }
        match message {
            Message::TrackInfo(_) if frame.index > 0 => {}
            Message::TrackInfo(_) => self.pending_sequence = None,
            Message::GroupStart { sequence } => {
                self.close_group(Err(INCOMPLETE_GROUP_ERROR));
                (self.pending_sequence, self.has_incomplete_group) = (Some(sequence), true);
            }
            Message::Frame { timestamp, payload } => {
                let timestamp = parse_timestamp(timestamp, timescale)?;
                if self.overlap.accept_frame(&payload) {
                    self.append_payload(timestamp, payload);
                }
            }
            Message::Datagram { sequence, .. } if Some(sequence) <= self.migration_sequence => {}
            // A datagram that is too large is lost, as on any other hop.
            Message::Datagram { sequence, timestamp, payload } => {
                drop(self.producer.insert_datagram(sequence, parse_timestamp(timestamp, timescale)?, payload))
            }
            Message::GroupEnd => {
                self.has_incomplete_group = false;
                self.close_group(Ok(()));
            }
            Message::GroupAbort => self.close_group(Err(INCOMPLETE_GROUP_ERROR)),
            Message::TrackEnd => self.has_end_message = true,
        }
        Ok(())
    }

    fn write_native_frame(&mut self, frame: &Frame) -> moq_net::Result<()> {
        if frame.index == 0 {
            self.start_group(frame.group, frame)?;
        }
        let was_open = self.open_group.is_some();
        self.append_payload(Timestamp::now(), frame.payload.clone());
        // The MoQ libraries report an abort only once a later group exists, and a group this large may be the last.
        if was_open && self.open_group.is_none() {
            self.next_group = self.producer.create_group(group::Info { sequence: frame.group + 1 }).ok();
        }
        Ok(())
    }

    fn abort_next_group(&mut self) {
        // Aborting fails only if the group is already closed.
        let _ = self.next_group.take().map(|group| group.abort(INCOMPLETE_GROUP_ERROR));
    }

    fn start_group(&mut self, sequence: u64, frame: &Frame) -> moq_net::Result<()> {
        self.newest_group.send_modify(|newest| {
            let sequence = sequence.max(newest.sequence);
            *newest = GroupNumbers { sequence, mesh_group: frame.group, epoch: frame.epoch };
        });
        if let Some(group) = self.next_group.take_if(|group| group.sequence == sequence) {
            self.open_group = Some(group);
            return Ok(());
        }
        self.abort_next_group();
        if std::mem::take(&mut self.needs_prefetch) {
            self.prefetch =
                Prefetch::new(self.producer.clone(), self.info.as_ref(), sequence, frame, &self.starts);
        }
        self.open_group = match self.producer.create_group(group::Info { sequence }) {
            // Another session of the encoder may repeat a fetched group, which `overlap` does not record.
            Err(Error::Duplicate) => None,
            result => Some(result?),
        };
        Ok(())
    }

    /// Aborts a group that the MoQ library has evicted or finds too large. The track continues.
    fn append_payload(&mut self, timestamp: Timestamp, payload: bytes::Bytes) {
        if let Some(Err(error)) = self.open_group.as_mut().map(|group| group.write_frame(timestamp, payload))
        {
            self.close_group(Err(error));
        }
    }

    fn close_group(&mut self, outcome: moq_net::Result<()>) {
        let Some(group) = self.open_group.take() else { return };
        // Either call fails only if the group is already closed.
        let _ = match outcome {
            Ok(()) => group.finish().map(|()| self.recent_groups.push((group, Instant::now()))),
            Err(error) => group.abort(error),
        };
    }

    /// A native group is complete if nothing was skipped. Any other needs its `GroupEnd`.
    fn end_mesh_group(&mut self) {
        let is_complete = self.timescale.is_none() && !self.is_interrupted;
        self.close_group(if is_complete { Ok(()) } else { Err(INCOMPLETE_GROUP_ERROR) });
    }

    /// Returns the groups that viewers must not get again if the encoder returns. A track that has ended has none. Nor has
    /// one that is idle after a complete group, because that group is its current state.
    pub(super) fn get_served_groups(&self) -> Option<&GroupLog> {
        let is_active = self.has_incomplete_group || self.overlap.log.count_recent_groups() > 1;
        (is_active && !self.has_end_message).then_some(&self.overlap.log)
    }

    pub(super) fn is_native(&self) -> bool {
        self.timescale.is_none()
    }

    /// Continues the MoQ track with the next epoch, which has the same groups from another session of the encoder.
    /// `has_paused` says whether the previous epoch had stopped.
    pub(super) fn await_next_epoch(&mut self, has_paused: bool) {
        if let Some(backfill) = &mut self.backfill {
            return backfill.discard_frames();
        }
        self.release_held_frames();
        self.overlap.is_unlinked = has_paused;
        (self.cursor, self.migration_sequence) = (None, self.producer.latest());
        if let Some(sequence) = self.overlap.end_session(self.open_group.take()) {
            self.backfill = Some(Backfill::resume_encoder(self.timescale, sequence));
        }
    }

    /// Returns whether the epoch after [`Self::await_next_epoch`] does not continue the track.
    pub(super) fn has_diverged(&self) -> bool {
        self.overlap.has_diverged
    }

    pub(super) fn record_fetch(&mut self) {
        self.subscribe_deadline = Instant::now() + FETCH_LINGER;
    }

    /// Records that delivery has stopped. The open group survives if delivery resumes within it.
    pub(super) fn mark_interrupted(&mut self) {
        self.backfill.iter_mut().for_each(Backfill::discard_frames);
        self.is_interrupted = true;
    }

    /// Fetches the groups that a new subscriber lacks, once it delivers the epoch again.
    pub(super) fn await_resumption(&mut self) {
        self.mark_interrupted();
        let sequence = self.newest_group.borrow().sequence;
        if self.backfill.is_none() {
            self.backfill.insert(Backfill::new(self.timescale)).set_target(sequence, MAX_BACKFILL_DURATION);
        }
    }

    /// Closes the open group before a gap that begins in mesh group `first_group`.
    pub(super) fn write_gap(&mut self, first_group: u64) {
        self.release_held_frames();
        self.is_interrupted |= self.cursor.is_some_and(|(group, _)| first_group <= group);
        self.end_mesh_group();
    }

    pub(super) fn is_starting(&self) -> bool {
        self.backfill.is_some()
            || self.prefetch.as_ref().is_some_and(Prefetch::is_pending)
            || self.hold_deadline.is_some()
    }

    /// Returns whether a session is sending a recent, complete group.
    pub(super) fn is_sending(&self) -> bool {
        self.recent_groups
            .iter()
            .any(|(group, end_time)| end_time.elapsed() < DELIVERY_TIMEOUT && is_used(group))
    }

    /// `is_finished` says whether the mesh track's publisher ended it.
    pub(super) fn ends_cleanly(&self, is_finished: bool) -> bool {
        self.has_end_message || is_finished && self.is_native()
    }

    /// Ends the MoQ track. Returns it if it [ends cleanly](Self::ends_cleanly).
    pub(super) fn end_track(mut self, is_finished: bool) -> Option<FinishedTrack> {
        self.release_held_frames();
        self.is_interrupted |= !is_finished;
        self.end_mesh_group();
        self.abort_next_group();
        if self.ends_cleanly(is_finished) {
            let (producer, _newest_group) = (self.producer.clone(), self.newest_group.clone());
            return Some(FinishedTrack {
                producer,
                _newest_group,
                finish_task: tokio::spawn(self.finish_track()),
            });
        }
        // Aborting fails only if the track is already closed.
        let _ = self.producer.abort(INCOMPLETE_TRACK_ERROR);
        None
    }

    /// Declares the end once no session is sending a group. A client of the moq crates stops reading
    /// when it has the end and the last group, so it would skip an earlier group that arrives later.
    async fn finish_track(self) {
        sleep(MIN_FINISH_DELAY).await;
        let max_age = self.producer.subscription().unwrap_or_default().max_age;
        for (group, end_time) in &self.recent_groups {
            let _ =
                timeout_at(*end_time + max_age.clamp(DELIVERY_TIMEOUT, MAX_TAIL_DURATION), group.unused())
                    .await;
        }
        // Finishing fails only if the track was aborted as malformed.
        let _ = self.producer.finish();
    }

    /// Releases held frames that are due. Closes the MoQ track and returns `None` if it has no viewer.
    pub(super) fn handle_timeout(mut self) -> Option<Self> {
        let now = Instant::now();
        if self.hold_deadline.is_some_and(|deadline| deadline <= now) {
            self.release_held_frames();
        }
        self.overlap.handle_timeout();
        self.recent_groups.retain(|(group, end_time)| {
            now < *end_time + DELIVERY_TIMEOUT || now < *end_time + MAX_TAIL_DURATION && is_used(group)
        });
        if now < self.subscribe_deadline {
            return Some(self);
        }
        match self.producer.clone().abort_unused(Error::Cancel) {
            Err(_) => Some(self),
            Ok(()) => {
                self.close_group(Err(Error::Cancel));
                None
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use moq_net::broadcast;

    use super::*;

    fn build_frame(group: u64, index: u64, payload: Vec<u8>) -> Frame {
        Frame::new("/cam/hd".parse().unwrap(), trackmesh::Epoch(1), group, index, payload.into())
    }

    /// Writes `payloads` as mesh group 0, and returns the viewer's end of the open MoQ group.
    async fn open_group(payloads: Vec<Vec<u8>>) -> (TrackWriter, group::Consumer) {
        let broadcast = broadcast::Info::new().produce();
        let request = broadcast.reserve_track("hd").unwrap();
        let mut writer = TrackWriter::accept_request(
            request,
            &build_frame(0, 0, payloads[0].clone()),
            GroupLog::default(),
            mpsc::unbounded_channel().0,
            TrackStarts::new(mpsc::unbounded_channel().0),
        );
        writer.finish_backfill();
        for (index, payload) in (0..).zip(payloads) {
            writer.write_frame(&build_frame(0, index, payload));
        }
        let mut group = writer.producer.subscribe(None).recv_group().await.unwrap().unwrap();
        assert_eq!(group.read_frame().await.unwrap().unwrap().payload, "key");
        (writer, group)
    }

    #[tokio::test]
    async fn aborts_the_group_in_which_a_gap_begins() {
        let messages = [
            Message::TrackInfo(track::Info::default()),
            Message::GroupStart { sequence: 5 },
            Message::Frame { timestamp: 0, payload: "key".into() },
        ];
        for payloads in [vec![b"key".into()], messages.iter().map(Message::encode).collect()] {
            let (mut writer, mut group) = open_group(payloads).await;
            writer.write_gap(0);
            assert!(group.read_frame().await.is_err());
        }
    }

    #[tokio::test]
    async fn finishes_the_native_group_before_a_gap() {
        let (mut writer, mut group) = open_group(vec![b"key".into()]).await;
        writer.write_gap(1);
        assert!(group.read_frame().await.unwrap().is_none());
    }

    #[tokio::test]
    async fn resumes_a_replayed_group_and_aborts_a_skipped_one() {
        let (mut writer, mut group) = open_group(vec![b"key".into()]).await;
        writer.mark_interrupted();
        writer.write_frame(&build_frame(0, 0, b"key".into()));
        writer.write_frame(&build_frame(0, 1, b"delta".into()));
        assert_eq!(group.read_frame().await.unwrap().unwrap().payload, "delta");
        writer.mark_interrupted();
        writer.write_frame(&build_frame(1, 0, b"key".into()));
        assert!(group.read_frame().await.is_err());
    }

    #[tokio::test]
    async fn finishes_a_replayed_group_that_has_no_new_frame() {
        let (mut writer, mut group) = open_group(vec![b"key".into()]).await;
        writer.mark_interrupted();
        writer.write_frame(&build_frame(0, 0, b"key".into()));
        writer.write_frame(&build_frame(1, 0, b"key".into()));
        assert!(group.read_frame().await.unwrap().is_none());
    }

    #[tokio::test(start_paused = true)]
    async fn keeps_an_unused_track_until_the_subscribe_timeout() {
        let (writer, _) = open_group(vec![b"key".into()]).await;
        sleep(SUBSCRIBE_TIMEOUT / 2).await;
        let writer = writer.handle_timeout().expect("the viewer may still subscribe");
        sleep(SUBSCRIBE_TIMEOUT).await;
        assert!(writer.handle_timeout().is_none());
    }

    #[tokio::test(start_paused = true)]
    async fn finishes_the_track_after_its_groups_are_sent_or_the_delivery_timeout() {
        for send_duration in [DELIVERY_TIMEOUT / 2, DELIVERY_TIMEOUT * 2] {
            let (writer, group) = open_group(vec![b"key".into()]).await;
            let (mut track, start_time) = (writer.producer.subscribe(None), Instant::now());
            tokio::spawn(async move {
                sleep(send_duration).await;
                drop(group);
            });
            writer.end_track(true);
            assert_eq!(track.finished().await.unwrap(), 1);
            assert_eq!(start_time.elapsed(), send_duration.min(DELIVERY_TIMEOUT));
        }
    }
}
