//! The one budget of a relay's optional reactions to lag: moves, searches for paths, probes and reports (R12,
//! `journal/reaction-budget.md`).
//!
//! A reaction costs CPU time here and at the peer. If either is behind for lack of it, the reaction adds to the lag that
//! has caused it. It then takes tokens from this budget. Otherwise it is free.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::Timestamp;
use crate::slot::Slot;

/// A relay gains one token for each of its inbound routes in this time. A token stands for one message or one moved
/// route, so reactions cost an upstream a few percent of what the records of those routes cost it.
const REFILL_PERIOD: Duration = Duration::from_secs(16);
/// A relay with fewer inbound routes has the budget of one with this many.
const MIN_ROUTE_COUNT: usize = 256;
/// A relay counts as behind for this long after the last evidence. A saturated thread has single samples below the limit.
pub const SHORTAGE_MEMORY: Duration = Duration::from_millis(2500);

/// A token bucket that holds two tokens for each inbound route. Only moves may take the second.
#[derive(Debug, Default)]
pub struct ReactionBudget {
    route_count: usize,
    spent_tokens: f64,
    refilled_at: Timestamp,
    /// [`Slot::LOCAL`] is this relay.
    shortages: BTreeMap<Slot, Shortage>,
}

/// Why a relay is behind.
#[derive(Clone, Copy, Debug)]
struct Shortage {
    /// The number of links from that relay to the one that is short of CPU.
    distance: u8,
    expires_at: Timestamp,
}

impl ReactionBudget {
    /// Must follow each heartbeat. `route_count` is the number of active inbound routes.
    pub fn refill(&mut self, now: Timestamp, route_count: usize) {
        let elapsed = now.duration_since(std::mem::replace(&mut self.refilled_at, now));
        self.route_count = route_count.max(MIN_ROUTE_COUNT);
        let token_count = self.route_count as f64 * elapsed.div_duration_f64(REFILL_PERIOD);
        self.spent_tokens = (self.spent_tokens - token_count).clamp(0.0, 2.0 * self.route_count as f64);
        self.shortages.retain(|_, shortage| now < shortage.expires_at);
    }

    /// A greater `distance` replaces the recorded one only once that has expired.
    pub fn record_shortage(&mut self, now: Timestamp, slot: Slot, distance: Option<u8>) {
        if let Some(distance) = distance
            && self
                .shortages
                .get(&slot)
                .is_none_or(|shortage| distance <= shortage.distance || now >= shortage.expires_at)
        {
            self.shortages.insert(slot, Shortage { distance, expires_at: now + SHORTAGE_MEMORY });
        }
    }

    /// Replaces the shortage of the relay in `slot` by the one in `other`.
    pub fn copy_shortage(&mut self, other: &Self, slot: Slot) {
        match other.shortages.get(&slot) {
            Some(shortage) => _ = self.shortages.insert(slot, *shortage),
            None => self.remove_session(slot),
        }
    }

    pub fn remove_session(&mut self, slot: Slot) {
        self.shortages.remove(&slot);
    }

    /// Returns the number of links from the relay in `slot` to a recent shortage of CPU.
    pub fn find_shortage(&self, slot: Slot) -> Option<u8> {
        self.shortages.get(&slot).map(|shortage| shortage.distance)
    }

    pub fn is_short_of_cpu(&self, slot: Slot) -> bool {
        self.find_shortage(slot) == Some(0)
    }

    pub fn is_behind(&self, slot: Slot) -> bool {
        self.shortages.contains_key(&slot)
    }

    /// Returns whether `message_count` optional messages that concern the session in `slot` may be sent.
    pub fn try_spend(&mut self, slot: Slot, message_count: usize) -> bool {
        if !self.is_behind(slot) && !self.is_short_of_cpu(Slot::LOCAL) {
            return true;
        }
        let has_tokens = self.spent_tokens < self.route_count as f64;
        self.spent_tokens += if has_tokens { message_count as f64 } else { 0.0 };
        has_tokens
    }

    /// Returns the greatest part, up to `ratio`, of `route_count` routes that may move.
    pub fn limit_move(&self, ratio: f64, route_count: usize) -> f64 {
        ratio.min((2.0 * self.route_count as f64 - self.spent_tokens) / route_count.max(1) as f64)
    }

    pub fn record_move(&mut self, ratio: f64, route_count: usize) {
        self.spent_tokens += ratio * route_count as f64;
    }
}
