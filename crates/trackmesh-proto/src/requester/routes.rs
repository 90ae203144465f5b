//! Inbound routes: `ANNOUNCE`, `UNPARK` and `WITHDRAW`.

use super::{Requester, RequesterEvent};
use crate::budget::SLICE_LENGTH;
use crate::context::Context;
use crate::interest::{RouteKey, RouteState, Routes};
use crate::store::{EntryId, TrackEntry, TrackId, TrackStore};
use crate::wire::{Announce, UnparkRun};
use crate::{Alias, CloseCode, CloseReason, OriginFilter, Seq};

/// A track's inbound state on one session. It exists while it has a route, and is read-only outside
/// its requester.
#[derive(Debug)]
pub(crate) struct InboundTrack {
    pub id: TrackId,
    /// The peer's number for the track.
    alias: Alias,
    /// The `seq` of the next live record.
    pub next_seq: Seq,
    pub routes: Routes,
}

impl TrackEntry for InboundTrack {
    #[inline]
    fn get_track(&self) -> TrackId {
        self.id
    }
}

impl Requester {
    pub(super) fn handle_announce(
        &mut self,
        context: &mut Context,
        store: &mut TrackStore,
        announce: &Announce,
    ) -> Result<(), CloseReason> {
        self.check_announce(announce)?;
        let Announce { origin, alias, ref path, epoch, next_seq, is_detached, .. } = *announce;
        let state = if is_detached { RouteState::Detached } else { RouteState::Live };
        let entry = match self.aliases.get(&alias).copied() {
            Some((id, entry)) => {
                let (track, inbound) = (&store[id], &self.tracks[entry]);
                let is_same_track = track.epoch == epoch && track.path == *path;
                (is_same_track && inbound.routes.get(origin) != Some(state) && inbound.next_seq <= next_seq)
                    .then(|| {
                        store.observe_announce(context.now, id, announce);
                        entry
                    })
            }
            None => {
                let id = store.insert_announced(context, announce);
                self.tracks.find(id).is_none().then(|| {
                    let entry =
                        self.tracks.insert(InboundTrack { id, alias, next_seq, routes: Routes::default() });
                    self.aliases.insert(alias, (id, entry));
                    entry
                })
            }
        };
        let Some(entry) = entry else {
            let detail =
                format!("ANNOUNCE of track {path} with `alias` {alias} conflicts with an earlier one");
            return Err(CloseReason::violation(detail));
        };
        self.activate_route(store, entry, origin, next_seq, state);
        Ok(())
    }

    fn check_announce(&self, Announce { origin, path, .. }: &Announce) -> Result<(), CloseReason> {
        let (code, detail) = if path.is_root() {
            (CloseCode::MalformedPath, "`/` is not a track path".into())
        } else if !self.state.get_interest().get(*origin).covers(path) {
            (CloseCode::ProtocolViolation, format!("ANNOUNCE of track {path} is outside the interest set"))
        } else if !self.policy.publish.covers(path) {
            (CloseCode::Unauthorized, format!("track {path} is outside the publish grant"))
        } else if self.state.count_routes() >= self.policy.max_routes {
            (
                CloseCode::TooManyRoutes,
                format!("track {path} exceeds the limit of {} routes", self.policy.max_routes),
            )
        } else {
            return Ok(());
        };
        Err(CloseReason::new(code, detail))
    }

    pub(super) fn handle_unpark(
        &mut self,
        store: &mut TrackStore,
        origin: OriginFilter,
        runs: &[UnparkRun],
    ) -> Result<(), CloseReason> {
        let aliases = runs.iter().flat_map(UnparkRun::iter_aliases).take(SLICE_LENGTH);
        store.prefetch_tracks(&Vec::from_iter(aliases.filter_map(|alias| Some(self.aliases.get(&alias)?.0))));
        for run in runs {
            for alias in run.iter_aliases() {
                let (id, entry, state) = self.find_route(origin, alias)?;
                let path = &store[id].path;
                if state.is_active() || !self.state.get_interest().get(origin).covers(path) {
                    return Err(CloseReason::violation(format!(
                        "UNPARK of track {path}, which is active or uncovered"
                    )));
                }
                let join = run.join.unwrap_or_default();
                store.observe_join_point(id, join);
                self.activate_route(store, entry, origin, join.seq, RouteState::Live);
            }
        }
        Ok(())
    }

    fn activate_route(
        &mut self,
        store: &mut TrackStore,
        entry: EntryId,
        origin: OriginFilter,
        min_next_seq: Seq,
        state: RouteState,
    ) {
        self.set_route(store, entry, origin, Some(state));
        let InboundTrack { id, next_seq, .. } = &mut self.tracks[entry];
        *next_seq = min_next_seq.max(*next_seq);
        store.observe_inbound_route(*id, *next_seq);
        self.parked_paths.clear();
        self.events.push_back(RequesterEvent::RouteActivated { track: *id, entry, origin });
    }

    pub(super) fn handle_withdraw(
        &mut self,
        store: &mut TrackStore,
        origin: OriginFilter,
        alias: Alias,
    ) -> Result<(), CloseReason> {
        let (id, entry, state) = self.find_route(origin, alias)?;
        self.set_route(store, entry, origin, None);
        let is_last = self.tracks[entry].routes.is_empty();
        if is_last {
            self.tracks.remove(entry);
            self.aliases.remove(&alias);
            store.keep_withdrawn_gaps(id, self.fetches.remove_track(id));
        }
        self.events.push_back(RequesterEvent::RouteWithdrawn {
            track: id,
            was_active: state.is_active(),
            is_last,
        });
        Ok(())
    }

    fn find_route(
        &self,
        origin: OriginFilter,
        alias: Alias,
    ) -> Result<(TrackId, EntryId, RouteState), CloseReason> {
        let ids = self.aliases.get(&alias);
        let route = ids.and_then(|&(id, entry)| Some((id, entry, self.tracks[entry].routes.get(origin)?)));
        route.ok_or_else(|| {
            CloseReason::violation(format!("no route has `origin` {origin} and `alias` {alias}"))
        })
    }

    pub(super) fn set_route(
        &mut self,
        store: &TrackStore,
        entry: EntryId,
        origin: OriginFilter,
        state: Option<RouteState>,
    ) {
        let InboundTrack { id, alias, routes, .. } = &mut self.tracks[entry];
        self.state.set_route(routes, RouteKey { origin, alias: *alias, epoch: store[*id].epoch }, state);
    }
}
