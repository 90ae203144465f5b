//! Pending work on every track in a range of paths. One link may carry hundreds of thousands of routes,
//! so a relay does it in slices, between which it serves its sessions (`journal/sliced-scans.md`).

use std::collections::BTreeMap;
use std::ops::Range;

use crate::context::Context;
use crate::path::PathRanges;
use crate::store::{TrackId, TrackIndex, TrackStore};
use crate::timer::Timer;
use crate::{Path, Prefix, Scope};

#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub(super) enum Scan {
    /// Refreshes every track.
    Refresh,
    /// Refreshes the tracks that have no active route on the origin's upstream.
    RefreshUnlisted,
}

#[derive(Debug, Default)]
pub(super) struct Scans {
    /// The paths that are still to be visited. No set is empty.
    pending: BTreeMap<Scan, PathRanges>,
}

impl Scans {
    /// Schedules `scan` for the tracks of `origin` in `paths`.
    pub fn start(
        &mut self,
        context: &mut Context,
        store: &TrackStore,
        scan: Scan,
        scope: Scope,
        paths: Range<Path>,
    ) {
        if store.get_index().has_tracks(scope, &paths) {
            context.schedule_work(Timer::Scan);
            self.pending.entry(scan).or_default().insert((scope, paths.start)..(scope, paths.end));
        }
    }

    /// Returns whether `scan` has yet to visit tracks of `origin` within `prefix`.
    pub fn is_pending(&self, scan: Scan, scope: Scope, prefix: &Prefix) -> bool {
        self.pending.get(&scan).is_some_and(|paths| paths.overlaps(&prefix.to_scope_range(scope)))
    }

    pub fn take_slice(&mut self, index: &TrackIndex) -> Option<(Scan, Scope, Vec<TrackId>)> {
        let mut entry = self.pending.first_entry()?;
        let (scope, ids) = index.take_slice(entry.get_mut()).expect("no set in `pending` is empty");
        let scan = if entry.get().is_empty() { entry.remove_entry().0 } else { *entry.key() };
        Some((scan, scope, ids))
    }
}
