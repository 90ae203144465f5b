//! A watcher lists exactly the live paths within its interest (E5, E8).

use std::collections::BTreeSet;

use trackmesh_proto::{ListingEvent, Timestamp};

use super::coverage::Coverage;
use super::{CheckResult, Context, is_within};

#[derive(Default)]
pub(super) struct WatcherModel {
    /// The requested set. A watcher does not report when an edit is applied.
    prefixes: BTreeSet<String>,
    unsynced_prefixes: BTreeSet<String>,
    coverage: Coverage,
    edited_at: Timestamp,
    listing: BTreeSet<String>,
}

impl WatcherModel {
    pub fn request_edit(&mut self, now: Timestamp, prefixes: BTreeSet<String>) {
        self.unsynced_prefixes.retain(|prefix| prefixes.contains(prefix));
        self.unsynced_prefixes.extend(prefixes.difference(&self.prefixes).cloned());
        self.coverage.replace_prefixes(now, &prefixes);
        self.prefixes = prefixes;
        self.edited_at = now;
    }

    #[deny(clippy::wildcard_enum_match_arm)]
    pub fn check_event(&mut self, context: &Context, event: &ListingEvent) -> CheckResult {
        let horizon = context.get_horizon();
        let is_due =
            |model: &Self, path: &str| horizon.is_some_and(|horizon| model.is_due(context, horizon, path));
        match event {
            ListingEvent::Added { track, .. } => {
                let is_published = context.history.iter_epochs(track.as_str()).next().is_some();
                ensure!(is_published, "unpublished path is listed", "{track}");
                ensure!(self.listing.insert(track.to_string()), "path is listed twice", "{track}");
            }
            ListingEvent::Removed { track, .. } => {
                ensure!(self.listing.remove(track.as_str()), "unlisted path is removed", "{track}");
                let is_kept = self.coverage.get_start(track.as_str()) <= horizon;
                ensure!(!(is_kept && is_due(self, track.as_str())), "live path is removed", "{track}");
            }
            ListingEvent::Synced { prefix, .. } => {
                self.unsynced_prefixes.remove(prefix.as_str());
                for path in context.history.iter_paths().filter(|path| is_within(path, prefix.as_str())) {
                    let is_missing = is_due(self, path) && !self.listing.contains(path);
                    ensure!(!is_missing, "listing is synced too early", "{prefix} lacks {path}");
                }
            }
            ListingEvent::SourceChanged { .. } => unreachable!("a checked watcher requests no source events"),
            _ => unreachable!("`event` is {event:?}, which has no match arm"),
        }
        Ok(())
    }

    /// Checks that the listing reflects everything that happened before `horizon`.
    pub fn check_listing(&self, context: &Context, horizon: Timestamp) -> CheckResult {
        if self.edited_at > horizon {
            return Ok(());
        }
        ensure!(self.unsynced_prefixes.is_empty(), "listing is not synced", "{:?}", self.unsynced_prefixes);
        for path in context.history.iter_paths() {
            if self.listing.contains(path) {
                let mut epochs = context.history.iter_epochs(path);
                let was_live = epochs.any(|epoch| epoch.stopped_at.is_none_or(|time| time > horizon));
                ensure!(
                    was_live && self.coverage.get_start(path).is_some(),
                    "stale path is listed",
                    "{path}"
                );
            } else {
                ensure!(!self.is_due(context, horizon, path), "live path is not listed", "{path}");
            }
        }
        Ok(())
    }

    /// Returns whether `path` is requested and has an epoch that has been live since `horizon`.
    fn is_due(&self, context: &Context, horizon: Timestamp, path: &str) -> bool {
        self.coverage.get_start(path).is_some()
            && context.history.iter_epochs(path).any(|epoch| epoch.is_live() && epoch.created_at <= horizon)
    }
}
