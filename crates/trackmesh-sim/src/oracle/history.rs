//! What publishers have written: the truth that deliveries are compared with.

use std::collections::BTreeMap;
use std::sync::LazyLock;
use std::time::Duration;

use rustc_hash::FxHashMap;
use trackmesh_proto::limits::MAX_FRAME_BYTES;
use trackmesh_proto::{Epoch, Timestamp};

use crate::NodeId;

/// Each payload is a slice of one random buffer. This many frames have distinct offsets in it.
const OFFSET_COUNT: usize = 1 << 22;
/// Odd, so that all offsets are used, and a later fragment rarely equals another frame's first.
const OFFSET_STRIDE: usize = 61;

static PAYLOAD_BUFFER: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let mut buffer = vec![0; OFFSET_COUNT + MAX_FRAME_BYTES];
    fastrand::Rng::with_seed(0).fill(&mut buffer);
    buffer
});

/// One publication: an epoch of a path.
#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub struct TrackId(pub(crate) usize);

/// A frame's group, and its index in that group.
#[derive(Clone, Copy, Debug, Default, Eq, Ord, PartialEq, PartialOrd)]
pub struct Position {
    pub group: u64,
    pub index: u64,
}

pub struct WrittenFrame {
    pub position: Position,
    pub written_at: Timestamp,
    pub payload: &'static [u8],
}

pub struct Publication {
    pub path: String,
    pub epoch: Epoch,
    pub publisher: NodeId,
    pub created_at: Timestamp,
    pub frames: Vec<WrittenFrame>,
    /// When the publisher ended the track or stopped.
    pub stopped_at: Option<Timestamp>,
    /// Whether the publisher ended the track.
    pub is_finished: bool,
    /// The process that answers for the records: the publisher or, once that has flushed and stopped, its relay.
    holder: Option<NodeId>,
    /// Whether the holder stopped while it still retained records, perhaps their only copy.
    pub is_retained: bool,
    /// Whether another epoch of the path was live at the same time.
    pub is_overlapped: bool,
}

impl Publication {
    pub fn is_live(&self) -> bool {
        self.stopped_at.is_none()
    }

    /// Returns whether the publisher stopped without ending the track.
    pub fn is_detached(&self) -> bool {
        !self.is_live() && !self.is_finished
    }

    /// Returns the first frame at or after `position`.
    pub fn find_frame(&self, position: Position) -> Option<&WrittenFrame> {
        self.frames.get(self.frames.partition_point(|frame| frame.position < position))
    }

    /// Returns the last frame written at or before `time`.
    pub fn find_head(&self, time: Timestamp) -> Option<&WrittenFrame> {
        self.frames[..self.frames.partition_point(|frame| frame.written_at <= time)].last()
    }
}

/// Every publication of a run.
#[derive(Default)]
pub struct History {
    publications: Vec<Publication>,
    by_epoch: FxHashMap<Epoch, TrackId>,
    by_path: BTreeMap<String, Vec<TrackId>>,
    frame_count: usize,
}

impl History {
    pub fn get_publication(&self, track: TrackId) -> &Publication {
        &self.publications[track.0]
    }

    pub(super) fn find_publication(&self, path: &str, epoch: Epoch) -> Option<&Publication> {
        Some(self.get_publication(*self.by_epoch.get(&epoch)?)).filter(|publication| publication.path == path)
    }

    pub(super) fn iter_paths(&self) -> impl Iterator<Item = &str> {
        self.by_path.keys().map(String::as_str)
    }

    /// Iterates over the publications of `path`, oldest first.
    pub(super) fn iter_epochs(&self, path: &str) -> impl DoubleEndedIterator<Item = &Publication> + Clone {
        self.by_path.get(path).into_iter().flatten().map(|track| self.get_publication(*track))
    }

    pub fn create_track(&mut self, now: Timestamp, publisher: NodeId, path: &str, epoch: Epoch) -> TrackId {
        let track = TrackId(self.publications.len());
        let tracks = self.by_path.entry(path.into()).or_default();
        let mut is_overlapped = false;
        for other in tracks.iter() {
            let other = &mut self.publications[other.0];
            other.is_overlapped |= other.is_live();
            is_overlapped |= other.is_live();
        }
        tracks.push(track);
        assert!(self.by_epoch.insert(epoch, track).is_none(), "epoch {epoch} is used twice");
        self.publications.push(Publication {
            path: path.into(),
            epoch,
            publisher,
            created_at: now,
            frames: Vec::new(),
            stopped_at: None,
            is_finished: false,
            holder: Some(publisher),
            is_retained: false,
            is_overlapped,
        });
        track
    }

    /// Records a frame of `byte_count` bytes, and returns its payload.
    pub fn append_frame(
        &mut self,
        now: Timestamp,
        track: TrackId,
        is_group_start: bool,
        byte_count: usize,
    ) -> &'static [u8] {
        let payload = &PAYLOAD_BUFFER[self.frame_count * OFFSET_STRIDE % OFFSET_COUNT..][..byte_count];
        self.frame_count += 1;
        let frames = &mut self.publications[track.0].frames;
        let position = match frames.last().map(|frame| frame.position) {
            None => Position::default(),
            Some(last) if is_group_start => Position { group: last.group + 1, index: 0 },
            Some(last) => Position { index: last.index + 1, ..last },
        };
        frames.push(WrittenFrame { position, written_at: now, payload });
        payload
    }

    pub fn end_track(&mut self, now: Timestamp, track: TrackId) {
        self.publications[track.0].stopped_at = Some(now);
        self.publications[track.0].is_finished = true;
    }

    /// Makes `relay` the holder of the records of `publisher`, which is about to stop.
    pub(super) fn transfer_publications(&mut self, now: Timestamp, publisher: NodeId, relay: NodeId) {
        for publication in self.publications.iter_mut().filter(|entry| entry.holder == Some(publisher)) {
            publication.stopped_at.get_or_insert(now);
            publication.holder = Some(relay);
        }
    }

    pub(super) fn stop_holder(&mut self, now: Timestamp, node: NodeId, retention: Duration) {
        for publication in self.publications.iter_mut().filter(|entry| entry.holder == Some(node)) {
            publication.is_retained = *publication.stopped_at.get_or_insert(now) + retention > now;
            publication.holder = None;
        }
    }
}
