//! Outbound routes: announcements, unparking, withdrawals and `SYNCED` (E5 to E7, D3).

use crate::wire::RouteState;
use smallvec::SmallVec;

use super::cursor::{AnnouncedExtent, CursorState};
use super::resume_cursors::ResumeCursor;
use super::scheduler::Class;
use super::{Cursor, Responder, ResponderEvent, TrackProvider};
use crate::batch::Batch;
use crate::budget::{SLICE_LENGTH, Work};
use crate::context::Context;
use crate::interest::{Availability, InterestSet};
use crate::limits::MAX_FRAGMENT_BYTES;
use crate::stall_detector::MIN_PAST_STALL;
use crate::statistics::Counter;
use crate::store::{EntryId, Track, TrackId, TrackStore};
use crate::timer::Timer;
use crate::wire::{AgeTiming, TrackMessage, UnparkRun};
use crate::{Alias, Path, Prefix, Scope, Seq};

/// The epochs of its paths can extend a slice without limit. `UNPARK` takes at most 39 bytes for a
/// track, so this bounds both the work of a call and the excess of its batch.
const MAX_VISIT_COUNT: usize = 2 * SLICE_LENGTH;

/// A full batch still takes this many remaining epochs of one path, up to the size of one record. If records separated
/// their announcements on a slow link, a subscriber would replace the later epoch with an earlier one (S3).
const MAX_ADJACENT_EPOCHS: usize = 128;

/// How often a deferred announcement is examined.
const DEFERRAL_INTERVAL: std::time::Duration = std::time::Duration::from_millis(100);

/// The output for one slice of tracks. `UNPARK` comes last, so that consecutive aliases form runs.
struct RouteOutput<'a, 'b> {
    batch: &'a mut Batch<'b>,
    unparked: Vec<((Scope, RouteState), UnparkRun)>,
    last_timing: Option<AgeTiming>,
    /// A member of the interest set, which spares most tracks of the slice a search.
    covering_prefix: Option<(Scope, Prefix)>,
}

impl<'b> RouteOutput<'_, 'b> {
    fn is_covered(&mut self, interest: &InterestSet, scope: Scope, path: &Path) -> bool {
        self.covering_prefix.as_ref().is_some_and(|key| key.0 == scope && key.1.contains(path))
            || (interest.get(scope).find_covering(path))
                .map(|prefix| self.covering_prefix = Some((scope, prefix.clone())))
                .is_some()
    }

    /// Returns the batch for a message about the track with `alias`, after any `UNPARK` that is pending for that track.
    fn prepare_message(&mut self, alias: Alias) -> &mut Batch<'b> {
        if self.unparked.iter().any(|(_, run)| run.alias == alias) {
            self.write_unparks();
        }
        self.batch
    }

    fn write_unparks(&mut self) {
        self.unparked.sort_unstable_by_key(|(key, run)| (*key, run.alias));
        for routes in self.unparked.chunk_by(|left, right| left.0 == right.0) {
            let mut runs: Vec<UnparkRun> = Vec::new();
            for (_, run) in routes {
                match runs.last_mut() {
                    Some(last)
                        if last.alias + last.count == run.alias && last.join.or(run.join).is_none() =>
                    {
                        last.count += 1
                    }
                    _ => runs.push(*run),
                }
            }
            let (scope, state) = routes[0].0;
            self.batch.write_message(TrackMessage::Unpark { scope, state, runs });
        }
        self.unparked.clear();
    }
}

impl Responder {
    /// Returns whether the peer's `prefix` still awaits `SYNCED`.
    pub fn has_listing(&self, scope: Scope, prefix: &Prefix) -> bool {
        self.listings.contains(&(scope, prefix.clone()))
    }

    /// Lets the listing of the peer's `prefix` end with `SYNCED`, because `origins` are all synced.
    pub fn allow_synced(&mut self, context: &mut Context, scope: Scope, prefix: Prefix, scopes: &[Scope]) {
        if self.listings.allow_synced((scope, prefix), scopes) {
            context.urgent.push(self.slot);
        }
    }

    /// Schedules an announcement of `track`, which the peer's `prefix` covers, unless the peer has its `state`.
    pub fn schedule_announcement(
        &mut self,
        context: &mut Context,
        (id, track): (TrackId, &Track),
        (scope, prefix): (Scope, &Prefix),
        state: RouteState,
    ) {
        match self.cursors.get(id) {
            Some(cursor) if !cursor.needs_announcement(track, scope, state) => return,
            Some(cursor) if scope.has_records() => {
                if let (Some(RouteState::Live), RouteState::Stalled)
                | (Some(RouteState::Held), RouteState::Live) = (cursor.routes.get(scope), state)
                {
                    self.switched_routes.insert((id, scope));
                }
            }
            None if track.is_ended || state == RouteState::Detached => {
                if self.stopped_tracks.len() < self.policy.max_routes {
                    self.stopped_tracks.insert(id);
                } else {
                    self.events.push_back(ResponderEvent::RouteRefused { scope, path: track.path.clone() });
                }
            }
            _ => {}
        }
        self.scheduled_epochs.extend(track.path_id.map(|path_id| (path_id, id)));
        if self.state.get_synced().get(scope).covers(&track.path) {
            self.listings.insert_changed_track(id);
        } else {
            self.listings.insert_listed_track((scope, prefix.clone()), id);
        }
        context.urgent.push(self.slot);
    }

    /// Returns whether track `id` has stopped, and its first announcement is still queued.
    pub fn has_queued_announcement(&self, id: TrackId) -> bool {
        self.stopped_tracks.contains(&id) || self.deferred_tracks.contains(&id)
    }

    /// Schedules the announcements that have waited for an earlier epoch. Those that still must are deferred again.
    pub fn retry_deferred_announcements(&mut self, context: &mut Context, store: &TrackStore) {
        if self.deferred_tracks.is_empty() {
            return;
        }
        context.budget.spend(Work::Visit, self.deferred_tracks.len());
        for id in std::mem::take(&mut self.deferred_tracks) {
            let Some(track) = store.get(id) else { continue };
            self.stopped_tracks.insert(id);
            self.scheduled_epochs.extend(track.path_id.map(|path_id| (path_id, id)));
            self.listings.insert_changed_track(id);
        }
        context.urgent.push(self.slot);
    }

    /// Schedules the withdrawal of a cursor's route from `origin`, if that is active.
    pub fn schedule_withdrawal(&mut self, context: &mut Context, entry: EntryId, scope: Scope) {
        if self.cursors[entry].routes.is_active(scope) {
            self.listings.insert_changed_track(self.cursors[entry].track);
            context.urgent.push(self.slot);
        }
    }

    /// Writes the route changes of one slice of tracks, then `SYNCED` if that completes a listing.
    pub(super) fn write_routes(
        &mut self,
        context: &mut Context,
        provider: &impl TrackProvider,
        batch: &mut Batch<'_>,
    ) {
        let mut visit_count = self.listings.fill_slice(provider.get_store(), self.state.get_synced());
        provider.prefetch_availability(self.listings.get_slice());
        self.prefetch_cursors(self.listings.get_slice());
        let old_change_count = self.state.count_route_changes();
        let covering_prefix = self.listings.get_served_prefix().cloned();
        let mut output = RouteOutput { batch, unparked: Vec::new(), last_timing: None, covering_prefix };
        while output.batch.has_capacity()
            && visit_count < MAX_VISIT_COUNT
            && let Some((id, is_sorted)) = self.listings.pop_track()
        {
            self.reconcile_routes(context, provider, id, is_sorted, &mut output);
            visit_count += 1;
        }
        let max_length = output.batch.len() + MAX_FRAGMENT_BYTES;
        while (1..=MAX_ADJACENT_EPOCHS).contains(&self.listings.count_sorted_epochs())
            && output.batch.len() < max_length
            && let Some((id, is_sorted)) = self.listings.pop_track()
        {
            self.reconcile_routes(context, provider, id, is_sorted, &mut output);
            visit_count += 1;
        }
        output.write_unparks();
        self.write_synced(context, provider, batch);
        if !self.listings.has_output() {
            self.scheduled_epochs.clear();
            self.stopped_tracks.clear();
            self.switched_routes.clear();
        }
        context.budget.spend(Work::Visit, visit_count);
        context
            .budget
            .spend(Work::Change, 1 + (self.state.count_route_changes() - old_change_count) as usize);
    }

    fn write_synced(&mut self, context: &mut Context, provider: &impl TrackProvider, batch: &mut Batch<'_>) {
        let Some((key, scopes)) = self.listings.finish_slice() else { return };
        // A marker or a path change may have unsynced an upstream while the listing waited for the socket.
        if scopes.iter().all(|scope| provider.is_synced(*scope, &key.1)) {
            self.listings.remove(&key);
            let (scope, prefix) = key;
            self.state.mark_synced(context, scope, prefix.clone());
            self.join_spans.handle_synced(&mut context.joins.history, context.now, scope, &prefix);
            batch.write_message(TrackMessage::Synced { scope, prefix });
        } else {
            self.events.push_back(ResponderEvent::ListingUnsynced { scope: key.0, prefix: key.1 });
        }
    }

    /// Brings a track's routes into line with its availability. It is idempotent.
    fn reconcile_routes(
        &mut self,
        context: &mut Context,
        provider: &impl TrackProvider,
        id: TrackId,
        is_sorted: bool,
        output: &mut RouteOutput<'_, '_>,
    ) {
        let Some(track) = provider.get_store().get(id) else { return };
        let mut scopes = SmallVec::<[Scope; 2]>::new();
        for class in self.classes.iter() {
            match self.policy.names_origins {
                true => scopes.extend(track.origins.iter().map(|origin| Scope::new(*origin, class))),
                false => scopes.push(Scope::ANY.with_class(class)),
            }
        }
        let mut entry = self.cursors.find(id);
        if self.deferred_tracks.remove(&id) {
            self.stopped_tracks.insert(id);
        }
        // A peer that is not yet synced gets its `SYNCED` only after the same listings.
        let is_deferred = |scope: &Scope| {
            provider.awaits_earlier_epoch(id, *scope)
                && self.state.get_synced().get(*scope).covers(&track.path)
        };
        // A pending track is not announced anew, and would expire with no further visit.
        let is_pending = || {
            let availabilities =
                scopes.iter().map(|scope| self.get_permitted_availability(provider, id, *scope));
            self.stopped_tracks.contains(&id)
                && availabilities.clone().any(|availability| availability == Availability::Pending)
                && availabilities.filter_map(Availability::to_announced_state).next().is_none()
        };
        if entry.is_none() && !self.policy.names_origins && (scopes.iter().any(is_deferred) || is_pending()) {
            context.timer_table.set_if_earlier(Timer::NewClaims, context.now + DEFERRAL_INTERVAL);
            self.stopped_tracks.remove(&id);
            if self.deferred_tracks.is_empty() {
                self.events.push_back(ResponderEvent::AnnouncementDeferred);
            }
            self.deferred_tracks.insert(id);
            return;
        }
        // Announcements come first, so that the cursor runs on when a track changes origin (D9).
        let mut remaining: SmallVec<[(Scope, Availability); 2]> = SmallVec::new();
        for scope in scopes.iter().copied() {
            let old_state = entry.and_then(|entry| self.cursors[entry].routes.get(scope));
            let was_switched = self.switched_routes.remove(&(id, scope));
            // The expiry of a parked route does not depend on its availability.
            if old_state == Some(RouteState::Parked)
                && !output.is_covered(self.state.get_interest(), scope, &track.path)
            {
                remaining.push((scope, Availability::Gone));
                continue;
            }
            let availability = self.get_permitted_availability(provider, id, scope);
            // A relay's track that has expired in the queue is announced and then withdrawn, so that it is named (P4).
            let has_expired = availability == Availability::Gone
                && entry.is_none()
                && !track.origins.is_empty()
                && self.stopped_tracks.contains(&id)
                && !self.is_withheld(provider.get_store(), id, scope)
                && scope.has_records();
            let availability = if has_expired { Availability::Detached } else { availability };
            // A switch that was undone in the queue is announced as a stall, or the peer would ask for no backup (D8).
            let has_switched_back = was_switched
                && old_state.is_some_and(|state| availability.to_announced_state() == Some(state));
            let availability = if has_switched_back { Availability::Stalled } else { availability };
            if availability == Availability::Gone && old_state.is_none() {
                self.write_unannounced_denial(context, provider, id, scope, output.batch);
            }
            let Some(state) = availability.to_announced_state().filter(|state| {
                entry.is_none_or(|entry| self.cursors[entry].needs_announcement(track, scope, *state))
                    && output.is_covered(self.state.get_interest(), scope, &track.path)
            }) else {
                remaining.push((scope, availability));
                continue;
            };
            if old_state.is_none()
                && self.state.count_routes() >= self.policy.max_routes
                && !self.withdraw_parked_route(context, provider.get_store(), output.batch)
            {
                self.events.push_back(ResponderEvent::RouteRefused { scope, path: track.path.clone() });
                continue;
            }
            if !old_state.is_some_and(RouteState::is_active)
                && !is_sorted
                && self.schedule_older_epochs(provider.get_store(), id, scope)
            {
                return;
            }
            let entry = *entry.get_or_insert_with(|| self.insert_cursor(id));
            // `UNPARK` has no `end_seq`, without which the long open group of a held track could replace no stall (D8).
            let hides_records = state == RouteState::Held
                && scope.has_records()
                && track.known_end > track.join.seq + 1
                && context.now >= track.get_join_time(context.now) + MIN_PAST_STALL;
            // A slice may visit a track twice, and would then announce it to revoke a cache miss.
            let may_unpark = old_state == Some(RouteState::Parked)
                && !hides_records
                && self.cursors[entry].announced_extent != AnnouncedExtent::CacheMiss;
            let unpark_run =
                self.position_cursor(context, provider, track, entry, scope).filter(|_| may_unpark);
            let next_seq = self.cursors[entry].next_seq;
            if let Some(run) = unpark_run {
                output.unparked.push(((scope, state), run));
                // The epochs of one path must keep their order (S3).
                if track.path_id.is_some() {
                    output.write_unparks();
                }
                context.statistics.increment(Counter::RoutesUnparked);
            } else {
                self.cursors[entry].announced_extent =
                    if track.is_ended { AnnouncedExtent::End } else { AnnouncedExtent::Unknown };
                let mut announce = track.to_announce(context.now, scope, state, next_seq);
                let first_allowed = self.get_first_allowed(provider.get_store(), id);
                if first_allowed != announce.metadata.first_allowed {
                    announce.metadata.to_mut().first_allowed = first_allowed;
                }
                if scope.has_records() {
                    announce.group_runs = provider.get_store().list_group_runs(id);
                }
                if std::mem::replace(&mut output.last_timing, announce.timing) == announce.timing {
                    announce.timing = None;
                }
                output.prepare_message(track.alias).write_announce(&announce);
                context.statistics.increment(Counter::RoutesAnnounced);
            }
            if next_seq < track.known_end {
                self.enqueue_cursor(context, entry, Class::Join);
            }
            self.set_route(context, track, entry, scope, Some(state));
            self.uncovered_paths.record_activation(provider.get_store().get_index(), scope, &track.path);
            if has_expired || has_switched_back {
                self.listings.insert_changed_track(id);
            }
        }
        self.stopped_tracks.remove(&id);
        let Some(entry) = entry else { return };
        for (scope, availability) in remaining {
            if self.try_withdraw_route(context, provider, entry, scope, availability) {
                self.write_denial(provider.get_store(), id, scope, output.batch);
                output
                    .prepare_message(track.alias)
                    .write_message(TrackMessage::Withdraw { scope, alias: track.alias });
            }
        }
    }

    /// If other epochs of the path of track `id` have no active route in `scope`, queues them all, oldest
    /// first, and returns true. A subscriber that has started one epoch would pass over an older one (S3).
    fn schedule_older_epochs(&mut self, store: &TrackStore, id: TrackId, scope: Scope) -> bool {
        let (path, Some(path_id)) = (&store[id].path, store[id].path_id) else { return false };
        let keys = (path_id, TrackId::default())..=(path_id, TrackId::MAX);
        let scheduled = Vec::from_iter(self.scheduled_epochs.extract_if(keys, |_| true).map(|key| key.1));
        // Once the path is listed, an epoch needs an announcement only if one has been scheduled.
        let mut ids = match self.state.get_synced().get(scope).covers(path) {
            true => Vec::from_iter(scheduled.into_iter().chain(store.get_initial_track(path_id))),
            false => Vec::from_iter(store.get_index().iter_epochs(path)),
        };
        ids.retain(|other| {
            *other != id
                && store.get(*other).is_some_and(|track| track.path_id == Some(path_id))
                && self.cursors.get(*other).is_none_or(|cursor| !cursor.routes.is_active(scope))
        });
        if ids.is_empty() {
            return false;
        }
        ids.push(id);
        store.sort_epochs(&mut ids);
        ids.dedup();
        self.listings.prepend_epochs(&ids);
        true
    }

    /// Sets where the live stream of a route that is being activated starts (D3). Returns the `UNPARK`
    /// run that says so, if one can.
    fn position_cursor(
        &mut self,
        context: &mut Context,
        provider: &impl TrackProvider,
        track: &Track,
        entry: EntryId,
        scope: Scope,
    ) -> Option<UnparkRun> {
        let ResumeCursor { seq: resume_seq, required_until } =
            self.resume_cursors.remove(track).unwrap_or_default();
        let first_allowed = self.get_first_allowed(provider.get_store(), self.cursors[entry].track);
        let cursor = &mut self.cursors[entry];
        let (old_seq, join) = (cursor.next_seq, track.join);
        if !cursor.routes.has_live_stream() {
            // The peer may have the track from the publisher's new origin. Otherwise it fetches (P6).
            let is_copy = self.policy.names_origins
                && !track.is_ended
                && provider.get_availability(cursor.track, scope) == Availability::Detached;
            let is_required = !is_copy && context.now < required_until;
            let start_seq = old_seq.max(first_allowed.seq).max(if is_copy {
                track.known_end
            } else if is_required {
                resume_seq
            } else if matches!(cursor.routes.get(scope), None | Some(RouteState::Held)) {
                // The peer of a held route may be fetching the open group, or have fetched it.
                let fetch_ends = self.fetches.get_jobs(cursor.track).iter().map(|job| job.seqs.end);
                let fetch_ends = fetch_ends.chain([self.held_fetches.get_repaired_end(cursor.track)]);
                let fetch_end = fetch_ends.max().unwrap_or_default().min(track.known_end);
                provider.get_start_seq(context, track, scope).max(fetch_end)
            } else {
                join.seq
            });
            let is_used = resume_seq > start_seq || is_required && resume_seq != join.seq;
            context.statistics.add(Counter::ResumeCursorsUsed, is_used.into());
            cursor.next_seq = start_seq.max(resume_seq);
            // A new session may not last for another round trip, so the peer's fetch is anticipated.
            if (Seq(1)..start_seq).contains(&resume_seq)
                && self.state.totals.payload_bytes == 0
                && scope.has_records()
                && track.log.get(resume_seq).is_none()
                && provider.get_availability(cursor.track, scope) != Availability::Held
            {
                let (scopes, seqs) = (smallvec::smallvec![scope], resume_seq..start_seq);
                self.events.push_back(ResponderEvent::RecordsMissing(super::MissingRecords {
                    track: cursor.track,
                    scopes,
                    seqs,
                    is_joining: false,
                }));
            }
            cursor.state = if cursor.next_seq == join.seq { CursorState::Joining } else { CursorState::Live };
        }
        // `UNPARK` cannot say that a track has ended, so the peer must have its end record.
        (cursor.next_seq == old_seq.max(join.seq) && (!track.is_ended || old_seq > join.seq)).then(|| {
            UnparkRun {
                alias: track.alias,
                count: 1,
                join: (join.seq >= old_seq.max(Seq(1))).then_some(join),
            }
        })
    }

    /// Returns whether an active route has records queued, and if so examines it again after them.
    /// They may exist nowhere else, so they go before the withdrawal.
    fn defer_withdrawal(&mut self, context: &mut Context, entry: EntryId, scope: Scope) -> bool {
        let is_deferred =
            self.scheduler.flags.is_queued(entry) && self.cursors[entry].routes.is_active(scope);
        if is_deferred {
            self.scheduler.flags.defer_withdrawal(entry);
            context.statistics.increment(Counter::WithdrawalsDeferred);
        }
        is_deferred
    }

    /// Frees capacity for a new route. Returns false if no route is parked.
    #[cold]
    fn withdraw_parked_route(
        &mut self,
        context: &mut Context,
        store: &TrackStore,
        batch: &mut Batch<'_>,
    ) -> bool {
        while self.state.has_parked_routes() {
            if self.parked_tracks.is_empty() {
                context.budget.spend(Work::Read, self.cursors.len());
                self.parked_tracks = self
                    .cursors
                    .iter()
                    .filter(|cursor| cursor.routes.has_parked())
                    .map(|cursor| cursor.track)
                    .collect();
            }
            let Some(id) = self.parked_tracks.pop() else { break };
            if let Some(entry) = self.cursors.find(id)
                && let Some(scope) = self.cursors[entry].routes.find_parked()
            {
                context.statistics.increment(Counter::RoutesForgotten);
                self.deactivate_route(context, &store[id], entry, scope, None);
                batch.write_message(TrackMessage::Withdraw { scope, alias: store[id].alias });
                return true;
            }
        }
        false
    }

    /// Removes a route that is gone, or has been parked for `park_duration`. Returns whether it did.
    fn try_withdraw_route(
        &mut self,
        context: &mut Context,
        provider: &impl TrackProvider,
        entry: EntryId,
        scope: Scope,
        availability: Availability,
    ) -> bool {
        let Cursor { track: id, ref routes, .. } = self.cursors[entry];
        let counter = match routes.get(scope) {
            Some(RouteState::Parked)
                if self.has_parking_expired(context, provider.get_store(), entry, scope) =>
            {
                Counter::RoutesForgotten
            }
            Some(state) if state.is_active() && availability == Availability::Gone => {
                if !provider.has_other_origin(id, scope)
                    && !self.is_withheld(provider.get_store(), id, scope)
                    && self.defer_withdrawal(context, entry, scope)
                {
                    return false;
                }
                Counter::RoutesWithdrawn
            }
            _ => return false,
        };
        context.statistics.increment(counter);
        self.deactivate_route(context, &provider.get_store()[id], entry, scope, None);
        true
    }
}
