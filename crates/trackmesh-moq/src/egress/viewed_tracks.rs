//! An index of the tracks that have viewers, by broadcast.

use std::collections::BTreeSet;

use trackmesh::{Path, Prefix};

use crate::names::get_broadcast_prefix;

/// A track may stay in it until the sweep after its last viewer has left.
#[derive(Default)]
pub(super) struct ViewedTracks(BTreeSet<(Prefix, Path)>);

impl ViewedTracks {
    pub(super) fn update_track(&mut self, path: &Path, has_viewers: bool) {
        let key = (get_broadcast_prefix(path), path.clone());
        _ = if has_viewers { self.0.insert(key) } else { self.0.remove(&key) };
    }

    pub(super) fn contains_track(&self, path: &Path) -> bool {
        self.0.contains(&(get_broadcast_prefix(path), path.clone()))
    }

    pub(super) fn iter_all_paths(&self) -> impl Iterator<Item = &Path> {
        self.0.iter().map(|(_, path)| path)
    }

    /// Returns the tracks of the broadcasts within `ancestor`.
    pub(super) fn iter_paths_below(&self, ancestor: &Prefix) -> impl Iterator<Item = &Path> {
        let entries = self.0.range((ancestor.clone(), Path::root())..);
        entries.take_while(move |(prefix, _)| ancestor.contains(prefix)).map(|(_, path)| path)
    }

    pub(super) fn iter_paths(&self, broadcast: &Prefix) -> impl Iterator<Item = &Path> + Clone {
        let entries = self.0.range((broadcast.clone(), Path::root())..);
        entries.take_while(move |(prefix, _)| prefix == broadcast).map(|(_, path)| path)
    }
}
