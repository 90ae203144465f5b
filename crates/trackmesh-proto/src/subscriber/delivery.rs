//! One track's cursor in a subscriber: it turns records and gaps into events (D7, D8).

use std::collections::VecDeque;

use bytes::{Bytes, BytesMut};

use super::event::{Event, Frame, Gap};
use super::feed::Feed;
use crate::context::Context;
use crate::limits::MAX_FRAME_BYTES;
use crate::store::{Track, TrackId};
use crate::wire::{GapRange, JoinPoint, Record, RecordKind};
use crate::{GapReason, Seq};

/// Small payloads share allocations of this size, which a retained payload keeps alive.
const PAYLOAD_ARENA_BYTES: usize = 8 * 1024;

/// The events that the application has not yet read.
#[derive(Debug, Default)]
pub(super) struct EventQueue {
    pub events: VecDeque<Event>,
    arena: BytesMut,
}

impl EventQueue {
    #[inline]
    fn copy_payload(&mut self, payload: &[u8]) -> Bytes {
        if payload.len() > PAYLOAD_ARENA_BYTES / 4 {
            return Bytes::copy_from_slice(payload);
        }
        if self.arena.capacity() < payload.len() {
            self.arena.reserve(PAYLOAD_ARENA_BYTES);
        }
        self.arena.extend_from_slice(payload);
        self.arena.split().freeze()
    }
}

#[derive(Debug, Default)]
pub(super) struct Delivery {
    cursor: Seq,
    /// The `seq` at which a running track was joined. No later group may be skipped for its size (D1).
    join_seq: Option<Seq>,
    /// The first group that has neither begun nor been reported as lost.
    next_group: u64,
    /// The index of the next frame of group `next_group - 1`, or `None` until a group starts.
    frame_index: Option<u64>,
    /// The fragments so far of that frame.
    fragments: Vec<u8>,
    /// The first group and the reason of a loss that is not yet reported, because it may grow.
    pending_gap: Option<(u64, GapReason)>,
}

impl Delivery {
    /// Reports the start of delivery at `join`, or at record 0 without one.
    pub fn start(track: &Track, join: Option<JoinPoint>, queue: &mut EventQueue) -> Self {
        let start = join.unwrap_or_default();
        queue.events.push_back(Event::TrackStarted {
            track: track.path.clone(),
            epoch: track.epoch,
            group: start.group,
            frame: 0,
        });
        Self {
            cursor: start.seq,
            join_seq: join.map(|join| join.seq),
            next_group: start.group,
            ..Self::default()
        }
    }

    /// Starts the track again at its newest group, or after it if it was already reported as lost.
    pub fn rejoin(&self, track: &Track, queue: &mut EventQueue) -> Self {
        let is_reported = track.join.group < self.get_first_lost_group(false);
        let join =
            if is_reported { JoinPoint { seq: self.cursor, group: self.next_group } } else { track.join };
        Self::start(track, Some(join), queue)
    }

    /// Starts a lost track again, with a gap up to its newest group. Returns `None` while the record
    /// at the old cursor is being fetched: it tells whether the last delivered group was complete.
    pub fn restart(
        &self,
        context: &mut Context,
        feed: &mut Feed,
        id: TrackId,
        queue: &mut EventQueue,
    ) -> Option<Self> {
        let join = feed[id].join;
        let first_group = match feed[id].log.get(self.cursor) {
            _ if join.seq <= self.cursor => return Some(self.rejoin(&feed[id], queue)),
            Some(record) => self.get_first_lost_group(record.is_boundary()),
            None => {
                let gap = feed.resolve_missing(context, id, self.cursor..self.cursor + 1, false)?;
                self.get_first_lost_group(gap.first_group >= self.next_group)
            }
        };
        let start = JoinPoint { seq: join.seq, group: first_group.min(join.group) };
        let mut delivery = Self::start(&feed[id], Some(start), queue);
        delivery.skip_groups(start.group, join.group, GapReason::Expired);
        Some(delivery)
    }

    /// Delivers all that is contiguous with the cursor. Returns true at the end of the track.
    #[inline]
    pub fn advance(
        &mut self,
        context: &mut Context,
        feed: &mut Feed,
        id: TrackId,
        queue: &mut EventQueue,
    ) -> bool {
        let (known_end, mut group_start) = (feed[id].known_end, None);
        while self.cursor < known_end {
            let track = &feed[id];
            if let Some(record) = track.log.get(self.cursor).map(|record| record.decode()) {
                if let RecordKind::GroupStart { group } | RecordKind::End { group_count: group } = record.kind
                {
                    group_start = Some(self.cursor);
                    self.begin_group(track, group, queue);
                }
                if let RecordKind::End { .. } = record.kind {
                    feed.evict_before(id, self.cursor);
                    return true;
                }
                self.cursor += 1;
                self.deliver_record(track, record, queue);
            } else if let Some(gap) =
                feed.resolve_missing(context, id, self.cursor..Seq::MAX, self.join_seq == Some(self.cursor))
            {
                self.skip_records(&gap);
            } else {
                break;
            }
        }
        if let Some(seq) = group_start {
            feed.evict_before(id, seq);
        }
        false
    }

    fn begin_group(&mut self, track: &Track, group: u64, queue: &mut EventQueue) {
        // A publisher that skips group numbers, or abandons a frame, has lost them itself.
        self.skip_groups(self.get_first_lost_group(true), group, GapReason::PublisherLost);
        self.report_gap(track, queue);
        if group >= self.next_group {
            (self.next_group, self.frame_index) = (group + 1, Some(0));
        }
    }

    #[inline]
    fn deliver_record(&mut self, track: &Track, record: Record<'_>, queue: &mut EventQueue) {
        let Some(index) = self.frame_index else { return };
        let payload = if self.fragments.is_empty() && !record.has_more_fragments {
            queue.copy_payload(record.payload)
        } else if self.fragments.len() + record.payload.len() > MAX_FRAME_BYTES {
            return self.skip_groups(self.next_group - 1, self.next_group, GapReason::GroupTooLarge);
        } else {
            self.fragments.extend_from_slice(record.payload);
            if record.has_more_fragments {
                return;
            }
            std::mem::take(&mut self.fragments).into()
        };
        self.frame_index = Some(index + 1);
        let frame = Frame {
            track: track.path.clone(),
            epoch: track.epoch,
            group: self.next_group - 1,
            index,
            payload,
        };
        queue.events.push_back(Event::Frame(frame));
    }

    /// Returns the first group that a loss at the cursor affects.
    fn get_first_lost_group(&self, is_at_boundary: bool) -> u64 {
        let is_complete = self.frame_index.is_none() || (is_at_boundary && self.fragments.is_empty());
        self.next_group - u64::from(!is_complete)
    }

    fn skip_records(&mut self, gap: &GapRange) {
        self.cursor = gap.seqs.end;
        self.skip_groups(
            self.get_first_lost_group(gap.first_group >= self.next_group),
            gap.last_group + 1,
            gap.reason,
        );
    }

    /// Closes the current group, and counts the groups from `first_group` to before `end_group` as lost.
    fn skip_groups(&mut self, first_group: u64, end_group: u64, reason: GapReason) {
        self.next_group = self.next_group.max(end_group);
        if first_group < self.next_group {
            self.pending_gap.get_or_insert((first_group, reason));
        }
        (self.frame_index, self.fragments) = (None, Vec::new());
    }

    /// Counts the undelivered groups of an ended track as lost.
    pub fn skip_to_end(&mut self, track: &Track) {
        if self.cursor < track.join.seq {
            self.skip_groups(self.get_first_lost_group(false), track.join.group, GapReason::Expired);
        }
    }

    pub fn get_cursor(&self) -> Seq {
        self.cursor
    }

    pub fn has_pending_gap(&self) -> bool {
        self.pending_gap.is_some()
    }

    pub fn report_gap(&mut self, track: &Track, queue: &mut EventQueue) {
        if let Some((first_group, reason)) = self.pending_gap.take() {
            let gap = Gap {
                track: track.path.clone(),
                epoch: track.epoch,
                first_group,
                last_group: self.next_group - 1,
                reason,
            };
            queue.events.push_back(Event::Gap(gap));
        }
    }
}
