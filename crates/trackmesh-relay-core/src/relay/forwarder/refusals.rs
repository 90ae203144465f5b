//! Refusing the interest for which a link has no capacity (E10).

use crate::Path;
use crate::Scope;
use crate::context::Context;
use crate::relay::forwarder::Forwarder;
use crate::relay::forwarder::ForwarderEvent;
use crate::slot::Slot;
use crate::statistics::Counter;
use crate::wire::SessionMessage;

impl Forwarder {
    /// Handles [`Timer::Refusal`].
    pub fn refuse_blocked_prefixes(&mut self, context: &mut Context, slot: Slot) {
        for (scope, prefix) in
            self.inbound_state.upstreams.retry_blocked_prefixes(context, &self.inbound_state.demand, slot)
        {
            self.handle_refusal(context, slot, scope, &prefix);
        }
    }

    /// Refuses every peer whose interest covers `path`, if the session in `slot` is the upstream of `scope`.
    pub fn handle_refusal(&mut self, context: &mut Context, slot: Slot, scope: Scope, path: &Path) {
        for scope in
            scope.iter_enclosing().filter(|_| self.inbound_state.upstreams.get_slot(scope) == Some(slot))
        {
            for neighbour in self.fan_out.iter_covering_slots(scope, path) {
                send_refusal(context, neighbour, scope, path.clone());
            }
            let clients = self.fan_out.iter_covering_slots(Scope::ANY.with_class(scope.get_class()), path);
            self.events.extend(clients.map(ForwarderEvent::ClientRefused));
        }
    }
}

pub(in crate::relay) fn send_refusal(context: &mut Context, slot: Slot, scope: Scope, path: Path) {
    context.statistics.increment(Counter::RefusalsSent);
    context.try_send_message(slot, SessionMessage::Refuse { scope, path });
}
