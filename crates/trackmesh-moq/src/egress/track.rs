//! The state of one mesh track that viewers have requested, or that the relay is delivering.

use std::time::{Duration, Instant};

use moq_net::{Error, kio, track};
use tokio::sync::mpsc;
use trackmesh::{EndReason, Epoch, Frame, Source};

use super::fetch::FetcherRequest;
use super::group_log::GroupLog;
use super::open_group::OpenGroup;
use super::starts::TrackStarts;
use super::tail::{MAX_TAIL_DURATION, Tail, is_within};
use super::writer::{FinishedTrack, TrackWriter, decode_track_info};
use crate::ids::may_be_same_encoder;
use crate::message::Message;

/// How long a request waits for its track to be listed. A catalog may arrive before the listing does.
const LISTING_TIMEOUT: Duration = Duration::from_secs(2);
/// Bounds the suspended groups of an unlisted track, which a viewed ancestor can keep covered.
const SUSPENSION_TIMEOUT: Duration = Duration::from_secs(300);
/// How long a request waits for a group that viewers have not had. A track may consist of a single group.
const NEXT_GROUP_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct EgressTrack {
    /// A request that waits for the track's first frame, and when the track was last expected.
    request: Option<(track::Request, Instant)>,
    pub writer: Option<TrackWriter>,
    /// One that is aborted once sessions have sent its tail.
    ending_writer: Option<Box<TrackWriter>>,
    /// `Some` for as long as the MoQ library answers requests from it, and passes none on.
    finished_track: Option<FinishedTrack>,
    /// When another epoch ended the track of viewers. It stands for their next request, which a MoQ library makes only if
    /// it sees the abort of the track before that of its only group.
    supersession_time: Option<Instant>,
    /// That of the last frame that a writer had.
    served_epoch: Option<Epoch>,
    pub tail: Tail,
    /// That of the epoch which the relay is delivering.
    pub source: Source,
    pub open_group: OpenGroup,
    lost_sources: Vec<LostSource>,
    /// Whether `writer` has outlasted its epoch, and the next has not started.
    is_superseded: bool,
    /// Whether `writer` has returned to an earlier session of its encoder, as the mesh does while the later one is stalled.
    has_outdated_session: bool,
    /// `Some` while `writer` has outlasted the subscriber's coverage. From that time it ends if the track is not listed.
    uncovered_deadline: Option<Instant>,
    pub denial_time: Option<Instant>,
}

/// What viewers had of an encoder when they lost it.
struct LostSource {
    source: Source,
    epoch: Option<Epoch>,
    served_groups: GroupLog,
    lost_at: Instant,
}

impl EgressTrack {
    pub(super) fn has_viewers(&self) -> bool {
        self.has_request() || self.is_writing()
    }

    /// A finished track stands for the requests that the MoQ library answers from it.
    fn has_request(&self) -> bool {
        self.request.is_some()
            || self.finished_track.is_some()
            || is_within(self.supersession_time, LISTING_TIMEOUT)
    }

    /// Returns whether a timeout is pending, apart from those that only release memory.
    pub(super) fn is_waiting(&self) -> bool {
        self.request.is_some()
            || self.ending_writer.is_some()
            || self.writer.as_ref().is_some_and(TrackWriter::is_starting)
    }

    /// Returns whether the subscriber is delivering the epoch that viewers have.
    pub(super) fn is_receiving(&self) -> bool {
        self.writer.is_some() && !self.is_superseded
    }

    /// Returns whether sessions may still be sending frames that arrived late.
    pub(super) fn is_sending_tail(&self) -> bool {
        let mut writers = self.writer.iter().chain(self.ending_writer.as_deref());
        self.tail.is_recovering() && writers.any(|writer| self.tail.has_recent_frame() || writer.is_sending())
    }

    pub(super) fn is_writing(&self) -> bool {
        self.writer.is_some() || self.ending_writer.is_some()
    }

    /// Returns whether the encoder has aborted the track, whose epoch continues.
    pub(super) fn is_aborted(&self) -> bool {
        let [first, second] = self.open_group.get_frames() else { return false };
        matches!(Message::decode(second.payload.clone()), Some(Message::GroupAbort))
            && decode_track_info(first).is_some()
    }

    pub(super) fn is_idle(&self) -> bool {
        !self.has_viewers()
            && !self.is_denied()
            && self.lost_sources.is_empty()
            && self.open_group.get_frames().is_empty()
            && !self.open_group.has_suspended()
    }

    pub(super) fn handle_request(&mut self, request: track::Request) {
        self.abort_writers();
        self.request = Some((request, Instant::now()));
    }

    /// Returns the epoch that can serve the waiting request, if there are both, and its source unless it is native.
    pub(super) fn get_acceptable_epoch(&self) -> Option<(Epoch, Option<Source>)> {
        let frame =
            self.open_group.get_frames().first().filter(|_| self.has_request() && !self.is_aborted())?;
        self.find_start()?;
        let is_native = decode_track_info(frame).is_none();
        Some((frame.epoch, (!is_native).then_some(self.source)))
    }

    fn iter_served_groups(&self) -> impl Iterator<Item = &GroupLog> {
        let sources = self.lost_sources.iter().filter(|lost| may_be_same_encoder(lost.source, self.source));
        sources.map(|lost| &lost.served_groups)
    }

    /// Returns the index in the open mesh group and the sequence of the first MoQ group that no viewer has had, if there
    /// is one. An encoder may return at or before the group in which it was lost, in the same epoch or through a new session.
    fn find_start(&self) -> Option<(usize, u64)> {
        if self.iter_served_groups().next().is_none() {
            return Some((0, 0));
        }
        self.open_group.get_frames().windows(2).enumerate().find_map(|(index, frames)| {
            let [Some(Message::GroupStart { sequence }), Some(Message::Frame { payload, .. })] =
                [0, 1].map(|index| Message::decode(frames[index].payload.clone()))
            else {
                return None;
            };
            let is_repeated = self
                .iter_served_groups()
                .any(|log| log.matches_first_frame(sequence, &payload) == Some(true));
            (!is_repeated).then_some((index, sequence))
        })
    }

    /// Serves the waiting request from the open group.
    pub(super) fn accept_request(
        &mut self,
        fetch_sender: mpsc::UnboundedSender<FetcherRequest>,
        starts: TrackStarts,
    ) {
        let Some(first_frame) = self.open_group.get_frames().first() else { return };
        if self.served_epoch.replace(first_frame.epoch) != Some(first_frame.epoch) {
            self.finished_track = None;
        }
        self.supersession_time = None;
        let Some((start_index, start_sequence)) = self.find_start() else { return };
        let Some((request, _)) = self.request.take() else { return };
        self.tail = Tail::default();
        self.tail.record_frame();
        let mut served_groups = GroupLog::default();
        self.iter_served_groups().for_each(|log| served_groups.merge_groups(log, start_sequence));
        let writer = self.writer.insert(TrackWriter::accept_request(
            request,
            first_frame,
            served_groups,
            fetch_sender,
            starts,
        ));
        self.open_group.get_frames()[start_index..].iter().for_each(|frame| writer.write_frame(frame));
    }

    pub(super) fn handle_frame(&mut self, frame: Frame) {
        if let Some(writer) = &mut self.writer {
            writer.write_frame(&frame);
            self.tail.record_frame();
            self.served_epoch = Some(frame.epoch);
        }
        self.open_group.push_frame(frame);
    }

    pub(super) fn handle_gap(&mut self, first_group: u64) {
        self.open_group.clear();
        if let Some(writer) = &mut self.writer {
            writer.write_gap(first_group);
        }
    }

    /// Must precede the end of the writer when the viewers lose its encoder.
    pub(super) fn record_served_groups(&mut self) {
        if let Some(served_groups) = self.writer.as_ref().and_then(TrackWriter::get_served_groups).cloned() {
            self.lost_sources.push(LostSource {
                source: self.source,
                epoch: self.served_epoch,
                served_groups,
                lost_at: Instant::now(),
            });
        }
    }

    /// Starts `epoch` at frame `index` of `group`. It continues the MoQ track of a superseded epoch if `source` is another
    /// session of the same encoder, and returns whether it does.
    pub(super) fn handle_start(&mut self, source: Source, epoch: Epoch, group: u64, index: u64) -> bool {
        let previous_source = std::mem::replace(&mut self.source, source);
        self.open_group.start_epoch(epoch, group, index);
        // A session's next epoch starts at the track's newest group. An earlier one is of a restarted track, even if it is identical.
        for lost in
            self.lost_sources.iter_mut().filter(|lost| lost.source == source && lost.epoch != Some(epoch))
        {
            lost.served_groups.retain_last_group();
        }
        if self.uncovered_deadline.take().is_some() && self.served_epoch != Some(epoch) {
            self.is_superseded = true;
        }
        self.has_outdated_session = false;
        match (std::mem::take(&mut self.is_superseded), &mut self.writer) {
            (true, Some(writer)) if source != previous_source && source.id == previous_source.id => {
                self.has_outdated_session = source.start_time < previous_source.start_time;
                self.lost_sources.pop_if(|lost| lost.source == previous_source);
                writer.await_next_epoch(!self.tail.has_recent_frame());
                self.open_group.get_frames().iter().for_each(|frame| writer.write_frame(frame));
                return true;
            }
            (true, _) => self.supersede_writer(),
            (false, _) => {}
        }
        false
    }

    pub(super) fn handle_end(&mut self, reason: EndReason) {
        self.tail.record_stop(false);
        self.denial_time = (reason == EndReason::Denied).then(Instant::now);
        match reason {
            EndReason::Lost | EndReason::Superseded => self.open_group.suspend_epoch(),
            _ => self.open_group.clear(),
        }
        match (&mut self.writer, reason) {
            // A viewer returned before the edit took effect, so a later edit covers the track again.
            (Some(writer), EndReason::Uncovered) => {
                writer.mark_interrupted();
                self.uncovered_deadline = Some(Instant::now());
            }
            (Some(writer), EndReason::Superseded) if !writer.is_native() => self.is_superseded = true,
            (Some(_), EndReason::Superseded) => self.supersede_writer(),
            // The encoder's later session, or its next, may continue the track.
            (Some(writer), EndReason::Finished)
                if self.has_outdated_session && !writer.is_native() && !writer.ends_cleanly(false) =>
            {
                (self.is_superseded, self.uncovered_deadline) = (true, Some(Instant::now()))
            }
            _ => self.end_writer(reason == EndReason::Finished),
        }
    }

    /// Follows the replacement of the subscriber, whose next frame will start a group.
    pub(super) fn await_resumption(&mut self) {
        self.open_group = OpenGroup::default();
        // The listing may be empty too, if the relay has restarted.
        self.uncovered_deadline = self.writer.as_ref().map(|_| Instant::now() + MAX_TAIL_DURATION);
        self.writer.iter_mut().for_each(TrackWriter::await_resumption);
    }

    /// Ends an unlisted track that the subscriber does not cover, as after a narrower grant. It would report no end.
    pub(super) fn end_if_uncovered(&mut self) {
        if self.uncovered_deadline.is_some_and(|deadline| deadline <= Instant::now()) {
            self.end_writer(false);
        }
    }

    /// Aborts the MoQ track, or rejects the request for it with `error`.
    pub(super) fn abort_viewers(&mut self, error: Error) {
        if let Some((request, _)) = self.request.take() {
            request.reject(error);
        }
        self.abort_writers();
    }

    pub(super) fn has_finished_track(&self) -> bool {
        self.finished_track.is_some()
    }

    /// Returns whether a relay has just denied the track. A later request fails because the track is not listed.
    pub(super) fn is_denied(&self) -> bool {
        is_within(self.denial_time, LISTING_TIMEOUT)
    }

    /// Returns whether sessions may still be sending the last groups of an epoch that has ended.
    pub(super) fn is_ending(&self) -> bool {
        self.is_sending_tail() || self.finished_track.as_ref().is_some_and(FinishedTrack::is_sending)
    }

    /// Frees the name of the track in its MoQ broadcast, and rejects a waiting request with `error`.
    pub(super) fn close_track(&mut self, error: Error) {
        self.finished_track.take().into_iter().for_each(FinishedTrack::close_track);
        self.abort_viewers(error);
    }

    fn abort_writers(&mut self) {
        for writer in self.writer.take().into_iter().chain(self.ending_writer.take().map(|writer| *writer)) {
            writer.end_track(false);
        }
        (self.finished_track, self.supersession_time) = (None, None);
    }

    fn supersede_writer(&mut self) {
        self.supersession_time = self.writer.as_ref().map(|_| Instant::now());
        self.end_writer(false);
    }

    pub(super) fn end_writer(&mut self, is_finished: bool) {
        let is_sending_tail = self.is_sending_tail();
        match self.writer.take() {
            Some(writer) if is_sending_tail && !writer.ends_cleanly(is_finished) => {
                self.ending_writer = Some(writer.into())
            }
            Some(writer) => self.finished_track = writer.end_track(is_finished),
            None => {}
        }
    }

    /// Releases what viewers have abandoned, and rejects a request for a track that does not exist.
    pub(super) fn release_unused(&mut self, is_listed: bool, is_expected: bool) {
        let is_expected = is_expected && !self.is_aborted();
        self.writer = self.writer.take().and_then(TrackWriter::handle_timeout);
        if !self.is_sending_tail()
            && let Some(writer) = self.ending_writer.take()
        {
            self.finished_track = writer.end_track(false);
        }
        self.finished_track.take_if(|track| track.is_released());
        self.lost_sources.retain(|lost| lost.lost_at.elapsed() < NEXT_GROUP_TIMEOUT);
        self.open_group
            .retain_suspended(|suspended_at| is_listed || suspended_at.elapsed() < SUSPENSION_TIMEOUT);
        if let Some((_, expected_at)) = self.request.as_mut().filter(|_| is_expected) {
            *expected_at = Instant::now();
        }
        let has_expired = |(request, expected_at): &mut (track::Request, Instant)| {
            request.poll_unused(&kio::Waiter::noop()).is_ready() || expected_at.elapsed() > LISTING_TIMEOUT
        };
        if let Some((request, _)) = self.request.take_if(has_expired) {
            request.reject(Error::NotFound);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Starts `epoch` with MoQ group `sequence`, whose frame is the same in every epoch.
    fn start_epoch(track: &mut EgressTrack, source: Source, epoch: Epoch, sequence: u64) {
        track.handle_start(source, epoch, sequence, 0);
        let messages = [
            Message::TrackInfo(track::Info::default()),
            Message::GroupStart { sequence },
            Message::Frame { timestamp: 0, payload: "key".into() },
        ];
        for (index, message) in (0..).zip(messages) {
            let path = "/cam/hd".parse().unwrap();
            track.handle_frame(Frame::new(path, epoch, sequence, index, message.encode().into()));
        }
    }

    #[tokio::test]
    async fn keeps_the_writer_when_an_earlier_session_ends_between_two_later_ones() {
        let [first, second, third] = [0, 1, 2].map(|start_time| Source { start_time, id: 1, priority: 0 });
        let (broadcast, mut track) = (moq_net::broadcast::Info::new().produce(), EgressTrack::default());
        track.handle_request(broadcast.reserve_track("hd").unwrap());
        start_epoch(&mut track, second, Epoch(2), 5);
        track.accept_request(mpsc::unbounded_channel().0, TrackStarts::new(mpsc::unbounded_channel().0));
        track.handle_end(EndReason::Superseded);
        start_epoch(&mut track, first, Epoch(1), 3);

        track.handle_end(EndReason::Finished);

        assert!(track.handle_start(third, Epoch(3), 0, 0));
        track.handle_end(EndReason::Finished);
        assert!(!track.is_writing());
    }

    #[test]
    fn serves_a_track_that_its_session_has_restarted_with_the_same_frames() {
        let [session, next_session] = [0, 1].map(|start_time| Source { start_time, id: 1, priority: 0 });
        for (source, epoch, sequence, is_served) in [
            (session, Epoch(2), 0, true),
            (session, Epoch(2), 2, false),
            (session, Epoch(1), 0, false),
            (next_session, Epoch(2), 0, false),
        ] {
            let (mut track, mut served_groups) = (EgressTrack::default(), GroupLog::default());
            for sequence in 0..=2 {
                served_groups.record_group(sequence);
                served_groups.record_frame(sequence, b"key");
            }
            let lost_at = Instant::now();
            track.lost_sources.push(LostSource {
                source: session,
                epoch: Some(Epoch(1)),
                served_groups,
                lost_at,
            });

            start_epoch(&mut track, source, epoch, sequence);

            assert_eq!(track.find_start().is_some(), is_served, "{source:?}, {epoch:?}, group {sequence}");
        }
    }
}
