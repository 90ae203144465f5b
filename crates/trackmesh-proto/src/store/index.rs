//! The tracks of a store in path order, for each origin. An edit visits only those whose coverage changes.

use std::collections::BTreeSet;
use std::ops::Range;

use super::TrackId;
use crate::budget::SLICE_LENGTH;
use crate::collections::HashMap;
use crate::path::{OriginRange, PathRanges};
use crate::{OriginFilter, Path, Prefix, PrefixSet};

/// A position in the path order of one origin's tracks.
pub(crate) type TrackKey = (Path, TrackId);

/// Converts a range of paths to the range of their keys.
pub(crate) fn to_key_range(paths: Range<Path>) -> Range<TrackKey> {
    (paths.start, TrackId(0))..(paths.end, TrackId(0))
}

#[derive(Debug, Default)]
pub(crate) struct TrackIndex {
    /// The set of [`OriginFilter::ANY`] has every track.
    keys: HashMap<OriginFilter, BTreeSet<TrackKey>>,
}

impl TrackIndex {
    /// Iterates over the tracks whose path is exactly `path`.
    pub fn iter_epochs<'a>(&'a self, path: &'a Path) -> impl Iterator<Item = TrackId> + 'a {
        let keys = self.keys.get(&OriginFilter::ANY).into_iter();
        let keys = keys.flat_map(|keys| keys.range((path.clone(), TrackId(0))..));
        keys.take_while(move |key| key.0 == *path).map(|key| key.1)
    }

    pub(super) fn find_any_epoch(&self, path: &Path) -> Option<TrackId> {
        self.iter_epochs(path).next()
    }

    pub fn iter_keys(&self, origin: OriginFilter, range: Range<TrackKey>) -> impl Iterator<Item = &TrackKey> {
        self.keys.get(&origin).map(|keys| keys.range(range)).into_iter().flatten()
    }

    /// Iterates, in path order, over the tracks of `origin` in `paths`.
    pub fn iter_range(
        &self,
        origin: OriginFilter,
        paths: Range<Path>,
    ) -> impl Iterator<Item = TrackId> + use<'_> {
        self.iter_keys(origin, to_key_range(paths)).map(|key| key.1)
    }

    pub fn has_tracks(&self, origin: OriginFilter, paths: &Range<Path>) -> bool {
        self.iter_range(origin, paths.clone()).next().is_some()
    }

    /// Lists about one slice of the tracks of `origin` in `paths`. Returns them with the path before
    /// which the list is complete.
    pub fn list_slice(&self, origin: OriginFilter, paths: Range<Path>) -> (Vec<TrackId>, Path) {
        let (mut ids, mut last_path) = (Vec::new(), None);
        for (path, id) in self.iter_keys(origin, to_key_range(paths.clone())) {
            if ids.len() >= SLICE_LENGTH && last_path != Some(path) {
                return (ids, path.clone());
            }
            ids.push(*id);
            last_path = Some(path);
        }
        (ids, paths.end)
    }

    /// Removes the first slice from `pending`. Returns its origin and its tracks.
    pub fn take_slice(&self, pending: &mut PathRanges) -> Option<(OriginFilter, Vec<TrackId>)> {
        let Range { start: (origin, start), end: (_, end) } = pending.first()?.clone();
        let (ids, slice_end) = self.list_slice(origin, start.clone()..end);
        pending.remove((origin, start)..(origin, slice_end));
        Some((origin, ids))
    }

    /// Lists the tracks that `prefixes` cover and `excluded` does not. It visits no other track, so an
    /// edit that keeps its coverage costs nothing per route.
    ///
    /// It skips the paths in `visited`, and adds large ranges to it, so that a burst of wide edits
    /// costs as much as one.
    pub fn list_difference(
        &self,
        prefixes: &[Prefix],
        excluded: &PrefixSet,
        visited: &mut PathRanges,
    ) -> Vec<TrackId> {
        let ranges = excluded.list_unvisited_ranges(OriginFilter::ANY, prefixes, visited);
        let iter_tracks = |range: &OriginRange| {
            self.iter_range(OriginFilter::ANY, range.start.1.clone()..range.end.1.clone())
        };
        let ids = Vec::from_iter(ranges.iter().flat_map(iter_tracks));
        if ids.len() > SLICE_LENGTH {
            visited.extend(ranges);
        }
        ids
    }

    pub(super) fn insert_key(&mut self, origin: OriginFilter, key: TrackKey) {
        self.keys.entry(origin).or_default().insert(key);
    }

    pub(super) fn remove_key(&mut self, origin: OriginFilter, key: &TrackKey) {
        if self.keys.get_mut(&origin).is_some_and(|keys| keys.remove(key) && keys.is_empty()) {
            self.keys.remove(&origin);
        }
    }
}
