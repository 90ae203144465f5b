//! P3 and P6 on every link: a relay sends only what a subscriber behind the link has requested within
//! the last 2 s, and receives nothing twice.

use std::collections::{BTreeSet, HashMap};
use std::ops::Range;

use super::{CONVERGENCE_TIMEOUT, Evidence, Rule, Violation};
use crate::history::{Counters, Sample};
use crate::plan::{LOAD_PREFIX, Node, Seconds, is_covered};

/// How long after a path change the old path may still have records in flight.
const PATH_CHANGE_DURATION: Seconds = 0.5;

pub fn check_sends(evidence: &Evidence, violations: &mut Vec<Violation>) {
    let disrupted_times = evidence.compute_disrupted_times();
    for (sender, receiver) in evidence.plan.links.iter().flat_map(|link| link.list_directions()) {
        let downstream_nodes = evidence.network.list_reachable_nodes(receiver, sender);
        let violation = evidence.get_samples(sender).array_windows().find_map(|[before, after]| {
            let period = before.period.start..after.period.end;
            if disrupted_times.overlaps(period.clone()) {
                return None;
            }
            let mut prefixes = BTreeSet::from([LOAD_PREFIX]);
            for node in &downstream_nodes {
                if let Node::Subscriber(subscriber) = *node {
                    let requests = evidence.interests[subscriber]
                        .list_requests(period.start - CONVERGENCE_TIMEOUT..period.end);
                    prefixes.extend(requests.flat_map(|request| &request.prefixes).map(String::as_str));
                }
            }
            let is_requested = |path: &str| prefixes.iter().any(|prefix| is_covered(path, prefix));
            let (rule, subject) = find_excess(evidence, before, after, receiver, is_requested)?;
            Some(Violation::new(rule, format!("{sender} to {receiver} during {period:.2?} s: {subject}")))
        });
        violations.extend(violation);
    }
}

/// Finds a send to `receiver` between two samples, or a prefix of its interest, that nobody requested.
fn find_excess(
    evidence: &Evidence,
    before: &Sample,
    after: &Sample,
    receiver: Node,
    is_requested: impl Fn(&str) -> bool,
) -> Option<(Rule, String)> {
    let (old_flow, new_flow) =
        (&before.find_session(receiver)?.outbound, &after.find_session(receiver)?.outbound);
    let old_cursors: HashMap<_, _> = list_cursors(before, receiver).collect();
    for (track @ (path, _), cursor) in list_cursors(after, receiver) {
        if old_cursors.get(&track).is_some_and(|&old_cursor| old_cursor < cursor) && !is_requested(path) {
            return Some((Rule::LateSend, format!("the cursor of {path} advanced to {cursor}")));
        }
    }
    let plan = evidence.plan;
    if new_flow.frame_count > old_flow.frame_count
        && plan.load_clients.is_empty()
        && !plan.publications.iter().any(|publication| is_requested(&publication.path))
    {
        return Some((
            Rule::LateSend,
            format!("{} frames were sent", new_flow.frame_count - old_flow.frame_count),
        ));
    }
    let entry = new_flow.interest.iter().find(|entry| !is_requested(&entry.prefix))?;
    Some((Rule::StaleInterest, format!("the interest set contains {}", entry.prefix)))
}

/// Lists the cursor toward `receiver` for each path and epoch.
fn list_cursors(sample: &Sample, receiver: Node) -> impl Iterator<Item = ((&str, &str), u64)> {
    let name = receiver.to_string();
    sample.tracks.iter().filter_map(move |track| {
        let route = track.downstreams.iter().find(|route| route.peer == name)?;
        Some(((track.path.as_str(), track.epoch.as_str()), route.cursor))
    })
}

/// Lists the periods around each time at which a relay loses the routes of a publisher that another relay has. A period
/// lasts while the first relay sends its backlog: it sends frames, and receives none.
fn list_origin_changes(evidence: &Evidence) -> Vec<Range<Seconds>> {
    let has_routes = |sample: &Sample, publisher| {
        sample.find_session(Node::Publisher(publisher)).is_some_and(|session| session.inbound.route_count > 0)
    };
    let count_sent_frames =
        |sample: &Sample| -> u64 { sample.sessions.iter().map(|session| session.outbound.frame_count).sum() };
    let mut periods = Vec::new();
    for samples in &evidence.history.samples {
        for (index, [before, after]) in samples.array_windows().enumerate() {
            let next_samples =
                evidence.history.samples.iter().filter_map(|others| {
                    others.iter().find(|other| other.period.start >= after.period.start)
                });
            let has_moved = |publisher| {
                has_routes(before, publisher)
                    && !has_routes(after, publisher)
                    && next_samples.clone().any(|other| has_routes(other, publisher))
            };
            if (0..evidence.plan.publishers.len()).any(has_moved) {
                let backlog_samples = samples[index + 1..].array_windows().take_while(|[first, second]| {
                    first.counters.payload_bytes_received == second.counters.payload_bytes_received
                        && count_sent_frames(first) < count_sent_frames(second)
                });
                let last = backlog_samples.last().map_or(after, |[_, second]| second);
                periods
                    .push(before.period.start - PATH_CHANGE_DURATION..last.period.end + PATH_CHANGE_DURATION);
            }
        }
    }
    periods
}

/// Checks each pair of consecutive samples that is not near a fault or a path change.
pub fn check_duplicate_traffic(evidence: &Evidence, violations: &mut Vec<Violation>) {
    let (plan, history) = (evidence.plan, evidence.history);
    let path_changes = (history.samples.iter().flat_map(|samples| samples.array_windows()))
        .filter(|[before, after]| before.counters.upstream_changes != after.counters.upstream_changes)
        .map(|[before, after]| before.period.start..after.period.end + PATH_CHANGE_DURATION)
        .chain(list_origin_changes(evidence));
    let excused_times = evidence.compute_disrupted_times().union(&path_changes.collect());
    let publications = plan.publications.iter().zip(&history.publications);
    let published_bytes: usize = publications
        .map(|(publication, record)| publication.format.frame_bytes * record.frame_times.len())
        .sum();

    for (relay, samples) in history.samples.iter().enumerate() {
        let violation = samples.array_windows().find_map(|[before, after]| {
            let period = before.period.start..after.period.end;
            let Counters { duplicate_bytes_received, payload_bytes_received, .. } = after.counters;
            let has_counted_duplicate = duplicate_bytes_received > before.counters.duplicate_bytes_received;
            let has_uncounted_duplicate = plan.load_clients.is_empty()
                && history.faults.is_empty()
                && payload_bytes_received > published_bytes as u64 + duplicate_bytes_received;
            (has_uncounted_duplicate || (has_counted_duplicate && !excused_times.overlaps(period.clone())))
                .then(|| {
                    format!(
                        "{} during {period:.2?} s: from {:?} to {:?}, of {published_bytes} published bytes",
                        Node::Relay(relay),
                        before.counters,
                        after.counters,
                    )
                })
        });
        violations.extend(violation.map(|detail| Violation::new(Rule::DuplicateTraffic, detail)));
    }
}
