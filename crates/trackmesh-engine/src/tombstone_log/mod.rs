//! The tracks that an origin or a publisher no longer announces, for the subscribers that missed them (D12).

mod subtrees;

use self::subtrees::Subtrees;
use crate::Epoch;
use crate::Path;
use crate::Prefix;
use crate::Timestamp;
use crate::budget::Work;
use crate::context::Context;
use crate::limits::MAX_TOMBSTONES;
use crate::store::Track;
use crate::timer::Timer;
use crate::wire::QueryBody;
use crate::wire::Tombstone;
use std::collections::BTreeMap;
use std::time::Duration;

/// An answer is closed at this size. With the longest return path, it still fits in one message.
const PAGE_BYTES: usize = 16 * 1024;
/// Bounds the fields of an entry other than its path.
const ENTRY_BYTES: usize = 29;
/// This many eviction markers fit in a message, after a full page and the longest return path.
const MAX_EVICTED_PREFIXES: usize = 6;

#[derive(Debug, Default)]
pub struct TombstoneLog {
    /// By number, which increases with `created_at`.
    entries: BTreeMap<u64, Entry>,
    next_number: u64,
    subtrees: Subtrees,
    /// Prefixes that contain the tombstones evicted for [`MAX_TOMBSTONES`], each with the newest one's `created_at`.
    evictions: Vec<(Prefix, Timestamp)>,
}

#[derive(Debug)]
pub struct Entry {
    pub path: Path,
    pub epoch: Epoch,
    group_count: u64,
    is_ended: bool,
    /// As of `created_at`. The track may have ended before the zero of the local clock.
    end_age: Duration,
    created_at: Timestamp,
}

/// Returns the bytes that an entry for `path` counts toward [`PAGE_BYTES`].
fn count_entry_bytes(path: &Path) -> usize {
    ENTRY_BYTES + path.as_str().len()
}

/// Returns a lower bound of the tombstones that an origin has examined for a page with `entries`, unless it is the last.
pub fn count_examined_entries(entries: &[Tombstone]) -> usize {
    let byte_count = entries.iter().map(|entry| count_entry_bytes(&entry.path)).sum();
    entries.len().max(PAGE_BYTES.saturating_sub(byte_count))
}

/// Returns the tombstone of `track`, which is removed at `now`.
pub fn build_tombstone(now: Timestamp, track: &Track) -> Tombstone {
    let last_write = track.log.get_last_write().filter(|_| !track.is_ended);
    Tombstone {
        path: track.path.clone(),
        epoch: track.epoch,
        group_count: track.join.group + u64::from(!track.is_ended),
        end_age: now.duration_since(last_write.unwrap_or(track.get_join_time(now))),
        is_ended: track.is_ended,
    }
}

impl TombstoneLog {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    /// Returns when the newest epoch within `prefix` had its last record, and whether that ended it.
    pub fn find_last_record(&self, prefix: &Path) -> Option<(Timestamp, bool)> {
        self.entries
            .values()
            .rfind(|entry| prefix.contains(&entry.path))
            .map(|entry| (entry.created_at.saturating_sub(entry.end_age), entry.is_ended))
    }

    /// Returns the entry that has been evicted for [`MAX_TOMBSTONES`], if any.
    pub fn insert(&mut self, context: &mut Context, tombstone: Tombstone) -> Option<Entry> {
        let evicted = (self.entries.len() == MAX_TOMBSTONES).then(|| self.evict_entry(context));
        let Tombstone { path, epoch, group_count, end_age, is_ended } = tombstone;
        // A publisher's entry must not be taken for an eviction marker.
        let end_age = end_age.min(Tombstone::EVICTION_MARKER_AGE / 2);
        self.subtrees.insert_path(&path, self.next_number);
        self.entries.insert(
            self.next_number,
            Entry { path, epoch, group_count, is_ended, end_age, created_at: context.now },
        );
        self.next_number += 1;
        context
            .timer_table
            .set_if_earlier(Timer::Tombstones, context.now + context.timers.tombstone_duration);
        evicted
    }

    fn evict_entry(&mut self, context: &mut Context) -> Entry {
        let (prefix, number) = self.subtrees.select_eviction(&self.entries);
        let entry = self.remove_entry(context, number);
        self.record_eviction(context, if prefix.is_root() { &entry.path } else { &prefix }, entry.created_at);
        entry
    }

    /// Records the loss of a tombstone within `prefix`. With [`MAX_EVICTED_PREFIXES`] others, it widens the nearest.
    pub fn record_eviction(&mut self, context: &mut Context, prefix: &Prefix, created_at: Timestamp) {
        context.budget.spend(Work::Visit, 1);
        self.evictions.retain(|(_, time)| context.now < *time + context.timers.tombstone_duration);
        if self.evictions.len() < MAX_EVICTED_PREFIXES
            && !self.evictions.iter().any(|(other, _)| other.contains(prefix))
        {
            self.evictions.push((prefix.clone(), created_at));
        }
        let count_shared_segments = |other: &Prefix| {
            other.segments().zip(prefix.segments()).take_while(|(left, right)| left == right).count()
        };
        let nearest = self
            .evictions
            .iter_mut()
            .max_by_key(|(other, _)| (other.contains(prefix), count_shared_segments(other)));
        let (ancestor, time) = nearest.expect("`evictions` is not empty");
        (*ancestor, *time) = (ancestor.find_common_ancestor(prefix), created_at.max(*time));
    }

    fn remove_entry(&mut self, context: &mut Context, number: u64) -> Entry {
        let entry = self.entries.remove(&number).expect("the caller found an entry");
        self.subtrees.remove_path(&entry.path);
        context.budget.spend(Work::Visit, 1);
        entry
    }

    /// Handles [`Timer::Tombstones`].
    pub fn expire(&mut self, context: &mut Context, mut handle_removal: impl FnMut(Entry)) {
        while let Some((&number, entry)) = self.entries.first_key_value() {
            let deadline = entry.created_at + context.timers.tombstone_duration;
            if context.now < deadline || !context.budget.has_capacity() {
                return context.timer_table.set(Timer::Tombstones, deadline.max(context.now));
            }
            handle_removal(self.remove_entry(context, number));
        }
        (self.entries, self.subtrees) = Default::default();
    }

    /// Returns the lowest number from which no entry was created before `time`, by binary search.
    fn find_first_number(&self, time: Timestamp) -> u64 {
        let mut numbers = 0..self.next_number;
        while !numbers.is_empty() {
            let middle = numbers.start.midpoint(numbers.end);
            match self.entries.range(middle..).next() {
                Some((_, entry)) if entry.created_at < time => numbers.start = middle + 1,
                _ => numbers.end = middle,
            }
        }
        numbers.start
    }

    /// Answers [`QueryBody::Recall`] with one page.
    pub fn list_page(
        &self,
        context: &mut Context,
        prefix: &Prefix,
        max_age: Duration,
        cursor: u64,
    ) -> QueryBody {
        let (now, tombstone_duration) = (context.now, context.timers.tombstone_duration);
        let mut remaining =
            self.entries.range(cursor.max(self.find_first_number(now.saturating_sub(max_age)))..);
        let (mut entries, mut byte_count) = (Vec::new(), 0);
        while byte_count < PAGE_BYTES
            && let Some((_, Entry { path, epoch, group_count, is_ended, end_age, created_at })) =
                remaining.next()
        {
            // Counting a byte for every entry also bounds the work for one page.
            byte_count += 1;
            context.budget.spend(Work::Read, 1);
            if prefix.contains(path) {
                byte_count += count_entry_bytes(path);
                entries.push(Tombstone {
                    path: path.clone(),
                    epoch: *epoch,
                    group_count: *group_count,
                    end_age: *end_age + now.duration_since(*created_at),
                    is_ended: *is_ended,
                });
            }
        }
        let mut complete_age = tombstone_duration;
        for (evicted, time) in &self.evictions {
            if evicted.overlaps(prefix) && now < *time + tombstone_duration {
                complete_age = complete_age.min(now.duration_since(*time));
                entries.push(Tombstone::from_evicted_prefix(evicted.clone()));
            }
        }
        QueryBody::Tombstones {
            entries,
            next_cursor: remaining.next().map_or(0, |(number, _)| *number),
            complete_age,
        }
    }
}
