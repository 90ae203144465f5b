//! Work on every track in a range of paths. A relay does it in turns, between which it serves its
//! sessions, because one link may carry hundreds of thousands of routes.

use std::collections::BTreeMap;
use std::ops::Range;

use super::track_table::TURN_TRACK_COUNT;
use super::{Plane, PlaneEvent, Track};
use crate::path::PathRanges;
use crate::slot::Slot;
use crate::{OriginId, Path, Prefix, Timestamp};

/// A turn grows by one track for each such delay, so that a busy relay scans 300,000 in 0.6 s at most.
const MAX_MICROS_PER_TRACK: u128 = 2;

#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub(super) enum Scan {
    /// Parks the session's inbound routes. Until then, they are as if the marker were still in flight.
    Park(Slot),
    /// Refreshes every track.
    Refresh,
    /// Refreshes the tracks that have no active route on the origin's upstream.
    RefreshUnlisted,
}

#[derive(Debug, Default)]
pub(super) struct Scans {
    /// The paths that are still to be visited. No set is empty.
    pending: BTreeMap<Scan, PathRanges>,
    due_at: Timestamp,
}

impl Scans {
    pub fn get_deadline(&self) -> Timestamp {
        if self.pending.is_empty() { Timestamp::MAX } else { self.due_at }
    }

    /// Returns whether `scan` has yet to visit tracks of `origin` within `prefix`.
    pub fn is_pending(&self, scan: Scan, origin: OriginId, prefix: &Prefix) -> bool {
        self.pending.get(&scan).is_some_and(|paths| paths.overlaps(&prefix.to_origin_range(origin)))
    }

    pub fn remove_session(&mut self, slot: Slot) {
        self.pending.remove(&Scan::Park(slot));
    }
}

impl Plane {
    /// Schedules `scan` for the tracks of `origin` in `paths`. A client does it at once, because the
    /// order of its events depends on it.
    pub(super) fn start_scan(&mut self, scan: Scan, origin: OriginId, paths: Range<Path>) {
        if self.tracks.iter_range(origin, paths.clone()).next().is_some() {
            self.scans.due_at = self.scans.get_deadline().min(self.now);
            self.scans.pending.entry(scan).or_default().insert((origin, paths.start)..(origin, paths.end));
            if self.local_origin == OriginId::ANY {
                self.finish_scan(scan);
            }
        }
    }

    pub(super) fn finish_scan(&mut self, scan: Scan) {
        while self.advance_scan(scan).is_some() {}
    }

    /// Returns how many tracks a turn that was due at `due_at` may visit.
    pub(super) fn compute_turn_size(&self, due_at: Timestamp) -> usize {
        TURN_TRACK_COUNT + (self.now.duration_since(due_at).as_micros() / MAX_MICROS_PER_TRACK) as usize
    }

    /// Gives the pending scans one turn.
    pub(super) fn advance_scans(&mut self) {
        let mut remaining_count = self.compute_turn_size(self.scans.due_at);
        self.scans.due_at = self.now;
        while remaining_count > 0
            && let Some(scan) = self.scans.pending.keys().next().copied()
            && let Some((origin, visit_count)) = self.advance_scan(scan)
        {
            remaining_count = remaining_count.saturating_sub(visit_count);
            if scan == Scan::Refresh && !self.scans.is_pending(scan, origin, &Prefix::root()) {
                // Listings have waited for the announcements that the scan may cause (E5).
                self.events.push_back(PlaneEvent::SyncedReceived { origin, prefix: Prefix::root() });
            }
        }
    }

    /// Visits the next slice of `scan`, if it has one. Returns its origin and its number of tracks.
    fn advance_scan(&mut self, scan: Scan) -> Option<(OriginId, usize)> {
        let paths = self.scans.pending.get_mut(&scan)?;
        let (origin, ids) = self.tracks.take_slice(paths).expect("no set in `pending` is empty");
        if paths.is_empty() {
            self.scans.pending.remove(&scan);
        }
        if let Scan::Park(slot) = scan {
            self.park_inbound_tracks(slot, origin, &ids);
        } else {
            let is_selected = |track: &Track| {
                (scan == Scan::Refresh || self.get_upstream_source(track, origin).is_none())
                    && self.needs_refresh(track)
            };
            self.tracks.filter_tracks(&ids, is_selected).into_iter().for_each(|id| self.refresh_track(id));
        }
        Some((origin, ids.len()))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::plane::Policy;
    use crate::routing::Upstream;
    use crate::wire::{Announce, Edit, PlaneKind};
    use crate::{Epoch, Limits, Timers};

    const ORIGIN: OriginId = OriginId(2);
    const SLOT: Slot = Slot(0);
    const ROUTE_COUNT: usize = 10 * TURN_TRACK_COUNT;

    /// Returns a relay's plane whose upstream has listed `ROUTE_COUNT` routes.
    fn create_synced_plane() -> Plane {
        let mut plane =
            Plane::new(Timestamp::ZERO, PlaneKind::Data, OriginId(1), Timers::default(), Limits::default());
        plane.open_channel(SLOT);
        plane.set_policy(SLOT, Policy::for_relay(&Limits::default(), Duration::MAX));
        plane.set_upstream(ORIGIN, Upstream::Session(SLOT.to_session_id(1)));
        apply_marker(&mut plane, vec![], vec![Prefix::root()]);
        for alias in 0..ROUTE_COUNT as u64 {
            let (origin, path, epoch) = (ORIGIN, format!("/league/{alias}").parse().unwrap(), Epoch(alias));
            let (age, join, is_ended, is_abandoned, next_seq) = Default::default();
            let announce =
                Announce { origin, alias, path, epoch, age, join, is_ended, is_abandoned, next_seq };
            plane.handle_announce(SLOT, announce).unwrap();
        }
        plane.handle_synced(SLOT, ORIGIN, Prefix::root()).unwrap();
        run_turns(&mut plane);
        plane
    }

    fn apply_marker(plane: &mut Plane, remove: Vec<Prefix>, add: Vec<Prefix>) {
        plane.cut_inbound(SLOT, &Edit { origin: ORIGIN, remove, add }).unwrap();
    }

    /// Finishes all scans. Returns the number of turns.
    fn run_turns(plane: &mut Plane) -> usize {
        let run_turn = || {
            plane.events.clear();
            (plane.scans.get_deadline() <= plane.now).then(|| plane.advance_scans())
        };
        std::iter::from_fn(run_turn).count()
    }

    fn count_active_routes(plane: &Plane) -> usize {
        plane.get_channel(SLOT).inbound.state.route_count
    }

    #[test]
    fn large_inbound_cut_is_done_in_turns() {
        let plane = &mut create_synced_plane();
        apply_marker(plane, vec![Prefix::root()], vec![]);
        assert!(count_active_routes(plane) >= ROUTE_COUNT - TURN_TRACK_COUNT);
        assert_eq!((run_turns(plane), count_active_routes(plane)), (10, 0));
    }

    #[test]
    fn inbound_cut_is_finished_before_its_paths_are_covered_again() {
        let plane = &mut create_synced_plane();
        apply_marker(plane, vec![Prefix::root()], vec![]);
        apply_marker(plane, vec![], vec![Prefix::root()]);
        assert_eq!((count_active_routes(plane), run_turns(plane)), (0, 0));
    }

    #[test]
    fn listings_wait_for_the_turns_of_a_failover() {
        let plane = &mut create_synced_plane();
        plane.set_upstream(ORIGIN, Upstream::Unreachable);
        for _ in 0..10 {
            assert!(plane.events.drain(..).count() <= TURN_TRACK_COUNT);
            assert!(!plane.is_upstream_synced(ORIGIN, &Prefix::root()));
            plane.advance_scans();
        }
        assert!(plane.is_upstream_synced(ORIGIN, &Prefix::root()));
        assert!(matches!(plane.events.back(), Some(PlaneEvent::SyncedReceived { origin: ORIGIN, .. })));
    }

    #[test]
    fn late_turn_visits_more_tracks() {
        let plane = &mut create_synced_plane();
        plane.set_upstream(ORIGIN, Upstream::Unreachable);
        plane.now = plane.now + Duration::from_millis(20);
        assert_eq!(run_turns(plane), 1);
    }
}
