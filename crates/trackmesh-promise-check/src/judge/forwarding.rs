//! P3 and P6 on every link: a relay sends only what a subscriber behind the link has requested within
//! the last 2 s, and receives nothing twice.

use std::collections::{BTreeSet, HashMap};

use super::intervals::ALL_TIME;
use super::{CONVERGENCE_TIMEOUT, Evidence, Rule, Violation};
use crate::history::Sample;
use crate::plan::{LOAD_PREFIX, Node, is_covered};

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

/// Checks the last sample of each relay before the first fault or path change.
pub fn check_duplicate_traffic(evidence: &Evidence, violations: &mut Vec<Violation>) {
    let (plan, history) = (evidence.plan, evidence.history);
    let mut deadline = history.faults.first().map_or(ALL_TIME.end, |&(time, _)| time);
    // Without a fault, only a lack of capacity is a reason to change a path.
    if plan.links.iter().any(|link| link.bit_rate.is_some()) {
        let sample_pairs = history.samples.iter().flat_map(|samples| samples.array_windows());
        let changes = sample_pairs
            .filter(|[before, after]| before.counters.upstream_changes < after.counters.upstream_changes);
        deadline = changes.map(|[before, _]| before.period.start).fold(deadline, f64::min);
    }
    let publications = plan.publications.iter().zip(&history.publications);
    let published_bytes: usize = publications
        .map(|(publication, record)| {
            publication.format.frame_bytes * record.frame_times.partition_point(|&time| time < deadline)
        })
        .sum();

    for (relay, samples) in history.samples.iter().enumerate() {
        let Some(sample) = samples.iter().rfind(|sample| sample.period.end < deadline) else { continue };
        let (received_bytes, duplicate_bytes) =
            (sample.counters.payload_bytes_received, sample.counters.duplicate_bytes_received);
        if duplicate_bytes > 0 || (plan.load_clients.is_empty() && received_bytes > published_bytes as u64) {
            let detail = format!(
                "{} had received {received_bytes} of {published_bytes} published bytes by {:.2} s, and counted \
                 {duplicate_bytes} as duplicates",
                Node::Relay(relay),
                sample.period.end,
            );
            violations.push(Violation::new(Rule::DuplicateTraffic, detail));
        }
    }
}
