//! Outbound routes: announcements, unparking and withdrawals (E6, E7, D3).

use smallvec::SmallVec;

use super::direction::RouteKey;
use super::schedule::Class;
use super::track::RouteState;
use super::{Availability, Plane, TrackId};
use crate::OriginId;
use crate::slot::Slot;
use crate::statistics::Counter;
use crate::wire::{Announce, PlaneKind, PlaneMessage, UnparkRun};

impl Plane {
    /// Writes the route changes of one slice of tracks, then `SYNCED` if that completes a listing.
    /// Returns the number of tracks visited.
    pub(super) fn write_routes(&mut self, slot: Slot, batch: &mut Vec<u8>, max_bytes: usize) -> usize {
        self.channels[slot.index()].outbound.listings.fill_slice(&self.tracks);
        let (mut unparked, mut visit_count) = (Vec::new(), 0);
        while batch.len() < max_bytes
            && let Some((id, is_sorted)) = self.channels[slot.index()].outbound.listings.pop_track()
        {
            self.reconcile_routes(slot, id, is_sorted, batch, &mut unparked);
            visit_count += 1;
        }
        write_unparks(self.kind, unparked, batch);
        self.write_synced(slot, batch);
        visit_count
    }

    /// Brings a track's routes on one session into line with its availability. It is idempotent.
    fn reconcile_routes(
        &mut self,
        slot: Slot,
        id: TrackId,
        is_sorted: bool,
        batch: &mut Vec<u8>,
        unparked: &mut Vec<(OriginId, UnparkRun)>,
    ) {
        let Some(track) = self.tracks.get(id) else { return };
        let is_between_relays = self.get_channel(slot).is_between_relays();
        let origins: SmallVec<[OriginId; 2]> =
            SmallVec::from_slice(if is_between_relays { &track.origins } else { &[OriginId::ANY] });
        // Announcements come first, so that the cursor runs on when a track changes origin (D9).
        let mut remaining: SmallVec<[(OriginId, Availability); 2]> = SmallVec::new();
        for origin in origins.iter().copied() {
            let (track, availability) = (&self.tracks[id], self.get_availability(id, origin));
            if track.needs_announcement(slot, origin, availability)
                && self.get_channel(slot).outbound.state.interest.get(origin).covers(&track.path)
            {
                if !is_sorted && self.schedule_older_epochs(slot, id) {
                    return;
                }
                if availability == Availability::Abandoned && self.defer_route_change(slot, id, origin) {
                    continue;
                }
                // `UNPARK` is written later, so it must be the track's only message in this slice.
                let is_abandoned = availability == Availability::Abandoned;
                let unparked = (origins.len() == 1 && !is_abandoned).then_some(&mut *unparked);
                self.activate_route(slot, id, origin, is_abandoned, batch, unparked);
            } else {
                remaining.push((origin, availability));
            }
        }
        for (origin, availability) in remaining {
            self.withdraw_route_if_due(slot, id, origin, availability, batch);
        }
    }

    /// If a track is new to the session and other epochs of its path have no active route there,
    /// queues them all, oldest first, and returns true. A subscriber that has started one epoch
    /// would pass over an older one (D10).
    fn schedule_older_epochs(&mut self, slot: Slot, id: TrackId) -> bool {
        if !self.tracks[id].shares_path || self.tracks[id].find_output(slot).is_ok() {
            return false;
        }
        let mut ids = self.tracks.list_epochs_of(id);
        ids.retain(|other| {
            let track = &self.tracks[*other];
            !track
                .find_output(slot)
                .is_ok_and(|index| track.outputs[index].routes.has_any(RouteState::Active))
        });
        if ids.len() > 1 {
            ids.sort_unstable_by_key(|other| (self.tracks[*other].start_micros, self.tracks[*other].alias));
            self.channels[slot.index()].outbound.listings.prepend_epochs(&ids);
        }
        ids.len() > 1
    }

    fn activate_route(
        &mut self,
        slot: Slot,
        id: TrackId,
        origin: OriginId,
        is_abandoned: bool,
        batch: &mut Vec<u8>,
        unparked: Option<&mut Vec<(OriginId, UnparkRun)>>,
    ) {
        let (track, outbound) = (&mut self.tracks[id], &mut self.channels[slot.index()].outbound);
        let index = track.find_output(slot).unwrap_or_else(|index| {
            track.insert_output(index, slot);
            outbound.tracks.insert(id);
            index
        });
        let resume_seq = outbound.resume_cursors.remove(&track.path, track.epoch).unwrap_or(0);
        let is_initial_listing = outbound.state.synced.len() == 0;
        let replay_seq =
            self.publisher.as_mut().and_then(|publisher| publisher.start_replay(track, is_initial_listing));
        let output = &mut track.outputs[index];
        let (old_cursor, join) = (output.cursor, track.join);
        if !output.routes.has_any(RouteState::Active) {
            let start_seq = old_cursor.max(join.seq.min(replay_seq.unwrap_or(u64::MAX)));
            self.statistics.add(Counter::ResumeCursorsUsed, (resume_seq > start_seq).into());
            output.cursor = start_seq.max(resume_seq);
            output.is_joining = output.cursor == join.seq;
        }
        let can_unpark = output.routes.get(origin) == Some(RouteState::Parked)
            && output.cursor == old_cursor.max(join.seq)
            // `UNPARK` cannot say that a track has ended, so the peer must have its end record.
            && (!track.is_ended || old_cursor > join.seq);
        let (alias, next_seq) = (track.alias, output.cursor);
        if let Some(unparked) = unparked.filter(|_| can_unpark) {
            let join = (join.seq >= old_cursor.max(1)).then_some(join);
            unparked.push((origin, UnparkRun { alias, count: 1, join }));
            self.statistics.increment(Counter::RoutesUnparked);
        } else {
            let (path, epoch, age, is_ended) =
                (track.path.clone(), track.epoch, track.get_age(self.now), track.is_ended);
            let announce =
                Announce { origin, alias, path, epoch, age, join, is_ended, is_abandoned, next_seq };
            PlaneMessage::Announce(announce).encode(self.kind, batch);
            self.statistics.increment(Counter::RoutesAnnounced);
        }
        if next_seq < track.get_known_end() {
            self.enqueue_output(id, index, Class::Join);
        }
        self.set_outbound_route(id, index, origin, Some(RouteState::Active));
        if is_abandoned {
            self.tracks[id].outputs[index].routes.mark_abandoned(origin);
        }
    }

    /// Returns whether an active route has records queued, and if so examines it again after them.
    /// They may exist nowhere else, so they go before any message that interrupts the track.
    fn defer_route_change(&mut self, slot: Slot, id: TrackId, origin: OriginId) -> bool {
        let Ok(index) = self.tracks[id].find_output(slot) else { return false };
        let output = &mut self.tracks[id].outputs[index];
        let is_deferred = output.is_queued && output.routes.is_active(origin);
        output.is_route_change_deferred |= is_deferred;
        self.statistics.add(Counter::WithdrawalsDeferred, is_deferred.into());
        is_deferred
    }

    fn withdraw_route_if_due(
        &mut self,
        slot: Slot,
        id: TrackId,
        origin: OriginId,
        availability: Availability,
        batch: &mut Vec<u8>,
    ) {
        let Ok(index) = self.tracks[id].find_output(slot) else { return };
        let output = &self.tracks[id].outputs[index];
        let counter = match output.routes.get(origin) {
            Some(RouteState::Parked) if self.now >= output.changed_at + self.timers.park_duration => {
                Counter::RoutesForgotten
            }
            Some(RouteState::Active) if availability == Availability::Gone => {
                if self.get_availability(id, OriginId::ANY) != Availability::Live
                    && self.defer_route_change(slot, id, origin)
                {
                    return;
                }
                Counter::RoutesWithdrawn
            }
            _ => return,
        };
        if self.tracks[id].outputs[index].has_fetches {
            self.enqueue_output(id, index, Class::Backlog);
        }
        self.statistics.increment(counter);
        self.set_outbound_route(id, index, origin, None);
        PlaneMessage::Withdraw { origin, alias: self.tracks[id].alias }.encode(self.kind, batch);
    }

    pub(super) fn set_outbound_route(
        &mut self,
        id: TrackId,
        index: usize,
        origin: OriginId,
        state: Option<RouteState>,
    ) {
        let track = &mut self.tracks[id];
        let (key, output) =
            (RouteKey { origin, alias: track.alias, epoch: track.epoch }, &mut track.outputs[index]);
        output.changed_at = self.now;
        track.has_expiring_outputs |= state != Some(RouteState::Active);
        self.channels[output.slot.index()].outbound.state.set_route(&mut output.routes, key, state);
    }
}

/// Writes one `UNPARK` for each origin, with consecutive aliases merged into runs.
fn write_unparks(plane: PlaneKind, mut unparked: Vec<(OriginId, UnparkRun)>, batch: &mut Vec<u8>) {
    unparked.sort_unstable_by_key(|(origin, run)| (*origin, run.alias));
    for routes in unparked.chunk_by(|left, right| left.0 == right.0) {
        let mut runs: Vec<UnparkRun> = Vec::new();
        for (_, run) in routes {
            match runs.last_mut() {
                Some(last) if last.alias + last.count == run.alias && last.join.or(run.join).is_none() => {
                    last.count += 1
                }
                _ => runs.push(*run),
            }
        }
        PlaneMessage::Unpark { origin: routes[0].0, runs }.encode(plane, batch);
    }
}
