//! The origins that have become unreachable: one that returns is recalled, and another is reported as lost (D12).

use super::{Recalls, find_demand_ancestor, send_prefix_gap};
use crate::OriginId;
use crate::Prefix;
use crate::PrefixGapReason;
use crate::RelayId;
use crate::Timestamp;
use crate::context::Context;
use crate::node::Node;
use crate::relay::forwarder::Forwarder;
use crate::relay::supply::Supply;
use crate::routing::Router;
use crate::routing::Upstream;
use crate::timer::Timer;
use std::collections::BTreeMap;
use std::collections::VecDeque;
use std::time::Duration;

#[derive(Debug, Default)]
pub(super) struct Outages {
    absent_origins: BTreeMap<OriginId, Outage>,
    /// The claims of the origins that have been reported as lost, with the time of the report.
    lost_claims: VecDeque<(Timestamp, Vec<Prefix>)>,
    /// When each of those became unreachable. It is still recalled if it returns.
    lost_origins: BTreeMap<OriginId, Timestamp>,
}

#[derive(Debug)]
struct Outage {
    started_at: Timestamp,
    relay_id: Option<RelayId>,
    claims: Vec<Prefix>,
    /// When the origin counts as lost, unless it returns.
    deadline: Timestamp,
}

impl Outages {
    pub fn len(&self) -> usize {
        self.absent_origins.len() + self.lost_claims.len()
    }

    /// Iterates over the claims of each lost origin, and the age of its report.
    pub fn iter_lost_claims(&self, now: Timestamp) -> impl Iterator<Item = (&[Prefix], Duration)> {
        self.lost_claims.iter().map(move |(time, claims)| (&claims[..], now.duration_since(*time)))
    }
}

impl Recalls {
    /// Follows a change of the upstream or the claims of the remote `origin`.
    pub fn follow_router(
        &mut self,
        context: &mut Context,
        router: &Router,
        supply: &Supply,
        origin: OriginId,
    ) {
        let (now, absent_origins) = (context.now, &mut self.outages.absent_origins);
        match (router.get_upstream(origin), router.get_claims(origin)) {
            (_, None) => {
                absent_origins.entry(origin).and_modify(|outage| outage.deadline = now);
                context.schedule_work(Timer::Recall);
            }
            (Upstream::Unreachable, Some(claims)) if !router.has_dropped_claims(origin) => {
                let relay_id = router.get_relay_id(origin).cloned();
                absent_origins.entry(origin).or_insert_with(|| Outage {
                    started_at: now,
                    relay_id,
                    claims: claims.into(),
                    deadline: Timestamp::MAX,
                });
            }
            (Upstream::Session(_), _) => {
                if !self.has_recalled_initial_origins {
                    context
                        .timer_table
                        .set_if_earlier(Timer::Recall, now.max(self.started_at + context.timers.retention));
                }
                let started_at = absent_origins.remove(&origin).map(|outage| outage.started_at);
                if let Some(started_at) = self.outages.lost_origins.remove(&origin).or(started_at) {
                    self.recall_origin(context, supply, origin, now.duration_since(started_at));
                } else if let Some(relay_id) = router.get_relay_id(origin) {
                    // After so quick a restart, the origin's publishers still have all that it had not forwarded.
                    absent_origins.retain(|_, outage| {
                        now >= outage.started_at + context.timers.retention / 2
                            || outage.relay_id.as_ref() != Some(relay_id)
                    });
                }
                self.handle_new_path(context);
            }
            _ => {}
        }
    }

    /// Lists the tombstones of `origin`, whose routes have been missing for `duration`.
    pub fn recall_origin(
        &mut self,
        context: &mut Context,
        supply: &Supply,
        origin: OriginId,
        duration: Duration,
    ) {
        if let Some(prefix) = find_demand_ancestor(supply, origin) {
            // The break began before it was noticed, and the link may have lagged.
            self.start(
                context,
                (origin, None),
                prefix,
                Some(duration.saturating_add(context.timers.retention)),
            );
        }
    }

    /// A break may have ended, so the origins that do not return with it are lost.
    pub fn handle_new_path(&mut self, context: &mut Context) {
        let deadline = context.now + context.timers.close_timeout;
        for outage in self.outages.absent_origins.values_mut() {
            if deadline >= outage.started_at + context.timers.retention && deadline < outage.deadline {
                outage.deadline = deadline;
                context.timer_table.set_if_earlier(Timer::Recall, deadline);
            }
        }
    }

    /// Follows the first link after `duration` without one, in which unknown origins may have dropped their claims.
    pub fn handle_isolation_end(&self, node: &mut Node, forwarder: &Forwarder, duration: Duration) {
        let age = node.timers().tombstone_duration;
        if duration > age {
            send_prefix_gap(node, forwarder, None, &[Prefix::root()], age, PrefixGapReason::Expired);
        }
    }

    pub(super) fn report_lost_origins(&mut self, node: &mut Node, forwarder: &Forwarder) {
        let (now, duration, outages) = (node.now(), node.timers().tombstone_duration, &mut self.outages);
        for (origin, outage) in outages.absent_origins.extract_if(.., |_, outage| outage.deadline <= now) {
            send_prefix_gap(
                node,
                forwarder,
                None,
                &outage.claims,
                Duration::ZERO,
                PrefixGapReason::OriginLost,
            );
            outages.lost_claims.push_back((now, outage.claims));
            outages.lost_origins.entry(origin).or_insert(outage.started_at);
            if !node.context.budget.has_capacity() {
                break;
            }
        }
        outages.lost_claims.retain(|(time, _)| now < *time + duration);
        outages.lost_origins.retain(|_, time| now < *time + duration);
        let deadlines = outages.absent_origins.values().map(|outage| outage.deadline);
        if let Some(deadline) =
            deadlines.chain(outages.lost_claims.front().map(|(time, _)| *time + duration)).min()
        {
            node.context.timer_table.set_if_earlier(Timer::Recall, deadline.max(now));
        }
    }
}
