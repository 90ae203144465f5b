//! Whether the peers of a draining relay have all its records. Those of a departed publisher exist
//! only here, so each peer must catch up and confirm once.

use std::collections::BTreeMap;

use super::forwarder::Forwarder;
use crate::SessionId;
use crate::node::Node;

#[derive(Debug)]
pub(super) enum Drain {
    /// Clients have the grace period to move, or peers may still request retained tracks.
    Serving,
    /// Neighbours that have ended an isolation have the grace period to request what they have missed. They get
    /// `GOAWAY` only then, so that an earlier exit causes a prefix gap (D12).
    Rejoining,
    /// The sessions that may still lack records, with the stream offset at which they have all.
    Flushing(BTreeMap<SessionId, Option<u64>>),
}

impl Drain {
    /// Called periodically, from the end of the grace period.
    pub fn advance(&mut self, node: &Node, forwarder: &Forwarder) {
        if has_unreplicated_records(node, forwarder) {
            *self = Self::Serving;
        } else if let Self::Serving | Self::Rejoining = self {
            *self = Self::Flushing(node.sessions.iter().map(|session| (session.id, None)).collect());
        }
        let Self::Flushing(offsets) = self else { return };
        offsets.retain(|id, offset| {
            let Some(slot) = node.find_slot(*id) else { return false };
            let session = &node.sessions[slot];
            if forwarder.get_fan_out()[slot].is_caught_up() {
                offset.get_or_insert(session.detector.count_sent_bytes());
            }
            session.is_usable
                && offset.is_none_or(|offset| session.detector.count_acknowledged_bytes() < offset)
        });
    }

    /// Returns whether every peer has caught up, and no neighbour routes through this relay.
    pub fn is_complete(&self, node: &Node, forwarder: &Forwarder) -> bool {
        let inbound_state = forwarder.get_inbound_state();
        let has_transit = node.sessions.iter().any(|session| {
            let interest = forwarder.get_fan_out()[session.id.into()].get_state().get_interest();
            interest.iter().any(|(scope, _)| !scope.matches(inbound_state.local_origin))
        });
        let is_flushed = matches!(self, Self::Flushing(offsets) if offsets.is_empty()) && !has_transit;
        !has_unreplicated_records(node, forwarder) && (node.sessions.is_empty() || is_flushed)
    }
}

fn has_unreplicated_records(node: &Node, forwarder: &Forwarder) -> bool {
    forwarder.get_inbound_state().fan_in.has_closed_publisher()
        || forwarder.get_inbound_state().local_tracks.has_unreplicated_records(&node.context)
}
