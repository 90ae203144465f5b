//! P3: when nothing is in flight, both ends of a session have the same interest set and routes.

use std::collections::BTreeSet;
use std::fmt::Debug;
use std::ops::Range;

use super::intervals::Intervals;
use super::{CONVERGENCE_TIMEOUT, Evidence, Rule, Violation};
use crate::history::{Flow, Session};
use crate::plan::{Node, Seconds};

/// The two ends are not read at the same instant, so a value counts only if this many samples show it.
const MIN_SAMPLE_COUNT: usize = 3;

pub fn check_agreement(evidence: &Evidence, violations: &mut Vec<Violation>) {
    for period in compute_quiescent_times(evidence).iter() {
        for (sender, receiver) in evidence.plan.links.iter().flat_map(|link| link.list_directions()) {
            let outbound = list_flows(evidence, sender, receiver, &period, |session| &session.outbound);
            let inbound = list_flows(evidence, receiver, sender, &period, |session| &session.inbound);
            let difference = if let Node::Subscriber(subscriber) = receiver {
                compare_with_request(evidence, sender, subscriber, &period)
            } else {
                compare_ends(&outbound, &inbound, |flow| flow.interest.clone()).or_else(|| {
                    compare_ends(&outbound, &inbound, |flow| (flow.route_count, flow.route_digest.clone()))
                })
            };
            if let Some(difference) = difference {
                let detail = format!("{sender} to {receiver} during {period:.2?} s: {difference}");
                violations.push(Violation::new(Rule::Disagreement, detail));
            }
        }
    }
}

/// A subscriber has no admin API, so its end is its last request. A session with no interest is a standby,
/// provided that another relay of the list has some.
fn compare_with_request(
    evidence: &Evidence,
    relay: Node,
    subscriber: usize,
    period: &Range<Seconds>,
) -> Option<String> {
    let node = Node::Subscriber(subscriber);
    let find_prefixes = |relay| {
        let flows = list_flows(evidence, relay, node, period, |session| &session.outbound);
        find_stable_value(&flows, |flow| {
            BTreeSet::from_iter(flow.interest.iter().map(|entry| entry.prefix.clone()))
        })
    };
    // A relay with too few samples may have any interest.
    let may_be_active = |relay| {
        find_prefixes(relay).is_none_or(|session| session.is_some_and(|prefixes| !prefixes.is_empty()))
    };
    let prefixes = find_prefixes(relay)??;
    if prefixes.is_empty()
        && evidence.plan.list_links(node).any(|(_, link)| may_be_active(Node::Relay(link.relay)))
    {
        return None;
    }
    let request = evidence.interests[subscriber].list_requests(period.clone()).next();
    describe_difference(Some(Some(&prefixes)), Some(request.map(|request| &request.prefixes)))
}

/// Returns the times that are not shortly after an edit, a fault, or the start or end of a track.
fn compute_quiescent_times(evidence: &Evidence) -> Intervals {
    let history = evidence.history;
    let edit_times = history.subscribers.iter().flat_map(|record| &record.edit_times);
    let route_times = history
        .publications
        .iter()
        .flat_map(|record| record.frame_times.first().into_iter().chain(&record.end_time));
    let changes = edit_times.chain(route_times).map(|&time| time..time + CONVERGENCE_TIMEOUT);
    evidence.compute_disrupted_times().union(&changes.collect()).complement()
}

/// Lists what each sample of `node` within `period` says of its session with `peer`, if it has one.
fn list_flows<'a>(
    evidence: &'a Evidence,
    node: Node,
    peer: Node,
    period: &Range<Seconds>,
    select_flow: fn(&Session) -> &Flow,
) -> Vec<Option<&'a Flow>> {
    let samples = evidence.get_samples(node).iter();
    let samples =
        samples.filter(|sample| period.start <= sample.period.start && sample.period.end <= period.end);
    samples.map(|sample| sample.find_session(peer).map(select_flow)).collect()
}

fn compare_ends<T: Debug + PartialEq>(
    outbound: &[Option<&Flow>],
    inbound: &[Option<&Flow>],
    get_value: fn(&Flow) -> T,
) -> Option<String> {
    describe_difference(find_stable_value(outbound, get_value), find_stable_value(inbound, get_value))
}

/// Returns the value that all `flows` share. The inner `None` is the absence of a session.
fn find_stable_value<T: PartialEq>(flows: &[Option<&Flow>], get_value: fn(&Flow) -> T) -> Option<Option<T>> {
    let value = flows.get(MIN_SAMPLE_COUNT - 1)?.map(get_value);
    flows.iter().all(|flow| flow.map(get_value) == value).then_some(value)
}

fn describe_difference<T: Debug + PartialEq>(
    sender_value: Option<T>,
    receiver_value: Option<T>,
) -> Option<String> {
    let (sender_value, receiver_value) = sender_value.zip(receiver_value)?;
    (sender_value != receiver_value)
        .then(|| format!("the sender has {sender_value:?}, the receiver {receiver_value:?}"))
}
