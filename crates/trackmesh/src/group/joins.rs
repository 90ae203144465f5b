//! The members of a group that await the answer to an edit, and are read ahead of a backlog.

use std::collections::VecDeque;
use std::time::Duration;

use trackmesh_client_core::Timestamp;

/// An answer that takes longer comes from another region, and a backlog adds little to its delay.
const MAX_JOIN_DURATION: Duration = Duration::from_millis(40);
/// Bounds the reads that find nothing in each round.
const MAX_JOIN_COUNT: usize = 12;

/// The index of each member and the time of its edit, oldest first.
#[derive(Default)]
pub(super) struct Joins(VecDeque<(usize, Timestamp)>);

impl Joins {
    /// Adds the members that something other than their input has woken, and removes the expired ones.
    pub fn add_members(&mut self, now: Timestamp, indexes: &[usize]) {
        while self.0.pop_front_if(|(_, time)| now >= *time + MAX_JOIN_DURATION).is_some() {}
        for index in indexes {
            self.remove_member(*index);
            if self.0.len() == MAX_JOIN_COUNT {
                self.0.pop_front();
            }
            self.0.push_back((*index, now));
        }
    }

    pub fn remove_member(&mut self, index: usize) {
        self.0.retain(|(other_index, _)| *other_index != index);
    }

    pub fn iter_members(&self) -> impl Iterator<Item = usize> {
        self.0.iter().map(|(index, _)| *index)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_a_bounded_number_of_recent_unanswered_members() {
        let mut joins = Joins::default();
        joins.add_members(Timestamp::ZERO, &Vec::from_iter(0..100));
        assert!(joins.iter_members().eq(100 - MAX_JOIN_COUNT..100));

        joins.add_members(Timestamp::ZERO + MAX_JOIN_DURATION / 2, &[1, 99, 2, 1]);
        joins.remove_member(2);
        joins.add_members(Timestamp::ZERO + MAX_JOIN_DURATION, &[]);

        assert!(joins.iter_members().eq([99, 1]));
    }
}
