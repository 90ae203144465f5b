//! The histories of origins across a filter (R10). An edge has one only for the origins that it has asked for, and
//! relies on its neighbours for the time before that.

use std::collections::VecDeque;
use std::time::Duration;

use super::history::{OriginHistory, get_min_break, get_time, to_history_time};
use super::{Outages, Recalls};
use crate::budget::Work;
use crate::collections::PrefixIndex;
use crate::context::Context;
use crate::routing::Router;
use crate::timer::Timer;
use crate::wire::{Expiry, SessionMessage};
use crate::{OriginId, Prefix, SessionId, Timestamp};

/// The origins that one call examines for a new link, each with several cache misses.
const HISTORY_SLICE_LENGTH: usize = 1024;

/// The histories that a new link has yet to be sent.
#[derive(Debug)]
pub(super) struct HistoryScan {
    /// The first that has not been examined.
    next_origin: Option<OriginId>,
    joins_partition: bool,
    /// Those that need `EXPIRY`, the next last.
    expired_origins: Vec<OriginId>,
}

/// Bounds the index at about 1 MB.
const MAX_FORGOTTEN_CLAIMS: usize = 16_384;

/// The claims of the lost origins that the router does not have.
#[derive(Debug, Default)]
pub(super) struct ForgottenClaims {
    index: PrefixIndex<OriginId>,
    /// Each with the time of its insertion, oldest first.
    queue: VecDeque<(Timestamp, Prefix, OriginId)>,
}

impl ForgottenClaims {
    pub fn insert(&mut self, context: &Context, origin: OriginId, claims: &[Prefix]) {
        let now = get_time(context);
        for claim in claims {
            self.index.insert(claim.clone(), origin);
            self.queue.push_back((now, claim.clone(), origin));
        }
        self.remove_expired(context);
    }

    /// A subscriber that has been absent for longer gets a gap for all its interest.
    fn remove_expired(&mut self, context: &Context) {
        let lifetime = context.timers.tombstone_duration.saturating_add(context.timers.retention);
        while let Some((time, ..)) = self.queue.front()
            && (self.queue.len() > MAX_FORGOTTEN_CLAIMS || *time + lifetime <= get_time(context))
            && let Some((_, claim, origin)) = self.queue.pop_front()
        {
            self.index.remove(claim, origin);
        }
    }
}

impl Outages {
    /// Returns the history of `origin`. An edge's new one counts as observed while a neighbour with the whole table
    /// was usable, because that would have sent the origin if it had been in the filter.
    pub(super) fn get_or_insert_history(
        &mut self,
        context: &Context,
        router: &Router,
        origin: OriginId,
    ) -> &mut OriginHistory {
        let is_young = self.is_young(context);
        self.histories.entry(origin).or_insert_with(|| {
            let mut history = Box::<OriginHistory>::default();
            if router.is_edge() && !is_young {
                let isolation = router.find_recent_isolation(context.now);
                history.imported_at = get_time(context);
                history.observed_until =
                    to_history_time(isolation.map_or(context.now, |isolation| isolation.started_at));
            }
            history
        })
    }

    /// Returns `message` about `origin` as the neighbour on `session` gets it, if it does.
    pub(super) fn filter_message(
        &self,
        router: &Router,
        (session, origin): (SessionId, OriginId),
        message: &SessionMessage<'static>,
    ) -> Option<SessionMessage<'static>> {
        if !router.is_edge_session(session) {
            return Some(message.clone());
        }
        let history = self.histories.get(&origin)?;
        let mut claims =
            history.lost_claims.iter().filter(|claim| router.overlaps_filter(session, claim)).cloned();
        let (lost_prefix, is_matched) = (claims.next(), router.is_origin_matched(session, origin));
        let is_missed = matches!(message, SessionMessage::Expiry(Expiry { is_missed: true, .. }));
        // Without its claims, a gap names the ancestor, which the edge's subscribers may overlap.
        let has_wide_gap = (history.is_lost || is_missed)
            && history.lost_claims.is_empty()
            && history.ancestor.as_ref().is_some_and(|ancestor| router.overlaps_filter(session, ancestor));
        match (message.clone(), lost_prefix) {
            (SessionMessage::Expiry(expiry), Some(first)) => {
                let prefix = claims.fold(first, |prefix, claim| prefix.find_common_ancestor(&claim));
                Some(SessionMessage::Expiry(Expiry { prefix, ..expiry }))
            }
            (message, lost_prefix) => {
                (is_matched || has_wide_gap || lost_prefix.is_some()).then_some(message)
            }
        }
    }

    /// Returns the time from which this relay knows of every lost origin within `prefix`.
    pub(super) fn find_knowledge_start(&self, router: &Router, prefix: &Prefix) -> Timestamp {
        let time = router
            .find_filter_time(prefix)
            .map(|time| router.find_oldest_table_time().map_or(time, |start| start.min(time)));
        time.map_or(self.started_at, |time| self.started_at.max(to_history_time(time)))
    }
}

impl Recalls {
    /// Sends the neighbour on `session` what it could not observe of `origin`. See [`OriginHistory::iter_messages`].
    pub fn send_history(
        &self,
        context: &mut Context,
        router: &Router,
        session: SessionId,
        origin: OriginId,
        joins_partition: bool,
    ) {
        let Some(history) = self.outages.histories.get(&origin) else { return };
        for message in history.iter_messages(context, router, origin, joins_partition) {
            if let Some(message) = self.outages.filter_message(router, (session, origin), &message) {
                context.send_message(session.into(), message);
            }
        }
    }

    /// The same for every origin. A hub, which has thousands, sends them to an edge only with the answers to its filter.
    pub fn send_histories(
        &mut self,
        context: &mut Context,
        router: &Router,
        session: SessionId,
        joins_partition: bool,
    ) {
        if router.is_edge() || !router.is_edge_session(session) {
            let mut scan =
                HistoryScan { next_origin: Some(OriginId(0)), joins_partition, expired_origins: Vec::new() };
            self.advance_history_scan(context, router, session, &mut scan);
            self.outages.history_scans.insert(session, scan);
            self.send_expiries(context, router);
        }
    }

    /// Sends the failures among the next origins of `scan`, and lists those that need only `EXPIRY`.
    fn advance_history_scan(
        &self,
        context: &mut Context,
        router: &Router,
        session: SessionId,
        scan: &mut HistoryScan,
    ) {
        let Some(first_origin) = scan.next_origin else { return };
        let mut histories = self.outages.histories.range(first_origin..);
        for (origin, history) in histories.by_ref().take(HISTORY_SLICE_LENGTH) {
            context.budget.spend(Work::Read, 1);
            if history.has_failure(context) || router.is_in_grace_period(*origin) {
                self.send_history(context, router, session, *origin, scan.joins_partition);
            } else if scan.joins_partition && history.find_expiry_time(context).is_some() {
                scan.expired_origins.push(*origin);
            }
        }
        scan.expired_origins.reverse();
        scan.next_origin = histories.next().map(|(origin, _)| *origin);
        if scan.next_origin.is_some() {
            context.budget.exhaust();
        }
    }

    /// Continues [`Self::send_histories`]. Every origin is older than `tombstone_duration` after a few minutes.
    pub fn send_expiries(&mut self, context: &mut Context, router: &Router) {
        while let Some((session, mut scan)) = self.outages.history_scans.pop_first() {
            while scan.next_origin.is_some() || !scan.expired_origins.is_empty() {
                if !context.budget.has_capacity() {
                    self.outages.history_scans.insert(session, scan);
                    return context.schedule_work(Timer::Recall);
                } else if let Some(origin) = scan.expired_origins.pop() {
                    context.budget.spend(Work::Visit, 2);
                    self.send_history(context, router, session, origin, true);
                } else {
                    self.advance_history_scan(context, router, session, &mut scan);
                }
            }
        }
    }

    /// Sends the edge on `session` the histories of the forgotten origins that its new `prefix` overlaps.
    pub fn send_forgotten_histories(
        &mut self,
        context: &mut Context,
        router: &Router,
        session: SessionId,
        prefix: &Prefix,
    ) {
        self.outages.forgotten_claims.remove_expired(context);
        let mut origins = Vec::from_iter(self.outages.forgotten_claims.index.find_overlapping(prefix));
        origins.sort_unstable();
        origins.dedup();
        context.budget.spend(Work::Visit, origins.len());
        origins.into_iter().for_each(|origin| self.send_history(context, router, session, origin, true));
    }

    /// Handles the `LAST_PARTITION` of an edge that has been isolated for `age`. It sends the histories that may
    /// have a gap for the edge, although their current claims are unknown or outside its filter.
    pub fn handle_edge_return(
        &self,
        context: &mut Context,
        router: &Router,
        session: SessionId,
        partition: Option<OriginId>,
        age: Duration,
    ) {
        let (outages, now) = (&self.outages, get_time(context));
        let isolated_at = now.saturating_sub(age);
        // A relay that has just started does not know the edge's partition yet.
        let shared_until = match outages.started_at + context.timers.retention < now {
            true => outages.find_shared_until(context, partition, isolated_at),
            false => isolated_at,
        };
        let is_missed = shared_until + get_min_break(context) < isolated_at;
        context.budget.spend(Work::Read, outages.histories.len());
        for (origin, history) in &outages.histories {
            if (is_missed || history.lost_claims.is_empty())
                && history.may_have_expired_tombstones(context, shared_until)
                && router.is_edge_session(session)
                && let Some(expiry) = history.build_expiry(context, *origin)
            {
                context.send_message(session.into(), SessionMessage::Expiry(Expiry { is_missed, ..expiry }));
            }
        }
    }
}
