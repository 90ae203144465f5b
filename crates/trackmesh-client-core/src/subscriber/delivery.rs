//! One track's cursor in a subscriber: it turns records and gaps into events (D7, D8).

use crate::Timestamp;
use std::time::Duration;

use super::event::{EndReason, Event, Frame, Gap};
pub(super) use super::event_queue::EventQueue;
use super::inbound_tracks::InboundTracks;
use crate::context::Context;
use crate::limits::MAX_FRAME_BYTES;
use crate::store::{Track, TrackId};
use crate::wire::{Chunk, GapRange, JoinPoint, Record, RecordKind};
use crate::{GapReason, Seq};

/// A shorter difference between a group's age and its arrival may be transit time.
const MIN_PUBLISHER_LAG: Duration = Duration::from_millis(300);
/// The time in which a subscriber that has no events to queue reads a full socket buffer.
const HOLD_DURATION: Duration = Duration::from_millis(50);
/// A frame whose fragments have arrived for this long shows that its path lags.
const SLOW_FRAME_DURATION: Duration = Duration::from_millis(500);

/// Which missing records are given up, apart from those in a final gap.
#[derive(Clone, Copy, Debug, Default)]
pub(super) enum HolePolicy {
    #[default]
    Wait,
    /// All, with this reason where no relay has given one.
    SkipAll(GapReason),
}

/// Which records from the cursor of a lost delivery no other epoch has replaced.
#[derive(Clone, Copy, Debug)]
pub(super) enum LossExtent {
    /// Perhaps all. Its publisher is asked from `retry_at`.
    Unknown { retry_at: Timestamp },
    /// At most those of the groups before this one.
    BeforeGroup(u64),
}

#[derive(Debug, Default)]
pub(super) struct Delivery {
    /// The group and the frame index at the cursor, until the start is reported.
    unreported_start: Option<(u64, u64)>,
    last_progress_at: Timestamp,
    /// The longest time between two values of `last_progress_at`.
    max_interval: Duration,
    /// While a frame is incomplete: `last_progress_at` before its first fragment, and the arrival of that fragment.
    partial_frame_times: Option<(Timestamp, Timestamp)>,
    /// Whether `TrackInterrupted` is the last event. A fragment is no event.
    is_interrupted: bool,
    /// Whether a later epoch had been started before it was lost, and therefore did not replace it.
    pub follows_later_epoch: bool,
    /// Is set if it has ended as lost, so that a later start needs a gap.
    pub loss: Option<LossExtent>,
    /// Every record that was published before this time is below `cursor`.
    pub delivered_until: Timestamp,
    /// Bounds `delivered_until` while it yields for a stall, which the records after that stall do not replace.
    pub max_delivered_until: Option<Timestamp>,
    /// The track's `known_end` at the last `advance`. A record beyond it has just arrived on the live stream.
    previous_known_end: Option<Seq>,
    /// When live records followed an unusual silence, and a time before they were published. `None` once they keep coming.
    backlog_times: Option<(Timestamp, Timestamp)>,
    /// The track's join point when a missing record before it was first requested, and that time.
    repair_start: Option<(Seq, Timestamp)>,
    hole_policy: HolePolicy,
    /// Until when no group starts, because newer ones may be among the unread input.
    held_until: Option<Timestamp>,
    /// No record from this `seq` is delivered for now.
    pub limit: Option<Seq>,
    cursor: Seq,
    /// Whether every route has answered `NOT_CACHED` for the record at the cursor.
    has_cache_miss: bool,
    /// The `seq` at which a running track was joined. No later group may be skipped for its size (D1).
    join_seq: Option<Seq>,
    /// The first group that has neither begun nor been reported as lost.
    next_group: u64,
    /// The index of the next frame of group `next_group - 1`, or `None` until a group starts.
    frame_index: Option<u64>,
    /// The fragments so far of that frame.
    fragments: Vec<u8>,
    /// The first group and the reason of each run of lost groups that is not yet reported, because the last may grow.
    /// Each ends where the next begins, and the last before `next_group`.
    pending_gaps: Vec<(u64, GapReason)>,
}

impl Delivery {
    /// Reports the start of delivery at `start`.
    pub fn start(now: Timestamp, track: &Track, start: JoinPoint, queue: &mut EventQueue) -> Self {
        let mut delivery = Self::new(now, track, start);
        delivery.report_start(track, 0, queue);
        delivery
    }

    /// Returns a delivery from `start`. The start is reported with its first event.
    pub fn new(now: Timestamp, track: &Track, start: JoinPoint) -> Self {
        let start = std::cmp::max_by_key(track.metadata.first_allowed, start, |start| start.seq);
        Self { cursor: start.seq, next_group: start.group, ..Self::default() }.resume(now)
    }

    /// Reports the start of delivery at the newest group.
    pub fn join(now: Timestamp, track: &Track, queue: &mut EventQueue) -> Self {
        Self { join_seq: Some(track.join.seq), ..Self::start(now, track, track.join, queue) }
    }

    /// Continues at the cursor. The start is reported with the next event, which shows where it is.
    pub fn resume(self, now: Timestamp) -> Self {
        let position = self.frame_index.map_or((self.next_group, 0), |index| (self.next_group - 1, index));
        Self {
            unreported_start: Some(position),
            last_progress_at: now,
            is_interrupted: false,
            partial_frame_times: None,
            loss: None,
            limit: None,
            hole_policy: HolePolicy::Wait,
            previous_known_end: None,
            backlog_times: None,
            max_delivered_until: None,
            ..self
        }
    }

    /// Precedes each event of `group`.
    #[inline]
    fn report_start(&mut self, track: &Track, group: u64, queue: &mut EventQueue) {
        if let Some(position) = self.unreported_start.take() {
            let (group, frame) = position.max((group, 0));
            queue.events.push_back(Event::TrackStarted {
                track: track.path.clone(),
                epoch: track.epoch,
                group,
                frame,
                source: track.metadata.source,
            });
        }
    }

    /// Reports a start that is still due, at the cursor.
    pub fn report_idle_start(&mut self, track: &Track, queue: &mut EventQueue) {
        self.report_start(track, 0, queue);
    }

    pub fn is_start_due(&self) -> bool {
        self.unreported_start.is_some()
    }

    /// A track that has not started again is already known to be interrupted.
    pub fn report_interruption(&mut self, track: &Track, queue: &mut EventQueue) {
        self.report_gap(track, queue);
        if !self.is_start_due() {
            queue.events.push_back(Event::TrackInterrupted { track: track.path.clone(), epoch: track.epoch });
            self.is_interrupted = true;
        }
    }

    /// Reports one interruption if the track, whose path lags, has been silent for the pending timeout (D16).
    pub fn report_stall(&mut self, context: &Context, track: &Track, queue: &mut EventQueue) {
        let silent_since = self.partial_frame_times.map_or(self.last_progress_at, |times| times.0);
        if !self.is_interrupted && context.now >= silent_since + context.timers.get_pending_timeout() {
            self.report_interruption(track, queue);
        }
    }

    /// Returns whether the fragments of a frame have arrived slowly, although the application reads its events.
    pub fn has_slow_frame(&self, context: &Context) -> bool {
        self.partial_frame_times
            .is_some_and(|(_, time)| context.now >= time.max(context.input_resumed_at) + SLOW_FRAME_DURATION)
    }

    /// Revokes the interruption of a track that has no undelivered record.
    pub fn report_resumption(&mut self, now: Timestamp, track: &Track, queue: &mut EventQueue) {
        queue.events.push_back(Event::TrackResumed { track: track.path.clone(), epoch: track.epoch });
        (self.last_progress_at, self.is_interrupted) = (now, false);
    }

    /// Returns whether the group at `join` has begun, or has been reported as lost.
    pub fn has_passed(&self, join: JoinPoint) -> bool {
        self.next_group > join.group
    }

    /// Returns whether a record has arrived on the live stream since the last `advance`.
    pub fn has_live_record(&self, track: &Track) -> bool {
        self.previous_known_end.is_some_and(|seq| track.known_end > seq)
    }

    pub fn get_last_progress(&self) -> Timestamp {
        self.last_progress_at
    }

    pub fn get_max_interval(&self) -> Duration {
        self.max_interval
    }

    pub fn set_hole_policy(&mut self, policy: HolePolicy) {
        self.hole_policy = policy;
    }

    /// Returns whether the missing record at the cursor has been known to exist for the subscriber's `max_lag`.
    /// A rewind or a late start first catches up.
    fn exceeds_max_lag(&mut self, now: Timestamp, inbound_tracks: &InboundTracks, id: TrackId) -> bool {
        let (join_seq, max_lag) = (inbound_tracks[id].join.seq, inbound_tracks.get_max_lag());
        if self.cursor >= join_seq || self.delivered_until == Timestamp::ZERO || inbound_tracks[id].is_ended {
            return false;
        }
        self.repair_start.take_if(|(seq, _)| self.cursor >= *seq);
        max_lag.is_some_and(|max_lag| now >= self.repair_start.get_or_insert((join_seq, now)).1 + max_lag)
    }

    /// Skips from the group start at the cursor to the newest one, while a slow application makes the input late by
    /// `max_lag`. That backlog is in the socket's buffers, where the relay cannot skip it.
    fn try_skip_late_groups(
        &mut self,
        context: &Context,
        inbound_tracks: &InboundTracks,
        id: TrackId,
    ) -> bool {
        let Track { join, is_ended, .. } = inbound_tracks[id];
        if inbound_tracks.is_input_late(context, id) {
            self.held_until = Some(context.now + HOLD_DURATION);
        }
        let should_skip = self.is_held() && !is_ended && self.cursor < join.seq;
        if should_skip {
            self.skip_groups(self.get_first_lost_group(true), join.group, GapReason::Overload);
            self.cursor = join.seq;
        } else {
            self.held_until.take_if(|time| is_ended || context.now >= *time);
        }
        should_skip
    }

    pub fn is_held(&self) -> bool {
        self.held_until.is_some()
    }

    /// Returns the gap that replaces the missing record at the cursor, or else requests it.
    #[cold]
    fn resolve_hole(
        &mut self,
        context: &mut Context,
        inbound_tracks: &mut InboundTracks,
        id: TrackId,
    ) -> Option<GapRange> {
        let gap = inbound_tracks.resolve_missing(
            context,
            id,
            self.cursor..Seq::MAX,
            self.join_seq == Some(self.cursor),
        );
        match (gap, self.hole_policy) {
            (Some(gap), HolePolicy::Wait) if gap.reason == GapReason::PublisherLost => {
                self.has_cache_miss = true;
                // The records after it are fetched while they last.
                inbound_tracks.resolve_missing(
                    context,
                    id,
                    gap.seqs.end..if inbound_tracks[id].log.get(gap.seqs.end).is_some() {
                        gap.seqs.end
                    } else {
                        Seq::MAX
                    },
                    false,
                );
                None
            }
            (None, HolePolicy::SkipAll(reason)) if self.cursor < inbound_tracks[id].join.seq => {
                Some(inbound_tracks.get_store().describe_hole(
                    id,
                    self.cursor..inbound_tracks[id].join.seq,
                    reason,
                ))
            }
            (None, _) if self.exceeds_max_lag(context.now, inbound_tracks, id) => {
                let JoinPoint { seq, group } = inbound_tracks[id].join;
                let (seqs, last_group) = (self.cursor..seq, group.saturating_sub(1));
                Some(GapRange { seqs, first_group: 0, last_group, reason: GapReason::Overload })
            }
            (gap, _) => gap,
        }
    }

    /// Delivers all that is contiguous with the cursor. Returns true at the end of the track.
    #[inline]
    pub fn advance(
        &mut self,
        context: &mut Context,
        inbound_tracks: &mut InboundTracks,
        id: TrackId,
        queue: &mut EventQueue,
    ) -> bool {
        let (known_end, mut group_start) = (inbound_tracks[id].known_end, None);
        let previous_progress_at = self.last_progress_at;
        self.has_cache_miss = false;
        while self.cursor < known_end && !self.is_at_limit() {
            let track = &inbound_tracks[id];
            if let Some(record) = track.log.get(self.cursor).map(|record| record.decode()) {
                if inbound_tracks.get_max_lag().is_some()
                    && matches!(record.kind, RecordKind::GroupStart { .. })
                {
                    if self.try_skip_late_groups(context, inbound_tracks, id) {
                        continue;
                    }
                    if self.is_held() {
                        break;
                    }
                }
                if let RecordKind::GroupStart { group } | RecordKind::End { group_count: group } = record.kind
                {
                    group_start = Some(self.cursor);
                    self.begin_group(track, group, queue);
                }
                if let RecordKind::End { .. } = record.kind {
                    // A silence that is too long for a backlog shows that the track was idle up to its end.
                    let was_idle = context.now > self.last_progress_at + context.timers.get_pending_timeout();
                    let progress_at = if was_idle { context.now } else { previous_progress_at };
                    self.update_delivered_until(context, track, progress_at);
                    // The last records may have waited at their publisher, and replace nothing after its end.
                    self.delivered_until = self.delivered_until.min(track.get_join_time(context.now));
                    inbound_tracks.evict_before(id, self.cursor);
                    return true;
                }
                self.cursor += 1;
                self.deliver_record(track, record, queue);
            } else if let Some(gap) = self.resolve_hole(context, inbound_tracks, id) {
                let first_group =
                    gap.first_group.max(inbound_tracks.get_store().get_min_group(id, self.cursor));
                self.skip_records(&GapRange { first_group, ..gap }, inbound_tracks[id].join);
            } else {
                break;
            }
            self.max_interval = self.max_interval.max(context.now.duration_since(self.last_progress_at));
            if self.fragments.is_empty() {
                (self.partial_frame_times, self.is_interrupted) = (None, false);
            } else {
                self.partial_frame_times.get_or_insert((self.last_progress_at, context.now));
            }
            self.last_progress_at = context.now;
        }
        // Only a join needs the delivered part of the open group.
        let is_unjoinable = inbound_tracks[id].is_open_group_above(context.limits.max_group_bytes);
        if let Some(seq) = is_unjoinable.then_some(self.cursor).or(group_start) {
            inbound_tracks.evict_before(id, seq);
        }
        self.update_delivered_until(context, &inbound_tracks[id], previous_progress_at);
        false
    }

    #[inline]
    fn update_delivered_until(&mut self, context: &Context, track: &Track, previous_progress_at: Timestamp) {
        let now = context.now;
        let time = if self.previous_known_end.replace(track.known_end).is_some_and(|seq| self.cursor > seq) {
            now
        } else if self.cursor >= track.join.seq {
            track.get_join_time(now)
        } else {
            return;
        };
        self.backlog_times.take_if(|(arrival, _)| time >= *arrival + MIN_PUBLISHER_LAG);
        if time >= previous_progress_at + MIN_PUBLISHER_LAG {
            self.detect_backlog(context, track, previous_progress_at);
        }
        let backlog_times = self.backlog_times.filter(|(arrival, _)| time >= *arrival);
        self.mark_delivered_until(backlog_times.map_or(time, |times| times.1), track);
    }

    /// Follows the silence since `previous_progress_at`. If the track is frequent, the records that end it may have
    /// waited at their publisher, which no `queue_delay` shows. A longer wait would have stalled their route.
    #[cold]
    fn detect_backlog(&mut self, context: &Context, track: &Track, previous_progress_at: Timestamp) {
        let record_count = track.known_end.0.try_into().unwrap_or(u32::MAX);
        if track.get_age(previous_progress_at) < MIN_PUBLISHER_LAG.saturating_mul(record_count) / 2 {
            let earliest_time = context.now.saturating_sub(context.timers.get_pending_timeout());
            self.backlog_times = Some((context.now, previous_progress_at.max(earliest_time)));
        }
    }

    /// Advances `delivered_until` to `arrival_time`, less the track's `queue_delay`.
    #[inline]
    pub fn mark_delivered_until(&mut self, arrival_time: Timestamp, track: &Track) {
        let time = arrival_time.saturating_sub(Chunk::decode_delay(track.queue_delay));
        self.delivered_until = self.delivered_until.max(time.min(self.max_delivered_until.unwrap_or(time)));
    }

    /// Moves `delivered_until` back to the newest group, if an announcement has shown that it waited at its publisher.
    /// No `queue_delay` includes that wait. The records that follow the announcement at `announced_at` may be cached.
    pub fn discount_publisher_lag(&mut self, context: &Context, track: &Track, announced_at: Timestamp) {
        let (join_time, timers) = (track.get_join_time(context.now), &context.timers);
        let min_arrival = (announced_at + timers.get_pending_timeout())
            .max(context.now.saturating_sub(timers.retention))
            .max(join_time + Chunk::decode_delay(track.queue_delay) + MIN_PUBLISHER_LAG);
        if track.log.get(track.join.seq).is_some_and(|record| record.get_arrival() >= min_arrival) {
            self.delivered_until = self.delivered_until.min(join_time);
        }
    }

    /// Counts the groups of the records from `cursor` to the track's `known_end` as lost.
    pub fn skip_known_records(&mut self, track: &Track) {
        let end_seq = if track.is_ended { track.join.seq } else { track.known_end };
        if self.cursor < end_seq {
            let end_group = track.join.group + u64::from(!track.is_ended);
            let reason = if self.has_cache_miss { GapReason::PublisherLost } else { GapReason::Expired };
            self.skip_groups(self.get_first_lost_group(self.cursor == track.join.seq), end_group, reason);
            self.cursor = end_seq;
        }
    }

    /// Counts the groups from the cursor to before `start` as lost.
    pub fn skip_to_group(&mut self, start: JoinPoint) {
        if !self.has_passed(start) && self.cursor < start.seq {
            let (seqs, last_group) = (self.cursor..start.seq, start.group.saturating_sub(1));
            self.skip_records(
                &GapRange { seqs, first_group: 0, last_group, reason: GapReason::Expired },
                start,
            );
        }
    }

    /// Records that another epoch has replaced this lost one from within the group at `start`.
    pub fn limit_loss(&mut self, start: JoinPoint, join: JoinPoint) {
        if start.seq == self.cursor && self.fragments.is_empty() {
            self.frame_index = None;
        }
        // The group of the cursor may be complete, and a gap must include a lost record.
        let is_complete = self.has_passed(start) && self.is_at_group_start(join);
        let end_group = if is_complete { 0 } else { start.group.max(self.next_group) + 1 };
        self.loss = Some(LossExtent::BeforeGroup(end_group));
    }

    /// If the loss of this delivery ends before `start`, continues it only with its gap, and ends it as superseded.
    /// A gap reaches up to the next frame, so it would otherwise include the groups that were replaced.
    pub fn report_unreplaced_groups(
        &mut self,
        now: Timestamp,
        track: &Track,
        start: JoinPoint,
        queue: &mut EventQueue,
    ) {
        let Some(LossExtent::BeforeGroup(end_group)) = self.loss else { return };
        if end_group >= start.group || self.has_passed(start) {
            return;
        }
        *self = std::mem::take(self).resume(now);
        if end_group > 0 {
            self.skip_groups(
                self.get_first_lost_group(self.is_at_group_start(track.join)),
                end_group,
                GapReason::Expired,
            );
        }
        self.report_gap(track, queue);
        self.report_idle_start(track, queue);
        let (track, epoch) = (track.path.clone(), track.epoch);
        queue.events.push_back(Event::TrackEnded { track, epoch, reason: EndReason::Superseded });
    }

    /// Returns whether there are as many groups as records from the cursor to `join`, so that each record starts one.
    fn is_at_group_start(&self, join: JoinPoint) -> bool {
        self.cursor <= join.seq && join.group.checked_sub(self.next_group) == Some(join.seq - self.cursor)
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
        self.report_start(track, self.next_group - 1, queue);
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

    fn skip_records(&mut self, gap: &GapRange, join: JoinPoint) {
        // A relay does not know `first_group`.
        let is_at_boundary = gap.first_group >= self.next_group || self.is_at_group_start(join);
        self.cursor = gap.seqs.end;
        self.skip_groups(self.get_first_lost_group(is_at_boundary), gap.last_group + 1, gap.reason);
    }

    /// Closes the current group, and counts the groups from `first_group` to before `end_group` as lost.
    fn skip_groups(&mut self, first_group: u64, end_group: u64, reason: GapReason) {
        self.next_group = self.next_group.max(end_group);
        if first_group < self.next_group && self.pending_gaps.last().is_none_or(|gap| gap.1 != reason) {
            self.pending_gaps.push((first_group, reason));
        }
        (self.frame_index, self.fragments) = (None, Vec::new());
    }

    /// Counts the undelivered groups of an ended track as lost.
    pub fn skip_to_end(&mut self, track: &Track) {
        if self.cursor < track.join.seq {
            self.skip_groups(self.get_first_lost_group(false), track.join.group, GapReason::Expired);
        }
    }

    /// Counts the undelivered groups before `group_count` as lost. Returns false, and skips nothing, if the last group
    /// is in progress, because only the end record shows whether that group is complete.
    pub fn try_skip_remaining_groups(&mut self, group_count: u64, reason: GapReason) -> bool {
        let can_skip = self.next_group < group_count || self.frame_index.is_none();
        if can_skip {
            self.skip_groups(self.get_first_lost_group(false), group_count, reason);
        }
        can_skip
    }

    #[inline]
    pub fn is_at_limit(&self) -> bool {
        self.limit.is_some_and(|limit| self.cursor >= limit)
    }

    pub fn get_cursor(&self) -> Seq {
        self.cursor
    }

    pub fn has_cache_miss(&self) -> bool {
        self.has_cache_miss
    }

    pub fn is_interrupted(&self) -> bool {
        self.is_interrupted
    }

    pub fn has_pending_gap(&self) -> bool {
        !self.pending_gaps.is_empty()
    }

    pub fn report_gap(&mut self, track: &Track, queue: &mut EventQueue) {
        let mut gaps = std::mem::take(&mut self.pending_gaps).into_iter().peekable();
        while let Some((first_group, reason)) = gaps.next() {
            self.report_start(track, first_group, queue);
            let gap = Gap {
                track: track.path.clone(),
                epoch: track.epoch,
                first_group,
                last_group: gaps.peek().map_or(self.next_group, |next| next.0) - 1,
                reason,
            };
            queue.events.push_back(Event::Gap(gap));
        }
    }
}
