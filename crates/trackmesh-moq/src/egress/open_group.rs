//! The open mesh group of one track, for a request that arrives after the relay has delivered its start.

use std::collections::VecDeque;
use std::time::Instant;

use moq_net::group;
use trackmesh::{Epoch, Frame};

/// Allows a main source and its backups.
const MAX_SUSPENDED_GROUPS: usize = 4;

#[derive(Default)]
pub(super) struct OpenGroup {
    current: Group,
    /// Those of epochs that may return, oldest first, each with the time at which it ended. The subscriber
    /// repeats no frame of a covered path, and a catalog may never start another group.
    suspended: VecDeque<(Group, Instant)>,
}

#[derive(Default)]
struct Group {
    /// Consecutive from index 0. Empty if the start is missing, or the group exceeds what MoQ allows.
    frames: Vec<Frame>,
    byte_count: u64,
}

impl OpenGroup {
    pub(super) fn get_frames(&self) -> &[Frame] {
        &self.current.frames
    }

    pub(super) fn has_suspended(&self) -> bool {
        !self.suspended.is_empty()
    }

    pub(super) fn push_frame(&mut self, frame: Frame) {
        if frame.index == 0 {
            self.clear();
        }
        let Group { frames, byte_count } = &mut self.current;
        let is_next = frames
            .last()
            .map_or(frame.index == 0, |last| (last.group, last.index + 1) == (frame.group, frame.index));
        *byte_count += (size_of::<Frame>() + frame.payload.len()) as u64;
        if is_next && *byte_count <= group::MAX_CACHE_BYTES { frames.push(frame) } else { self.clear() }
    }

    pub(super) fn clear(&mut self) {
        self.current.frames.clear();
        self.current.byte_count = 0;
    }

    /// Keeps the group of an epoch that was lost or superseded.
    pub(super) fn suspend_epoch(&mut self) {
        if !self.current.frames.is_empty() {
            self.suspended.push_back((std::mem::take(&mut self.current), Instant::now()));
        }
        if self.suspended.len() > MAX_SUSPENDED_GROUPS {
            self.suspended.pop_front();
        }
    }

    /// Restores the suspended group of `epoch`, if frame `index` of `group` continues it.
    pub(super) fn start_epoch(&mut self, epoch: Epoch, group: u64, index: u64) {
        let position = self.suspended.iter().position(|(saved, _)| saved.frames[0].epoch == epoch);
        if let Some((saved, _)) = position.and_then(|position| self.suspended.remove(position))
            && (saved.frames[0].group, saved.frames.len() as u64) == (group, index)
        {
            self.current = saved;
        }
    }

    /// Keeps the suspended groups for whose time of suspension `should_keep` returns true.
    pub(super) fn retain_suspended(&mut self, should_keep: impl Fn(Instant) -> bool) {
        self.suspended.retain(|(_, suspended_at)| should_keep(*suspended_at));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn push_frame(open_group: &mut OpenGroup, epoch: u64, group: u64, index: u64) {
        let path = "/cam/hd".parse().unwrap();
        open_group.push_frame(Frame::new(path, Epoch(epoch), group, index, Default::default()));
    }

    fn list_positions(open_group: &OpenGroup) -> Vec<(u64, u64, u64)> {
        open_group.get_frames().iter().map(|frame| (frame.epoch.0, frame.group, frame.index)).collect()
    }

    /// Suspends epochs 0 to `epoch_count - 1`, each after frame 0 of group 7.
    fn suspend_epochs(epoch_count: usize) -> OpenGroup {
        let mut open_group = OpenGroup::default();
        for epoch in 0..epoch_count as u64 {
            push_frame(&mut open_group, epoch, 7, 0);
            open_group.suspend_epoch();
        }
        assert_eq!(list_positions(&open_group), []);
        open_group
    }

    #[test]
    fn restores_the_group_in_which_an_epoch_continues() {
        let mut open_group = suspend_epochs(2);
        open_group.start_epoch(Epoch(0), 7, 1);
        assert_eq!(list_positions(&open_group), [(0, 7, 0)]);
        push_frame(&mut open_group, 0, 7, 1);
        assert_eq!(list_positions(&open_group), [(0, 7, 0), (0, 7, 1)]);
    }

    #[test]
    fn discards_the_group_of_an_epoch_that_returns_at_a_later_one() {
        let mut open_group = suspend_epochs(1);
        open_group.start_epoch(Epoch(0), 9, 0);
        assert_eq!((list_positions(&open_group), open_group.has_suspended()), (vec![], false));
    }

    #[test]
    fn waits_for_the_next_group_if_the_start_was_evicted() {
        let mut open_group = suspend_epochs(MAX_SUSPENDED_GROUPS + 1);
        open_group.start_epoch(Epoch(0), 7, 1);
        push_frame(&mut open_group, 0, 7, 1);
        assert_eq!(list_positions(&open_group), []);
        push_frame(&mut open_group, 0, 8, 0);
        assert_eq!(list_positions(&open_group), [(0, 8, 0)]);
    }
}
