//! The trace's interest edits, by subscriber and by relay.

use std::sync::{Arc, OnceLock};

use rustc_hash::{FxHashMap, FxHashSet};
use trackmesh_trace::path::list_covering_prefixes;
use trackmesh_trace::{Action, Micros, Prefixes, Trace};

use super::{Interval, append_interval};

struct Edit {
    event_index: usize,
    /// From this edit to the subscriber's next one.
    interval: Interval,
    prefixes: Prefixes,
}

#[derive(Default)]
struct RelayDemand {
    /// The subscribers whose first relay this is.
    subscribers: Vec<usize>,
    /// The intervals in which any of them requests each prefix.
    intervals: OnceLock<FxHashMap<Arc<str>, Vec<Interval>>>,
}

pub(crate) struct EditIndex {
    /// Indexed by subscriber.
    edits: Vec<Vec<Edit>>,
    /// Indexed by relay.
    demands: Vec<RelayDemand>,
}

impl EditIndex {
    pub fn new(trace: &Trace) -> Self {
        let mut edits: Vec<Vec<Edit>> = trace.subscribers.iter().map(|_| Vec::new()).collect();
        for (event_index, event) in trace.events.iter().enumerate() {
            if let Action::Interest { subscriber, prefixes } = &event.action {
                if let Some(previous) = edits[*subscriber].last_mut() {
                    previous.interval.end = event.at;
                }
                edits[*subscriber].push(Edit {
                    event_index,
                    interval: event.at..Micros::MAX,
                    prefixes: prefixes.clone(),
                });
            }
        }
        let mut demands: Vec<RelayDemand> = trace.relays.iter().map(|_| RelayDemand::default()).collect();
        for (subscriber, client) in trace.subscribers.iter().enumerate() {
            demands[client.relays[0]].subscribers.push(subscriber);
        }
        Self { edits, demands }
    }

    /// Returns the index of an edit among the trace's events, or `None` if it is not in the trace.
    pub fn find_event_index(&self, subscriber: usize, at: Micros, prefixes: &Prefixes) -> Option<usize> {
        let edits = &self.edits[subscriber];
        let later_edits = &edits[edits.partition_point(|edit| edit.interval.start < at)..];
        let mut candidates = later_edits.iter().take_while(|edit| edit.interval.start == at);
        candidates.find(|edit| edit.prefixes == *prefixes).map(|edit| edit.event_index)
    }

    /// Returns the time and the set of the subscriber's last edit up to `until`.
    pub fn find_last_edit(&self, subscriber: usize, until: Micros) -> (Micros, Prefixes) {
        self.edits[subscriber]
            .iter()
            .rfind(|edit| edit.interval.start <= until)
            .map(|edit| (edit.interval.start, edit.prefixes.clone()))
            .unwrap_or_default()
    }

    /// Returns the prefixes that `subscriber` requests at any time in `interval`.
    pub fn list_prefixes_during(&self, subscriber: usize, interval: &Interval) -> FxHashSet<&str> {
        let edits = &self.edits[subscriber];
        edits[edits.partition_point(|edit| edit.interval.end < interval.start)..]
            .iter()
            .take_while(|edit| edit.interval.start < interval.end)
            .flat_map(|edit| edit.prefixes.iter().map(|prefix| &**prefix))
            .collect()
    }

    /// Returns whether subscribers of `relay` covered `path` both just before `since` and just
    /// before `at`.
    pub fn is_covered_at_relay(&self, relay: usize, path: &str, since: Micros, at: Micros) -> bool {
        let demand = self.get_relay_demand(relay);
        [since, at].into_iter().all(|time| {
            list_covering_prefixes(path).filter_map(|prefix| demand.get(prefix)).any(|intervals| {
                let index = intervals.partition_point(|interval| interval.end < time);
                intervals.get(index).is_some_and(|interval| interval.start < time)
            })
        })
    }

    /// Builds the table on first use, because a host needs it only for its own relays.
    pub fn get_relay_demand(&self, relay: usize) -> &FxHashMap<Arc<str>, Vec<Interval>> {
        let demand = &self.demands[relay];
        demand.intervals.get_or_init(|| {
            let mut edits: Vec<&Edit> =
                demand.subscribers.iter().flat_map(|subscriber| &self.edits[*subscriber]).collect();
            edits.sort_by_key(|edit| edit.event_index);
            let mut intervals: FxHashMap<Arc<str>, Vec<Interval>> = FxHashMap::default();
            for edit in edits {
                for prefix in edit.prefixes.iter() {
                    append_interval(intervals.entry(prefix.clone()).or_default(), edit.interval.clone(), 0);
                }
            }
            intervals
        })
    }
}
