//! Ranks the open group streams of one session, in the 8-bit priorities that both transports accept.
//!
//! Priorities are sparse, so that a new stream seldom changes that of another, which would wake its task.

use std::cmp::Reverse;

use crate::transport::CONTROL_PRIORITY;

const MAX_PRIORITY: u8 = CONTROL_PRIORITY - 1;

/// The greater is sent first: the higher track priority, then the older subscription, then the newer group.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub(super) struct Rank {
    pub track_priority: u8,
    pub subscription_id: Reverse<u64>,
    pub sequence: u64,
}

pub(super) trait RankedStream: PartialEq {
    fn set_priority(&self, priority: u8);
}

struct Entry<T> {
    rank: Rank,
    priority: u8,
    stream: T,
}

/// In ascending order of rank.
pub(super) struct SendOrder<T>(Vec<Entry<T>>);

impl<T> Default for SendOrder<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T: RankedStream> SendOrder<T> {
    pub(super) fn insert_stream(&mut self, rank: Rank, stream: T) {
        let index = self.0.partition_point(|entry| entry.rank <= rank);
        let lower = index.checked_sub(1).map(|index| &self.0[index]);
        let min_priority = lower.map_or(0, |entry| entry.priority + 1);
        let end_priority = self.0.get(index).map_or(MAX_PRIORITY + 1, |entry| entry.priority);
        let priority = match lower {
            // The rest of the gap is left for the subscription's later groups.
            Some(entry) if entry.rank.subscription_id == rank.subscription_id => min_priority,
            _ => min_priority.midpoint(end_priority),
        };
        let priority = priority.min(MAX_PRIORITY);
        stream.set_priority(priority);
        self.0.insert(index, Entry { rank, priority, stream });
        if min_priority >= end_priority {
            self.spread_priorities();
        }
    }

    pub(super) fn remove_stream(&mut self, stream: &T) {
        self.0.retain(|entry| entry.stream != *stream);
    }

    pub(super) fn set_track_priority(&mut self, subscription_id: u64, track_priority: u8) {
        for entry in self.0.iter_mut().filter(|entry| entry.rank.subscription_id.0 == subscription_id) {
            entry.rank.track_priority = track_priority;
        }
        self.0.sort_by_key(|entry| entry.rank);
        self.spread_priorities();
    }

    pub(super) fn iter_streams(&self, subscription_id: u64) -> impl Iterator<Item = &T> {
        let entries = self.0.iter().filter(move |entry| entry.rank.subscription_id.0 == subscription_id);
        entries.map(|entry| &entry.stream)
    }

    /// Gives the streams of a subscription adjacent priorities, and leaves an equal gap above each subscription.
    /// Streams beyond the number of priorities share the lowest.
    fn spread_priorities(&mut self) {
        let is_same_subscription =
            |first: &Entry<T>, second: &Entry<T>| first.rank.subscription_id == second.rank.subscription_id;
        let free_count = (usize::from(MAX_PRIORITY) + 1).saturating_sub(self.0.len());
        let gap = (free_count / self.0.chunk_by(is_same_subscription).count().max(1)) as u8;
        let mut end_priority = MAX_PRIORITY + 1;
        for entries in self.0.chunk_by_mut(is_same_subscription).rev() {
            end_priority = end_priority.saturating_sub(gap);
            for entry in entries.iter_mut().rev() {
                end_priority = end_priority.saturating_sub(1);
                if std::mem::replace(&mut entry.priority, end_priority) != end_priority {
                    entry.stream.set_priority(end_priority);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::collections::VecDeque;
    use std::rc::Rc;

    use super::*;

    /// Its priority, and the number of times that was set.
    #[derive(Clone, Default)]
    struct Stream(Rc<Cell<(u8, usize)>>);

    impl PartialEq for Stream {
        fn eq(&self, other: &Self) -> bool {
            Rc::ptr_eq(&self.0, &other.0)
        }
    }

    impl RankedStream for Stream {
        fn set_priority(&self, priority: u8) {
            self.0.set((priority, self.0.get().1 + 1));
        }
    }

    fn open_stream(order: &mut SendOrder<Stream>, track_priority: u8, id: u64, sequence: u64) -> Stream {
        let stream = Stream::default();
        order.insert_stream(Rank { track_priority, subscription_id: Reverse(id), sequence }, stream.clone());
        stream
    }

    fn assert_ordered(order: &SendOrder<Stream>) {
        let priorities = Vec::from_iter(order.0.iter().map(|entry| entry.stream.0.get().0));
        assert!(order.0.is_sorted_by_key(|entry| entry.rank) && priorities.is_sorted(), "{priorities:?}");
        assert!(priorities.is_sorted_by(|lower, higher| lower < higher || *higher == 0), "{priorities:?}");
        assert!(priorities.last() <= Some(&MAX_PRIORITY));
    }

    #[test]
    fn priorities_follow_ranks_for_any_number_of_streams() {
        let (mut order, mut streams) = (SendOrder::default(), Vec::new());
        for index in 0..900_u64 {
            let id = index * 7 % 5;
            streams.push(open_stream(&mut order, (id % 3) as u8, id, index * 31 % 1000));
            if index % 2 == 1 {
                order.remove_stream(&streams.swap_remove(index as usize * 13 % streams.len()));
            }
            assert_ordered(&order);
        }
    }

    #[test]
    fn update_of_a_subscription_reorders_its_open_streams() {
        let mut order = SendOrder::default();
        let [video, audio] = [(1, 0), (2, 1)].map(|(priority, id)| open_stream(&mut order, priority, id, 0));
        order.set_track_priority(0, 3);
        assert!(video.0.get().0 > audio.0.get().0);
    }

    #[test]
    fn audio_groups_seldom_change_the_priority_of_a_video_group() {
        let (mut order, mut audio) = (SendOrder::default(), VecDeque::new());
        let video = open_stream(&mut order, 1, 0, 0);
        for sequence in 0..1000 {
            audio.push_back(open_stream(&mut order, 2, 1, sequence));
            if audio.len() > 3 {
                order.remove_stream(&audio.pop_front().unwrap());
            }
            assert_ordered(&order);
        }
        assert!(video.0.get().1 <= 10, "{:?}", video.0.get());
    }
}
