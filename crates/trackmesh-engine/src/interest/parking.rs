//! The paths whose routes a cut must park (E3). A repeated cut visits only the tracks near the routes
//! that were activated since the previous one, so its cost does not depend on the size of the store.

use std::ops::Range;

use rangemap::RangeMap;

use crate::budget::SLICE_LENGTH;
use crate::context::Context;
use crate::path::{PathRanges, ScopeRange};
use crate::store::{TrackId, TrackIndex};
use crate::{Path, Scope, Timestamp};

#[derive(Debug, Default)]
pub struct ParkingQueue {
    /// Paths that have lost coverage, and whose routes are still to be parked.
    uncovered_paths: PathRanges,
    /// When each large range last lost coverage. These have no active route outside `uncovered_paths`.
    cut_times: RangeMap<(Scope, Path), Timestamp>,
    /// From this time, the next large cut removes the entries of `cut_times` that are older than `park_duration`.
    next_expiry_at: Timestamp,
}

impl ParkingQueue {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.uncovered_paths.is_empty()
    }

    pub fn contains(&self, scope: Scope, path: &Path) -> bool {
        self.uncovered_paths.contains(&(scope, path.clone()))
    }

    pub fn overlaps(&self, paths: &ScopeRange) -> bool {
        self.uncovered_paths.overlaps(paths)
    }

    /// Queues the part of `paths` that may have active routes in `scope`.
    pub fn push_paths(&mut self, context: &Context, index: &TrackIndex, scope: Scope, paths: Range<Path>) {
        let track_count = index.iter_range(scope, paths.clone()).take(SLICE_LENGTH).count();
        let paths = (scope, paths.start)..(scope, paths.end);
        if track_count > 0 {
            self.uncovered_paths.extend(self.cut_times.gaps(&paths));
        }
        if track_count == SLICE_LENGTH {
            self.expire_cut_times(context);
            self.cut_times.insert(paths, context.now);
        }
    }

    fn expire_cut_times(&mut self, context: &Context) {
        let (now, park_duration) = (context.now, context.timers.park_duration);
        if now >= self.next_expiry_at {
            let entries = std::mem::take(&mut self.cut_times).into_iter();
            self.cut_times = entries.filter(|(_, cut_at)| now < *cut_at + park_duration).collect();
            self.next_expiry_at = now + park_duration;
        }
    }

    /// Removes one slice of the queued paths. Returns its scope and its tracks.
    pub fn take_slice(&mut self, index: &TrackIndex) -> Option<(Scope, Vec<TrackId>)> {
        index.take_slice(&mut self.uncovered_paths)
    }

    /// Returns when `path` last lost coverage in `scope`, if that cut may not have visited its tracks.
    #[inline]
    pub fn find_cut_time(&self, scope: Scope, path: &Path) -> Option<Timestamp> {
        self.cut_times.get(&(scope, path.clone())).copied()
    }

    /// Returns false if [`Self::find_cut_time`] finds none for any path.
    #[inline]
    pub fn has_cut_times(&self) -> bool {
        !self.cut_times.is_empty()
    }

    /// Makes the next cut visit `path`, whose route in `scope` has become active. It includes the slice of
    /// tracks from `path`, so that `cut_times` has about one entry for each slice at most.
    #[inline]
    pub fn record_activation(&mut self, index: &TrackIndex, scope: Scope, path: &Path) {
        if !self.cut_times.is_empty()
            && let Some((paths, _)) = self.cut_times.get_key_value(&(scope, path.clone()))
        {
            let (_, end) = index.list_slice(scope, path.clone()..paths.end.1.clone());
            self.cut_times.remove((scope, path.clone())..(scope, end));
        }
    }
}
