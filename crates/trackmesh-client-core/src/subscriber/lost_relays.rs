//! The crash of an origin that was the subscriber's own relay (D12). It may have had no neighbour to report that.

use std::collections::BTreeMap;

use crate::context::Context;
use crate::session::Session;
use crate::slot::Slot;
use crate::wire::SessionMessage;
use crate::{OriginId, Timestamp};

#[derive(Debug, Default)]
pub(super) struct LostRelays {
    /// By relay index: the origin whose active session has ended without a drain, its relay id, and when.
    origins: BTreeMap<usize, (OriginId, String, Timestamp)>,
    /// Those that another process has replaced, until they are reported.
    crashes: Vec<(OriginId, Timestamp)>,
}

impl LostRelays {
    /// A relay that reaches no other origin names its own partition (L5).
    pub fn handle_closed(&mut self, now: Timestamp, session: &Session, is_draining: bool) {
        if let Some(peer) = &session.peer
            && let Some(origin) = peer.partition.filter(|origin| Some(*origin) == peer.origin)
            && !session.is_standby
            && !(is_draining && session.is_usable)
        {
            self.origins.insert(session.options.relay_index, (origin, peer.name.clone(), now));
        }
    }

    pub fn handle_established(&mut self, session: &Session) {
        let (entry, peer) = (self.origins.remove(&session.options.relay_index), session.get_peer());
        let entry = entry.filter(|(origin, name, _)| peer.name == *name && peer.origin != Some(*origin));
        self.crashes.extend(entry.map(|(origin, _, closed_at)| (origin, closed_at)));
    }

    /// Sends `RELAY_CRASH` on the session in `slot`. Its listing is complete, so its relay has heard from its neighbours.
    pub fn report_crashes(&mut self, context: &mut Context, slot: Slot) {
        for (origin, closed_at) in self.crashes.drain(..) {
            context.send_message(
                slot,
                SessionMessage::RelayCrash { origin, age: context.now.duration_since(closed_at) },
            );
        }
    }
}
