//! P1 for a path with two sources. Only the source that is not selected may be lost, so subscribers
//! that can reach both must not get different ones.

use std::collections::BTreeMap;

use super::interest::Subscription;
use super::intervals::Intervals;
use super::{Evidence, Rule, Violation};
use crate::plan::{Node, Seconds};

/// For this long, two subscribers may get different sources.
const SOURCE_SWITCH_DURATION: Seconds = 3.0;

pub fn check_sources(evidence: &Evidence, violations: &mut Vec<Violation>) {
    let mut selections = Vec::new();
    for subscription in
        evidence.subscriptions.iter().filter(|subscription| subscription.publications.len() > 1)
    {
        let selected_times = compute_selected_times(evidence, subscription);
        selections.extend(
            selected_times.into_iter().map(|(source, times)| (subscription, Node::Publisher(source), times)),
        );
    }
    for (index, (subscription, source, times)) in selections.iter().enumerate() {
        for (other, other_source, other_times) in &selections[..index] {
            if subscription.path != other.path || source == other_source {
                continue;
            }
            let subscribers = [subscription.subscriber, other.subscriber].map(Node::Subscriber);
            let mut conflicts = times.intersection(other_times);
            for subscriber in subscribers {
                for &publisher in [source, other_source] {
                    conflicts =
                        conflicts.intersection(&evidence.get_connectivity(publisher, subscriber).live_times);
                }
            }
            for period in conflicts.iter().filter(|period| period.end - period.start > SOURCE_SWITCH_DURATION)
            {
                let detail = format!(
                    "got {source} during {period:.2?} s, while {} got {other_source}",
                    subscribers[1]
                );
                violations.push(Violation::in_subscription(
                    Rule::DifferentSources,
                    subscription,
                    period.start,
                    &detail,
                ));
            }
        }
    }
}

/// Returns, for each publisher, the periods of send times in which the subscriber got its frames.
fn compute_selected_times(evidence: &Evidence, subscription: &Subscription) -> BTreeMap<usize, Intervals> {
    let frames: Vec<_> = subscription
        .list_frames()
        .filter_map(|(_, frame)| {
            Some((evidence.history.get_send_time(frame)?, evidence.get_publisher(frame)))
        })
        .collect();
    let mut periods: BTreeMap<usize, Vec<_>> = BTreeMap::new();
    for run in frames.chunk_by(|left, right| left.1 == right.1) {
        periods.entry(run[0].1).or_default().push(run[0].0..run[run.len() - 1].0);
    }
    periods.into_iter().map(|(publisher, periods)| (publisher, periods.into_iter().collect())).collect()
}
