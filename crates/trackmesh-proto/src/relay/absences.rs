//! Telling each origin that a relay which wanted its tracks has lost its link, or has returned (D9).

use crate::OriginId;
use crate::Prefix;
use crate::Timestamp;
use crate::context::Context;
use crate::node::Node;
use crate::relay::role::Relay;
use crate::session::Session;
use crate::slot::Slot;
use crate::wire::Query;
use crate::wire::QueryBody;
use std::collections::BTreeMap;
use std::ops::Bound;

#[derive(Debug, Default)]
pub(super) struct Absences {
    /// For each session and origin: a prefix that contains those removed lately, and the time of the last removal.
    /// A neighbour that notices a failure first removes its interest before the session closes.
    removals: BTreeMap<(Slot, OriginId), (Prefix, Timestamp)>,
    /// The key in `removals` that was last examined for expiry.
    examined_key: Option<(Slot, OriginId)>,
    /// By relay id: when its link closed, and the origins that have been told.
    absent_neighbours: BTreeMap<String, (Timestamp, Vec<OriginId>)>,
}

impl Absences {
    /// Examines the next entry of `removals` in round-robin order, and removes it if no close can need it.
    fn expire_next_removal(&mut self, context: &Context) {
        let keys = (self.examined_key.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded);
        let entry = self.removals.range(keys).next().map(|(key, (_, time))| (*key, *time));
        self.examined_key = entry.map(|(key, _)| key);
        if let Some((key, time)) = entry
            && context.now >= time + context.timers.close_timeout.saturating_mul(2)
        {
            self.removals.remove(&key);
        }
    }

    pub fn record_removal(&mut self, context: &Context, slot: Slot, origin: OriginId, prefix: Prefix) {
        if !self.removals.contains_key(&(slot, origin)) {
            // Each restart of an origin adds keys, so expiry must outpace insertion.
            (0..3).for_each(|_| self.expire_next_removal(context));
        }
        let (ancestor, removed_at) =
            self.removals.entry((slot, origin)).or_insert_with(|| (prefix.clone(), context.now));
        if context.now >= *removed_at + context.timers.close_timeout {
            *ancestor = prefix;
        } else if !ancestor.contains(&prefix) {
            *ancestor = ancestor.find_common_ancestor(&prefix);
        }
        *removed_at = context.now;
    }
}

impl Relay {
    /// Follows the close of a session with a relay. It `is_lost` if it was a link, and has failed.
    pub fn report_absence(&mut self, node: &mut Node, session: &Session, is_lost: bool) {
        let (now, slot, timers) = (node.now(), Slot::from(session.id), node.timers());
        let removals =
            self.absences.removals.extract_if((slot, OriginId(0))..=(slot, OriginId::MAX), |_, _| true);
        let removals = removals.filter(|(_, (_, time))| now < *time + timers.close_timeout.saturating_mul(2));
        let mut prefixes = BTreeMap::from_iter(removals.map(|((_, origin), (prefix, _))| (origin, prefix)));
        if !is_lost {
            return;
        }
        for (scope, members) in self.forwarder.get_fan_out()[slot]
            .get_state()
            .get_interest()
            .iter()
            .filter(|(scope, _)| scope.has_records())
        {
            if let Some((origin, prefix)) = scope.get_origin().zip(members.find_common_ancestor()) {
                prefixes
                    .entry(origin)
                    .and_modify(|other| *other = other.find_common_ancestor(&prefix))
                    .or_insert(prefix);
            }
        }
        let (relay_id, absent_neighbours) = (&session.get_peer().name, &mut self.absences.absent_neighbours);
        absent_neighbours.retain(|_, (time, _)| now < *time + timers.retention);
        absent_neighbours.insert(relay_id.clone(), (now, prefixes.keys().copied().collect()));
        for (origin, prefix) in prefixes {
            self.send_absence(&mut node.context, origin, relay_id, Some(prefix));
        }
    }

    pub fn report_return(&mut self, context: &mut Context, relay_id: &str) {
        for origin in self.absences.absent_neighbours.remove(relay_id).unwrap_or_default().1 {
            self.send_absence(context, origin, relay_id, None);
        }
    }

    fn send_absence(
        &mut self,
        context: &mut Context,
        origin: OriginId,
        relay_id: &str,
        prefix: Option<Prefix>,
    ) {
        let supply = self.forwarder.get_supply();
        if origin == self.origin {
            self.origin_tracks.confirmations.set_absence(context, supply, relay_id, prefix);
        } else if let Some(slot) = supply.find_upstream_slot(origin.into()) {
            let body = QueryBody::Absence { relay_id: relay_id.into(), prefix };
            context.send_message(slot, Query::new(0, origin.into(), body).into());
        }
    }
}
