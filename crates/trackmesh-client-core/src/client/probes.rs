//! Probing the standby relays whose reports prevent a move (L8).

use super::selection::is_in_same_partition;
use super::{Client, Link};
use crate::PeerKind;
use crate::context::Context;
use crate::node::Node;
use crate::prober::{MIN_RECOVERY_RATIO, ProbePath};
use crate::slot::Slot;
use crate::wire::Query;

impl Client {
    /// Starts the probes that are due, if an active session has an overload.
    pub fn probe_standbys(&mut self, node: &mut Node) {
        for link in self.links.iter().filter(|link| !link.is_active()) {
            let session = &node.sessions[link.slot];
            // A report from before the client left this relay may only be awaiting its expiry.
            let is_overloaded = |other: &&Link| {
                other.is_active() && self.overloads.has_reports_since(other.relay_index, session.opened_at)
            };
            // A session that is still on trial may suffice, alone or in a split.
            let has_recent_migration = |other: &Link| {
                other.is_active() && !is_overloaded(&other) && is_in_same_partition(node, link, other)
            };
            if self.overloads.has_reports(link.relay_index)
                && !self.links.iter().any(has_recent_migration)
                && let Some(active) = self.links.iter().find(is_overloaded)
                && session.is_working()
                && self.may_move_to(node, link)
                && let Some(origin) = session.get_peer().origin
            {
                let link_path = match self.kind {
                    PeerKind::Publisher => ProbePath::Uplink(Vec::new()),
                    _ => ProbePath::FromOrigin(origin),
                };
                let active_origin = node.sessions[active.slot].peer.as_ref().and_then(|peer| peer.origin);
                let relays = [link.relay_index, active.relay_index];
                // Readers that get everything now would lag on a path that is merely faster than the full one.
                let min_capacity = match self.overloads.has_timely_readers(active.relay_index) {
                    true => active.throughput / MIN_RECOVERY_RATIO,
                    false => 0.0,
                };
                let capacity = self.overloads.get_throughput(active.relay_index).max(min_capacity);
                let capacity = self.get_split_capacity().unwrap_or(capacity);
                self.overloads.start_probe(
                    &mut node.context,
                    link.slot,
                    relays,
                    active_origin,
                    link_path,
                    capacity,
                );
            }
        }
    }

    /// Handles the answer to one of this client's probes.
    pub fn handle_padding(&mut self, context: &mut Context, slot: Slot, answer: &Query) {
        let relay_index = self.get_link(slot).relay_index;
        self.has_changed |= self.overloads.handle_answer(context, slot, relay_index, answer);
    }
}
