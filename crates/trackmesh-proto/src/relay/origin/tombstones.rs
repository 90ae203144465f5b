//! The tracks that an origin no longer announces, for the subscribers that missed them (D12).

use crate::Epoch;
use crate::Path;
use crate::Prefix;
use crate::Timestamp;
use crate::budget::Work;
use crate::context::Context;
use crate::limits::MAX_TOMBSTONES;
use crate::routing::Router;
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

/// Each keeps the claim of its track.
#[derive(Debug, Default)]
pub(in crate::relay) struct Tombstones {
    entries: VecDeque<Entry>,
    /// The number of the first entry.
    first_number: u64,
    /// When the newest tombstone that was dropped for [`MAX_TOMBSTONES`] was created, and a prefix that
    /// contains all those dropped within `tombstone_duration` before it.
    last_drop: Option<(Timestamp, Prefix)>,
}

#[derive(Debug)]
struct Entry {
    path: Path,
    epoch: Epoch,
    group_count: u64,
    is_ended: bool,
    ended_at: Timestamp,
    created_at: Timestamp,
}

impl Tombstones {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    /// Returns when the newest epoch of `path` had its last record.
    pub fn find_end_time(&self, path: &Path) -> Option<Timestamp> {
        self.entries.iter().rfind(|entry| entry.path == *path).map(|entry| entry.ended_at)
    }

    pub(super) fn insert(&mut self, context: &mut Context, router: &mut Router, track: &Track) {
        if self.entries.len() == MAX_TOMBSTONES {
            let Entry { path, created_at, .. } = self.remove_oldest(context, router);
            let last_drop = self
                .last_drop
                .take()
                .filter(|(time, _)| created_at < *time + context.timers.tombstone_duration);
            let prefix = last_drop.map(|(_, prefix)| prefix.find_common_ancestor(&path)).unwrap_or(path);
            self.last_drop = Some((created_at, prefix));
        }
        let group_count = track.join.group + u64::from(!track.is_ended);
        let ended_at = track
            .log
            .get_last_write()
            .filter(|_| !track.is_ended)
            .unwrap_or(track.get_join_time(context.now));
        self.entries.push_back(Entry {
            path: track.path.clone(),
            epoch: track.epoch,
            group_count,
            is_ended: track.is_ended,
            ended_at,
            created_at: context.now,
        });
        context
            .timer_table
            .set_if_earlier(Timer::Tombstones, context.now + context.timers.tombstone_duration);
    }

    fn remove_oldest(&mut self, context: &mut Context, router: &mut Router) -> Entry {
        let entry = self.entries.pop_front().expect("the caller found an entry");
        self.first_number += 1;
        router.remove_local_track(context.now, &entry.path);
        context.budget.spend(Work::Visit, 1);
        entry
    }

    /// Handles [`Timer::Tombstones`].
    pub fn expire(&mut self, context: &mut Context, router: &mut Router) {
        while let Some(entry) = self.entries.front() {
            let deadline = entry.created_at + context.timers.tombstone_duration;
            if context.now < deadline || !context.budget.has_capacity() {
                return context.timer_table.set(Timer::Tombstones, deadline.max(context.now));
            }
            self.remove_oldest(context, router);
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
            && let Some(Entry { path, epoch, group_count, is_ended, ended_at, .. }) = self.entries.get(index)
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
                    end_age: now.duration_since(*ended_at),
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
