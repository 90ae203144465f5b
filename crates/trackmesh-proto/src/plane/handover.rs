//! Leaving an upstream that still works without receiving any record twice (P6).

use std::time::Duration;

use super::Plane;
use crate::routing::Upstream;
use crate::slot::Slot;
use crate::{OriginId, Timestamp};

/// Exceeds the longest expected round trip. An upstream that is slower may be failing silently.
const HANDOVER_TIMEOUT: Duration = Duration::from_millis(300);

/// Interest in one origin that has left `old_slot`, and goes to `target` after the marker. No
/// record is then in flight, so the resume cursors are exact.
#[derive(Debug)]
pub(super) struct Handover {
    old_slot: Slot,
    pub target: Upstream,
    deadline: Timestamp,
}

impl Plane {
    /// Moves the demand for `origin` to `target` once the current upstream has stopped sending.
    pub fn start_handover(&mut self, origin: OriginId, old_slot: Slot, target: Upstream) {
        self.set_upstream(origin, Upstream::Pending);
        let deadline = self.now + HANDOVER_TIMEOUT;
        self.handovers.insert(origin, Handover { old_slot, target, deadline });
        self.handover_deadline = self.handover_deadline.min(deadline);
        self.advance_handover(origin);
    }

    pub(super) fn advance_handover(&mut self, origin: OriginId) {
        let Some(handover) = self.handovers.get(&origin) else { return };
        if self.now >= handover.deadline || !self.get_channel(handover.old_slot).inbound.awaits_marker(origin)
        {
            let target = handover.target;
            self.handovers.remove(&origin);
            self.set_upstream(origin, target);
        }
    }

    pub(super) fn expire_handovers(&mut self) {
        if self.now >= self.handover_deadline {
            for origin in self.handovers.keys().copied().collect::<Vec<_>>() {
                self.advance_handover(origin);
            }
            self.handover_deadline =
                self.handovers.values().map(|handover| handover.deadline).fold(Timestamp::MAX, Ord::min);
        }
    }
}
