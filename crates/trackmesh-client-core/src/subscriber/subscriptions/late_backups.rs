//! Delivering a backup for a stall that the delivery has passed, because the backup was cut off from its origin or
//! unknown at that time (D8).
//!
//! Nothing tells such a backup from one that has frozen or crashed, so the delivery does not wait for it. The stall is
//! remembered instead, until an epoch turns out to have records from it.

use super::Subscriber;
use super::missed_stalls::Stall;
use super::stall_seeks::Step;
use crate::collections::HashMap;
use crate::context::Context;
use crate::interest::Availability;
use crate::stall_detector::MIN_PAST_STALL;
use crate::store::TrackId;
use crate::subscriber::epochs::Progress;
use crate::subscriber::inbound_tracks::InboundTracks;
use crate::wire::Query;
use crate::{Path, Seq, Timestamp};

/// Bounds the stalls of one path. The oldest is dropped.
const MAX_UNREPLACED_STALLS: usize = 16;

/// For each path: the recent periods from which no epoch has been delivered.
#[derive(Debug, Default)]
pub(super) struct UnreplacedStalls {
    paths: HashMap<Path, PathStalls>,
    next_expiry_at: Timestamp,
}

#[derive(Debug, Default)]
struct PathStalls {
    /// Sorted, and disjoint.
    stalls: Vec<Stall>,
    /// The replacement of the stall that starts at this time.
    step: Option<(Timestamp, Step)>,
}

impl UnreplacedStalls {
    pub fn insert(&mut self, context: &Context, path: &Path, mut stall: Stall) {
        if stall.period.end < stall.period.start + MIN_PAST_STALL {
            return;
        }
        if context.now >= self.next_expiry_at {
            let min_end = context.now.saturating_sub(context.timers.tombstone_duration);
            self.paths.retain(|_, entry| entry.stalls.last().is_some_and(|last| last.period.end > min_end));
            self.next_expiry_at = context.now + context.timers.retention;
        }
        let stalls = &mut self.paths.entry(path.clone()).or_default().stalls;
        stalls
            .retain(|other| other.period.end <= stall.period.start || stall.period.end <= other.period.start);
        stall.next_seq = None;
        stalls.insert(stalls.partition_point(|other| other.period.start < stall.period.start), stall);
        stalls.drain(..stalls.len().saturating_sub(MAX_UNREPLACED_STALLS));
    }

    /// Follows the return of the source of epoch `id`, which may have more records than it had when it was asked.
    pub fn include_backup(&mut self, inbound_tracks: &InboundTracks, id: TrackId) {
        let stalls =
            self.paths.get_mut(&inbound_tracks[id].path).into_iter().flat_map(|entry| &mut entry.stalls);
        stalls.for_each(|stall| stall.excluded_ids.retain(|other| *other != id));
    }

    /// Handles an answer about track `id`. Returns false if its question was not for a late backup.
    pub fn handle_answer(
        &mut self,
        now: Timestamp,
        inbound_tracks: &InboundTracks,
        id: TrackId,
        answer: &Query,
    ) -> bool {
        let step = self.paths.get_mut(&inbound_tracks[id].path).and_then(|entry| entry.step.as_mut());
        step.is_some_and(|(_, step)| step.handle_backup_answer(now, id, answer))
    }
}

impl Subscriber {
    /// Returns whether `backup` may interrupt the delivered epoch `id`. One of the same source may not, nor one that has
    /// had a notice. An ended one never follows a later one.
    pub(super) fn may_deliver_late(
        &self,
        now: Timestamp,
        inbound_tracks: &InboundTracks,
        id: TrackId,
        backup: TrackId,
    ) -> bool {
        let is_unreported = match &self.subscriptions[&backup].progress {
            Progress::Superseded(delivery) => delivery.loss.is_none(),
            progress => {
                matches!(progress, Progress::Candidate | Progress::Joinable { .. } | Progress::Due(_))
            }
        };
        is_unreported
            && inbound_tracks[backup].metadata.source != inbound_tracks[id].metadata.source
            && self.subscriptions[&backup].unreachable_at.is_none()
            && !self.has_ended_before_started_epoch(now, inbound_tracks, backup)
    }

    fn has_ended_before_started_epoch(
        &self,
        now: Timestamp,
        inbound_tracks: &InboundTracks,
        id: TrackId,
    ) -> bool {
        let follows_end = |other: TrackId| {
            let (track, other_track) = (&inbound_tracks[id], &inbound_tracks[other]);
            (now.saturating_sub(other_track.get_age(now)) >= track.get_join_time(now)
                || track.get_epoch_start().precedes_in_source(other_track.get_epoch_start()))
                && self.subscriptions.get(&other).is_some_and(|other| other.progress.has_started())
        };
        inbound_tracks[id].is_ended
            && inbound_tracks.get_store().get_index().iter_epochs(&inbound_tracks[id].path).any(follows_end)
    }

    /// Iterates over the unreplaced stalls of the path of the delivered epoch `id` that have a backup by now, each with
    /// its index and that backup.
    fn iter_replaceable_stalls(
        &self,
        now: Timestamp,
        inbound_tracks: &InboundTracks,
        id: TrackId,
    ) -> impl Iterator<Item = (usize, TrackId)> {
        let path = &inbound_tracks[id].path;
        let stalls = self.unreplaced_stalls.paths.get(path).into_iter().flat_map(|entry| &entry.stalls);
        stalls
            .enumerate()
            .filter(|(_, stall)| self.coverage.get_start(path).is_some_and(|time| time <= stall.period.start))
            .filter_map(move |(index, stall)| {
                Some((index, self.find_backup(now, inbound_tracks, id, stall)?))
            })
    }

    /// Returns whether epoch `next` has yet to replace a stall, whose records its start would pass.
    pub(super) fn is_late_backup(
        &self,
        now: Timestamp,
        inbound_tracks: &InboundTracks,
        current: TrackId,
        next: TrackId,
    ) -> bool {
        self.iter_replaceable_stalls(now, inbound_tracks, current).any(|(_, backup)| backup == next)
    }

    /// Precedes the delivery of the records of epoch `id` that have just arrived. They follow any late backup, so that
    /// a track that carries a state does not stop at an outdated one.
    pub(super) fn check_late_backups(
        &mut self,
        context: &mut Context,
        inbound_tracks: &mut InboundTracks,
        id: TrackId,
    ) {
        let Some(entry) = self.unreplaced_stalls.paths.get_mut(&inbound_tracks[id].path) else { return };
        entry.stalls.retain(|stall| context.now < stall.period.end + context.timers.tombstone_duration);
        if entry.stalls.is_empty() {
            self.unreplaced_stalls.paths.remove(&inbound_tracks[id].path);
        } else if let Some(Progress::Delivering(delivery)) =
            self.subscriptions.get(&id).map(|entry| &entry.progress)
            && delivery.has_live_record(&inbound_tracks[id])
            && !inbound_tracks[id].is_ended
        {
            self.insert_late_backups(context, inbound_tracks, id);
        }
    }

    /// Interrupts the delivered epoch `id` for each unreplaced stall of its path whose backup's records are cached.
    pub(super) fn insert_late_backups(
        &mut self,
        context: &mut Context,
        inbound_tracks: &mut InboundTracks,
        id: TrackId,
    ) {
        while self.subscriptions[&id].is_delivering() {
            let (now, path) = (context.now, inbound_tracks[id].path.clone());
            let found = self.iter_replaceable_stalls(now, inbound_tracks, id).next();
            let is_recovering = self.is_recovering_stalls(id);
            let Some(entry) = self.unreplaced_stalls.paths.get_mut(&path) else { return };
            let (step, Some((index, _))) = (entry.step.take(), found) else { return };
            if is_recovering {
                return;
            }
            let (stall, start_time) = (entry.stalls[index].clone(), entry.stalls[index].period.start);
            let mut step = step.filter(|step| step.0 == start_time).map_or(Step::new(now), |step| step.1);
            let remainders = self.try_replace_stall(context, inbound_tracks, id, &mut step, stall);
            let entry = self.unreplaced_stalls.paths.get_mut(&path).expect("the entry was found");
            let Some(remainders) = remainders else { return entry.step = Some((start_time, step)) };
            entry.stalls.remove(index);
            remainders.into_iter().for_each(|stall| self.unreplaced_stalls.insert(context, &path, stall));
            self.advance_delivery(context, inbound_tracks, id);
        }
    }

    /// Follows the first announcement of epoch `id`. While it was unknown, the delivered epoch may have had no reason
    /// to list its stalls.
    pub(super) fn list_passed_stalls(
        &mut self,
        context: &mut Context,
        inbound_tracks: &mut InboundTracks,
        id: TrackId,
    ) {
        let (now, Some(current)) = (context.now, self.get_epochs(inbound_tracks, id).find_current()) else {
            return;
        };
        let Some(covered_since) = self.coverage.get_start(&inbound_tracks[id].path) else { return };
        let subscription = &self.subscriptions[&current];
        let started_at = now.saturating_sub(inbound_tracks[id].get_age(now));
        let switched_at = self.tombstones.get_delivered_until(&inbound_tracks[id].path).unwrap_or_default();
        let start_time = started_at.max(switched_at).max(covered_since);
        // A frozen publisher would not answer.
        let is_recovering = subscription.state == Availability::Stalled
            && now < subscription.get_last_progress() + context.timers.unusable_timeout;
        if subscription.may_have_resumed(now, start_time)
            && subscription.unreachable_at.is_none()
            && (is_recovering || subscription.is_running(&inbound_tracks[current]))
            && inbound_tracks.get_max_lag().is_none()
            && self.find_backup(now, inbound_tracks, current, &Stall::new(Seq::ZERO, start_time..now))
                == Some(id)
        {
            self.request_listing(now, current, start_time);
            self.advance_stall_recovery(context, inbound_tracks, current);
        }
    }
}
