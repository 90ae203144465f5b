//! The choice of the route on which a relay or a subscriber fetches a missing record (D2, D5).

use super::Requester;
use crate::slot::Slot;
use crate::store::TrackId;
use crate::wire::{GapRange, RouteState};
use crate::{Scope, Seq};

pub enum Repair<'a> {
    /// Send `FETCH` on the route with this scope, on the session in this slot.
    Fetch(Slot, Scope),
    /// Every route has answered `NOT_CACHED`.
    CacheMiss(&'a GapRange),
}

/// Selects the best of `routes` that may have record `seq` of track `id`. Returns `None` without a route.
pub fn select_repair<'a>(
    id: TrackId,
    seq: Seq,
    routes: impl Iterator<Item = (&'a Requester, Scope, RouteState)>,
) -> Option<Repair<'a>> {
    let candidates = routes.map(|(requester, scope, state)| {
        // A live route leads to the publisher, so its cache miss dates from a change of origin.
        let cache_miss = requester.find_cache_miss(id, scope, seq).filter(|_| state != RouteState::Live);
        let rank = (cache_miss.is_none(), state, requester.get_track(id).map(|inbound| inbound.next_seq));
        (rank, cache_miss.map_or(Repair::Fetch(requester.slot, scope), Repair::CacheMiss))
    });
    candidates.max_by_key(|(rank, _)| *rank).map(|(_, repair)| repair)
}
