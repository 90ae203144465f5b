//! A process that exits without cause breaks P1 for everything that it would have carried.

use super::{Evidence, Rule, Violation};
use crate::history::Exit;
use crate::plan::Node;

pub fn check_exits(evidence: &Evidence, violations: &mut Vec<Violation>) {
    for &Exit { time, node, code } in &evidence.history.exits {
        let is_due = |due_time: Option<f64>| due_time.is_some_and(|due_time| due_time <= time);
        let is_finished = match node {
            Node::Relay(_) => false,
            Node::Subscriber(subscriber) => is_due(evidence.interests[subscriber].invalid_edit_time),
            Node::Publisher(publisher) => {
                let mut publications = evidence.plan.publications.iter().zip(&evidence.history.publications);
                publications.all(|(publication, record)| {
                    publication.publisher != publisher || is_due(record.end_time)
                })
            }
        };
        if !is_finished && evidence.network.get_running_times(node).find_range(time).is_some() {
            violations.push(Violation::new(
                Rule::UnexpectedExit,
                format!("{node}: exit code {code:?} at {time:.2} s"),
            ));
        }
    }
}
