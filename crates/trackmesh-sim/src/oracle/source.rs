//! What one publisher process has written, over all its tracks.

use std::collections::BTreeMap;
use std::time::Duration;

use trackmesh_proto::{ClientConfig, Timestamp};

use super::TrackId;
use super::network::Period;
use crate::millis;

/// A source that writes more often than this never counts as stalled. The margin to 400 ms is for jitter.
pub(super) const MIN_PAUSE: Duration = millis(300);
/// A source is stalled after this many of its usual intervals without a record.
const STALL_INTERVAL_COUNT: u32 = 3;
/// A source has a usual interval after this many bursts of writes. Until then, it may be a catalog.
const MIN_BURST_COUNT: usize = 5;
const BURST_DURATION: Duration = millis(100);
/// After a pause, a source returns once all its tracks have started a group, or after this long.
pub(super) const RECOVERY_TIMEOUT: Duration = millis(2_500).saturating_add(MIN_PAUSE);

pub(super) struct SourceHistory {
    /// `source_priority`, and the publisher's wall clock at its first track.
    pub rank: (u8, Duration),
    pub stopped_at: Option<Timestamp>,
    /// Whether the process stopped after a successful flush.
    pub is_flushed: bool,
    /// When a track last ended. The remaining ones may be much slower.
    pub track_ended_at: Timestamp,
    cache_bytes: usize,
    /// The time of the first track and of each write, with the total bytes written by then.
    writes: Vec<(Timestamp, usize)>,
    /// The intervals between writes of at least [`MIN_PAUSE`], and the past freezes of continuous tracks.
    pauses: Vec<Period>,
    /// The continuous tracks that a script has frozen, each with that time.
    pub frozen_tracks: BTreeMap<TrackId, Timestamp>,
}

impl SourceHistory {
    pub fn new(now: Timestamp, config: &ClientConfig) -> Self {
        Self {
            rank: (config.source_priority, config.clock_offset + now.duration_since(Timestamp::ZERO)),
            stopped_at: None,
            is_flushed: false,
            track_ended_at: Timestamp::ZERO,
            cache_bytes: config.limits.cache_bytes,
            writes: vec![(now, 0)],
            pauses: Vec::new(),
            frozen_tracks: BTreeMap::new(),
        }
    }

    pub fn record_write(&mut self, now: Timestamp, byte_count: usize) {
        let (written_at, total_bytes) = self.get_last_write();
        if written_at + MIN_PAUSE <= now {
            self.pauses.push(written_at..now);
        }
        self.writes.push((now, total_bytes + byte_count));
    }

    pub fn set_track_frozen(&mut self, now: Timestamp, track: TrackId, is_frozen: bool) {
        if is_frozen {
            self.frozen_tracks.entry(track).or_insert(now);
        } else if let Some(start) =
            self.frozen_tracks.remove(&track).filter(|start| *start + MIN_PAUSE <= now)
        {
            self.pauses.push(start..now);
        }
    }

    /// Returns since when the source, or one of its continuous tracks, has not written.
    fn get_pause_start(&self) -> Timestamp {
        self.frozen_tracks.values().copied().fold(self.get_last_write().0, Timestamp::min)
    }

    pub fn has_written(&self, time: Timestamp) -> bool {
        self.writes.get(1).is_some_and(|(written_at, _)| *written_at <= time)
    }

    /// Returns when the writes since `written_at` filled half of the cache. The rest allows for allocation overhead.
    pub fn find_eviction_time(&self, written_at: Timestamp) -> Timestamp {
        let index = self.writes.partition_point(|(time, _)| *time < written_at);
        let limit = self.writes[index.saturating_sub(1)].1 + self.cache_bytes / 2;
        let write = self.writes.get(self.writes.partition_point(|(_, total_bytes)| *total_bytes <= limit));
        write.map_or(Timestamp::MAX, |(time, _)| *time)
    }

    /// Returns whether the source may have been stalled, or recovering from a stall, at some time in `span`.
    pub fn has_pause(&self, span: Period) -> bool {
        self.get_pause_start() + MIN_PAUSE <= span.end
            || self.pauses.iter().any(|pause| {
                pause.start + MIN_PAUSE <= span.end && span.start <= pause.end + RECOVERY_TIMEOUT
            })
    }

    /// Returns since when the source must have counted as sending, unless it is in a pause.
    pub fn find_steady_start(&self, now: Timestamp) -> Option<Timestamp> {
        let start = self.pauses.last().map_or(self.writes[0].0, |pause| pause.end + RECOVERY_TIMEOUT);
        (now < self.get_pause_start() + MIN_PAUSE).then_some(start)
    }

    /// Returns whether the source has been stalled since `time`, by any estimate of its usual interval.
    pub fn is_stalled(&self, time: Timestamp) -> bool {
        let intervals = self.pauses.iter().map(|pause| pause.end.duration_since(pause.start));
        self.get_last_write().0 + STALL_INTERVAL_COUNT * intervals.max().unwrap_or(MIN_PAUSE) < time
            && self.iter_bursts().nth(MIN_BURST_COUNT).is_some()
    }

    fn iter_bursts(&self) -> impl Iterator<Item = Timestamp> {
        let find_write =
            |start| Some(self.writes.get(self.writes.partition_point(|(time, _)| *time < start))?.0);
        std::iter::successors(find_write(self.track_ended_at), move |time| find_write(*time + BURST_DURATION))
    }

    fn get_last_write(&self) -> (Timestamp, usize) {
        *self.writes.last().expect("`writes` starts with one entry")
    }
}
