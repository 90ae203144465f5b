//! What every component of one endpoint shares: the clock, the settings, and its schedules.

use crate::wire::SessionMessage;
use std::collections::BTreeMap;
use std::collections::VecDeque;
use std::time::Duration;

use crate::budget::{SLICE_LENGTH, Work, WorkBudget};
use crate::slot::{Slot, SlotQueue};
use crate::statistics::Statistics;
use crate::timer::{Timer, TimerTable};
use crate::{Limits, Timers, Timestamp};

/// Bounds the memory that a peer can make a relay queue for another.
const MAX_OUTBOX_LENGTH: usize = 4096;

/// It holds no track and no session, so a component that has it cannot reach another's state.
pub(crate) struct Context {
    pub now: Timestamp,
    pub timers: Timers,
    pub limits: Limits,
    pub statistics: Statistics,
    pub timer_table: TimerTable,
    pub budget: WorkBudget,
    /// Large collections that are being dropped.
    garbage: Vec<Box<dyn Iterator<Item = ()> + Send + Sync>>,
    /// The sessions with output that is due now.
    pub urgent: SlotQueue,
    /// The sessions with output that waits for the flush timer.
    pub deferred: SlotQueue,
    /// The session messages that are not built from state. No queue is empty.
    outboxes: BTreeMap<Slot, VecDeque<SessionMessage<'static>>>,
}

impl Context {
    pub fn new(now: Timestamp, timers: Timers, limits: Limits) -> Self {
        let (statistics, timer_table, budget, garbage, urgent, deferred, outboxes) = Default::default();
        Self { now, timers, limits, statistics, timer_table, budget, garbage, urgent, deferred, outboxes }
    }

    /// Queues `message`, which the session in `slot` sends after its markers.
    pub fn send_message(&mut self, slot: Slot, message: SessionMessage<'static>) {
        self.outboxes.entry(slot).or_default().push_back(message);
        self.urgent.push(slot);
    }

    /// Queues a message that is repeated if it is lost, unless the session has too many.
    pub fn try_send_message(&mut self, slot: Slot, message: SessionMessage<'static>) {
        if self.has_outbox_capacity(slot) {
            self.send_message(slot, message);
        }
    }

    pub fn has_outbox_capacity(&self, slot: Slot) -> bool {
        self.outboxes.get(&slot).is_none_or(|outbox| outbox.len() < MAX_OUTBOX_LENGTH)
    }

    #[inline]
    pub fn pop_message(&mut self, slot: Slot) -> Option<SessionMessage<'static>> {
        let outbox = self.outboxes.get_mut(&slot)?;
        let message = outbox.pop_front();
        if outbox.is_empty() {
            self.discard_messages(slot);
        }
        message
    }

    pub fn discard_messages(&mut self, slot: Slot) {
        self.outboxes.remove(&slot);
    }

    /// Sets `timer` to expire after `timeout`.
    pub fn start_timer(&mut self, timer: Timer, timeout: Duration) {
        self.timer_table.set(timer, self.now + timeout);
    }

    /// Drops `items`. Beyond the first slice, that continues within later work budgets.
    pub fn free_in_slices(&mut self, mut items: impl Iterator + Send + Sync + 'static) {
        if items.nth(SLICE_LENGTH).is_some() {
            self.garbage.push(Box::new(items.map(drop)));
            self.schedule_work(Timer::Free);
        }
    }

    /// Handles [`Timer::Free`].
    pub fn free_garbage(&mut self) {
        while let Some(items) = self.garbage.last_mut() {
            if !self.budget.has_capacity() {
                return self.schedule_work(Timer::Free);
            }
            self.budget.spend(Work::Visit, SLICE_LENGTH);
            if items.nth(SLICE_LENGTH).is_none() {
                self.garbage.pop();
            }
        }
    }

    /// Makes `timer` due, so that its work continues with the next budget.
    pub fn schedule_work(&mut self, timer: Timer) {
        self.timer_table.set_if_earlier(timer, self.now);
    }
}
