//! Tells publishers that the mesh has lost records of this relay's subscribers, or has yet to supply them (D9).
//!
//! A subscriber's own link, process and `max_lag` cause no report, so that no subscriber decides the result of a flush.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::forwarder::Forwarder;
use super::inbound_state::InboundState;
use super::origin::{OriginTracks, answer_outage};
use super::role::Relay;
use crate::budget::Work;
use crate::context::Context;
use crate::limits::MAX_QUERY_HOPS;
use crate::node::Node;
use crate::routing::Router;
use crate::slot::Slot;
use crate::store::{Track, TrackId};
use crate::wire::{DeliveryState, Query, QueryBody, SessionMessage};
use crate::{CloseReason, Epoch, Path, PeerKind, Scope, SessionId, Timestamp};

/// Bounds the expired tracks that subscribers have reported, and that have yet to be passed on.
const MAX_EXPIRED_TRACKS: usize = 4096;
/// Bounds the reports of those that follow one heartbeat.
const MAX_EXPIRY_REPORTS: usize = 128;

#[derive(Debug, Default)]
pub(super) struct DeliveryReports {
    /// The tracks that some subscriber has missed in a break, and that this relay may never have known. Each is kept once
    /// for each [`Recall::get_start_key`].
    expired_tracks: BTreeMap<(Epoch, Path, Option<u64>), Option<Recall>>,
    /// For each subscriber, its first recent gap that may be that of a rewind, and one such track of each source.
    join_losses: BTreeMap<Slot, (Timestamp, BTreeMap<u64, TrackKey>)>,
    /// The subscribers that have recently returned from a break.
    recalls: BTreeMap<Slot, Recall>,
    /// A recent isolation of over one retention, which was a break for the subscribers that kept their sessions.
    isolation: Option<Recall>,
    by_source: BTreeMap<u64, SourceReport>,
}

/// The arrival of a subscriber's `RECALL`, and the length of its break by then.
#[derive(Clone, Copy, Debug)]
struct Recall {
    time: Timestamp,
    break_age: Duration,
}

impl Recall {
    fn get_break_age(self, now: Timestamp) -> Duration {
        self.break_age.saturating_add(now.duration_since(self.time))
    }

    /// Returns a number that is equal for the breaks that began in the same second.
    fn get_start_key(self) -> u64 {
        (self.time.as_millis() / 1000).wrapping_sub(self.break_age.as_secs())
    }
}

/// The epoch tells a track from a later one with its id.
type TrackKey = (TrackId, Epoch);

#[derive(Debug)]
struct SourceReport {
    /// The ended tracks whose records are awaited, by the time of their end.
    late_tracks: BTreeSet<(Timestamp, TrackKey)>,
    state: DeliveryState,
    /// The track that `DELIVERY` names.
    track: TrackKey,
    changed_at: Timestamp,
    next_report_at: Timestamp,
}

impl SourceReport {
    fn set_state(&mut self, now: Timestamp, state: DeliveryState, track: TrackKey) {
        if (self.state, self.track) != (state, track) {
            (self.state, self.track, self.changed_at, self.next_report_at) = (state, track, now, now);
        }
    }
}

impl DeliveryReports {
    fn get_report(&mut self, now: Timestamp, inbound_state: &InboundState, id: TrackId) -> &mut SourceReport {
        self.by_source.entry(inbound_state.store[id].metadata.source.id).or_insert(SourceReport {
            late_tracks: BTreeSet::new(),
            state: DeliveryState::Complete,
            track: (id, inbound_state.store[id].epoch),
            changed_at: now,
            next_report_at: now,
        })
    }

    /// Follows an upstream's gap that the session in `slot` has been sent, for a fetch if `is_fetch`.
    pub fn handle_gap(
        &mut self,
        context: &Context,
        forwarder: &Forwarder,
        slot: Slot,
        id: TrackId,
        is_fetch: bool,
    ) {
        let (now, retention, inbound_state) =
            (context.now, context.timers.retention, forwarder.get_inbound_state());
        let Some(track) = inbound_state.store.get(id) else { return };
        let Some(request) = forwarder.get_fan_out()[slot].find_subscription(context, id, track) else {
            return;
        };
        // A fetch may be a rewind or follow the subscriber's own break, unless it follows the return of a route.
        let is_due = match is_fetch {
            false => request.requested_at + retention / 2 <= now,
            true => {
                request.requested_at + retention / 2 <= request.routed_at
                    && now < request.routed_at + retention
            }
        };
        if is_due {
            let report = self.get_report(now, inbound_state, id);
            if report.state != DeliveryState::Lost {
                report.set_state(now, DeliveryState::Lost, (id, track.epoch));
            }
        } else if is_fetch {
            self.join_losses
                .entry(slot)
                .or_insert((now, BTreeMap::new()))
                .1
                .insert(track.metadata.source.id, (id, track.epoch));
        }
    }

    /// Follows a `RECALL`, which a subscriber sends after a break and may precede or follow its fetches.
    pub fn handle_recall(&mut self, now: Timestamp, slot: Slot, break_age: Duration) {
        self.recalls.insert(slot, Recall { time: now, break_age });
    }

    /// Called at each heartbeat, with the time since which this relay has had no usable link.
    pub fn observe_isolation(&mut self, context: &Context, isolated_at: Option<Timestamp>) {
        let (now, retention) = (context.now, context.timers.retention);
        let break_age = isolated_at.map(|time| now.duration_since(time)).filter(|age| *age >= retention);
        let previous = self.isolation.filter(|isolation| now < isolation.time + retention);
        self.isolation = break_age.map(|break_age| Recall { time: now, break_age }).or(previous);
    }

    pub fn remove_session(&mut self, slot: Slot) {
        self.join_losses.remove(&slot);
        self.recalls.remove(&slot);
    }

    /// Follows the sweep of an ended track that this relay lacks records of.
    pub fn handle_incomplete_track(&mut self, context: &mut Context, forwarder: &Forwarder, id: TrackId) {
        let (now, inbound_state, fan_out) =
            (context.now, forwarder.get_inbound_state(), forwarder.get_fan_out());
        let Some(track) = inbound_state.store.get(id) else { return };
        let ended_at = track.get_join_time(now);
        // The report must arrive before the flush of that end completes.
        if now < ended_at + context.timers.retention / 4 * 3 {
            return;
        }
        let is_awaited = fan_out.iter_readers(id).any(|(slot, cursor)| {
            let Some(request) = fan_out[slot].find_subscription(context, id, track) else { return false };
            let is_live_blocked = cursor.next_seq < track.known_end
                && (!track.has_end_record() || track.log.get(cursor.next_seq).is_none());
            // Any other fetch is for records from before the request.
            let retention = context.timers.retention;
            let is_fetch_due = now < request.routed_at + 2 * retention
                && (request.requested_at + track.get_age(now) <= now
                    || request.requested_at + retention / 2 <= request.routed_at);
            request.requested_at <= ended_at && (is_live_blocked || (cursor.has_fetches && is_fetch_due))
        });
        if is_awaited {
            self.get_report(now, inbound_state, id).late_tracks.insert((ended_at, (id, track.epoch)));
        }
    }

    /// Sends `lost_at_join` for some of the expired tracks, toward each origin that may have their tombstones.
    pub fn send_expiry_reports(
        &mut self,
        context: &mut Context,
        inbound_state: &InboundState,
        router: &Router,
    ) {
        for ((epoch, path, _), recall) in
            std::iter::from_fn(|| self.expired_tracks.pop_first()).take(MAX_EXPIRY_REPORTS)
        {
            for origin in router.find_origins(&path) {
                context.budget.spend(Work::Visit, 1);
                let (relay, state) = (inbound_state.local_origin, DeliveryState::LostAtJoin);
                let break_age = recall.map(|recall| recall.get_break_age(context.now));
                let body = QueryBody::Delivery { path: path.clone(), epoch, relay, state, break_age };
                if let Some(slot) = inbound_state.find_upstream_slot(origin.into()) {
                    context.try_send_message(slot, Query::new(0, origin.into(), body).into());
                }
            }
        }
    }

    /// Sends each `DELIVERY` that is new, or due for a repetition.
    pub fn send_reports(&mut self, context: &mut Context, forwarder: &Forwarder) {
        let (now, retention, inbound_state) =
            (context.now, context.timers.retention, forwarder.get_inbound_state());
        let find_track =
            |(id, epoch): TrackKey| inbound_state.store.get(id).filter(|track| track.epoch == epoch);
        let mut lost_tracks = BTreeMap::new();
        self.join_losses.retain(|slot, (time, tracks)| {
            if let Some(&recall) = self.recalls.get(slot) {
                let tracks = std::mem::take(tracks).into_iter();
                lost_tracks.extend(
                    tracks.map(|(source_id, key)| ((source_id, recall.get_start_key()), (key, recall))),
                );
            }
            now < *time + retention
        });
        self.recalls.retain(|_, recall| now < recall.time + retention);
        for (key, recall) in lost_tracks.into_values() {
            if let Some(track) = find_track(key) {
                send_report(
                    context,
                    inbound_state,
                    track,
                    DeliveryState::LostAtJoin,
                    Some(recall.get_break_age(now)),
                );
            }
        }
        self.by_source.retain(|_, report| {
            while let Some(&(_, key)) = report.late_tracks.first()
                && find_track(key).is_none_or(|track| {
                    !inbound_state.awaits_tail(key.0)
                        || forwarder.iter_subscribers(&track.path).next().is_none()
                })
            {
                context.budget.spend(Work::Visit, 1);
                report.late_tracks.pop_first();
            }
            if report.state != DeliveryState::Lost {
                match report.late_tracks.first() {
                    Some(&(_, key)) => report.set_state(now, DeliveryState::Late, key),
                    None => report.set_state(now, DeliveryState::Complete, report.track),
                }
            }
            if let Some(track) = find_track(report.track).filter(|_| now >= report.next_report_at) {
                report.next_report_at = now + retention / 4;
                send_report(context, inbound_state, track, report.state, None);
            }
            report.state == DeliveryState::Late || now < report.changed_at + retention
        });
    }
}

impl Relay {
    /// Handles `DELIVERY`, `OUTAGE` and `LONG_OUTAGE`.
    pub(super) fn handle_report(
        &mut self,
        node: &mut Node,
        session: SessionId,
        mut query: Box<Query>,
    ) -> Result<(), CloseReason> {
        match (&query.body, node.sessions[Slot::from(session)].get_peer().kind) {
            (QueryBody::Outage(outage), PeerKind::Publisher) => {
                answer_outage(node, &self.forwarder, self.config.id.as_str(), session.into(), outage.clone())
            }
            (QueryBody::Outage(outage), PeerKind::Relay) => {
                if let Some(origin) = query.scope.get_origin() {
                    self.origin_tracks.outage_tracker.handle_report(
                        &mut node.context,
                        session,
                        origin,
                        outage.clone(),
                    );
                }
            }
            (QueryBody::Delivery { path, epoch, .. }, PeerKind::Subscriber) => {
                let interest = self.forwarder.get_fan_out()[session.into()].get_state().get_interest();
                let DeliveryReports { expired_tracks, recalls, isolation, .. } = &mut self.delivery_reports;
                if expired_tracks.len() < MAX_EXPIRED_TRACKS
                    && interest.iter().any(|(scope, prefixes)| scope.has_records() && prefixes.covers(path))
                {
                    let recall = recalls.get(&session.into()).copied().or(*isolation);
                    expired_tracks.insert((*epoch, path.clone(), recall.map(Recall::get_start_key)), recall);
                }
            }
            (QueryBody::LongOutage { .. }, PeerKind::Relay) => {
                if query.return_path.len() < MAX_QUERY_HOPS {
                    query.return_path.push(session);
                    self.origin_tracks.long_outages.route_report(
                        &mut node.context,
                        self.forwarder.get_inbound_state(),
                        *query,
                    );
                }
            }
            (_, PeerKind::Relay) => {
                let is_origin = query.scope == self.origin.into();
                if let QueryBody::Delivery { state: state @ DeliveryState::LostAtJoin, break_age, .. } =
                    &mut query.body
                {
                    let link = &node.sessions[Slot::from(session)];
                    let OriginTracks { outage_tracker, long_outages, .. } = &self.origin_tracks;
                    if outage_tracker.follows_long_outage(&node.context, link)
                        || (is_origin
                            && break_age
                                .is_some_and(|age| long_outages.matches_outage_start(&node.context, age)))
                    {
                        *state = DeliveryState::Lost;
                    }
                }
                if let Some(slot) = route_report(self.forwarder.get_inbound_state(), &query)
                    .or_else(|| self.find_publisher_of_expired_track(node, &query))
                    && query.return_path.len() < MAX_QUERY_HOPS
                {
                    query.return_path.push(session);
                    node.context.try_send_message(slot, SessionMessage::Query(query));
                }
            }
            _ => return Err(CloseReason::unexpected_message("a query")),
        }
        Ok(())
    }

    /// Returns the publisher of the local tombstone for which `query` reports a loss, if it is still connected.
    fn find_publisher_of_expired_track(&self, node: &Node, query: &Query) -> Option<Slot> {
        let QueryBody::Delivery { path, epoch, state: DeliveryState::Lost, .. } = &query.body else {
            return None;
        };
        let session = self.origin_tracks.tombstones.find_publisher(path, *epoch)?;
        node.find_slot(session).filter(|_| query.scope == self.origin.into())
    }
}

fn send_report(
    context: &mut Context,
    inbound_state: &InboundState,
    track: &Track,
    state: DeliveryState,
    break_age: Option<Duration>,
) {
    for origin in track.origins.iter() {
        let (path, epoch, relay) = (track.path.clone(), track.epoch, inbound_state.local_origin);
        let query =
            Query::new(0, Scope::from(*origin), QueryBody::Delivery { path, epoch, relay, state, break_age });
        if let Some(slot) = route_report(inbound_state, &query) {
            context.try_send_message(slot, query.into());
        }
    }
}

/// Returns the next session on the path of a `DELIVERY` to the publisher of its track.
fn route_report(inbound_state: &InboundState, query: &Query) -> Option<Slot> {
    match &query.body {
        QueryBody::Delivery { path, epoch, state, .. }
            if query.scope == inbound_state.local_origin.into() =>
        {
            inbound_state
                .find_publisher(inbound_state.store.find(path, *epoch)?)
                .filter(|_| *state != DeliveryState::LostAtJoin)
        }
        _ => inbound_state.find_upstream_slot(query.scope),
    }
}
