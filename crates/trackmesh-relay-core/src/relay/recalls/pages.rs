//! Passing pages of tombstones to subscribers, each at the rate at which it reads them (D12).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use super::Gap;
use super::{Listing, Recalls, Request, TombstoneQuery, send_prefix_gap};
use crate::budget::Work;
use crate::context::Context;
use crate::limits::{MAX_BATCH_BYTES, MAX_TOMBSTONES};
use crate::node::Node;
use crate::outbox::Outbox;
use crate::relay::forwarder::Forwarder;
use crate::routing::Router;
use crate::timer::Timer;
use crate::tombstone_log::count_examined_entries;
use crate::wire::{Query, QueryBody, Tombstone};
use crate::{OriginId, Prefix, PrefixGapReason, Scope, SessionId, Timestamp};

/// A subscriber with this many bytes of queries in its outbox gets no further page until they are sent.
const MAX_QUEUED_BYTES: usize = MAX_BATCH_BYTES;

fn count_queued_bytes(context: &Context, session: SessionId) -> usize {
    context.get_outbox(session.into()).map_or(0, Outbox::count_query_bytes)
}

/// What one page says of the tombstones that its origin no longer has.
struct Losses {
    complete_age: Duration,
    /// If there are any, no tombstone outside them has been evicted for [`MAX_TOMBSTONES`].
    evicted_prefixes: Vec<Prefix>,
}

impl Losses {
    /// Sends `PREFIX_GAP` if `request` may need a tombstone that is gone.
    fn report_gap(
        &self,
        node: &mut Node,
        forwarder: &Forwarder,
        session: Option<SessionId>,
        request: &Request,
    ) {
        let (now, age, tombstone_duration) =
            (node.now(), self.complete_age, node.timers().tombstone_duration);
        let absence = request.absent_since.map_or(tombstone_duration, |time| now.duration_since(time));
        if absence > age {
            let prefixes = match absence > tombstone_duration || self.evicted_prefixes.is_empty() {
                true => vec![request.prefix.clone()],
                false => (self.evicted_prefixes.iter())
                    .filter(|evicted| evicted.overlaps(&request.prefix))
                    .map(|evicted| evicted.max(&request.prefix).clone())
                    .collect(),
            };
            let gap = Gap { prefixes, time: now, age, reason: PrefixGapReason::Expired };
            send_prefix_gap(node, forwarder, session, &gap);
        }
    }
}

impl TombstoneQuery {
    /// Returns the union of the requests that apply to `session`, and need the page that ends at `next_cursor`.
    fn find_request(&self, session: SessionId, next_cursor: u64) -> Option<Request> {
        let requests = [None, Some(session)].into_iter().filter_map(|key| self.requests.get(&key));
        requests
            .filter(|request| next_cursor == 0 || request.cursor < Some(next_cursor))
            .cloned()
            .reduce(Request::merge)
    }
}

impl Recalls {
    /// Passes a page of tombstones to the subscribers whose interest covers them.
    pub fn handle_answer(&mut self, node: &mut Node, forwarder: &Forwarder, answer: Query) {
        let (Some(origin), QueryBody::Tombstones { mut entries, next_cursor, complete_age }) =
            (answer.scope.get_origin(), answer.body)
        else {
            return;
        };
        let is_answered = |recall: &mut TombstoneQuery| {
            recall.query_id == answer.query_id && recall.retry_at > Timestamp::ZERO
        };
        let Some(mut recall) =
            self.recalls.get_mut(&origin).and_then(|recalls| recalls.pop_front_if(is_answered))
        else {
            return;
        };
        let markers = entries.extract_if(.., |entry| entry.is_eviction_marker());
        let losses = Losses { complete_age, evicted_prefixes: markers.map(|marker| marker.path).collect() };
        recall.examined_count += count_examined_entries(&entries);

        let mut pages = BTreeMap::<SessionId, Vec<Tombstone>>::new();
        for entry in &entries {
            let sessions = forwarder.iter_subscribers(&entry.path).filter_map(|slot| node.sessions.get(slot));
            // A split subscriber covers the path in each of its shares (L8).
            for session in BTreeSet::from_iter(sessions.map(|session| session.id)) {
                if [None, Some(session)].iter().any(|key| recall.requests.contains_key(key)) {
                    pages.entry(session).or_default().push(entry.clone());
                }
            }
        }
        for (session, entries) in pages {
            node.context.budget.spend(Work::Visit, entries.len());
            let Some(mut request) = recall.find_request(session, next_cursor) else { continue };
            let paused_request = self.paused_requests.remove(&(session, origin));
            if paused_request.is_none() && count_queued_bytes(&node.context, session) < MAX_QUEUED_BYTES {
                let body = QueryBody::Tombstones { entries, next_cursor: 0, complete_age };
                node.context.try_send_query(session.into(), Query::new(0, Scope::ANY, body).into());
                continue;
            }
            // While tombstones arrive faster than the subscriber reads, its request never reaches a last page.
            if let Some(own_request) = recall.requests.remove(&Some(session)) {
                losses.report_gap(node, forwarder, Some(session), &own_request);
                request = request.merge(own_request);
            }
            // It lacks no tombstone older than the first of `entries`, whose page may have lagged by `retention`.
            let max_age = complete_age.min(entries[0].end_age.saturating_add(node.timers().retention));
            request.absent_since = request.absent_since.max(Some(node.now().saturating_sub(max_age)));
            (request.cursor, request.needs_answer) = (request.cursor.max(Some(recall.cursor)), true);
            self.paused_requests
                .insert((session, origin), paused_request.into_iter().fold(request, Request::merge));
        }

        node.context.schedule_work(Timer::Recall);
        // An origin that gains tombstones faster than they are listed has no last page. Those cause another recall.
        if next_cursor > 0 && recall.examined_count < MAX_TOMBSTONES {
            let required_cursor = recall.requests.values().filter_map(|request| request.cursor).min();
            recall.cursor = next_cursor.max(required_cursor.unwrap_or(0));
            (recall.retry_at, recall.listing) = (Timestamp::ZERO, Listing::Complete);
            return self.recalls.entry(origin).or_default().push_front(recall);
        }
        for (session, request) in recall.requests {
            losses.report_gap(node, forwarder, session, &request);
            if session.is_none() && recall.cursor > 0 {
                self.listed_cursors.insert(origin, (request.prefix, recall.cursor));
            }
        }
    }

    /// Sends an empty page with the `query_id` of each subscriber's `RECALL` that every origin has answered.
    pub(super) fn report_finished_recalls(&mut self, context: &mut Context) {
        context.budget.spend(Work::Read, self.open_recalls.len());
        for (session, (query_id, _)) in
            self.open_recalls.extract_if(.., |_, entry| Arc::strong_count(&entry.1) == 1)
        {
            let body =
                QueryBody::Tombstones { entries: Vec::new(), next_cursor: 0, complete_age: Duration::ZERO };
            context.try_send_query(session.into(), Query::new(query_id, Scope::ANY, body).into());
        }
    }

    /// Continues the paused requests of the subscribers whose pages have been sent.
    pub(super) fn resume_requests(&mut self, context: &mut Context) {
        let is_drained =
            |key: &(SessionId, OriginId), _: &mut Request| count_queued_bytes(context, key.0) == 0;
        for ((session, origin), request) in Vec::from_iter(self.paused_requests.extract_if(.., is_drained)) {
            self.add_request(context, (origin, Some(session)), request);
        }
    }

    /// Drops the recalls that have no request, and those of forgotten origins.
    pub(super) fn remove_obsolete_recalls(
        &mut self,
        node: &mut Node,
        forwarder: &Forwarder,
        router: &Router,
    ) {
        self.listed_cursors.retain(|origin, _| router.get_claims(*origin).is_some());
        let obsolete_recalls = self.recalls.extract_if(.., |origin, recalls| {
            recalls.retain(|recall| !recall.requests.is_empty());
            router.get_claims(*origin).is_none() || recalls.is_empty()
        });
        let obsolete_recalls =
            obsolete_recalls.filter(|(origin, _)| !self.outages.has_reported_loss(*origin));
        let requests = obsolete_recalls.flat_map(|(_, recalls)| recalls).flat_map(|recall| recall.requests);
        for (session, Request { prefix, .. }) in requests.filter(|(_, request)| request.needs_answer) {
            let (time, reason) = (node.now(), PrefixGapReason::OriginLost);
            send_prefix_gap(
                node,
                forwarder,
                session,
                &Gap { prefixes: vec![prefix], time, age: Duration::ZERO, reason },
            );
        }
    }
}
