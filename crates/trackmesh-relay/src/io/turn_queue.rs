//! The order in which sessions are served.

use std::collections::VecDeque;

/// Each [`Priority`] above `Normal` has one turn in this many, besides its turns in the order of arrival.
const PRIORITY_TURN_INTERVAL: usize = 8;

/// Why a session need not wait behind the whole queue. No priority is strict, so none can starve another.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(super) enum Priority {
    /// A link that has more to transfer. A hub's upstream link may carry as much as its 400 others together.
    LinkBacklog,
    /// A relay or a publisher, on which many viewers depend.
    Link,
    /// A session that has just sent input, such as an edit.
    Reply,
    /// A viewer that has more to transfer.
    Backlog,
    Normal,
}

impl Priority {
    pub fn new(is_link: bool, has_backlog: bool) -> Self {
        match (is_link, has_backlog) {
            (true, true) => Self::LinkBacklog,
            (true, false) => Self::Link,
            (false, true) => Self::Backlog,
            (false, false) => Self::Normal,
        }
    }
}

pub(super) struct TurnQueue<T> {
    /// Indexed by [`Priority`]. Each task has its index in the order of arrival.
    queues: [VecDeque<(u64, T)>; 5],
    push_count: u64,
    pop_count: usize,
}

impl<T> Default for TurnQueue<T> {
    fn default() -> Self {
        Self { queues: Default::default(), push_count: 0, pop_count: 0 }
    }
}

impl<T> TurnQueue<T> {
    pub fn is_empty(&self) -> bool {
        self.queues.iter().all(VecDeque::is_empty)
    }

    pub fn len(&self) -> usize {
        self.queues.iter().map(VecDeque::len).sum()
    }

    pub fn push(&mut self, task: T, priority: Priority) {
        self.queues[priority as usize].push_back((self.push_count, task));
        self.push_count += 1;
    }

    /// Returns a link's task ahead of its turn.
    pub fn pop_link(&mut self) -> Option<T> {
        let queues = &mut self.queues[..=Priority::Link as usize];
        queues.iter_mut().find_map(VecDeque::pop_front).map(|(_, task)| task)
    }

    /// A `Normal` task is returned after every task that was pushed before it.
    pub fn pop(&mut self) -> Option<T> {
        let turn_index = self.pop_count % PRIORITY_TURN_INTERVAL;
        let queue = match &mut self.queues {
            queues if turn_index < Priority::Normal as usize && !queues[turn_index].is_empty() => {
                &mut queues[turn_index]
            }
            queues => queues.iter_mut().filter(|queue| !queue.is_empty()).min_by_key(|queue| queue[0].0)?,
        };
        self.pop_count = self.pop_count.wrapping_add(1);
        queue.pop_front().map(|(_, task)| task)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns each session's share of 10,000 turns, when each is queued again after its turn.
    fn count_turns(priorities: &[Priority]) -> Vec<usize> {
        let (mut queue, mut turn_counts) = (TurnQueue::default(), vec![0; priorities.len()]);
        priorities.iter().enumerate().for_each(|(index, priority)| queue.push(index, *priority));
        for _ in 0..10_000 {
            let index = queue.pop().unwrap();
            turn_counts[index] += 1;
            queue.push(index, priorities[index]);
        }
        turn_counts
    }

    #[test]
    fn one_session_with_a_priority_gets_a_tenth_of_all_turns() {
        use Priority::{Backlog, Link, LinkBacklog, Normal, Reply};
        let pairs =
            [(Backlog, Normal), (Reply, Normal), (Link, Normal), (Link, Backlog), (LinkBacklog, Link)];
        for (priority, other_priority) in pairs {
            let mut priorities = vec![other_priority; 15_000];
            priorities.push(priority);
            assert!(count_turns(&priorities)[15_000] >= 1_000, "{priority:?} beside {other_priority:?}");
        }
    }

    #[test]
    fn sessions_with_a_backlog_do_not_starve_the_others() {
        for backlog_count in [1, 2, 8, 9, 50, 99] {
            let priorities =
                Vec::from_iter((0..100).map(|index| Priority::new(false, index < backlog_count)));
            let turn_counts = count_turns(&priorities);
            assert!(turn_counts.iter().all(|count| *count >= 80), "{backlog_count}: {turn_counts:?}");
        }
    }
}
