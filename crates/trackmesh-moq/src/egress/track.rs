//! The state of one mesh track that viewers have requested, or that the relay is delivering.

use std::time::{Duration, Instant};

use moq_net::{Error, kio, track};
use tokio::sync::mpsc;
use trackmesh::{EndReason, Epoch, Frame, Source};

use super::fetch::MeshFetch;
use super::open_group::OpenGroup;
use super::writer::{TrackWriter, decode_track_info};
use crate::message::Message;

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
    aborted_groups: Vec<AbortedGroup>,
    /// Whether `writer` has outlasted its epoch, and the next has not started.
    is_migrating: bool,
}

/// A MoQ group of which viewers had a part when they lost its encoder.
struct AbortedGroup {
    source_id: u64,
    sequence: u64,
    aborted_at: Instant,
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
        self.find_start_index()?;
        let is_native = decode_track_info(frame).is_none();
        Some((frame.epoch, (!is_native).then_some(self.source)))
    }

    /// Returns the index in the open mesh group from which no viewer receives a frame twice, if there is one. An encoder
    /// may return within the MoQ group in which it was lost, in the same epoch or through a new session.
    fn find_start_index(&self) -> Option<usize> {
        let Some(aborted) = self.aborted_groups.iter().rfind(|group| group.source_id == self.source.id)
        else {
            return Some(0);
        };
        self.open_group.get_frames().iter().position(|frame| {
            matches!(Message::decode(frame.payload.clone()), Some(Message::GroupStart { sequence }) if sequence != aborted.sequence)
        })
    }

    /// Serves the waiting request from the open group.
    pub(super) fn accept_request(&mut self, fetch_sender: mpsc::UnboundedSender<MeshFetch>) {
        let Some(first_frame) = self.open_group.get_frames().first() else { return };
        let Some(start_index) = self.find_start_index() else { return };
        let Some((request, _)) = self.request.take() else { return };
        let writer = self.writer.insert(TrackWriter::accept_request(request, first_frame, fetch_sender));
        self.open_group.get_frames()[start_index..].iter().for_each(|frame| writer.write_frame(frame));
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

    /// Must precede the end of the writer when the viewers lose its encoder.
    pub(super) fn record_aborted_group(&mut self) {
        if let Some(sequence) = self.writer.as_ref().and_then(TrackWriter::find_incomplete_group) {
            self.aborted_groups.push(AbortedGroup {
                source_id: self.source.id,
                sequence,
                aborted_at: Instant::now(),
            });
        }
    }

    /// Ends the epoch but not the MoQ track, which the encoder continues from another session.
    pub(super) fn handle_migration(&mut self) {
        self.open_group.suspend_epoch();
        self.writer.iter_mut().for_each(TrackWriter::await_next_epoch);
        self.is_migrating = true;
    }

    /// Returns whether the epoch that starts now continues the writer of another.
    pub(super) fn finish_migration(&mut self) -> bool {
        std::mem::take(&mut self.is_migrating) && self.is_writing()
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
        self.aborted_groups.retain(|group| group.aborted_at.elapsed() < NEXT_GROUP_TIMEOUT);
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
