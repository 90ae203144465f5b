//! What every component of one endpoint shares: the clock, the settings, and its schedules.

use crate::budget::WorkBudget;
use crate::slot::{Slot, SlotQueue};
use crate::statistics::Statistics;
use crate::wire::PlaneKind;
use crate::{Limits, Timers, Timestamp};

/// It holds no track and no session, so a component that has it cannot reach another's state.
pub(crate) struct Context {
    pub now: Timestamp,
    pub timers: Timers,
    pub limits: Limits,
    pub statistics: Statistics,
    pub budget: WorkBudget,
    /// For each plane, then for the sessions themselves: those with output that is due now.
    pub urgent: [SlotQueue; 3],
    /// For each plane: the sessions with output that waits for the flush timer.
    pub deferred: [SlotQueue; 2],
}

/// One plane of one session.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Channel {
    pub slot: Slot,
    pub plane: PlaneKind,
}

impl Context {
    pub fn new(now: Timestamp, timers: Timers, limits: Limits) -> Self {
        let (statistics, budget, urgent, deferred) = Default::default();
        Self { now, timers, limits, statistics, budget, urgent, deferred }
    }

    /// Records that the session in `slot` has output that is due now.
    pub fn wake_session(&mut self, slot: Slot) {
        self.urgent[2].push(slot);
    }

    #[inline]
    pub fn wake_channel(&mut self, channel: Channel) {
        self.urgent[channel.plane as usize].push(channel.slot);
    }

    #[inline]
    pub fn defer_channel(&mut self, channel: Channel) {
        self.deferred[channel.plane as usize].push(channel.slot);
    }
}
