//! Inbound routes: `ANNOUNCE`, `UNPARK` and `WITHDRAW`.

use super::channel::{Inbound, Policy};
use super::direction::RouteKey;
use super::track::{RouteState, Routes, Source};
use super::track_table::{SLICE_TRACK_COUNT, sort_ids};
use super::{Plane, TrackId};
use crate::slot::Slot;
use crate::wire::{Announce, UnparkRun};
use crate::{CloseCode, CloseReason, OriginId};

/// Exceeds the time for which relays hold an announcement before they write it.
const AGE_TOLERANCE_MICROS: i64 = 50_000;

impl Plane {
    pub(super) fn handle_announce(&mut self, slot: Slot, announce: Announce) -> Result<(), CloseReason> {
        self.check_announce(slot, &announce)?;
        let Announce { origin, alias, path, epoch, age, join, is_ended, is_abandoned, next_seq } = announce;
        let channel = &mut self.channels[slot.index()];
        let is_publisher = channel.policy.publisher.is_some();
        let id = self.tracks.insert(if is_publisher { self.local_origin } else { origin }, path, epoch);
        if let Some(publisher) = channel.policy.publisher {
            self.quotas.insert_track(id, publisher);
        }
        let track = &mut self.tracks[id];
        let is_consistent = match track.get_source(slot) {
            Some(source) => {
                let is_repeated =
                    source.routes.is_active(origin) && source.routes.is_abandoned(origin) == is_abandoned;
                source.alias == alias && !is_repeated && source.next_seq <= next_seq
            }
            None => !channel.inbound.aliases.contains_key(&alias),
        };
        if !is_consistent {
            let detail = format!(
                "ANNOUNCE of track {} with `alias` {alias} conflicts with an earlier one",
                track.path
            );
            return Err(CloseReason::violation(detail));
        }
        if channel.inbound.aliases.insert(alias, id).is_none() {
            track.sources.push(Source {
                slot,
                is_publisher,
                alias,
                next_seq,
                routes: Routes::default(),
                repairs: None,
            });
        }
        let is_new = track.start_micros == i64::MAX;
        track.observe_age(self.now, age);
        track.observe_join_point(join);
        track.is_ended |= is_ended;
        if is_new {
            self.order_new_epoch(id);
        }
        self.activate_inbound_route(slot, id, origin, next_seq, is_abandoned);
        Ok(())
    }

    /// Makes the new track `id` younger than the known epochs of about its age. Announcements that
    /// have waited in a stalled link arrive together, so only their order is reliable (D10).
    fn order_new_epoch(&mut self, id: TrackId) {
        let max_start = self.tracks[id].start_micros + AGE_TOLERANCE_MICROS;
        let starts = self
            .tracks
            .list_epochs_of(id)
            .into_iter()
            .map(|other| self.tracks[other].start_micros.saturating_add((other != id).into()));
        self.tracks[id].start_micros =
            starts.filter(|start| *start <= max_start).max().expect("the list includes `id`");
    }

    fn check_announce(&self, slot: Slot, announce: &Announce) -> Result<(), CloseReason> {
        let (channel, path) = (&self.channels[slot.index()], &announce.path);
        let (policy, state) = (&channel.policy, &channel.inbound.state);
        let (code, detail) = if path.is_root() {
            (CloseCode::MalformedPath, "`/` is not a track path".into())
        } else if !state.interest.get(announce.origin).covers(path) {
            (CloseCode::ProtocolViolation, format!("ANNOUNCE of track {path} is outside the interest set"))
        } else if announce.is_abandoned && policy.publisher.is_some() {
            (CloseCode::ProtocolViolation, format!("a publisher announces track {path} as abandoned"))
        } else if !policy.publish.covers(path) {
            (CloseCode::Unauthorized, format!("track {path} is outside the publish grant"))
        } else if state.route_count + state.parked_route_count >= policy.max_routes {
            (
                CloseCode::TooManyRoutes,
                format!("track {path} exceeds the limit of {} routes", policy.max_routes),
            )
        } else {
            return policy
                .publisher
                .map_or(Ok(()), |publisher| self.check_quotas(publisher, path, announce.epoch));
        };
        Err(CloseReason::new(code, detail))
    }

    pub(super) fn handle_unpark(
        &mut self,
        slot: Slot,
        origin: OriginId,
        runs: &[UnparkRun],
    ) -> Result<(), CloseReason> {
        let aliases = runs.iter().flat_map(|run| run.alias..run.alias + run.count).take(SLICE_TRACK_COUNT);
        let ids = aliases.filter_map(|alias| self.get_channel(slot).inbound.aliases.get(&alias).copied());
        self.tracks.prefetch_routes(&Vec::from_iter(ids));
        for run in runs {
            for alias in run.alias..run.alias + run.count {
                let (id, state) = self.find_inbound_route(slot, origin, alias)?;
                let (track, interest) =
                    (&mut self.tracks[id], &self.channels[slot.index()].inbound.state.interest);
                if state != RouteState::Parked || !interest.get(origin).covers(&track.path) {
                    return Err(CloseReason::violation(format!(
                        "UNPARK of track {}, which is active or uncovered",
                        track.path
                    )));
                }
                let join = run.join.unwrap_or_default();
                track.observe_join_point(join);
                self.activate_inbound_route(slot, id, origin, join.seq, false);
            }
        }
        Ok(())
    }

    fn activate_inbound_route(
        &mut self,
        slot: Slot,
        id: TrackId,
        origin: OriginId,
        min_next_seq: u64,
        is_abandoned: bool,
    ) {
        let source = self.set_inbound_route(slot, id, origin, Some(RouteState::Active));
        source.next_seq = source.next_seq.max(min_next_seq);
        if is_abandoned {
            source.routes.mark_abandoned(origin);
        }
        self.channels[slot.index()].inbound.parked_paths.clear();
        self.refresh_track(id);
    }

    pub(super) fn handle_withdraw(
        &mut self,
        slot: Slot,
        origin: OriginId,
        alias: u64,
    ) -> Result<(), CloseReason> {
        let (id, state) = self.find_inbound_route(slot, origin, alias)?;
        if self.set_inbound_route(slot, id, origin, None).routes.is_empty() {
            let source = self.remove_source(slot, id);
            let inbound = &mut self.channels[slot.index()].inbound;
            inbound.aliases.remove(&alias);
            for fetch_id in source.repairs.iter().flat_map(|repairs| repairs.iter_fetch_ids()) {
                inbound.fetches.remove(&fetch_id);
            }
            self.keep_withdrawn_gaps(id, source.repairs);
            if source.is_publisher {
                self.adopt_withdrawn_track(id);
            }
        }
        if state == RouteState::Active {
            self.refresh_track(id);
        }
        Ok(())
    }

    fn find_inbound_route(
        &self,
        slot: Slot,
        origin: OriginId,
        alias: u64,
    ) -> Result<(TrackId, RouteState), CloseReason> {
        let id = self.channels[slot.index()].inbound.aliases.get(&alias);
        let route = id.and_then(|id| Some((*id, self.tracks[*id].get_source(slot)?.routes.get(origin)?)));
        route.ok_or_else(|| {
            CloseReason::violation(format!("no route has `origin` {origin} and `alias` {alias}"))
        })
    }

    fn set_inbound_route(
        &mut self,
        slot: Slot,
        id: TrackId,
        origin: OriginId,
        state: Option<RouteState>,
    ) -> &mut Source {
        let epoch = self.tracks[id].epoch;
        let source = self.tracks[id].get_source_mut(slot).expect("`Inbound::aliases` lists the sources");
        let key = RouteKey { origin, alias: source.alias, epoch };
        self.channels[slot.index()].inbound.state.set_route(&mut source.routes, key, state);
        source
    }

    fn remove_source(&mut self, slot: Slot, id: TrackId) -> Source {
        let sources = &mut self.tracks[id].sources;
        let index = sources.iter().position(|source| source.slot == slot);
        sources.remove(index.expect("`Inbound::aliases` lists the sources"))
    }

    pub(super) fn remove_inbound(&mut self, slot: Slot, inbound: Inbound, policy: &Policy) {
        for id in sort_ids(inbound.iter_tracks()) {
            if self.remove_source(slot, id).is_publisher {
                self.adopt_orphaned_track(id);
            }
        }
        if policy.publisher.is_none() {
            for (origin, prefixes) in inbound.state.interest.iter() {
                prefixes.iter().for_each(|prefix| self.refresh_tracks(origin, prefix));
            }
        }
    }
}
