//! Reports live relays that share an id.
//!
//! A restart also shows two incarnations of one id, for as long as bytes of the first are in flight.
//! A snapshot therefore probes each incarnation, and an id conflict is two that answer before the next.

use std::collections::BTreeMap;

use super::hops::{HopList, HopListId, HopTag};
use super::metrics::Counter;
use super::neighbour_table::NeighbourIndex;
use super::origin::OriginIndex;
use super::{Router, RoutingEvent};
use crate::{OriginId, RelayId, SessionId, Timestamp};

/// A probe for each incarnation of each id that has more than one.
type Snapshot = BTreeMap<RelayId, BTreeMap<HopTag, Probe>>;

/// A request whose answer shows that an incarnation was live after the snapshot.
#[derive(Clone, Copy)]
enum Probe {
    /// This relay needs no request.
    Local,
    Ping {
        session: SessionId,
        nonce: u64,
    },
    /// The selected path to `origin` ends at the incarnation, or lists it.
    Seqno {
        origin: OriginId,
        seqno: u32,
        hops: HopListId,
    },
}

pub struct IdConflictDetector {
    /// When the next snapshot is due.
    pub deadline: Timestamp,
    previous: Snapshot,
    reported: Snapshot,
    snapshot_count: u64,
}

impl IdConflictDetector {
    pub fn new() -> Self {
        Self {
            deadline: Timestamp::MAX,
            previous: Snapshot::new(),
            reported: Snapshot::new(),
            snapshot_count: 0,
        }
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
            self.id_conflict_detector.request_snapshot(now);
        }
    }

    pub(super) fn check_origin_id(&mut self, now: Timestamp, origin: OriginIndex) {
        if self.origins[origin].relay_id.as_ref() == Some(&self.id) {
            self.id_conflict_detector.request_snapshot(now);
        }
    }

    pub(super) fn check_hop_ids(&mut self, now: Timestamp, list: &HopList) {
        if list.tags.iter().any(|tag| tag.is_other_incarnation(self.tag)) {
            self.id_conflict_detector.request_snapshot(now);
        }
    }

    /// Takes a snapshot, reports new id conflicts, and schedules another while any is unconfirmed.
    pub(super) fn detect_id_conflicts(&mut self, now: Timestamp) {
        self.id_conflict_detector.snapshot_count += 1;
        let mut snapshot = self.take_snapshot();
        let mut answered = std::mem::take(&mut self.id_conflict_detector.previous);
        answered.values_mut().for_each(|probes| probes.retain(|_, probe| self.is_probe_answered(*probe)));
        let reported = &mut self.id_conflict_detector.reported;
        reported.retain(|id, _| snapshot.contains_key(id));
        snapshot.retain(|id, probes| {
            let has_pair_in = |other: &Snapshot| has_common_pair(other, id, probes);
            if has_pair_in(reported) {
                return false;
            }
            let is_confirmed = has_pair_in(&answered);
            if is_confirmed {
                reported.insert(id.clone(), probes.clone());
                self.events.push_back(RoutingEvent::RelayIdConflict { id: id.clone() });
                self.counters.increment(Counter::RelayIdConflicts);
            }
            !is_confirmed
        });
        let timeout = now + self.timers.unusable_timeout + self.timers.close_timeout;
        self.id_conflict_detector.deadline = if snapshot.is_empty() { Timestamp::MAX } else { timeout };
        snapshot.values().flat_map(BTreeMap::values).for_each(|probe| self.send_probe(now, *probe));
        self.id_conflict_detector.previous = snapshot;
    }

    /// Returns how many of the reported id conflicts still exist.
    pub(super) fn count_id_conflicts(&self) -> usize {
        let reported = &self.id_conflict_detector.reported;
        let snapshot = if reported.is_empty() { Snapshot::new() } else { self.take_snapshot() };
        snapshot.iter().filter(|(id, probes)| has_common_pair(reported, id, probes)).count()
    }

    /// Compares the usable neighbours with each other, and this relay with them and the selected paths.
    fn take_snapshot(&self) -> Snapshot {
        let mut snapshot = Snapshot::new();
        // Hop lists are far fewer than origins.
        let origins = match self.hop_table.iter_tags().any(|tag| tag.is_other_incarnation(self.tag)) {
            true => self.origins.list_indexes(),
            false => self.origins.iter_incarnations(&self.id).collect(),
        };
        for origin in origins {
            let (state, Some((_, path))) = (&self.origins[origin], self.get_selected_path(origin)) else {
                continue;
            };
            let origin_tag =
                (state.relay_id.as_ref() == Some(&self.id)).then(|| HopTag::new(&self.id, state.id));
            let tags = self.hop_table.get(path.hops).tags.iter().copied().chain(origin_tag);
            for tag in tags.filter(|tag| tag.is_other_incarnation(self.tag)) {
                let probe =
                    Probe::Seqno { origin: state.id, seqno: path.seqno.saturating_add(1), hops: path.hops };
                snapshot.entry(self.id.clone()).or_default().insert(tag, probe);
            }
        }
        for (_, neighbour) in self.neighbours.iter().filter(|(_, neighbour)| neighbour.is_usable) {
            let probe =
                Probe::Ping { session: neighbour.session, nonce: self.id_conflict_detector.snapshot_count };
            snapshot.entry(neighbour.id.clone()).or_default().insert(neighbour.tag, probe);
        }
        snapshot.entry(self.id.clone()).or_default().insert(self.tag, Probe::Local);
        snapshot.retain(|_, probes| probes.len() > 1);
        snapshot
    }

    fn send_probe(&mut self, now: Timestamp, probe: Probe) {
        match probe {
            Probe::Local => {}
            Probe::Ping { session, nonce } => {
                let neighbour = self.neighbours.find(session).expect("the snapshot is current");
                self.neighbours[neighbour].due_ping = Some(nonce);
                self.neighbours.mark_writable(neighbour);
            }
            Probe::Seqno { origin, seqno, .. } => {
                let origin = self.origins.find(origin).expect("the snapshot is current");
                self.require_seqno(now, origin, seqno);
            }
        }
    }

    fn is_probe_answered(&self, probe: Probe) -> bool {
        match probe {
            Probe::Local => true,
            Probe::Ping { session, nonce } => self
                .neighbours
                .find(session)
                .is_some_and(|index| self.neighbours[index].last_pong == Some(nonce)),
            Probe::Seqno { origin, seqno, hops } => {
                let path = self.origins.find(origin).and_then(|origin| self.get_selected_path(origin));
                path.is_some_and(|(_, path)| path.seqno >= seqno && path.hops == hops)
            }
        }
    }
}

/// Returns whether `snapshot` has two of the incarnations of `id` in `probes`.
fn has_common_pair(snapshot: &Snapshot, id: &RelayId, probes: &BTreeMap<HopTag, Probe>) -> bool {
    snapshot.get(id).is_some_and(|other| other.keys().filter(|tag| probes.contains_key(tag)).count() > 1)
}
