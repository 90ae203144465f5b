//! The routes of local publishers: their stalls, holds and missing records (S2, D9).

use crate::Epoch;
use crate::InterestClass;
use crate::Path;
use crate::Prefix;
use crate::Scope;
use crate::Seq;
use crate::Source;
use crate::Timestamp;
use crate::budget::Work;
use crate::context::Context;
use crate::interest::Availability;
use crate::relay::demand::Change;
use crate::relay::forwarder::Forwarder;
use crate::relay::forwarder::ForwarderEvent;
use crate::relay::inbound_state::InboundState;
use crate::relay::listing_waits::ListingKey;
use crate::relay::scans::Scan;
use crate::responder::TrackProvider;
use crate::slot::Slot;
use crate::statistics::Counter;
use crate::store::{Eviction, TrackId};
use crate::timer::Timer;
use crate::wire::{Query, QueryBody, RouteState, SeekTarget, SessionMessage};
use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

/// Bounds the `SEEK`s for the backups of one path.
const MAX_PROBED_EPOCHS: usize = 8;

impl Forwarder {
    /// Follows the first route of a track on a session.
    pub(super) fn add_published_track(&mut self, context: &mut Context, slot: Slot, id: TrackId) {
        if self.inbound_state.fan_in.is_publisher(slot) {
            self.quotas.insert_track(id, slot);
            let track = &self.inbound_state.store[id];
            let has_records = track.known_end > Seq::ZERO;
            if has_records || track.get_age(context.now) > context.timers.heartbeat_interval {
                self.events.push_back(ForwarderEvent::TrackResumed);
            }
            let paths = self.inbound_state.stall_detector.insert_track(context.now, slot, track, has_records);
            self.inbound_state.stall_detector.monitor_track(context.now, &self.inbound_state.store, slot, id);
            self.refresh_local_paths(context, paths);
        }
    }

    pub(super) fn remove_supplier(
        &mut self,
        context: &mut Context,
        slot: Slot,
        id: TrackId,
        is_publisher: bool,
    ) {
        let InboundState { store, fan_in, stall_detector, .. } = &mut self.inbound_state;
        fan_in.remove_supplier(store, id, slot);
        self.pauses.remove_stream(id, slot);
        if is_publisher {
            stall_detector.remove_track(context, store, slot, id);
        }
    }

    /// Handles `SPLIT`.
    pub fn set_publisher_split(&mut self, slot: Slot, is_split: bool) {
        self.inbound_state.stall_detector.set_split(slot, is_split);
    }

    /// Handles `HANDOVER`, after which no source of the publisher in `slot` stalls before `deadline`.
    pub fn set_publisher_handover(&mut self, slot: Slot, deadline: Option<Timestamp>) {
        let deadlines = &mut self.inbound_state.stall_detector.handover_deadlines;
        match deadline {
            Some(deadline) => deadlines.insert(slot, deadline),
            None => deadlines.remove(&slot),
        };
    }

    /// Handles [`Timer::Stall`].
    pub fn check_source(&mut self, context: &mut Context, slot: Slot, source_id: u64) {
        if let Some(deadline) = self
            .inbound_state
            .stall_detector
            .handover_deadlines
            .get(&slot)
            .filter(|time| context.now < **time)
        {
            return context.timer_table.set(Timer::Stall(slot, source_id), *deadline);
        }
        let paths = self.inbound_state.stall_detector.handle_timeout(context, slot, source_id);
        self.refresh_local_paths(context, paths);
        for id in self.inbound_state.stall_detector.update_late_tracks(context.now, slot, source_id) {
            if self.inbound_state.is_held[id] {
                self.refresh_track(context, id);
            }
        }
        let failed_sources = self.list_failed_sources(context, slot, source_id);
        let InboundState { store, stall_detector, .. } = &mut self.inbound_state;
        for id in stall_detector.select_probed_tracks(context, store, slot, source_id) {
            if self.inbound_state.stall_detector.has_overdue_track(slot, source_id)
                && self.has_backup(context, slot, id, &failed_sources)
            {
                if self.inbound_state.stall_detector.is_split(slot) {
                    context.try_send_message(slot, SessionMessage::Yield { source_id });
                }
                let paths = self.inbound_state.stall_detector.yield_to_backup(
                    context,
                    slot,
                    &self.inbound_state.store[id],
                );
                return self.refresh_local_paths(context, paths);
            } else if self.inbound_state.stall_detector.lacks_history(slot, source_id) {
                self.probe_backups(context, id);
            }
        }
    }

    /// If the source has an overdue track, lists the sources with a stalled epoch of any of its continuous tracks.
    fn list_failed_sources(&self, context: &mut Context, slot: Slot, source_id: u64) -> BTreeSet<Source> {
        let InboundState { store, stall_detector, .. } = &self.inbound_state;
        if !stall_detector.has_overdue_track(slot, source_id) {
            return BTreeSet::new();
        }
        let scope = Scope::ANY.with_class(InterestClass::ROUTES_ONLY);
        (stall_detector.list_continuous_tracks(slot, source_id).into_iter())
            .flat_map(|id| self.list_running_epochs(context, &store[id].path))
            .filter(|id| self.inbound_state.get_availability(*id, scope) == Availability::Stalled)
            .map(|id| store[id].metadata.source)
            .collect()
    }

    /// Returns whether a lesser source, other than `failed_sources`, has a live or held epoch of the path of track `id`.
    fn has_backup(
        &self,
        context: &mut Context,
        slot: Slot,
        id: TrackId,
        failed_sources: &BTreeSet<Source>,
    ) -> bool {
        let (store, scope) = (&self.inbound_state.store, Scope::ANY.with_class(InterestClass::ROUTES_ONLY));
        let min_age = self.inbound_state.stall_detector.get_min_backup_age(
            context.now,
            slot,
            store[id].metadata.source.id,
        );
        self.list_running_epochs(context, &store[id].path).into_iter().any(|backup| {
            store[backup].metadata.source < store[id].metadata.source
                && store[backup].get_age(context.now) >= min_age
                && !failed_sources.contains(&store[backup].metadata.source)
                && self.inbound_state.get_availability(backup, scope) >= Availability::Held
        })
    }

    /// Returns a bounded number of the epochs of `path` that have not ended.
    fn list_running_epochs(&self, context: &mut Context, path: &Path) -> Vec<TrackId> {
        let store = &self.inbound_state.store;
        let ids = store.get_index().iter_epochs(path).inspect(|_| context.budget.spend(Work::Visit, 1));
        ids.filter(|id| !store[*id].is_ended && store[*id].has_inbound_route)
            .take(MAX_PROBED_EPOCHS)
            .collect()
    }

    /// Finds the newest record of each epoch that track `id` holds. Another origin is asked with `SEEK`.
    fn probe_backups(&mut self, context: &mut Context, id: TrackId) {
        let (path, rank) =
            (self.inbound_state.store[id].path.clone(), self.inbound_state.store[id].get_rank());
        for backup in self.list_running_epochs(context, &path) {
            let track = &self.inbound_state.store[backup];
            let (epoch, end_seq) = (track.epoch, track.known_end);
            let route = self
                .inbound_state
                .iter_selected_routes(backup, InterestClass::ROUTES_ONLY)
                .find(|route| route.state == RouteState::Held);
            match route.filter(|_| track.get_rank() < rank) {
                Some(route) if route.origin == self.inbound_state.local_origin => {
                    self.observe_backup(context, &path, epoch, end_seq)
                }
                Some(route) => {
                    let target = SeekTarget::Age(Duration::ZERO);
                    let body = QueryBody::Seek { path: path.clone(), epoch, target };
                    context.try_send_message(route.slot, Query::new(0, route.scope, body).into());
                }
                None => {}
            }
        }
    }

    /// Stalls the local sources of `path` that stay silent while the held `epoch` keeps writing.
    pub fn observe_backup(&mut self, context: &mut Context, path: &Path, epoch: Epoch, end_seq: Seq) {
        let Some(backup) = self.inbound_state.store.find(path, epoch) else { return };
        for id in self.list_running_epochs(context, path) {
            let Some(slot) = self.inbound_state.find_publisher(id) else { continue };
            let InboundState { store, stall_detector, .. } = &mut self.inbound_state;
            if store[id].get_rank() > store[backup].get_rank() {
                let paths =
                    stall_detector.observe_backup(context, slot, &store[id], (backup, epoch), end_seq);
                self.refresh_local_paths(context, paths);
            }
        }
    }

    #[inline]
    pub(super) fn refresh_local_paths(&mut self, context: &mut Context, paths: Option<Range<Path>>) {
        if let Some(paths) = paths {
            self.start_scan(context, Scan::RefreshUnlisted, self.inbound_state.local_origin.into(), paths);
        }
    }

    pub fn set_held(&mut self, context: &mut Context, id: TrackId, is_held: bool) {
        if self.inbound_state.is_held[id] != is_held {
            self.inbound_state.is_held[id] = is_held;
            context.statistics.add(Counter::TracksHeld, is_held.into());
            self.refresh_track(context, id);
        }
    }

    /// Changes this relay's own routes-only interest, which is expanded as a client's is.
    pub fn change_local_watch(&mut self, context: &mut Context, prefix: Prefix, change: Change) {
        let scope = Scope::ANY.with_class(InterestClass::ROUTES_ONLY);
        let key = ListingKey { prefix, slot: Slot::LOCAL, scope };
        if change == Change::Remove {
            self.listing_waits.remove(&key);
        }
        self.change_interest(context, key, change);
        context.schedule_work(Timer::ClientDemand(Slot::LOCAL));
    }

    /// Fetches from the publisher in `slot` every record of track `id` that it sent only to another relay.
    pub fn backfill_track(&mut self, context: &mut Context, slot: Slot, id: TrackId) {
        let InboundState { store, fan_in, stall_detector, .. } = &mut self.inbound_state;
        // A split publisher's links have no spare capacity, and a full cache would evict the records again.
        if fan_in[slot].get_track(id).is_some()
            && !stall_detector.is_split(slot)
            && matches!(store[id].eviction, None | Some(Eviction::Retention))
        {
            // Fetching the records that have expired here would duplicate them. A slow reader's group divides them.
            let is_expired = |hole: &std::ops::Range<crate::Seq>| {
                store[id].eviction.is_some() && (hole.start.0 == 0 || !store[id].has_skipped_records)
            };
            for seqs in Vec::from_iter(store[id].log.iter_holes().filter(|hole| !is_expired(hole))) {
                fan_in[slot].request_records(context, store, id, Scope::ANY, seqs);
            }
        }
    }
}
