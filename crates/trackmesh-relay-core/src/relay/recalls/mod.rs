//! Telling subscribers of the tracks that began and expired during a break (D12).

mod outages;
mod pages;

use self::outages::{Outages, get_min_break};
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
use crate::relay::inbound_state::InboundState;
use crate::relay::origin::OriginTracks;
use crate::routing::{Router, Upstream};
use crate::timer::Timer;
use crate::wire::Query;
use crate::wire::QueryBody;
use crate::wire::SessionMessage;
use std::collections::BTreeMap;
use std::collections::BTreeSet;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// An upstream that is behind (R12) answers late.
const LATE_RETRY_INTERVAL: Duration = Duration::from_secs(4);

#[derive(Debug)]
pub(super) struct Recalls {
    outages: Outages,
    /// For each origin: the recall that is in progress, and one that combines all later requests.
    recalls: BTreeMap<OriginId, VecDeque<TombstoneQuery>>,
    /// The requests of the subscribers whose outboxes were full, each at the first page that it has not had.
    paused_requests: BTreeMap<(SessionId, OriginId), Request>,
    /// For each origin: the prefix and the last cursor of the latest recall for all subscribers that had several pages.
    listed_cursors: BTreeMap<OriginId, (Prefix, u64)>,
    /// The origins that have imported tombstones, which the downstream relays have yet to be told.
    changed_origins: BTreeSet<OriginId>,
    /// The links whose outboxes have had no capacity for that, each with the origin.
    unreported_imports: BTreeSet<(SessionId, OriginId)>,
    /// How many `RECALL`s of each subscriber have been served.
    served_counts: BTreeMap<SessionId, u32>,
    /// For each subscriber that awaits the end of its `RECALL`: the `query_id`, and the `Request::token` of its requests.
    open_recalls: BTreeMap<SessionId, (u64, Arc<()>)>,
    last_query_id: u64,
}

/// A listing of one origin's tombstones.
#[derive(Debug)]
struct TombstoneQuery {
    /// It is 0 until the first page is requested.
    query_id: u64,
    listing: Listing,
    /// Contains the prefix of each request.
    prefix: Prefix,
    /// When the oldest required tombstone was created. Without it, all are listed.
    since: Option<Timestamp>,
    /// By the subscriber, unless it is for all.
    requests: BTreeMap<Option<SessionId>, Request>,
    cursor: u64,
    /// A lower bound of the tombstones that the origin has examined for it.
    examined_count: usize,
    /// It is zero until the page at `cursor` is requested.
    retry_at: Timestamp,
    /// Since when announcements may have been delayed, if the downstream relays have yet to be told.
    delayed_since: Option<Timestamp>,
}

/// The listing of the demand, which precedes a recall. A track that expires before it then has its tombstone.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
enum Listing {
    Due,
    Awaited,
    Complete,
}

impl TombstoneQuery {
    /// Returns whether the upstreams have listed the demand for `origin` that existed at the first call.
    fn poll_listing(
        &mut self,
        context: &mut Context,
        inbound_state: &mut InboundState,
        origin: OriginId,
    ) -> bool {
        let mut is_complete = true;
        for scope in iter_record_scopes(inbound_state, origin).filter(|_| self.listing != Listing::Complete) {
            if self.listing == Listing::Due {
                inbound_state.awaited_demand.start_wait(scope);
            }
            is_complete &= inbound_state.poll_awaited_demand(context, scope);
        }
        self.listing = if is_complete { Listing::Complete } else { Listing::Awaited };
        is_complete
    }

    /// `listed` is the origin's entry in `Recalls::listed_cursors`.
    fn select_first_page(&mut self, listed: Option<&(Prefix, u64)>) {
        let cursors = self.requests.values_mut().map(|request| {
            let listed = listed.filter(|(prefix, _)| prefix.contains(&request.prefix));
            *request.cursor.get_or_insert(listed.map_or(0, |(_, cursor)| *cursor))
        });
        self.cursor = cursors.min().unwrap_or(0);
    }
}

#[derive(Clone, Debug)]
struct Request {
    prefix: Prefix,
    /// When the oldest required tombstone was created. Without it, all are required.
    since: Option<Timestamp>,
    /// When the break began, if that is known. A dropped tombstone from after it is a gap.
    absent_since: Option<Timestamp>,
    /// That of the first required page. Without it, the request continues the latest recall for all subscribers.
    cursor: Option<u64>,
    /// Whether its subscriber may lack a tombstone, so that it is a gap if the origin is lost before the last page.
    needs_answer: bool,
    /// Its reference count shows whether a subscriber has requests left, without a search of every origin.
    token: Option<Arc<()>>,
}

impl Request {
    fn new(prefix: Prefix, since: Option<Timestamp>, absent_since: Option<Timestamp>) -> Self {
        Self { prefix, since, absent_since, cursor: Some(0), needs_answer: false, token: None }
    }

    /// Returns the request for the demand for `origin`, whose routes have been missing for `duration`.
    fn from_outage(
        context: &Context,
        inbound_state: &InboundState,
        origin: OriginId,
        duration: Duration,
    ) -> Option<Self> {
        // The break began before it was noticed, and the link may have lagged.
        let since = Some(context.now.saturating_sub(duration.saturating_add(context.timers.retention)));
        let needs_answer = duration >= get_min_break(context);
        Some(Self { needs_answer, ..Self::new(find_demand_ancestor(inbound_state, origin)?, since, since) })
    }

    fn merge(self, other: Self) -> Self {
        Self {
            prefix: self.prefix.find_common_ancestor(&other.prefix),
            since: self.since.min(other.since),
            absent_since: self.absent_since.into_iter().chain(other.absent_since).min(),
            cursor: self.cursor.into_iter().chain(other.cursor).min(),
            needs_answer: self.needs_answer || other.needs_answer,
            token: self.token.or(other.token),
        }
    }
}

/// Tracks that began within `prefixes` over `age` before `time` may have been missed, and cannot be named.
#[derive(Debug)]
struct Gap {
    prefixes: Vec<Prefix>,
    time: Timestamp,
    age: Duration,
    reason: PrefixGapReason,
}

/// Iterates over the scopes in which subscribers can want the records of `origin`.
fn iter_record_scopes(inbound_state: &InboundState, origin: OriginId) -> impl Iterator<Item = Scope> + use<> {
    let classes = inbound_state.upstreams.iter_classes().filter(|class| class.has_records());
    classes.map(move |class| Scope::new(origin, class))
}

/// Returns a prefix that contains all the demand for the records of `origin`.
fn find_demand_ancestor(inbound_state: &InboundState, origin: OriginId) -> Option<Prefix> {
    // Clients' prefixes are not expanded into demand for the local origin.
    if origin == inbound_state.local_origin {
        return Some(Prefix::root());
    }
    let prefixes = iter_record_scopes(inbound_state, origin)
        .filter_map(|scope| inbound_state.demand.get(scope).find_common_ancestor());
    prefixes.reduce(|left, right| left.find_common_ancestor(&right))
}

/// Sends `session`, or each subscriber, the prefixes of `gap` that overlap its interest.
fn send_prefix_gap(node: &mut Node, forwarder: &Forwarder, session: Option<SessionId>, gap: &Gap) {
    let (claims, age, reason) =
        (&gap.prefixes, gap.age.saturating_add(node.now().duration_since(gap.time)), gap.reason);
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

/// Lists the neighbours that want the records of `origin`.
fn list_downstream_links(node: &Node, forwarder: &Forwarder, origin: OriginId) -> Vec<SessionId> {
    let links = node.sessions.iter().filter(|session| session.has_relay_peer()).map(|session| session.id);
    let has_interest = |link: &SessionId| {
        let interest = forwarder.get_fan_out()[(*link).into()].get_state().get_interest();
        let mut classes =
            forwarder.get_inbound_state().upstreams.iter_classes().filter(|class| class.has_records());
        classes.any(|class| !interest.get(Scope::new(origin, class)).is_empty())
    };
    links.filter(has_interest).collect()
}

/// Sends the empty `TOMBSTONES` that makes the neighbour on `link` recall `origin`.
fn request_downstream_recall(context: &mut Context, link: SessionId, origin: OriginId, delay: Duration) {
    let body = QueryBody::Tombstones { entries: Vec::new(), next_cursor: 0, complete_age: delay };
    context.send_message(link.into(), Query::new(0, origin.into(), body).into());
}

impl Recalls {
    pub fn new(context: &Context) -> Self {
        let (recalls, changed_origins, served_counts, last_query_id) = Default::default();
        let (paused_requests, listed_cursors) = Default::default();
        Self {
            outages: Outages::new(context),
            recalls,
            paused_requests,
            listed_cursors,
            changed_origins,
            unreported_imports: BTreeSet::new(),
            served_counts,
            open_recalls: BTreeMap::new(),
            last_query_id,
        }
    }

    /// Counts the origins that have an unanswered recall, or are absent or lost.
    pub fn len(&self) -> usize {
        self.recalls.len() + self.paused_requests.len() + self.outages.len()
    }

    /// Lists the tombstones of `origin` for `session`, or for all subscribers.
    fn add_request(
        &mut self,
        context: &mut Context,
        (origin, session): (OriginId, Option<SessionId>),
        request: Request,
    ) {
        let (recalls, since) = (self.recalls.entry(origin).or_default(), request.since);
        let mut recall = recalls
            .pop_back_if(|recall| recall.query_id == 0 && recall.listing == Listing::Due)
            .unwrap_or_else(|| {
                let (query_id, requests, cursor, examined_count, retry_at) = Default::default();
                TombstoneQuery {
                    query_id,
                    listing: Listing::Due,
                    prefix: request.prefix.clone(),
                    since,
                    requests,
                    cursor,
                    examined_count,
                    retry_at,
                    delayed_since: None,
                }
            });
        (recall.prefix, recall.since) =
            (recall.prefix.find_common_ancestor(&request.prefix), recall.since.min(since));
        let request = recall.requests.remove(&session).into_iter().fold(request, Request::merge);
        recall.requests.insert(session, request);
        recalls.push_back(recall);
        context.timer_table.set_if_earlier(Timer::Recall, context.now + CHECK_INTERVAL);
    }

    /// Lists the tombstones within `prefix`, which `origin` newly claims.
    pub fn recall_claims(&mut self, context: &mut Context, origin: OriginId, prefix: Prefix) {
        let absent_since =
            self.outages.find_claim_age(context, origin).map(|age| context.now.saturating_sub(age));
        self.add_request(context, (origin, None), Request::new(prefix, None, absent_since));
    }

    /// Lists the tombstones of `origin`, whose routes have been missing for `duration`.
    fn recall_origin(
        &mut self,
        context: &mut Context,
        inbound_state: &InboundState,
        origin: OriginId,
        duration: Duration,
    ) {
        if let Some(request) = Request::from_outage(context, inbound_state, origin, duration) {
            self.add_request(context, (origin, None), request);
        }
    }

    /// Lists the tombstones of `origin`, whose announcements may have been delayed for `delay`, here and downstream.
    pub fn handle_delayed_listing(
        &mut self,
        context: &mut Context,
        inbound_state: &InboundState,
        origin: OriginId,
        delay: Duration,
    ) {
        self.recall_origin(context, inbound_state, origin, delay);
        if let Some(recall) = self.recalls.get_mut(&origin).and_then(VecDeque::back_mut) {
            let since = context.now.saturating_sub(delay);
            recall.delayed_since = Some(recall.delayed_since.map_or(since, |time| time.min(since)));
        }
    }

    /// Follows the import of a publisher's tombstones by `origin`.
    pub fn handle_new_tombstones(&mut self, context: &mut Context, origin: OriginId) {
        self.changed_origins.insert(origin);
        context.timer_table.set_if_earlier(Timer::Recall, context.now + CHECK_INTERVAL);
    }

    /// Serves a subscriber that has had no session or listing for `absence`. Its previous relay may have been in a break before
    /// that, so it gets every tombstone.
    pub fn handle_client_recall(
        &mut self,
        node: &mut Node,
        forwarder: &Forwarder,
        router: &Router,
        (session, query_id): (SessionId, u64),
        prefix: &Prefix,
        absence: Duration,
    ) {
        // One follows the session's first listing. Those that follow late edits are sent a retention apart.
        let served_count = self.served_counts.entry(session).or_default();
        let min_age = node.timers().retention.saturating_mul(served_count.saturating_sub(1));
        if node.now() < node.sessions[session.into()].opened_at + min_age {
            return;
        }
        *served_count = served_count.saturating_add(1);
        let context = &mut node.context;
        let absent_since = context.now.saturating_sub(absence);
        let token = (query_id > 0).then(|| {
            context.timer_table.set_if_earlier(Timer::Recall, context.now + CHECK_INTERVAL);
            let entry = self.open_recalls.entry(session).or_default();
            entry.0 = query_id;
            entry.1.clone()
        });
        for origin in router.find_origins(prefix) {
            // The history of an unreachable origin decides its gap.
            let needs_answer =
                absence >= get_min_break(context) && router.get_upstream(origin) != Upstream::Unreachable;
            let request = Request {
                needs_answer,
                token: token.clone(),
                ..Request::new(prefix.clone(), None, Some(absent_since))
            };
            self.add_request(context, (origin, Some(session)), request);
        }
        self.outages.send_absence_gaps(node, forwarder, router, (session, prefix), absence);
    }

    pub fn remove_session(&mut self, session: SessionId) {
        self.outages.remove_session(session);
        self.served_counts.remove(&session);
        self.unreported_imports.retain(|(link, _)| *link != session);
        self.open_recalls.remove(&session);
        let keys = (session, OriginId(0))..=(session, OriginId::MAX);
        self.paused_requests.extract_if(keys, |_, _| true).for_each(drop);
        self.recalls.values_mut().flatten().for_each(|recall| _ = recall.requests.remove(&Some(session)));
    }

    /// Recalls each origin that has imported tombstones, and tells the neighbours that want its records to do so.
    fn report_changed_origins(&mut self, node: &mut Node, forwarder: &Forwarder) {
        for origin in std::mem::take(&mut self.changed_origins) {
            let (context, inbound_state) = (&mut node.context, forwarder.get_inbound_state());
            if let Some(request) = Request::from_outage(context, inbound_state, origin, Duration::ZERO) {
                self.add_request(context, (origin, None), Request { cursor: None, ..request });
            }
            let links = list_downstream_links(node, forwarder, origin);
            self.unreported_imports.extend(links.into_iter().map(|link| (link, origin)));
        }
        self.unreported_imports.retain(|&(link, origin)| {
            let has_capacity = node.context.has_outbox_capacity(link.into());
            if has_capacity {
                request_downstream_recall(&mut node.context, link, origin, Duration::ZERO);
            }
            !has_capacity
        });
    }

    /// Handles [`Timer::Recall`].
    pub fn advance(
        &mut self,
        node: &mut Node,
        forwarder: &mut Forwarder,
        router: &Router,
        origin_tracks: &OriginTracks,
    ) {
        self.outages.send_gaps(node, forwarder, router);
        self.send_expiries(&mut node.context, router);
        self.report_changed_origins(node, forwarder);
        self.resume_requests(&mut node.context);
        self.remove_obsolete_recalls(node, forwarder, router);
        let (context, inbound_state, mut answers) =
            (&mut node.context, forwarder.get_supply_mut(), Vec::new());
        let mut delays = Vec::new();
        for (origin, recalls) in &mut self.recalls {
            let (scope, recall) = (Scope::from(*origin), &mut recalls[0]);
            if context.now < recall.retry_at
                || !context.budget.has_capacity()
                || !recall.poll_listing(context, inbound_state, *origin)
            {
                continue;
            }
            // The downstream relays cannot see that listing, so they are told only after it.
            delays
                .extend(recall.delayed_since.take().map(|time| (*origin, context.now.duration_since(time))));
            if recall.query_id == 0 {
                recall.select_first_page(self.listed_cursors.get(origin));
            }
            if recall.retry_at == Timestamp::ZERO {
                self.last_query_id += 1;
                recall.query_id = self.last_query_id;
            }
            let slot = inbound_state.find_upstream_slot(scope);
            let is_behind = slot.is_some_and(|slot| context.reactions.is_behind(slot));
            // A retry may go to another upstream.
            recall.retry_at = context.now + if is_behind { LATE_RETRY_INTERVAL } else { RETRY_INTERVAL };
            recall.listing = Listing::Due;
            let max_age = recall.since.map_or(Duration::MAX, |time| context.now.duration_since(time));
            let (prefix, cursor) = (recall.prefix.clone(), recall.cursor);
            let to_query = |body| Query::new(recall.query_id, scope, body);
            if *origin == inbound_state.local_origin {
                answers.push(to_query(
                    origin_tracks.tombstones.get_log().list_page(context, &prefix, max_age, cursor),
                ));
            } else if let Some(slot) = slot {
                context.try_send_query(slot, to_query(QueryBody::Recall { prefix, max_age, cursor }).into());
            }
        }
        for (origin, delay) in delays {
            for link in list_downstream_links(node, forwarder, origin) {
                request_downstream_recall(&mut node.context, link, origin, delay);
            }
        }
        answers.into_iter().for_each(|answer| self.handle_answer(node, forwarder, answer));
        self.report_finished_recalls(&mut node.context);
        if !(self.recalls.is_empty() && self.paused_requests.is_empty() && self.unreported_imports.is_empty())
        {
            node.context.timer_table.set_if_earlier(Timer::Recall, node.context.now + CHECK_INTERVAL);
        }
    }
}
