//! The first hops that an announcement must not have, because viewers have had a finished track under them.
//!
//! A client that receives a retraction and an announcement together, as after a break, resumes its tracks if the first
//! hop is the same. It would take a track's next epoch for the continuation of the finished one. A moq-lite viewer never
//! receives them together, and keeps the first hop.

use std::collections::{HashSet, VecDeque};
use std::time::{Duration, Instant};

use moq_net::Hop;

/// Exceeds the longest break that a session survives.
const RETIREMENT_DURATION: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct RetiredHops {
    ids: HashSet<u64>,
    /// Oldest first.
    retirements: VecDeque<(Instant, u64)>,
}

impl RetiredHops {
    pub(super) fn insert_hop(&mut self, hop: Hop) {
        if self.ids.insert(hop.id()) {
            self.retirements.push_back((Instant::now(), hop.id()));
        }
    }

    pub(super) fn contains_hop(&mut self, hop: Hop) -> bool {
        while let Some((_, id)) =
            self.retirements.pop_front_if(|(time, _)| time.elapsed() > RETIREMENT_DURATION)
        {
            self.ids.remove(&id);
        }
        self.ids.contains(&hop.id())
    }
}
