//! One track, with its cache and its routes on every session.

use std::time::Duration;

use smallvec::SmallVec;

use super::local::LocalState;
use super::repair::Repairs;
use super::reserve_tightly;
use crate::cache::Log;
use crate::slot::Slot;
use crate::wire::JoinPoint;
use crate::{Epoch, OriginId, Path, Timestamp};

/// The index of a track in its plane. It is reused after the track is freed.
#[derive(Clone, Copy, Debug, Default, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub(crate) struct TrackId(pub u32);

/// Whether a route can be offered downstream (E7).
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub(crate) enum Availability {
    /// It is withdrawn wherever it is announced.
    Gone,
    /// It has no publisher. It is announced as such, for the readers that are owed its last records.
    Abandoned,
    /// It stays announced, and is not announced anew.
    Held,
    Live,
}

#[derive(Debug)]
pub(crate) struct Track {
    pub path: Path,
    pub epoch: Epoch,
    /// This endpoint's number for the track, on all its sessions.
    pub alias: u64,
    /// When the publication began, in microseconds on the local clock; negative if before its zero.
    pub start_micros: i64,
    pub join: JoinPoint,
    pub is_ended: bool,
    /// One more than the highest `seq` ever cached.
    pub head_seq: u64,
    /// Payload received at or after `join`.
    pub(super) open_group_bytes: u32,
    pub log: Log,
    pub(super) local: LocalState,
    /// When `local` times out. In a state that offers nothing, the unused track is then freed.
    pub(super) deadline: Timestamp,
    /// Whether the role refers to the track by id, which keeps it from being freed.
    pub is_retained: bool,
    /// Whether another track has had the same path during this one's life.
    pub(super) shares_path: bool,
    /// Whether an output may have a parked route or none, which the sweep expires.
    pub(super) has_expiring_outputs: bool,
    /// The origins that have offered the track.
    pub(super) origins: SmallVec<[OriginId; 2]>,
    pub sources: SmallVec<[Source; 1]>,
    /// Sorted by slot.
    pub outputs: Vec<Output>,
}

/// A track's inbound state on one session. It exists while it has a route.
#[derive(Debug)]
pub(crate) struct Source {
    pub slot: Slot,
    /// Whether the peer is a publisher, whose routes belong to the local origin.
    pub is_publisher: bool,
    /// The peer's number for the track.
    pub(super) alias: u64,
    /// The `seq` of the next live record.
    pub next_seq: u64,
    pub routes: Routes,
    pub(super) repairs: Option<Box<Repairs>>,
}

/// A track's outbound state on one session. The cursor outlives the routes by `park_duration`,
/// so that an edit that crosses a withdrawal causes no duplicate.
#[derive(Debug)]
pub(crate) struct Output {
    pub slot: Slot,
    /// The `seq` of the next live record.
    pub cursor: u64,
    pub routes: Routes,
    /// When `routes` last changed.
    pub(super) changed_at: Timestamp,
    /// Whether the track is in one of the session's send queues.
    pub(super) is_queued: bool,
    /// Whether the first frame since activation is still to be sent.
    pub(super) is_joining: bool,
    pub(super) has_fetches: bool,
    /// Whether a withdrawal, or the announcement of an abandoned route, waits for cached records to be sent.
    pub(super) is_route_change_deferred: bool,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(super) enum RouteState {
    Active,
    /// Dropped by a cut, with its cursor kept (E6).
    Parked,
}

/// The routes of one track in one direction of a session. There are several only while a
/// publisher moves between origins (D9).
#[derive(Debug, Default)]
pub(crate) struct Routes(SmallVec<[Route; 1]>);

#[derive(Debug)]
struct Route {
    origin: OriginId,
    state: RouteState,
    /// Whether the route is active, and its latest `ANNOUNCE` had `is_abandoned`.
    is_abandoned: bool,
}

impl Routes {
    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn get(&self, origin: OriginId) -> Option<RouteState> {
        self.0.iter().find(|route| route.origin == origin).map(|route| route.state)
    }

    pub(super) fn is_active(&self, origin: OriginId) -> bool {
        self.get(origin) == Some(RouteState::Active)
    }

    #[inline]
    pub(super) fn has_any(&self, state: RouteState) -> bool {
        self.0.iter().any(|route| route.state == state)
    }

    /// Iterates over the origins of the active routes, the most recently activated last.
    pub fn iter_active(&self) -> impl Iterator<Item = OriginId> {
        self.0.iter().filter(|route| route.state == RouteState::Active).map(|route| route.origin)
    }

    #[inline]
    pub fn is_abandoned(&self, origin: OriginId) -> bool {
        self.0.iter().any(|route| route.origin == origin && route.is_abandoned)
    }

    pub(super) fn mark_abandoned(&mut self, origin: OriginId) {
        self.0.iter_mut().for_each(|route| route.is_abandoned |= route.origin == origin);
    }

    /// Sets or removes the route of `origin`, and returns its previous state.
    pub(super) fn replace(&mut self, origin: OriginId, state: Option<RouteState>) -> Option<RouteState> {
        let index = self.0.iter().position(|route| route.origin == origin);
        let previous = index.map(|index| self.0.remove(index).state);
        if let Some(state) = state {
            self.0.push(Route { origin, state, is_abandoned: false });
        }
        previous
    }
}

impl Track {
    pub(super) fn new(path: Path, epoch: Epoch, alias: u64) -> Self {
        Self {
            path,
            epoch,
            alias,
            start_micros: i64::MAX,
            join: JoinPoint::default(),
            is_ended: false,
            head_seq: 0,
            open_group_bytes: 0,
            log: Log::default(),
            local: LocalState::Absent,
            deadline: Timestamp::MAX,
            is_retained: false,
            has_expiring_outputs: false,
            shares_path: false,
            origins: SmallVec::new(),
            sources: SmallVec::new(),
            outputs: Vec::new(),
        }
    }

    pub fn get_age(&self, now: Timestamp) -> Duration {
        Duration::from_micros((now.as_micros() as i64).saturating_sub(self.start_micros).max(0) as u64)
    }

    /// Transit delay only ever shortens a reported age, so the earliest start is the best estimate.
    pub(super) fn observe_age(&mut self, now: Timestamp, age: Duration) {
        self.start_micros = self.start_micros.min(now.as_micros() as i64 - age.as_micros() as i64);
    }

    #[inline]
    pub(super) fn observe_join_point(&mut self, join: JoinPoint) {
        if join.seq > self.join.seq {
            self.join = join;
            self.open_group_bytes = 0;
        }
    }

    pub fn has_end_record(&self) -> bool {
        self.is_ended && self.head_seq > self.join.seq
    }

    /// Returns a `seq` below which every record is known to exist.
    #[inline]
    pub fn get_known_end(&self) -> u64 {
        self.sources.iter().fold(self.head_seq, |end, source| end.max(source.next_seq))
    }

    pub(super) fn get_source(&self, slot: Slot) -> Option<&Source> {
        self.sources.iter().find(|source| source.slot == slot)
    }

    /// Returns the source on the session in `slot`, if its route from `origin` is active.
    pub(super) fn get_active_source(&self, slot: Slot, origin: OriginId) -> Option<&Source> {
        self.get_source(slot).filter(|source| source.routes.is_active(origin))
    }

    #[inline]
    pub(super) fn get_source_mut(&mut self, slot: Slot) -> Option<&mut Source> {
        self.sources.iter_mut().find(|source| source.slot == slot)
    }

    /// Returns the index in `outputs` of the session's output, or the index at which to insert it.
    pub(super) fn find_output(&self, slot: Slot) -> Result<usize, usize> {
        self.outputs.binary_search_by_key(&slot, |output| output.slot)
    }

    /// Returns whether the session lacks an active route from `origin` that states `availability`.
    pub(super) fn needs_announcement(
        &self,
        slot: Slot,
        origin: OriginId,
        availability: Availability,
    ) -> bool {
        let is_abandoned = availability == Availability::Abandoned;
        let is_current =
            |routes: &Routes| routes.is_active(origin) && routes.is_abandoned(origin) == is_abandoned;
        (is_abandoned || availability == Availability::Live)
            && !self.find_output(slot).is_ok_and(|index| is_current(&self.outputs[index].routes))
    }

    pub(super) fn insert_output(&mut self, index: usize, slot: Slot) {
        let output = Output {
            slot,
            cursor: 0,
            routes: Routes::default(),
            changed_at: Timestamp::ZERO,
            is_queued: false,
            is_joining: false,
            has_fetches: false,
            is_route_change_deferred: false,
        };
        reserve_tightly(&mut self.outputs);
        self.outputs.insert(index, output);
    }
}
