//! Orders the groups of a MoQ track, which may overlap and arrive in any order, for a sequential track.

use std::collections::BTreeMap;
use std::time::Duration;

use moq_net::group;
use tokio::time::Instant;

use super::track_start::TrackStart;

/// How long an open group may delay a newer one before it is aborted. It allows for retransmissions.
const OVERLAP_TIMEOUT: Duration = Duration::from_secs(1);
/// Holds 20 s of audio at one frame per group. Beyond it, the lowest sequence is skipped.
const MAX_QUEUED_GROUPS: usize = 1024;

#[derive(Default)]
pub(super) struct GroupQueue {
    groups: BTreeMap<u64, (Instant, group::Consumer)>,
    /// One more than the highest sequence that `pop_group` has returned.
    next_sequence: u64,
    /// Lower sequences are dropped.
    start_sequence: u64,
    /// Groups that were fetched, and that the subscription may deliver as well.
    fetched_sequences: Vec<u64>,
}

impl GroupQueue {
    pub(super) fn set_start(&mut self, start: TrackStart) {
        match start {
            TrackStart::New(groups) => {
                let sequences = groups.iter().map(|group| group.sequence).collect();
                groups.into_iter().for_each(|group| self.push_group(group));
                self.fetched_sequences = sequences;
            }
            TrackStart::Resumed { sequence } => self.start_sequence = sequence,
        }
    }

    pub(super) fn push_group(&mut self, group: group::Consumer) {
        if group.sequence < self.start_sequence || self.fetched_sequences.contains(&group.sequence) {
            return;
        }
        self.groups.insert(group.sequence, (Instant::now(), group));
        if self.groups.len() > MAX_QUEUED_GROUPS {
            self.groups.pop_first();
        }
    }

    /// Returns the queued group with the lowest sequence.
    ///
    /// A late group waits until a newer one follows it or the track has ended. Subscribers join
    /// at the last group written, which must therefore be the newest.
    pub(super) fn pop_group(&mut self, has_track_ended: bool) -> Option<group::Consumer> {
        if *self.groups.last_key_value()?.0 < self.next_sequence && !has_track_ended {
            return None;
        }
        let (sequence, (_, group)) = self.groups.pop_first()?;
        self.next_sequence = self.next_sequence.max(sequence.saturating_add(1));
        Some(group)
    }

    /// Returns when the group `open_sequence` is to be aborted, if a newer group is waiting for it.
    pub(super) fn get_deadline(&self, open_sequence: u64) -> Option<Instant> {
        let (_, (arrival_time, _)) = self.groups.range(open_sequence..).next()?;
        Some(*arrival_time + OVERLAP_TIMEOUT)
    }
}
