//! A subscriber's tracks, and its reactions to edits, routes and records (D7, D8).

mod review;

use std::collections::BTreeSet;
use std::time::Duration;

use super::coverage::Coverage;
use super::delivery::EventQueue;
use super::epochs::{Progress, Subscription};
use super::event::{EndReason, Event};
use super::feed::Feed;
use super::interest::Request;
use super::role::Consumer;
use super::source_selector::SourceSelector;
use super::tombstones::Tombstones;
use crate::budget::Work;
use crate::collections::HashMap;
use crate::context::Context;
use crate::interest::Availability;
use crate::path::PathRanges;
use crate::store::TrackId;
use crate::timer::Timer;
use crate::wire::PlaneKind;
use crate::{Prefix, PrefixSet};

/// How often an epoch is examined while it is preempted or receives records before its turn, and
/// how long a gap may grow unreported.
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
    selector: SourceSelector,
    pub queue: EventQueue,
}

impl Consumer for Subscriber {
    const PLANE: PlaneKind = PlaneKind::Data;

    fn handle_applied(
        &mut self,
        context: &mut Context,
        feed: &mut Feed,
        request: &Request,
        interest: &PrefixSet,
    ) {
        self.start_new_tracks(context, feed);
        let gap_tracks = self.gap_tracks.iter().copied().filter(|id| !interest.covers(&feed[*id].path));
        for id in Vec::from_iter(gap_tracks) {
            self.report_gap(feed, id);
        }
        self.queue
            .events
            .push_back(Event::EditApplied { edit_id: request.edit_id, prefixes: interest.clone() });
        self.coverage.apply_edit(&request.edit, request.requested_at, interest);
    }

    fn handle_removed(
        &mut self,
        context: &mut Context,
        feed: &mut Feed,
        prefixes: &[Prefix],
        interest: &PrefixSet,
    ) {
        let mut uncovered =
            feed.get_store().get_index().list_difference(prefixes, interest, &mut self.uncovered_paths);
        uncovered.retain(|id| self.subscriptions.contains_key(id));
        for id in uncovered {
            self.end_delivery(feed, id, EndReason::Uncovered);
            self.remove_subscription(context, feed, id, false);
        }
    }

    fn handle_synced(&mut self, context: &mut Context, feed: &mut Feed, prefix: Prefix) {
        self.start_new_tracks(context, feed);
        self.queue.events.push_back(Event::Synced { prefix });
    }

    fn handle_track_changed(
        &mut self,
        context: &mut Context,
        feed: &mut Feed,
        id: TrackId,
        _interest: &PrefixSet,
    ) {
        if feed[id].path_id.is_some() {
            if self.subscriptions.contains_key(&id) || self.insert_subscription(context, feed, id) {
                self.schedule_selection(context, feed, id);
            }
        } else if self.subscriptions.contains_key(&id) {
            self.reconcile_epochs(context, feed, id);
        } else if self.insert_subscription(context, feed, id) {
            self.new_tracks.push(id);
            context.schedule_work(Timer::NewTracks);
        }
    }

    #[inline]
    fn handle_track_readable(&mut self, context: &mut Context, feed: &mut Feed, id: TrackId) {
        self.start_new_tracks(context, feed);
        if self.advance_delivery(context, feed, id) {
            self.reconcile_epochs(context, feed, id);
        }
    }

    fn refers_to(&self, id: TrackId) -> bool {
        self.subscriptions.contains_key(&id) || self.changed_epochs.contains(&id)
    }

    fn handle_timer(&mut self, context: &mut Context, feed: &mut Feed, timer: Timer) {
        let Timer::Track(id) = timer else { return self.start_new_tracks(context, feed) };
        if feed[id].path_id.is_some() {
            context.budget.spend(Work::Change, 1);
            self.report_gap(feed, id);
            self.schedule_selection(context, feed, id);
        } else {
            self.start_new_tracks(context, feed);
            self.report_gap(feed, id);
            self.reconcile_epochs(context, feed, id);
        }
    }
}

impl Subscriber {
    fn get_subscription(&mut self, id: TrackId) -> &mut Subscription {
        self.subscriptions.get_mut(&id).expect("the caller found the subscription")
    }

    /// Returns false if the track is not announced, is not covered, or has stopped with nothing to deliver.
    fn insert_subscription(&mut self, context: &mut Context, feed: &mut Feed, id: TrackId) -> bool {
        let availability = feed.get_availability(id);
        let is_detached = availability == Availability::Detached;
        let is_announced = is_detached || availability == Availability::Live;
        let track = &feed[id];
        let Some(covered_since) = self.coverage.get_start(&track.path).filter(|_| is_announced) else {
            return false;
        };
        let is_from_start = context.now.duration_since(covered_since) >= track.get_age(context.now);
        if (track.is_ended || is_detached)
            && !is_from_start
            && !self.tombstones.is_lost(&track.path, track.epoch, covered_since)
        {
            return false;
        }
        self.uncovered_paths.clear();
        let progress = self.tombstones.remove(&track.path, track.epoch, covered_since);
        let progress =
            progress.unwrap_or(if is_from_start { Progress::FromStart } else { Progress::Joinable });
        self.subscriptions.insert(id, Subscription::new(context.now, track, progress));
        true
    }

    fn remove_subscription(&mut self, context: &mut Context, feed: &mut Feed, id: TrackId, is_covered: bool) {
        let subscription = self.subscriptions.remove(&id).expect("the caller found the subscription");
        context.timer_table.stop(Timer::Track(id));
        self.gap_tracks.remove(&id);
        self.selector.update_track(feed, id, None);
        let track = &feed[id];
        if is_covered || matches!(subscription.progress, Progress::Finished) {
            // A publisher, and then its origin, each announce an ended track for one retention.
            let min_lifetime = 3 * context.timers.retention;
            self.tombstones.insert(
                context.now,
                min_lifetime,
                &track.path,
                track.epoch,
                subscription.progress,
            );
        }
    }

    #[inline]
    fn start_new_tracks(&mut self, context: &mut Context, feed: &mut Feed) {
        for id in std::mem::take(&mut self.new_tracks) {
            if self.subscriptions.contains_key(&id) {
                self.reconcile_epochs(context, feed, id);
            }
        }
        if !self.changed_epochs.is_empty() {
            self.reconcile_changed_paths(context, feed);
        }
    }

    /// Delivers a track's new records. Returns whether its path needs a review.
    #[inline]
    fn advance_delivery(&mut self, context: &mut Context, feed: &mut Feed, id: TrackId) -> bool {
        let Some(subscription) = self.subscriptions.get_mut(&id) else { return false };
        if feed[id].path_id.is_some()
            && subscription.sample_activity(context.now, &feed[id])
            && !subscription.is_delivering()
        {
            // Records of the delivered epoch only confirm the choice, so they need no timer.
            context.timer_table.set_if_earlier(Timer::Track(id), context.now + REVIEW_INTERVAL);
        }
        match &mut subscription.progress {
            Progress::Delivering(delivery) => {
                let old_cursor = delivery.get_cursor();
                let is_finished = delivery.advance(context, feed, id, &mut self.queue);
                let is_detached = feed.is_detached(id);
                // The last records of a detached track are followed by a new interruption.
                if is_detached && delivery.get_cursor() > old_cursor {
                    subscription.interrupted_at = None;
                }
                if is_finished {
                    self.end_delivery(feed, id, EndReason::Finished);
                } else if delivery.has_pending_gap() || (is_detached && subscription.interrupted_at.is_none())
                {
                    self.gap_tracks.insert(id);
                    context.timer_table.set_if_earlier(Timer::Track(id), context.now + REVIEW_INTERVAL);
                }
                is_finished
            }
            progress => matches!(progress, Progress::Lost(_)),
        }
    }

    fn report_gap(&mut self, feed: &Feed, id: TrackId) {
        self.gap_tracks.remove(&id);
        if let Some(Subscription { progress: Progress::Delivering(delivery), .. }) =
            self.subscriptions.get_mut(&id)
        {
            delivery.report_gap(&feed[id], &mut self.queue);
        }
    }

    /// Emits `TrackEnded` if the track is being delivered.
    fn end_delivery(&mut self, feed: &Feed, id: TrackId, reason: EndReason) {
        let (track, subscription) =
            (&feed[id], self.subscriptions.get_mut(&id).expect("the caller found it"));
        let Progress::Delivering(delivery) = &mut subscription.progress else { return };
        if reason == EndReason::Finished {
            delivery.skip_to_end(track);
        }
        delivery.report_gap(track, &mut self.queue);
        subscription.progress = match reason {
            EndReason::Finished => Progress::Finished,
            EndReason::Lost => Progress::Lost(std::mem::take(delivery)),
            EndReason::Superseded => Progress::Superseded(std::mem::take(delivery)),
            EndReason::Uncovered => Progress::Joinable,
        };
        (subscription.interrupted_at, subscription.preempted_at) = (None, None);
        self.queue.events.push_back(Event::TrackEnded {
            track: track.path.clone(),
            epoch: track.epoch,
            reason,
        });
    }
}
