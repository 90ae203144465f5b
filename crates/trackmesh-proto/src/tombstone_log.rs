//! The tracks that an origin or a publisher no longer announces, for the subscribers that missed them (D12).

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
use std::collections::VecDeque;
use std::time::Duration;

/// An answer is closed at this size. With the longest return path, it still fits in one message.
const PAGE_BYTES: usize = 16 * 1024;
/// Bounds the fields of an entry other than its path.
const ENTRY_BYTES: usize = 29;

#[derive(Debug, Default)]
pub(crate) struct TombstoneLog {
    entries: VecDeque<Entry>,
    /// The number of the first entry.
    first_number: u64,
    /// When the newest tombstone that was dropped for [`MAX_TOMBSTONES`] was created, and a prefix that
    /// contains all those dropped within `tombstone_duration` before it.
    last_drop: Option<(Timestamp, Prefix)>,
}

#[derive(Debug)]
pub(crate) struct Entry {
    pub path: Path,
    pub epoch: Epoch,
    group_count: u64,
    is_ended: bool,
    /// As of `created_at`. The track may have ended before the zero of the local clock.
    end_age: Duration,
    created_at: Timestamp,
}

impl Tombstone {
    pub(crate) fn from_track(now: Timestamp, track: &Track) -> Self {
        let last_write = track.log.get_last_write().filter(|_| !track.is_ended);
        Self {
            path: track.path.clone(),
            epoch: track.epoch,
            group_count: track.join.group + u64::from(!track.is_ended),
            end_age: now.duration_since(last_write.unwrap_or(track.get_join_time(now))),
            is_ended: track.is_ended,
        }
    }
}

impl TombstoneLog {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    /// Returns when the newest epoch of `path` had its last record.
    pub fn find_end_time(&self, path: &Path) -> Option<Timestamp> {
        self.entries
            .iter()
            .rfind(|entry| entry.path == *path)
            .map(|entry| entry.created_at.saturating_sub(entry.end_age))
    }

    /// Returns the entry that has been dropped for [`MAX_TOMBSTONES`], if any.
    pub fn insert(&mut self, context: &mut Context, tombstone: Tombstone) -> Option<Entry> {
        let dropped = (self.entries.len() == MAX_TOMBSTONES).then(|| self.remove_oldest(context));
        if let Some(Entry { path, created_at, .. }) = &dropped {
            let last_drop = self
                .last_drop
                .take()
                .filter(|(time, _)| *created_at < *time + context.timers.tombstone_duration);
            let prefix = last_drop.map_or(path.clone(), |(_, prefix)| prefix.find_common_ancestor(path));
            self.last_drop = Some((*created_at, prefix));
        }
        let Tombstone { path, epoch, group_count, end_age, is_ended } = tombstone;
        self.entries.push_back(Entry {
            path,
            epoch,
            group_count,
            is_ended,
            end_age,
            created_at: context.now,
        });
        context
            .timer_table
            .set_if_earlier(Timer::Tombstones, context.now + context.timers.tombstone_duration);
        dropped
    }

    fn remove_oldest(&mut self, context: &mut Context) -> Entry {
        let entry = self.entries.pop_front().expect("the caller found an entry");
        self.first_number += 1;
        context.budget.spend(Work::Visit, 1);
        entry
    }

    /// Handles [`Timer::Tombstones`].
    pub fn expire(&mut self, context: &mut Context, mut handle_removal: impl FnMut(Entry)) {
        while let Some(entry) = self.entries.front() {
            let deadline = entry.created_at + context.timers.tombstone_duration;
            if context.now < deadline || !context.budget.has_capacity() {
                return context.timer_table.set(Timer::Tombstones, deadline.max(context.now));
            }
            handle_removal(self.remove_oldest(context));
        }
        self.entries.shrink_to_fit();
    }

    /// Answers [`QueryBody::Recall`] with one page.
    pub fn list_page(
        &self,
        context: &mut Context,
        prefix: &Prefix,
        max_age: Duration,
        cursor: u64,
    ) -> QueryBody {
        let now = context.now;
        let first_index = self.entries.partition_point(|entry| entry.created_at + max_age < now);
        let mut index = first_index.max(cursor.saturating_sub(self.first_number) as usize);
        let (mut entries, mut byte_count) = (Vec::new(), 0);
        while byte_count < PAGE_BYTES
            && let Some(Entry { path, epoch, group_count, is_ended, end_age, created_at }) =
                self.entries.get(index)
        {
            // Counting a byte for every entry also bounds the work for one page.
            (index, byte_count) = (index + 1, byte_count + 1);
            context.budget.spend(Work::Read, 1);
            if prefix.contains(path) {
                byte_count += ENTRY_BYTES + path.as_str().len();
                entries.push(Tombstone {
                    path: path.clone(),
                    epoch: *epoch,
                    group_count: *group_count,
                    end_age: *end_age + now.duration_since(*created_at),
                    is_ended: *is_ended,
                });
            }
        }
        let next_cursor = if index < self.entries.len() { self.first_number + index as u64 } else { 0 };
        let last_drop = self.last_drop.as_ref().filter(|(_, dropped)| dropped.overlaps(prefix));
        let dropped_age = last_drop.map_or(Duration::MAX, |(time, _)| now.duration_since(*time));
        QueryBody::Tombstones {
            entries,
            next_cursor,
            complete_age: dropped_age.min(context.timers.tombstone_duration),
        }
    }
}
