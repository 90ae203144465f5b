//! The tracks that a subscriber or watcher has received, and their routes on its active sessions (E7, D5).

mod input;
mod overdue;
mod prefetch;
mod shares;

pub(super) use self::prefetch::MAX_PREFETCHED_TRACK_COUNT;
use crate::CloseReason;
use crate::GapReason;
use crate::Prefix;
use crate::Scope;
use crate::Seq;
use crate::Timestamp;
use crate::batch::Batch;
use crate::context::Context;
use crate::interest::Availability;
use crate::requester::Requester;
use crate::requester::{Repair, RequesterPolicy, select_repair};
use crate::slot::Slot;
use crate::statistics::Counter;
use crate::store::TrackId;
use crate::store::TrackStore;
use crate::store::Usage;
use crate::subscriber::role::Consumer;
use crate::timer::Timer;
use crate::wire::GapRange;
use crate::wire::RouteState;
use crate::wire::{DeliveryState, Query, QueryBody};
use smallvec::{SmallVec, smallvec};
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

/// A subscriber keeps only the open group, so small segments are reused while still in the CPU cache.
const MAX_SEGMENT_BYTES: usize = 4 * 1024;

pub(super) struct InboundTracks {
    scope: Scope,
    /// That of the subscriber, if it asks to skip.
    max_lag: Option<Duration>,
    store: TrackStore,
    links: Vec<Link>,
    /// Whether a session has stopped working within the grace period, so that its routes are pending.
    is_reconnecting: bool,
    /// When the path from each source id last lagged by `unusable_timeout`, if that is within the pending timeout.
    lagging_sources: BTreeMap<u64, Timestamp>,
    /// When the next step of the sweep is due.
    sweep_deadline: Option<Timestamp>,
    events: VecDeque<FeedEvent>,
}

/// An active session.
struct Link {
    slot: Slot,
    requester: Requester,
    /// The routes of a silent session do not count.
    is_working: bool,
    /// Where its interest is requested: in the feed's scope, or in at least one share of that.
    scopes: SmallVec<[Scope; 1]>,
    /// Whether each outstanding marker answers a request.
    markers: VecDeque<bool>,
    last_ack_at: Timestamp,
    last_input_at: Timestamp,
    /// The longest time between two `ACK`s of its relay.
    heartbeat_interval: Duration,
    has_requested_rates: bool,
    has_changed_scopes: bool,
    /// Whether its listings were complete when last examined, and no message has arrived since.
    is_listed: bool,
}

#[derive(Debug)]
pub(super) enum FeedEvent {
    /// The marker of a session's oldest outstanding edit arrived. [`InboundTracks::park_routes`] must precede further input.
    EditApplied(Slot),
    /// The same for a marker that answers no request.
    SharesChanged,
    Synced(Prefix),
    /// The track's availability may have changed, or it has ended.
    TrackChanged(TrackId),
    /// A record or gap of the track arrived, or a fetch for it ended.
    TrackReadable(TrackId),
    /// The track's next record may be queued on its path (D16).
    TrackOverdue(TrackId),
}

impl InboundTracks {
    pub fn new(context: &Context, scope: Scope, max_lag: Option<Duration>) -> Self {
        Self {
            scope,
            max_lag,
            store: TrackStore::new(context, MAX_SEGMENT_BYTES),
            links: Vec::new(),
            is_reconnecting: false,
            lagging_sources: BTreeMap::new(),
            sweep_deadline: None,
            events: VecDeque::new(),
        }
    }

    pub fn get_max_lag(&self) -> Option<Duration> {
        self.max_lag
    }

    pub fn get_scope(&self) -> Scope {
        self.scope
    }

    #[inline]
    pub fn get_store(&self) -> &TrackStore {
        &self.store
    }

    #[inline]
    pub fn get_requester(&self, slot: Slot) -> Option<&Requester> {
        self.links.iter().find(|link| link.slot == slot).map(|link| &link.requester)
    }

    #[inline]
    pub fn poll_event(&mut self) -> Option<FeedEvent> {
        self.events.pop_front()
    }

    /// Iterates over the working sessions that have an active route of the track, with its state, `next_seq` and scope.
    #[inline]
    fn iter_routes(&self, id: TrackId) -> impl Iterator<Item = (&Link, (RouteState, Seq, Scope))> {
        self.links.iter().filter(|link| link.is_working).filter_map(move |link| {
            let inbound = link.requester.get_track(id)?;
            let (scope, state) = inbound.routes.iter_active().max_by_key(|route| route.1)?;
            Some((link, (state, inbound.next_seq, scope)))
        })
    }

    /// Returns the session with the best route of the track.
    pub fn find_supplier(&self, id: TrackId) -> Option<Slot> {
        self.iter_routes(id).max_by_key(|route| route.1).map(|route| route.0.slot)
    }

    pub fn get_availability(&self, id: TrackId) -> Availability {
        let best =
            self.iter_routes(id).map(|(_, (state, ..))| state.into()).max().unwrap_or(Availability::Gone);
        if best > Availability::Gone || (!self.is_reconnecting && !self.awaits_listing(id)) {
            best
        } else {
            Availability::Pending
        }
    }

    /// Tells a relay that a track has expired before it was delivered. The mesh decides whether that is its loss (D9).
    pub fn report_expired_track(&self, context: &mut Context, path: &crate::Path, epoch: crate::Epoch) {
        let (relay, state) = (crate::OriginId(0), DeliveryState::LostAtJoin);
        for link in self.links.iter().filter(|link| link.is_working) {
            let body = QueryBody::Delivery { path: path.clone(), epoch, relay, state, break_age: None };
            context.try_send_query(link.slot, Query::new(0, Scope::ANY, body).into());
        }
    }

    /// Returns whether a working session has yet to finish the listing that covers track `id` (E5).
    pub fn awaits_listing(&self, id: TrackId) -> bool {
        self.links.iter().any(|link| link.is_working && !self.is_link_synced(link, &self.store[id].path))
    }

    /// Returns whether the track has a publisher, or is pending.
    pub fn is_available(&self, id: TrackId) -> bool {
        self.get_availability(id) >= Availability::Pending
    }

    /// Returns whether an active session has made no progress for `unusable_timeout` (L1).
    pub fn has_silent_link(&self) -> bool {
        self.links.iter().any(|link| !link.is_working)
    }

    /// Returns whether some session, and each one that works, has listed every live route within `prefix` (E5).
    pub fn is_synced(&self, prefix: &Prefix) -> bool {
        self.links.iter().any(|link| self.is_link_synced(link, prefix))
            && self.links.iter().all(|link| !link.is_working || self.is_link_synced(link, prefix))
    }

    /// Returns whether [`Self::iter_unlisted_prefixes`] is empty. It is cheap enough for each `ACK`.
    pub fn check_listings(&mut self, slot: Slot) -> bool {
        let Some(index) = self.links.iter().position(|link| link.slot == slot) else { return true };
        self.links[index].is_listed =
            self.links[index].is_listed || self.iter_unlisted_prefixes(slot).next().is_none();
        self.links[index].is_listed
    }

    /// Iterates over the prefixes in force on the session in `slot` whose listing there is incomplete.
    pub fn iter_unlisted_prefixes(&self, slot: Slot) -> impl Iterator<Item = &Prefix> {
        self.links.iter().filter(move |link| link.slot == slot).flat_map(|link| {
            let interest = link.requester.get_state().get_interest().get(link.scopes[0]);
            interest.iter().filter(|prefix| !self.is_link_synced(link, prefix))
        })
    }

    /// Returns whether the session in `slot` has listed every live route within `prefix`.
    pub fn is_session_synced(&self, slot: Slot, prefix: &Prefix) -> bool {
        self.links.iter().any(|link| link.slot == slot && self.is_link_synced(link, prefix))
    }

    fn is_link_synced(&self, link: &Link, prefix: &Prefix) -> bool {
        link.scopes.iter().all(|scope| link.requester.get_state().get_synced().get(*scope).covers(prefix))
    }

    /// Adds the active session in `slot`, or changes whether it works.
    pub fn update_link(&mut self, context: &mut Context, slot: Slot, is_working: bool) {
        if self.get_requester(slot).is_none() {
            let mut requester = Requester::new(slot);
            requester.set_policy(RequesterPolicy::for_relay(&context.limits));
            self.links.push(Link {
                slot,
                requester,
                is_working: false,
                scopes: smallvec![self.scope],
                markers: VecDeque::new(),
                last_ack_at: context.now,
                last_input_at: context.now,
                heartbeat_interval: context.timers.heartbeat_interval,
                has_requested_rates: false,
                has_changed_scopes: false,
                is_listed: false,
            });
        }
        if let Some(link) =
            self.links.iter_mut().find(|link| link.slot == slot && link.is_working != is_working)
        {
            link.is_working = is_working;
            if !is_working {
                self.is_reconnecting = true;
                context
                    .timer_table
                    .set_if_earlier(Timer::Reconnect, context.now + context.timers.grace_period);
            }
            self.report_all_tracks();
            // A listing may have waited only for this session.
            self.events.extend((!is_working).then(|| FeedEvent::Synced(Prefix::root())));
        }
    }

    pub fn set_heartbeat_interval(&mut self, slot: Slot, interval: Duration) {
        self.links
            .iter_mut()
            .filter(|link| link.slot == slot)
            .for_each(|link| link.heartbeat_interval = interval);
    }

    pub fn set_link_delay(&mut self, slot: Slot, link_delay: u8) {
        if let Ok(requester) = find_requester(&mut self.links, slot) {
            requester.set_link_delay(link_delay);
        }
    }

    pub fn remove_link(&mut self, context: &mut Context, slot: Slot) {
        let Some(index) = self.links.iter().position(|link| link.slot == slot) else { return };
        self.update_link(context, slot, false);
        self.links.remove(index).requester.iter_tracks().for_each(|inbound| self.recount_routes(inbound.id));
    }

    /// Follows the removal of a route of track `id`.
    fn recount_routes(&mut self, id: TrackId) {
        let known_end = self.store[id].known_end;
        self.store.recount_inbound_routes(
            id,
            self.links.iter().filter_map(|link| Some(link.requester.get_track(id)?.get_position())),
        );
        // A live route leads to the publisher, which has every record that was known.
        if self.get_availability(id) == Availability::Live {
            self.store.observe_inbound_route(id, known_end);
        }
    }

    /// Handles [`Timer::Reconnect`].
    pub fn end_grace_period(&mut self) {
        self.is_reconnecting = false;
        self.report_all_tracks();
    }

    fn report_all_tracks(&mut self) {
        self.events.extend(
            self.store
                .get_index()
                .iter_range(Scope::ANY, Prefix::root().to_range())
                .map(FeedEvent::TrackChanged),
        );
    }

    pub fn write_requests(&mut self, context: &mut Context, slot: Slot, batch: &mut Batch<'_>) {
        if let Ok(requester) = find_requester(&mut self.links, slot) {
            requester.write_edits(context, &self.store, batch, |_| false, |_| &[], |_, _| None);
            requester.write_fetches(context, &self.store, batch);
        }
    }

    /// Returns the gap that starts at the first of `seqs`, which is not cached. Otherwise that record is
    /// on its way if the track has a route, fetched if necessary. A `publisher_lost` gap is not final (D2).
    pub fn resolve_missing(
        &mut self,
        context: &mut Context,
        id: TrackId,
        seqs: Range<Seq>,
        is_joining: bool,
    ) -> Option<GapRange> {
        let withdrawn_gaps = self.store.get_withdrawn_gaps(id).filter(|_| !self.is_available(id));
        let stored_gaps = self.iter_routes(id).filter_map(|(link, _)| link.requester.get_gaps(id));
        if let Some(gap) = stored_gaps
            .chain(withdrawn_gaps)
            .find_map(|gaps| gaps.find(seqs.start, is_joining, Duration::ZERO))
        {
            context.statistics.increment(Counter::GapsForwarded);
            return Some(gap);
        }
        self.request_records(context, id, seqs)
    }

    /// Returns whether records that are fetched before their delivery will probably stay cached until then.
    pub fn has_prefetch_capacity(&self, context: &Context) -> bool {
        self.store.count_cache_bytes() < context.limits.cache_bytes / 2
    }

    /// Returns whether each of `seqs` is cached or in a final gap. Otherwise the first that is missing is requested.
    pub fn fetch_range(&mut self, context: &mut Context, id: TrackId, seqs: Range<Seq>) -> bool {
        let (mut missing_seq, mut is_final) = (self[id].log.find_next_missing(seqs.start), true);
        while missing_seq < seqs.end
            && let Some(gap) = self.resolve_missing(context, id, missing_seq..seqs.end, false)
        {
            is_final &= gap.reason != GapReason::PublisherLost;
            missing_seq = self[id].log.find_next_missing(gap.seqs.end);
        }
        is_final && missing_seq >= seqs.end
    }

    /// Fetches the missing records at the start of `seqs`. Returns the cache miss if every route has reported one.
    pub fn request_records(
        &mut self,
        context: &mut Context,
        id: TrackId,
        seqs: Range<Seq>,
    ) -> Option<GapRange> {
        let routes = self.iter_routes(id).map(|(link, (state, _, scope))| (&link.requester, scope, state));
        let (slot, scope) = match select_repair(id, seqs.start, routes)? {
            Repair::Fetch(slot, scope) => (slot, scope),
            Repair::CacheMiss(gap) => return Some(gap.clone()),
        };
        find_requester(&mut self.links, slot).ok()?.request_records(
            context,
            &mut self.store,
            id,
            scope,
            seqs,
        );
        None
    }

    /// Records that track `id`, which has a route, has every record below `end_seq`.
    pub fn observe_known_end(&mut self, id: TrackId, end_seq: Seq) {
        self.store.observe_inbound_route(id, end_seq);
    }

    /// Drops the delivered records of a track before `seq`.
    pub fn evict_before(&mut self, id: TrackId, seq: Seq) {
        self.store.evict_before(id, seq);
    }

    pub fn observe_position(&mut self, path: &crate::Path, epoch: crate::Epoch, seq: Seq) {
        self.store.observe_position(path, epoch, seq);
    }

    pub fn enforce_cache_limit(&mut self, context: &mut Context) {
        self.store.enforce_cache_limit(context, &());
    }

    pub fn advance_sweep(&mut self, context: &mut Context, consumer: &mut impl Consumer) {
        let mut step = self.store.advance_sweep(context);
        self.compensate_sweep_delay(context);
        self.expire_lagging_sources(context);
        while let Some(id) = step.pop_track(&self.store) {
            if consumer.needs_records(id) {
                consumer.handle_track_swept(context, self, id);
                self.check_link_delays(context, id);
                self.check_last_chunk(context, consumer, id);
                self.check_frequent_track(context, id);
            } else {
                self.store.expire_records(context, &(), id);
            }
            self.links.iter_mut().for_each(|link| link.requester.expire_gaps(context, &(), id));
            self.store.expire_track(context, id, Usage::from_reference(consumer.refers_to(id)));
        }
    }
}

/// A standby session has no requester, and its relay has nothing to answer.
#[inline]
fn find_requester(links: &mut [Link], slot: Slot) -> Result<&mut Requester, CloseReason> {
    let link = links.iter_mut().find(|link| link.slot == slot);
    link.map(|link| &mut link.requester)
        .ok_or_else(|| CloseReason::violation("a standby session has no interest"))
}

impl std::ops::Index<TrackId> for InboundTracks {
    type Output = crate::store::Track;

    #[inline]
    fn index(&self, id: TrackId) -> &Self::Output {
        &self.store[id]
    }
}
