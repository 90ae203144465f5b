//! Whether the trace supports the reason for which a track ended (P1).

use super::context::Context;
use super::missing::Obligation;
use crate::EndReason;
use crate::ViolationKind::{FalseEnd, WrongSource};
use crate::tolerance::ORDER_TOLERANCE;
use crate::violation::Shortfall;

/// Checks a delivery that ended before `next_frame`.
pub(super) fn check_end_reason(
    obligation: Obligation<'_>,
    context: &mut Context,
    next_frame: u64,
    reason: EndReason,
) {
    let Obligation { oracle, publication, history, .. } = obligation;
    let (frame_count, now) = (publication.frame_count, context.now);
    let detail =
        format_args!("{} ended as {reason:?} after {next_frame} of {frame_count} frames", publication.track);
    let mut successors = (history.list_publications(oracle))
        .filter(|other| other.index != publication.index && other.start <= now + ORDER_TOLERANCE)
        .filter(|other| other.index > publication.index || other.end > publication.start)
        .filter(|other| {
            history
                .find_cursor(other)
                .is_none_or(|cursor| !matches!(cursor.end, Some((_, EndReason::Finished))))
        })
        .peekable();
    match reason {
        EndReason::Finished if next_frame < frame_count => context.record_violation(FalseEnd, detail),
        EndReason::Superseded if successors.peek().is_none() => {
            context.record_violation(FalseEnd, format_args!("{detail}, but has no successor"));
        }
        // After its last frame an epoch is silent, so any other may replace it.
        EndReason::Superseded
            if next_frame < frame_count && successors.all(|other| obligation.outranks(other)) =>
        {
            let shortfall = obligation.create_shortfall(WrongSource, now..now);
            context.check_shortfall(Shortfall { switched_at: Some(now), ..shortfall }, detail);
        }
        EndReason::Lost => {
            _ = context.check_shortfall(obligation.create_shortfall(FalseEnd, now..now), detail)
        }
        _ => {}
    }
}
