//! Orders the groups of a MoQ track, which may overlap and arrive in any order, for a sequential track.

use std::collections::BTreeMap;
use std::time::Duration;

use moq_net::{Timestamp, group};
use tokio::time::Instant;

use super::durations::MAX_AGE;
use super::track_start::TrackStart;

/// How long an open group may delay a newer one before it is aborted. A client sends its newest group first, so a short
/// congestion delays the end of the older one.
const OVERLAP_TIMEOUT: Duration = MAX_AGE;
/// How long a group waits for a missing predecessor. A client sends the newest group of a burst first. A viewer that
/// changes sessions resumes after its highest group, so it would lose one that is still missing then.
const REORDER_TIMEOUT: Duration = Duration::from_millis(100);
/// Holds 20 s of audio in groups of 2.5 ms. Further groups wait in the cache of the MoQ library.
const MAX_QUEUED_GROUPS: usize = 8000;
/// A group that is later than this many holes is dropped. An encoder that skips numbers leaves one after each group.
const MAX_RECEIVED_RANGES: usize = 8000;

#[derive(Default)]
pub(super) struct GroupQueue {
    groups: BTreeMap<u64, (Instant, group::Consumer)>,
    /// One more than the highest sequence that `pop_group` has returned.
    next_sequence: u64,
    /// Whether `next_sequence` last advanced past a missing group. An encoder that skips numbers is not delayed again.
    is_skipping: bool,
    /// Lower sequences are dropped.
    start_sequence: u64,
    /// The first and the last of each run of sequences that have been queued, from `start_sequence` on. A fetch and each
    /// subscription may deliver the same group.
    received_ranges: BTreeMap<u64, u64>,
    timestamp_limit: Option<(u64, Timestamp)>,
}

impl GroupQueue {
    pub(super) fn set_start(&mut self, start: TrackStart) {
        (self.start_sequence, self.next_sequence) = (start.sequence, start.sequence);
        self.timestamp_limit = start.timestamp_limit;
        start.fetched_groups.into_iter().for_each(|group| self.push_group(group));
    }

    /// Applies [`TrackStart::timestamp_limit`] to a frame of group `sequence`.
    pub(super) fn limit_timestamp(&self, sequence: u64, timestamp: Timestamp) -> Timestamp {
        match self.timestamp_limit {
            Some((end_sequence, limit))
                if sequence < end_sequence && Duration::from(timestamp) > Duration::from(limit) =>
            {
                limit
            }
            _ => timestamp,
        }
    }

    pub(super) fn push_group(&mut self, group: group::Consumer) {
        if group.sequence >= self.start_sequence && self.record_sequence(group.sequence) {
            self.groups.insert(group.sequence, (Instant::now(), group));
        }
    }

    /// Returns false if `sequence` has been received before.
    fn record_sequence(&mut self, sequence: u64) -> bool {
        let first = match self.received_ranges.range(..=sequence).next_back() {
            Some((_, last)) if *last >= sequence => return false,
            Some((first, last)) if last + 1 == sequence => *first,
            _ => sequence,
        };
        let last = self.received_ranges.remove(&sequence.saturating_add(1)).unwrap_or(sequence);
        self.received_ranges.insert(first, last);
        if self.received_ranges.len() > MAX_RECEIVED_RANGES {
            self.start_sequence = self.received_ranges.pop_first().map_or(0, |(_, last)| last + 1);
        }
        true
    }

    pub(super) fn is_full(&self) -> bool {
        self.groups.len() >= MAX_QUEUED_GROUPS
    }

    pub(super) fn is_empty(&self) -> bool {
        self.groups.is_empty()
    }

    /// Returns whether a group below the highest has not arrived.
    pub(super) fn has_missing_groups(&self) -> bool {
        self.received_ranges.keys().next_back().is_some_and(|first| *first > self.start_sequence)
    }

    /// Returns the queued group with the lowest sequence, unless it waits for a missing predecessor.
    pub(super) fn pop_group(&mut self, has_track_ended: bool) -> Option<group::Consumer> {
        let is_late = *self.groups.first_key_value()?.0 < self.next_sequence;
        let is_early = self.get_reorder_deadline().is_some_and(|deadline| Instant::now() < deadline);
        if is_early && !is_late && !has_track_ended {
            return None;
        }
        let (sequence, (_, group)) = self.groups.pop_first()?;
        if sequence >= self.next_sequence {
            (self.is_skipping, self.next_sequence) =
                (sequence > self.next_sequence, sequence.saturating_add(1));
        }
        Some(group)
    }

    /// Returns until when the next new group waits, if its predecessor is missing.
    pub(super) fn get_reorder_deadline(&self) -> Option<Instant> {
        let (sequence, (arrival_time, _)) = self.groups.range(self.next_sequence..).next()?;
        (*sequence > self.next_sequence && !self.is_skipping).then(|| *arrival_time + REORDER_TIMEOUT)
    }

    /// Returns when the group `open_sequence` is to be aborted, if a newer group is waiting for it.
    pub(super) fn get_deadline(&self, open_sequence: u64) -> Option<Instant> {
        let (_, (arrival_time, _)) = self.groups.range(open_sequence..).next()?;
        Some(*arrival_time + OVERLAP_TIMEOUT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn returns_each_group_of_a_backlog_once_although_the_newest_arrives_first() {
        let track = moq_net::broadcast::Info::new().produce().create_track("hd", None).unwrap();
        let groups = Vec::from_iter((0..10_000).map(|_| track.append_group().unwrap().consume()));
        let mut queue = GroupQueue::default();

        for group in groups.iter().rev() {
            queue.push_group(group.clone());
            assert_eq!(queue.has_missing_groups(), group.sequence > 0);
        }
        groups.into_iter().for_each(|group| queue.push_group(group));

        assert!(std::iter::from_fn(|| Some(queue.pop_group(false)?.sequence)).eq(0..10_000));
    }

    #[tokio::test(start_paused = true)]
    async fn waits_for_a_missing_group_unless_the_encoder_skips_numbers() {
        let track = moq_net::broadcast::Info::new().produce().create_track("hd", None).unwrap();
        let mut queue = GroupQueue::default();
        let mut exchange_groups = |sequences: &[u64]| {
            for &sequence in sequences {
                queue.push_group(track.create_group(group::Info { sequence }).unwrap().consume());
            }
            Vec::from_iter(std::iter::from_fn(|| Some(queue.pop_group(false)?.sequence)))
        };

        assert_eq!(exchange_groups(&[0, 2]), [0]);
        assert_eq!(exchange_groups(&[1, 10]), [1, 2]);
        tokio::time::sleep(REORDER_TIMEOUT).await;
        assert_eq!(exchange_groups(&[20]), [10, 20]);
    }
}
