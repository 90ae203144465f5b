//! Inbound routes: `ANNOUNCE`, `UNPARK` and `WITHDRAW`.

use super::{Requester, RequesterEvent};
use crate::Timestamp;
use crate::budget::SLICE_LENGTH;
use crate::context::Context;
use crate::interest::{RouteKey, Routes};
use crate::store::{EntryId, InboundPosition, TrackEntry, TrackId, TrackStore};
use crate::wire::RouteState;
use crate::wire::{Announce, UnparkRun};
use crate::{Alias, CloseCode, CloseReason, Epoch, Path, Scope, Seq};

/// A track's inbound state on one session. It exists while it has a route, and is read-only outside
/// its requester.
#[derive(Debug)]
pub struct InboundTrack {
    pub id: TrackId,
    /// The peer's number for the track.
    pub alias: Alias,
    /// The `seq` of the next live record.
    pub next_seq: Seq,
    pub routes: Routes,
    /// See [`Requester::update_rate_bucket`].
    pub(super) rate_bucket: u8,
}

impl InboundTrack {
    pub fn get_position(&self) -> InboundPosition {
        let is_held = self.routes.iter_active().any(|(_, state)| state == RouteState::Held);
        InboundPosition { next_seq: self.next_seq, is_held }
    }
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
        let Announce { scope, alias, ref path, epoch, next_seq, state, .. } = *announce;

        let entry = match self.aliases.get(&alias).copied() {
            Some((id, entry)) => {
                let (track, inbound) = (&store[id], &self.tracks[entry]);
                let is_same_track = track.epoch == epoch && track.path == *path;
                let is_change = inbound.routes.get(scope) != Some(state)
                    || state == RouteState::Detached
                    || announce.is_ended
                    || announce.end_seq > next_seq;
                (is_same_track && is_change && inbound.next_seq <= next_seq).then_some(entry)
            }
            None => {
                let id = store.insert(context, announce);
                // A cached epoch keeps its source, whatever `announce` says.
                crate::check_source_priority(
                    store[id].metadata.source.priority,
                    self.policy.max_source_priority,
                )?;
                self.tracks.find(id).is_none().then(|| {
                    let entry = self.tracks.insert(InboundTrack {
                        id,
                        alias,
                        next_seq,
                        routes: Routes::default(),
                        rate_bucket: 0,
                    });
                    self.bucket_counts[0] += 1;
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
        store.observe_announce(context.now, self.tracks[entry].id, announce);
        if self.tracks[entry].routes.get(scope) == Some(state) && scope.has_records() {
            // A repeated announcement means that the live stream waits for a repair.
            store.observe_inbound_route(self.tracks[entry].id, announce.end_seq);
        }
        self.activate_route(store, entry, scope, next_seq, state);
        Ok(())
    }

    #[inline]
    pub fn prefetch_route(&self, entry: EntryId) {
        self.tracks.prefetch(entry);
    }

    /// Returns whether the peer may make statements about the track with `path` and `epoch`.
    pub fn may_publish_epoch(&self, path: &Path, epoch: Epoch) -> bool {
        self.may_publish(path) && epoch.get_source_priority(path) <= self.policy.max_source_priority
    }

    fn check_announce(
        &self,
        Announce { scope, path, epoch, alias, metadata, .. }: &Announce,
    ) -> Result<(), CloseReason> {
        let (code, detail) = if path.is_root() {
            (CloseCode::MalformedPath, "`/` is not a track path".into())
        } else if !self.state.get_interest().get(*scope).covers(path) {
            (CloseCode::ProtocolViolation, format!("ANNOUNCE of track {path} is outside the interest set"))
        } else if !self.policy.publish.covers(path) {
            (CloseCode::Unauthorized, format!("track {path} is outside the publish grant"))
        } else if self.state.count_routes() >= self.policy.max_routes
            && self.find_route(*scope, *alias).is_err()
        {
            (
                CloseCode::TooManyRoutes,
                format!("track {path} exceeds the limit of {} routes", self.policy.max_routes),
            )
        } else {
            let priority = metadata.source.priority.max(epoch.get_source_priority(path));
            return crate::check_source_priority(priority, self.policy.max_source_priority);
        };
        Err(CloseReason::new(code, detail))
    }

    pub(super) fn handle_unpark(
        &mut self,
        now: Timestamp,
        store: &mut TrackStore,
        scope: Scope,
        new_state: RouteState,
        runs: &[UnparkRun],
    ) -> Result<(), CloseReason> {
        let aliases = runs.iter().flat_map(UnparkRun::iter_aliases).take(SLICE_LENGTH);
        store.prefetch_tracks(&Vec::from_iter(aliases.filter_map(|alias| Some(self.aliases.get(&alias)?.0))));
        for run in runs {
            for alias in run.iter_aliases() {
                let (id, entry, state) = self.find_route(scope, alias)?;
                let path = &store[id].path;
                if state.is_active() || !self.state.get_interest().get(scope).covers(path) {
                    return Err(CloseReason::violation(format!(
                        "UNPARK of track {path}, which is active or uncovered"
                    )));
                }
                let join = run.join.unwrap_or_default();
                store.observe_join_point(id, join, now);
                self.activate_route(store, entry, scope, join.seq, new_state);
            }
        }
        Ok(())
    }

    fn activate_route(
        &mut self,
        store: &mut TrackStore,
        entry: EntryId,
        scope: Scope,
        min_next_seq: Seq,
        state: RouteState,
    ) {
        self.set_route(store, entry, scope, Some(state));
        let InboundTrack { id, next_seq, .. } = &mut self.tracks[entry];
        *next_seq = min_next_seq.max(*next_seq);
        store.observe_inbound_route(*id, *next_seq);
        self.fetches.clear_cache_misses(*id);
        self.uncovered_paths.record_activation(store.get_index(), scope, &store[*id].path);
        self.events.push_back(RequesterEvent::RouteActivated { track: *id, entry, scope });
    }

    pub(super) fn handle_withdraw(
        &mut self,
        store: &mut TrackStore,
        scope: Scope,
        alias: Alias,
    ) -> Result<(), CloseReason> {
        let (id, entry, state) = self.find_route(scope, alias)?;
        self.set_route(store, entry, scope, None);
        let is_last = self.tracks[entry].routes.is_empty();
        if is_last {
            self.bucket_counts[usize::from(self.tracks.remove(entry).rate_bucket)] -= 1;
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

    fn find_route(&self, scope: Scope, alias: Alias) -> Result<(TrackId, EntryId, RouteState), CloseReason> {
        let ids = self.aliases.get(&alias);
        let route = ids.and_then(|&(id, entry)| Some((id, entry, self.tracks[entry].routes.get(scope)?)));
        route.ok_or_else(|| {
            CloseReason::violation(format!("no route has `scope` {scope} and `alias` {alias}"))
        })
    }

    pub(super) fn set_route(
        &mut self,
        store: &TrackStore,
        entry: EntryId,
        scope: Scope,
        state: Option<RouteState>,
    ) {
        let InboundTrack { id, alias, routes, .. } = &mut self.tracks[entry];
        self.state.set_route(routes, RouteKey { scope, alias: *alias, epoch: store[*id].epoch }, state);
    }
}
