//! When each member of a group must run without input.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use trackmesh_client_core::Timestamp;

/// Most steps postpone a deadline, which changes only `times`.
#[derive(Default)]
pub(super) struct Deadlines {
    /// By member.
    times: Vec<Times>,
    queue: BinaryHeap<Reverse<(Timestamp, usize)>>,
}

#[derive(Clone, Copy)]
struct Times {
    deadline: Timestamp,
    /// That of the member's one valid entry in the queue, which is not after `deadline`.
    queued: Timestamp,
}

impl Deadlines {
    /// [`Timestamp::MAX`] removes the deadline.
    pub fn set_deadline(&mut self, index: usize, deadline: Timestamp) {
        if index >= self.times.len() {
            self.times.resize(index + 1, Times { deadline: Timestamp::MAX, queued: Timestamp::MAX });
        }
        let times = &mut self.times[index];
        times.deadline = deadline;
        if deadline < times.queued {
            times.queued = deadline;
            self.queue.push(Reverse((deadline, index)));
        }
    }

    /// Returns the earliest deadline and its member.
    pub fn find_next_deadline(&mut self) -> Option<(Timestamp, usize)> {
        loop {
            let Reverse((time, index)) = *self.queue.peek()?;
            let Times { deadline, queued } = self.times[index];
            if time == queued && time == deadline {
                return Some((time, index));
            }
            self.queue.pop();
            if time == queued {
                self.times[index].queued = Timestamp::MAX;
                self.set_deadline(index, deadline);
            }
        }
    }

    /// Removes a deadline that `now` has reached, and returns its member.
    pub fn pop_expired(&mut self, now: Timestamp) -> Option<usize> {
        let (_, index) = self.find_next_deadline().filter(|(deadline, _)| *deadline <= now)?;
        self.set_deadline(index, Timestamp::MAX);
        Some(index)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_last_deadline_of_each_member_expires() {
        let mut deadlines = Deadlines::default();
        for (index, micros) in [(0, 10), (1, 20), (2, 30), (0, 25), (2, 5), (3, 1), (1, 40), (1, 20)] {
            deadlines.set_deadline(index, Timestamp::from_micros(micros));
        }
        deadlines.set_deadline(3, Timestamp::MAX);

        let mut list_expired = |micros| {
            Vec::from_iter(
                std::iter::from_fn(|| deadlines.pop_expired(Timestamp::from_micros(micros))).take(8),
            )
        };

        assert_eq!([4, 24, 100, 200].map(&mut list_expired), [vec![], vec![2, 1], vec![0], vec![]]);
    }
}
