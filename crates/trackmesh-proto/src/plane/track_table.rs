//! The tracks of a plane, indexed by origin and path.

use std::collections::BTreeSet;
use std::hint::black_box;
use std::ops::{Index, IndexMut, Range};

use rustc_hash::FxHashMap;
use slab::Slab;
use smallvec::{SmallVec, smallvec};

use super::{Track, TrackId};
use crate::path::{OriginRange, PathRanges};
use crate::{Epoch, OriginId, Path, Prefix, PrefixSet};

/// Tracks in one step of work that grows with a table: about 16 KiB of announcements, or 0.5 ms.
pub(super) const SLICE_TRACK_COUNT: usize = 256;
/// Bounds the tracks that a listing or a cut visits for one batch, before other sessions get a turn.
pub(super) const TURN_TRACK_COUNT: usize = 4 * SLICE_TRACK_COUNT;

/// A position in the path order of one origin's tracks.
pub(super) type TrackKey = (Path, TrackId);

#[derive(Debug, Default)]
pub(crate) struct TrackTable {
    tracks: Slab<Track>,
    /// The index of [`OriginId::ANY`] has every track.
    indexes: FxHashMap<OriginId, BTreeSet<TrackKey>>,
    /// Links the tracks of a path in a cycle, if it has several.
    next_epochs: FxHashMap<TrackId, TrackId>,
    next_alias: u64,
}

/// Converts a range of paths to the range of their keys.
pub(super) fn to_key_range(paths: Range<Path>) -> Range<TrackKey> {
    (paths.start, TrackId(0))..(paths.end, TrackId(0))
}

/// Returns `ids` in the order of their tracks in memory, in which visiting them is fastest.
pub(super) fn sort_ids(ids: impl IntoIterator<Item = TrackId>) -> Vec<TrackId> {
    let mut ids = Vec::from_iter(ids);
    ids.sort_unstable();
    ids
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
    pub fn list_epochs_of(&self, id: TrackId) -> SmallVec<[TrackId; 8]> {
        if !self[id].shares_path {
            return smallvec![id];
        }
        let get_next = |other: &TrackId| self.next_epochs.get(other).copied().filter(|next| *next != id);
        std::iter::successors(Some(id), get_next).collect()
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
        self.iter_range(origin, prefix.to_range())
    }

    pub(super) fn iter_range(
        &self,
        origin: OriginId,
        paths: Range<Path>,
    ) -> impl Iterator<Item = TrackId> + use<'_> {
        self.iter_keys(origin, to_key_range(paths)).map(|key| key.1)
    }

    /// Lists about one slice of the tracks of `origin` in `paths`. Returns them with the path before
    /// which the list is complete.
    pub(super) fn list_slice(&self, origin: OriginId, paths: Range<Path>) -> (Vec<TrackId>, Path) {
        let (mut ids, mut last_path) = (Vec::new(), None);
        for (path, id) in self.iter_keys(origin, to_key_range(paths.clone())) {
            if ids.len() >= SLICE_TRACK_COUNT && last_path != Some(path) {
                return (ids, path.clone());
            }
            ids.push(*id);
            last_path = Some(path);
        }
        (ids, paths.end)
    }

    /// Removes the first slice from `pending`. Returns its origin and its tracks.
    pub(super) fn take_slice(&self, pending: &mut PathRanges) -> Option<(OriginId, Vec<TrackId>)> {
        let Range { start: (origin, start), end: (_, end) } = pending.first()?.clone();
        let (ids, slice_end) = self.list_slice(origin, start.clone()..end);
        pending.remove((origin, start)..(origin, slice_end));
        Some((origin, ids))
    }

    /// Lists the tracks of `origin` that `prefixes` cover and `excluded` does not. It visits no
    /// other track, so an edit that keeps its coverage costs nothing per route.
    ///
    /// It skips the paths in `visited`, and adds large ranges to it, so that a burst of wide edits
    /// costs as much as one.
    pub fn list_difference(
        &self,
        origin: OriginId,
        prefixes: &[Prefix],
        excluded: &PrefixSet,
        visited: &mut PathRanges,
    ) -> Vec<TrackId> {
        let ranges = excluded.list_unvisited_ranges(origin, prefixes, visited);
        let iter_tracks =
            |range: &OriginRange| self.iter_range(origin, range.start.1.clone()..range.end.1.clone());
        let ids = Vec::from_iter(ranges.iter().flat_map(iter_tracks));
        if ids.len() > SLICE_TRACK_COUNT {
            visited.extend(ranges);
        }
        ids
    }

    /// Loads the tracks `ids` into the CPU cache. The misses overlap, because no branch depends on them.
    pub fn prefetch_tracks(&self, ids: &[TrackId]) {
        for track in ids.iter().filter_map(|id| self.get(*id)) {
            black_box((track.sources.len(), track.origins.len(), track.head_seq, track.is_ended));
        }
    }

    /// Like [`Self::prefetch_tracks`], and also loads each track's path and outputs.
    pub(super) fn prefetch_routes(&self, ids: &[TrackId]) {
        self.prefetch_tracks(ids);
        for track in ids.iter().filter_map(|id| self.get(*id)) {
            black_box((track.path.is_root(), track.outputs.first().map(|output| output.slot)));
        }
    }

    /// Lists those of `ids` whose tracks satisfy `predicate`.
    pub(super) fn filter_tracks(&self, ids: &[TrackId], predicate: impl Fn(&Track) -> bool) -> Vec<TrackId> {
        let slices = ids.chunks(SLICE_TRACK_COUNT).inspect(|slice| self.prefetch_tracks(slice));
        slices.flatten().copied().filter(|id| predicate(&self[*id])).collect()
    }

    /// Returns the track, which is created if it is new, and records that `origin` offers it.
    pub(super) fn insert(&mut self, origin: OriginId, path: Path, epoch: Epoch) -> TrackId {
        let epochs: SmallVec<[TrackId; 8]> = self.iter_epochs(&path).collect();
        let id = epochs.iter().copied().find(|id| self[*id].epoch == epoch);
        let id = id.unwrap_or_else(|| self.create_track(path, epoch, epochs.last().copied()));
        let track = &mut self.tracks[id.0 as usize];
        if !track.origins.contains(&origin) {
            track.origins.push(origin);
            if origin != OriginId::ANY {
                self.indexes.entry(origin).or_default().insert((track.path.clone(), id));
            }
        }
        id
    }

    fn create_track(&mut self, path: Path, epoch: Epoch, other_epoch: Option<TrackId>) -> TrackId {
        // Epochs share the text of their path, which saves memory, and cache misses in the indexes.
        let path = other_epoch.map_or(path, |other| self[other].path.clone());
        if self.tracks.len() == self.tracks.capacity() {
            self.tracks.reserve_exact(super::compute_growth(self.tracks.len()));
        }
        let id = TrackId(self.tracks.insert(Track::new(path.clone(), epoch, self.next_alias)) as u32);
        self.next_alias += 1;
        self.indexes.entry(OriginId::ANY).or_default().insert((path, id));
        if let Some(other) = other_epoch {
            let next = self.next_epochs.insert(other, id).unwrap_or(other);
            self.next_epochs.insert(id, next);
            (self[id].shares_path, self[other].shares_path) = (true, true);
        }
        id
    }

    pub(super) fn remove_origin(&mut self, id: TrackId, origin: OriginId) {
        self[id].origins.retain(|other| *other != origin);
        self.remove_key(origin, &(self[id].path.clone(), id));
    }

    pub(super) fn remove(&mut self, id: TrackId) -> Track {
        match self.list_epochs_of(id)[1..] {
            [] => None,
            [other] => self.next_epochs.remove(&other),
            [next, .., previous] => self.next_epochs.insert(previous, next),
        };
        self.next_epochs.remove(&id);
        let track = self.tracks.remove(id.0 as usize);
        let key = (track.path.clone(), id);
        for origin in track.origins.iter().chain([&OriginId::ANY]) {
            self.remove_key(*origin, &key);
        }
        if self.tracks.is_empty() {
            (self.tracks, self.next_epochs) = Default::default();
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
