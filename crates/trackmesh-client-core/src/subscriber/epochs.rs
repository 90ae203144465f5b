//! A subscriber's state for each covered epoch (S3).

use super::delivery::{Delivery, EventQueue};
use crate::Timers;
use crate::Timestamp;
use crate::context::Context;
use crate::interest::Availability;
use crate::source::OVERLAP_TIMEOUT;
use crate::stall_detector::{MIN_PAST_STALL, MIN_RECOVERY_DURATION, TrackActivity};
use crate::store::Track;
use crate::wire::{Chunk, JoinPoint};
use std::time::Duration;

#[derive(Debug)]
pub(super) enum Progress {
    /// Not started. It was announced long after the edit that covers it, and its start is being sought (D10).
    Seeking {
        retry_at: Timestamp,
    },
    /// Not started, and due from this group (D7).
    Due(JoinPoint),
    /// Like `Joinable`, but no running epoch has been delivered in its place.
    Candidate,
    /// Not started. It starts at its newest group. If it `was_due`, it is reported if it never starts.
    Joinable {
        was_due: bool,
    },
    Delivering(Delivery),
    /// Ended as lost or suspended, at this cursor.
    Lost(Delivery),
    /// Ended as superseded, at this cursor.
    Superseded(Delivery),
    Finished,
    Skipped {
        is_final: bool,
    },
}

impl Progress {
    /// Returns whether records that have already been published are to be delivered.
    pub fn is_waiting(&self) -> bool {
        matches!(self, Self::Seeking { .. } | Self::Due(_) | Self::Lost(_))
    }

    pub fn has_started(&self) -> bool {
        matches!(self, Self::Delivering(_) | Self::Lost(_) | Self::Superseded(_) | Self::Finished)
    }

    /// Returns whether P4 requires an event that it has not had.
    pub fn is_unreported(&self) -> bool {
        matches!(self, Self::Seeking { .. } | Self::Due(_) | Self::Joinable { was_due: true })
    }

    pub fn is_final(&self) -> bool {
        matches!(self, Self::Finished | Self::Skipped { is_final: true })
    }

    /// Continues an ended delivery if it has passed `start`. One that was lost continues in any case, with a gap,
    /// unless another epoch has replaced the groups just before `start`.
    pub fn try_resume(
        &mut self,
        now: Timestamp,
        track: &Track,
        start: JoinPoint,
        queue: &mut EventQueue,
    ) -> Option<Delivery> {
        let (Self::Lost(delivery) | Self::Superseded(delivery)) = self else { return None };
        delivery.report_unreplaced_groups(now, track, start, queue);
        (delivery.has_passed(start) || delivery.loss.is_some()).then(|| {
            let mut delivery = std::mem::take(delivery).resume(now);
            delivery.skip_to_group(start);
            delivery
        })
    }

    /// Makes a superseded delivery wait at its cursor, because the epoch that interrupts it replaces none of its records.
    pub fn suspend_delivery(&mut self) {
        if let Self::Superseded(delivery) = self {
            delivery.follows_later_epoch = true;
            *self = Self::Lost(std::mem::take(delivery));
        }
    }

    /// Gives up the records that it waits for, because another source is selected.
    pub fn deselect_epoch(&mut self) {
        *self = match std::mem::replace(self, Self::Finished) {
            Self::Lost(delivery) => Self::Superseded(delivery),
            Self::Seeking { .. } | Self::Due(_) => Self::Joinable { was_due: true },
            progress => progress,
        }
    }
}

#[derive(Debug)]
pub(super) struct Subscription {
    pub progress: Progress,
    pub announced_at: Timestamp,
    /// The latest availability other than [`Availability::Pending`].
    pub state: Availability,
    /// Since when it has been in `state`.
    pub state_changed_at: Timestamp,
    /// When its origin stops offering it, if it was detached when it last had a route.
    pub expires_at: Option<Timestamp>,
    /// When it stopped, according to a tombstone. A relay that was paused dates the end too late.
    pub stopped_at: Timestamp,
    /// Whether it lost its route before the time to which its last records were dated, so that they were read late.
    pub has_invalid_delivery_time: bool,
    /// Its number of groups, if a tombstone has shown that it ended.
    pub final_group_count: Option<u64>,
    /// Since when it has had no route to a publisher.
    pub unreachable_at: Option<Timestamp>,
    /// When its source last began to send after a stall, or zero. Its records do not replace those of another before that.
    pub resumed_at: Timestamp,
    /// When a live record last arrived while it was delivered and stalled.
    pub stalled_arrival_at: Timestamp,
    /// The publication times of its records, once its path has several epochs.
    activity: Option<Box<TrackActivity>>,
    /// Whether it has been reviewed since its announcement.
    pub is_reviewed: bool,
    /// When it last ceased to be unreachable.
    pub returned_at: Timestamp,
    /// Whether it has a route, which may be detached.
    pub has_route: bool,
    /// Since when the delivered track has been pending, or has lacked a record that is known to exist.
    pub blocked_at: Option<Timestamp>,
    /// When `TrackInterrupted` was reported, unless delivery has continued since.
    pub interrupted_at: Option<Timestamp>,
    /// The track had no undelivered record before this time, or its route would have shown a break.
    pub idle_until: Timestamp,
    /// When its next record was last known to be overdue, or its publisher was asked whether it has one.
    pub overdue_at: Timestamp,
    /// Since when another epoch has been preferable to this delivered one.
    pub preempted_at: Option<Timestamp>,
    /// The publication time from which its current delivery has replaced the path's other epochs.
    pub delivered_since: Timestamp,
    /// Whether it has waited for an epoch that had no route.
    pub has_awaited_route: bool,
    /// When the delivered epoch was first seen to have a record from well after this waiting one's announcement.
    pub overlapped_at: Option<Timestamp>,
    /// Whether this lost epoch's tail waits for a new record of the delivered epoch, which has newer frames.
    pub awaits_next_record: bool,
    /// Whether its publisher has been shown to be alive in `state`.
    pub probe: Probe,
    /// Every record that it had published by this time is below its track's `known_end`.
    pub extent_known_at: Timestamp,
    pub switch_start: SwitchStart,
    /// The publication time from which it continues its path after a denial, unless that path is delivered further.
    pub min_switch_time: Option<Timestamp>,
    /// The target of the `SEEK` that is about to be answered, if that has expired.
    /// It has the `query_id` of its `SEEK`, because a full link can drop either answer.
    pub expired_start: Option<(u64, JoinPoint)>,
    /// When the group began from which it became due as a successor. Zero if it is due from its coverage or its start.
    pub pinned_join_time: Timestamp,
}

/// The `SEEK` for the group at which an epoch continues its path.
#[derive(Clone, Copy, Debug)]
pub(super) enum SwitchStart {
    Unsent,
    Sent { first_sent_at: Timestamp, retry_at: Timestamp },
    Answered(JoinPoint),
}

#[derive(Clone, Copy, Debug)]
pub(super) enum Probe {
    Unsent,
    Sent { retry_at: Timestamp },
    Answered,
}

impl Subscription {
    pub fn new(now: Timestamp, progress: Progress, state: Availability) -> Self {
        Self {
            progress,
            announced_at: now,
            state,
            state_changed_at: now,
            expires_at: None,
            stopped_at: Timestamp::MAX,
            has_invalid_delivery_time: false,
            final_group_count: None,
            unreachable_at: None,
            resumed_at: Timestamp::ZERO,
            stalled_arrival_at: Timestamp::ZERO,
            activity: None,
            is_reviewed: false,
            returned_at: Timestamp::ZERO,
            has_route: true,
            blocked_at: None,
            interrupted_at: None,
            idle_until: Timestamp::ZERO,
            overdue_at: Timestamp::ZERO,
            preempted_at: None,
            delivered_since: now,
            has_awaited_route: false,
            overlapped_at: None,
            awaits_next_record: false,
            probe: Probe::Unsent,
            extent_known_at: Timestamp::ZERO,
            switch_start: SwitchStart::Unsent,
            min_switch_time: None,
            expired_start: None,
            pinned_join_time: Timestamp::ZERO,
        }
    }

    pub fn has_cache_miss(&self) -> bool {
        matches!(&self.progress, Progress::Delivering(delivery) if delivery.has_cache_miss())
    }

    pub fn get_last_progress(&self) -> Timestamp {
        match &self.progress {
            Progress::Delivering(delivery) => delivery.get_last_progress(),
            _ => self.announced_at,
        }
    }

    pub fn get_delivered_until(&self) -> Timestamp {
        match &self.progress {
            Progress::Delivering(delivery) => delivery.delivered_until,
            _ => Timestamp::ZERO,
        }
    }

    pub fn is_delivering(&self) -> bool {
        matches!(self.progress, Progress::Delivering(_))
    }

    /// Returns whether its source is sending, or would be if it were not held.
    pub fn is_running(&self, track: &Track) -> bool {
        !track.is_ended && self.state >= Availability::Held
    }

    /// Follows records of `track`. Returns whether they end a silence that no lag explains, although its route is
    /// live. That is the only sign of a stall which its origin was too late to announce.
    pub fn detect_unannounced_stall(&mut self, now: Timestamp, track: &Track) -> bool {
        let published_at = now.saturating_sub(Chunk::decode_delay(track.queue_delay));
        let activity = self.activity.get_or_insert_with(|| TrackActivity::new(published_at).into());
        activity.handle_arrival(published_at) == Some(true)
            && self.state == Availability::Live
            && published_at >= self.get_last_progress() + MIN_PAST_STALL
    }

    /// Returns whether its route allows that a stall of [`MIN_PAST_STALL`] has begun and ended since `start_time`.
    pub fn may_have_resumed(&self, now: Timestamp, start_time: Timestamp) -> bool {
        let latest_end = match self.state {
            Availability::Stalled => now,
            _ => (self.resumed_at + MIN_RECOVERY_DURATION).max(self.returned_at).max(self.announced_at),
        };
        start_time + MIN_PAST_STALL < latest_end
    }

    /// Returns whether it is stalled only because its records are sparse: one has arrived half a `retention` after
    /// `preempted_at`. Each record extends its tail timeout, which may then never end.
    pub fn is_sending_sparsely(&self, timers: &Timers, track: &Track) -> bool {
        self.state == Availability::Stalled
            && !track.is_ended
            && !self.has_undelivered_records(track)
            && self.preempted_at.is_some_and(|time| self.get_last_progress() >= time + timers.retention / 2)
    }

    pub fn has_undelivered_records(&self, track: &Track) -> bool {
        matches!(&self.progress, Progress::Delivering(delivery) | Progress::Lost(delivery) if delivery.get_cursor() < track.known_end)
    }

    /// Returns whether its silence may come from a lagging path, so that it must not count as idle (D16).
    pub fn was_recently_overdue(&self, context: &Context) -> bool {
        self.overdue_at > context.now.saturating_sub(context.timers.retention / 2)
    }

    /// Returns whether it has ended, or lost its publisher, while another epoch was selected.
    pub fn is_ended_backup(&self, track: &Track) -> bool {
        (track.is_ended || self.state == Availability::Detached)
            && matches!(self.progress, Progress::Joinable { .. } | Progress::Superseded(_))
    }

    /// Returns its delivery, if that was superseded without a notice, and it has ended with frames after the cursor.
    pub fn find_superseded_tail(&self, track: &Track) -> Option<&Delivery> {
        let Progress::Superseded(delivery) = &self.progress else { return None };
        (delivery.loss.is_none()
            && track.is_ended
            && !track.is_denied
            && delivery.get_cursor() < track.join.seq)
            .then_some(delivery)
    }

    /// Returns whether it has stalled since the announcement of `next`, an ended epoch of a greater rank that has not
    /// started. Its stall then must not restart the wait of `next`.
    pub fn is_stalled_since_announcement(&self, track: &Track, (next, next_track): (&Self, &Track)) -> bool {
        self.state == Availability::Stalled
            && self.state_changed_at > next.announced_at
            && self.unreachable_at.is_none()
            && !track.is_ended
            && !self.has_undelivered_records(track)
            && matches!(next.progress, Progress::Due(_))
            && next_track.get_rank() > track.get_rank()
    }

    /// Returns since when it has had no route, if it is unselected, may still be running, and has had no notice of that.
    pub fn find_cutoff_time(&self, track: &Track) -> Option<Timestamp> {
        let is_unselected = match &self.progress {
            Progress::Superseded(delivery) => delivery.loss.is_none(),
            progress => {
                matches!(progress, Progress::Candidate | Progress::Joinable { .. } | Progress::Due(_))
            }
        };
        let has_stopped = track.is_ended || self.expires_at.is_some() || self.final_group_count.is_some();
        self.unreachable_at.filter(|_| is_unselected && !has_stopped && track.path_id.is_some())
    }

    /// Returns whether it has ended, or has no publisher or no route.
    pub fn has_stopped(&self, track: &Track) -> bool {
        track.is_ended || self.state <= Availability::Detached
    }

    /// An origin announces the epoch of a crashed publisher as stalled at first. The end of a live one may be in flight,
    /// unless its origin has released it since its announcement and its last delivered record.
    pub fn needs_liveness_probe(&self) -> bool {
        let last_seen_at = match &self.progress {
            Progress::Seeking { .. } => return false,
            Progress::Lost(delivery) | Progress::Superseded(delivery) => delivery.get_last_progress(),
            _ => self.announced_at,
        };
        self.state == Availability::Stalled || self.state_changed_at <= last_seen_at
    }

    pub fn set_state(&mut self, context: &Context, state: Availability) {
        let now = context.now;
        if self.unreachable_at.is_some() && state > Availability::Pending {
            self.returned_at = now;
        }
        self.unreachable_at = (state <= Availability::Pending).then(|| self.unreachable_at.unwrap_or(now));
        self.has_route = state.to_announced_state().is_some();
        self.has_invalid_delivery_time &= self.unreachable_at.is_some();
        self.expires_at = match state {
            Availability::Detached => self.expires_at.or(Some(now + context.timers.retention)),
            _ => self.expires_at.filter(|_| state <= Availability::Pending),
        };
        if self.state == Availability::Stalled && state >= Availability::Held {
            self.resumed_at = now.saturating_sub(MIN_RECOVERY_DURATION);
        }
        if state != Availability::Pending && state != self.state {
            (self.state, self.state_changed_at, self.probe) = (state, now, Probe::Unsent);
        }
    }

    /// Returns when an epoch without a route is given up.
    pub fn get_skip_deadline(&self, timers: &Timers, track: &Track) -> Timestamp {
        self.expires_at.filter(|_| !track.is_ended).unwrap_or(self.state_changed_at + timers.retention)
    }

    /// Returns when its publisher stops retaining the records before the join point.
    pub fn get_tail_expiry(&self, context: &Context, track: &Track) -> Timestamp {
        track.get_join_time(context.now).min(self.stopped_at) + context.timers.retention
    }

    /// Returns whether this delivered epoch may have unknown records that `next` does not replace, because its publisher
    /// may have written them since `break_start`. A gateway's next session for the same encoder continues its groups.
    pub fn may_lose_records(
        &self,
        context: &Context,
        break_start: Timestamp,
        track: &Track,
        (next, next_track): (&Self, &Track),
    ) -> bool {
        let (source, next_source) = (track.metadata.source, next_track.metadata.source);
        let sending_duration =
            next_track.get_age(context.now).min(context.now.duration_since(next.resumed_at));
        let starts_later = self.has_invalid_delivery_time
            || sending_duration + context.timers.unusable_timeout < context.now.duration_since(break_start);
        !track.is_ended
            && (source == next_source || source.id != next_source.id)
            && match self.state {
                state if state <= Availability::Detached || self.unreachable_at.is_some() => {
                    starts_later || !next.is_running(next_track)
                }
                // An overdue track may be far behind at its publisher, which no `queue_delay` shows.
                Availability::Stalled => {
                    (starts_later || self.was_recently_overdue(context))
                        && !matches!(self.probe, Probe::Answered)
                }
                _ => false,
            }
    }

    /// Returns whether this delivered epoch may have records from before the start of `next`, whose announcement has overtaken
    /// them. Only its publisher knows, because no `queue_delay` includes a wait there.
    pub fn may_have_backlog(&self, track: &Track, (next, next_track): (&Self, &Track)) -> bool {
        let is_sending = match self.state {
            Availability::Live => true,
            // After a break, the origin may not yet have the records that precede `next`.
            Availability::Held => {
                self.state_changed_at > next.announced_at || self.returned_at > self.get_last_progress()
            }
            // Its publisher has just announced `next`, so a slow link may be the cause.
            Availability::Stalled => track.metadata.source == next_track.metadata.source,
            _ => false,
        };
        is_sending
            && !track.is_ended
            && self.unreachable_at.is_none()
            && matches!(next.progress, Progress::Due(start) if start == JoinPoint::default())
            && next.announced_at > self.announced_at
            && self.extent_known_at < next.announced_at
    }

    /// Returns a time before which this delivered epoch has no undelivered record.
    pub fn get_break_start(&self) -> Timestamp {
        self.get_delivered_until().max(self.idle_until)
    }

    /// Returns for how long an epoch that [`Self::may_lose_records`] waits for its route, or for the answer to its probe.
    /// A detached one does not wait, because its publisher has most probably crashed.
    pub fn get_route_timeout(
        &self,
        context: &Context,
        break_start: Timestamp,
        track: &Track,
        next_track: &Track,
    ) -> Duration {
        let retention = context.timers.retention;
        if self.unreachable_at.is_none() {
            return if self.state == Availability::Stalled { retention / 2 } else { Duration::ZERO };
        }
        let may_return = self.expires_at.is_none()
            && !self.has_invalid_delivery_time
            && self.stopped_at == Timestamp::MAX
            && track.metadata.source != next_track.metadata.source;
        let deadline = if may_return { break_start + retention } else { Timestamp::ZERO };
        deadline.duration_since(self.preempted_at.unwrap_or(context.now))
    }

    /// Returns for how long this delivered epoch continues once another is preferable.
    pub fn get_tail_timeout(
        &self,
        context: &Context,
        track: &Track,
        (next, next_track): (&Self, &Track),
    ) -> Duration {
        let retention = context.timers.retention;
        let is_same_source = track.metadata.source == next_track.metadata.source;
        let preempted_at = self.preempted_at.unwrap_or(context.now);
        let is_ended_backup = next.is_ended_backup(next_track);
        let has_running_successor = next.is_running(next_track) || is_ended_backup;
        match self.state {
            _ if self.is_running(track) && self.has_undelivered_records(track) => retention,
            // The other epoch's announcement has overtaken queued records. The `end_seq` of the hold will show them.
            Availability::Live
                if !track.is_ended
                    && Chunk::decode_delay(track.queue_delay) >= OVERLAP_TIMEOUT
                    && context.now < self.get_last_progress() + Chunk::decode_delay(track.queue_delay) =>
            {
                Chunk::decode_delay(track.queue_delay) + OVERLAP_TIMEOUT
            }
            // Its end may be in flight, unless the other epoch is older than the interest or has returned.
            _ if self.is_running(track) => {
                if matches!(next.progress, Progress::Due(_)) {
                    (next.state_changed_at.max(self.announced_at) + OVERLAP_TIMEOUT)
                        .duration_since(preempted_at)
                } else {
                    Duration::ZERO
                }
            }
            // Only its publisher has the tail. It has had time to return, or else it has the successor, and would have
            // announced the tail first.
            Availability::Detached
                if (!track.is_ended || is_same_source) && has_running_successor && self.has_cache_miss() =>
            {
                Duration::ZERO
            }
            // Its tail has expired. A relay that never saw the end reports no cache miss, so only progress counts.
            _ if self.stopped_at <= context.now.saturating_sub(retention) && next.is_running(next_track) => {
                OVERLAP_TIMEOUT + self.get_last_progress().duration_since(preempted_at)
            }
            // No reachable cache has the tail, and its publisher keeps it for one retention. One that sends
            // the successor would have announced the tail first.
            state
                if track.is_ended
                    && (self.has_cache_miss()
                        || state == Availability::Gone
                            && !(is_same_source && next.is_running(next_track))) =>
            {
                self.get_tail_expiry(context, track).duration_since(preempted_at)
            }
            // A tail that is still arriving is finite.
            state if state != Availability::Gone && track.is_ended && self.has_undelivered_records(track) => {
                (self.get_last_progress() + context.timers.close_timeout)
                    .duration_since(preempted_at)
                    .max(retention)
            }
            state if state != Availability::Gone && self.has_undelivered_records(track) => retention,
            _ if is_ended_backup => Duration::ZERO,
            Availability::Detached if !next_track.is_ended => Duration::ZERO,
            // Two stalled epochs are ordered by rank, so that all subscribers agree.
            Availability::Stalled if next.state == Availability::Stalled && !next_track.is_ended => {
                OVERLAP_TIMEOUT
            }
            // It may be sending again, and about to be live.
            Availability::Stalled
                if next_track.is_ended
                    && let (Progress::Delivering(delivery), Some(since)) =
                        (&self.progress, self.preempted_at) =>
            {
                retention / 2 + delivery.get_last_progress().duration_since(since)
            }
            // It has outlived the other epoch, which loses nothing by waiting.
            Availability::Gone if next.overlapped_at.is_some() && next_track.is_cached_whole() => retention,
            // No live picture waits, so its route or its publisher may return.
            _ if !next.is_running(next_track) => retention / 2,
            // Routes change one at a time, so the other epoch may be about to go too.
            Availability::Gone if is_same_source => OVERLAP_TIMEOUT,
            _ => Duration::ZERO,
        }
    }
}
