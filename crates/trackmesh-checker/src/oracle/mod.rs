//! Facts that follow from the trace alone.

mod capacity;
mod catalog;
mod edits;
mod outages;
mod path_faults;
mod sources;
mod topology;

pub(crate) use capacity::Backlogs;
pub(crate) use catalog::{Catalog, TrackRanges};
pub(crate) use edits::EditIndex;
pub(crate) use outages::{Outages, Target, get_fault_end};
pub(crate) use path_faults::PathFaultCache;
pub(crate) use sources::{Downtime, Rank, Sources};
pub(crate) use topology::{FaultState, Topology};

use trackmesh_trace::{Micros, Publication};

use crate::tolerance::FRAME_OVERHEAD_BYTES;

/// A time interval. `Micros::MAX` is an end that never comes.
pub(crate) type Interval = std::ops::Range<Micros>;

/// Appends `interval`, which starts no earlier than the others, or extends the last interval if
/// at most `max_distance` separates them.
fn append_interval(intervals: &mut Vec<Interval>, interval: Interval, max_distance: Micros) {
    match intervals.last_mut() {
        Some(last) if interval.start <= last.end.saturating_add(max_distance) => {
            last.end = last.end.max(interval.end)
        }
        _ => intervals.push(interval),
    }
}

/// Returns the size, with overhead, of the frames from `first_frame` that are due at `until`.
pub(crate) fn count_bytes_due(publication: &Publication, first_frame: u64, until: Micros) -> f64 {
    let format = publication.format;
    let end_frame = publication.count_frames_due(until).max(first_frame);
    let keyframe_count = end_frame.div_ceil(format.group_frames) - first_frame.div_ceil(format.group_frames);
    (end_frame - first_frame) as f64 * (format.frame_bytes as f64 + FRAME_OVERHEAD_BYTES)
        + keyframe_count as f64 * (format.keyframe_bytes as f64 - format.frame_bytes as f64)
}
