//! Interest that stays on a former upstream until nothing more is needed from it (R8).

use std::collections::BTreeMap;
use std::time::Duration;

use super::scan::Scan;
use super::track::{Output, RouteState, Source};
use super::{Plane, PlaneEvent, Track};
use crate::path::PathRanges;
use crate::routing::Upstream;
use crate::slot::Slot;
use crate::statistics::Counter;
use crate::{OriginId, Prefix, PrefixSet, Timestamp};

/// A check may visit every track of the origin, so the interval grows with the age of the standby.
const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(10);
const MAX_CHECK_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Debug, Default)]
pub(super) struct Standbys {
    entries: BTreeMap<(OriginId, Slot), Standby>,
    /// No later than the earliest `check_at` in `entries`.
    deadline: Timestamp,
}

#[derive(Debug)]
struct Standby {
    /// The interest on the session. It shrinks with the demand, and never grows.
    prefixes: PrefixSet,
    started_at: Timestamp,
    /// The start of the current timeout.
    renewed_at: Timestamp,
    check_at: Timestamp,
    /// What an unfinished check has yet to visit.
    unchecked_paths: PathRanges,
    /// Whether routing excludes a cycle of standbys, for as long as the origin stays unreachable.
    is_loop_free: bool,
}

impl Standbys {
    pub fn contains(&self, slot: Slot, origin: OriginId) -> bool {
        self.entries.contains_key(&(origin, slot))
    }

    pub fn get_deadline(&self) -> Timestamp {
        if self.entries.is_empty() { Timestamp::MAX } else { self.deadline }
    }

    /// Discards what unfinished checks have found, because the upstream of `origin` has changed.
    pub fn restart_checks(&mut self, origin: OriginId) {
        self.iter_mut(origin).for_each(|standby| standby.unchecked_paths.clear());
    }

    fn iter_mut(&mut self, origin: OriginId) -> impl Iterator<Item = &mut Standby> {
        self.entries.range_mut((origin, Slot(0))..=(origin, Slot(u32::MAX))).map(|(_, standby)| standby)
    }

    pub fn remove_session(&mut self, slot: Slot) {
        self.entries.retain(|key, _| key.1 != slot);
    }
}

impl Plane {
    /// Leaves the demand for `origin` on the session in `slot`, which ceases to be its upstream.
    pub(super) fn start_standby(&mut self, slot: Slot, origin: OriginId) {
        let (prefixes, now) = (self.get_demand(origin).clone(), self.now);
        if !prefixes.is_empty() {
            let check_at = now + MIN_CHECK_INTERVAL;
            self.standbys.deadline = self.standbys.get_deadline().min(check_at);
            self.standbys.entries.insert(
                (origin, slot),
                Standby {
                    prefixes,
                    started_at: now,
                    renewed_at: now,
                    check_at,
                    unchecked_paths: PathRanges::new(),
                    is_loop_free: false,
                },
            );
        }
    }

    /// Removes the standby interest of a session that becomes the upstream of `origin`. The removal
    /// cancels out against the demand that is added next.
    pub(super) fn promote_standby(&mut self, slot: Slot, origin: OriginId) {
        if let Some(standby) = self.standbys.entries.remove(&(origin, slot)) {
            self.request_difference(slot, origin, &standby.prefixes, &PrefixSet::new());
            // The session may have been synced while it was a standby.
            self.events.push_back(PlaneEvent::SyncedReceived { origin, prefix: Prefix::root() });
            self.statistics.increment(Counter::StandbysPromoted);
        }
    }

    /// Selects the timeout of the standbys of `origin`, which has become unreachable.
    pub fn set_standbys_loop_free(&mut self, origin: OriginId, is_loop_free: bool) {
        self.standbys.iter_mut(origin).for_each(|standby| standby.is_loop_free = is_loop_free);
    }

    pub(super) fn check_standbys(&mut self) {
        if self.now < self.standbys.get_deadline() {
            return;
        }
        let mut remaining_count = self.compute_turn_size(self.standbys.deadline);
        let entries = self.standbys.entries.iter().map(|(key, standby)| (standby.check_at, *key));
        let mut due_entries = Vec::from_iter(entries.filter(|(check_at, _)| *check_at <= self.now));
        due_entries.sort_unstable();
        for (_, (origin, slot)) in due_entries {
            self.check_standby(slot, origin, &mut remaining_count);
            if remaining_count == 0 {
                self.standbys.deadline = self.now;
                return;
            }
        }
        let earliest =
            self.standbys.entries.values().map(|standby| standby.check_at).fold(Timestamp::MAX, Ord::min);
        self.standbys.deadline = earliest.max(self.now + MIN_CHECK_INTERVAL);
    }

    /// Subtracts the tracks that it visits from `remaining_count`. At 0, the check may still be due.
    fn check_standby(&mut self, slot: Slot, origin: OriginId, remaining_count: &mut usize) {
        let mut standby =
            self.standbys.entries.remove(&(origin, slot)).expect("the caller found the standby");
        let demanded = standby.prefixes.intersect(self.get_demand(origin));
        let old_prefixes = std::mem::replace(&mut standby.prefixes, demanded);
        match self.should_keep_standby(slot, origin, &mut standby, remaining_count) {
            Some(false) => {
                self.request_difference(slot, origin, &old_prefixes, &PrefixSet::new());
                for prefix in old_prefixes.iter() {
                    self.start_scan(Scan::RefreshUnlisted, origin, prefix.to_range());
                }
                return;
            }
            Some(true) => {
                let interval = self.now.duration_since(standby.started_at) / 8;
                standby.check_at = self.now + interval.clamp(MIN_CHECK_INTERVAL, MAX_CHECK_INTERVAL);
                standby.unchecked_paths.clear();
            }
            None => {}
        }
        self.request_difference(slot, origin, &old_prefixes, &standby.prefixes);
        self.standbys.entries.insert((origin, slot), standby);
    }

    /// Returns `None` if `remaining_count` is used up first.
    ///
    /// Standby interest can form a cycle that keeps its own routes active. It therefore has a
    /// timeout, which only the arrival of records that no upstream offers renews.
    fn should_keep_standby(
        &self,
        slot: Slot,
        origin: OriginId,
        standby: &mut Standby,
        remaining_count: &mut usize,
    ) -> Option<bool> {
        let Standby { prefixes, renewed_at, is_loop_free, unchecked_paths, .. } = standby;
        let is_unreachable = self.get_upstream(origin) == Upstream::Unreachable;
        let timeout =
            if is_unreachable && *is_loop_free { self.timers.retention } else { self.timers.close_timeout };
        let has_timed_out = self.now >= *renewed_at + timeout;
        if !has_timed_out && !prefixes.iter().all(|prefix| self.is_upstream_synced(origin, prefix)) {
            return Some(true);
        }
        let needs_standby = |track: &Track| {
            let is_exclusive = self.is_exclusive(track, slot, origin);
            if has_timed_out {
                is_exclusive && track.log.find_first_written(*renewed_at).is_some()
            } else {
                is_exclusive || self.awaits_repair(track, origin)
            }
        };
        if unchecked_paths.is_empty() {
            unchecked_paths.extend(prefixes.iter().map(|prefix| prefix.to_origin_range(origin)));
        }
        while *remaining_count > 0
            && let Some((_, ids)) = self.tracks.take_slice(unchecked_paths)
        {
            *remaining_count = remaining_count.saturating_sub(ids.len());
            self.tracks.prefetch_routes(&ids);
            if ids.iter().any(|id| needs_standby(&self.tracks[*id])) {
                if has_timed_out {
                    *renewed_at = self.now;
                }
                return Some(true);
            }
        }
        unchecked_paths.is_empty().then_some(false)
    }

    /// Returns whether a track has an active route on the session in `slot`, and none from a
    /// publisher or from the upstream of any origin.
    fn is_exclusive(&self, track: &Track, slot: Slot, origin: OriginId) -> bool {
        track.get_active_source(slot, origin).is_some()
            && self.iter_live_routes(track).all(|(source, other)| {
                self.get_upstream(other) == Upstream::Unreachable
                    || (other != origin && source.routes.is_abandoned(other))
            })
    }

    pub(super) fn get_upstream_source<'a>(&self, track: &'a Track, origin: OriginId) -> Option<&'a Source> {
        let Upstream::Session(session) = self.get_upstream(origin) else { return None };
        track.get_active_source(session.into(), origin)
    }

    /// Returns whether a reader lacks a record that the upstream's live stream has passed.
    fn awaits_repair(&self, track: &Track, origin: OriginId) -> bool {
        let Some(source) = self.get_upstream_source(track, origin) else { return false };
        let is_blocked = |output: &Output| {
            output.routes.has_any(RouteState::Active)
                && output.cursor < source.next_seq
                && track.log.get(output.cursor).is_none()
        };
        source.repairs.iter().any(|repairs| repairs.iter_fetch_ids().next().is_some())
            || track.outputs.iter().any(|output| output.has_fetches || is_blocked(output))
    }

    fn request_difference(&mut self, slot: Slot, origin: OriginId, current: &PrefixSet, target: &PrefixSet) {
        let (remove, add) = current.compute_edit(target);
        remove.into_iter().for_each(|prefix| self.request_change(slot, origin, prefix, false));
        add.into_iter().for_each(|prefix| self.request_change(slot, origin, prefix, true));
    }
}
