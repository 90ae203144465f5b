//! A map from `seq` to group number, which outlives the records.

use std::collections::VecDeque;

use crate::Seq;
use crate::wire::{GroupRun, JoinPoint};

/// Bounds an index at 32 KiB. It then spans at least 2,048 groups, whatever their lengths.
const MAX_RUN_COUNT: usize = 1024;

/// Group starts, run-length encoded, so that a `GAP` names the exact groups of expired records.
#[derive(Debug, Default)]
pub struct GroupIndex {
    runs: VecDeque<GroupRun>,
}

impl GroupIndex {
    /// Ignores a `start` that precedes another. Where starts are missing, [`Self::find_group`] is a lower bound.
    pub fn push(&mut self, start: JoinPoint) {
        if Some(start.seq) <= self.get_newest_seq() {
            return;
        }
        if let Some(run) = self.runs.back_mut().filter(|run| run.first.group + run.count == start.group) {
            if run.count == 1 {
                run.stride = start.seq - run.first.seq;
            }
            if start.seq == run.first.seq + run.stride * run.count {
                run.count += 1;
                return;
            }
        }
        self.push_run(GroupRun { first: start, stride: 1, count: 1 });
    }

    /// Appends `run`, in place of the runs that do not begin before it.
    pub fn push_run(&mut self, run: GroupRun) {
        while self.runs.pop_back_if(|last| last.first.seq >= run.first.seq).is_some() {}
        if self.runs.len() == MAX_RUN_COUNT {
            self.runs.pop_front();
        }
        self.runs.push_back(run);
    }

    /// Returns the value of `Announce::group_runs`.
    pub fn list_newest_runs(&self) -> Box<[GroupRun]> {
        self.runs.iter().rev().take(GroupRun::MAX_ANNOUNCED_COUNT).copied().collect()
    }

    /// Returns the oldest group start that the index still has.
    pub fn get_oldest(&self) -> JoinPoint {
        self.runs.front().map(|run| run.first).unwrap_or_default()
    }

    pub fn get_newest_seq(&self) -> Option<Seq> {
        self.runs.back().map(|run| run.first.seq + run.stride * (run.count - 1))
    }

    /// Returns the start of `group`, or of the last one before it that the index has.
    pub fn find_start(&self, group: u64) -> Option<JoinPoint> {
        let run = &self.runs[self.runs.partition_point(|run| run.first.group <= group).checked_sub(1)?];
        let index = (group - run.first.group).min(run.count - 1);
        Some(JoinPoint { seq: run.first.seq + run.stride * index, group: run.first.group + index })
    }

    pub fn find_group(&self, seq: Seq) -> Option<u64> {
        let run = &self.runs[self.runs.partition_point(|run| run.first.seq <= seq).checked_sub(1)?];
        Some(run.first.group + ((seq - run.first.seq) / run.stride).min(run.count - 1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_the_group_of_every_record() {
        let (mut index, mut groups) = (GroupIndex::default(), Vec::new());
        for (group, length) in (0..).zip([3, 3, 3, 1, 1, 7, 2, 2, 2, 2, 5]) {
            index.push(JoinPoint { seq: Seq(groups.len() as u64), group });
            groups.extend(std::iter::repeat_n(Some(group), length));
        }
        assert_eq!(
            (0..groups.len() as u64).map(|seq| index.find_group(Seq(seq))).collect::<Vec<_>>(),
            groups
        );
    }

    #[test]
    fn forgets_the_oldest_runs() {
        let mut index = GroupIndex::default();
        (0..10_000).for_each(|group| index.push(JoinPoint { seq: Seq(group * group), group }));
        assert_eq!(index.find_group(Seq(5)), None);
        assert_eq!(index.get_oldest().group, 10_000 - 2 * MAX_RUN_COUNT as u64);
    }
}
