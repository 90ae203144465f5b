//! The state of one mesh track that viewers have requested, or that the relay is delivering.

use std::time::{Duration, Instant};

use moq_net::{Error, kio, track};
use tokio::sync::mpsc;
use trackmesh::{EndReason, Epoch, Frame, Source};

use super::fetch::MeshFetch;
use super::open_group::OpenGroup;
use super::writer::{TrackWriter, decode_track_info};

/// How long a request waits for its track to be listed. A catalog may arrive before the listing does.
const LISTING_TIMEOUT: Duration = Duration::from_secs(2);
/// Bounds the suspended groups of an unlisted track, which a viewed ancestor can keep covered.
const SUSPENSION_TIMEOUT: Duration = Duration::from_secs(300);
/// How long a request waits for the group after an aborted one. A track may consist of a single group.
const NEXT_GROUP_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct EgressTrack {
    /// A request that waits for the track's first frame, and when the track was last expected.
    request: Option<(track::Request, Instant)>,
    pub writer: Option<TrackWriter>,
    /// That of the epoch which the relay is delivering.
    pub source: Source,
    pub open_group: OpenGroup,
    /// The groups within which a source switch took the track from its viewers, each with that time.
    aborted_groups: Vec<((Epoch, u64), Instant)>,
}

impl EgressTrack {
    pub(super) fn has_viewers(&self) -> bool {
        self.request.is_some() || self.writer.is_some()
    }

    pub(super) fn is_writing(&self) -> bool {
        self.writer.is_some()
    }

    pub(super) fn is_idle(&self) -> bool {
        !self.has_viewers()
            && self.aborted_groups.is_empty()
            && self.open_group.get_frames().is_empty()
            && !self.open_group.has_suspended()
    }

    pub(super) fn handle_request(&mut self, request: track::Request) {
        self.end_writer(false);
        self.request = Some((request, Instant::now()));
    }

    /// Returns the epoch that can serve the waiting request, if there are both, and its source unless it is native.
    pub(super) fn get_acceptable_epoch(&self) -> Option<(Epoch, Option<Source>)> {
        let frame = self.open_group.get_frames().first().filter(|_| self.request.is_some())?;
        // If a source returns within the same group, its viewers would receive the first frames twice.
        if self.aborted_groups.iter().any(|(group, _)| *group == (frame.epoch, frame.group)) {
            return None;
        }
        let is_native = decode_track_info(frame).is_none();
        Some((frame.epoch, (!is_native).then_some(self.source)))
    }

    /// Serves the waiting request from the start of the open group.
    pub(super) fn accept_request(&mut self, fetch_sender: mpsc::UnboundedSender<MeshFetch>) {
        let Some(first_frame) = self.open_group.get_frames().first() else { return };
        let Some((request, _)) = self.request.take() else { return };
        let writer = self.writer.insert(TrackWriter::accept_request(request, first_frame, fetch_sender));
        self.open_group.get_frames().iter().for_each(|frame| writer.write_frame(frame));
    }

    pub(super) fn handle_frame(&mut self, frame: Frame) {
        if let Some(writer) = &mut self.writer {
            writer.write_frame(&frame);
        }
        self.open_group.push_frame(frame);
    }

    pub(super) fn handle_gap(&mut self, first_group: u64) {
        self.open_group.clear();
        if let Some(writer) = &mut self.writer {
            writer.write_gap(first_group);
        }
    }

    /// Must precede the end of the writer at a source switch.
    pub(super) fn record_source_switch(&mut self) {
        let has_open_group = self.writer.as_ref().is_some_and(TrackWriter::has_open_encoder_group);
        let frame = self.open_group.get_frames().first().filter(|_| has_open_group);
        self.aborted_groups.extend(frame.map(|frame| ((frame.epoch, frame.group), Instant::now())));
    }

    pub(super) fn handle_end(&mut self, reason: EndReason) {
        match reason {
            EndReason::Lost | EndReason::Superseded => self.open_group.suspend_epoch(),
            _ => self.open_group.clear(),
        }
        match (&mut self.writer, reason) {
            // A viewer returned before the edit took effect, so a later edit covers the track again.
            (Some(writer), EndReason::Uncovered) => writer.mark_interrupted(),
            _ => self.end_writer(reason == EndReason::Finished),
        }
    }

    /// Aborts the MoQ track, or rejects the request for it with `error`.
    pub(super) fn abort_viewers(&mut self, error: Error) {
        if let Some((request, _)) = self.request.take() {
            request.reject(error);
        }
        self.end_writer(false);
    }

    fn end_writer(&mut self, is_finished: bool) {
        if let Some(writer) = self.writer.take() {
            writer.end_track(is_finished);
        }
    }

    /// Releases what viewers have abandoned, and rejects a request for a track that does not exist.
    pub(super) fn release_unused(&mut self, is_listed: bool, is_expected: bool) {
        self.writer = self.writer.take().and_then(TrackWriter::handle_timeout);
        self.aborted_groups.retain(|(_, aborted_at)| aborted_at.elapsed() < NEXT_GROUP_TIMEOUT);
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
