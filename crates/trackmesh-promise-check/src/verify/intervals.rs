//! Sets of times.

use std::ops::Range;

use crate::plan::Seconds;

pub const ALL_TIME: Range<Seconds> = Seconds::NEG_INFINITY..Seconds::INFINITY;

/// Sorted, disjoint and non-empty ranges.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Intervals(Vec<Range<Seconds>>);

impl Intervals {
    pub fn iter(&self) -> impl Iterator<Item = Range<Seconds>> {
        self.0.iter().cloned()
    }

    pub fn union(&self, other: &Self) -> Self {
        self.iter().chain(other.iter()).collect()
    }

    pub fn intersection(&self, other: &Self) -> Self {
        other.iter().flat_map(|range| self.clip_to(range)).collect()
    }

    pub fn complement(&self) -> Self {
        let starts = [ALL_TIME.start].into_iter().chain(self.iter().map(|range| range.end));
        let ends = self.iter().map(|range| range.start).chain([ALL_TIME.end]);
        starts.zip(ends).map(|(start, end)| start..end).collect()
    }

    /// Lists the parts of the set that lie within `bounds`.
    pub fn clip_to(&self, bounds: Range<Seconds>) -> impl Iterator<Item = Range<Seconds>> {
        let ranges = self.iter().map(move |range| range.start.max(bounds.start)..range.end.min(bounds.end));
        ranges.filter(|range| !range.is_empty())
    }

    pub fn overlaps(&self, range: Range<Seconds>) -> bool {
        self.clip_to(range).next().is_some()
    }

    pub fn find_range(&self, time: Seconds) -> Option<Range<Seconds>> {
        self.iter().find(|range| range.contains(&time))
    }
}

impl FromIterator<Range<Seconds>> for Intervals {
    fn from_iter<I: IntoIterator<Item = Range<Seconds>>>(ranges: I) -> Self {
        let mut ranges: Vec<_> = ranges.into_iter().filter(|range| !range.is_empty()).collect();
        ranges.sort_by(|left, right| left.start.total_cmp(&right.start));
        ranges.dedup_by(|next, previous| {
            let is_adjacent = next.start <= previous.end;
            if is_adjacent {
                previous.end = previous.end.max(next.end);
            }
            is_adjacent
        });
        Self(ranges)
    }
}
