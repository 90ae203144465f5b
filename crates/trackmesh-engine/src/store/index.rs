//! The tracks of a store in path order, for each origin. An edit visits only those whose coverage changes.

use crate::InterestClass;
use std::collections::BTreeSet;
use std::ops::Range;

use super::TrackId;
use crate::budget::SLICE_LENGTH;
use crate::collections::HashMap;
use crate::path::{PathRanges, ScopeRange};
use crate::{Path, Prefix, PrefixSet, Scope};

/// A position in the path order of one origin's tracks.
pub type TrackKey = (Path, TrackId);

/// Converts a range of paths to the range of their keys.
pub fn to_key_range(paths: Range<Path>) -> Range<TrackKey> {
    (paths.start, TrackId(0))..(paths.end, TrackId(0))
}

#[derive(Debug, Default)]
pub struct TrackIndex {
    /// The set of [`Scope::ANY`] has every track.
    keys: HashMap<Scope, BTreeSet<TrackKey>>,
}

impl TrackIndex {
    /// Iterates over the tracks whose path is exactly `path`.
    pub fn iter_epochs<'a>(&'a self, path: &'a Path) -> impl Iterator<Item = TrackId> + 'a {
        let keys = self.keys.get(&Scope::ANY).into_iter();
        let keys = keys.flat_map(|keys| keys.range((path.clone(), TrackId(0))..));
        keys.take_while(move |key| key.0 == *path).map(|key| key.1)
    }

    pub(super) fn find_any_epoch(&self, path: &Path) -> Option<TrackId> {
        self.iter_epochs(path).next()
    }

    pub fn iter_keys(&self, scope: Scope, range: Range<TrackKey>) -> impl Iterator<Item = &TrackKey> {
        let keys = self.keys.get(&scope.with_class(InterestClass::ALL_RECORDS));
        // A search for the end too would double the comparisons.
        let keys = keys.map(|keys| keys.range(range.start..)).unwrap_or_default();
        keys.take_while(move |key| **key < range.end)
    }

    /// Iterates, in path order, over the tracks of `origin` in `paths`.
    pub fn iter_range(&self, scope: Scope, paths: Range<Path>) -> impl Iterator<Item = TrackId> + use<'_> {
        self.iter_keys(scope, to_key_range(paths)).map(|key| key.1)
    }

    pub fn has_tracks(&self, scope: Scope, paths: &Range<Path>) -> bool {
        self.iter_range(scope, paths.clone()).next().is_some()
    }

    /// Lists about one slice of the tracks of `origin` in `paths`. Returns them with the path before
    /// which the list is complete.
    pub fn list_slice(&self, scope: Scope, paths: Range<Path>) -> (Vec<TrackId>, Path) {
        let (mut ids, mut last_path) = (Vec::new(), None);
        for (path, id) in self.iter_keys(scope, to_key_range(paths.clone())) {
            if ids.len() >= SLICE_LENGTH && last_path != Some(path) {
                return (ids, path.clone());
            }
            ids.push(*id);
            last_path = Some(path);
        }
        (ids, paths.end)
    }

    /// Removes the first slice from `pending`. Returns its origin and its tracks.
    pub fn take_slice(&self, pending: &mut PathRanges) -> Option<(Scope, Vec<TrackId>)> {
        let Range { start: (scope, start), end: (_, end) } = pending.first()?.clone();
        let (ids, slice_end) = self.list_slice(scope, start.clone()..end);
        pending.remove((scope, start)..(scope, slice_end));
        Some((scope, ids))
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
        let ranges = excluded.list_unvisited_ranges(Scope::ANY, prefixes, visited);
        let iter_tracks =
            |range: &ScopeRange| self.iter_range(Scope::ANY, range.start.1.clone()..range.end.1.clone());
        let ids = Vec::from_iter(ranges.iter().flat_map(iter_tracks));
        if ids.len() > SLICE_LENGTH {
            visited.extend(ranges);
        }
        ids
    }

    pub(super) fn insert_key(&mut self, scope: Scope, key: TrackKey) {
        self.keys.entry(scope).or_default().insert(key);
    }

    pub(super) fn remove_key(&mut self, scope: Scope, key: &TrackKey) {
        if self.keys.get_mut(&scope).is_some_and(|keys| keys.remove(key) && keys.is_empty()) {
            self.keys.remove(&scope);
        }
    }
}
