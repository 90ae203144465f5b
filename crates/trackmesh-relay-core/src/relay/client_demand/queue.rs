//! The net changes of one client's interest set that are not yet in the demand.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use crate::budget::SLICE_LENGTH;
use crate::relay::demand::Change;
use crate::relay::shared_count::SharedCount;
use crate::{Prefix, Timestamp};

/// A client that changes fewer than [`SLICE_LENGTH`] entries in this time never waits for an upstream.
const PACING_INTERVAL: Duration = Duration::from_millis(100);
/// Bounds the changes of the router's filter for one edit.
const MAX_LISTED_ADDITIONS: usize = 256;

#[derive(Debug, Default)]
pub(super) struct ChangeQueue {
    /// A count is 2 only within an edit that has the prefix in both of its lists.
    additions: BTreeMap<Prefix, u8>,
    removals: VecDeque<Prefix>,
    /// The client's prefixes after all these changes.
    prefix_count: SharedCount,
    interval_end: Timestamp,
    /// The demand entries that the client has changed in the current interval.
    entry_count: usize,
}

impl ChangeQueue {
    pub fn is_empty(&self) -> bool {
        self.additions.is_empty() && self.removals.is_empty()
    }

    pub fn count_prefixes(&self) -> usize {
        self.prefix_count.get()
    }

    /// Follows a change that has bypassed the queue.
    pub fn count_change(&self, change: Change) {
        self.prefix_count.apply_change(change);
    }

    /// Lists prefixes that contain the queued additions: those themselves, unless they are many.
    pub fn summarise_additions(&self) -> Vec<Prefix> {
        let mut additions = self.additions.keys();
        match additions.next().zip(additions.next_back()) {
            Some((first, last)) if self.additions.len() > MAX_LISTED_ADDITIONS => {
                vec![first.find_common_ancestor(last)]
            }
            _ => self.additions.keys().cloned().collect(),
        }
    }

    /// A removal cancels a queued addition. An addition cancels nothing, because it has a new listing.
    /// The removal of a prefix that `has_tracks` precedes the others, because it stops records (P3).
    pub fn push(&mut self, prefix: Prefix, change: Change, has_tracks: bool) {
        self.count_change(change);
        if change == Change::Add {
            *self.additions.entry(prefix).or_default() += 1;
        } else if !self.remove_addition(&prefix) {
            self.removals.insert(if has_tracks { 0 } else { self.removals.len() }, prefix);
        }
    }

    fn remove_addition(&mut self, prefix: &Prefix) -> bool {
        let Some(count) = self.additions.get_mut(prefix) else { return false };
        *count -= 1;
        if *count == 0 {
            self.additions.remove(prefix);
        }
        true
    }

    /// Returns the next change. A removal waits only for the additions that keep some of its coverage (P2).
    pub fn peek(&self) -> Option<(Prefix, Change)> {
        let Some(removal) = self.removals.front() else {
            return Some((self.additions.keys().next()?.clone(), Change::Add));
        };
        let ancestor = removal.ancestor_keys().find_map(|key| self.additions.get_key_value(key));
        let find_descendant =
            || self.additions.range::<Prefix, _>(removal..).next().filter(|entry| removal.contains(entry.0));
        Some(match ancestor.or_else(find_descendant) {
            Some((addition, _)) => (addition.clone(), Change::Add),
            None => (removal.clone(), Change::Remove),
        })
    }

    /// Removes the change that [`Self::peek`] has returned, which affects `entry_count` demand entries.
    pub fn remove(&mut self, now: Timestamp, prefix: &Prefix, change: Change, entry_count: usize) {
        match change {
            Change::Add => _ = self.remove_addition(prefix),
            Change::Remove if self.removals.len() == 1 => self.removals = VecDeque::new(),
            Change::Remove => _ = self.removals.pop_front(),
        }
        if now >= self.interval_end {
            (self.interval_end, self.entry_count) = (now + PACING_INTERVAL, 0);
        }
        self.entry_count += entry_count;
    }

    pub fn is_paced(&self, now: Timestamp) -> bool {
        now < self.interval_end && self.entry_count >= SLICE_LENGTH
    }
}
