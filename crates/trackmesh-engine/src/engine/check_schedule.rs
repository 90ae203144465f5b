//! When each session is next examined for a heartbeat or a timeout.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Role;
use crate::Timestamp;
use crate::node::Node;
use crate::slot::Slot;
use crate::time::to_micros;

/// The margin of a heartbeat, in 125ths of `heartbeat_interval`: for a client, a relay, and a relay with many sessions to write.
const MARGINS: [u32; 3] = [1, 2, 8];
const MAX_SESSIONS_FOR_SHORT_MARGIN: usize = 16;

/// A timing wheel. It cannot cancel an entry, so the session itself has the time of its valid one.
#[derive(Debug, Default)]
pub(super) struct CheckSchedule {
    slots: BTreeMap<Timestamp, Vec<Slot>>,
    /// The first tick, so that the endpoints of one process have different phases.
    start: Timestamp,
}

/// Returns the time between two heartbeats. It leaves a margin for a late write, and is no multiple of a usual frame
/// interval, so that `CLOCK`s sample every phase of a group.
#[inline]
pub(super) fn get_heartbeat_period<R: Role>(node: &Node) -> Duration {
    let index =
        if R::IS_CLIENT { 0 } else { 1 + usize::from(node.sessions.len() > MAX_SESSIONS_FOR_SHORT_MARGIN) };
    node.timers().heartbeat_interval / 125 * (125 - MARGINS[index])
}

impl CheckSchedule {
    /// Sets the first tick.
    pub fn set_start(&mut self, start: Timestamp) {
        self.start = start;
    }

    /// Returns the last tick up to `time`, or `time` if that precedes the first.
    pub fn round_down(&self, time: Timestamp, tick_duration: Duration) -> Timestamp {
        let excess_micros = to_micros(time.duration_since(self.start)) % to_micros(tick_duration).max(1);
        time.saturating_sub(Duration::from_micros(excess_micros))
    }

    /// Returns the first tick after `now` that starts a heartbeat period.
    pub fn get_next_heartbeat(&self, now: Timestamp, period: Duration) -> Timestamp {
        self.round_down(now + period, period).max(self.start)
    }

    pub fn insert(&mut self, time: Timestamp, slot: Slot) {
        self.slots.entry(time).or_default().push(slot);
    }

    /// Lists the first entry. A viewer has only one more.
    #[inline]
    pub fn list_hot_memory(&self, list: &mut crate::cache::PrefetchList) {
        if let Some((time, slots)) = self.slots.first_key_value() {
            list.add_range(std::ptr::from_ref(time).addr(), 6 * 64);
            list.add_value(&**slots);
        }
    }

    pub fn get_next_time(&self) -> Option<Timestamp> {
        self.slots.first_key_value().map(|(time, _)| *time)
    }

    /// Removes an entry with the earliest time, if that has been reached.
    pub fn pop_expired(&mut self, now: Timestamp) -> Option<(Timestamp, Slot)> {
        let mut entry = self.slots.first_entry().filter(|entry| *entry.key() <= now)?;
        let (time, slot) = (*entry.key(), entry.get_mut().pop()?);
        if entry.get().is_empty() {
            entry.remove();
        }
        Some((time, slot))
    }
}
