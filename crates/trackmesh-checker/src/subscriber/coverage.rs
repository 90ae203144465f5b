//! Which tracks a subscriber covers, and since which edit.

use std::ops::Range;

use trackmesh_trace::Micros;

use crate::oracle::TrackRanges;

/// The edit since which a track has been covered without a break.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(super) struct CoveringEdit {
    pub requested_at: Micros,
    pub applied_at: Micros,
    /// The edit's position among the trace's events, which orders events with equal times.
    pub event_index: usize,
}

pub(super) type Segment = (Range<usize>, CoveringEdit);

/// Ascending, disjoint ranges of tracks. Its size follows the prefixes, not the tracks.
#[derive(Clone, Default)]
pub(super) struct Coverage(Vec<Segment>);

impl Coverage {
    pub fn find_covering_edit(&self, track: usize) -> Option<CoveringEdit> {
        let (tracks, edit) = self.0.get(self.0.partition_point(|(tracks, _)| tracks.end <= track))?;
        tracks.contains(&track).then_some(*edit)
    }

    pub fn list_tracks(&self) -> impl Iterator<Item = (usize, CoveringEdit)> {
        self.0.iter().flat_map(|(tracks, edit)| tracks.clone().map(|track| (track, *edit)))
    }

    /// Changes the covered tracks to `ranges`, and returns the coverage that this removes.
    pub fn apply_edit(&mut self, ranges: &TrackRanges, edit: CoveringEdit) -> Self {
        let all_ranges = self.0.iter().map(|(tracks, _)| tracks).chain(&ranges.0);
        let mut boundaries: Vec<usize> = all_ranges.flat_map(|tracks| [tracks.start, tracks.end]).collect();
        boundaries.sort();
        boundaries.dedup();
        let (mut covered, mut removed) = (Self::default(), Self::default());
        for &[start, end] in boundaries.array_windows() {
            match (self.find_covering_edit(start), ranges.contains(start)) {
                (old_edit, true) => covered.append_segment(start..end, old_edit.unwrap_or(edit)),
                (Some(old_edit), false) => removed.append_segment(start..end, old_edit),
                (None, false) => {}
            }
        }
        *self = covered;
        removed
    }

    fn append_segment(&mut self, tracks: Range<usize>, edit: CoveringEdit) {
        match self.0.last_mut() {
            Some((last, last_edit)) if last.end == tracks.start && *last_edit == edit => {
                last.end = tracks.end
            }
            _ => self.0.push((tracks, edit)),
        }
    }
}
