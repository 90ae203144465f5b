//! Interest that stays on a former upstream until nothing more is needed from it (R8).

use std::collections::BTreeMap;
use std::time::Duration;

use super::track::{Output, RouteState, Source};
use super::{Plane, PlaneEvent, Track, TrackId};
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
                Standby { prefixes, started_at: now, renewed_at: now, check_at, is_loop_free: false },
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
        for (_, standby) in self.standbys.entries.range_mut((origin, Slot(0))..=(origin, Slot(u32::MAX))) {
            standby.is_loop_free = is_loop_free;
        }
    }

    pub(super) fn check_standbys(&mut self) {
        if self.now < self.standbys.get_deadline() {
            return;
        }
        let due_entries = self.standbys.entries.iter().filter(|(_, standby)| standby.check_at <= self.now);
        for (origin, slot) in due_entries.map(|(key, _)| *key).collect::<Vec<_>>() {
            self.check_standby(slot, origin);
        }
        let earliest =
            self.standbys.entries.values().map(|standby| standby.check_at).fold(Timestamp::MAX, Ord::min);
        self.standbys.deadline = earliest.max(self.now + MIN_CHECK_INTERVAL);
    }

    fn check_standby(&mut self, slot: Slot, origin: OriginId) {
        let mut standby =
            self.standbys.entries.remove(&(origin, slot)).expect("the caller found the standby");
        let demanded = standby.prefixes.intersect(self.get_demand(origin));
        let old_prefixes = std::mem::replace(&mut standby.prefixes, demanded);
        if self.should_keep_standby(slot, origin, &mut standby) {
            self.request_difference(slot, origin, &old_prefixes, &standby.prefixes);
            let interval = self.now.duration_since(standby.started_at) / 8;
            standby.check_at = self.now + interval.clamp(MIN_CHECK_INTERVAL, MAX_CHECK_INTERVAL);
            self.standbys.entries.insert((origin, slot), standby);
        } else {
            self.request_difference(slot, origin, &old_prefixes, &PrefixSet::new());
            for id in self.iter_covered_tracks(origin, &old_prefixes).collect::<Vec<_>>() {
                if self.get_upstream_source(&self.tracks[id], origin).is_none() {
                    self.refresh_track(id);
                }
            }
        }
    }

    /// Standby interest can form a cycle that keeps its own routes active. It therefore has a
    /// timeout, which only the arrival of records that no upstream offers renews.
    fn should_keep_standby(&self, slot: Slot, origin: OriginId, standby: &mut Standby) -> bool {
        let Standby { prefixes, renewed_at, is_loop_free, .. } = standby;
        let is_unreachable = self.get_upstream(origin) == Upstream::Unreachable;
        let timeout =
            if is_unreachable && *is_loop_free { self.timers.retention } else { self.timers.close_timeout };
        let mut exclusive_tracks = self.iter_exclusive_tracks(slot, origin, prefixes);
        if self.now >= *renewed_at + timeout {
            let since = std::mem::replace(renewed_at, self.now);
            return exclusive_tracks.any(|id| self.tracks[id].log.find_first_written(since).is_some());
        }
        !prefixes.iter().all(|prefix| self.is_upstream_synced(origin, prefix))
            || exclusive_tracks.next().is_some()
            || self
                .iter_covered_tracks(origin, prefixes)
                .any(|id| self.awaits_repair(&self.tracks[id], origin))
    }

    fn iter_covered_tracks(&self, origin: OriginId, prefixes: &PrefixSet) -> impl Iterator<Item = TrackId> {
        prefixes.iter().flat_map(move |prefix| self.tracks.iter_within(origin, prefix))
    }

    /// Iterates over the tracks with an active route on the session in `slot`, and none from
    /// a publisher or from the upstream of any origin.
    fn iter_exclusive_tracks(
        &self,
        slot: Slot,
        origin: OriginId,
        prefixes: &PrefixSet,
    ) -> impl Iterator<Item = TrackId> {
        self.iter_covered_tracks(origin, prefixes).filter(move |id| {
            let track = &self.tracks[*id];
            track.get_active_source(slot, origin).is_some()
                && self.iter_live_routes(track).all(|(source, other)| {
                    self.get_upstream(other) == Upstream::Unreachable
                        || (other != origin && source.routes.is_abandoned(other))
                })
        })
    }

    fn get_upstream_source<'a>(&self, track: &'a Track, origin: OriginId) -> Option<&'a Source> {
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
