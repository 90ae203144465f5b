//! The interest set of the gateway's subscriber, which stays within the relays' limits whatever viewers do.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use trackmesh::{Path, SubscriberHandle};

/// Edits that requests may cause between two sweeps; further requests share the edit of the next sweep.
const MAX_EDITS_PER_INTERVAL: usize = 50;
/// An edit takes time in proportion to the whole set, so it counts once more for each this many paths.
const PATHS_PER_EDIT: usize = 100;
/// The least time between edits once a relay has refused their rate. It doubles at each further refusal.
const REDUCED_EDIT_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Interest {
    /// The listed tracks that have viewers.
    paths: BTreeSet<Path>,
    /// Tracks that viewers may soon request, most likely first. They get the prefixes that `paths` leave.
    optional_paths: Vec<Path>,
    /// Whether a link has refused the number of prefixes, so that no limit is known.
    omits_optional_paths: bool,
    /// The last known `max_client_prefixes` of the relays.
    max_paths: Option<usize>,
    has_changed: bool,
    edit_count: usize,
    /// The relays do not state their `max_client_edit_rate`, so this is zero until one has refused an edit.
    min_edit_interval: Duration,
    last_edit_time: Option<Instant>,
    /// Whether a relay has refused the number of `paths`.
    is_too_large: bool,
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

    pub(super) fn set_optional_paths(&mut self, paths: Vec<Path>) {
        if !self.omits_optional_paths && self.optional_paths != paths {
            (self.optional_paths, self.has_changed) = (paths, true);
        }
    }

    /// Allows further edits, and returns the paths that exceed the limit of a relay that has just connected.
    pub(super) fn start_interval(&mut self, subscriber: &SubscriberHandle) -> Vec<Path> {
        (self.edit_count, self.max_paths) = (0, subscriber.get_max_prefixes().or(self.max_paths));
        let excess_count = self.paths.len().saturating_sub(self.max_paths.unwrap_or(usize::MAX));
        self.paths.iter().rev().take(excess_count).cloned().collect()
    }

    pub(super) fn mark_too_large(&mut self) {
        self.is_too_large = true;
    }

    pub(super) fn reduce_edit_rate(&mut self) {
        self.min_edit_interval = REDUCED_EDIT_INTERVAL.max(2 * self.min_edit_interval);
    }

    /// Makes the whole set due for a new `subscriber`, and returns the paths that its relay would refuse.
    pub(super) fn restart_interest(&mut self, subscriber: &SubscriberHandle) -> Vec<Path> {
        (self.has_changed, self.last_edit_time) = (true, None);
        let excess_paths = self.start_interval(subscriber);
        if std::mem::take(&mut self.is_too_large) && excess_paths.is_empty() {
            // The limit is that of a link, which no relay states.
            self.omits_optional_paths = true;
            if std::mem::take(&mut self.optional_paths).iter().any(|path| !self.paths.contains(path)) {
                return Vec::new();
            }
            return self.paths.iter().skip(self.paths.len() * 3 / 4).cloned().collect();
        }
        excess_paths
    }

    pub(super) fn send_edit(&mut self, subscriber: &SubscriberHandle) {
        if self.has_changed
            && self.edit_count < MAX_EDITS_PER_INTERVAL
            && self.last_edit_time.is_none_or(|time| time.elapsed() >= self.min_edit_interval)
        {
            self.last_edit_time = Some(Instant::now());
            let spare_count = self.max_paths.unwrap_or(0).saturating_sub(self.paths.len());
            let optional_paths = self.optional_paths.iter().filter(|path| !self.paths.contains(*path));
            subscriber.set_granted_interest(
                self.paths.iter().chain(optional_paths.take(spare_count)).cloned().collect(),
            );
            self.has_changed = false;
            self.edit_count += 1 + (self.paths.len() + self.optional_paths.len()) / PATHS_PER_EDIT;
        }
    }
}
