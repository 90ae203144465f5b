//! One track and its cache.

use crate::Scope;
use crate::Source;
use crate::rate::{Rate, RateSource};
use crate::scope::Share;
use crate::wire::AgeTiming;
use crate::wire::QueryBody;
use crate::wire::RouteState;
use crate::wire::SeekTarget;
use crate::wire::TrackMetadata;
use crate::wire::{Announce, AnnounceRef};
use std::borrow::Cow;
use std::sync::Arc;
use std::time::Duration;

use super::PathId;
use super::candidates::Tier;
use crate::budget::Work;
use crate::cache::{Log, SegmentWriter, TrackStatus, prefetch};
use crate::collections::CompactList;
use crate::context::Context;
use crate::wire::{Chunk, JoinPoint, Record, RecordKind};
use crate::{Alias, Epoch, OriginId, Path, Seq, Timestamp};

/// Of two live epochs of a path, the greater is delivered (S1).
pub type Rank = (Source, u64);

#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub enum Eviction {
    /// They were older than retention, so no other cache has them.
    Retention,
    /// Some were dropped for `cache_bytes`.
    Budget,
    /// The same at their publisher, which cannot fetch them again.
    OnlyCopy,
}

/// The store returns only shared references, so the fields are read-only outside it.
///
/// The bytes from the end of `log` to `join.seq` are all that a live record needs.
#[derive(Debug)]
#[repr(C)]
pub struct Track {
    pub log: Log,
    /// This endpoint's number for the track, on all its sessions.
    pub alias: Alias,
    /// One more than the highest `seq` ever cached.
    pub head_seq: Seq,
    /// Every record below this is known to exist.
    pub known_end: Seq,
    /// That of the latest chunk, or the highest of the latest burst.
    pub queue_delay: u8,
    /// How long the latest chunk has waited at its publisher and on that link, if it is from one. It is not passed on.
    pub publisher_delay: u8,
    /// For how long each record was written while the previous one was still on its way from the publisher.
    pub publisher_backlog_ms: u16,
    /// Payload received at or after `join`.
    open_group_bytes: u32,
    /// That at which it is published (R9).
    pub rate: Rate,
    pub rate_source: RateSource,
    /// Whether a reported rate has changed since the last record.
    pub has_new_rate: bool,
    pub is_ended: bool,
    /// The list of eviction candidates that has the track.
    pub(super) tier: Option<Tier>,
    /// Whether `head_seq` has advanced past a missing record. Such a record may be younger than the expired ones.
    pub has_skipped_records: bool,
    /// Why records have left the cache, if any have.
    pub eviction: Option<Eviction>,
    /// See [`Self::get_join_time`]. It wraps after 49 days.
    join_time_ms: u32,
    /// Set while the store has another track with this path.
    pub path_id: Option<PathId>,
    pub join: JoinPoint,
    pub metadata: Arc<TrackMetadata>,
    pub path: Path,
    pub epoch: Epoch,
    /// See [`Announce::start_offset`].
    pub start_offset: u64,
    /// When the publication began, in microseconds on the local clock; negative if before its zero.
    pub start_micros: i64,
    /// The origins that have offered the track. A client knows none.
    pub origins: CompactList<OriginId>,
    /// How late `start_micros` may be.
    pub max_start_error_ms: u16,
    /// The sweeps since something last supplied the track.
    pub(super) idle_sweep_count: u16,
    /// Whether some peer has an active or parked route of the track.
    pub has_inbound_route: bool,
    /// Whether it has been announced in a class with records.
    pub(super) is_carried: bool,
    /// Whether a relay has sent `DENY`, and no route has been activated since.
    pub is_denied: bool,
    pub share: Share,
}

impl Track {
    #[inline]
    pub fn is_rate_reported(&self) -> bool {
        self.rate_source != RateSource::Arrivals
    }

    /// Prefetches the fields that a live record needs.
    #[inline]
    pub fn prefetch_live_fields(&self) {
        self.log.prefetch_newest_pointer();
        prefetch(&self.join.seq);
    }

    #[inline]
    pub fn get_status(&self) -> TrackStatus {
        TrackStatus {
            queue_delay: self.queue_delay,
            reported_rate: self.is_rate_reported().then_some(self.rate),
        }
    }

    pub(super) fn new(
        now: Timestamp,
        path: Path,
        alias: Alias,
        announce: &Announce,
        metadata: Arc<TrackMetadata>,
    ) -> Self {
        let (join, is_ended, head_seq, known_end, has_inbound_route, log, origins, open_group_bytes) =
            Default::default();
        Self {
            share: Share::from_path(&path),
            rate: Rate::default(),
            rate_source: RateSource::Arrivals,
            has_new_rate: false,
            path,
            epoch: announce.epoch,
            alias,
            metadata,
            start_offset: announce.start_offset,
            start_micros: compute_start_micros(now, announce.age),
            max_start_error_ms: announce.get_max_error_ms(),
            join,
            join_time_ms: to_wrapping_millis(now, announce.age),
            is_ended,
            head_seq,
            known_end,
            has_inbound_route,
            is_carried: false,
            is_denied: false,
            queue_delay: 0,
            publisher_delay: 0,
            publisher_backlog_ms: 0,
            has_skipped_records: false,
            eviction: None,
            path_id: None,
            log,
            origins,
            open_group_bytes,
            tier: None,
            idle_sweep_count: 0,
        }
    }

    /// Returns the announcement of a route of the track.
    pub fn to_announce(
        &self,
        now: Timestamp,
        scope: Scope,
        state: RouteState,
        next_seq: Seq,
    ) -> AnnounceRef<'_> {
        let Self { alias, epoch, is_ended, start_offset, join, known_end: end_seq, .. } = *self;
        let (path, metadata) = (&self.path, Cow::Borrowed(&*self.metadata));
        let (age, join_age) = (self.get_age(now), self.get_join_age(now));
        Announce {
            scope,
            alias,
            path,
            epoch,
            state,
            is_ended,
            start_offset,
            timing: Some(AgeTiming { time_ms: now.as_millis(), max_error_ms: self.max_start_error_ms }),
            age,
            join,
            join_age: join_age.min(age),
            next_seq,
            end_seq,
            metadata,
            group_runs: Box::default(),
        }
    }

    pub fn get_age(&self, now: Timestamp) -> Duration {
        Duration::from_micros((now.as_micros() as i64).saturating_sub(self.start_micros).max(0) as u64)
    }

    /// Returns when the epoch began, in microseconds on its publisher's clock (S1).
    pub fn get_start_time(&self) -> u64 {
        self.metadata.source.start_time.saturating_add(self.start_offset)
    }

    /// Returns when the record at `join` was published, or a later time.
    pub fn get_join_time(&self, now: Timestamp) -> Timestamp {
        now.saturating_sub(self.get_join_age(now))
    }

    /// Returns the age of the record at `join`, or less. Unlike a [`Timestamp`], it can precede the start of this process.
    pub fn get_join_age(&self, now: Timestamp) -> Duration {
        let age_ms = to_wrapping_millis(now, Duration::ZERO).wrapping_sub(self.join_time_ms);
        let rounding = Duration::from_micros(now.as_micros().next_multiple_of(1000) - now.as_micros());
        Duration::from_millis(age_ms.into()).saturating_sub(rounding)
    }

    pub fn get_rank(&self) -> Rank {
        (self.metadata.source, self.start_offset)
    }

    /// Returns the `POSITION` of `target` in the cache (D10).
    pub fn answer_seek(&self, context: &mut Context, target: SeekTarget) -> QueryBody {
        context.budget.spend(Work::Read, self.log.count_records());
        let now = context.now;
        let found = match target {
            SeekTarget::Age(age) => self.log.find_last_boundary(|(_, arrival)| *arrival + age <= now),
            SeekTarget::Group(group) => self
                .log
                .find_last_boundary(|(start, _)| start.group <= group)
                .filter(|start| start.group == group),
        };
        let start =
            found.or_else(|| Some(self.log.iter_boundaries(Seq::ZERO).next()?.0)).unwrap_or(self.join);
        QueryBody::Position {
            path: self.path.clone(),
            epoch: self.epoch,
            start,
            is_retained: found.is_some(),
            end_seq: self.known_end,
        }
    }

    pub fn is_cached_whole(&self) -> bool {
        self.has_end_record() && self.log.iter_holes().next().is_none()
    }

    /// Returns whether a record of `kind` at `seq` follows the end, or is an end that other records follow.
    #[inline]
    pub fn contradicts_end(&self, seq: Seq, kind: RecordKind) -> bool {
        (self.is_ended && seq > self.join.seq)
            || (matches!(kind, RecordKind::End { .. }) && seq + 1 < self.head_seq)
    }

    pub fn has_end_record(&self) -> bool {
        self.is_ended && self.head_seq > self.join.seq
    }

    #[inline]
    pub fn is_open_group_above(&self, max_group_bytes: usize) -> bool {
        self.open_group_bytes as usize > max_group_bytes
    }

    /// Returns whether a reader could still join the open group, which eviction therefore spares.
    pub(super) fn is_joinable(&self, max_group_bytes: usize) -> bool {
        !self.is_open_group_above(max_group_bytes)
            && (self.eviction != Some(Eviction::OnlyCopy) || self.log.get(self.join.seq).is_some())
    }

    #[inline]
    pub(super) fn observe_join_point(&mut self, join: JoinPoint, now: Timestamp, age: Duration) {
        if join.seq > self.join.seq {
            (self.join, self.join_time_ms) = (join, to_wrapping_millis(now, age));
            self.open_group_bytes = 0;
        } else if join.seq == self.join.seq && age > self.get_join_age(now) {
            self.join_time_ms = to_wrapping_millis(now, age);
        }
    }

    /// Returns the bytes newly allocated, or `None` if `seq` is already cached.
    #[inline]
    pub(super) fn insert_record(
        &mut self,
        now: Timestamp,
        seq: Seq,
        record: &Record<'_>,
        writer: &mut SegmentWriter,
    ) -> Option<usize> {
        let allocated_bytes =
            self.log.insert(writer, (now, self.get_status()), (seq, seq >= self.head_seq), record)?;
        self.observe_record(now, seq, record.kind, record.payload.len());
        Some(allocated_bytes)
    }

    /// Follows a record that is new in the log.
    #[inline]
    pub(super) fn observe_record(
        &mut self,
        now: Timestamp,
        seq: Seq,
        kind: RecordKind,
        payload_bytes: usize,
    ) {
        if let RecordKind::GroupStart { group } | RecordKind::End { group_count: group } = kind {
            self.observe_join_point(JoinPoint { seq, group }, now, Chunk::decode_delay(self.publisher_delay));
            self.is_ended |= matches!(kind, RecordKind::End { .. });
        }
        if seq >= self.head_seq {
            self.has_skipped_records |= seq > self.head_seq && self.head_seq > Seq::ZERO;
            self.advance_head(seq + 1, if seq >= self.join.seq { payload_bytes } else { 0 });
        }
    }

    #[inline]
    pub(super) fn advance_head(&mut self, head_seq: Seq, open_group_bytes: usize) {
        (self.head_seq, self.known_end) = (head_seq, self.known_end.max(head_seq));
        self.open_group_bytes = self.open_group_bytes.saturating_add(open_group_bytes as u32);
    }
}

pub(super) fn compute_start_micros(now: Timestamp, age: Duration) -> i64 {
    now.as_micros() as i64 - age.as_micros() as i64
}

/// Returns the time that is `age` before `now`, rounded up.
fn to_wrapping_millis(now: Timestamp, age: Duration) -> u32 {
    let age = age.min(Duration::from_millis((u32::MAX / 2).into()));
    (compute_start_micros(now, age) + 999).div_euclid(1000) as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn announces_a_join_age_that_exceeds_the_uptime() {
        let (now, path) = (Timestamp::from_micros(1_000_000), "/a".parse::<Path>().unwrap());
        let announce = Announce {
            age: Duration::from_secs(60),
            ..Announce::new(Scope::ANY, Alias::default(), path.clone(), Epoch(1))
        };
        let mut track =
            Track::new(now, path, Alias::default(), &announce, Arc::new(announce.metadata.clone()));
        let join_age = Duration::from_secs(5);
        track.observe_join_point(JoinPoint { seq: Seq(9), group: 1 }, now, join_age);
        assert_eq!(track.to_announce(now, Scope::ANY, RouteState::Live, Seq(9)).join_age, join_age);
    }
}
