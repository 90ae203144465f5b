//! Follows the prefixes that a lost neighbour requested, and tells their publishers until they are served again (D9).
//!
//! A subscriber that has another path requests its prefix through that. A transit relay cannot see all such requests,
//! so each relay on the path to the origin keeps an entry, and passes on its start and its end.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::sync::Arc;
use std::time::Duration;

use crate::budget::Work;
use crate::context::Context;
use crate::node::Node;
use crate::relay::forwarder::Forwarder;
use crate::relay::lifecycle::START_TIMEOUT;
use crate::session::Session;
use crate::slot::Slot;
use crate::timer::Timer;
use crate::wire::{Outage, Query, QueryBody};
use crate::{OriginId, Path, Prefix, Scope, SessionId, Timestamp};

/// An entry waits for the next pass while the queries for its upstream exceed this, so that it displaces no `SEEK`.
const MAX_QUEUED_QUERY_BYTES: usize = 16 * 1024;

#[derive(Debug, Default)]
pub(in crate::relay) struct OutageTracker {
    entries: BTreeMap<EntryKey, Entry>,
    /// For each relay id, when its link was last lost, if it then requested records.
    loss_times: BTreeMap<Arc<str>, Timestamp>,
    pass: Option<Pass>,
    next_isolation_at: Timestamp,
}

#[derive(Clone, Debug, Eq, Ord, PartialEq, PartialOrd)]
struct EntryKey {
    origin: OriginId,
    /// See [`Outage::relay_id`].
    relay_id: Arc<str>,
    prefix: Prefix,
    /// Set for an isolation, whose entries overlap in time.
    isolated_at: Option<Timestamp>,
}

/// A prefix that a relay requested when its link stopped working.
#[derive(Debug, Default)]
struct Entry {
    /// That relay may lack the records that have arrived since.
    lost_at: Timestamp,
    /// The neighbour that has reported the entry. It keeps its interest until the lost link has closed.
    reporter: Option<SessionId>,
    is_over: bool,
    /// The upstream or the publishers that have had `OUTAGE`.
    notified_sessions: BTreeSet<SessionId>,
    /// Excludes the tracks that began over `close_timeout` earlier. A failure is detected within that time.
    min_start: Option<Timestamp>,
    next_scan_at: Timestamp,
    /// Where a scan of its tracks continues.
    next_path: Option<Path>,
}

/// One visit of every entry.
#[derive(Debug)]
struct Pass {
    last_key: Option<EntryKey>,
    /// The ids of the neighbours whose subscribers had had time to return when it began.
    settled_relays: BTreeSet<String>,
    /// Whether any link was usable then.
    has_link: bool,
    /// For each publisher and each value of [`Outage::is_isolation`], the earliest arrival of a record that is not served.
    first_arrivals: BTreeMap<(SessionId, bool), (Timestamp, Outage)>,
}

impl OutageTracker {
    /// Follows the close of `link` while it was usable, or its becoming unusable.
    pub fn insert_link(&mut self, context: &mut Context, forwarder: &Forwarder, link: &Session) {
        let relay_id = Arc::<str>::from(&*link.get_peer().name);
        let interest = forwarder.get_fan_out()[link.id.into()].get_state().get_interest();
        self.loss_times.remove(&relay_id);
        for (scope, prefixes) in interest.iter().filter(|(scope, _)| scope.has_records()) {
            let Some(origin) = scope.get_origin() else { continue };
            self.loss_times.insert(relay_id.clone(), link.detector.get_last_round_trip());
            for prefix in prefixes.iter().cloned() {
                let key = EntryKey { origin, relay_id: relay_id.clone(), prefix, isolated_at: None };
                self.entries.entry(key).or_insert(Entry::new(link.detector.get_last_round_trip()));
            }
        }
        self.schedule_pass(context);
    }

    /// Called periodically while `origin` is cut off from a mesh, any part of which may want its tracks from `min_start`
    /// on. `relay_id` is empty unless that mesh is one relay.
    pub fn insert_isolation(
        &mut self,
        context: &mut Context,
        origin: OriginId,
        relay_id: &str,
        min_start: Option<Timestamp>,
    ) {
        if context.now >= self.next_isolation_at {
            self.next_isolation_at = context.now + context.timers.retention / 2;
            let (relay_id, prefix) = (relay_id.into(), Prefix::root());
            let key = EntryKey { origin, relay_id, prefix, isolated_at: Some(context.now) };
            self.entries.insert(key, Entry { min_start, ..Entry::new(context.now) });
            self.schedule_pass(context);
        }
    }

    /// Returns whether `link` has recently ended an outage of over one retention, before which its peer requested records.
    pub fn follows_long_outage(&self, context: &Context, link: &Session) -> bool {
        let (lost_at, retention) =
            (self.loss_times.get(link.get_peer().name.as_str()), context.timers.retention);
        lost_at.is_some_and(|time| *time + retention <= link.opened_at)
            && context.now < link.opened_at + retention
    }

    /// Handles a neighbour's `OUTAGE`.
    pub fn handle_report(
        &mut self,
        context: &mut Context,
        link: SessionId,
        origin: OriginId,
        outage: Outage,
    ) {
        let Outage { prefix, relay_id, age, .. } = outage;
        let key = EntryKey { origin, relay_id: relay_id.into(), prefix, isolated_at: None };
        match age {
            Some(age) if self.entries.len() < context.limits.max_relay_entries => {
                let entry = Entry { reporter: Some(link), ..Entry::new(context.now.saturating_sub(age)) };
                self.entries.entry(key).or_insert(entry);
                self.schedule_pass(context);
            }
            Some(_) => {}
            None => {
                let entry = self.entries.get_mut(&key).filter(|entry| entry.reporter == Some(link));
                entry.into_iter().for_each(|entry| entry.is_over = true);
            }
        }
    }

    fn schedule_pass(&self, context: &mut Context) {
        if !self.entries.is_empty() {
            let deadline = context.now + context.timers.heartbeat_interval;
            context.timer_table.set_if_earlier(Timer::OutageTracker, deadline);
        }
    }

    /// Handles [`Timer::OutageTracker`].
    pub fn advance(&mut self, node: &mut Node, forwarder: &Forwarder) {
        let mut pass = self.pass.take().unwrap_or_else(|| Pass::new(node));
        let get_remaining_keys =
            |pass: &Pass| (pass.last_key.clone().map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded);
        while let Some((key, entry)) = self.entries.range_mut(get_remaining_keys(&pass)).next() {
            if !node.context.budget.has_capacity() {
                self.pass = Some(pass);
                return node.context.schedule_work(Timer::OutageTracker);
            }
            node.context.budget.spend(Work::Visit, 1);
            let is_replaced = entry.is_replaced(node, forwarder, key, &pass);
            if is_replaced {
                let slots = entry.notified_sessions.iter().filter_map(|session| node.find_slot(*session));
                // A publisher learns no prefix of a subscriber, and identifies an outage without one.
                let is_local = key.origin == forwarder.get_inbound_state().local_origin;
                let prefix = if is_local { Prefix::root() } else { key.prefix.clone() };
                for slot in Vec::from_iter(slots) {
                    let outage = Outage { prefix: prefix.clone(), ..key.to_outage(None) };
                    send_outage(&mut node.context, slot, key.origin.into(), outage);
                }
            } else if key.origin != forwarder.get_inbound_state().local_origin {
                entry.notify_upstream(node, forwarder, key);
            } else if !entry.scan_tracks(node, forwarder, key, &mut pass) {
                continue;
            }
            let is_expired = node.now() >= entry.lost_at + node.timers().retention;
            let key = pass.last_key.insert(key.clone());
            if is_replaced || is_expired {
                self.entries.remove(key);
            }
        }
        for ((session, _), (arrival, outage)) in pass.first_arrivals {
            if let Some(slot) = node.find_slot(session) {
                let age = Some(node.now().duration_since(arrival));
                send_outage(&mut node.context, slot, Scope::ANY, Outage { age, ..outage });
            }
        }
        self.schedule_pass(&mut node.context);
    }
}

impl Pass {
    fn new(node: &Node) -> Self {
        let settled_links = iter_usable_links(node).filter(|link| is_settled(node, link));
        Self {
            last_key: None,
            settled_relays: settled_links.map(|link| link.get_peer().name.clone()).collect(),
            has_link: iter_usable_links(node).next().is_some(),
            first_arrivals: BTreeMap::new(),
        }
    }
}

impl EntryKey {
    fn to_outage(&self, age: Option<Duration>) -> Outage {
        let (prefix, relay_id) = (self.prefix.clone(), self.relay_id.to_string());
        Outage { prefix, relay_id, is_isolation: self.isolated_at.is_some(), age }
    }
}

impl Entry {
    fn new(lost_at: Timestamp) -> Self {
        Self { lost_at, ..Self::default() }
    }

    fn is_replaced(&self, node: &Node, forwarder: &Forwarder, key: &EntryKey, pass: &Pass) -> bool {
        if key.isolated_at.is_some() {
            return pass.has_link;
        }
        let stale_session = self.reporter.filter(|_| node.now() < self.lost_at + node.timers().retention / 2);
        self.is_over
            || (self.reporter.is_none() && pass.settled_relays.contains(&*key.relay_id))
            || iter_replacements(node, forwarder, (key.origin, &key.prefix), self.lost_at)
                .any(|session| Some(session) != stale_session)
    }

    fn notify_upstream(&mut self, node: &mut Node, forwarder: &Forwarder, key: &EntryKey) {
        let context = &mut node.context;
        if let Some(slot) = forwarder.get_inbound_state().find_upstream_slot(key.origin.into())
            && context
                .get_outbox(slot)
                .is_none_or(|outbox| outbox.count_query_bytes() < MAX_QUEUED_QUERY_BYTES)
            && self.notified_sessions.insert(node.sessions[slot].id)
        {
            let age = context.now.duration_since(self.lost_at);
            send_outage(context, slot, key.origin.into(), key.to_outage(Some(age)));
        }
    }

    /// Adds one slice of tracks to `pass`, if a scan is due. Returns whether no slice remains.
    fn scan_tracks(
        &mut self,
        node: &mut Node,
        forwarder: &Forwarder,
        key: &EntryKey,
        pass: &mut Pass,
    ) -> bool {
        let (now, timers) = (node.now(), node.timers());
        if self.next_path.is_none() && now >= self.next_scan_at.max(self.lost_at + timers.unusable_timeout) {
            (self.next_scan_at, self.next_path) = (now + timers.retention / 5, Some(key.prefix.clone()));
        }
        let Some(start) = self.next_path.take() else { return true };
        let (inbound_state, end) = (forwarder.get_inbound_state(), key.prefix.to_range().end);
        let (ids, slice_end) =
            inbound_state.store.get_index().list_slice(key.origin.into(), start..end.clone());
        self.next_path = Some(slice_end).filter(|path| *path < end);
        node.context.budget.spend(Work::Visit, ids.len());
        for id in ids.into_iter().filter(|id| !inbound_state.is_held[*id]) {
            let (track, log) = (&inbound_state.store[id], &inbound_state.store[id].log);
            // A subscriber may have narrowed its interest as it moved.
            let mut replacements =
                iter_replacements(node, forwarder, (key.origin, &track.path), self.lost_at);
            if (key.isolated_at.is_none() && replacements.next().is_some())
                || self
                    .min_start
                    .is_some_and(|time| time + track.get_age(now) > now + node.timers().close_timeout)
            {
                continue;
            }
            if let Some(session) = inbound_state.find_publisher(id).and_then(|slot| node.sessions.get(slot))
                && let Some(record) = log.find_first_written(self.lost_at).and_then(|seq| log.get(seq))
            {
                self.notified_sessions.insert(session.id);
                let (arrival, pass_key) =
                    (record.get_arrival().max(self.lost_at), (session.id, key.isolated_at.is_some()));
                if pass.first_arrivals.get(&pass_key).is_none_or(|(time, _)| arrival < *time) {
                    let outage = Outage { prefix: track.path.clone(), ..key.to_outage(None) };
                    pass.first_arrivals.insert(pass_key, (arrival, outage));
                }
            }
        }
        self.next_path.is_none()
    }
}

/// Precedes a `CONFIRM` of an origin that is cut off from `relay_id`. That may have gained subscribers of any track, so the
/// publisher in `slot` succeeds only if it reaches that relay, or the link returns.
pub(super) fn report_isolation(context: &mut Context, forwarder: &Forwarder, relay_id: &str, slot: Slot) {
    let inbound_state = forwarder.get_inbound_state();
    if let Some(inbound) = inbound_state.fan_in[slot].iter_tracks().next() {
        let (prefix, relay_id) = (inbound_state.store[inbound.id].path.clone(), relay_id.into());
        let outage = Outage { prefix, relay_id, is_isolation: true, age: Some(Duration::ZERO) };
        context.send_message(slot, Query::new(0, Scope::ANY, QueryBody::Outage(outage)).into());
    }
}

/// Answers the `OUTAGE` of the publisher in `slot`, if this relay, whose id is `local_id`, ends that outage.
pub(in crate::relay) fn answer_outage(
    node: &mut Node,
    forwarder: &Forwarder,
    local_id: &str,
    slot: Slot,
    outage: Outage,
) {
    let (inbound_state, lost_at) =
        (forwarder.get_inbound_state(), node.now().saturating_sub(outage.age.unwrap_or_default()));
    node.context.budget.spend(Work::Read, node.sessions.len());
    let is_over = outage.relay_id == local_id
        || iter_usable_links(node).any(|link| {
            outage.is_isolation || (link.get_peer().name == outage.relay_id && is_settled(node, link))
        })
        || (!outage.is_isolation
            && iter_replacements(node, forwarder, (inbound_state.local_origin, &outage.prefix), lost_at)
                .next()
                .is_some());
    if is_over && inbound_state.fan_in[slot].may_publish(&outage.prefix) {
        send_outage(&mut node.context, slot, Scope::ANY, Outage { age: None, ..outage });
    }
}

fn send_outage(context: &mut Context, slot: Slot, scope: Scope, outage: Outage) {
    context.try_send_query(slot, Query::new(0, scope, QueryBody::Outage(outage)).into());
}

pub(super) fn iter_usable_links(node: &Node) -> impl Iterator<Item = &Session> {
    node.sessions.iter().filter(|session| session.has_relay_peer() && session.is_usable)
}

/// Returns whether the subscribers behind `link` have had time to return.
fn is_settled(node: &Node, link: &Session) -> bool {
    node.now() >= link.opened_at + 2 * START_TIMEOUT
}

/// Iterates over the usable sessions that request all records of `origin` within `prefix`, and that may do so for a
/// subscriber that was cut off at `lost_at`.
fn iter_replacements<'a>(
    node: &'a Node,
    forwarder: &'a Forwarder,
    (origin, prefix): (OriginId, &'a Prefix),
    lost_at: Timestamp,
) -> impl Iterator<Item = SessionId> + 'a {
    let (classes, fan_out) =
        (forwarder.get_inbound_state().upstreams.iter_classes(), forwarder.get_fan_out());
    let slots = classes.filter(|class| class.has_records()).flat_map(move |class| {
        let scope = Scope::ANY.with_class(class);
        // A relay keeps the interest of a subscriber that has left for `close_timeout`.
        let is_new = move |slot: &Slot| {
            fan_out[*slot].get_request_time(scope, prefix) + node.timers().close_timeout >= lost_at
        };
        let clients = fan_out.iter_covering_slots(scope, prefix).filter(is_new);
        fan_out.iter_covering_slots(Scope::new(origin, class), prefix).chain(clients)
    });
    slots
        .filter_map(|slot| node.sessions.get(slot))
        .filter(|session| session.is_usable)
        .map(|session| session.id)
}
