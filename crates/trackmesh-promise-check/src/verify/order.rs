//! P1 and P2 for frames that arrived: each is unaltered, arrives once, and arrives in order.

use std::collections::{HashMap, HashSet};

use super::interest::Subscription;
use super::{Evidence, Rule, Violation};
use crate::history::Event;
use crate::plan::Seconds;

pub fn check_order(evidence: &Evidence, violations: &mut Vec<Violation>) {
    for subscription in &evidence.subscriptions {
        let mut errors = list_frame_errors(evidence, subscription);
        errors.sort_by_key(|&(rule, _)| rule);
        for errors in errors.chunk_by(|left, right| left.0 == right.0) {
            let (rule, (time, event)) = errors[0];
            let detail =
                format!("{} frames, the first at {time:.2} s: {}", errors.len(), serde_json::json!(event));
            violations.push(Violation::in_subscription(rule, subscription, *time, &detail));
        }
    }
}

fn list_frame_errors<'a>(
    evidence: &Evidence,
    subscription: &Subscription<'a>,
) -> Vec<(Rule, &'a (Seconds, Event))> {
    let mut errors = Vec::new();
    let mut received = HashSet::new();
    let mut next_indices = HashMap::new();
    let mut newest_epoch_start = Seconds::NEG_INFINITY;
    for &entry in &subscription.events {
        let Event::Frame { group, frame: index_in_group, payload, .. } = entry.1 else { continue };
        let Some(frame) = payload.filter(|&frame| {
            subscription.publications.contains(&frame.publication)
                && evidence.history.get_send_time(frame).is_some()
                && {
                    let group_frames = evidence.plan.publications[frame.publication].format.group_frames;
                    (group, index_in_group) == (frame.index / group_frames, frame.index % group_frames)
                }
        }) else {
            errors.push((Rule::AlteredFrame, entry));
            continue;
        };
        let record = &evidence.history.publications[frame.publication];
        let next_index = next_indices.insert(frame.publication, frame.index + 1).unwrap_or(0);
        if !received.insert(frame) {
            errors.push((Rule::Duplicate, entry));
        } else if frame.index < next_index
            || (frame.index > next_index && index_in_group > 0)
            || record.end_time.is_some_and(|end_time| end_time <= newest_epoch_start)
        {
            errors.push((Rule::OutOfOrder, entry));
        }
        newest_epoch_start = newest_epoch_start.max(record.frame_times[0]);
    }
    errors
}
