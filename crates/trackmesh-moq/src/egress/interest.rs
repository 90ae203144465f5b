//! The interest set of the gateway's subscriber, which stays within the relays' limits whatever viewers do.

use std::collections::BTreeSet;

use trackmesh::{Path, SubscriberHandle};

/// Edits that requests may cause between two sweeps; further requests share the edit of the next sweep.
const MAX_EDITS_PER_INTERVAL: usize = 50;
/// An edit takes time in proportion to the whole set, so it counts once more for each this many paths.
const PATHS_PER_EDIT: usize = 100;

#[derive(Default)]
pub(super) struct Interest {
    /// The listed tracks that have viewers.
    paths: BTreeSet<Path>,
    /// The last known `max_client_prefixes` of the relays.
    max_paths: Option<usize>,
    has_changed: bool,
    edit_count: usize,
}

impl Interest {
    /// Returns false if the relays accept no further prefix.
    pub(super) fn insert_path(&mut self, path: &Path) -> bool {
        if self.max_paths.is_some_and(|max_paths| self.paths.len() >= max_paths) {
            return self.paths.contains(path);
        }
        self.has_changed |= self.paths.insert(path.clone());
        true
    }

    pub(super) fn remove_path(&mut self, path: &Path) {
        self.has_changed |= self.paths.remove(path);
    }

    /// Allows further edits, and returns the paths that exceed the limit of a relay that has just connected.
    pub(super) fn start_interval(&mut self, subscriber: &SubscriberHandle) -> Vec<Path> {
        (self.edit_count, self.max_paths) = (0, subscriber.get_max_prefixes().or(self.max_paths));
        let excess_count = self.paths.len().saturating_sub(self.max_paths.unwrap_or(usize::MAX));
        self.paths.iter().rev().take(excess_count).cloned().collect()
    }

    pub(super) fn send_edit(&mut self, subscriber: &SubscriberHandle) {
        if self.has_changed && self.edit_count < MAX_EDITS_PER_INTERVAL {
            subscriber.set_interest(self.paths.iter().cloned().collect());
            self.has_changed = false;
            self.edit_count += 1 + self.paths.len() / PATHS_PER_EDIT;
        }
    }
}
