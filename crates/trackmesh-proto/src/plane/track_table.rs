//! The tracks of a plane, indexed by origin and path.

use std::collections::BTreeSet;
use std::ops::{Index, IndexMut, Range};

use rustc_hash::FxHashMap;
use slab::Slab;
use smallvec::{SmallVec, smallvec};

use super::{Track, TrackId};
use crate::{Epoch, OriginId, Path, Prefix, PrefixSet};

/// A position in the path order of one origin's tracks.
pub(super) type TrackKey = (Path, TrackId);

#[derive(Debug, Default)]
pub(crate) struct TrackTable {
    tracks: Slab<Track>,
    /// The index of [`OriginId::ANY`] has every track.
    indexes: FxHashMap<OriginId, BTreeSet<TrackKey>>,
    next_alias: u64,
}

/// Converts a range of paths to the range of their keys.
pub(super) fn to_key_range(paths: Range<Path>) -> Range<TrackKey> {
    (paths.start, TrackId(0))..(paths.end, TrackId(0))
}

impl TrackTable {
    pub fn len(&self) -> usize {
        self.tracks.len()
    }

    /// Returns the number of tracks that `origin` has offered.
    pub(super) fn count_tracks(&self, origin: OriginId) -> usize {
        self.indexes.get(&origin).map_or(0, BTreeSet::len)
    }

    /// Returns a bound above every track id.
    pub(super) fn capacity(&self) -> usize {
        self.tracks.capacity()
    }

    #[inline]
    pub fn get(&self, id: TrackId) -> Option<&Track> {
        self.tracks.get(id.0 as usize)
    }

    /// Iterates over the tracks whose path is exactly `path`.
    pub(super) fn iter_epochs<'a>(&'a self, path: &'a Path) -> impl Iterator<Item = TrackId> + 'a {
        let index = self.indexes.get(&OriginId::ANY);
        let keys = index.into_iter().flat_map(|index| index.range((path.clone(), TrackId(0))..));
        keys.take_while(move |key| key.0 == *path).map(|key| key.1)
    }

    /// Lists the tracks that have the path of track `id`, which is one of them.
    pub fn list_epochs_of(&self, id: TrackId) -> SmallVec<[TrackId; 2]> {
        if self[id].shares_path { self.iter_epochs(&self[id].path).collect() } else { smallvec![id] }
    }

    pub fn find(&self, path: &Path, epoch: Epoch) -> Option<TrackId> {
        self.iter_epochs(path).find(|id| self[*id].epoch == epoch)
    }

    pub(super) fn iter_keys(
        &self,
        origin: OriginId,
        range: Range<TrackKey>,
    ) -> impl Iterator<Item = &TrackKey> {
        self.indexes.get(&origin).map(|index| index.range(range)).into_iter().flatten()
    }

    /// Iterates, in path order, over the tracks of `origin` within `prefix`.
    pub fn iter_within(&self, origin: OriginId, prefix: &Prefix) -> impl Iterator<Item = TrackId> + use<'_> {
        self.iter_keys(origin, to_key_range(prefix.clone()..prefix.to_upper_bound())).map(|key| key.1)
    }

    /// Lists the tracks of `origin` that `prefixes` cover and `excluded` does not. It visits no
    /// other track, so an edit that keeps its coverage costs nothing per route.
    pub fn list_difference(
        &self,
        origin: OriginId,
        prefixes: &[Prefix],
        excluded: &PrefixSet,
    ) -> Vec<TrackId> {
        let ranges = prefixes.iter().flat_map(|prefix| excluded.list_uncovered_ranges(prefix));
        self.list_within_ranges(origin, ranges)
    }

    pub(super) fn list_within_ranges(
        &self,
        origin: OriginId,
        ranges: impl IntoIterator<Item = Range<Path>>,
    ) -> Vec<TrackId> {
        ranges
            .into_iter()
            .flat_map(|range| self.iter_keys(origin, to_key_range(range)))
            .map(|key| key.1)
            .collect()
    }

    /// Returns the track, which is created if it is new, and records that `origin` offers it.
    pub(super) fn insert(&mut self, origin: OriginId, path: Path, epoch: Epoch) -> TrackId {
        let epochs: SmallVec<[TrackId; 2]> = self.iter_epochs(&path).collect();
        let id = epochs.iter().copied().find(|id| self[*id].epoch == epoch);
        let id = id.unwrap_or_else(|| self.create_track(path, epoch, &epochs));
        let track = &mut self.tracks[id.0 as usize];
        if !track.origins.contains(&origin) {
            track.origins.push(origin);
            if origin != OriginId::ANY {
                self.indexes.entry(origin).or_default().insert((track.path.clone(), id));
            }
        }
        id
    }

    fn create_track(&mut self, path: Path, epoch: Epoch, other_epochs: &[TrackId]) -> TrackId {
        if self.tracks.len() == self.tracks.capacity() {
            self.tracks.reserve_exact(super::compute_growth(self.tracks.len()));
        }
        let id = TrackId(self.tracks.insert(Track::new(path.clone(), epoch, self.next_alias)) as u32);
        self.next_alias += 1;
        self.indexes.entry(OriginId::ANY).or_default().insert((path, id));
        self[id].shares_path = !other_epochs.is_empty();
        other_epochs.iter().for_each(|other| self[*other].shares_path = true);
        id
    }

    pub(super) fn remove_origin(&mut self, id: TrackId, origin: OriginId) {
        self[id].origins.retain(|other| *other != origin);
        self.remove_key(origin, &(self[id].path.clone(), id));
    }

    pub(super) fn remove(&mut self, id: TrackId) -> Track {
        let track = self.tracks.remove(id.0 as usize);
        let key = (track.path.clone(), id);
        for origin in track.origins.iter().chain([&OriginId::ANY]) {
            self.remove_key(*origin, &key);
        }
        if self.tracks.is_empty() {
            self.tracks = Slab::new();
        }
        track
    }

    fn remove_key(&mut self, origin: OriginId, key: &TrackKey) {
        if self.indexes.get_mut(&origin).is_some_and(|index| index.remove(key) && index.is_empty()) {
            self.indexes.remove(&origin);
        }
    }
}

impl Index<TrackId> for TrackTable {
    type Output = Track;

    #[inline]
    fn index(&self, id: TrackId) -> &Track {
        &self.tracks[id.0 as usize]
    }
}

impl IndexMut<TrackId> for TrackTable {
    #[inline]
    fn index_mut(&mut self, id: TrackId) -> &mut Track {
        &mut self.tracks[id.0 as usize]
    }
}
