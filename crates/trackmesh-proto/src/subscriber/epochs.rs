//! A subscriber's state for each covered track, and the choice between epochs of a path (D10).

use std::time::Duration;

use super::delivery::Delivery;
use super::feed::Feed;
use crate::context::Context;
use crate::interest::Availability;
use crate::store::{Track, TrackId};
use crate::{Seq, Timestamp};

/// How long the tail of a running epoch may take to arrive once a younger epoch is available.
const TAIL_TIMEOUT: Duration = Duration::from_millis(500);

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
    /// Since when an ended track has had no route, if it lost that route while it was still owed.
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

    /// Returns whether the track has known records that are still to be delivered.
    pub fn has_undelivered_records(&self, track: &Track) -> bool {
        match &self.progress {
            Progress::Delivering(delivery) => delivery.get_cursor() < track.known_end,
            progress => matches!(progress, Progress::FromStart),
        }
    }

    pub fn sample_activity(&mut self, now: Timestamp, track: &Track) {
        let activity = &mut self.activity;
        if std::mem::replace(&mut activity.head_seq, track.head_seq) != track.head_seq {
            activity.last_record_at = now;
        }
        for _ in (std::mem::replace(&mut activity.group, track.join.group)..track.join.group).take(2) {
            activity.group_completions = [activity.group_completions[1], now];
        }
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

/// Returns the epoch of one path that should be delivered.
pub(super) fn select_epoch(
    context: &Context,
    feed: &Feed,
    epochs: &[(TrackId, &Subscription)],
) -> Option<TrackId> {
    let is_idle = !epochs.iter().any(|(_, subscription)| subscription.is_delivering());
    let deliverable = epochs.iter().filter(|(id, subscription)| match subscription.progress {
        Progress::Finished => false,
        Progress::Joinable | Progress::Superseded(_) if feed[*id].is_ended => false,
        Progress::Delivering(_) => subscription.interrupted_at.is_none(),
        // A withdrawn epoch preempts none, but gets its turn, so that its loss is reported.
        Progress::FromStart if subscription.withdrawn_at.is_some() => is_idle,
        // The tail of a detached epoch never displaces a running epoch, or follows a younger one.
        Progress::FromStart if feed.get_availability(*id) == Availability::Detached => {
            let mut others =
                epochs.iter().filter(|(other, _)| feed.is_available(*other)).map(|(other, _)| &feed[*other]);
            others.all(|other| other.is_ended && other.start_micros < feed[*id].start_micros)
        }
        _ => feed.get_availability(*id) == Availability::Live,
    });
    let is_silent = |id: TrackId, subscription: &Subscription| {
        let last_record_at = subscription.activity.last_record_at;
        // The minimum lets a failover finish, and a slow track coexist with one of short groups.
        context.now >= last_record_at + 2 * context.timers.unusable_timeout
            && deliverable.clone().any(|(other_id, other)| {
                *other_id != id && other.activity.group_completions[0] > last_record_at
            })
    };
    let mut candidates =
        deliverable.clone().filter(|(id, subscription)| feed[*id].is_ended || !is_silent(*id, subscription));
    // Ended epochs that start at record 0 take no time to wait for, so they go first, oldest first.
    let get_start = |(id, _): &&(TrackId, &Subscription)| (feed[*id].start_micros, feed[*id].alias);
    let oldest_ended = candidates.clone().filter(|(id, _)| feed[*id].is_ended).min_by_key(get_start);
    let current = candidates.clone().find(|(_, subscription)| subscription.is_delivering());
    let youngest = candidates.clone().max_by_key(get_start)?;
    if current.is_some() {
        return Some(youngest.0);
    }
    let next = oldest_ended.unwrap_or(youngest);
    // A relay interleaves the backlogs of several epochs, so the end of an older one may be about to arrive.
    let may_precede = |other: &(TrackId, &Subscription)| {
        matches!(other.1.progress, Progress::FromStart)
            && get_start(&other) < get_start(&next)
            && context.now < other.1.announced_at + TAIL_TIMEOUT
    };
    (!is_idle || !candidates.any(may_precede)).then_some(next.0)
}
