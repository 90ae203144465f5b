//! One track and its cache.

use std::time::Duration;

use super::PathId;
use super::candidates::Tier;
use crate::cache::Log;
use crate::collections::CompactList;
use crate::wire::{JoinPoint, Record, RecordKind};
use crate::{Alias, Epoch, OriginId, Path, Seq, Timestamp};

/// The index of a track in its store. It is reused after the track is freed.
#[derive(Clone, Copy, Debug, Default, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub(crate) struct TrackId(pub(super) u32);

impl TrackId {
    pub const MAX: Self = Self(u32::MAX);

    #[inline]
    pub(super) fn index(self) -> usize {
        self.0 as usize
    }
}

/// The store returns only shared references, so the fields are read-only outside it.
#[derive(Debug)]
pub(crate) struct Track {
    pub path: Path,
    pub epoch: Epoch,
    /// This endpoint's number for the track, on all its sessions.
    pub alias: Alias,
    /// When the publication began, in microseconds on the local clock; negative if before its zero.
    pub start_micros: i64,
    pub join: JoinPoint,
    pub is_ended: bool,
    /// One more than the highest `seq` ever cached.
    pub head_seq: Seq,
    /// Every record below this is known to exist.
    pub known_end: Seq,
    /// Whether some peer has an active or parked route of the track.
    pub has_inbound_route: bool,
    /// Set while the store has another track with this path.
    pub path_id: Option<PathId>,
    pub log: Log,
    /// The origins that have offered the track. A client knows none.
    pub origins: CompactList<OriginId>,
    /// Payload received at or after `join`.
    open_group_bytes: u32,
    /// The list of eviction candidates that has the track.
    pub(super) tier: Option<Tier>,
    /// When the track is freed, unless something supplies it first.
    pub(super) expires_at: Timestamp,
}

impl Track {
    pub(super) fn new(path: Path, epoch: Epoch, alias: Alias, now: Timestamp, age: Duration) -> Self {
        let (join, is_ended, head_seq, known_end, has_inbound_route, log, origins, open_group_bytes) =
            Default::default();
        let (start_micros, expires_at) = (compute_start_micros(now, age), Timestamp::MAX);
        Self {
            path,
            epoch,
            alias,
            start_micros,
            join,
            is_ended,
            head_seq,
            known_end,
            has_inbound_route,
            path_id: None,
            log,
            origins,
            open_group_bytes,
            tier: None,
            expires_at,
        }
    }

    pub fn get_age(&self, now: Timestamp) -> Duration {
        Duration::from_micros((now.as_micros() as i64).saturating_sub(self.start_micros).max(0) as u64)
    }

    /// Returns a key that sorts the epochs of a path, oldest first (D10).
    pub fn get_epoch_order(&self) -> (i64, Alias) {
        (self.start_micros, self.alias)
    }

    pub fn has_end_record(&self) -> bool {
        self.is_ended && self.head_seq > self.join.seq
    }

    #[inline]
    pub fn is_open_group_above(&self, max_group_bytes: usize) -> bool {
        self.open_group_bytes as usize > max_group_bytes
    }

    #[inline]
    pub(super) fn observe_join_point(&mut self, join: JoinPoint) {
        if join.seq > self.join.seq {
            self.join = join;
            self.open_group_bytes = 0;
        }
    }

    /// Returns the bytes newly allocated, or `None` if `seq` is already cached.
    #[inline]
    pub(super) fn insert_record(
        &mut self,
        now: Timestamp,
        seq: Seq,
        record: &Record<'_>,
        max_segment_bytes: usize,
    ) -> Option<usize> {
        let allocated_bytes =
            self.log.insert(now, seq, &Record { alias: self.alias, ..*record }, max_segment_bytes)?;
        match record.kind {
            RecordKind::Continuation => {}
            RecordKind::GroupStart { group } => self.observe_join_point(JoinPoint { seq, group }),
            RecordKind::End { group_count } => {
                self.observe_join_point(JoinPoint { seq, group: group_count });
                self.is_ended = true;
            }
        }
        if seq >= self.head_seq {
            self.head_seq = seq + 1;
            self.known_end = self.known_end.max(self.head_seq);
            if seq >= self.join.seq {
                self.open_group_bytes = self.open_group_bytes.saturating_add(record.payload.len() as u32);
            }
        }
        Some(allocated_bytes)
    }
}

pub(super) fn compute_start_micros(now: Timestamp, age: Duration) -> i64 {
    now.as_micros() as i64 - age.as_micros() as i64
}
