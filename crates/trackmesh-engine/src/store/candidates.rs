//! The tracks that have records to evict, so that eviction visits no others.

use std::ops::Range;

use super::{Track, TrackColumn, TrackId};
use crate::collections::reserve_tightly;

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(super) enum Tier {
    /// The track has a segment that no join needs.
    ClosedGroups,
    OpenGroup,
}

impl Tier {
    /// Returns `None` if the track caches at most its end record.
    #[inline]
    pub fn from_track(track: &Track, max_group_bytes: usize) -> Option<Self> {
        let mut ranges = track.log.iter_segments().map(|segment| segment.seqs());
        let oldest = ranges.find(|seqs| !(track.is_ended && seqs.contains(&track.join.seq)))?;
        let is_closed = oldest.end <= track.join.seq || !track.is_joinable(max_group_bytes);
        Some(if is_closed { Self::ClosedGroups } else { Self::OpenGroup })
    }
}

#[derive(Debug)]
pub(super) struct Candidates {
    /// One for each tier, in no order.
    lists: [Vec<TrackId>; 2],
    /// The index of each track in its list.
    indexes: TrackColumn<u32>,
    rng: fastrand::Rng,
}

impl Default for Candidates {
    fn default() -> Self {
        let (lists, indexes) = Default::default();
        Self { lists, indexes, rng: fastrand::Rng::with_seed(0) }
    }
}

impl Candidates {
    pub fn move_track(&mut self, id: TrackId, old_tier: Option<Tier>, new_tier: Option<Tier>) {
        if let Some(tier) = old_tier {
            let (list, index) = (&mut self.lists[tier as usize], self.indexes[id]);
            list.swap_remove(index as usize);
            if let Some(moved) = list.get(index as usize) {
                self.indexes[*moved] = index;
            }
        }
        if let Some(tier) = new_tier {
            let list = &mut self.lists[tier as usize];
            self.indexes[id] = list.len() as u32;
            reserve_tightly(list, list.len() + 1);
            list.push(id);
        }
    }

    /// Returns `range` of a shuffle of a tier's tracks. Consecutive ranges have different tracks.
    pub fn draw_sample(&mut self, tier: Tier, range: Range<usize>) -> &[TrackId] {
        let list = &mut self.lists[tier as usize];
        let range = range.start.min(list.len())..range.end.min(list.len());
        for index in range.clone() {
            let other_index = self.rng.u32(index as u32..list.len() as u32) as usize;
            list.swap(index, other_index);
            self.indexes[list[index]] = index as u32;
            self.indexes[list[other_index]] = other_index as u32;
        }
        &list[range]
    }
}
