//! The state of one session direction that both ends keep equal (P3), and the cut (E2, E3).

use std::collections::BTreeMap;

use super::track::{RouteState, Routes};
use crate::status::{DirectionStatus, InterestStatus};
use crate::wire::Edit;
use crate::{EditError, Epoch, OriginId, PrefixSet};

/// A prefix set for each origin.
#[derive(Debug, Default)]
pub(crate) struct InterestSet {
    by_origin: BTreeMap<OriginId, PrefixSet>,
    prefix_count: usize,
}

impl InterestSet {
    pub fn len(&self) -> usize {
        self.prefix_count
    }

    pub fn get(&self, origin: OriginId) -> &PrefixSet {
        static EMPTY: PrefixSet = PrefixSet::new();
        self.by_origin.get(&origin).unwrap_or(&EMPTY)
    }

    /// Iterates over the origins that have a prefix.
    pub fn iter(&self) -> impl Iterator<Item = (OriginId, &PrefixSet)> {
        self.by_origin.iter().map(|(origin, prefixes)| (*origin, prefixes))
    }

    pub(super) fn update<T>(&mut self, origin: OriginId, change: impl FnOnce(&mut PrefixSet) -> T) -> T {
        let prefixes = self.by_origin.entry(origin).or_default();
        self.prefix_count -= prefixes.len();
        let result = change(prefixes);
        self.prefix_count += prefixes.len();
        if prefixes.is_empty() {
            self.by_origin.remove(&origin);
        }
        result
    }
}

/// What identifies a route to both ends of a session.
#[derive(Clone, Copy)]
pub(super) struct RouteKey {
    pub origin: OriginId,
    pub alias: u64,
    pub epoch: Epoch,
}

impl RouteKey {
    /// Folds the fields through the SplitMix64 finaliser, as `docs/protocol.md` specifies.
    fn compute_hash(self) -> u64 {
        [self.origin.0, self.alias, self.epoch.0].into_iter().fold(0, |hash: u64, field| {
            let hash = (hash ^ field).wrapping_add(0x9e37_79b9_7f4a_7c15);
            let hash = (hash ^ hash >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
            let hash = (hash ^ hash >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
            hash ^ hash >> 31
        })
    }
}

#[derive(Debug, Default)]
pub(crate) struct DirectionState {
    /// The interest set in force.
    pub interest: InterestSet,
    /// The part of `interest` whose initial listing is complete (E5).
    pub synced: InterestSet,
    /// Active routes.
    pub route_count: usize,
    pub(super) parked_route_count: usize,
    route_digest: u64,
    pub route_change_count: u64,
    /// Edits applied, which is also the `edit_id` of the latest.
    pub(super) edit_count: u64,
    pub(super) crossing_edit_count: u64,
    pub(super) frame_count: u64,
    pub(super) payload_bytes: u64,
    /// Payload and record headers.
    pub record_bytes: u64,
    pub(super) duplicate_bytes: u64,
}

impl DirectionState {
    /// Applies `edit` to `interest` and `synced`. The responder calls it where it writes the marker,
    /// and the requester where it reads the marker. Both then park the routes that lost coverage.
    pub(super) fn apply_cut(&mut self, edit: &Edit) -> Result<(), EditError> {
        self.interest.update(edit.origin, |interest| interest.apply_edit(&edit.remove, &edit.add))?;
        let interest = self.interest.get(edit.origin);
        self.synced.update(edit.origin, |synced| {
            let affected: Vec<_> =
                edit.remove.iter().flat_map(|prefix| synced.remove_within(prefix)).collect();
            for prefix in affected {
                if interest.covers(&prefix) {
                    synced.insert(prefix);
                } else {
                    for remainder in interest.iter_within(&prefix) {
                        synced.insert(remainder.clone());
                    }
                }
            }
        });
        Ok(())
    }

    /// Sets or removes a route, and keeps the counts and the digest current.
    pub(super) fn set_route(&mut self, routes: &mut Routes, key: RouteKey, state: Option<RouteState>) {
        let previous = routes.replace(key.origin, state);
        self.parked_route_count += usize::from(state == Some(RouteState::Parked));
        self.parked_route_count -= usize::from(previous == Some(RouteState::Parked));
        let is_active = state == Some(RouteState::Active);
        if is_active != (previous == Some(RouteState::Active)) {
            self.route_count = if is_active { self.route_count + 1 } else { self.route_count - 1 };
            self.route_digest ^= key.compute_hash();
            self.route_change_count += 1;
        }
    }

    pub fn to_status(&self, control_bytes: u64) -> DirectionStatus {
        let mut interest = Vec::with_capacity(self.interest.len());
        for (origin, prefixes) in self.interest.iter() {
            let (origin, start) = (origin.to_string(), interest.len());
            let to_status = |prefix: &crate::Prefix| InterestStatus {
                origin: origin.clone(),
                prefix: prefix.as_str().into(),
            };
            interest.extend(prefixes.iter().map(to_status));
            interest[start..].sort_by(|left, right| left.prefix.cmp(&right.prefix));
        }
        DirectionStatus {
            interest,
            route_count: self.route_count as u64,
            route_digest: format!("{:016x}", self.route_digest),
            frame_count: self.frame_count,
            payload_bytes: self.payload_bytes,
            control_bytes,
            header_bytes: self.record_bytes - self.payload_bytes,
            duplicate_bytes: self.duplicate_bytes,
            edit_count: self.edit_count,
            crossing_edit_count: self.crossing_edit_count,
            route_change_count: self.route_change_count,
        }
    }
}
