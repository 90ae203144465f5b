//! What publishers have written: the truth that deliveries are compared with.

use std::collections::BTreeMap;
use std::sync::LazyLock;
use std::time::Duration;

use rustc_hash::FxHashMap;
use trackmesh_proto::limits::MAX_FRAME_BYTES;
use trackmesh_proto::{ClientConfig, Epoch, Timestamp};

use super::source::SourceHistory;
use crate::{NodeConfig, NodeId};

/// Each payload is a slice of one random buffer. This many frames have distinct offsets in it.
const OFFSET_COUNT: usize = 1 << 22;
/// Odd, so that all offsets are used, and a later fragment rarely equals another frame's first.
const OFFSET_STRIDE: usize = 61;
/// An upper bound on the bytes that a cache stores for a frame in addition to its payload.
const FRAME_OVERHEAD_BYTES: usize = 32;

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
    /// The index of the publisher's process among all sources.
    pub(super) source: usize,
    /// The publisher's wall clock at `created_at`.
    pub(super) wall_start_time: Timestamp,
    source_rank: ((u8, Duration), u64),
    track: TrackId,
}

impl Publication {
    /// Returns whether this epoch ranks above `other`. Their random `id` orders sources of equal rank.
    pub(super) fn outranks(&self, other: &Self) -> bool {
        if self.source == other.source {
            self.track > other.track
        } else {
            self.source_rank > other.source_rank
        }
    }

    /// Returns whether this epoch began before `other` stopped, also if all of that happened in one instant.
    pub(super) fn starts_before_stop(&self, other: &Self) -> bool {
        self.track < other.track || other.stopped_at.is_none_or(|time| self.created_at < time)
    }

    /// Iterates over the first frame at or after `position`, and the first frame of each later group.
    pub(super) fn iter_group_remainders(&self, position: Position) -> impl Iterator<Item = &WrittenFrame> {
        std::iter::successors(self.find_frame(position), |frame| {
            self.find_frame(Position { group: frame.position.group + 1, index: 0 })
        })
    }

    pub(super) fn count_group_bytes(&self, group: u64) -> usize {
        let frames = self.frames.iter().filter(|frame| frame.position.group == group);
        frames.map(|frame| frame.payload.len() + FRAME_OVERHEAD_BYTES).sum()
    }

    pub fn is_live(&self) -> bool {
        self.stopped_at.is_none()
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
    sources: Vec<SourceHistory>,
    /// The index in `sources` of each publisher's current process.
    running_sources: BTreeMap<NodeId, usize>,
    frame_count: usize,
    byte_count: usize,
}

impl History {
    pub fn get_publication(&self, track: TrackId) -> &Publication {
        &self.publications[track.0]
    }

    pub(super) fn find_publication(&self, path: &str, epoch: Epoch) -> Option<&Publication> {
        Some(self.get_publication(*self.by_epoch.get(&epoch)?)).filter(|publication| publication.path == path)
    }

    pub fn iter_publications(&self) -> impl Iterator<Item = &Publication> {
        self.publications.iter()
    }

    pub(super) fn iter_paths(&self) -> impl Iterator<Item = &str> {
        self.by_path.keys().map(String::as_str)
    }

    /// Iterates over the publications of `path`, oldest first.
    pub(super) fn iter_epochs(&self, path: &str) -> impl DoubleEndedIterator<Item = &Publication> + Clone {
        self.by_path.get(path).into_iter().flatten().map(|track| self.get_publication(*track))
    }

    /// Returns whether everything written could fill the cache of a node, with any allocation overhead.
    pub(super) fn may_exceed_cache(&self, config: &NodeConfig) -> bool {
        const MAX_OVERHEAD_FACTOR: usize = 16;
        let limits = match config {
            NodeConfig::Relay(config) => &config.limits,
            NodeConfig::Subscriber(config) => &config.limits,
            _ => return false,
        };
        self.byte_count * MAX_OVERHEAD_FACTOR > limits.cache_bytes
    }

    pub(super) fn get_source(&self, publication: &Publication) -> &SourceHistory {
        &self.sources[publication.source]
    }

    pub fn create_track(
        &mut self,
        now: Timestamp,
        publisher: NodeId,
        config: &ClientConfig,
        path: &str,
        epoch: Epoch,
        source_id: u64,
    ) -> TrackId {
        let track = TrackId(self.publications.len());
        let source = *self.running_sources.entry(publisher).or_insert_with(|| {
            self.sources.push(SourceHistory::new(now, config));
            self.sources.len() - 1
        });
        // A new epoch ends the running one of its path and source (S1).
        let is_replaced = |id: &&TrackId| {
            let other = &self.publications[id.0];
            other.is_live() && other.source == source && other.source_rank.1 == source_id
        };
        if let Some(&previous) = self.by_path.get(path).and_then(|ids| ids.iter().rfind(is_replaced)) {
            self.end_track(now, previous);
        }
        self.by_path.entry(path.into()).or_default().push(track);
        assert!(self.by_epoch.insert(epoch, track).is_none(), "epoch {epoch} is used twice");
        self.publications.push(Publication {
            path: path.into(),
            epoch,
            publisher,
            created_at: now,
            frames: Vec::new(),
            stopped_at: None,
            is_finished: false,
            source,
            wall_start_time: now + config.clock_offset,
            source_rank: (self.sources[source].rank, source_id),
            track,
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
        self.byte_count += byte_count + FRAME_OVERHEAD_BYTES;
        self.sources[self.publications[track.0].source].record_write(now, byte_count + FRAME_OVERHEAD_BYTES);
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
        self.sources[self.publications[track.0].source].track_ended_at = now;
    }

    pub fn set_track_frozen(&mut self, now: Timestamp, track: TrackId, is_frozen: bool) {
        self.sources[self.publications[track.0].source].set_track_frozen(now, track, is_frozen);
    }

    pub fn is_track_frozen(&self, track: TrackId) -> bool {
        self.get_source(self.get_publication(track)).frozen_tracks.contains_key(&track)
    }

    /// Records that the flush of `publisher`, which is about to stop, has succeeded.
    pub(super) fn record_flush(&mut self, publisher: NodeId) {
        if let Some(source) = self.running_sources.get(&publisher) {
            self.sources[*source].is_flushed = true;
        }
    }

    pub(super) fn record_stop(&mut self, now: Timestamp, node: NodeId) {
        let Some(source) = self.running_sources.remove(&node) else { return };
        self.sources[source].stopped_at = Some(now);
        for publication in self.publications.iter_mut().filter(|entry| entry.source == source) {
            publication.stopped_at.get_or_insert(now);
        }
    }
}
