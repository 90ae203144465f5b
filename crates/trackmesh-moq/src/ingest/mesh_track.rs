//! The mesh track that carries one MoQ track. It outlives a subscription that the client aborts.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use moq_net::{Datagram, frame, track};
use tokio::time::{Instant, sleep_until};
use trackmesh::{Error, Path, Source, TrackHandle, TrackOptions};

use crate::memory::MeteredPublisher;
use crate::message::Message;

/// Dropping it ends the mesh track. Viewers see an abort unless `TrackEnd` was written.
pub(super) struct MeshTrack {
    publisher: Arc<MeteredPublisher>,
    source: Source,
    path: Path,
    epoch: EpochState,
}

#[derive(Default)]
struct EpochState {
    handle: Option<TrackHandle>,
    /// The encoded [`Message::TrackInfo`], once the client has served the track.
    info: Option<Vec<u8>>,
    first_group_end: Option<Instant>,
    /// Whether the open mesh group begins with a MoQ group below `last_sequence`.
    has_outdated_start: bool,
    /// The highest MoQ group.
    last_sequence: Option<u64>,
    /// The timestamps and payloads of group `last_sequence`.
    last_group_frames: Vec<(u64, Bytes)>,
    is_last_group_complete: bool,
    /// The payload bytes of that group, less those of the datagrams since it was last written.
    unmatched_byte_count: usize,
    /// Whether the last mesh group says that the client has aborted the track.
    is_aborted: bool,
}

impl MeshTrack {
    /// The mesh does not have the track until [`Self::write_info`] or [`Self::mark_absent`].
    pub(super) fn new(publisher: Arc<MeteredPublisher>, source: Source, path: Path) -> Self {
        Self { publisher, source, path, epoch: EpochState::default() }
    }

    pub(super) fn get_path(&self) -> &Path {
        &self.path
    }

    pub(super) fn get_last_sequence(&self) -> Option<u64> {
        self.epoch.last_sequence
    }

    pub(super) fn get_last_group_payload(&self) -> Option<&Bytes> {
        self.epoch.last_group_frames.first().map(|(_, payload)| payload)
    }

    fn open_epoch(&mut self, options: TrackOptions) -> Result<(), Error> {
        if self.epoch.handle.is_none() {
            let options = options.with_source(Some(self.source));
            self.epoch.handle = Some(self.publisher.create_track_with(self.path.clone(), options)?);
        }
        Ok(())
    }

    pub(super) fn end_epoch(&mut self) {
        if let Some(handle) = std::mem::take(&mut self.epoch).handle {
            // This fails only if the publisher has closed, which has ended the track already.
            let _ = self.publisher.end_track(handle);
        }
    }

    /// Starts a mesh group that lasts for `first_group_duration`. Viewers can subscribe once they have it, even if the
    /// first MoQ group is far off.
    pub(super) fn write_info(
        &mut self,
        info: track::Info,
        is_continuous: bool,
        first_group_duration: Duration,
    ) -> Result<(), Error> {
        // The default is 127 in MoQ, and 128 in the mesh.
        let priority = info.priority.saturating_add(1);
        self.open_epoch(TrackOptions::default().with_continuous(is_continuous).with_priority(priority))?;
        self.epoch.info = Some(Message::TrackInfo(info).encode());
        self.epoch.first_group_end = Some(Instant::now() + first_group_duration);
        self.start_mesh_group()
    }

    /// Records that the client does not serve the track. A continuous one enters the mesh without frames, so that it
    /// stalls its source.
    pub(super) fn mark_absent(&mut self, is_continuous: bool) -> Result<(), Error> {
        if self.epoch.info.is_some() && !self.epoch.is_aborted {
            self.start_mesh_group()?;
            self.write_message(&Message::GroupAbort)?;
            self.epoch.is_aborted = true;
        } else if is_continuous {
            self.open_epoch(TrackOptions::default().with_continuous(true))?;
        }
        Ok(())
    }

    /// A late group continues the open mesh group. Subscribers join there, so it must begin with the newest MoQ group.
    pub(super) fn start_group(&mut self, sequence: u64) -> Result<(), Error> {
        let message = Message::GroupStart { sequence };
        if self.is_late(sequence) {
            return self.write_message(&message);
        }
        self.epoch.has_outdated_start = self.epoch.last_sequence.is_some();
        (self.epoch.last_sequence, self.epoch.is_last_group_complete) = (Some(sequence), false);
        self.epoch.last_group_frames.clear();
        self.write_join_point(&message)
    }

    pub(super) fn is_late(&self, sequence: u64) -> bool {
        Some(sequence) < self.epoch.last_sequence
    }

    /// Writes a frame of the open MoQ group `sequence`.
    pub(super) fn write_group_frame(&mut self, sequence: u64, frame: frame::Frame) -> Result<(), Error> {
        if !self.is_late(sequence) {
            self.epoch.last_group_frames.push((frame.timestamp.value(), frame.payload.clone()));
        }
        self.write_message(&Message::Frame { timestamp: frame.timestamp.value(), payload: frame.payload })
    }

    /// Ends or aborts the open MoQ group `sequence`.
    pub(super) fn end_group(&mut self, sequence: u64, is_complete: bool) -> Result<(), Error> {
        if !self.is_late(sequence) {
            self.epoch.is_last_group_complete = is_complete;
            self.epoch.unmatched_byte_count =
                self.epoch.last_group_frames.iter().map(|(_, payload)| payload.len()).sum();
        }
        self.write_message(if is_complete { &Message::GroupEnd } else { &Message::GroupAbort })
    }

    /// Datagrams need new mesh groups too, and subscribers that join there need the last MoQ group. It is repeated once
    /// datagrams of its size have passed, so it at most doubles their traffic.
    pub(super) fn write_datagram(
        &mut self,
        Datagram { sequence, timestamp, payload, .. }: Datagram,
        is_group_open: bool,
    ) -> Result<(), Error> {
        let (byte_count, timestamp) = (payload.len().max(1), timestamp.value());
        let message = Message::Datagram { sequence, timestamp, payload };
        self.epoch.unmatched_byte_count = self.epoch.unmatched_byte_count.saturating_sub(byte_count);
        match self.epoch.last_sequence.filter(|_| self.epoch.is_last_group_complete) {
            _ if is_group_open => {}
            None => return self.write_join_point(&message),
            Some(sequence) if self.epoch.unmatched_byte_count == 0 && self.is_first_group_over() => {
                self.repeat_last_group(sequence)?
            }
            Some(_) => {}
        }
        self.write_message(&message)
    }

    /// Returns when [`Self::write_last_group`] is due: the first mesh group has several MoQ groups, and none has followed.
    pub(super) fn get_repetition_time(&self) -> Option<Instant> {
        self.epoch
            .first_group_end
            .filter(|_| self.epoch.has_outdated_start && self.epoch.is_last_group_complete)
    }

    /// Repeats the last MoQ group in a new mesh group, so that later subscribers do not start before it.
    pub(super) fn write_last_group(&mut self) -> Result<(), Error> {
        self.epoch.last_sequence.map_or(Ok(()), |sequence| self.repeat_last_group(sequence))
    }

    /// Follows the end of the MoQ track, and repeats it with its last group once [`Self::write_last_group`] is due.
    pub(super) async fn repeat_track_end(&mut self) -> Result<(), Error> {
        let Some(time) = self.get_repetition_time() else { return Ok(()) };
        sleep_until(time).await;
        self.write_last_group()?;
        self.write_message(&Message::TrackEnd)
    }

    fn repeat_last_group(&mut self, sequence: u64) -> Result<(), Error> {
        self.write_join_point(&Message::GroupStart { sequence })?;
        for (timestamp, payload) in self.epoch.last_group_frames.iter().cloned() {
            self.write_message(&Message::Frame { timestamp, payload })?;
        }
        self.end_group(sequence, true)
    }

    fn is_first_group_over(&self) -> bool {
        Some(Instant::now()) >= self.epoch.first_group_end
    }

    /// Repeats the track's properties, which viewers ignore. Only new mesh groups make a stalled track live again.
    pub(super) fn write_keepalive(&mut self, is_group_open: bool) -> Result<(), Error> {
        self.write_info_frame(!is_group_open)
    }

    /// Writes `message` in a new mesh group, or in the first while that lasts.
    fn write_join_point(&mut self, message: &Message) -> Result<(), Error> {
        if self.is_first_group_over() {
            self.start_mesh_group()?;
        }
        self.write_message(message)
    }

    fn start_mesh_group(&mut self) -> Result<(), Error> {
        self.write_info_frame(true)
    }

    fn write_info_frame(&mut self, is_group_start: bool) -> Result<(), Error> {
        self.epoch.is_aborted = false;
        self.epoch.has_outdated_start &= !is_group_start;
        self.write_frame(
            is_group_start,
            self.epoch.info.as_ref().expect("`write_info` precedes the first group"),
        )
    }

    pub(super) fn write_message(&self, message: &Message) -> Result<(), Error> {
        self.write_frame(false, &message.encode())
    }

    fn write_frame(&self, is_group_start: bool, payload: &[u8]) -> Result<(), Error> {
        let handle = self.epoch.handle.expect("`write_info` precedes the first frame");
        self.publisher.record_write(payload.len());
        self.publisher.write_frame(handle, is_group_start, payload)
    }
}

impl Drop for MeshTrack {
    fn drop(&mut self) {
        self.end_epoch();
    }
}
