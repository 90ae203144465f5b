//! A gap for `/` after the loss of any relay, which may have taken a clip while it was cut off (D12).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::reports::flood_message;
use super::{Gap, send_prefix_gap};
use crate::node::Node;
use crate::relay::forwarder::Forwarder;
use crate::routing::FORGET_DELAY;
use crate::timer::Timer;
use crate::wire::SessionMessage;
use crate::{OriginId, Prefix, PrefixGapReason, Timestamp};

#[derive(Debug, Default)]
pub(in crate::relay) struct LostRelays {
    /// The relays whose links have closed without a drain, each with the time of its report.
    pub deadlines: BTreeMap<OriginId, Timestamp>,
    reported: BTreeSet<OriginId>,
}

impl LostRelays {
    pub fn insert_relay(&mut self, node: &mut Node, origin: OriginId, is_stopped: bool) {
        let deadline = node.now() + if is_stopped { Duration::ZERO } else { FORGET_DELAY };
        self.deadlines.insert(origin, deadline);
        node.context.timer_table.set_if_earlier(Timer::Recall, deadline);
    }

    pub fn send_gaps(&mut self, node: &mut Node, forwarder: &Forwarder) {
        let time = node.now();
        for (origin, _) in self.deadlines.extract_if(.., |_, deadline| *deadline <= time) {
            if self.reported.insert(origin) {
                flood_message(node, None, &SessionMessage::RelayLoss(origin));
                let (prefixes, reason) = (vec![Prefix::root()], PrefixGapReason::OriginLost);
                send_prefix_gap(node, forwarder, None, &Gap { prefixes, time, age: Duration::ZERO, reason });
            }
        }
        if let Some(deadline) = self.deadlines.values().min() {
            node.context.timer_table.set_if_earlier(Timer::Recall, *deadline);
        }
    }
}
