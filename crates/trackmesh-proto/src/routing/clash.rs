//! Reports live relays that share an id (S21).
//!
//! A restart also shows two incarnations of one id, until the first times out. A clash is therefore
//! two incarnations that are both live in two snapshots, taken further apart than that timeout.

use std::collections::{BTreeMap, BTreeSet};

use super::hops::{HopList, HopTag};
use super::metrics::Counter;
use super::neighbour_table::NeighbourIndex;
use super::origin::OriginIndex;
use super::{Router, RoutingEvent};
use crate::{RelayId, Timestamp};

/// The live incarnations of each id that has more than one.
type Snapshot = BTreeMap<RelayId, BTreeSet<HopTag>>;

pub struct ClashDetector {
    /// When the next snapshot is due.
    pub deadline: Timestamp,
    previous: Snapshot,
    reported: Snapshot,
}

impl ClashDetector {
    pub fn new() -> Self {
        Self { deadline: Timestamp::MAX, previous: Snapshot::new(), reported: Snapshot::new() }
    }

    fn request_snapshot(&mut self, now: Timestamp) {
        if self.deadline == Timestamp::MAX {
            self.deadline = now;
        }
    }
}

impl Router {
    pub(super) fn check_neighbour_id(&mut self, now: Timestamp, neighbour: NeighbourIndex) {
        let mut tags = self.neighbours.iter().map(|(_, other)| other.tag).chain([self.tag]);
        if tags.any(|tag| tag.is_other_incarnation(self.neighbours[neighbour].tag)) {
            self.clash_detector.request_snapshot(now);
        }
    }

    pub(super) fn check_origin_id(&mut self, now: Timestamp, origin: OriginIndex) {
        if self.origins[origin].relay_id.as_ref() == Some(&self.id) {
            self.clash_detector.request_snapshot(now);
        }
    }

    pub(super) fn check_hop_ids(&mut self, now: Timestamp, list: &HopList) {
        if list.tags.iter().any(|tag| tag.is_other_incarnation(self.tag)) {
            self.clash_detector.request_snapshot(now);
        }
    }

    /// Takes a snapshot, reports new clashes, and schedules another while any is unconfirmed.
    pub(super) fn detect_clashes(&mut self, now: Timestamp) {
        let mut snapshot = self.take_snapshot();
        let ClashDetector { deadline, previous, reported } = &mut self.clash_detector;
        reported.retain(|id, _| snapshot.contains_key(id));
        snapshot.retain(|id, tags| {
            let has_pair_in =
                |other: &Snapshot| other.get(id).is_some_and(|other| other.intersection(tags).count() > 1);
            if has_pair_in(reported) {
                return false;
            }
            let is_confirmed = has_pair_in(previous);
            if is_confirmed {
                reported.insert(id.clone(), tags.clone());
                self.events.push_back(RoutingEvent::RelayIdClash { id: id.clone() });
                self.counters.increment(Counter::RelayIdClashes);
            }
            !is_confirmed
        });
        let timeout = now + self.timers.unusable_timeout + self.timers.close_timeout;
        *deadline = if snapshot.is_empty() { Timestamp::MAX } else { timeout };
        *previous = snapshot;
    }

    /// Compares the usable neighbours with each other, and this relay with them and the selected paths.
    fn take_snapshot(&self) -> Snapshot {
        let mut own_tags = BTreeSet::from([self.tag]);
        for origin in self.origins.list_indexes() {
            let (state, Some((_, path))) = (&self.origins[origin], self.get_selected_path(origin)) else {
                continue;
            };
            let origin_tag =
                (state.relay_id.as_ref() == Some(&self.id)).then(|| HopTag::new(&self.id, state.id));
            let tags = self.hop_table.get(path.hops).tags.iter().copied().chain(origin_tag);
            own_tags.extend(tags.filter(|tag| tag.is_other_incarnation(self.tag)));
        }
        let mut snapshot = Snapshot::from([(self.id.clone(), own_tags)]);
        for (_, neighbour) in self.neighbours.iter().filter(|(_, neighbour)| neighbour.is_usable) {
            snapshot.entry(neighbour.id.clone()).or_default().insert(neighbour.tag);
        }
        snapshot.retain(|_, tags| tags.len() > 1);
        snapshot
    }
}
