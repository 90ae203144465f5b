//! Pending work on every track in a range of paths. One link may carry hundreds of thousands of routes,
//! so a relay does it in slices, between which it serves its sessions (`journal/sliced-scans.md`).

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use crate::context::Context;
use crate::path::PathRanges;
use crate::slot::Slot;
use crate::store::{TrackId, TrackIndex};
use crate::{OriginId, Path, Prefix, Timestamp};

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
    /// The sessions whose requesters may have routes to park.
    pub parking_sessions: BTreeSet<Slot>,
}

impl Scans {
    pub fn poll_timeout(&self) -> Timestamp {
        if self.pending.is_empty() && self.parking_sessions.is_empty() {
            Timestamp::MAX
        } else {
            Timestamp::ZERO
        }
    }

    /// Schedules `scan` for the tracks of `origin` in `paths`.
    pub fn start(
        &mut self,
        _context: &mut Context,
        index: &TrackIndex,
        scan: Scan,
        origin: OriginId,
        paths: Range<Path>,
    ) {
        let origin = origin.into();
        if index.has_tracks(origin, &paths) {
            self.pending.entry(scan).or_default().insert((origin, paths.start)..(origin, paths.end));
        }
    }

    /// Returns whether `scan` has yet to visit tracks of `origin` within `prefix`.
    pub fn is_pending(&self, scan: Scan, origin: OriginId, prefix: &Prefix) -> bool {
        self.pending.get(&scan).is_some_and(|paths| paths.overlaps(&prefix.to_origin_range(origin.into())))
    }

    pub fn take_slice(&mut self, index: &TrackIndex) -> Option<(Scan, OriginId, Vec<TrackId>)> {
        let mut entry = self.pending.first_entry()?;
        let (origin, ids) = index.take_slice(entry.get_mut()).expect("no set in `pending` is empty");
        let scan = if entry.get().is_empty() { entry.remove_entry().0 } else { *entry.key() };
        Some((scan, origin.get_origin().expect("a scan names its origin"), ids))
    }
}
