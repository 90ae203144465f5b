//! The MoQ groups of one track that viewers have recently had. Another session of the encoder may send them again.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::time::Duration;

use tokio::time::Instant;

/// Twice the backlog that a session can send at its start.
const MAX_ENTRY_AGE: Duration = Duration::from_secs(10);
/// Holds [`MAX_ENTRY_AGE`] of audio in groups of 2.5 ms.
const MAX_ENTRIES: usize = 4000;
/// The part of a payload that is hashed, from its end. The start of a keyframe has the same headers in every group.
const HASHED_BYTES: usize = 1024;

#[derive(Clone, Default)]
pub(super) struct GroupLog(BTreeMap<u64, Entry>);

#[derive(Clone, Copy)]
struct Entry {
    start_time: Instant,
    /// That of the group's first frame, once it has one.
    hash: Option<u64>,
}

fn hash_payload(payload: &[u8]) -> u64 {
    let suffix = &payload[payload.len().saturating_sub(HASHED_BYTES)..];
    BuildHasherDefault::<DefaultHasher>::new().hash_one((payload.len(), suffix))
}

impl GroupLog {
    pub(super) fn record_group(&mut self, sequence: u64) {
        let start_time = Instant::now();
        while self.0.first_key_value().is_some_and(|(_, entry)| start_time - entry.start_time > MAX_ENTRY_AGE)
            || self.0.len() >= MAX_ENTRIES
        {
            self.0.pop_first();
        }
        self.0.insert(sequence, Entry { start_time, hash: None });
    }

    pub(super) fn record_frame(&mut self, sequence: u64, payload: &[u8]) {
        if let Some(entry) = self.0.get_mut(&sequence) {
            entry.hash.get_or_insert_with(|| hash_payload(payload));
        }
    }

    pub(super) fn contains_group(&self, sequence: u64) -> bool {
        self.0.contains_key(&sequence)
    }

    /// Returns whether group `sequence` began with `payload`, or `None` if no frame of it is recorded.
    pub(super) fn matches_first_frame(&self, sequence: u64, payload: &[u8]) -> Option<bool> {
        Some(self.0.get(&sequence)?.hash? == hash_payload(payload))
    }

    pub(super) fn get_first_sequence(&self) -> Option<u64> {
        self.0.keys().next().copied()
    }

    pub(super) fn get_last_sequence(&self) -> Option<u64> {
        self.0.keys().next_back().copied()
    }

    /// Returns the lowest missing sequence above the first, or `None` if the log is empty.
    pub(super) fn find_missing_sequence(&self) -> Option<u64> {
        self.0.keys().map(|sequence| sequence.saturating_add(1)).find(|next| !self.contains_group(*next))
    }

    /// Returns the time since the group after `sequence` began, or zero if there is none.
    pub(super) fn get_successor_age(&self, sequence: u64) -> Duration {
        self.0.range(sequence + 1..).next().map_or(Duration::ZERO, |(_, entry)| entry.start_time.elapsed())
    }

    pub(super) fn count_recent_groups(&self) -> usize {
        self.0.values().filter(|entry| entry.start_time.elapsed() < MAX_ENTRY_AGE).count()
    }

    pub(super) fn retain_last_group(&mut self) {
        self.0 = self.0.pop_last().into_iter().collect();
    }

    /// Adds the groups of `other` that precede `end_sequence`.
    pub(super) fn merge_groups(&mut self, other: &Self, end_sequence: u64) {
        self.0.extend(other.0.range(..end_sequence));
    }
}
