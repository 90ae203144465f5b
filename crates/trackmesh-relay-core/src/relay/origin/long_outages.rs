//! When relays that requested an origin's records were lost for over one retention (D9).
//!
//! Their subscribers may return on any path, so only the origin is certain to get their `DELIVERY`. It takes a
//! subscriber's break that began with such a loss for its result.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::outage_tracker::iter_usable_links;
use crate::budget::Work;
use crate::context::Context;
use crate::node::Node;
use crate::relay::forwarder::Forwarder;
use crate::relay::inbound_state::InboundState;
use crate::session::Session;
use crate::wire::{Query, QueryBody};
use crate::{OriginId, Timestamp};

/// Beyond this many start times, the earliest is dropped.
const MAX_START_COUNT: usize = 1024;

#[derive(Debug, Default)]
pub(in crate::relay) struct LongOutages {
    /// The links that were lost within one retention, by that time and the relay id, with the origins that they requested.
    lost_links: BTreeMap<(Timestamp, String), BTreeSet<OriginId>>,
    /// The starts of those that concern this origin, in seconds. They may precede the zero of the local clock.
    start_seconds: BTreeSet<i64>,
}

fn compute_start_second(now: Timestamp, age: Duration) -> i64 {
    (now.as_micros() as i64).saturating_sub_unsigned(crate::time::to_micros(age)).div_euclid(1_000_000)
}

impl LongOutages {
    /// Follows the close of `link` while it was usable, or its becoming unusable.
    pub fn insert_link(&mut self, forwarder: &Forwarder, link: &Session) {
        let interest = forwarder.get_fan_out()[link.id.into()].get_state().get_interest();
        let scopes = interest.iter().filter(|(scope, prefixes)| scope.has_records() && !prefixes.is_empty());
        let origins = BTreeSet::from_iter(scopes.filter_map(|(scope, _)| scope.get_origin()));
        if !origins.is_empty() {
            self.lost_links
                .insert((link.detector.get_last_round_trip(), link.get_peer().name.clone()), origins);
        }
    }

    /// Reports the links that have not returned one retention after their loss.
    pub fn send_reports(&mut self, node: &mut Node, inbound_state: &InboundState) {
        while let Some(entry) = self.lost_links.first_entry()
            && node.now() >= entry.key().0 + node.timers().retention
        {
            let ((lost_at, relay_id), origins) = entry.remove_entry();
            node.context.budget.spend(Work::Read, node.sessions.len());
            if iter_usable_links(node).all(|link| link.get_peer().name != relay_id) {
                let age = node.now().duration_since(lost_at);
                node.context.budget.spend(Work::Visit, origins.len());
                for origin in origins {
                    let query = Query::new(0, origin.into(), QueryBody::LongOutage { age });
                    self.route_report(&mut node.context, inbound_state, query);
                }
            }
            if !node.context.budget.has_capacity() {
                return;
            }
        }
    }

    /// Records `LONG_OUTAGE` if it is for this origin, and otherwise passes it on.
    pub fn route_report(&mut self, context: &mut Context, inbound_state: &InboundState, query: Query) {
        if let QueryBody::LongOutage { age } = query.body
            && query.scope == inbound_state.local_origin.into()
        {
            self.start_seconds.insert(compute_start_second(context.now, age));
            if self.start_seconds.len() > MAX_START_COUNT {
                self.start_seconds.pop_first();
            }
        } else if let Some(slot) = inbound_state.find_upstream_slot(query.scope) {
            context.try_send_message(slot, query.into());
        }
    }

    /// Returns whether one began with a subscriber's break, `break_age` ago. Each end knows that to within `close_timeout`.
    pub fn matches_outage_start(&self, context: &Context, break_age: Duration) -> bool {
        let (second, tolerance) =
            (compute_start_second(context.now, break_age), context.timers.close_timeout);
        let max_difference = tolerance.as_secs().max(1) as i64;
        self.start_seconds.range(second - max_difference..=second + max_difference).next().is_some()
    }
}
