//! One plane of a relay. It passes the events of each component to the others that they concern.
//!
//! ```text
//! edits   Responder -> FanOut -> ClientDemand -> Demand -> UpstreamSelector -> Requester
//! routes  Requester -> TrackStore, FanIn -> Supply -> FanOut -> Responder
//! ```

mod close;
mod downstream;
mod listings;
mod timeouts;
mod upstream;

use std::collections::{BTreeMap, VecDeque};

use super::client_demand::ClientDemand;
use super::fan_out::FanOut;
use super::listing_waits::{ListingKey, ListingWaits};
use super::local_tracks::LocalState;
use super::quotas::Quotas;
use super::supply::Supply;
use super::upstream::UpstreamSelector;
use crate::budget::Work;
use crate::cache::MAX_SEGMENT_BYTES;
use crate::context::{Channel, Context};
use crate::interest::Availability;
use crate::requester::Requester;
use crate::responder::{Responder, TrackProvider};
use crate::slot::Slot;
use crate::store::{Track, TrackId, TrackStore};
use crate::wire::{PlaneKind, PlaneMessage};
use crate::{CloseReason, OriginFilter, OriginId, PrefixSet};

pub(super) struct Forwarder {
    plane: PlaneKind,
    /// Until some peer has sent a request, no responder has output, and there is no demand.
    has_had_request: bool,
    supply: Supply,
    fan_out: FanOut,
    client_demand: ClientDemand,
    listing_waits: ListingWaits,
    quotas: Quotas,
    /// The closed sessions whose state is being removed, each with its peer if that is a relay.
    closing_sessions: BTreeMap<Slot, Option<OriginId>>,
    events: VecDeque<ForwarderEvent>,
}

#[derive(Debug)]
pub(super) enum ForwarderEvent {
    /// A peer's new prefix is in the demand. Its listing, if it has one, needs [`Forwarder::examine_listing`].
    PrefixAdded(ListingKey),
    PrefixRemoved(ListingKey),
    /// The demand has no capacity for the client's prefixes.
    ClientRefused(Slot),
    /// The track's availability may have changed, or it has ended.
    TrackChanged(TrackId),
}

impl Forwarder {
    pub fn new(context: &Context, plane: PlaneKind, local_origin: OriginId) -> Self {
        let store = TrackStore::new(context, plane, MAX_SEGMENT_BYTES);
        let (fan_in, demand, local_tracks, scans) = Default::default();
        let (fan_out, client_demand, listing_waits, quotas, closing_sessions, events) = Default::default();
        let upstreams = UpstreamSelector::new(plane, local_origin);
        let supply = Supply { local_origin, store, fan_in, demand, upstreams, local_tracks, scans };
        Self {
            plane,
            has_had_request: false,
            supply,
            fan_out,
            client_demand,
            listing_waits,
            quotas,
            closing_sessions,
            events,
        }
    }

    /// Most relays never see a watch, and then do not load that plane's state for each read and write.
    #[inline]
    pub fn has_had_request(&self) -> bool {
        self.has_had_request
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
        self.supply.upstreams.open_session(slot);
        self.client_demand.open_session(slot);
    }

    /// Marks a session as a publisher's, whose routes belong to the local origin.
    pub fn set_publisher(&mut self, slot: Slot, publish_grant: &PrefixSet, name: &str) {
        self.quotas.set_publisher(slot, publish_grant, name);
    }

    /// Continues a session's partly applied edits.
    #[inline]
    pub fn advance_cuts(&mut self, context: &mut Context, slot: Slot) -> Result<(), CloseReason> {
        self.advance_outbound_cut(context, slot)?;
        self.supply.fan_in[slot]
            .get_cut_origin()
            .map_or(Ok(()), |origin| self.advance_inbound_cut(context, slot, origin))
    }

    pub fn handle_message(
        &mut self,
        context: &mut Context,
        slot: Slot,
        message: PlaneMessage,
    ) -> Result<(), CloseReason> {
        if message.is_request() {
            self.has_had_request = true;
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
        if let Some(id) = self.supply.store.find(&track.path, track.epoch)
            && self.supply.local_tracks.get_state(id) == LocalState::Offered
        {
            self.set_local_state(context, id, LocalState::Released);
        }
    }

    fn set_local_state(&mut self, context: &mut Context, id: TrackId, state: LocalState) {
        self.supply.local_tracks.set_state(context, id, state);
        self.supply.store.cancel_expiry(id);
        self.refresh_track(context, id);
    }

    /// Schedules the announcements, withdrawals and fetches that a change of availability requires.
    fn refresh_track(&mut self, context: &mut Context, id: TrackId) {
        context.budget.spend(Work::Change, 1);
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
