//! The messages from which a relay learns what it could not observe of an origin or a subscriber (D12).

use std::collections::BTreeSet;
use std::time::Duration;

use super::history::get_time;
use super::{Gap, Outages, REPORT_DELAY, Recalls, Report, send_prefix_gap};
use crate::budget::Work;
use crate::context::Context;
use crate::node::Node;
use crate::relay::forwarder::Forwarder;
use crate::routing::{FORGET_DELAY, Router, Upstream};
use crate::session::Session;
use crate::wire::{Expiry, SessionMessage};
use crate::{CloseCode, OriginId, Prefix, PrefixGapReason, SessionId, Timestamp};

/// Beyond this many, `Outages::incarnations` keeps only those that are origins or neighbours.
const MAX_INCARNATIONS: usize = 4096;

impl Outages {
    /// Sends `message` about `origin` to each neighbour but `sender`. A stub connects no relays, so it passes nothing on.
    pub(super) fn flood_message(
        &self,
        node: &mut Node,
        router: &Router,
        sender: Option<SessionId>,
        origin: OriginId,
        message: &SessionMessage<'static>,
    ) {
        if router.is_stub() && sender.is_some() {
            return;
        }
        for session in
            node.sessions.iter().filter(|session| session.has_relay_peer() && Some(session.id) != sender)
        {
            node.context.budget.spend(Work::Read, 4);
            if let Some(message) = self.filter_message(router, (session.id, origin), message) {
                node.context.send_message(session.id.into(), message);
            }
        }
    }
}

impl Recalls {
    /// Follows the establishment of a link.
    pub fn handle_neighbour(
        &mut self,
        node: &mut Node,
        router: &Router,
        session: SessionId,
        origin: OriginId,
    ) {
        let (peer, outages) = (node.sessions[session.into()].get_peer(), &mut self.outages);
        let joins_partition = peer.partition.is_none() || peer.partition != router.get_partition();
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
        self.send_histories(&mut node.context, router, session, joins_partition);
        if let Some(isolation) = router.find_recent_isolation(node.now())
            && self.outages.first_link_at.is_some()
            && node.sessions[session.into()].get_peer().is_edge.is_some()
        {
            let (partition, age) = (isolation.partition, node.now().duration_since(isolation.started_at));
            node.context.send_message(session.into(), SessionMessage::LastPartition { partition, age });
        }
        self.outages.first_link_at.get_or_insert(get_time(&node.context));
    }

    pub fn handle_goaway(&mut self, session: SessionId) {
        self.outages.reports.insert(session, Report::Drain);
    }

    pub fn has_received_goaway(&self, session: SessionId) -> bool {
        matches!(self.outages.reports.get(&session), Some(Report::Drain))
    }

    /// Handles `LAST_PARTITION`, which precedes a subscriber's `RECALL`.
    pub fn handle_last_partition(
        &mut self,
        context: &Context,
        session: SessionId,
        partition: Option<OriginId>,
        age: Duration,
    ) {
        self.outages
            .reports
            .insert(session, Report::Partition(partition, get_time(context).saturating_sub(age)));
    }

    /// Handles `RELAY_CRASH`. The history of a known origin already gives its gap, for its claims alone.
    pub fn handle_relay_crash(
        &self,
        node: &mut Node,
        forwarder: &Forwarder,
        session: SessionId,
        origin: OriginId,
        age: Duration,
    ) {
        if !self.outages.histories.contains_key(&origin) && node.context.has_outbox_capacity(session.into()) {
            let (prefixes, reason) = (vec![Prefix::root()], PrefixGapReason::OriginLost);
            send_prefix_gap(node, forwarder, Some(session), &Gap { prefixes, time: node.now(), age, reason });
        }
    }

    /// Follows the close of the link with `origin`. One that had fallen silent may have hidden tracks, even in a drain.
    pub fn handle_link_close(
        &mut self,
        node: &mut Node,
        router: &Router,
        session: &Session,
        code: CloseCode,
        origin: OriginId,
    ) {
        if self.outages.reports.get(&session.id) != Some(&Report::Drain) {
            return;
        }
        let has_exited = code == CloseCode::Draining && session.is_closed_by_peer;
        if has_exited || session.is_usable {
            self.handle_origin_drain(node, router, None, origin);
        }
        if has_exited {
            self.handle_origin_stop(node, router, None, origin, Duration::ZERO);
        }
    }

    /// Records that `origin` has drained, and passes that on once.
    pub fn handle_origin_drain(
        &mut self,
        node: &mut Node,
        router: &Router,
        sender: Option<SessionId>,
        origin: OriginId,
    ) {
        let outages = &mut self.outages;
        // On a new link, the message precedes the origin's path.
        if sender.is_some() && !outages.histories.contains_key(&origin) {
            outages.push_forgotten_origin(router, origin, Timestamp::ZERO);
            outages.get_or_insert_history(&node.context, router, origin);
        }
        let history = outages.histories.get_mut(&origin);
        if history.is_some_and(|history| !std::mem::replace(&mut history.is_drained, true)) {
            outages.flood_message(node, router, sender, origin, &SessionMessage::OriginDrain(origin));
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
        let time = get_time(&node.context).saturating_sub(age.saturating_add(FORGET_DELAY));
        let history = self.outages.histories.get(&origin);
        // The gap of a forgotten origin has been reported.
        if (router.get_claims(origin).is_some()
            || history.is_some_and(|history| time < history.get_last_contact(&node.context)))
            && router.get_upstream(origin) != Upstream::Local
            && self.outages.record_stop(&mut node.context, origin, age)
        {
            self.outages.flood_message(
                node,
                router,
                sender,
                origin,
                &SessionMessage::OriginStop { origin, age },
            );
        }
    }

    /// Handles `EXPIRY`, and passes it on if it is new.
    pub fn handle_expiry(&mut self, node: &mut Node, router: &Router, sender: SessionId, expiry: Expiry) {
        // A neighbour that has just returned may have missed the origin alone, which a stub cannot verify.
        let is_returning = node.now() <= node.sessions[sender.into()].opened_at + node.timers().retention;
        let is_doubtful =
            router.is_stub() && is_returning && router.find_recent_isolation(node.now()).is_none();
        let expiry = Expiry { is_missed: expiry.is_missed && !is_doubtful, ..expiry };
        let (context, outages, origin) = (&mut node.context, &mut self.outages, expiry.origin);
        let (now, retention) = (get_time(context), context.timers.retention);
        let (end, is_known) = (now.saturating_sub(expiry.age), outages.histories.contains_key(&origin));
        if !is_known {
            // Transit shortens an age by less than `retention`.
            let is_obsolete = end <= outages.evicted_until + retention
                || expiry.lifetime.is_some()
                    && !expiry.is_missed
                    && Some(end) <= outages.find_forget_time(origin);
            // An edge also removes the history of an origin that has left its filter.
            if is_obsolete && !router.is_stub() {
                return;
            }
            outages.push_forgotten_origin(router, origin, end);
        }
        let is_young = outages.is_young(context);
        outages.get_or_insert_history(context, router, origin);
        let history = outages.histories.get_mut(&origin).expect("it was inserted");
        let is_imported = now <= history.imported_at + retention;
        if is_imported && expiry.is_missed && history.missed.is_empty() {
            history.observed_until = Timestamp::ZERO;
        }
        let observed_until = history.observed_until;
        let is_new = history.merge_expiry(context, &expiry);
        // The claims are new to an edge because its filter is, and not because it has missed them.
        if !is_known && end <= observed_until {
            history.observed_until = observed_until;
        }
        // This relay may have started on the side that has missed the origin, or on that of the origin.
        let is_new_miss = expiry.is_missed && (is_young || is_imported) && history.missed.is_empty();
        let is_longer_miss = expiry.is_missed && is_young && history.extend_crash_report(context);
        let is_unobserved = (is_new || is_new_miss) && history.is_unobserved(context);
        // A relay's first links bring the histories of its own partition, except for the old and brief ones.
        let is_late = match end > outages.started_at {
            true => now > outages.started_at + retention,
            false => {
                !is_young && (expiry.age < FORGET_DELAY || !history.is_within_tombstone_duration(context))
            }
        };
        let is_missed = is_unobserved
            && (expiry.is_missed
                || is_late
                || history.may_have_expired_tombstones(context, outages.started_at));
        // A filter that is extended later finds the origin by its claims, unless only this message has named it.
        if is_missed && history.is_lost && history.lost_claims.is_empty() {
            outages.forgotten_claims.insert(context, origin, history.ancestor.as_slice());
        }
        if is_unobserved {
            let time = if is_missed { now } else { now + REPORT_DELAY };
            // A lost origin that returns within `retention` is recalled instead.
            let time = expiry.lifetime.map_or(time, |_| time.max(end + retention));
            let missed_since = is_missed.then_some(history.observed_until);
            outages.schedule_check(context, origin, time, missed_since);
        } else if expiry.is_missed
            && expiry.age >= FORGET_DELAY
            && history.has_unreported_loss(context, outages.started_at)
        {
            // The sender's router has forgotten the origin, which this relay's has never had.
            outages.forget_origin(context, origin, end);
        } else if is_new_miss {
            history.missed = Timestamp::ZERO..now;
        }
        let is_new_miss = is_new_miss || is_longer_miss;
        if is_new || is_new_miss {
            // A sender that has started since cannot tell that it is on this side of the partition.
            let sender = (is_missed <= expiry.is_missed).then_some(sender);
            outages.flood_message(
                node,
                router,
                sender,
                origin,
                &SessionMessage::Expiry(Expiry { is_missed: is_missed || is_new_miss, ..expiry }),
            );
        }
    }
}
