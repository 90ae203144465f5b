//! Whether the trace supports the reason for which a track ended (P1).

use trackmesh_trace::{Micros, Publication};

use super::context::Context;
use super::missing::Cursor;
use crate::EndReason;
use crate::ViolationKind::FalseEnd;
use crate::checker::Oracle;
use crate::tolerance::{ORDER_TOLERANCE, RECOVERY_TIMEOUT};

/// Checks a delivery that ended at `cursor`. `epochs` are all publications of its path.
pub(super) fn check_end_reason<'a>(
    oracle: &Oracle,
    context: &mut Context,
    cursor: Cursor,
    reason: EndReason,
    epochs: impl Iterator<Item = &'a Publication>,
) {
    let publication = &oracle.trace.publications[cursor.publication];
    let (publisher, now) = (Some(publication.publisher), context.now);
    let detail = format_args!("{} ended as {reason:?}", publication.track);
    let mut other_epochs = epochs
        .filter(|other| other.index != publication.index && other.start <= now + ORDER_TOLERANCE)
        .peekable();
    match reason {
        EndReason::Finished if cursor.next_frame < publication.frame_count => {
            let frame_count = publication.frame_count;
            context.record_violation(
                FalseEnd,
                format_args!("{detail} after {} of {frame_count} frames", cursor.next_frame),
            );
        }
        EndReason::Superseded if other_epochs.peek().is_none() => {
            context.record_violation(FalseEnd, format_args!("{detail}, but has no other epoch"));
        }
        // After its last frame an epoch is silent, so any other may replace it (D10).
        EndReason::Superseded if cursor.next_frame >= publication.frame_count => {}
        // Only an interruption justifies an older epoch. This delay is excused only near a fault.
        EndReason::Superseded
            if !other_epochs.any(|other| oracle.catalog.can_supersede(other, publication)) =>
        {
            context.check_shortfall(
                FalseEnd,
                publisher,
                now..now,
                now + RECOVERY_TIMEOUT + oracle.delay_allowance,
                detail,
            );
        }
        EndReason::Lost => _ = context.check_shortfall(FalseEnd, publisher, now..now, Micros::MAX, detail),
        _ => {}
    }
}
