//! When a relay and its publishers batch running records for longer than the flush budget would (`journal/batching.md`).
//!
//! A request travels from a loaded hub to its neighbours, and from each to its publishers. No relay passes a neighbour's
//! value to another relay, so none can sustain itself in a cycle.

use std::collections::BTreeMap;
use std::time::Duration;

use super::role::Relay;
use crate::context::Context;
use crate::flush::MAX_UNBATCHED_LINKS;
use crate::node::Node;
use crate::session::Session;
use crate::slot::Slot;
use crate::wire::{Batching, SessionMessage};
use crate::{SessionId, Timestamp};

/// In a mesh without such a link, the wait for a batch would set the time of the slowest joins.
const MIN_LONG_ROUND_TRIP: Duration = Duration::from_millis(80);
const MIN_LONG_LINK_COST: u32 = 40;
/// Batching starts at this load, and ends once the relay has had none for [`RELEASE_DELAY`], because it lowers the load.
const MIN_START_LOAD: f32 = 0.5;
const RELEASE_DELAY: Duration = Duration::from_secs(5);

#[derive(Debug, Default)]
pub(super) struct BatchingState {
    /// The last values received and sent, for the sessions that have had one.
    received: BTreeMap<SessionId, Batching>,
    sent: BTreeMap<SessionId, Batching>,
    loaded_until: Timestamp,
    /// That of this relay's own output, or zero.
    pub interval: Duration,
}

/// The shortest round trip is known once the link has answered an edit. Until then there is only that of the handshake,
/// when either end may have been busy, so the link must also have a raised cost.
fn is_long_link(context: &Context, session: &Session) -> bool {
    let handshake_round_trip =
        (session.get_link_cost() >= MIN_LONG_LINK_COST).then(|| session.send_window.get_round_trip());
    context.joins.get_round_trip(session.id.into()).or(handshake_round_trip) >= Some(MIN_LONG_ROUND_TRIP)
}

impl Relay {
    pub fn handle_batching(&mut self, node: &mut Node, session: SessionId, batching: Batching) {
        self.batching.received.insert(session, batching);
        // A start takes effect at once, because it follows a rise of the load.
        if self.batching.interval.is_zero() {
            self.update_batching(node);
        }
    }

    /// Follows each heartbeat period.
    pub fn update_batching(&mut self, node: &mut Node) {
        let (now, state) = (node.now(), &mut self.batching);
        state.received.retain(|id, _| node.find_slot(*id).is_some());
        state.sent.retain(|id, _| node.find_slot(*id).is_some());
        let (context, sessions) = (&mut node.context, &node.sessions);
        let load = context.deferred.get_mesh_load();
        if load >= MIN_START_LOAD || (load > 0.0 && now < state.loaded_until) {
            state.loaded_until = now + RELEASE_DELAY;
        }

        let links = self.neighbours.values().copied();
        let has_long_link = links.clone().any(|id| is_long_link(context, &sessions[Slot::from(id)]));
        let is_requesting = self.neighbours.len() > MAX_UNBATCHED_LINKS
            && (has_long_link || state.received.values().any(|received| received.has_long_link));
        let max_interval = if now < state.loaded_until {
            context.timers.batch_interval.min(context.timers.get_max_batch_interval())
        } else {
            Duration::ZERO
        };
        let request = if is_requesting { max_interval } else { Duration::ZERO };
        let requests = state.received.values().map(|received| received.interval);
        state.interval = requests.fold(request, Duration::max).min(max_interval);
        context.deferred.set_batch_interval(state.interval, false);

        let to_links = links.map(|id| {
            let is_edge = sessions[Slot::from(id)].get_peer().is_edge == Some(true);
            (id, Batching { interval: request, has_long_link: has_long_link && !is_edge })
        });
        let publishers = self.forwarder.get_inbound_state().fan_in.iter_publishers();
        let to_publishers = publishers
            .filter_map(|slot| sessions.get(slot))
            .map(|session| (session.id, Batching { interval: state.interval, has_long_link: false }));
        for (id, batching) in to_links.chain(to_publishers) {
            if state.sent.get(&id).copied().unwrap_or_default() != batching {
                state.sent.insert(id, batching);
                context.send_message(id.into(), SessionMessage::Batching(batching));
            }
        }
    }
}
