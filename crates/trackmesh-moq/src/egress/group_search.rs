//! Finds the mesh group that holds a MoQ group.
//!
//! Mesh groups begin with ascending MoQ groups, so a bisection finds most. A late one is in a later mesh group, which a
//! scan finds. Some mesh groups hold none, such as those of datagrams.

use std::ops::Range;

/// Bounds the scan for a group that may not exist. It covers the latest group that an encoder can send, in groups of 300 ms.
const MAX_SCAN_FETCHES: usize = 64;
/// The distance of the second probe of an epoch whose length is unknown. An encoder retains about twice as many of video.
const FIRST_STEP: u64 = 16;

pub(super) struct GroupSearch {
    pub sequence: u64,
    /// No mesh group from this one on is complete.
    end_group: u64,
    /// The mesh groups that may begin with `sequence`.
    candidates: Range<u64>,
    /// The mesh groups from the current probe on that hold no MoQ group. The next fetch follows them.
    empty_groups: Range<u64>,
    /// Whether a lower MoQ group is retained. Otherwise `sequence` has expired.
    has_predecessor: bool,
    scan_count: usize,
    /// Bounds the distance of the next probe from the start of `candidates`. It doubles with each probe.
    max_step: u64,
}

impl GroupSearch {
    /// `distance` is the number of MoQ groups from `sequence` to the one in `end_group`.
    pub(super) fn new(sequence: u64, end_group: u64, distance: u64) -> Self {
        let probe = end_group.saturating_sub(distance.max(1));
        let (candidates, empty_groups) = (0..end_group, probe..probe);
        Self {
            sequence,
            end_group,
            candidates,
            empty_groups,
            has_predecessor: false,
            scan_count: 0,
            max_step: u64::MAX,
        }
    }

    /// Searches an epoch whose length is unknown. Each probe beyond its end can cost a round trip to its publisher.
    pub(super) fn for_whole_epoch(sequence: u64) -> Self {
        Self { max_step: FIRST_STEP, ..Self::new(sequence, u32::MAX.into(), u64::MAX) }
    }

    /// Returns the next mesh groups to fetch, at most `group_count`, or `None` if the mesh lacks the group.
    pub(super) fn get_next_groups(&self, group_count: u64) -> Option<Range<u64>> {
        let start = if self.candidates.is_empty() {
            (self.has_predecessor && self.scan_count < MAX_SCAN_FETCHES).then_some(self.candidates.start)?
        } else {
            self.empty_groups.end
        };
        (start < self.end_group).then(|| start..self.end_group.min(start + group_count))
    }

    /// Records that `groups` lack the group, and begin with MoQ group `first_sequence`.
    pub(super) fn record_answer(&mut self, groups: Range<u64>, first_sequence: Option<u64>) {
        match first_sequence {
            _ if self.candidates.is_empty() => {
                (self.candidates.start, self.scan_count) = (groups.end, self.scan_count + 1)
            }
            None if groups.end < self.candidates.end => return self.empty_groups.end = groups.end,
            Some(first) if first <= self.sequence => {
                (self.candidates.start, self.has_predecessor) = (groups.end, true)
            }
            _ => self.candidates.end = self.empty_groups.start,
        }
        self.bisect_candidates();
    }

    /// Records that the last fetch began at `group`, which is not complete.
    pub(super) fn record_end(&mut self, group: u64) {
        (self.end_group, self.candidates.end) = (group, self.candidates.end.min(self.empty_groups.start));
        self.bisect_candidates();
    }

    fn bisect_candidates(&mut self) {
        let Range { start, end } = self.candidates;
        let probe = start.midpoint(end).min(start.saturating_add(self.max_step));
        self.max_step = self.max_step.saturating_mul(2);
        self.empty_groups = probe..probe;
    }

    /// Records that the last fetch began before `oldest_group`, which is the oldest that the mesh retains.
    pub(super) fn record_expiry(&mut self, oldest_group: u64) {
        let start = if self.candidates.is_empty() { self.candidates.start } else { self.empty_groups.end };
        let probe = oldest_group.max(start + 1);
        (self.candidates.start, self.empty_groups) = (probe, probe..probe);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_each_retained_group_and_no_other() {
        let mesh_groups: [&[u64]; 14] =
            [&[0, 1], &[2], &[3], &[7, 5, 4], &[], &[], &[], &[8, 6], &[20], &[], &[21], &[22], &[], &[]];
        for (group_count, oldest_group) in [(1, 0), (2, 0), (5, 0), (1, 2), (3, 2)] {
            let build_searches = |sequence| {
                [GroupSearch::new(sequence, 14, 23 - sequence), GroupSearch::for_whole_epoch(sequence)]
            };
            for mut search in (0..=23).flat_map(build_searches) {
                let (sequence, mut is_found, mut excess_count) = (search.sequence, false, 0);
                while !is_found && let Some(groups) = search.get_next_groups(group_count) {
                    if groups.start < oldest_group {
                        search.record_expiry(oldest_group);
                        continue;
                    } else if groups.start >= 14 {
                        excess_count += 1;
                        assert!(excess_count <= 5, "group {sequence}: {excess_count} probes beyond the end");
                        search.record_end(groups.start);
                        continue;
                    }
                    let sequences = mesh_groups[groups.start as usize..groups.end.min(14) as usize].concat();
                    is_found = sequences.contains(&sequence);
                    search.record_answer(groups, sequences.first().copied());
                }
                let expected = mesh_groups[oldest_group as usize..].concat().contains(&sequence);
                assert_eq!(is_found, expected, "group {sequence}, {group_count} in each fetch");
            }
        }
    }
}
