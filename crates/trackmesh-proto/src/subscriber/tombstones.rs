//! What a subscriber remembers of covered tracks that no longer have a route.

use std::collections::BTreeMap;
use std::time::Duration;

use super::epochs::Progress;
use crate::{Epoch, Path, Timestamp};

/// Beyond this many tombstones, those older than the minimum lifetime are dropped.
const MAX_OLD_TOMBSTONES: usize = 16_384;

/// Keeps a track that returns from being delivered twice, or without notice of the gap (D8).
#[derive(Debug, Default)]
pub(super) struct Tombstones {
    by_track: BTreeMap<(Epoch, Path), (Timestamp, Progress)>,
    by_age: BTreeMap<(Timestamp, Epoch), Path>,
    /// When the latest tombstone of a lost track was created.
    last_lost_at: Option<Timestamp>,
}

impl Tombstones {
    pub fn insert(
        &mut self,
        now: Timestamp,
        min_lifetime: Duration,
        path: &Path,
        epoch: Epoch,
        progress: Progress,
    ) {
        if matches!(progress, Progress::Lost(_)) {
            self.last_lost_at = Some(now);
        }
        self.by_track.insert((epoch, path.clone()), (now, progress));
        self.by_age.insert((now, epoch), path.clone());
        while self.by_age.len() > MAX_OLD_TOMBSTONES
            && let Some(oldest) =
                self.by_age.first_entry().filter(|entry| now >= entry.key().0 + min_lifetime)
        {
            let ((_, epoch), path) = oldest.remove_entry();
            self.by_track.remove(&(epoch, path));
        }
    }

    /// Returns whether a track was lost while its path has been covered.
    pub fn is_lost(&self, path: &Path, epoch: Epoch, covered_since: Timestamp) -> bool {
        Some(covered_since) <= self.last_lost_at
            && matches!(self.by_track.get(&(epoch, path.clone())), Some((time, Progress::Lost(_))) if covered_since <= *time)
    }

    /// Removes a track's tombstone. That of an unfinished track counts only if the path has been covered ever since.
    pub fn remove(&mut self, path: &Path, epoch: Epoch, covered_since: Timestamp) -> Option<Progress> {
        let (created_at, progress) = self.by_track.remove(&(epoch, path.clone()))?;
        self.by_age.remove(&(created_at, epoch));
        (covered_since <= created_at || matches!(progress, Progress::Finished)).then_some(progress)
    }
}
