//! The origins that have become unreachable: one that returns is recalled, and another is reported as lost (D12).

use super::expiries::{Expiries, Knowledge};
use super::{Recalls, find_demand_ancestor, send_prefix_gap};
use crate::OriginId;
use crate::Prefix;
use crate::PrefixGapReason;
use crate::SessionId;
use crate::Timestamp;
use crate::context::Context;
use crate::node::Node;
use crate::relay::forwarder::Forwarder;
use crate::relay::supply::Supply;
use crate::routing::Router;
use crate::routing::Upstream;
use crate::timer::Timer;
use crate::wire::Expiry;
use crate::wire::SessionMessage;
use std::collections::BTreeMap;
use std::collections::BTreeSet;
use std::collections::VecDeque;
use std::time::Duration;

/// Beyond this many, `Outages::incarnations` keeps only those that are origins or neighbours.
const MAX_INCARNATIONS: usize = 4096;

#[derive(Debug, Default)]
pub(super) struct Outages {
    absent_origins: BTreeMap<OriginId, Outage>,
    /// For origins of the router: a time by which the process had stopped.
    stop_times: BTreeMap<OriginId, Timestamp>,
    /// By relay id: the last process that has been a neighbour.
    incarnations: BTreeMap<String, OriginId>,
    expiries: Expiries,
    /// The sessions of neighbours that have sent `GOAWAY`.
    draining_sessions: BTreeSet<SessionId>,
    /// Oldest first. They are repeated for the subscribers that were absent at their `time`.
    gaps: VecDeque<Gap>,
    unsent_gaps: Vec<Gap>,
    isolation_reported_at: Timestamp,
}

#[derive(Debug)]
struct Outage {
    started_at: Timestamp,
    claims: Vec<Prefix>,
}

/// Tracks that began within `prefixes` over `age` before `time` may have been missed, and cannot be named.
#[derive(Clone, Debug)]
pub(super) struct Gap {
    pub prefixes: Vec<Prefix>,
    pub time: Timestamp,
    pub age: Duration,
    pub reason: PrefixGapReason,
}

/// Sends `message` to each neighbour but `sender`.
fn flood_message(node: &mut Node, sender: Option<SessionId>, message: &SessionMessage<'static>) {
    for session in
        node.sessions.iter().filter(|session| session.has_relay_peer() && Some(session.id) != sender)
    {
        node.context.send_message(session.id.into(), message.clone());
    }
}

impl Outages {
    pub fn len(&self) -> usize {
        self.absent_origins.len() + self.stop_times.len() + self.gaps.len()
    }

    pub fn remove_session(&mut self, session: SessionId) {
        self.draining_sessions.remove(&session);
    }

    /// Iterates over the gaps that have been found since `time`.
    pub fn iter_gaps(&self, time: Timestamp) -> impl Iterator<Item = &Gap> {
        self.gaps.iter().filter(move |gap| gap.time >= time)
    }

    fn push_gap(
        &mut self,
        context: &mut Context,
        prefixes: Vec<Prefix>,
        age: Duration,
        reason: PrefixGapReason,
    ) {
        self.unsent_gaps.push(Gap { prefixes, time: context.now, age, reason });
        context.schedule_work(Timer::Recall);
    }

    /// Ends the outage of `origin` if its process is known to have stopped.
    fn resolve_stopped_origin(&mut self, context: &mut Context, origin: OriginId) {
        let Some((&end, outage)) = self.stop_times.get(&origin).zip(self.absent_origins.get(&origin)) else {
            return;
        };
        // It stayed reachable, so the relay that seemed to replace it only has the same id.
        if end + context.timers.retention < outage.started_at {
            self.stop_times.remove(&origin);
            return;
        }
        let Outage { started_at, claims: prefixes } =
            self.absent_origins.remove(&origin).expect("it was found");
        // A track stays announced for one retention after its end, so a shorter break hides none.
        let (min_duration, reason) = (context.timers.retention / 2, PrefixGapReason::OriginLost);
        if end >= started_at + min_duration {
            return self.push_gap(context, prefixes, context.now.duration_since(end), reason);
        }
        // Its tombstones are gone, which concerns only a subscriber in a break of its own.
        self.gaps.push_back(Gap {
            prefixes,
            time: end.saturating_sub(min_duration),
            age: Duration::ZERO,
            reason,
        });
        context.schedule_work(Timer::Recall);
    }

    /// Sends the new gaps, and drops the old ones.
    pub fn send_gaps(&mut self, node: &mut Node, forwarder: &Forwarder) {
        while let Some(gap) = self.unsent_gaps.pop() {
            send_prefix_gap(node, forwarder, None, &gap);
            self.gaps.push_back(gap);
            if !node.context.budget.has_capacity() {
                return node.context.schedule_work(Timer::Recall);
            }
        }
        while let Some(gap) = self.gaps.front() {
            let deadline = gap.time + node.timers().tombstone_duration;
            if node.now() < deadline {
                return node.context.timer_table.set_if_earlier(Timer::Recall, deadline);
            }
            self.gaps.pop_front();
        }
    }
}

impl Recalls {
    /// Follows a change of the upstream or the claims of `origin`.
    pub fn follow_router(
        &mut self,
        context: &mut Context,
        router: &Router,
        supply: &Supply,
        origin: OriginId,
        neighbour_count: usize,
    ) {
        let (now, outages) = (context.now, &mut self.outages);
        let claims_version = router.get_claims_version(origin);
        match (router.get_upstream(origin), router.get_claims(origin)) {
            (_, None) | (Upstream::Local, Some([])) => {
                outages.expiries.mark_forgotten(
                    context,
                    origin,
                    outages.incarnations.len() > neighbour_count,
                );
                outages.stop_times.remove(&origin);
                if let Some(Outage { claims: prefixes, .. }) = outages.absent_origins.remove(&origin) {
                    outages.push_gap(context, prefixes, Duration::ZERO, PrefixGapReason::OriginLost);
                }
            }
            (Upstream::Local, Some(claims)) => {
                outages.expiries.mark_reachable(context, origin, claims, claims_version)
            }
            (Upstream::Unreachable, Some(claims)) => {
                outages.expiries.mark_unreachable(context, origin);
                if !router.has_dropped_claims(origin) {
                    outages.expiries.mark_lost(origin);
                    outages
                        .absent_origins
                        .entry(origin)
                        .or_insert_with(|| Outage { started_at: now, claims: claims.into() });
                    outages.resolve_stopped_origin(context, origin);
                }
            }
            (Upstream::Session(_), Some(claims)) => {
                outages.expiries.mark_reachable(context, origin, claims, claims_version);
                // Its neighbours may have restarted too, and then send no `ORIGIN_STOP`.
                let is_replaced = |other: &OriginId| {
                    *other != origin && router.get_relay_id(*other) == router.get_relay_id(origin)
                };
                for other in Vec::from_iter(outages.absent_origins.keys().copied().filter(is_replaced)) {
                    outages.stop_times.insert(other, now);
                    outages.resolve_stopped_origin(context, other);
                }
                if let Some(outage) = outages.absent_origins.remove(&origin) {
                    self.recall_origin(context, supply, origin, now.duration_since(outage.started_at));
                } else if outages.stop_times.contains_key(&origin)
                    && let Some(prefix) = find_demand_ancestor(supply, origin)
                {
                    // Its outage may have been ended by a relay that only has the same id.
                    self.recall_claims(context, origin, prefix);
                }
            }
            (Upstream::Pending, _) => {}
        }
    }

    /// Follows the establishment of a link.
    pub fn handle_neighbour(
        &mut self,
        node: &mut Node,
        router: &Router,
        session: SessionId,
        origin: OriginId,
    ) {
        let (peer, outages) = (node.sessions[session.into()].get_peer(), &mut self.outages);
        if peer.partition.is_none() || peer.partition != router.get_partition() {
            for message in Vec::from_iter(outages.expiries.iter_messages(&node.context)) {
                node.context.send_message(session.into(), message);
            }
        }
        match outages.incarnations.insert(peer.name.clone(), origin) {
            Some(previous) if previous != origin => {
                self.handle_origin_stop(node, router, None, previous, Duration::ZERO)
            }
            None if outages.incarnations.len() % MAX_INCARNATIONS == 0 => {
                let neighbours = BTreeSet::from_iter(
                    node.sessions.iter().filter_map(|session| session.peer.as_ref()?.origin),
                );
                outages
                    .incarnations
                    .retain(|_, origin| neighbours.contains(origin) || router.get_claims(*origin).is_some());
            }
            _ => {}
        }
    }

    pub fn handle_goaway(&mut self, session: SessionId) {
        self.outages.draining_sessions.insert(session);
    }

    /// Follows the close of the link with `origin`. Without `GOAWAY`, a shutdown may only remove the link.
    pub fn handle_shutdown(
        &mut self,
        node: &mut Node,
        router: &Router,
        session: SessionId,
        origin: OriginId,
    ) {
        if self.outages.draining_sessions.contains(&session) {
            self.handle_origin_stop(node, router, None, origin, Duration::ZERO);
        }
    }

    /// Records that the process of `origin` had stopped `age` ago, and passes that on once.
    pub fn handle_origin_stop(
        &mut self,
        node: &mut Node,
        router: &Router,
        sender: Option<SessionId>,
        origin: OriginId,
        age: Duration,
    ) {
        if router.get_claims(origin).is_some()
            && router.get_upstream(origin) != Upstream::Local
            && !self.outages.stop_times.contains_key(&origin)
        {
            self.outages.stop_times.insert(origin, node.now().saturating_sub(age));
            self.outages.resolve_stopped_origin(&mut node.context, origin);
            if self.outages.stop_times.contains_key(&origin) {
                flood_message(node, sender, &SessionMessage::OriginStop { origin, age });
            }
        }
    }

    /// Handles `EXPIRY`, and passes it on if it is new.
    pub fn handle_expiry(&mut self, node: &mut Node, sender: SessionId, expiry: Expiry) {
        let (context, Expiry { age, lifetime, .. }) = (&mut node.context, &expiry);
        let (gap_age, reason) = match lifetime {
            Some(_) => (*age, PrefixGapReason::OriginLost),
            None => (age.saturating_add(context.timers.tombstone_duration), PrefixGapReason::Expired),
        };
        // Until then, its publishers still announce every track.
        let may_hide_tracks = lifetime.is_none_or(|lifetime| *age + lifetime >= context.timers.retention);
        let is_missed = match self.outages.expiries.insert(context, &expiry) {
            Knowledge::Current => return,
            Knowledge::Observed => false,
            // A process that has started since shares the partition of the sender.
            Knowledge::Unobserved => {
                may_hide_tracks && (expiry.is_missed || self.started_at + gap_age < context.now)
            }
        };
        if is_missed {
            self.outages.push_gap(context, vec![expiry.prefix.clone()], gap_age, reason);
        }
        flood_message(node, Some(sender), &SessionMessage::Expiry(Expiry { is_missed, ..expiry }));
    }

    /// Reports a gap whenever the isolation has lasted another `tombstone_duration`. A restart may end it, and the
    /// next process would not know of it.
    pub fn report_isolation(&mut self, context: &mut Context, isolated_at: Option<Timestamp>) {
        let (Some(isolated_at), outages) = (isolated_at, &mut self.outages) else { return };
        let interval = context.timers.tombstone_duration.max(context.timers.retention);
        if context.now >= isolated_at.max(outages.isolation_reported_at) + interval {
            outages.isolation_reported_at = context.now;
            outages.push_gap(context, vec![Prefix::root()], Duration::ZERO, PrefixGapReason::Expired);
        }
        context
            .timer_table
            .set_if_earlier(Timer::Recall, isolated_at.max(outages.isolation_reported_at) + interval);
    }
}
