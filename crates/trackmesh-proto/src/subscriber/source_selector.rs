//! The choice between the epochs of a path (D10). It reads the ends of sorted lists, so its cost does
//! not grow with the epochs that have not changed.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use smallvec::SmallVec;

use super::epochs::{Progress, Subscription, TAIL_TIMEOUT};
use super::feed::Feed;
use crate::collections::HashMap;
use crate::context::Context;
use crate::interest::Availability;
use crate::store::{PathId, TrackId};
use crate::{Alias, Timestamp};

/// A list of some epochs of one path, sorted by their start unless it names another key.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
enum List {
    Delivering,
    /// It has a live route, and has not ended.
    Running,
    /// It has a live route, and has ended with records to deliver.
    Ended,
    /// It starts at record 0, and has ended and lost its route.
    Withdrawn,
    /// It starts at record 0, and its publisher has left.
    Detached,
    /// Every live or held epoch. Those that have not ended come last.
    Available,
    FromStart,
    FromStartByAnnouncement,
    RunningByLastRecord,
    /// Sorted by when the last group but one was completed.
    ByGroupCompletion,
}

type ListKey = (List, i64);
type Keys = SmallVec<[ListKey; 6]>;

/// The lists of the paths that have several epochs.
#[derive(Debug, Default)]
pub(super) struct SourceSelector {
    lists: BTreeMap<(PathId, List, i64, Alias), TrackId>,
    keys: HashMap<TrackId, (PathId, Box<[ListKey]>)>,
}

impl SourceSelector {
    /// Must follow each change of a subscription or of its track. `None` removes the track.
    pub fn update_track(&mut self, feed: &Feed, id: TrackId, subscription: Option<&Subscription>) {
        let new = feed[id].path_id.zip(subscription);
        let new = new.map(|(path_id, subscription)| (path_id, list_keys(feed, id, subscription)));
        let [old_keys, new_keys] = [
            self.keys.get(&id).map(|(path_id, keys)| (*path_id, &keys[..])),
            new.as_ref().map(|(path_id, keys)| (*path_id, &keys[..])),
        ];
        if old_keys == new_keys {
            return;
        }
        let [old_keys, new_keys] = [old_keys, new_keys].map(|keys| {
            keys.into_iter().flat_map(|(path_id, keys)| {
                keys.iter().map(move |(list, key)| (path_id, *list, *key, feed[id].alias))
            })
        });
        for key in old_keys.clone().filter(|key| new_keys.clone().all(|other| other != *key)) {
            self.lists.remove(&key);
        }
        for key in new_keys.filter(|key| old_keys.clone().all(|other| other != *key)) {
            self.lists.insert(key, id);
        }
        match new {
            Some((path_id, keys)) => self.keys.insert(id, (path_id, keys[..].into())),
            None => self.keys.remove(&id),
        };
    }
}

fn to_key(time: Timestamp) -> i64 {
    time.as_micros() as i64
}

/// Returns the list from which the epoch may be selected, which is one of the first five.
fn classify_epoch(feed: &Feed, id: TrackId, subscription: &Subscription) -> Option<List> {
    match subscription.progress {
        Progress::Finished => None,
        Progress::Joinable | Progress::Superseded(_) if feed[id].is_ended => None,
        Progress::Delivering(_) => Some(List::Delivering),
        Progress::FromStart if subscription.withdrawn_at.is_some() => Some(List::Withdrawn),
        Progress::FromStart if feed.is_detached(id) => Some(List::Detached),
        _ if feed.get_availability(id) != Availability::Live => None,
        _ => Some(if feed[id].is_ended { List::Ended } else { List::Running }),
    }
}

fn list_keys(feed: &Feed, id: TrackId, subscription: &Subscription) -> Keys {
    let (start, list) = (feed[id].start_micros, classify_epoch(feed, id, subscription));
    let mut keys = Keys::from_iter(list.map(|list| (list, start)));
    if list == Some(List::Running) {
        keys.push((List::RunningByLastRecord, to_key(subscription.get_last_record_time())));
    }
    if list.is_some() && subscription.get_completion_time() > Timestamp::ZERO {
        keys.push((List::ByGroupCompletion, to_key(subscription.get_completion_time())));
    }
    if feed.is_available(id) {
        keys.push((List::Available, if feed[id].is_ended { start } else { i64::MAX }));
    }
    if subscription.is_from_start() {
        keys.push((List::FromStart, start));
        keys.push((List::FromStartByAnnouncement, to_key(subscription.announced_at)));
    }
    keys
}

/// The subscriptions of the path of `track`, at one instant.
pub(super) struct PathEpochs<'a> {
    pub context: &'a Context,
    pub feed: &'a Feed,
    pub subscriptions: &'a HashMap<TrackId, Subscription>,
    pub selector: &'a SourceSelector,
    pub track: TrackId,
    pub path_id: Option<PathId>,
}

impl PathEpochs<'_> {
    fn iter_range(&self, list: List, keys: RangeInclusive<i64>) -> impl DoubleEndedIterator<Item = TrackId> {
        let entries = self.path_id.map(|path_id| {
            let (start, end) = keys.into_inner();
            self.selector.lists.range((path_id, list, start, Alias(0))..(path_id, list, end, Alias(u64::MAX)))
        });
        entries.unwrap_or_default().map(|(_, id)| *id)
    }

    fn iter_list(&self, list: List) -> impl DoubleEndedIterator<Item = TrackId> {
        self.iter_range(list, i64::MIN..=i64::MAX)
    }

    /// Iterates, with repeats, over the epochs that start at record 0, began no later than track `id`
    /// and were announced within `times`. Each of two lists has them all, so the shorter ends the search.
    fn iter_older_epochs(
        &self,
        id: TrackId,
        times: RangeInclusive<Timestamp>,
    ) -> impl Iterator<Item = TrackId> {
        let start = self.feed[id].start_micros;
        let announced =
            self.iter_range(List::FromStartByAnnouncement, to_key(*times.start())..=to_key(*times.end()));
        let pairs = self.iter_range(List::FromStart, i64::MIN..=start).rev().zip(announced);
        pairs.flat_map(<[_; 2]>::from).filter(move |other| {
            self.feed[*other].start_micros <= start && times.contains(&self.subscriptions[other].announced_at)
        })
    }

    /// Returns the epoch that is being delivered.
    pub fn find_current(&self) -> Option<TrackId> {
        match self.path_id {
            Some(_) => self.iter_list(List::Delivering).next(),
            None => self.subscriptions.get(&self.track)?.is_delivering().then_some(self.track),
        }
    }

    /// Returns whether an epoch that is not being delivered is live and has not ended.
    pub fn is_other_epoch_running(&self) -> bool {
        self.iter_list(List::Running).next().is_some()
    }

    /// Returns an epoch that has waited for half a retention to start at record 0, behind `current`.
    pub fn find_skipped_epoch(&self, current: TrackId) -> Option<TrackId> {
        // A delayed `ANNOUNCE` makes `current` look younger until its end arrives, so
        // the time counts from the announcement and not from the start of the epoch.
        let (now, timeout) = (self.context.now, self.context.timers.retention / 2);
        self.path_id.filter(|_| !self.feed[current].is_ended)?;
        self.iter_older_epochs(current, Timestamp::ZERO..=now.saturating_sub(timeout))
            .find(|id| now >= self.subscriptions[id].announced_at + timeout)
    }

    /// Returns the epoch that should be delivered. `current` is the one that is.
    pub fn select_epoch(&self, current: Option<TrackId>) -> Option<TrackId> {
        let Self { context, feed, subscriptions, .. } = *self;
        // The tail of a detached epoch never displaces a running epoch, or follows a younger one.
        let min_detached_start = match self.iter_list(List::Available).next_back() {
            Some(id) if feed[id].is_ended => feed[id].start_micros + 1,
            Some(_) => i64::MAX,
            None => i64::MIN,
        };
        let is_deliverable = |id: &TrackId| {
            subscriptions.get(id).is_some_and(|subscription| match classify_epoch(feed, *id, subscription) {
                Some(List::Delivering) => subscription.interrupted_at.is_none(),
                // A withdrawn epoch preempts none, but gets its turn, so that its loss is reported.
                Some(List::Withdrawn) => current.is_none(),
                Some(List::Detached) => feed[*id].start_micros >= min_detached_start,
                list => list.is_some(),
            })
        };
        if self.path_id.is_none() {
            return Some(self.track).filter(is_deliverable);
        }

        // An epoch is compared with the most active other one, which is among these.
        let most_active = self.iter_list(List::ByGroupCompletion).rev().filter(is_deliverable).take(2);
        let most_active: SmallVec<[_; 3]> = most_active.chain(current.filter(is_deliverable)).collect();
        let is_silent = |id: &TrackId| {
            let last_record_at = subscriptions[id].get_last_record_time();
            !feed[*id].is_ended
                && context.now >= subscriptions[id].get_silence_deadline(context)
                && most_active
                    .iter()
                    .any(|other| other != id && subscriptions[other].get_completion_time() > last_record_at)
        };
        let is_candidate = |id: &TrackId| is_deliverable(id) && !is_silent(id);

        // These include the youngest candidate, and the oldest that has ended.
        let mut candidates = SmallVec::<[TrackId; 16]>::from_slice(&most_active);
        for list in [List::Ended, List::Withdrawn] {
            let mut ids = self.iter_list(list);
            candidates.extend(ids.next().into_iter().chain(ids.next_back()));
        }
        candidates.extend(self.iter_range(List::Detached, min_detached_start..=i64::MAX));
        let recent = self.iter_list(List::RunningByLastRecord).rev().take_while(|id| !is_silent(id));
        for (young, recent) in self.iter_list(List::Running).rev().zip(recent) {
            candidates.extend([young, recent]);
            if !is_silent(&young) {
                break;
            }
        }
        candidates.retain(|id| is_candidate(id));

        let get_order = |id: &TrackId| feed[*id].get_epoch_order();
        let youngest = candidates.iter().copied().max_by_key(get_order)?;
        if current.is_some_and(|id| candidates.contains(&id)) {
            return Some(youngest);
        }
        // Ended epochs that start at record 0 take no time to wait for, so they go first, oldest first.
        let ended = candidates.into_iter().filter(|id| feed[*id].is_ended);
        let next = ended.min_by_key(get_order).unwrap_or(youngest);
        // A relay interleaves the backlogs of several epochs, so the end of an older one may be about to arrive.
        let may_precede = |id: TrackId| {
            get_order(&id) < get_order(&next)
                && context.now < subscriptions[&id].announced_at + TAIL_TIMEOUT
                && is_candidate(&id)
        };
        let times = context.now.saturating_sub(TAIL_TIMEOUT)..=context.now;
        (current.is_some() || !self.iter_older_epochs(next, times).any(may_precede)).then_some(next)
    }
}
