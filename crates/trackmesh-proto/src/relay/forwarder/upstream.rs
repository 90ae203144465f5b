//! The input, output and events of a plane's requesters, and the choice between them.

use std::ops::Range;

use super::{Forwarder, ForwarderEvent};
use crate::batch::Batch;
use crate::context::{Channel, Context};
use crate::relay::local_tracks::LocalState;
use crate::relay::scans::Scan;
use crate::relay::supply::Supply;
use crate::relay::upstream::UpstreamEvent;
use crate::requester::{ReceivedRecord, RequesterEvent};
use crate::responder::{MissingRecords, NewRecord};
use crate::routing::{Router, Upstream};
use crate::slot::Slot;
use crate::store::TrackId;
use crate::wire::{PlaneKind, PlaneMessage, Record, RecordKind};
use crate::{CloseReason, OriginFilter, OriginId, Path, Prefix};

impl Forwarder {
    #[inline]
    pub fn prefetch_records(&self, slot: Slot, input: &[u8]) -> usize {
        if !self.supply.store.exceeds_cpu_cache() {
            return 0;
        }
        self.supply.fan_in[slot]
            .prefetch_records(&self.supply.store, input, |id, stage| self.fan_out.prefetch_cursors(id, stage))
    }

    #[inline]
    pub fn handle_record(
        &mut self,
        context: &mut Context,
        slot: Slot,
        record: &Record<'_>,
        encoded_bytes: usize,
    ) -> Result<(), CloseReason> {
        let ReceivedRecord { track: id, seq, is_repair, is_new } =
            self.supply.fan_in[slot].handle_record(context, &mut self.supply.store, record, encoded_bytes)?;
        if is_repair {
            self.handle_requester_events(context, slot);
        }
        if is_new && matches!(record.kind, RecordKind::End { .. }) {
            self.events.push_back(ForwarderEvent::TrackChanged(id));
        }
        if is_new && self.fan_out.has_cursors(id) {
            self.fan_out.handle_record(
                context,
                id,
                &NewRecord::new(&self.supply.store[id], seq, record, is_repair),
            );
        }
        Ok(())
    }

    pub(super) fn handle_response(
        &mut self,
        context: &mut Context,
        slot: Slot,
        message: PlaneMessage,
    ) -> Result<(), CloseReason> {
        if let PlaneMessage::Announce(announce) = &message {
            let session = (slot, &self.supply.fan_in[slot]);
            self.quotas.check_announce(&context.limits, &self.supply.store, session, announce)?;
        }
        let result = self.supply.fan_in[slot].handle_message(context, &mut self.supply.store, message);
        self.handle_requester_events(context, slot);
        result
    }

    pub(super) fn advance_inbound_cut(
        &mut self,
        context: &mut Context,
        slot: Slot,
        origin: OriginFilter,
    ) -> Result<(), CloseReason> {
        self.supply.fan_in[slot].advance_cut(context, &self.supply.store)?;
        self.handle_requester_events(context, slot);
        if let (Some(origin), None) = (origin.get_origin(), self.supply.fan_in[slot].get_cut_origin()) {
            // Between two slices, a listing may have found coverage unsynced that the edit keeps.
            self.release_listings(context, origin, &Prefix::root());
        }
        Ok(())
    }

    fn handle_requester_events(&mut self, context: &mut Context, slot: Slot) {
        while let Some(event) = self.supply.fan_in[slot].poll_event() {
            let Supply { local_origin, store, fan_in, .. } = &mut self.supply;
            match event {
                RequesterEvent::EditApplied { origin } => {
                    // The uncovered routes are held downstream (E7).
                    self.park_routes(context, Channel { slot, plane: self.plane });
                    if self.supply.upstreams.get_interest(slot).has_large_changes() {
                        context.urgent.push(slot);
                    }
                    origin.get_origin().into_iter().for_each(|origin| self.advance_handover(context, origin));
                }
                RequesterEvent::Synced { origin, prefix, listed_paths } => {
                    // No route is held for a publisher's listing, and no listing waits for it.
                    let Some(origin) = origin.get_origin() else { continue };
                    listed_paths
                        .into_iter()
                        .for_each(|paths| self.start_scan(context, Scan::RefreshUnlisted, origin, paths));
                    self.release_listings(context, origin, &prefix);
                }
                RequesterEvent::RouteActivated { track, entry, origin } => {
                    store.add_origin(track, origin.get_origin().unwrap_or(*local_origin));
                    fan_in.insert_supplier(track, slot, entry);
                    self.quotas.insert_track(track, slot);
                    self.refresh_track(context, track);
                }
                RequesterEvent::RouteWithdrawn { track, was_active, is_last } => {
                    if is_last {
                        fan_in.remove_supplier(store, track, slot);
                        self.release_withdrawn_track(context, slot, track);
                    }
                    if was_active {
                        self.refresh_track(context, track);
                    }
                }
                RequesterEvent::RepairProgressed(track) => {
                    self.fan_out.wake_cursors(context, track, &store[track])
                }
            }
        }
    }

    /// Takes over an ended track that its publisher has withdrawn.
    fn release_withdrawn_track(&mut self, context: &mut Context, slot: Slot, id: TrackId) {
        if self.quotas.is_publisher(slot)
            && matches!(self.supply.local_tracks.get_state(id), LocalState::Absent | LocalState::Detached)
            && self.supply.store[id].has_end_record()
        {
            self.set_local_state(context, id, LocalState::Released);
        }
    }

    /// Fetches the records that a responder lacks (D5).
    pub(super) fn request_records(&mut self, context: &mut Context, missing: MissingRecords) {
        let id = missing.track;
        if let Some(route) = self.supply.select_repair_route(&missing) {
            return self.supply.fan_in[route.slot].request_records(
                context,
                &self.supply.store,
                id,
                route.filter,
                missing.seqs,
            );
        }
        let state = self.supply.local_tracks.get_state(id);
        if state == LocalState::Inherited
            || (state == LocalState::Detached && missing.accepts(self.supply.local_origin))
        {
            // The publisher or another relay may have the records, so the route is withdrawn instead (D6).
            self.set_local_state(context, id, LocalState::Absent);
        }
    }

    /// Returns the session of a publisher that has a route of the track.
    pub fn find_publisher(&self, id: TrackId) -> Option<Slot> {
        self.supply
            .fan_in
            .iter_suppliers(id)
            .map(|(slot, _)| slot)
            .find(|slot| self.quotas.is_publisher(*slot))
    }

    /// Fetches from the publisher in `slot` every record of a track that the cache lacks (D9).
    pub fn backfill_track(&mut self, context: &mut Context, slot: Slot, id: TrackId) {
        let Supply { store, fan_in, .. } = &mut self.supply;
        for seqs in store[id].log.iter_holes() {
            fan_in[slot].request_records(context, store, id, OriginFilter::ANY, seqs);
        }
    }

    pub fn write_edits(&mut self, context: &mut Context, slot: Slot, batch: &mut Batch<'_>) {
        let Supply { store, fan_in, demand, upstreams, .. } = &mut self.supply;
        fan_in[slot].write_edits(context, store, batch, |context, unanswered_count| {
            upstreams.build_edit(context, demand, slot, unanswered_count)
        });
    }

    /// Writes unsent fetches and cancellations.
    pub fn write_fetches(&mut self, context: &mut Context, slot: Slot, batch: &mut Batch<'_>) {
        self.supply.fan_in[slot].write_fetches(context, &self.supply.store, batch);
        self.fan_out[slot].write_cancellations(context, batch);
    }

    /// Follows the router's decisions for the remote `origin`.
    pub fn follow_router(
        &mut self,
        context: &mut Context,
        router: &Router,
        origin: OriginId,
        has_new_claims: bool,
    ) {
        let Supply { demand, upstreams, .. } = &mut self.supply;
        match (self.plane, upstreams.get_upstream(origin), router.get_upstream(origin)) {
            (PlaneKind::Data, Upstream::Session(old), target @ Upstream::Session(new))
                if old != new && router.has_path_through(origin, old) =>
            {
                upstreams.start_handover(context, demand, origin, old.into(), target)
            }
            (_, _, Upstream::Unreachable) => {
                upstreams.set_upstream(context, demand, origin, Upstream::Unreachable);
                upstreams.set_loop_free(origin, router.are_upstreams_loop_free(context.now, origin));
            }
            (_, _, target) => upstreams.set_upstream(context, demand, origin, target),
        }
        self.handle_upstream_events(context);
        self.advance_handover(context, origin);
        if has_new_claims
            && self.client_demand.set_claims(context, origin, router.get_claims(origin).unwrap_or_default())
        {
            self.expand_claims(context, origin);
        }
        self.release_listings(context, origin, &Prefix::root());
    }

    pub(super) fn handle_upstream_events(&mut self, context: &mut Context) {
        while let Some(event) = self.supply.upstreams.poll_event() {
            match event {
                UpstreamEvent::Changed(origin) => {
                    self.start_scan(context, Scan::Refresh, origin, Prefix::root().to_range())
                }
                UpstreamEvent::Released(origin) => {
                    self.start_scan(context, Scan::RefreshUnlisted, origin, Prefix::root().to_range())
                }
            }
        }
    }

    /// Finishes the handover of `origin` if the marker that stops its old upstream has arrived.
    fn advance_handover(&mut self, context: &mut Context, origin: OriginId) {
        let stopped_slot = self.supply.upstreams.get_stopped_slot(origin);
        if stopped_slot.is_some_and(|slot| !self.supply.fan_in[slot].awaits_marker(origin.into())) {
            self.finish_handover(context, origin);
        }
    }

    pub(super) fn start_scan(
        &mut self,
        context: &mut Context,
        scan: Scan,
        origin: OriginId,
        paths: Range<Path>,
    ) {
        self.supply.scans.start(context, &self.supply.store, scan, origin, paths);
    }
}
