//! Whether a gap notice names exactly the next groups (P4), and which of them were required (P1).

use std::ops::RangeInclusive;

use trackmesh_trace::Micros;

use super::history::Cursor;
use super::missing::Obligation;
use crate::oracle::count_bytes_due;
use crate::tolerance::{MAX_GROUP_BYTES, ORDER_TOLERANCE};
use crate::violation::Shortfall;

/// Returns the required parts of a gap of `groups` at `cursor`. The error says why the notice is inexact.
pub(super) fn assess_gap(
    obligation: Obligation<'_>,
    cursor: Cursor,
    groups: RangeInclusive<u64>,
    now: Micros,
) -> Result<Vec<Shortfall>, String> {
    let (publication, (first_group, last_group)) = (obligation.publication, groups.into_inner());
    let expected_group = cursor.next_frame / publication.format.group_frames;
    let newest_group = publication.get_newest_group(now + ORDER_TOLERANCE);
    if first_group != expected_group || !(first_group..=newest_group).contains(&last_group) {
        return Err(format!("the next group is {expected_group} and the newest is {newest_group}"));
    }
    let first_time = publication.get_frame_time(cursor.next_frame);
    let get_group_time = |group| publication.get_frame_time(publication.get_first_frame(group));
    // One lost frame loses its group: the last one of the first group, the first one of the last.
    let due = get_group_time(first_group + 1).min(now)..get_group_time(last_group).max(first_time);
    let is_oversized_join = first_time < cursor.started_at
        && first_group == last_group
        && count_bytes_due(publication, publication.get_first_frame(first_group), due.start)
            > MAX_GROUP_BYTES;
    let max_lag = obligation.oracle.trace.subscribers[obligation.subscriber].max_lag;
    let is_requested_skip = max_lag.is_some_and(|max_lag| first_time + max_lag <= now + ORDER_TOLERANCE);
    Ok(if is_oversized_join || is_requested_skip { Vec::new() } else { obligation.list_lost_groups(due) })
}
