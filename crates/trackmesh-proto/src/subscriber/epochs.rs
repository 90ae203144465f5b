//! A subscriber's state for each covered track, and its timeouts (D10).

use std::time::Duration;

use super::delivery::Delivery;
use super::feed::Feed;
use crate::context::Context;
use crate::interest::Availability;
use crate::store::{Track, TrackId};
use crate::{Seq, Timestamp};

/// How long the tail of a running epoch may take to arrive once a younger epoch is available.
pub(super) const TAIL_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Debug)]
pub(super) enum Progress {
    /// Not started, and covered since before its first record: it starts at record 0 (D7).
    FromStart,
    /// Not started. It starts at its newest group.
    Joinable,
    Delivering(Delivery),
    /// Ended as lost, at this cursor.
    Lost(Delivery),
    /// Ended as superseded, at this cursor.
    Superseded(Delivery),
    Finished,
}

#[derive(Debug)]
pub(super) struct Subscription {
    pub progress: Progress,
    pub announced_at: Timestamp,
    /// Since when the delivered track has had no route.
    pub interrupted_at: Option<Timestamp>,
    /// Since when an ended track has had no route, if it lost that route before it started.
    pub withdrawn_at: Option<Timestamp>,
    /// Since when another epoch has been preferable to this delivered one.
    pub preempted_at: Option<Timestamp>,
    activity: Activity,
}

/// Samples of a track's progress, taken while its path has several epochs.
#[derive(Debug, Default)]
struct Activity {
    head_seq: Seq,
    last_record_at: Timestamp,
    group: u64,
    /// When the last two groups were completed, the earlier first.
    group_completions: [Timestamp; 2],
}

impl Subscription {
    pub fn new(now: Timestamp, track: &Track, progress: Progress) -> Self {
        let activity = Activity {
            head_seq: track.head_seq,
            last_record_at: now,
            group: track.join.group,
            ..Activity::default()
        };
        Self {
            progress,
            announced_at: now,
            interrupted_at: None,
            withdrawn_at: None,
            preempted_at: None,
            activity,
        }
    }

    pub fn is_delivering(&self) -> bool {
        matches!(self.progress, Progress::Delivering(_))
    }

    pub fn is_from_start(&self) -> bool {
        matches!(self.progress, Progress::FromStart)
    }

    pub fn get_last_record_time(&self) -> Timestamp {
        self.activity.last_record_at
    }

    /// Returns the time since which two groups have been completed.
    pub fn get_completion_time(&self) -> Timestamp {
        self.activity.group_completions[0]
    }

    /// The minimum lets a failover finish, and a slow track coexist with one of short groups.
    pub fn get_silence_deadline(&self, context: &Context) -> Timestamp {
        self.activity.last_record_at + 2 * context.timers.unusable_timeout
    }

    /// The epoch before a withdrawn one may wait one retention for its tail, and another for a route.
    pub fn get_turn_deadline(&self, context: &Context) -> Option<Timestamp> {
        self.withdrawn_at.map(|time| time + 2 * context.timers.retention)
    }

    /// Returns when time alone next changes how this epoch compares with the others of its path.
    pub fn get_next_deadline(&self, context: &Context, track: &Track) -> Option<Timestamp> {
        let deadlines = [
            self.is_from_start().then(|| self.announced_at + TAIL_TIMEOUT),
            self.is_from_start().then(|| self.announced_at + context.timers.retention / 2),
            (!track.is_ended).then(|| self.get_silence_deadline(context)),
            self.get_turn_deadline(context),
        ];
        deadlines.into_iter().flatten().filter(|deadline| *deadline > context.now).min()
    }

    /// Returns whether the track has known records that are still to be delivered.
    pub fn has_undelivered_records(&self, track: &Track) -> bool {
        match &self.progress {
            Progress::Delivering(delivery) => delivery.get_cursor() < track.known_end,
            progress => matches!(progress, Progress::FromStart),
        }
    }

    /// Returns whether the track has a new record.
    pub fn sample_activity(&mut self, now: Timestamp, track: &Track) -> bool {
        let activity = &mut self.activity;
        let has_new_record = std::mem::replace(&mut activity.head_seq, track.head_seq) != track.head_seq;
        if has_new_record {
            activity.last_record_at = now;
        }
        for _ in (std::mem::replace(&mut activity.group, track.join.group)..track.join.group).take(2) {
            activity.group_completions = [activity.group_completions[1], now];
        }
        has_new_record
    }

    /// Returns whether this delivered epoch, preempted since `preempted_at`, must now give way.
    pub fn has_tail_timed_out(
        &self,
        context: &Context,
        feed: &Feed,
        id: TrackId,
        preempted_at: Timestamp,
        is_other_epoch_running: bool,
    ) -> bool {
        let (track, retention) = (&feed[id], context.timers.retention);
        // An epoch that is announced after a long break may lose its route because it has expired.
        let has_expired =
            track.get_age(self.announced_at) >= retention / 2 && track.get_age(context.now) >= retention;
        let is_detached = feed.get_availability(id) == Availability::Detached;
        let deadline = match (track.is_ended, self.interrupted_at) {
            // An ended track is certain to finish, so its repairs get as long as they can succeed.
            (true, None) => preempted_at + retention,
            // No live picture waits, so the route may take as long to return.
            (true, Some(_)) if !is_other_epoch_running && !has_expired => preempted_at + retention,
            // Routes change one at a time, so the successor may be about to go too.
            (true, Some(interrupted_at)) => preempted_at.max(interrupted_at) + TAIL_TIMEOUT,
            // Its end may be behind a break that its successor has passed.
            (false, _) if !is_other_epoch_running && !is_detached => preempted_at + retention / 2,
            (false, _) => preempted_at + TAIL_TIMEOUT,
        };
        context.now >= deadline
    }
}
