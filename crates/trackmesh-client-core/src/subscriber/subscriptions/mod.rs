//! A subscriber's tracks, and its reactions to edits, routes and records (D7, D8).

mod breaks;
mod denials;
mod late_backups;
mod late_epochs;
mod lost_tails;
mod missed_stalls;
mod reconcile;
mod seek_margin;
mod seek_retries;
mod silences;
mod stall_seeks;
mod switch_requests;
mod switch_start;
mod synced;
mod tail_waits;

use crate::InterestClass;
use crate::wire::JoinPoint;
use crate::wire::SessionMessage;
use std::collections::BTreeSet;
use std::time::Duration;

use self::missed_stalls::MissedStalls;
use self::seek_margin::SeekMargin;
use self::seek_retries::SeekRetries;
use super::coverage::Coverage;
use super::delivery::{EventQueue, LossExtent};
use super::epochs::{Progress, Subscription};
use super::event::{EndReason, Event};
use super::group_fetches::GroupFetches;
use super::inbound_tracks::{InboundTracks, MAX_PREFETCHED_TRACK_COUNT};
use super::interest::Request;
use super::rewind::Rewind;
use super::role::Consumer;
use super::source_selector::SourceSelector;
use super::tombstones::Tombstones;
use super::track_switch::SwitchFilter;
use crate::budget::Work;
use crate::collections::HashMap;
use crate::context::Context;
use crate::interest::Availability;
use crate::path::PathRanges;
use crate::store::TrackId;
use crate::timer::Timer;
use crate::{Path, Prefix, PrefixSet, Timestamp};

/// How soon an epoch that lacks a record is examined, and how long a gap may grow unreported.
const REVIEW_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Debug, Default)]
pub(super) struct Subscriber {
    /// The covered tracks that have a route or are being delivered.
    subscriptions: HashMap<TrackId, Subscription>,
    coverage: Coverage,
    /// The paths that have been uncovered since a subscription was last inserted.
    uncovered_paths: PathRanges,
    tombstones: Tombstones,
    /// Includes every track with an unreported gap.
    gap_tracks: BTreeSet<TrackId>,
    /// Newly announced tracks. They start after the run of announcements, which may include a younger epoch.
    new_tracks: Vec<TrackId>,
    /// Changed tracks whose paths have several epochs. One choice for each path follows the run of changes.
    changed_epochs: BTreeSet<TrackId>,
    /// Includes every track whose start waits for the answer to a `SEEK` (D7).
    deferred_starts: BTreeSet<TrackId>,
    /// The listed prefixes whose `Synced` waits for one of `deferred_starts`.
    deferred_syncs: Vec<Prefix>,
    /// The held epochs that are reviewed when a delivery next starts on their path.
    held_epochs: BTreeSet<(Path, TrackId)>,
    selector: SourceSelector,
    /// Has only the tracks that have had a late `POSITION`.
    seek_margins: HashMap<TrackId, SeekMargin>,
    seek_retries: SeekRetries,
    /// Has only the delivered epochs that wait for the stalls of their sources.
    missed_stalls: HashMap<TrackId, MissedStalls>,
    unreplaced_stalls: late_backups::UnreplacedStalls,
    break_starts: tail_waits::BreakStarts,
    probe_allowance: silences::ProbeAllowance,
    pub rewind: Rewind,
    pub fetches: GroupFetches,
    pub queue: EventQueue,
    pub switch_filter: Option<Box<SwitchFilter>>,
    pub last_switch_id: u64,
}

impl Consumer for Subscriber {
    const CLASS: InterestClass = InterestClass::ALL_RECORDS;

    #[inline]
    fn find_switch_filter(&mut self) -> Option<(&mut SwitchFilter, &mut std::collections::VecDeque<Event>)> {
        Some((self.switch_filter.as_mut()?, &mut self.queue.events))
    }

    fn handle_applied(
        &mut self,
        context: &mut Context,
        inbound_tracks: &mut InboundTracks,
        request: &Request,
        interest: &PrefixSet,
    ) {
        self.start_new_tracks(context, inbound_tracks);
        let gap_tracks =
            self.gap_tracks.iter().copied().filter(|id| !interest.covers(&inbound_tracks[*id].path));
        for id in Vec::from_iter(gap_tracks) {
            self.report_gap(inbound_tracks, id);
        }
        self.queue
            .events
            .push_back(Event::EditApplied { edit_id: request.edit_id, prefixes: interest.clone() });
        self.deferred_syncs.retain(|prefix| !request.edit.remove.contains(prefix));
        self.coverage.apply_edit(&request.edit, request.requested_at, interest);
    }

    fn handle_removed(
        &mut self,
        context: &mut Context,
        inbound_tracks: &mut InboundTracks,
        prefixes: &[Prefix],
        interest: &PrefixSet,
    ) {
        self.fetches.cancel_uncovered(prefixes, interest, &mut self.queue.events);
        let mut uncovered = inbound_tracks.get_store().get_index().list_difference(
            prefixes,
            interest,
            &mut self.uncovered_paths,
        );
        uncovered.retain(|id| self.subscriptions.contains_key(id));
        for id in uncovered {
            self.end_delivery(inbound_tracks, id, EndReason::Uncovered);
            self.remove_subscription(context, inbound_tracks, id, false);
        }
    }

    fn handle_synced(&mut self, context: &mut Context, inbound_tracks: &mut InboundTracks, prefix: Prefix) {
        self.start_new_tracks(context, inbound_tracks);
        self.coverage.mark_listed(&prefix);
        self.report_synced(inbound_tracks, prefix);
    }

    fn handle_track_changed(
        &mut self,
        context: &mut Context,
        inbound_tracks: &mut InboundTracks,
        id: TrackId,
        _interest: &PrefixSet,
    ) {
        if inbound_tracks[id].path_id.is_some() {
            if self.subscriptions.contains_key(&id) || self.insert_subscription(context, inbound_tracks, id) {
                self.schedule_selection(context, inbound_tracks, id);
            }
        } else if self.subscriptions.contains_key(&id) {
            self.reconcile_epochs(context, inbound_tracks, id);
        } else if self.insert_subscription(context, inbound_tracks, id) {
            self.new_tracks.push(id);
            context.schedule_work(Timer::NewTracks);
        }
    }

    #[inline]
    fn handle_track_readable(
        &mut self,
        context: &mut Context,
        inbound_tracks: &mut InboundTracks,
        id: TrackId,
    ) {
        self.fetches.handle_track_readable(context, inbound_tracks, id, &mut self.queue.events);
        // A deferred choice must not select a track whose end record has just arrived.
        if !self.changed_epochs.is_empty() {
            self.selector.update_track(inbound_tracks, id, self.subscriptions.get(&id));
        }
        // A review of the changed epochs may deliver the new records.
        if inbound_tracks[id].path_id.is_some() {
            self.check_stall_end(context, inbound_tracks, id);
            self.check_late_backups(context, inbound_tracks, id);
            self.check_waiting_tail(context, inbound_tracks, id);
        }
        self.start_new_tracks(context, inbound_tracks);
        if self.advance_delivery(context, inbound_tracks, id) {
            self.reconcile_epochs(context, inbound_tracks, id);
        }
    }

    fn handle_track_swept(&mut self, context: &mut Context, inbound_tracks: &InboundTracks, id: TrackId) {
        self.reconcile_silence(context, inbound_tracks, id);
    }

    fn handle_track_overdue(&mut self, context: &Context, inbound_tracks: &InboundTracks, id: TrackId) {
        if let Some(Subscription { progress: Progress::Delivering(delivery), overdue_at, .. }) =
            self.subscriptions.get_mut(&id)
        {
            *overdue_at = context.now;
            delivery.report_stall(context, &inbound_tracks[id], &mut self.queue);
        }
    }

    fn handle_message(
        &mut self,
        context: &mut Context,
        inbound_tracks: &mut InboundTracks,
        message: SessionMessage<'_>,
        interest: &PrefixSet,
    ) {
        match message {
            SessionMessage::Query(answer) => {
                self.fetches.handle_answer(context, inbound_tracks, &answer, &mut self.queue.events);
                self.handle_query_answer(context, inbound_tracks, *answer, interest)
            }
            SessionMessage::PrefixGap { prefixes, age, reason } => {
                self.report_prefix_gap(context.now, interest, &prefixes, age, reason)
            }
            _ => {}
        }
    }

    fn needs_records(&self, id: TrackId) -> bool {
        matches!(
            self.subscriptions.get(&id),
            Some(Subscription { progress: Progress::Delivering(_) | Progress::Due(_), .. })
        )
    }

    fn get_announcement_time(&self, id: TrackId) -> Option<Timestamp> {
        self.subscriptions.get(&id).map(|subscription| subscription.announced_at)
    }

    fn refers_to(&self, id: TrackId) -> bool {
        self.subscriptions.contains_key(&id) || self.changed_epochs.contains(&id)
    }

    fn handle_timer(&mut self, context: &mut Context, inbound_tracks: &mut InboundTracks, timer: Timer) {
        if timer == Timer::GroupFetches {
            return self.fetches.handle_timeout(context, inbound_tracks, &mut self.queue.events);
        }
        let Timer::Track(id) = timer else {
            self.start_new_tracks(context, inbound_tracks);
            return self.report_deferred_syncs(inbound_tracks);
        };
        if inbound_tracks[id].path_id.is_some() {
            context.budget.spend(Work::Change, 1);
            self.report_gap(inbound_tracks, id);
            self.schedule_selection(context, inbound_tracks, id);
        } else {
            self.start_new_tracks(context, inbound_tracks);
            self.report_gap(inbound_tracks, id);
            self.reconcile_epochs(context, inbound_tracks, id);
        }
    }
}

impl Subscriber {
    #[inline]
    pub fn list_hot_memory(&self, list: &mut crate::cache::PrefetchList) {
        if self.subscriptions.len() <= MAX_PREFETCHED_TRACK_COUNT {
            self.subscriptions.values().for_each(|subscription| list.add_value(subscription));
        }
    }

    fn get_subscription(&mut self, id: TrackId) -> &mut Subscription {
        self.subscriptions.get_mut(&id).expect("the caller found the subscription")
    }

    /// Returns false if the track is not announced, is not covered, or is detached with nothing to deliver.
    fn insert_subscription(
        &mut self,
        context: &mut Context,
        inbound_tracks: &mut InboundTracks,
        id: TrackId,
    ) -> bool {
        let (now, track, availability) =
            (context.now, &inbound_tracks[id], inbound_tracks.get_availability(id));
        let Some(covered_since) =
            availability.to_announced_state().and_then(|_| self.coverage.get_start(&track.path))
        else {
            return false;
        };
        let is_late =
            now > covered_since + context.timers.unusable_timeout && availability != Availability::Held;
        let has_publisher = !track.is_ended && availability >= Availability::Stalled;
        // An epoch that the first listing omitted is due, unless its age exceeds that of the request by `age_margin`.
        // One whose publisher has gone without ending it has no margin, because it may have stopped before the request.
        let is_abandoned = !track.is_ended && availability == Availability::Detached;
        let age_margin = if self.coverage.is_listed(&track.path) && !is_abandoned {
            context.timers.retention
        } else {
            Duration::ZERO
        };
        let progress = match self.tombstones.remove(&track.path, track.epoch, covered_since) {
            Some(progress) => progress,
            None if now.duration_since(covered_since) + age_margin >= track.get_age(now) => {
                Progress::Due(JoinPoint::default())
            }
            None if self.rewind.applies_to(track, availability) => Progress::Seeking { retry_at: now },
            None if is_late && track.join.group > 0 && track.get_join_time(context.now) > covered_since => {
                Progress::Seeking { retry_at: now }
            }
            // Its join point is the group that was open at the request. It may wait for another epoch or session.
            None if is_late && has_publisher => Progress::Due(track.join),
            // Only its origin knows whether the open group has a record from after the request.
            None if is_late && is_abandoned => Progress::Seeking { retry_at: now },
            None if is_abandoned => return false,
            None => Progress::Candidate,
        };
        self.uncovered_paths.clear();
        self.subscriptions.insert(id, Subscription::new(now, progress, availability));
        true
    }

    fn remove_subscription(
        &mut self,
        context: &mut Context,
        inbound_tracks: &mut InboundTracks,
        id: TrackId,
        is_covered: bool,
    ) {
        let subscription = self.subscriptions.remove(&id).expect("the caller found the subscription");
        context.timer_table.stop(Timer::Track(id));
        self.gap_tracks.remove(&id);
        self.seek_margins.remove(&id);
        self.seek_retries.remove_track(id);
        self.missed_stalls.remove(&id);
        if !self.held_epochs.is_empty() {
            self.held_epochs.remove(&(inbound_tracks[id].path.clone(), id));
        }
        self.resolve_deferred_start(context, id);
        self.selector.update_track(inbound_tracks, id, None);
        let (track, start) = (&inbound_tracks[id], inbound_tracks[id].get_epoch_start());
        let progress = match subscription.progress {
            // An origin that has missed the end may announce the epoch as running.
            Progress::Candidate | Progress::Joinable { was_due: false } if is_covered && track.is_ended => {
                Progress::Skipped { is_final: true }
            }
            progress => progress,
        };
        let returns_as_new = matches!(progress, Progress::Candidate);
        if (is_covered && !returns_as_new) || progress.is_final() {
            let start = progress.has_started().then_some(start);
            self.tombstones.insert(
                context,
                (&track.path, track.epoch),
                self.coverage.get_start(&track.path),
                progress,
                start,
            );
        } else {
            self.tombstones.remove_delivered_until(&track.path, track.epoch);
            self.tombstones.remove_denial(&track.path, track.epoch);
        }
    }

    #[inline]
    fn start_new_tracks(&mut self, context: &mut Context, inbound_tracks: &mut InboundTracks) {
        for id in std::mem::take(&mut self.new_tracks) {
            if self.subscriptions.contains_key(&id) {
                self.reconcile_epochs(context, inbound_tracks, id);
            }
        }
        if !self.changed_epochs.is_empty() {
            self.reconcile_changed_paths(context, inbound_tracks);
        }
    }

    /// Delivers a track's new records. Returns whether it has finished.
    #[inline]
    fn advance_delivery(
        &mut self,
        context: &mut Context,
        inbound_tracks: &mut InboundTracks,
        id: TrackId,
    ) -> bool {
        let has_finished = self.deliver_records(context, inbound_tracks, id);
        if !self.deferred_starts.is_empty() {
            self.resolve_deferred_start(context, id);
        }
        has_finished
    }

    #[inline]
    fn deliver_records(
        &mut self,
        context: &mut Context,
        inbound_tracks: &mut InboundTracks,
        id: TrackId,
    ) -> bool {
        let Some(subscription) = self.subscriptions.get_mut(&id) else { return false };
        let Progress::Delivering(delivery) = &mut subscription.progress else { return false };
        let (old_cursor, had_cache_miss) = (delivery.get_cursor(), delivery.has_cache_miss());
        if delivery.advance(context, inbound_tracks, id, &mut self.queue) {
            self.end_delivery(inbound_tracks, id, EndReason::Finished);
            return true;
        }
        let (has_advanced, is_blocked) =
            (delivery.get_cursor() > old_cursor, delivery.get_cursor() < inbound_tracks[id].known_end);
        if has_advanced {
            (subscription.blocked_at, subscription.interrupted_at) = (None, None);
        }
        if delivery.has_pending_gap() {
            self.gap_tracks.insert(id);
        } else if !is_blocked && delivery.is_start_due() && delivery.limit.is_none() {
            delivery.report_idle_start(&inbound_tracks[id], &mut self.queue);
        }
        let may_be_interrupted = (is_blocked && subscription.blocked_at.is_none())
            || (has_advanced && subscription.state <= Availability::Detached);
        // A cache miss shortens the wait of a successor.
        let has_new_cache_miss = delivery.has_cache_miss() && !had_cache_miss;
        // A successor may be waiting for these records.
        if has_advanced && !is_blocked && subscription.preempted_at.is_some() {
            context.timer_table.set_if_earlier(Timer::Track(id), context.now);
        }
        if delivery.has_pending_gap()
            || (is_blocked && delivery.is_held())
            || may_be_interrupted
            || has_new_cache_miss
        {
            context.timer_table.set_if_earlier(Timer::Track(id), context.now + REVIEW_INTERVAL);
        }
        false
    }

    fn report_gap(&mut self, inbound_tracks: &InboundTracks, id: TrackId) {
        self.gap_tracks.remove(&id);
        if let Some(Subscription { progress: Progress::Delivering(delivery), .. }) =
            self.subscriptions.get_mut(&id)
        {
            delivery.report_gap(&inbound_tracks[id], &mut self.queue);
        }
    }

    /// Emits `TrackEnded` if the track is being delivered.
    fn end_delivery(&mut self, inbound_tracks: &InboundTracks, id: TrackId, reason: EndReason) {
        let (track, subscription) =
            (&inbound_tracks[id], self.subscriptions.get_mut(&id).expect("the caller found it"));
        let Progress::Delivering(delivery) = &mut subscription.progress else { return };
        if reason == EndReason::Finished {
            delivery.skip_to_end(track);
        }
        self.tombstones.advance_delivered_until(&track.path, track.epoch, delivery.delivered_until);
        // What is published from now on is not due.
        if reason == EndReason::Uncovered {
            self.tombstones.remove_delivered_until(&track.path, track.epoch);
        }
        delivery.report_gap(track, &mut self.queue);
        if reason == EndReason::Finished {
            delivery.report_idle_start(track, &mut self.queue);
        }
        if !delivery.is_start_due() {
            self.queue.events.push_back(Event::TrackEnded {
                track: track.path.clone(),
                epoch: track.epoch,
                reason,
            });
        }
        delivery.loss =
            (reason == EndReason::Lost).then_some(LossExtent::Unknown { retry_at: Timestamp::ZERO });
        subscription.progress = match reason {
            EndReason::Finished => Progress::Finished,
            EndReason::Lost => Progress::Lost(std::mem::take(delivery)),
            EndReason::Superseded | EndReason::Denied => Progress::Superseded(std::mem::take(delivery)),
            EndReason::Uncovered => Progress::Joinable { was_due: false },
        };
        (subscription.blocked_at, subscription.interrupted_at, subscription.preempted_at) =
            (None, None, None);
    }
}
