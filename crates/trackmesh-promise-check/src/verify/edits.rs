//! P3, P5 and P6 as a subscriber sees them: a valid edit is applied and obeyed, and an invalid one
//! closes the session.

use super::interest::list_events_by_request;
use super::{Evidence, Rule, Violation};
use crate::history::Event;
use crate::plan::Node;

pub fn check_edits(evidence: &Evidence, violations: &mut Vec<Violation>) {
    for (subscriber, interest) in evidence.interests.iter().enumerate() {
        let node = Node::Subscriber(subscriber);
        let mut report =
            |rule, detail: String| violations.push(Violation::new(rule, format!("{node}: {detail}")));
        let mut applied_count = 0;
        let mut is_refused = false;
        let mut unrequested_frame = None;
        for (request_index, (time, event)) in list_events_by_request(evidence.history, subscriber) {
            let request = request_index.and_then(|index| interest.requests.get(index));
            match event {
                Event::EditApplied { prefixes } => {
                    applied_count += 1;
                    if let Some(request) = request.filter(|request| request.prefixes != *prefixes) {
                        report(
                            Rule::Disagreement,
                            format!("applied {prefixes:?} at {time:.2} s, expected {:?}", request.prefixes),
                        );
                    }
                }
                Event::Frame { track, .. } if !request.is_some_and(|request| request.covers_path(track)) => {
                    unrequested_frame.get_or_insert((track, time));
                }
                Event::SessionClosed { reason } => {
                    is_refused |= reason == "nested_prefix" || reason == "unknown_prefix"
                }
                _ => {}
            }
        }

        if let Some((track, time)) = unrequested_frame {
            report(Rule::UnrequestedFrame, format!("got {track} at {time:.2} s, outside its interest set"));
        }
        let request_count = interest.requests.len();
        let has_exited = evidence.history.exits.iter().any(|exit| exit.node == node);
        if let Some(time) = interest.invalid_edit_time {
            let is_applied = applied_count > request_count;
            if is_applied || !is_refused || !has_exited {
                let outcome = format!("applied: {is_applied}, refused: {is_refused}, exited: {has_exited}");
                report(Rule::InvalidEditAccepted, format!("the edit at {time:.2} s is invalid; {outcome}"));
            }
        } else if applied_count != request_count && !has_exited {
            report(
                Rule::Disagreement,
                format!("{applied_count} edits were applied, expected {request_count}"),
            );
        }
    }
}
