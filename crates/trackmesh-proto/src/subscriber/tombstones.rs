//! What a subscriber remembers of covered tracks that no longer have a route.

use super::epochs::Progress;
use crate::Epoch;
use crate::Path;
use crate::Timestamp;
use crate::context::Context;
use crate::subscriber::epochs::EpochStart;
use std::collections::BTreeMap;

/// Beyond this many tombstones, those that have outlived the first origin's are dropped.
const MAX_OLD_TOMBSTONES: usize = 16_384;

/// Keeps a track that returns from being delivered or reported twice (D7).
#[derive(Debug, Default)]
pub(super) struct Tombstones {
    by_track: BTreeMap<(Epoch, Path), Entry>,
    by_age: BTreeMap<(Timestamp, Epoch), Path>,
    /// For each path: the latest of its started epochs that have a tombstone.
    latest_starts: BTreeMap<Path, (Epoch, EpochStart)>,
    /// When the newest dropped tombstone was created.
    dropped_until: Option<Timestamp>,
}

#[derive(Debug)]
struct Entry {
    created_at: Timestamp,
    /// Identifies the coverage of the path to which `progress` belongs.
    covered_since: Option<Timestamp>,
    progress: Progress,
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
        if let Some(Entry { created_at, .. }) =
            self.by_track.insert((epoch, path.clone()), Entry { created_at: now, covered_since, progress })
        {
            self.by_age.remove(&(created_at, epoch));
        }
        self.by_age.insert((now, epoch), path.clone());
        if let Some(start) =
            start.filter(|start| self.get_latest_start(path).is_none_or(|latest| latest.precedes(*start)))
        {
            self.latest_starts.insert(path.clone(), (epoch, start));
        }
        // A publisher, and then its origin, each announce an ended track for one retention.
        let min_lifetime =
            context.timers.tombstone_duration.saturating_add(context.timers.retention.saturating_mul(3));
        while self.by_age.len() > MAX_OLD_TOMBSTONES
            && let Some(oldest) =
                self.by_age.first_entry().filter(|entry| now >= entry.key().0 + min_lifetime)
        {
            let ((created_at, epoch), path) = oldest.remove_entry();
            self.dropped_until = Some(created_at);
            if self.latest_starts.get(&path).is_some_and(|latest| latest.0 == epoch) {
                self.latest_starts.remove(&path);
            }
            self.by_track.remove(&(epoch, path));
        }
    }

    /// Returns whether the application has had an event for the track.
    pub fn is_reported(&self, path: &Path, epoch: Epoch) -> bool {
        self.by_track.get(&(epoch, path.clone())).is_some_and(|entry| !entry.progress.is_unreported())
    }

    /// Returns whether a track that ended at `end_time` may have had a tombstone that is now dropped.
    pub fn may_have_dropped(&self, end_time: Timestamp) -> bool {
        Some(end_time) <= self.dropped_until
    }

    pub fn get_latest_start(&self, path: &Path) -> Option<EpochStart> {
        self.latest_starts.get(path).map(|latest| latest.1)
    }

    /// Removes a track's tombstone. That of an unfinished track counts only if the path has been covered ever since.
    pub fn remove(&mut self, path: &Path, epoch: Epoch, covered_since: Timestamp) -> Option<Progress> {
        let entry = self.by_track.remove(&(epoch, path.clone()))?;
        self.by_age.remove(&(entry.created_at, epoch));
        (entry.covered_since == Some(covered_since) || entry.progress.is_final()).then_some(entry.progress)
    }
}
