//! `superseded` is no notice: another delivery must replace the frames that a switch omits (P4).
//!
//! A fault excuses a delay or a reported loss, but never silence, so these rules have no excuse.

use trackmesh_trace::{Micros, to_milliseconds};

use super::context::Context;
use super::history::{Cursor, Entry, History};
use crate::EndReason;
use crate::ViolationKind::SkippedFrames;
use crate::checker::Oracle;
use crate::tolerance::MAX_SWITCH_DURATION;

/// Checks, by publication time, each switch that a later delivery has completed.
pub(super) fn check_switches(oracle: &Oracle, context: &mut Context, history: &History) {
    for (index, entry) in history.entries.iter().enumerate() {
        let Entry::Delivered(cursor @ Cursor { end: Some((_, EndReason::Superseded)), .. }) = entry else {
            continue;
        };
        let publication = &oracle.trace.publications[cursor.publication];
        let omitted_at = publication.get_frame_time(cursor.next_frame);
        let start_times = history.entries[index + 1..].iter().filter_map(|entry| match entry {
            Entry::Delivered(next) => Some(get_start_time(oracle, next)),
            // Only a payload identifies the publication, and so its times.
            Entry::Unidentified(_) => Some(0),
            Entry::Skipped { .. } => None,
        });
        let Some(replaced_at) = start_times.min() else { continue };
        let end_frame = publication.count_frames_due(replaced_at).min(publication.frame_count);
        if end_frame > cursor.next_frame
            && publication.get_frame_time(end_frame - 1)
                > omitted_at + MAX_SWITCH_DURATION + oracle.delay_allowance
        {
            let [start_ms, end_ms] = [omitted_at, replaced_at].map(to_milliseconds);
            let detail = format_args!(
                "{} has no frame and no notice from {start_ms} to {end_ms} ms",
                publication.track
            );
            context.record_violation(SkippedFrames, detail);
        }
    }
}

fn get_start_time(oracle: &Oracle, cursor: &Cursor) -> Micros {
    oracle.trace.publications[cursor.publication].get_frame_time(cursor.first_frame)
}
