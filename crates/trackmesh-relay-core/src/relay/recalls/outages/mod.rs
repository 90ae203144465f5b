//! Keeps the history of each origin, and sends the gaps that follow from it (D12).
//!
//! Every time in this module is on the clock of [`get_time`].

mod edges;
mod history;
mod reports;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use self::edges::ForgottenClaims;
pub(super) use self::history::get_min_break;
use self::history::{OriginHistory, get_time};
use super::{Gap, Recalls, find_demand_ancestor, send_prefix_gap};
use crate::budget::Work;
use crate::context::Context;
use crate::node::Node;
use crate::relay::forwarder::Forwarder;
use crate::relay::inbound_state::InboundState;
use crate::routing::{Router, Upstream};
use crate::timer::Timer;
use crate::wire::{Expiry, SessionMessage};
use crate::{OriginId, Prefix, PrefixGapReason, SessionId, Timers, Timestamp};

/// Bounds the histories of origins that the router does not have.
const MAX_FORGOTTEN_ORIGINS: usize = 1024;
/// After a relay's start, its neighbours and publishers have connected and reported within this time.
const REPORT_DELAY: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
pub(super) struct Outages {
    started_at: Timestamp,
    first_link_at: Option<Timestamp>,
    histories: BTreeMap<OriginId, Box<OriginHistory>>,
    /// Each `OriginHistory::check_at`, and the times at which a brief history may be dropped.
    deadlines: BTreeSet<(Timestamp, OriginId)>,
    /// The unreachable origins that the router still has claims of, each with the start of its outage.
    absent_origins: BTreeMap<OriginId, Timestamp>,
    /// In the order in which they were forgotten. Some have returned, and some have no history.
    forgotten_origins: VecDeque<(OriginId, Timestamp)>,
    forgotten_claims: ForgottenClaims,
    /// The latest time that has left `forgotten_origins`. A neighbour may still have that history.
    evicted_until: Timestamp,
    /// By relay id: the last process that has been a neighbour.
    incarnations: BTreeMap<String, OriginId>,
    reports: BTreeMap<SessionId, Report>,
    /// One for each new link that has yet to get some history.
    history_scans: BTreeMap<SessionId, edges::HistoryScan>,
    isolation_reported_at: Timestamp,
}

/// The last relevant message of a session.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Report {
    /// A neighbour's `GOAWAY`.
    Drain,
    /// A subscriber's `LAST_PARTITION`.
    Partition(Option<OriginId>, Timestamp),
}

impl Outages {
    pub fn new(context: &Context) -> Self {
        Self { started_at: get_time(context), ..Self::default() }
    }

    pub fn len(&self) -> usize {
        self.absent_origins.len() + self.deadlines.len()
    }

    pub fn remove_session(&mut self, session: SessionId) {
        self.reports.remove(&session);
        self.history_scans.remove(&session);
    }

    /// Returns whether every subscriber has had the gap for the loss of `origin`, or is about to.
    pub fn has_reported_loss(&self, origin: OriginId) -> bool {
        (self.histories.get(&origin)).is_some_and(|history| {
            history.is_lost && history.missed.end >= history.reachable_since.max(history.observed_until)
        })
    }

    /// Returns a bound of the age of a claim of `origin` that has just arrived, unless it may be as old as any tombstone.
    pub fn find_claim_age(&self, context: &Context, origin: OriginId) -> Option<Duration> {
        let history = self.histories.get(&origin)?;
        let last_contact =
            if history.is_followed(context) { get_time(context) } else { history.observed_until };
        // A break begins before it is noticed, and a link may lag.
        let age = get_time(context).duration_since(last_contact).saturating_add(context.timers.retention);
        (age < context.timers.tombstone_duration / 2).then_some(age)
    }

    /// With `missed_since`, every subscriber is due a gap at `time`. Otherwise only those from another partition are.
    fn schedule_check(
        &mut self,
        context: &mut Context,
        origin: OriginId,
        time: Timestamp,
        missed_since: Option<Timestamp>,
    ) {
        let history = self.histories.get_mut(&origin).expect("the caller has found the history of `origin`");
        if let Some(previous) = history.check_at.replace(time) {
            self.deadlines.remove(&(previous, origin));
        }
        if let Some(start) = missed_since {
            history.missed = history.extend_absence(start)..Timestamp::MAX;
        }
        self.deadlines.insert((time, origin));
        context.schedule_work(Timer::Recall);
    }

    /// Schedules the gap of `origin` if it is absent, and may have hidden a track before it stopped.
    fn check_stop(&mut self, context: &mut Context, origin: OriginId) {
        let history = &self.histories[&origin];
        let start = history.get_last_contact(context).max(history.observed_until);
        if history.has_stopped(context) && history.may_have_expired_tombstones(context, start) {
            // A neighbour's `is_missed` can arrive in the grace period, shortly before `start`.
            let is_adjacent = history.missed.contains(&start.saturating_sub(get_min_break(context)));
            let start = if is_adjacent { history.missed.start } else { start };
            self.schedule_check(context, origin, get_time(context) + REPORT_DELAY, Some(start));
        }
    }

    /// Records that the process of `origin` had stopped `age` ago. Returns whether that is new.
    fn record_stop(&mut self, context: &mut Context, origin: OriginId, age: Duration) -> bool {
        let Some(history) = self.histories.get_mut(&origin).filter(|history| !history.has_stopped(context))
        else {
            return false;
        };
        history.mark_stopped(get_time(context).saturating_sub(age));
        self.check_stop(context, origin);
        self.histories[&origin].has_stopped(context)
    }

    /// Schedules the gap of `origin`, which has been unreachable since `start` with no known stop.
    fn forget_origin(&mut self, context: &mut Context, origin: OriginId, start: Timestamp) {
        let now = get_time(context);
        self.histories.entry(origin).and_modify(|history| history.forgotten_at = now);
        self.schedule_check(context, origin, now, Some(start));
    }

    /// Returns whether another origin with the relay id of `origin` has appeared during its grace period.
    fn has_recent_successor(&self, context: &Context, router: &Router, origin: OriginId) -> bool {
        let since = get_time(context)
            .saturating_sub(get_min_break(context))
            .max(self.histories[&origin].reachable_since);
        let mut histories =
            router.iter_other_incarnations(origin).filter_map(|other| self.histories.get(&other));
        histories.any(|history| since < history.reachable_since)
    }

    fn push_forgotten_origin(&mut self, router: &Router, origin: OriginId, time: Timestamp) {
        if self.forgotten_origins.len() + 1 >= MAX_FORGOTTEN_ORIGINS
            && let Some((oldest, time)) = self.forgotten_origins.pop_front()
            && router.get_claims(oldest).is_none()
            && !self.absent_origins.contains_key(&oldest)
        {
            self.remove_history(oldest);
            self.evicted_until = self.evicted_until.max(time);
        }
        self.forgotten_origins.push_back((origin, time));
    }

    /// Returns whether this relay's first links may still be bringing the histories of its partition.
    fn is_young(&self, context: &Context) -> bool {
        self.first_link_at.is_none_or(|time| get_time(context) <= time + context.timers.retention)
    }

    fn remove_history(&mut self, origin: OriginId) {
        if let Some(check_at) = self.histories.remove(&origin).and_then(|history| history.check_at) {
            self.deadlines.remove(&(check_at, origin));
        }
    }

    fn find_forget_time(&self, origin: OriginId) -> Option<Timestamp> {
        self.forgotten_origins.iter().rfind(|entry| entry.0 == origin).map(|entry| entry.1)
    }

    /// Returns until when the subscriber of `session` is known to have been in this relay's partition.
    fn get_shared_until(&self, context: &Context, session: SessionId) -> Timestamp {
        let Some(&Report::Partition(partition, time)) = self.reports.get(&session) else {
            return Timestamp::MAX;
        };
        self.find_shared_until(context, partition, time)
    }

    /// Returns until when a peer that was in `partition` at `time` is known to have been in this relay's.
    fn find_shared_until(
        &self,
        context: &Context,
        partition: Option<OriginId>,
        time: Timestamp,
    ) -> Timestamp {
        let last_contact = partition.map_or(time, |origin| match self.histories.get(&origin) {
            Some(history) => history.extend_absence(time.min(history.get_last_contact(context))),
            None => self.find_forget_time(origin).unwrap_or_default(),
        });
        // The name of a partition changes with its lowest origin, and a subscriber adopts it one `retention` later.
        if last_contact + context.timers.retention.saturating_mul(3) < time { last_contact } else { time }
    }

    /// Returns the gap that `origin` causes for a subscriber that has had no session since `absent_since`, and was
    /// in another partition after `shared_until`.
    fn find_gap(
        &self,
        context: &Context,
        (origin, history): (OriginId, &OriginHistory),
        (absent_since, shared_until): (Timestamp, Timestamp),
    ) -> Option<Gap> {
        let (last_contact, retention) = (history.get_last_contact(context), context.timers.retention);
        let was_separated = shared_until + get_min_break(context) < last_contact.min(absent_since);
        let is_loss_final = history.has_stopped(context)
            || last_contact + retention <= get_time(context)
                && (history.missed.end > last_contact || !self.absent_origins.contains_key(&origin));
        let absent_since = history.extend_absence(if was_separated { shared_until } else { absent_since });
        history.find_gap(context, absent_since, is_loss_final)
    }

    /// Sends the subscriber of `session`, which recalls `prefix`, the gaps of its `absence`.
    pub fn send_absence_gaps(
        &self,
        node: &mut Node,
        forwarder: &Forwarder,
        router: &Router,
        (session, prefix): (SessionId, &Prefix),
        absence: Duration,
    ) {
        let (context, now) = (&node.context, get_time(&node.context));
        let Timers { retention, tombstone_duration, .. } = context.timers;
        let times = (now.saturating_sub(absence), self.get_shared_until(context, session));
        // This relay knows nothing of the origins that were lost, or whose claims expired, before then.
        let limits = [
            (now.duration_since(self.find_knowledge_start(router, prefix)), PrefixGapReason::OriginLost),
            (tombstone_duration, PrefixGapReason::Expired),
        ];
        let limits =
            limits.into_iter().filter(|(age, _)| absence > age.saturating_add(retention / 2).max(retention));
        let isolation = (now.duration_since(self.isolation_reported_at), PrefixGapReason::Expired);
        // An edge has no history of the origins whose claims have left its filter.
        let is_separated = router.is_edge() && !self.is_young(context) && times.1 + tombstone_duration < now;
        let limits = limits.chain(is_separated.then_some((tombstone_duration, PrefixGapReason::Expired)));
        let limit = limits.chain((absence > isolation.0).then_some(isolation)).min_by_key(|limit| limit.0);
        let gap =
            limit.map(|(age, reason)| Gap { prefixes: vec![prefix.clone()], time: context.now, age, reason });
        let gaps = self.histories.iter().filter_map(|(origin, history)| {
            // A pending check reports all that does not depend on `absence`.
            (history.check_at.is_none() || history.may_have_expired_tombstones(context, times.0))
                .then(|| self.find_gap(context, (*origin, history), times))?
        });
        for gap in Vec::from_iter(gaps.chain(gap)) {
            send_prefix_gap(node, forwarder, Some(session), &gap);
        }
        node.context.budget.spend(Work::Read, self.histories.len());
    }

    /// Sends the gaps that are due, and drops the brief histories that nobody needs.
    pub fn send_gaps(&mut self, node: &mut Node, forwarder: &Forwarder, router: &Router) {
        let (now, mut subscribers) = (get_time(&node.context), None);
        while let Some(&(time, origin)) = self.deadlines.first() {
            let context = &mut node.context;
            if now < time || !context.budget.has_capacity() {
                return context
                    .timer_table
                    .set_if_earlier(Timer::Recall, context.now + time.duration_since(now));
            }
            self.deadlines.pop_first();
            let Some(history) = self.histories.get(&origin) else { continue };
            if history.check_at != Some(time) {
                // Only a relay with an absent neighbour can border a partition.
                if history.check_at.is_none()
                    && history.is_within_tombstone_duration(context)
                    && history.observed_until + context.timers.tombstone_duration <= now
                    && !self.absent_origins.contains_key(&origin)
                    && node.sessions.iter().filter(|session| session.has_relay_peer()).count()
                        >= self.incarnations.len()
                {
                    self.histories.remove(&origin);
                }
                continue;
            }
            let subscribers = subscribers.get_or_insert_with(|| {
                BTreeSet::from_iter(self.reports.keys().map(|id| (self.get_shared_until(context, *id), *id)))
            });
            let find_gap = |shared_until| self.find_gap(context, (origin, history), (now, shared_until));
            let gaps = match find_gap(Timestamp::MAX) {
                Some(gap) => vec![(None, gap)],
                None => {
                    subscribers.iter().map_while(|(time, id)| Some((Some(*id), find_gap(*time)?))).collect()
                }
            };
            let history = self.histories.get_mut(&origin).expect("it was found");
            if history.missed.end == Timestamp::MAX {
                history.missed.end = if matches!(gaps[..], [(None, _)]) { now } else { Timestamp::ZERO };
            }
            history.observed_until =
                history.get_last_contact(context).max(history.stopped_at).max(history.forgotten_at);
            history.check_at = None;
            context.budget.spend(Work::Visit, 1 + history.lost_claims.len());
            // A neighbour that has started during the outage has no such origin to forget.
            if history.forgotten_at == time
                && history.missed.end == now
                && let Some(expiry) = history.build_expiry(context, origin)
            {
                let message = SessionMessage::Expiry(Expiry { is_missed: true, ..expiry });
                self.flood_message(node, router, None, origin, &message);
            }
            gaps.iter().for_each(|(session, gap)| send_prefix_gap(node, forwarder, *session, gap));
        }
    }
}

impl Recalls {
    /// Follows a change of the upstream or the claims of `origin`.
    pub fn follow_router(
        &mut self,
        context: &mut Context,
        router: &Router,
        inbound_state: &InboundState,
        origin: OriginId,
    ) {
        let (now, outages) = (get_time(context), &mut self.outages);
        match (router.get_upstream(origin), router.get_claims(origin)) {
            (_, None) | (Upstream::Local, Some([])) => {
                let Some(history) = outages.histories.get_mut(&origin) else { return };
                history.mark_unreachable(context, now);
                if let Some(start) = outages.absent_origins.remove(&origin) {
                    outages.forgotten_claims.insert(context, origin, &history.lost_claims);
                    if !history.has_stopped(context) {
                        outages.forget_origin(context, origin, start);
                    }
                    outages.deadlines.insert((now + context.timers.tombstone_duration, origin));
                    context.schedule_work(Timer::Recall);
                }
                outages.push_forgotten_origin(router, origin, now);
            }
            (Upstream::Unreachable, Some(_))
                if router.is_origin_released(origin) && !outages.absent_origins.contains_key(&origin) =>
            {
                outages.remove_history(origin);
                outages.push_forgotten_origin(router, origin, now);
            }
            (Upstream::Unreachable, Some(claims)) => {
                let Some(history) = outages.histories.get_mut(&origin) else { return };
                history.mark_unreachable(context, now);
                if !router.has_dropped_claims(origin) && !outages.absent_origins.contains_key(&origin) {
                    (history.is_lost, history.lost_claims) = (true, claims.into());
                    outages.absent_origins.insert(origin, now);
                    outages.check_stop(context, origin);
                    if outages.has_recent_successor(context, router, origin) {
                        outages.record_stop(context, origin, Duration::ZERO);
                    }
                }
            }
            (Upstream::Local | Upstream::Session(_), Some(claims)) => {
                let history = outages.get_or_insert_history(context, router, origin);
                let has_returned = history.was_reachable() && origin != inbound_state.local_origin;
                history.mark_reachable(context, claims, router.get_claims_version(origin));
                // Its return ends the wait, so that the check cannot mistake a later loss for this one.
                let time = if history.missed.end == Timestamp::MAX { now } else { now + REPORT_DELAY };
                if history.check_at > Some(time) {
                    outages.schedule_check(context, origin, time, None);
                }
                // Its neighbours may have restarted too, and then send no `ORIGIN_STOP`.
                for other in router.iter_other_incarnations(origin) {
                    if outages.absent_origins.contains_key(&other) {
                        outages.record_stop(context, other, Duration::ZERO);
                    }
                }
                if let Some(start) = outages.absent_origins.remove(&origin) {
                    self.recall_origin(context, inbound_state, origin, now.duration_since(start));
                } else if has_returned && let Some(prefix) = find_demand_ancestor(inbound_state, origin) {
                    // It had dropped its claims. Their demand remains until it is forgotten, so the new ones may add none.
                    self.recall_claims(context, origin, prefix);
                }
            }
            (Upstream::Pending, _) => {}
        }
    }

    /// Dates the last contact with each remote origin to the start of `pause`, in which this process has not run.
    pub fn handle_local_stall(&mut self, context: &Context, local_origin: OriginId, pause: Duration) {
        for (_, history) in self.outages.histories.iter_mut().filter(|(origin, _)| **origin != local_origin) {
            history.mark_unreachable(context, get_time(context).saturating_sub(pause));
        }
    }

    /// Reports a gap whenever the isolation has lasted another `tombstone_duration`.
    pub fn report_isolation(
        &mut self,
        node: &mut Node,
        forwarder: &Forwarder,
        isolated_at: Option<Timestamp>,
    ) {
        let (Some(isolated_at), now) = (isolated_at, get_time(&node.context)) else { return };
        let interval = node.timers().tombstone_duration.max(node.timers().retention);
        let mut elapsed = node
            .now()
            .duration_since(isolated_at)
            .min(now.duration_since(self.outages.isolation_reported_at));
        if elapsed >= interval {
            (self.outages.isolation_reported_at, elapsed) = (now, Duration::ZERO);
            let (prefixes, reason) = (vec![Prefix::root()], PrefixGapReason::Expired);
            send_prefix_gap(node, forwarder, None, &Gap { prefixes, time: node.now(), age: elapsed, reason });
        }
        node.context.timer_table.set_if_earlier(Timer::Recall, node.context.now + (interval - elapsed));
    }
}
