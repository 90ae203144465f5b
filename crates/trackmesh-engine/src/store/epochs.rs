//! The epochs of each path that has several. Other paths have no entry.

use std::collections::BTreeMap;
use std::num::NonZeroU32;

use super::{TrackId, TrackStore};
use crate::collections::HashMap;
use crate::{Epoch, Path};

/// Names a path for as long as it has several epochs. It is reused only after four billion others.
#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub struct PathId(NonZeroU32);

#[derive(Debug, Default)]
pub(super) struct EpochIndex {
    paths: HashMap<PathId, PathEntry>,
    by_epoch: BTreeMap<(PathId, Epoch), TrackId>,
    last_path_id: u32,
}

impl EpochIndex {
    fn take_path_id(&mut self) -> PathId {
        loop {
            self.last_path_id = self.last_path_id.wrapping_add(1);
            if let Some(id) =
                NonZeroU32::new(self.last_path_id).map(PathId).filter(|id| !self.paths.contains_key(id))
            {
                return id;
            }
        }
    }
}

#[derive(Debug)]
struct PathEntry {
    epoch_count: usize,
    initial_track: Option<TrackId>,
}

impl TrackStore {
    pub fn find(&self, path: &Path, epoch: Epoch) -> Option<TrackId> {
        self.find_epoch_of(self.index.find_any_epoch(path)?, epoch)
    }

    /// Returns the track with `epoch` and the path of track `id`.
    pub(super) fn find_epoch_of(&self, id: TrackId, epoch: Epoch) -> Option<TrackId> {
        match self[id].path_id {
            Some(path_id) => self.epochs.by_epoch.get(&(path_id, epoch)).copied(),
            None => (self[id].epoch == epoch).then_some(id),
        }
    }

    /// Returns the one track of a path that existed before `path_id`, and that tables keyed by it may lack.
    pub fn get_initial_track(&self, path_id: PathId) -> Option<TrackId> {
        self.epochs.paths[&path_id].initial_track
    }

    fn count_epochs(&self, path: &Path) -> usize {
        let Some(id) = self.index.find_any_epoch(path) else { return 0 };
        self[id].path_id.map_or(1, |path_id| self.epochs.paths[&path_id].epoch_count)
    }

    /// Returns whether `path` has at least `min_count` epochs, which must be 2 or more.
    pub fn has_epochs(&self, path: &Path, min_count: usize) -> bool {
        self.epochs.by_epoch.len() >= min_count && self.count_epochs(path) >= min_count
    }

    /// Indexes the new track `id`, which has the path of track `other`.
    pub(super) fn insert_epoch(&mut self, id: TrackId, other: TrackId) {
        let path_id = self[other].path_id.unwrap_or_else(|| {
            let path_id = self.epochs.take_path_id();
            self.link_epoch(path_id, other);
            path_id
        });
        self.link_epoch(path_id, id);
    }

    fn link_epoch(&mut self, path_id: PathId, id: TrackId) {
        let (track, epochs) = (&mut self.tracks[id.index()], &mut self.epochs);
        track.path_id = Some(path_id);
        epochs.by_epoch.insert((path_id, track.epoch), id);
        let new_entry = PathEntry { epoch_count: 0, initial_track: Some(id) };
        epochs.paths.entry(path_id).or_insert(new_entry).epoch_count += 1;
    }

    pub(super) fn remove_epoch(&mut self, id: TrackId) {
        let Some(path_id) = self[id].path_id else { return };
        let (track, epochs) = (&mut self.tracks[id.index()], &mut self.epochs);
        track.path_id = None;
        epochs.by_epoch.remove(&(path_id, track.epoch));
        let entry = epochs.paths.get_mut(&path_id).expect("each `PathId` in use has an entry");
        entry.epoch_count -= 1;
        entry.initial_track.take_if(|initial| *initial == id);
        if entry.epoch_count == 0 {
            epochs.paths.remove(&path_id);
        } else if entry.epoch_count == 1 {
            let (_, &last) = epochs.by_epoch.range((path_id, Epoch(0))..).next().expect("one epoch remains");
            self.remove_epoch(last);
        }
    }
}
