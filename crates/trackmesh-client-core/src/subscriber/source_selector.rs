//! The choice between the epochs of a path (S3). It reads the ends of sorted lists, so its cost does
//! not grow with the epochs that have not changed.

use super::epochs::{Progress, Subscription};
use super::inbound_tracks::InboundTracks;
use crate::Seq;
use crate::Source;
use crate::collections::HashMap;
use crate::interest::Availability;
use crate::store::EpochStart;
use crate::store::PathId;
use crate::store::Rank;
use crate::store::{Track, TrackId};
use smallvec::SmallVec;
use std::collections::BTreeSet;

/// Bounds the search for an ended epoch that continues a path.
const MAX_ENDED_BACKUPS: usize = 8;

/// A list of some epochs of one path.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
enum List {
    Delivering,
    Candidates,
    /// By rank: it is live and has not ended.
    Live,
    /// By rank: it is stalled.
    Stalled,
    /// By start time: it waits with records that can be obtained.
    Queued,
    /// The same by age, which skew does not affect.
    QueuedByAge,
    /// The same by rank, which is the exact order within a source.
    QueuedByRank,
    /// By age: it is due and has ended, and its missing records have no route.
    Unreachable,
    /// By start time: it has been started.
    Started,
    /// The same by age.
    StartedByAge,
    /// By rank: it ended while another epoch was selected, and still has a route.
    EndedBackups,
    /// By rank: it was superseded, and has ended with undelivered frames.
    SupersededTails,
}

type Keys = SmallVec<[(List, Rank); 4]>;

/// The lists of the paths that have several epochs.
#[derive(Debug, Default)]
pub(super) struct SourceSelector {
    lists: BTreeSet<(PathId, List, Rank, TrackId)>,
    keys: HashMap<TrackId, (PathId, Keys)>,
}

impl SourceSelector {
    /// Must follow each change of a subscription or of its track. `None` removes the track.
    pub fn update_track(
        &mut self,
        inbound_tracks: &InboundTracks,
        id: TrackId,
        subscription: Option<&Subscription>,
    ) {
        let new = inbound_tracks[id]
            .path_id
            .zip(subscription)
            .map(|(path_id, subscription)| (path_id, list_keys(inbound_tracks, id, subscription)));
        if self.keys.get(&id) == new.as_ref() {
            return;
        }
        if let Some((path_id, keys)) = self.keys.remove(&id) {
            keys.into_iter().for_each(|(list, key)| _ = self.lists.remove(&(path_id, list, key, id)));
        }
        if let Some((path_id, keys)) = new {
            self.lists.extend(keys.iter().map(|(list, key)| (path_id, *list, *key, id)));
            self.keys.insert(id, (path_id, keys));
        }
    }
}

fn get_age_key(track: &Track) -> Rank {
    (Source::default(), track.start_micros.abs_diff(i64::MIN))
}

fn list_keys(inbound_tracks: &InboundTracks, id: TrackId, subscription: &Subscription) -> Keys {
    let (track, progress, availability) =
        (&inbound_tracks[id], &subscription.progress, inbound_tracks.get_availability(id));
    let (by_rank, by_start) = (track.get_rank(), (Source::default(), track.get_start_time()));
    let by_age = get_age_key(track);
    let may_join = !track.is_ended && !subscription.is_delivering() && !progress.is_final();
    let has_records = match availability {
        Availability::Gone | Availability::Pending => track.is_cached_whole(),
        Availability::Held => false,
        _ if matches!(progress, Progress::Lost(_)) => subscription.has_undelivered_records(track),
        Availability::Live => true,
        Availability::Detached | Availability::Stalled => track.known_end > Seq::ZERO,
    };
    let is_queued = progress.is_waiting() && has_records;
    let is_ended_backup = subscription.is_ended_backup(track) && availability.to_announced_state().is_some();
    let is_unreachable = matches!(progress, Progress::Due(_))
        && track.is_ended
        && !has_records
        && availability.to_announced_state().is_none();
    let lists = [
        (is_unreachable, List::Unreachable, by_age),
        (is_ended_backup, List::EndedBackups, by_rank),
        (subscription.find_superseded_tail(track).is_some(), List::SupersededTails, by_rank),
        (subscription.is_delivering(), List::Delivering, by_rank),
        (matches!(progress, Progress::Candidate) && !track.is_ended, List::Candidates, by_rank),
        (may_join && availability == Availability::Live, List::Live, by_rank),
        (may_join && availability == Availability::Stalled, List::Stalled, by_rank),
        (is_queued, List::Queued, by_start),
        (is_queued, List::QueuedByAge, by_age),
        (is_queued, List::QueuedByRank, by_rank),
        (progress.has_started(), List::Started, by_start),
        (progress.has_started(), List::StartedByAge, by_age),
    ];
    lists.into_iter().filter(|entry| entry.0).map(|(_, list, key)| (list, key)).collect()
}

/// The subscriptions of the path of `track`, at one instant.
pub(super) struct PathEpochs<'a> {
    inbound_tracks: &'a InboundTracks,
    subscriptions: &'a HashMap<TrackId, Subscription>,
    selector: &'a SourceSelector,
    track: TrackId,
    /// The lists of `track`, if it is the only epoch.
    keys: Keys,
}

impl<'a> PathEpochs<'a> {
    pub fn new(
        inbound_tracks: &'a InboundTracks,
        subscriptions: &'a HashMap<TrackId, Subscription>,
        selector: &'a SourceSelector,
        track: TrackId,
    ) -> Self {
        let subscription = subscriptions.get(&track).filter(|_| inbound_tracks[track].path_id.is_none());
        let keys = subscription
            .map(|subscription| list_keys(inbound_tracks, track, subscription))
            .unwrap_or_default();
        Self { inbound_tracks, subscriptions, selector, track, keys }
    }

    fn iter_list(&self, list: List) -> impl DoubleEndedIterator<Item = TrackId> {
        self.iter_list_from(list, Rank::default())
    }

    fn iter_list_from(&self, list: List, min_key: Rank) -> impl DoubleEndedIterator<Item = TrackId> {
        let entries = self.inbound_tracks[self.track].path_id.map(|path_id| {
            self.selector.lists.range(
                (path_id, list, min_key, TrackId::default())
                    ..=(path_id, list, (Source::MAX, u64::MAX), TrackId::MAX),
            )
        });
        entries
            .unwrap_or_default()
            .map(|entry| entry.3)
            .chain(self.keys.iter().any(|key| key.0 == list).then_some(self.track))
    }

    /// Returns the epoch that is being delivered.
    pub fn find_current(&self) -> Option<TrackId> {
        self.iter_list(List::Delivering).next()
    }

    /// Iterates over the greatest epochs that ended while another was selected.
    pub fn iter_ended_backups(&self) -> impl Iterator<Item = TrackId> {
        self.iter_list(List::EndedBackups).rev().take(MAX_ENDED_BACKUPS)
    }

    /// Iterates over the greatest epochs that were superseded, and have ended with undelivered frames.
    pub fn iter_superseded_tails(&self) -> impl Iterator<Item = TrackId> {
        self.iter_list(List::SupersededTails).rev().take(MAX_ENDED_BACKUPS)
    }

    pub fn list_candidates(&self) -> Vec<TrackId> {
        self.iter_list(List::Candidates).collect()
    }

    /// Iterates over the latest started epoch by the publishers' clocks, and the one by age.
    pub fn iter_latest_starts(&self) -> impl Iterator<Item = EpochStart> {
        let ids = [List::Started, List::StartedByAge].map(|list| self.iter_list(list).next_back());
        ids.into_iter().flatten().map(|id| self.inbound_tracks[id].get_epoch_start())
    }

    /// Returns the latest epoch that began before epoch `id`, and waits for a route to its remaining records.
    pub fn find_unreachable_predecessor(&self, id: TrackId) -> Option<TrackId> {
        let build_key =
            |key| Some((self.inbound_tracks[id].path_id?, List::Unreachable, key, TrackId::default()));
        let keys = build_key(Rank::default())?..build_key(get_age_key(&self.inbound_tracks[id]))?;
        self.selector.lists.range(keys).next_back().map(|entry| entry.3)
    }

    /// Returns the earliest epoch that waits with records.
    pub fn find_first_queued(&self) -> Option<TrackId> {
        let source = self.inbound_tracks[self.iter_list(List::QueuedByAge).next()?].metadata.source;
        let first_by_age = self.iter_list_from(List::QueuedByRank, (source, 0)).next();
        self.find_earlier([self.iter_list(List::Queued).next(), first_by_age])
    }

    fn find_earlier(&self, ids: [Option<TrackId>; 2]) -> Option<TrackId> {
        ids.into_iter().flatten().min_by(|left, right| {
            self.inbound_tracks[*left]
                .get_epoch_start()
                .compare_clocks(self.inbound_tracks[*right].get_epoch_start())
        })
    }

    /// Returns the live epoch of the greatest rank, apart from the one that is being delivered.
    pub fn find_greatest_live(&self) -> Option<TrackId> {
        self.iter_list(List::Live).next_back()
    }

    pub fn find_greatest_stalled(&self) -> Option<TrackId> {
        self.iter_list(List::Stalled).next_back()
    }

    /// Returns an epoch that is preferable to `current`.
    pub fn find_successor(&self, current: TrackId) -> Option<TrackId> {
        let (track, subscription) = (&self.inbound_tracks[current], &self.subscriptions[&current]);
        // The routes of one source change their state one at a time.
        let is_replaced = |id: &TrackId| {
            !track.is_ended
                && subscription.state != Availability::Gone
                && self.inbound_tracks[*id].metadata.source == track.metadata.source
                && self.inbound_tracks[*id].get_rank() < track.get_rank()
        };
        if subscription.is_running(track) {
            return self.find_greatest_live().filter(|id| {
                self.inbound_tracks[*id].get_rank() > track.get_rank()
                    || (subscription.state == Availability::Held && !is_replaced(id))
            });
        }
        let has_stopped = subscription.has_stopped(track);
        let queued = {
            self.find_first_queued()
                .filter(|id| has_stopped || self.subscriptions[id].has_stopped(&self.inbound_tracks[*id]))
        };
        // A source that was passed over for its stall has nothing to offer until its next record.
        let is_still_silent = |id: &TrackId| {
            matches!(self.subscriptions[id].progress, Progress::Superseded(_) | Progress::Joinable { .. })
                && self.inbound_tracks[*id].metadata.source != track.metadata.source
                && self.inbound_tracks[*id].log.get_last_write() < Some(subscription.get_last_progress())
        };
        let stalled = self.find_greatest_stalled().filter(|id| {
            has_stopped || (self.inbound_tracks[*id].get_rank() > track.get_rank() && !is_still_silent(id))
        });
        [self.find_greatest_live(), queued, stalled].into_iter().flatten().find(|id| !is_replaced(id))
    }

    /// Returns the epoch to start if none is being delivered. Earlier ones go before the live one.
    pub fn select_next(&self) -> Option<TrackId> {
        let next = self
            .find_earlier([self.find_greatest_live(), self.find_first_queued()])
            .or_else(|| self.find_greatest_stalled())?;
        // A greater epoch that has ended during its wait would be skipped behind a running one.
        let has_precedence = |id: &TrackId| {
            self.subscriptions[id].has_awaited_route
                && self.inbound_tracks[*id].is_ended
                && self.inbound_tracks[*id].get_rank() > self.inbound_tracks[next].get_rank()
                && self.subscriptions[&next].is_running(&self.inbound_tracks[next])
        };
        let Some(greatest) = self.iter_list(List::QueuedByRank).next_back().filter(has_precedence) else {
            return Some(next);
        };
        // The earlier epochs of its source go first.
        let min_rank =
            self.inbound_tracks[next].get_rank().max((self.inbound_tracks[greatest].metadata.source, 0));
        self.iter_list_from(List::QueuedByRank, min_rank).find(|id| *id != next)
    }
}
