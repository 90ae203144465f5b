//! The order in which tracks are checked for timeouts and for the loss of their last viewer.

use std::collections::VecDeque;

use trackmesh::Path;

/// Bounds the time for which one sweep delays frames, whatever the number of tracks.
const MAX_SLICE_LENGTH: usize = 1024;

/// Has each track once. Those that wait for a timeout do not queue behind the others.
#[derive(Default)]
pub(super) struct SweepQueue {
    waiting: VecDeque<Path>,
    steady: VecDeque<Path>,
}

impl SweepQueue {
    pub(super) fn push_track(&mut self, path: Path, is_waiting: bool) {
        if is_waiting { &mut self.waiting } else { &mut self.steady }.push_back(path);
    }

    /// Removes the tracks of the next sweep.
    pub(super) fn take_slice(&mut self) -> Vec<Path> {
        let queues = [&mut self.waiting, &mut self.steady];
        queues.into_iter().flat_map(|queue| queue.drain(..queue.len().min(MAX_SLICE_LENGTH))).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slice_is_bounded_and_has_the_waiting_track() {
        let (mut queue, waiting_path) = (SweepQueue::default(), "/cam/new".parse::<Path>().unwrap());
        (0..30_000).for_each(|index| queue.push_track(format!("/cam/{index}").parse().unwrap(), false));
        queue.push_track(waiting_path.clone(), true);
        let slice = queue.take_slice();
        assert!(slice.contains(&waiting_path) && slice.len() == MAX_SLICE_LENGTH + 1);
    }
}
