//! Telling subscribers of the tracks that began and expired during a break (D12).

mod outages;

use self::outages::Outages;
use crate::OriginId;
use crate::Prefix;
use crate::PrefixGapReason;
use crate::Scope;
use crate::SessionId;
use crate::Timestamp;
use crate::budget::Work;
use crate::context::Context;
use crate::node::Node;
use crate::relay::forwarder::Forwarder;
use crate::relay::origin::OriginTracks;
use crate::relay::supply::Supply;
use crate::routing::Router;
use crate::slot::Slot;
use crate::timer::Timer;
use crate::wire::Query;
use crate::wire::QueryBody;
use crate::wire::SessionMessage;
use crate::wire::Tombstone;
use std::collections::BTreeMap;
use std::collections::BTreeSet;
use std::time::Duration;

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub(super) struct Recalls {
    started_at: Timestamp,
    /// Whether the origins that this process found at its start have been recalled.
    has_recalled_initial_origins: bool,
    outages: Outages,
    /// By origin, and by the subscriber unless it is for all.
    recalls: BTreeMap<(OriginId, Option<SessionId>), Recall>,
    /// The subscribers that have sent their one `RECALL`.
    served_sessions: BTreeSet<SessionId>,
    last_query_id: u64,
}

/// A listing of one origin's tombstones.
#[derive(Debug)]
struct Recall {
    query_id: u64,
    prefix: Prefix,
    /// When the break was noticed, and how long it had lasted by then. Without it, all tombstones are listed.
    absence: Option<(Timestamp, Duration)>,
    cursor: u64,
    retry_at: Timestamp,
}

impl Recall {
    fn get_max_age(&self, context: &Context) -> Duration {
        self.absence.map_or(context.timers.tombstone_duration, |(time, duration)| {
            duration + context.now.duration_since(time)
        })
    }
}

/// Iterates over the scopes in which subscribers can want the records of `origin`.
fn iter_record_scopes(supply: &Supply, origin: OriginId) -> impl Iterator<Item = Scope> {
    let classes =
        supply.upstreams.iter_classes().filter(|class| class.has_records() && class.get_share().is_none());
    classes.map(move |class| Scope::new(origin, class))
}

/// Returns a prefix that contains all the demand for the records of `origin`.
fn find_demand_ancestor(supply: &Supply, origin: OriginId) -> Option<Prefix> {
    let prefixes = iter_record_scopes(supply, origin)
        .filter_map(|scope| supply.demand.get(scope).find_common_ancestor());
    prefixes.reduce(|left, right| left.find_common_ancestor(&right))
}

/// Sends `session`, or each subscriber, those of `claims` that overlap its interest.
fn send_prefix_gap(
    node: &mut Node,
    forwarder: &Forwarder,
    session: Option<SessionId>,
    claims: &[Prefix],
    age: Duration,
    reason: PrefixGapReason,
) {
    let slots = match session {
        Some(session) => Vec::from_iter(node.find_slot(session)),
        None => node.sessions.iter().map(|session| session.id.into()).collect(),
    };
    for slot in slots {
        let interest = forwarder.get_fan_out()[slot].get_state().get_interest();
        let sets = interest.iter().filter(|(scope, _)| scope.get_origin().is_none() && scope.has_records());
        let sets = Vec::from_iter(sets.map(|(_, prefixes)| prefixes));
        let prefixes = Vec::from_iter(
            claims
                .iter()
                .filter(|claim| sets.iter().any(|set| set.find_overlapping(claim).is_some()))
                .cloned(),
        );
        node.context.budget.spend(Work::Read, 1 + claims.len());
        if !prefixes.is_empty() {
            node.context.send_message(slot, SessionMessage::PrefixGap { prefixes, age, reason });
        }
    }
}

impl Recalls {
    pub fn new(now: Timestamp) -> Self {
        let (outages, recalls, served_sessions, last_query_id) = Default::default();
        Self {
            started_at: now,
            has_recalled_initial_origins: false,
            outages,
            recalls,
            served_sessions,
            last_query_id,
        }
    }

    /// Counts the unanswered recalls, and the origins that are absent or lost.
    pub fn len(&self) -> usize {
        self.recalls.len() + self.outages.len()
    }

    /// Lists the tombstones of `origin` within `prefix` for `session`, or for all subscribers.
    pub fn start(
        &mut self,
        context: &mut Context,
        key: (OriginId, Option<SessionId>),
        prefix: Prefix,
        absence: Option<Duration>,
    ) {
        self.last_query_id += 1;
        let absence = absence.map(|duration| (context.now, duration));
        let mut recall =
            Recall { query_id: self.last_query_id, prefix, absence, cursor: 0, retry_at: context.now };
        if let Some(old) = self.recalls.remove(&key) {
            recall.prefix = recall.prefix.find_common_ancestor(&old.prefix);
            if old.get_max_age(context) > recall.get_max_age(context) {
                recall.absence = old.absence;
            }
        }
        self.recalls.insert(key, recall);
        context.timer_table.set_if_earlier(Timer::Recall, context.now + CHECK_INTERVAL);
    }

    /// Serves a subscriber that has had no session for `absence`.
    pub fn handle_client_recall(
        &mut self,
        node: &mut Node,
        forwarder: &Forwarder,
        router: &Router,
        session: SessionId,
        prefix: &Prefix,
        absence: Duration,
    ) {
        if !self.served_sessions.insert(session) {
            return;
        }
        let context = &mut node.context;
        for origin in router.find_origins(prefix) {
            self.start(context, (origin, Some(session)), prefix.clone(), Some(absence));
        }
        // This relay knows nothing of the origins that were lost, or whose claims expired, before then.
        let uptime = context.now.duration_since(self.started_at);
        let limits = [
            (uptime, PrefixGapReason::OriginLost),
            (context.timers.tombstone_duration, PrefixGapReason::Expired),
        ];
        let limit = limits
            .into_iter()
            .filter(|(age, _)| absence > age.saturating_add(context.timers.retention / 2))
            .min_by_key(|limit| limit.0);
        let gaps = limit.map(|(age, reason)| (std::slice::from_ref(prefix), age, reason));
        let lost_claims = self.outages.iter_lost_claims(context.now).filter(|(_, age)| *age <= absence);
        for (claims, age, reason) in
            lost_claims.map(|(claims, age)| (claims, age, PrefixGapReason::OriginLost)).chain(gaps)
        {
            send_prefix_gap(node, forwarder, Some(session), claims, age, reason);
        }
    }

    pub fn remove_session(&mut self, session: SessionId) {
        self.served_sessions.remove(&session);
    }

    /// The previous process may have been in a break. Its subscribers do not know that, and have returned by now.
    fn recall_initial_origins(&mut self, context: &mut Context, forwarder: &Forwarder, router: &Router) {
        let deadline = self.started_at + context.timers.retention;
        if context.now < deadline {
            return context.timer_table.set_if_earlier(Timer::Recall, deadline);
        }
        let supply = forwarder.get_supply();
        let has_subscriber =
            |scope: Scope| forwarder.get_fan_out().has_interest(Scope::ANY.with_class(scope.get_class()));
        if !std::mem::replace(&mut self.has_recalled_initial_origins, true)
            && iter_record_scopes(supply, supply.local_origin).any(has_subscriber)
        {
            for origin in router.find_origins(&Prefix::root()) {
                if let Some(prefix) = find_demand_ancestor(supply, origin) {
                    self.start(context, (origin, None), prefix, None);
                }
            }
        }
    }

    /// Handles [`Timer::Recall`].
    pub fn advance(
        &mut self,
        node: &mut Node,
        forwarder: &Forwarder,
        router: &Router,
        origin_tracks: &OriginTracks,
    ) {
        self.report_lost_origins(node, forwarder);
        self.recall_initial_origins(&mut node.context, forwarder, router);
        self.recalls.retain(|(origin, session), _| {
            router.get_claims(*origin).is_some() && session.is_none_or(|id| node.find_slot(id).is_some())
        });
        let (context, supply, mut answers) = (&mut node.context, forwarder.get_supply(), Vec::new());
        for ((origin, _), recall) in &mut self.recalls {
            let scope = Scope::from(*origin);
            // A track that expires before the listing must have its tombstone by the time of the recall.
            if context.now < recall.retry_at
                || !context.budget.has_capacity()
                || !iter_record_scopes(supply, *origin).all(|scope| supply.has_listed_demand(context, scope))
            {
                continue;
            }
            recall.retry_at = context.now + RETRY_INTERVAL;
            let (prefix, max_age, cursor) = (
                recall.prefix.clone(),
                recall.absence.map_or(Duration::MAX, |_| recall.get_max_age(context)),
                recall.cursor,
            );
            let to_query = |body| Query::new(recall.query_id, scope, body);
            if *origin == supply.local_origin {
                answers.push(to_query(origin_tracks.tombstones.list_page(context, &prefix, max_age, cursor)));
            } else if let Some(slot) = supply.find_upstream_slot(scope) {
                context
                    .try_send_message(slot, to_query(QueryBody::Recall { prefix, max_age, cursor }).into());
            }
        }
        answers.into_iter().for_each(|answer| self.handle_answer(node, forwarder, answer));
        if !self.recalls.is_empty() {
            node.context.timer_table.set_if_earlier(Timer::Recall, node.context.now + CHECK_INTERVAL);
        }
    }

    /// Passes a page of tombstones to the subscribers whose interest covers them.
    pub fn handle_answer(&mut self, node: &mut Node, forwarder: &Forwarder, answer: Query) {
        let (Some(origin), QueryBody::Tombstones { entries, next_cursor, complete_age }) =
            (answer.scope.get_origin(), answer.body)
        else {
            return;
        };
        let mut recalls = self.recalls.range_mut((origin, None)..=(origin, Some(SessionId(u64::MAX))));
        let Some((&key, recall)) = recalls.find(|(_, recall)| recall.query_id == answer.query_id) else {
            return;
        };
        let mut pages = BTreeMap::<Slot, Vec<Tombstone>>::new();
        for entry in entries {
            let slots = forwarder.iter_subscribers(&entry.path);
            for slot in
                slots.filter(|slot| key.1.is_none_or(|session| node.find_slot(session) == Some(*slot)))
            {
                pages.entry(slot).or_default().push(entry.clone());
            }
        }
        for (slot, entries) in pages {
            node.context.budget.spend(Work::Visit, entries.len());
            let body = QueryBody::Tombstones { entries, next_cursor: 0, complete_age };
            node.context.send_message(slot, Query::new(0, Scope::ANY, body).into());
        }
        if next_cursor > 0 {
            self.last_query_id += 1;
            (recall.query_id, recall.cursor, recall.retry_at) = (self.last_query_id, next_cursor, node.now());
            return node.context.schedule_work(Timer::Recall);
        }
        if complete_age < recall.get_max_age(&node.context) {
            send_prefix_gap(
                node,
                forwarder,
                key.1,
                std::slice::from_ref(&recall.prefix),
                complete_age,
                PrefixGapReason::Expired,
            );
        }
        self.recalls.remove(&key);
    }
}
