//! One plane of a relay. It passes the events of each component to the others that they concern.
//!
//! ```text
//! edits   Responder -> FanOut -> Demand -> UpstreamSelector -> Requester
//! routes  Requester -> TrackStore, FanIn -> Supply -> FanOut -> Responder
//! ```

mod downstream;
mod timeouts;
mod upstream;

use std::collections::VecDeque;

use super::demand::Demand;
use super::edit_batch::EditBatch;
use super::fan_out::FanOut;
use super::listing_waits::{ListingKey, ListingWaits};
use super::local_tracks::LocalState;
use super::quotas::Quotas;
use super::scans::Scan;
use super::supply::Supply;
use super::upstream::UpstreamSelector;
use crate::cache::MAX_SEGMENT_BYTES;
use crate::context::{Channel, Context};
use crate::interest::Availability;
use crate::requester::Requester;
use crate::responder::{Responder, TrackProvider};
use crate::slot::Slot;
use crate::statistics::Counter;
use crate::store::{Track, TrackId, TrackStore};
use crate::wire::{Edit, PlaneKind, PlaneMessage};
use crate::{CloseReason, OriginFilter, OriginId, Prefix, PrefixSet};

pub(super) struct Forwarder {
    plane: PlaneKind,
    supply: Supply,
    fan_out: FanOut,
    demand: Demand,
    listing_waits: ListingWaits,
    quotas: Quotas,
    /// The applied edits of the input that is being decoded.
    edit_batch: EditBatch,
    events: VecDeque<ForwarderEvent>,
}

#[derive(Debug)]
pub(super) enum ForwarderEvent {
    /// A peer's interest set changed, by the edits of one input or because its session closed.
    InterestChanged {
        slot: Slot,
        edit: Edit,
    },
    /// The listings within `prefix` may no longer have to wait for `origin`.
    Synced {
        origin: OriginId,
        prefix: Prefix,
    },
    ListingUnsynced(ListingKey),
    /// The track's availability may have changed, or it has ended.
    TrackChanged(TrackId),
}

impl Forwarder {
    pub fn new(context: &Context, plane: PlaneKind, local_origin: OriginId) -> Self {
        let store = TrackStore::new(context, plane, MAX_SEGMENT_BYTES);
        let (fan_in, local_tracks, scans, fan_out, demand, listing_waits, quotas, edit_batch, events) =
            Default::default();
        let upstreams = UpstreamSelector::new(plane, local_origin);
        let supply = Supply { local_origin, store, fan_in, upstreams, local_tracks, scans };
        Self { plane, supply, fan_out, demand, listing_waits, quotas, edit_batch, events }
    }

    pub fn get_supply(&self) -> &Supply {
        &self.supply
    }

    pub fn get_fan_out(&self) -> &FanOut {
        &self.fan_out
    }

    pub fn get_requester_mut(&mut self, slot: Slot) -> &mut Requester {
        &mut self.supply.fan_in[slot]
    }

    pub fn get_responder_mut(&mut self, slot: Slot) -> &mut Responder {
        &mut self.fan_out[slot]
    }

    #[inline]
    pub fn poll_event(&mut self) -> Option<ForwarderEvent> {
        self.events.pop_front()
    }

    /// Creates the requester and responder of a new session, with policies that permit nothing.
    pub fn open_session(&mut self, slot: Slot) {
        let channel = Channel { slot, plane: self.plane };
        self.supply.fan_in.open_session(channel);
        self.fan_out.open_session(channel);
    }

    /// Marks a session as a publisher's, whose routes belong to the local origin.
    pub fn set_publisher(&mut self, slot: Slot, publish_grant: &PrefixSet, name: &str) {
        self.quotas.set_publisher(slot, publish_grant, name);
    }

    /// Removes all that refers to a closed session. It must no longer be any origin's upstream.
    pub fn close_session(&mut self, context: &mut Context, slot: Slot) {
        let channel = Channel { slot, plane: self.plane };
        self.report_edits(slot);
        self.supply.upstreams.remove_session(slot);
        for edit in self.fan_out.close_session(channel) {
            self.fan_out.index_edit(slot, &edit);
            self.events.push_back(ForwarderEvent::InterestChanged { slot, edit });
        }
        let requester = std::mem::replace(&mut self.supply.fan_in[slot], Requester::new(channel));
        let is_publisher = self.quotas.remove_session(slot);
        let mut ids = Vec::from_iter(requester.iter_tracks().map(|inbound| inbound.id));
        ids.sort_unstable();
        for id in ids {
            self.supply.fan_in.remove_supplier(&mut self.supply.store, id, slot);
            if is_publisher {
                self.retain_track(context, id);
            }
        }
        for (origin, prefixes) in requester.get_state().get_interest().iter() {
            let Some(origin) = origin.get_origin() else { continue };
            prefixes
                .iter()
                .for_each(|prefix| self.start_scan(context, Scan::Refresh, origin, prefix.to_range()));
        }
    }

    pub fn handle_message(
        &mut self,
        context: &mut Context,
        slot: Slot,
        message: PlaneMessage,
    ) -> Result<(), CloseReason> {
        if message.is_request() {
            self.handle_request(context, slot, message)
        } else {
            self.handle_response(context, slot, message)
        }
    }

    pub fn enforce_cache_limit(&mut self, context: &mut Context) {
        self.supply.store.enforce_cache_limit(context, &self.fan_out);
    }

    /// Offers a copy of `track`, without its records, until [`Self::release_track`].
    pub fn offer_track(&mut self, context: &mut Context, track: &Track) {
        let id = self.supply.store.insert(context, &track.path, track.epoch, track.get_age(context.now));
        self.supply.store.add_origin(id, self.supply.local_origin);
        if self.supply.local_tracks.get_state(id) != LocalState::Offered {
            self.set_local_state(context, id, LocalState::Offered);
        }
    }

    pub fn release_track(&mut self, context: &mut Context, track: &Track) {
        if let Some(id) = self.supply.store.find(&track.path, track.epoch) {
            self.set_local_state(context, id, LocalState::Released);
        }
    }

    /// Takes over a track whose publisher's session has closed.
    fn retain_track(&mut self, context: &mut Context, id: TrackId) {
        context.statistics.increment(Counter::TracksRetained);
        // A subscriber that changes its path can request the track only while this origin runs. The
        // grace period remains for the rest of a drain (`journal/owed-records.md`).
        self.supply
            .local_tracks
            .serve_until(context.now + context.timers.retention.saturating_sub(context.timers.grace_period));
        let is_complete = self.supply.store[id].has_end_record();
        self.set_local_state(
            context,
            id,
            if is_complete { LocalState::AwaitingPublisher } else { LocalState::Interrupted },
        );
    }

    fn set_local_state(&mut self, context: &mut Context, id: TrackId, state: LocalState) {
        self.supply.local_tracks.set_state(context, id, state);
        self.supply.store.cancel_expiry(id);
        self.refresh_track(context, id);
    }

    /// Schedules the announcements, withdrawals and fetches that a change of availability requires.
    fn refresh_track(&mut self, context: &mut Context, id: TrackId) {
        let (track, mut best) = (&self.supply.store[id], Availability::Gone);
        for origin in track.origins.iter().copied().map(OriginFilter::from) {
            let availability = self.supply.get_availability(id, origin);
            best = best.max(availability);
            self.fan_out.schedule_route_changes(context, id, track, origin, availability);
        }
        self.fan_out.schedule_route_changes(context, id, track, OriginFilter::ANY, best);
        self.fan_out.wake_cursors(context, id, track);
        self.events.push_back(ForwarderEvent::TrackChanged(id));
    }
}
