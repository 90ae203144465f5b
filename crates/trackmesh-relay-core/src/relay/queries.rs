//! Forwarding queries toward an origin, answering them, and returning the answers (D10, D12).

use crate::CloseReason;
use crate::PeerKind;
use crate::Prefix;
use crate::PrefixSet;
use crate::Scope;
use crate::Seq;
use crate::SessionId;
use crate::Timers;
use crate::Timestamp;
use crate::budget::Work;
use crate::context::Context;
use crate::limits::{MAX_QUERY_HOPS, MIN_CLIENT_QUERY_RATE};
use crate::node::Node;
use crate::relay::inbound_state::SelectedRoute;
use crate::relay::local_tracks::LocalState;
use crate::relay::partial_seeks::list_partial_origins;
use crate::relay::role::Relay;
use crate::slot::Slot;
use crate::statistics::Counter;
use crate::store::{Track, TrackId};
use crate::wire::Chunk;
use crate::wire::Query;
use crate::wire::QueryBody;
use crate::wire::SeekId;
use crate::wire::SeekTarget;
use crate::wire::SessionMessage;
use crate::wire::Tombstone;
use std::time::Duration;

/// One `SEEK` starts a track. The others allow for retries.
const SEEKS_PER_TRACK: usize = 4;
/// Bounds the part of a client's rate that is [`SEEKS_PER_TRACK`] for each track: about 50 kB/s of a link.
const MAX_RETRY_SEEK_RATE: usize = 1024;
/// The rate also allows one `SEEK` for each track in this many seconds.
const TRACK_SEEK_INTERVAL_SECONDS: usize = 16;

/// A fetch takes two `SEEK`s, so this allows about 290 fetches a second, and as many again in a burst.
const MIN_FETCH_TRACK_COUNT: usize = 128;

/// A client's fetches cannot use up what its joins and switches need.
#[derive(Debug, Default)]
pub(super) struct SeekAllowances {
    delivery: SeekAllowance,
    fetches: SeekAllowance,
}

/// Limits a client's `SEEK`s to a rate and a burst, which bounds the work that it causes upstream. Each query
/// of a probe counts as a `SEEK`.
#[derive(Debug, Default)]
struct SeekAllowance {
    interval_end: Timestamp,
    /// The `SEEK`s of the current second that were within the rate.
    seek_count: usize,
    /// The `SEEK`s that exceeded the rate, minus the rate that has been unused since.
    burst_count: usize,
}

impl SeekAllowance {
    fn try_spend(&mut self, now: Timestamp, track_count: usize) -> bool {
        let max_burst_count = SEEKS_PER_TRACK * track_count;
        let rate = MIN_CLIENT_QUERY_RATE
            + max_burst_count.min(MAX_RETRY_SEEK_RATE)
            + track_count / TRACK_SEEK_INTERVAL_SECONDS;
        if now >= self.interval_end {
            let interval_count = 1 + now.duration_since(self.interval_end).as_secs() as usize;
            let unused_count = rate.saturating_mul(interval_count).saturating_sub(self.seek_count);
            *self = Self {
                interval_end: now + Duration::from_secs(1),
                seek_count: 0,
                burst_count: self.burst_count.saturating_sub(unused_count),
            };
        }
        if self.seek_count < rate {
            self.seek_count += 1;
        } else if self.burst_count < max_burst_count {
            self.burst_count += 1;
        } else {
            return false;
        }
        true
    }
}

/// Returns whether `target` is old, and `cache_duration` has kept groups of `track` that its publisher may have dropped.
fn is_in_extended_cache(context: &Context, track: &Track, target: SeekTarget) -> bool {
    let Timers { retention, cache_duration, .. } = context.timers;
    let get_age = |arrival| context.now.duration_since(arrival);
    cache_duration > retention
        && track
            .log
            .iter_boundaries(Seq::ZERO)
            .next()
            .is_some_and(|(_, arrival)| get_age(arrival) >= retention)
        && match target {
            SeekTarget::Age(age) => age >= retention / 2,
            SeekTarget::Group(group) => {
                let newest = track.log.find_last_boundary(|(_, arrival)| get_age(*arrival) >= retention / 2);
                newest.is_some_and(|start| start.group >= group)
            }
        }
}

/// Returns whether `target` is in a part of `track` that its publisher has sent only to a previous origin.
fn precedes_received_records(context: &mut Context, track: &Track, target: SeekTarget) -> bool {
    let is_future_group = matches!(target, SeekTarget::Group(group) if group > track.join.group);
    track.eviction.is_none()
        && !is_future_group
        && matches!(
            track.answer_seek(context, target),
            QueryBody::Position { start, is_retained: false, .. } if start.seq > Seq::ZERO
        )
}

/// Answers from the cache. `end_seq` is 0 if `track` has not ended, and has had no record since the time of `target`.
fn answer_cached_seek(context: &mut Context, track: &Track, target: SeekTarget) -> QueryBody {
    let mut answer = track.answer_seek(context, target);
    if let (QueryBody::Position { end_seq, .. }, SeekTarget::Age(age)) = (&mut answer, target)
        && !track.is_ended
        && track.head_seq == track.known_end
        && track.log.get_last_write().is_some_and(|time| time + age < context.now)
    {
        *end_seq = Seq::ZERO;
    }
    answer
}

impl Relay {
    pub fn handle_query(
        &mut self,
        node: &mut Node,
        session: SessionId,
        mut query: Box<Query>,
    ) -> Result<(), CloseReason> {
        let (slot, inbound_state) = (Slot::from(session), self.forwarder.get_inbound_state());
        let (context, kind) = (&mut node.context, node.sessions[slot].get_peer().kind);
        if query.is_seek_request() {
            if query.return_path.len() >= if kind == PeerKind::Relay { MAX_QUERY_HOPS } else { 1 } {
                return Ok(());
            }
            query.return_path.push(session);
        }
        if kind != PeerKind::Relay {
            self.denials.denial_removals.limit_seek(context.now, &mut query.body);
        }
        let next_hop = match (&query.body, kind) {
            (QueryBody::Seek { path, epoch, target }, _) => {
                context.statistics.increment(Counter::SeeksReceived);
                let responder = &self.forwarder.get_fan_out()[slot];
                let Some(id) =
                    inbound_state.store.find(path, *epoch).filter(|id| responder.find_cursor(*id).is_some())
                else {
                    return Ok(());
                };
                if kind != PeerKind::Relay {
                    // The upstream route has the class of the client's route, whatever `scope` the client names.
                    query.scope = self.find_record_scope(slot, id).unwrap_or(query.scope);
                    let origins = list_partial_origins(inbound_state, id, query.scope);
                    if !origins.is_empty() && *target != SeekTarget::Age(Duration::ZERO) {
                        self.seek_each_origin(node, session, id, &query, origins.into_values());
                        return Ok(());
                    }
                }
                // Only a publisher's cache has the times of publication, so a relay answers only for one that has
                // gone, or as an origin that has kept more.
                let route = inbound_state
                    .iter_accepted_routes(id, &[query.scope])
                    .max_by_key(|route| route.state)
                    .filter(|route| {
                        node.sessions[route.slot].has_relay_peer()
                            || !is_in_extended_cache(context, &inbound_state.store[id], *target)
                    });
                let is_dropped = match route {
                    Some(route) => !context.has_query_capacity(route.slot, &query),
                    // A probe asks whether the publisher is alive.
                    None if *target == SeekTarget::Age(Duration::ZERO) => true,
                    // A previous origin offers its part only after the grace period, unless the publisher returns.
                    None if inbound_state.get_local_state(id) == LocalState::Interrupted
                        && precedes_received_records(context, &inbound_state.store[id], *target) =>
                    {
                        true
                    }
                    // Between two upstreams, the cache does not show what is retained.
                    None => {
                        !inbound_state.is_local(id) && inbound_state.get_local_state(id) == LocalState::Absent
                    }
                };
                // The subscriber repeats a dropped `SEEK`, so it does not count toward the allowance.
                if is_dropped
                    || kind != PeerKind::Relay && !self.try_spend_allowance(context.now, session, &query)
                {
                    return Ok(());
                }
                match route {
                    Some(route) => query.scope = route.scope,
                    None => {
                        let target = *target;
                        self.send_history(node, &query, id, target);
                        let track = &self.forwarder.get_inbound_state().store[id];
                        query.body = answer_cached_seek(&mut node.context, track, target)
                    }
                }
                route.map(|route| route.slot)
            }
            (QueryBody::Recall { prefix, max_age, .. }, PeerKind::Subscriber) => {
                self.recalls.handle_client_recall(
                    node,
                    &self.forwarder,
                    &self.router,
                    (session, query.query_id),
                    prefix,
                    *max_age,
                );
                return Ok(());
            }
            (QueryBody::Recall { prefix, max_age, cursor }, PeerKind::Relay) => {
                if query.scope == self.origin.into() {
                    query.body =
                        self.origin_tracks.tombstones.get_log().list_page(context, prefix, *max_age, *cursor);
                }
                inbound_state.find_upstream_slot(query.scope)
            }
            (QueryBody::Tombstones { entries, next_cursor, .. }, PeerKind::Publisher) => {
                self.origin_tracks.expired_publishers.check_session(slot)?;
                self.import_tombstones(node, slot, entries, *next_cursor);
                return Ok(());
            }
            (QueryBody::Tombstones { complete_age: delay, .. }, PeerKind::Relay)
                if query.query_id == 0 && query.return_path.is_empty() =>
            {
                // Previous upstreams can form a cycle (R8).
                if let Some(origin) = query.scope.get_origin()
                    && inbound_state.find_upstream_slot(query.scope) == Some(slot)
                {
                    match delay.is_zero() {
                        true => self.recalls.handle_new_tombstones(context, origin),
                        false => self.recalls.handle_delayed_listing(context, inbound_state, origin, *delay),
                    }
                }
                return Ok(());
            }
            (QueryBody::Probe { .. }, PeerKind::Relay | PeerKind::Subscriber)
            | (QueryBody::UplinkProbe { .. }, PeerKind::Relay | PeerKind::Publisher) => {
                if kind != PeerKind::Relay && !self.try_spend_allowance(context.now, session, &query) {
                    return Ok(());
                }
                self.route_probe(node, &mut query, kind != PeerKind::Relay)
            }
            (QueryBody::Padding { .. }, PeerKind::Relay) if query.return_path.is_empty() => {
                self.handle_padding(context, session, &query);
                return Ok(());
            }
            // It has waited for so long that the overload may have ended.
            (QueryBody::Overload { .. }, PeerKind::Relay)
                if Chunk::decode_delay(inbound_state.fan_in[slot].get_link_delay())
                    >= context.timers.close_timeout =>
            {
                None
            }
            (QueryBody::Overload { .. }, PeerKind::Relay) => {
                self.route_overload(context, session, &mut query)
            }
            (
                QueryBody::Position { path, epoch, .. } | QueryBody::History { path, epoch, .. },
                PeerKind::Publisher,
            ) if !inbound_state.fan_in[slot].may_publish_epoch(path, *epoch)
                && inbound_state
                    .store
                    .find(path, *epoch)
                    .and_then(|id| inbound_state.fan_in[slot].get_track(id))
                    .is_none() =>
            {
                return Ok(());
            }
            (
                QueryBody::Position { .. } | QueryBody::History { .. },
                PeerKind::Relay | PeerKind::Publisher,
            )
            | (QueryBody::Tombstones { .. } | QueryBody::Padding { .. }, PeerKind::Relay) => None,
            _ => return Err(CloseReason::unexpected_message("a query")),
        };
        match next_hop {
            Some(slot) if query.is_repeated() => node.context.try_send_query(slot, query),
            Some(slot) => node.context.try_send_message(slot, SessionMessage::Query(query)),
            None if query.is_seek_request() => {}
            None => self.return_answer(node, query),
        }
        Ok(())
    }

    /// Precedes this relay's answer to the `SEEK` in `query`. Only an origin has the times at which records were live.
    fn send_history(&mut self, node: &mut Node, query: &Query, id: TrackId, target: SeekTarget) {
        let inbound_state = self.forwarder.get_inbound_state();
        let (SeekTarget::Age(age), true) = (target, inbound_state.is_local(id)) else { return };
        let track @ Track { path, epoch, .. } = &inbound_state.store[id];
        let stalls = inbound_state.stall_detector.past_stalls.list_stalls(node.now(), track, age);
        if !stalls.is_empty() {
            let body = QueryBody::History { path: path.clone(), epoch: *epoch, expired_start: None, stalls };
            self.return_answer(node, Query { body, ..query.clone() }.into());
        }
    }

    /// Returns the scope in which the session in `slot` gets the records of track `id`.
    fn find_record_scope(&self, slot: Slot, id: TrackId) -> Option<Scope> {
        let responder = &self.forwarder.get_fan_out()[slot];
        let routes = responder[responder.find_cursor(id)?].routes.iter_active();
        routes.map(|(scope, _)| scope).find(|scope| scope.has_records())
    }

    /// Sends the `SEEK` in `query` on each of `routes`, or answers it from the cache for `None`.
    fn seek_each_origin(
        &mut self,
        node: &mut Node,
        session: SessionId,
        id: TrackId,
        query: &Query,
        routes: impl Iterator<Item = Option<SelectedRoute>>,
    ) {
        let QueryBody::Seek { target, .. } = query.body else { return };
        if !self.try_spend_allowance(node.now(), session, query)
            || !self.partial_seeks.try_insert(&node.context, (session, id, query.query_id))
        {
            return;
        }
        for route in routes {
            let track = &self.forwarder.get_inbound_state().store[id];
            let route = route.filter(|route| {
                node.sessions[route.slot].has_relay_peer()
                    || !is_in_extended_cache(&node.context, track, target)
            });
            if let Some(SelectedRoute { slot, scope, .. }) = route {
                node.context.try_send_query(slot, Query { scope, ..query.clone() }.into());
            } else {
                let body = answer_cached_seek(&mut node.context, track, target);
                self.send_history(node, query, id, target);
                self.return_answer(node, Query { body, scope: Scope::ANY, ..query.clone() }.into());
            }
        }
    }

    /// Returns whether the client on `session` may send one more query.
    fn try_spend_allowance(&mut self, now: Timestamp, session: SessionId, query: &Query) -> bool {
        let track_count = self.forwarder.get_fan_out()[session.into()].count_cursors();
        let allowances = self.seek_allowances.entry(session).or_default();
        let is_fetch = matches!(query.query_id.into(), SeekId::Fetch { .. });
        match is_fetch {
            true => allowances.fetches.try_spend(now, track_count.max(MIN_FETCH_TRACK_COUNT)),
            false => allowances.delivery.try_spend(now, track_count),
        }
    }

    /// Takes over a page of the tombstones of the publisher in `slot`, whose earlier origin may be unreachable.
    fn import_tombstones(&mut self, node: &mut Node, slot: Slot, entries: &[Tombstone], next_cursor: u64) {
        let (context, inbound_state) = (&mut node.context, self.forwarder.get_inbound_state());
        context.budget.spend(Work::Change, entries.len());
        for entry @ Tombstone { path, epoch, .. } in entries {
            if entry.is_eviction_marker() {
                // Every page has the same markers.
                if let Some(grant) =
                    self.admission.get_grant(node.sessions[slot].id).filter(|_| next_cursor == 0)
                {
                    for prefix in grant.publish.intersect(&PrefixSet::from_iter([path.clone()])).iter() {
                        self.origin_tracks.tombstones.import_eviction(context, prefix);
                        self.recalls.handle_new_tombstones(context, self.origin);
                    }
                }
            } else if !path.is_root()
                && inbound_state.fan_in[slot].may_publish_epoch(path, *epoch)
                && !self.config.denied_prefixes.covers(path)
                && inbound_state.store.find(path, *epoch).is_none_or(|id| !inbound_state.is_local(id))
                && self.origin_tracks.tombstones.import(
                    context,
                    &mut self.router,
                    entry.clone(),
                    node.sessions[slot].id,
                )
            {
                self.recalls.handle_new_tombstones(context, self.origin);
            }
        }
        if next_cursor > 0 {
            let body =
                QueryBody::Recall { prefix: Prefix::root(), max_age: Duration::MAX, cursor: next_cursor };
            context.try_send_message(slot, Query::new(0, Scope::ANY, body).into());
        }
        self.apply_routing_events(node);
    }

    fn return_answer(&mut self, node: &mut Node, mut answer: Box<Query>) {
        let Some(session) = answer.return_path.pop() else {
            return match &answer.body {
                QueryBody::Position { path, epoch, end_seq, .. } if answer.query_id == 0 => {
                    self.forwarder.observe_backup(&mut node.context, path, *epoch, *end_seq)
                }
                QueryBody::Position { .. } | QueryBody::History { .. } => self
                    .denials
                    .denial_removals
                    .handle_answer(&mut node.context, &mut self.forwarder, &answer),
                _ => self.recalls.handle_answer(node, &self.forwarder, *answer),
            };
        };
        let Some(slot) = node.find_slot(session) else { return };
        if let QueryBody::Position { path, epoch, start, is_retained: true, .. } = &answer.body {
            self.forwarder.observe_position(path, *epoch, start.seq);
        }
        // A publisher can write any return path.
        let is_expected = match &answer.body {
            QueryBody::Position { path, epoch, .. } | QueryBody::History { path, epoch, .. } => {
                let inbound_state = self.forwarder.get_inbound_state();
                let responder = &self.forwarder.get_fan_out()[slot];
                let Some(id) =
                    inbound_state.store.find(path, *epoch).filter(|id| responder.find_cursor(*id).is_some())
                else {
                    return;
                };
                let scope = self.find_record_scope(slot, id).unwrap_or(Scope::ANY);
                node.sessions[slot].has_relay_peer()
                    || self.partial_seeks.try_complete(inbound_state, (session, scope), id, &mut answer)
            }
            // The window for a client's answers (D11) would add a round trip to the transfer time.
            QueryBody::Padding { .. }
                if node.sessions[slot].peer.as_ref().is_some_and(|peer| peer.kind != PeerKind::Relay) =>
            {
                return node.context.try_send_message(slot, SessionMessage::Query(answer));
            }
            _ => node.sessions[slot].has_relay_peer(),
        };
        if is_expected {
            node.context.try_send_query(slot, answer);
        }
    }
}
