//! What a subscriber remembers of covered tracks that no longer have a route.

use super::epochs::Progress;
use crate::Epoch;
use crate::Path;
use crate::Seq;
use crate::Timestamp;
use crate::context::Context;
use crate::limits::MAX_TOMBSTONES;
use crate::store::EpochStart;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// Beyond this many tombstones, those that have outlived the first origin's are dropped.
const MAX_OLD_TOMBSTONES: usize = 16_384;
/// While there are this many that are too young to drop, further missed tracks are reported as a prefix gap.
const MAX_YOUNG_TOMBSTONES: usize = 8 * MAX_TOMBSTONES;

/// A publisher, and then its origin, each announce an ended track for one retention.
fn get_min_lifetime(context: &Context) -> Duration {
    context.timers.tombstone_duration.saturating_add(context.timers.retention.saturating_mul(3))
}

/// Keeps a track that returns from being delivered or reported twice (D7).
#[derive(Debug, Default)]
pub(super) struct Tombstones {
    by_track: BTreeMap<(Epoch, Path), Entry>,
    by_age: BTreeSet<(Timestamp, Epoch, Path)>,
    /// For each path: the latest of its started epochs that have a tombstone.
    latest_starts: BTreeMap<Path, (Epoch, EpochStart)>,
    /// For each path: the epoch whose delivery ended last, and the publication time up to which the path is delivered.
    delivered_until: BTreeMap<Path, (Epoch, Timestamp)>,
    /// For each epoch that is denied: the least `first_allowed` that can be from the lift of that denial.
    min_lift_seqs: BTreeMap<(Epoch, Path), Seq>,
    /// When the newest dropped tombstone was created.
    dropped_until: Option<Timestamp>,
}

#[derive(Debug)]
struct Entry {
    created_at: Timestamp,
    /// Identifies the coverage of the path to which `progress` belongs.
    covered_since: Option<Timestamp>,
    progress: Progress,
    /// Whether an origin's tombstone has shown that the track had ended.
    is_end_known: bool,
}

impl Tombstones {
    /// `start` is that of an epoch that has been started.
    pub fn insert(
        &mut self,
        context: &Context,
        (path, epoch): (&Path, Epoch),
        covered_since: Option<Timestamp>,
        progress: Progress,
        start: Option<EpochStart>,
    ) {
        let now = context.now;
        if let Some(Entry { created_at, .. }) = self.by_track.insert(
            (epoch, path.clone()),
            Entry { created_at: now, covered_since, progress, is_end_known: false },
        ) {
            self.by_age.remove(&(created_at, epoch, path.clone()));
        }
        self.by_age.insert((now, epoch, path.clone()));
        if let Some(start) =
            start.filter(|start| self.get_latest_start(path).is_none_or(|latest| latest.precedes(*start)))
        {
            self.latest_starts.insert(path.clone(), (epoch, start));
        }
        let min_lifetime = get_min_lifetime(context);
        while self.by_age.len() > MAX_OLD_TOMBSTONES
            && self.by_age.first().is_some_and(|(created_at, ..)| now >= *created_at + min_lifetime)
            && let Some((created_at, epoch, path)) = self.by_age.pop_first()
        {
            self.dropped_until = Some(created_at);
            if self.latest_starts.get(&path).is_some_and(|latest| latest.0 == epoch) {
                self.latest_starts.remove(&path);
            }
            self.remove_delivered_until(&path, epoch);
            self.remove_denial(&path, epoch);
            self.by_track.remove(&(epoch, path));
        }
    }

    pub fn get_delivered_until(&self, path: &Path) -> Option<Timestamp> {
        self.delivered_until.get(path).map(|entry| entry.1)
    }

    /// The entry lasts until the tombstone of `epoch` is dropped.
    pub fn advance_delivered_until(&mut self, path: &Path, epoch: Epoch, time: Timestamp) {
        let entry = self.delivered_until.entry(path.clone()).or_insert((epoch, time));
        *entry = (epoch, time.max(entry.1));
    }

    pub fn remove_delivered_until(&mut self, path: &Path, epoch: Epoch) {
        if self.delivered_until.get(path).is_some_and(|entry| entry.0 == epoch) {
            self.delivered_until.remove(path);
        }
    }

    /// The entry lasts at most until the tombstone of `epoch` is dropped.
    pub fn insert_denial(&mut self, path: &Path, epoch: Epoch, min_lift_seq: Seq) {
        self.min_lift_seqs.insert((epoch, path.clone()), min_lift_seq);
    }

    /// Returns the `min_lift_seq` of the removed entry.
    #[inline]
    pub fn remove_denial(&mut self, path: &Path, epoch: Epoch) -> Option<Seq> {
        if self.min_lift_seqs.is_empty() {
            return None;
        }
        self.min_lift_seqs.remove(&(epoch, path.clone()))
    }

    /// Returns whether the application has had an event for the track.
    pub fn is_reported(&self, path: &Path, epoch: Epoch) -> bool {
        self.by_track.get(&(epoch, path.clone())).is_some_and(|entry| !entry.progress.is_unreported())
    }

    /// Records that a track has ended and expired. Returns true once, if it was lost within the coverage from `covered_since`.
    pub fn observe_expiry(&mut self, path: &Path, epoch: Epoch, covered_since: Option<Timestamp>) -> bool {
        self.by_track.get_mut(&(epoch, path.clone())).is_some_and(|entry| {
            !std::mem::replace(&mut entry.is_end_known, true)
                && entry.covered_since == covered_since
                && matches!(entry.progress, Progress::Lost(_))
        })
    }

    /// Returns whether a track that ended at `end_time` may have had a tombstone that is now dropped.
    pub fn may_have_dropped(&self, end_time: Timestamp) -> bool {
        Some(end_time) <= self.dropped_until
    }

    /// Returns whether an insertion would exceed [`MAX_YOUNG_TOMBSTONES`].
    pub fn is_full(&self, context: &Context) -> bool {
        let oldest = self.by_age.first().filter(|_| self.by_track.len() >= MAX_YOUNG_TOMBSTONES);
        oldest.is_some_and(|(created_at, ..)| context.now < *created_at + get_min_lifetime(context))
    }

    pub fn get_latest_start(&self, path: &Path) -> Option<EpochStart> {
        self.latest_starts.get(path).map(|latest| latest.1)
    }

    /// Removes a track's tombstone. That of an unfinished track counts only if the path has been covered ever since.
    pub fn remove(&mut self, path: &Path, epoch: Epoch, covered_since: Timestamp) -> Option<Progress> {
        let entry = self.by_track.remove(&(epoch, path.clone()))?;
        self.by_age.remove(&(entry.created_at, epoch, path.clone()));
        if entry.covered_since != Some(covered_since) {
            self.remove_delivered_until(path, epoch);
            self.remove_denial(path, epoch);
        }
        (entry.covered_since == Some(covered_since) || entry.progress.is_final()).then_some(entry.progress)
    }
}
