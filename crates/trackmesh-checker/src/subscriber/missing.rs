//! Which of the frames that a subscriber did not receive it was owed (P1).

use trackmesh_trace::{Micros, Publication};

use super::coverage::CoveringEdit;
use crate::EndReason;
use crate::oracle::{Catalog, Interval};
use crate::tolerance::ORDER_TOLERANCE;

/// How far one publication has been delivered.
#[derive(Clone, Copy)]
pub(super) struct Cursor {
    pub publication: usize,
    pub epoch: u64,
    /// The first frame that is neither delivered nor inside a gap notice.
    pub next_frame: u64,
    pub started_at: Micros,
    pub end_reason: Option<EndReason>,
}

/// Iterates over the owed parts of the frames from `cursor` (or from the start) to `end_frame`.
///
/// Yields when each part was due, and the time after which its absence no longer counts.
/// A running track is owed every frame. A join is owed only whichever group is the newest when
/// its edit reaches a relay that has the track, so a skipped group counts until the next begins.
pub(super) fn list_owed_frames(
    catalog: &Catalog,
    publication: &Publication,
    edit: CoveringEdit,
    cursor: Option<Cursor>,
    end_frame: u64,
) -> impl Iterator<Item = (Interval, Micros)> {
    let first_frame = cursor.map_or(0, |cursor| cursor.next_frame);
    let owed_intervals = catalog.facts[publication.index].owed_intervals.iter();
    owed_intervals.filter(move |_| first_frame < end_frame).filter_map(move |owed| {
        let Interval { start, end } = owed.interval;
        let is_running = match cursor {
            None => start == publication.start && edit.applied_at.saturating_add(ORDER_TOLERANCE) <= start,
            Some(Cursor { end_reason: Some(EndReason::Superseded), started_at, .. }) => {
                start <= started_at + ORDER_TOLERANCE && owed.superseded_at < Micros::MAX
            }
            Some(_) => true,
        };
        let first_time = publication.get_frame_time(first_frame);
        let first_due =
            first_time.max(start).max(cursor.map_or(edit.requested_at, |cursor| cursor.started_at));
        if is_running {
            let last_due = publication.get_frame_time(end_frame - 1).min(end);
            (first_time <= end && last_due >= start).then_some((first_due..last_due, owed.superseded_at))
        } else {
            let end = if end_frame < publication.frame_count {
                publication.get_frame_time(end_frame).min(end)
            } else {
                end
            };
            (first_due < end).then_some((first_due..end, end))
        }
    })
}

/// Iterates over the parts of a gap, due during `due`, in which `publication` was the owed epoch.
///
/// Groups that were published before `edit` became due with it.
pub(super) fn list_owed_parts(
    catalog: &Catalog,
    publication: &Publication,
    edit: CoveringEdit,
    due: Interval,
) -> impl Iterator<Item = Interval> {
    // The bounds are reversed for a gap of one group.
    let (earliest, latest) = (due.start.min(due.end), due.start.max(due.end));
    let owed_intervals = catalog.facts[publication.index].owed_intervals.iter().map(|owed| &owed.interval);
    owed_intervals
        .filter(move |owed| owed.start <= latest && earliest < owed.end)
        .map(move |owed| due.start.max(owed.start).max(edit.requested_at)..due.end.min(owed.end))
}
