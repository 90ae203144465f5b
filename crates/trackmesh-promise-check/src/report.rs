//! Formats the result of a case.

use std::collections::HashMap;

use crate::history::History;
use crate::judge::Violation;
use crate::payload::FrameId;

/// Describes a run in figures, none of which is judged.
///
/// A stall is how much longer two consecutive frames were apart on arrival than on publication.
pub fn format_measurements(history: &History) -> String {
    let (mut frame_count, mut max_stall, mut max_lag) = (0, 0.0_f64, 0.0_f64);
    for record in &history.subscribers {
        let mut previous_frames = HashMap::new();
        for (time, event) in &record.events {
            let Some(frame) = event.get_frame_id() else { continue };
            let Some(send_time) = history.get_send_time(frame) else { continue };
            let lag = time - send_time;
            frame_count += 1;
            max_lag = max_lag.max(lag);
            if let Some((FrameId { index, .. }, previous_lag)) =
                previous_frames.insert(frame.publication, (frame, lag))
                && index + 1 == frame.index
            {
                max_stall = max_stall.max(lag - previous_lag);
            }
        }
    }
    let mut text = format!(
        "{frame_count} frames, worst stall {max_stall:.2} s, worst lag {max_lag:.2} s, {} reconnects",
        history.reconnect_count
    );
    if history.failed_load_client_count > 0 {
        text += &format!(", {} load clients failed", history.failed_load_client_count);
    }
    text
}

pub fn format_violation(violation: &Violation) -> String {
    format!("{} {:?}: {}", violation.promise, violation.rule, violation.detail)
}

/// Returns one line for each promise and rule in the sorted `violations`.
pub fn summarize_violations(violations: &[Violation]) -> Vec<String> {
    let groups = violations.chunk_by(|left, right| (left.promise, left.rule) == (right.promise, right.rule));
    groups.map(|group| format!("{} (1 of {})", format_violation(&group[0]), group.len())).collect()
}
