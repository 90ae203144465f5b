//! What every component of one endpoint shares: the clock, the settings, and its schedules.

use crate::wire::{Query, SessionMessage};
use std::collections::BTreeMap;
use std::time::Duration;

use crate::batch::Batch;
use crate::budget::{SLICE_LENGTH, Work, WorkBudget};
use crate::flush::FlushQueue;
use crate::join_timing::JoinLog;
use crate::local_health::LocalHealth;
use crate::outbox::Outbox;
use crate::reaction_budget::ReactionBudget;
use crate::session::LinkShares;
use crate::slot::{Slot, SlotQueue};
use crate::statistics::Statistics;
use crate::timer::{Timer, TimerTable};
use crate::{Limits, Timers, Timestamp};

/// It holds no track and no session, so a component that has it cannot reach another's state.
pub struct Context {
    pub now: Timestamp,
    pub timers: Timers,
    pub limits: Limits,
    pub statistics: Statistics,
    pub timer_table: TimerTable,
    pub budget: WorkBudget,
    pub local_health: LocalHealth,
    pub reactions: ReactionBudget,
    pub joins: JoinLog,
    /// When the driver last ended a pause of its input, or [`Timestamp::MAX`] during one.
    pub input_resumed_at: Timestamp,
    /// Large collections that are being dropped.
    garbage: Vec<Box<dyn Iterator<Item = ()> + Send + Sync>>,
    /// The sessions with output that is due now.
    pub urgent: SlotQueue,
    /// The sessions with output that may wait, so that it shares a write.
    pub deferred: FlushQueue,
    /// None is empty.
    outboxes: BTreeMap<Slot, Outbox>,
}

impl Context {
    pub fn new(now: Timestamp, timers: Timers, limits: Limits) -> Self {
        let (statistics, timer_table, budget, local_health, garbage, urgent, outboxes) = Default::default();
        Self {
            now,
            timers,
            limits,
            statistics,
            timer_table,
            budget,
            local_health,
            reactions: ReactionBudget::default(),
            joins: JoinLog::default(),
            input_resumed_at: Timestamp::ZERO,
            garbage,
            urgent,
            deferred: FlushQueue::new(now),
            outboxes,
        }
    }

    /// Queues `message`, which the session in `slot` sends after its markers. It is never dropped: a session
    /// whose outbox overflows is closed.
    pub fn send_message(&mut self, slot: Slot, message: SessionMessage<'static>) {
        self.outboxes.entry(slot).or_default().push_message(message);
        self.urgent.push(slot);
    }

    /// Like [`Self::send_message`], but the message may wait for a shared write.
    pub fn defer_message(&mut self, slot: Slot, message: SessionMessage<'static>) {
        self.outboxes.entry(slot).or_default().push_message(message);
        self.deferred.push(slot);
    }

    /// Queues a message that is repeated if it is lost, unless the session has too many.
    pub fn try_send_message(&mut self, slot: Slot, message: SessionMessage<'static>) {
        if self.has_outbox_capacity(slot) {
            self.send_message(slot, message);
        }
    }

    /// Queues a query that is repeated if it is lost, unless its sender has too many. It may wait behind records.
    pub fn try_send_query(&mut self, slot: Slot, query: Box<Query>) {
        self.outboxes.entry(slot).or_default().try_push_query(query);
        self.urgent.push(slot);
    }

    pub fn has_outbox_capacity(&self, slot: Slot) -> bool {
        self.outboxes.get(&slot).is_none_or(Outbox::has_message_capacity)
    }

    pub fn has_query_capacity(&self, slot: Slot, query: &Query) -> bool {
        self.outboxes.get(&slot).is_none_or(|outbox| outbox.has_query_capacity(query))
    }

    #[inline]
    pub fn get_outbox(&self, slot: Slot) -> Option<&Outbox> {
        self.outboxes.get(&slot)
    }

    /// See [`Outbox::write_output`].
    pub fn write_messages(
        &mut self,
        slot: Slot,
        batch: &mut Batch<'_>,
        shares: &mut LinkShares,
        has_records: bool,
    ) {
        let Some(outbox) = self.outboxes.get_mut(&slot) else { return };
        outbox.write_output(batch, shares, has_records);
        if outbox.is_empty() {
            self.discard_messages(slot);
        }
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
