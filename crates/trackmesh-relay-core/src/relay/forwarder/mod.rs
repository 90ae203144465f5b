//! The tracks and interest of a relay. It passes the events of each component to the others that they concern.
//!
//! ```text
//! edits   Responder -> FanOut -> ClientDemand -> Demand -> UpstreamSelector -> Requester
//! routes  Requester -> TrackStore, FanIn -> InboundState -> FanOut -> Responder
//! ```

mod close;
mod downstream;
mod failover;
mod filters;
mod listings;
mod overdue;
mod publishers;
mod refusals;
mod shared_interest;
mod shares;
mod timeouts;
mod upstream;
mod workers;

use crate::InterestClass;
use crate::Path;
use crate::Prefix;
use crate::relay::balancer::{Measurement, Samples};
use crate::relay::forwarder::shares::Assignment;
use crate::wire::Parameters;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

pub(super) use self::refusals::send_refusal;
use super::client_demand::ClientDemand;
use super::fan_out::{FanOut, FanOutShard};
use super::inbound_state::InboundState;
use super::listing_waits::ListingWaits;
use super::local_tracks::LocalState;
use super::quotas::Quotas;
use super::shared_claims::SharedClaims;
use super::upstream::{MovePacer, Pauses, UpstreamSelector};
use crate::budget::Work;
use crate::cache::MAX_SEGMENT_BYTES;
use crate::collections::HashMap;
use crate::context::Context;
use crate::interest::Availability;
use crate::requester::Requester;
use crate::responder::{Responder, TrackProvider};
use crate::slot::Slot;
use crate::store::{TrackId, TrackStore};
use crate::track_feed::TrackChange;
use crate::wire::TrackMessage;
use crate::{CloseReason, OriginId, PrefixSet, Scope, Timestamp};

pub(super) struct Forwarder {
    inbound_state: InboundState,
    fan_out: FanOut,
    client_demands: BTreeMap<InterestClass, ClientDemand>,
    /// The unknown parameters of the edit that added each prefix of a peer.
    edit_parameters: BTreeMap<super::listing_waits::ListingKey, Parameters>,
    listing_waits: ListingWaits,
    /// The withheld tracks whose announcement is about to follow, and which `SYNCED` must not precede (D14).
    awaited_lifts: BTreeSet<(crate::Path, TrackId)>,
    quotas: Quotas,
    shared_claims: SharedClaims,
    pauses: Pauses,
    move_pacer: MovePacer,
    /// The tracks that had readers and only pending routes at their last sweep (D16).
    pending_tracks: BTreeSet<TrackId>,
    /// The last period in which some track was overdue by half a retention (D12).
    lag_period: Option<Range<Timestamp>>,
    /// When the upstream of each scope last advanced its listing.
    progress_times: HashMap<Scope, Timestamp>,
    samples: Samples,
    assignments: BTreeMap<OriginId, Assignment>,
    /// Those of the closed sessions whose state is being removed.
    closed_responders: BTreeMap<Slot, Responder>,
    events: VecDeque<ForwarderEvent>,
}

#[derive(Debug)]
pub(super) enum ForwarderEvent {
    /// The demand, or a link, has no capacity for the client's prefixes.
    ClientRefused(Slot),
    /// The track's availability may have changed, or it has ended.
    TrackChanged(TrackId),
    /// Every other origin has listed a prefix of this relay's own routes-only interest.
    WatchSynced(Prefix),
    /// A client's prefix is outside the router's filter.
    OriginsRequested(Prefix),
    /// The id may be reused after this.
    TrackFreed(TrackId),
    /// A publisher has announced a track whose first records its peers may have to fetch.
    TrackResumed,
    /// The session has been sent an upstream's gap, for a fetch or else for its live stream.
    GapForwarded { slot: Slot, track: TrackId, is_fetch: bool },
    /// At its sweep, the track has ended and lacks records.
    TailAwaited(TrackId),
    /// The track's live stream in the scope is still paused for its lag.
    StreamPaused(TrackId, Scope),
    /// Clients' prefixes within this one newly overlap the origin's claims.
    ClaimsExpanded(OriginId, Prefix),
    /// The origin's upstream has changed, and its announcements may have been delayed for this long.
    ListingDelayed(OriginId, Duration),
}

impl Forwarder {
    pub fn new(context: &Context, local_origin: OriginId) -> Self {
        let (store, upstreams) =
            (TrackStore::new(context, MAX_SEGMENT_BYTES), UpstreamSelector::new(local_origin));
        let (fan_in, demand, local_tracks, scans, stall_detector, is_held, overdue_scopes) =
            Default::default();
        let inbound_state = InboundState {
            local_origin,
            store,
            feed: Default::default(),
            fan_in,
            demand,
            unresolved_demand: Default::default(),
            awaited_demand: Default::default(),
            upstreams,
            local_tracks,
            scans,
            stall_detector,
            is_held,
            overdue_scopes,
            new_claims: Default::default(),
        };
        let (fan_out, client_demands, edit_parameters, listing_waits, quotas, closed_responders, events) =
            Default::default();
        Self {
            shared_claims: SharedClaims::default(),
            pauses: Pauses::default(),
            move_pacer: MovePacer::default(),
            pending_tracks: BTreeSet::new(),
            lag_period: None,
            progress_times: HashMap::default(),
            samples: Samples::default(),
            assignments: BTreeMap::new(),
            inbound_state,
            fan_out,
            client_demands,
            edit_parameters,
            listing_waits,
            awaited_lifts: BTreeSet::new(),
            quotas,
            closed_responders,
            events,
        }
    }

    /// Iterates over the clients that want the records of `path`.
    pub fn iter_subscribers<'a>(&'a self, path: &'a Path) -> impl Iterator<Item = Slot> + 'a {
        let classes = self.inbound_state.upstreams.iter_classes().filter(|class| class.has_records());
        classes
            .flat_map(|class| self.fan_out.iter_covering_slots(Scope::ANY.with_class(class), path))
            .filter(|slot| !self.fan_out[*slot].is_denied(Scope::ANY, path))
    }

    /// Handles `DENY`.
    pub fn observe_denial(&mut self, path: &Path, epoch: crate::Epoch, is_denied: bool) {
        self.inbound_state.store.observe_denial(path, epoch, is_denied);
    }

    pub fn observe_position(&mut self, path: &crate::Path, epoch: crate::Epoch, seq: crate::Seq) {
        self.inbound_state.store.observe_position(path, epoch, seq);
    }

    /// Follows the end of a denial of track `id`.
    pub fn withhold_groups(&mut self, id: TrackId, first_allowed: crate::wire::JoinPoint) {
        self.inbound_state.store.withhold_groups(id, first_allowed, self.inbound_state.is_local(id));
    }

    /// Sets whether all of track `id` stays withheld, because its first allowed group is unknown.
    pub fn set_lift_pending(&mut self, context: &mut Context, id: TrackId, is_pending: bool) {
        if self.inbound_state.store.set_lift_pending(id, is_pending.then(|| self.inbound_state.is_local(id)))
            && !is_pending
        {
            self.refresh_track(context, id);
        }
    }

    /// Limits the prefixes that are requested on a session (E10).
    pub fn set_max_prefixes(&mut self, slot: Slot, max_prefixes: usize) {
        self.inbound_state.upstreams.set_max_prefixes(slot, max_prefixes);
    }

    pub fn get_inbound_state(&self) -> &InboundState {
        &self.inbound_state
    }

    pub fn get_supply_mut(&mut self) -> &mut InboundState {
        &mut self.inbound_state
    }

    pub fn get_samples(&self) -> &Samples {
        &self.samples
    }

    pub fn get_samples_mut(&mut self) -> &mut Samples {
        &mut self.samples
    }

    pub fn finish_sample(&mut self, now: Timestamp, slot: Slot) -> Option<Measurement> {
        self.samples.finish_sample(now, slot, &self.inbound_state.fan_in[slot])
    }

    pub fn get_fan_out(&self) -> &FanOut {
        &self.fan_out
    }

    pub fn get_fan_out_mut(&mut self) -> &mut FanOut {
        &mut self.fan_out
    }

    pub fn get_shard_mut(&mut self, slot: Slot) -> &mut FanOutShard {
        self.fan_out.get_shard_mut(slot)
    }

    pub fn get_requester_mut(&mut self, slot: Slot) -> &mut Requester {
        &mut self.inbound_state.fan_in[slot]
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
        self.inbound_state.fan_in.open_session(slot);
        self.fan_out.open_session(slot);
        self.inbound_state.upstreams.open_session(slot);
    }

    /// Marks a session as a publisher's, whose routes belong to the local origin.
    pub fn set_publisher(&mut self, slot: Slot, publish_grant: &PrefixSet, name: &str) {
        self.inbound_state.fan_in.set_publisher(slot);
        self.quotas.set_publisher(slot, publish_grant, name);
    }

    /// Continues a session's partly applied edits.
    #[inline]
    pub fn advance_cuts(&mut self, context: &mut Context, slot: Slot) -> Result<(), CloseReason> {
        self.advance_outbound_cut(context, slot)?;
        self.advance_inbound_cut(context, slot)
    }

    pub fn handle_message(
        &mut self,
        context: &mut Context,
        slot: Slot,
        message: TrackMessage,
    ) -> Result<(), CloseReason> {
        if message.is_request() {
            self.handle_request(context, slot, message)
        } else {
            self.handle_response(context, slot, message)
        }
    }

    pub fn enforce_cache_limit(&mut self, context: &mut Context) {
        self.inbound_state.store.enforce_cache_limit(context, &self.fan_out);
    }

    fn set_local_state(&mut self, context: &mut Context, id: TrackId, state: LocalState) {
        self.inbound_state.local_tracks.set_state(context, id, state);
        self.inbound_state.store.cancel_expiry(id);
        self.refresh_track(context, id);
    }

    /// Applies `change` to the core's sessions. Each worker does that for its own, before it next serves them.
    #[inline]
    fn publish_change(&mut self, context: &mut Context, id: TrackId, change: TrackChange) {
        self.fan_out.apply_change(context, &self.inbound_state.store, id, &change);
        self.inbound_state.feed.push(id, change);
    }

    /// Schedules the announcements, withdrawals and fetches that a change of availability requires.
    fn refresh_track(&mut self, context: &mut Context, id: TrackId) {
        context.budget.spend(Work::Change, 1);
        let (origins, share) =
            (self.inbound_state.store[id].origins.clone(), self.inbound_state.store[id].share);
        for class in self.inbound_state.upstreams.iter_classes().filter(|class| class.includes(share)) {
            let mut best = Availability::Gone;
            for scope in origins.iter().map(|origin| Scope::new(*origin, class)) {
                let availability = self.inbound_state.get_availability(id, scope);
                best = best.max(availability);
                self.publish_change(context, id, TrackChange::Availability(scope, availability));
            }
            self.publish_change(context, id, TrackChange::Availability(Scope::ANY.with_class(class), best));
        }
        self.publish_change(context, id, TrackChange::build_supply(&self.inbound_state.store[id]));
        if origins.len() > 1 {
            self.pauses.skip_cached_records(context, &self.inbound_state, id);
        }
        self.update_pauses(context, id);
        self.events.push_back(ForwarderEvent::TrackChanged(id));
    }
}
