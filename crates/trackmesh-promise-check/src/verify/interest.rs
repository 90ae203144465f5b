//! What each subscriber requested, and its events divided by path and period of interest.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use super::intervals::ALL_TIME;
use crate::history::{Event, History};
use crate::payload::FrameId;
use crate::plan::{Edit, Fault, Node, Plan, Seconds, is_covered};

/// The interest sets of one subscriber.
pub struct Interest {
    /// One for each valid edit.
    pub requests: Vec<Request>,
    /// The time of an invalid edit, which ends the last request.
    pub invalid_edit_time: Option<Seconds>,
}

pub struct Request {
    pub period: Range<Seconds>,
    pub prefixes: BTreeSet<String>,
}

/// One subscriber's unbroken interest in one path, across any number of edits.
pub struct Subscription<'a> {
    pub subscriber: usize,
    pub path: &'a str,
    pub period: Range<Seconds>,
    /// The times of the edits whose old and new sets both cover the path.
    pub edit_times: Vec<Seconds>,
    /// The indices of all publications of the path.
    pub publications: Vec<usize>,
    pub events: Vec<&'a (Seconds, Event)>,
}

impl Interest {
    pub fn new(plan: &Plan, history: &History, subscriber: usize) -> Self {
        let mut interest = Self { requests: Vec::new(), invalid_edit_time: None };
        let kill =
            history.faults.iter().find(|(_, fault)| *fault == Fault::Kill(Node::Subscriber(subscriber)));
        let end_time = kill.map_or(ALL_TIME.end, |&(time, _)| time);
        let edits =
            history.subscribers[subscriber].edit_times.iter().zip(&plan.subscribers[subscriber].edits);
        for (&time, (_, edit)) in edits.take_while(|&(&time, _)| time < end_time) {
            let mut prefixes = BTreeSet::new();
            if let Some(previous) = interest.requests.last_mut() {
                previous.period.end = time;
                prefixes.clone_from(&previous.prefixes);
            }
            let Some(prefixes) = apply_edit(prefixes, edit) else {
                interest.invalid_edit_time = Some(time);
                break;
            };
            interest.requests.push(Request { period: time..end_time, prefixes });
        }
        interest
    }

    /// Lists the requests that were in force at some time in `period`.
    pub fn list_requests(&self, period: Range<Seconds>) -> impl Iterator<Item = &Request> {
        self.requests
            .iter()
            .filter(move |request| request.period.start < period.end && period.start < request.period.end)
    }

    pub fn list_subscriptions<'a>(
        &self,
        plan: &'a Plan,
        history: &'a History,
        subscriber: usize,
    ) -> Vec<Subscription<'a>> {
        let mut paths: BTreeMap<&str, (Vec<usize>, Vec<_>)> = BTreeMap::new();
        for (index, publication) in plan.publications.iter().enumerate() {
            paths.entry(&publication.path).or_default().0.push(index);
        }
        for entry @ (_, (_, event)) in list_events_by_request(history, subscriber) {
            if let Event::PrefixGap { prefix } = event {
                let covered_paths = paths.iter_mut().filter(|(path, _)| is_covered(path, prefix));
                covered_paths.for_each(|(_, (_, events))| events.push(entry));
            } else if let Some((_, events)) = event.get_track().and_then(|(path, _)| paths.get_mut(path)) {
                events.push(entry);
            }
        }

        let mut subscriptions = Vec::new();
        for (path, (publications, events)) in paths {
            let covering: Vec<_> =
                (0..self.requests.len()).filter(|&index| self.requests[index].covers_path(path)).collect();
            for indices in covering.chunk_by(|&left, &right| left + 1 == right) {
                let (first, last) = (indices[0], indices[indices.len() - 1]);
                let events =
                    events.iter().filter(|(request, _)| (Some(first)..=Some(last)).contains(request));
                subscriptions.push(Subscription {
                    subscriber,
                    path,
                    period: self.requests[first].period.start..self.requests[last].period.end,
                    edit_times: indices[1..].iter().map(|&index| self.requests[index].period.start).collect(),
                    publications: publications.clone(),
                    events: events.map(|&(_, event)| event).collect(),
                });
            }
        }
        subscriptions
    }
}

impl Request {
    pub fn covers_path(&self, path: &str) -> bool {
        self.prefixes.iter().any(|prefix| is_covered(path, prefix))
    }
}

impl Subscription<'_> {
    /// Lists the received frames, each with its index in `events`.
    pub fn list_frames(&self) -> impl Iterator<Item = (usize, FrameId)> {
        self.events.iter().enumerate().filter_map(|(index, (_, event))| Some((index, event.get_frame_id()?)))
    }
}

/// Pairs each event of `subscriber` with the index of the last request that had been applied by then.
pub fn list_events_by_request(
    history: &History,
    subscriber: usize,
) -> impl Iterator<Item = (Option<usize>, &(Seconds, Event))> {
    history.subscribers[subscriber].events.iter().scan(0_usize, |applied_count, entry| {
        *applied_count += usize::from(matches!(entry.1, Event::EditApplied { .. }));
        Some((applied_count.checked_sub(1), entry))
    })
}

/// Returns the resulting set, or `None` if `edit` removes an unknown prefix or leaves nested ones.
fn apply_edit(mut prefixes: BTreeSet<String>, edit: &Edit) -> Option<BTreeSet<String>> {
    match edit {
        Edit::Interest { prefixes } => Some(remove_nested_prefixes(&prefixes.iter().cloned().collect())),
        Edit::Raw { remove, add } => {
            let is_valid = remove.iter().all(|prefix| prefixes.remove(prefix))
                && add.iter().all(|prefix| prefixes.insert(prefix.clone()))
                && remove_nested_prefixes(&prefixes) == prefixes;
            is_valid.then_some(prefixes)
        }
    }
}

fn remove_nested_prefixes(prefixes: &BTreeSet<String>) -> BTreeSet<String> {
    let is_nested =
        |prefix: &String| prefixes.iter().any(|other| other != prefix && is_covered(prefix, other));
    prefixes.iter().filter(|prefix| !is_nested(prefix)).cloned().collect()
}
