//! Formats the result of a case.

use std::collections::HashMap;

use crate::history::History;
use crate::payload::FrameId;
use crate::plan::{Plan, Seconds};
use crate::verify::Violation;

/// Describes a run in figures, none of which is judged.
///
/// A stall is how much longer two consecutive frames were apart on arrival than on publication. A source
/// switch is the time between the frames of two publishers of a path, if the first had several frames.
pub fn format_measurements(plan: &Plan, history: &History) -> String {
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
    if let Some(duration) = list_source_switches(plan, history).into_iter().reduce(f64::max) {
        text += &format!(", worst source switch {duration:.2} s");
    }
    if history.failed_load_client_count > 0 {
        text += &format!(", {} load clients failed", history.failed_load_client_count);
    }
    text
}

fn list_source_switches(plan: &Plan, history: &History) -> Vec<Seconds> {
    let get_publisher =
        |frame: FrameId| plan.publications.get(frame.publication).map(|entry| entry.publisher);
    let mut durations = Vec::new();
    for record in &history.subscribers {
        let mut previous_frames = HashMap::new();
        for (time, event) in &record.events {
            if let Some(((path, _), frame)) = event.get_track().zip(event.get_frame_id())
                && let Some((previous_time, previous)) = previous_frames.insert(path, (time, frame))
                && previous.index > 0
                && get_publisher(previous) != get_publisher(frame)
            {
                durations.push(time - previous_time);
            }
        }
    }
    durations
}

pub fn format_violation(violation: &Violation) -> String {
    format!("{} {:?}: {}", violation.promise, violation.rule, violation.detail)
}

/// Returns one line for each promise and rule in the sorted `violations`.
pub fn summarize_violations(violations: &[Violation]) -> Vec<String> {
    let groups = violations.chunk_by(|left, right| (left.promise, left.rule) == (right.promise, right.rule));
    groups.map(|group| format!("{} (1 of {})", format_violation(&group[0]), group.len())).collect()
}
