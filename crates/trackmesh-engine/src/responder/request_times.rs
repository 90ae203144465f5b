//! Since when a client has covered each path, which is the start of its `join_time`.

use std::collections::hash_map::Entry;
use std::ops::Range;

use rangemap::RangeMap;

use super::Responder;
use crate::collections::HashMap;
use crate::context::Context;
use crate::store::{Track, TrackId};
use crate::wire::Edit;
use crate::{Path, Prefix, Scope, Timestamp};

/// Bounds the memory of one session. Paths that do not fit count from the last addition that did not.
const MAX_RANGE_COUNT: usize = 1024;

/// An edit with more pairs of an added and a removed prefix counts as nested without a comparison.
const MAX_COMPARED_PAIRS: usize = 256;

#[derive(Debug, Default)]
pub(super) struct RequestTimes {
    /// The members of the interest set whose paths all have one time. Hashing takes a third of the cache misses.
    by_prefix: HashMap<Prefix, (Scope, Timestamp)>,
    /// A copy of the entry that the latest edit has added to `by_prefix`. Most lookups are for its tracks.
    newest: Option<(Scope, Prefix, Timestamp)>,
    /// All other paths.
    by_path: RangeMap<(Scope, Path), Timestamp>,
    last_overflow_at: Timestamp,
    /// Whether the current edit may keep some of the coverage of a removed prefix.
    is_nested_edit: bool,
}

impl RequestTimes {
    /// Precedes the cut of `edit`.
    pub fn start_edit(&mut self, edit: &Edit) {
        self.newest = None;
        let is_large = edit.add.len() * edit.remove.len() > MAX_COMPARED_PAIRS;
        self.is_nested_edit = is_large
            || edit.add.iter().any(|added| edit.remove.iter().any(|removed| added.overlaps(removed)));
        if !self.is_nested_edit {
            return;
        }
        let prefixes = if edit.remove.len() > self.by_prefix.len() {
            Vec::from_iter(self.by_prefix.keys().cloned())
        } else {
            edit.remove.clone()
        };
        for prefix in prefixes {
            if let Some(time) = self.remove_prefix(edit.scope, &prefix) {
                self.by_path.insert(prefix.to_scope_range(edit.scope), time);
            }
        }
    }

    fn remove_prefix(&mut self, scope: Scope, prefix: &Prefix) -> Option<Timestamp> {
        match self.by_prefix.entry(prefix.clone()) {
            Entry::Occupied(entry) if entry.get().0 == scope => Some(entry.remove().1),
            _ => None,
        }
    }

    /// Records `now` for the paths within `prefix` that were not covered.
    pub fn insert_prefix(&mut self, now: Timestamp, scope: Scope, prefix: &Prefix) {
        if self.by_prefix.len() + self.by_path.len() >= MAX_RANGE_COUNT {
            self.last_overflow_at = now;
        } else if !self.is_nested_edit
            && let Entry::Vacant(entry) = self.by_prefix.entry(prefix.clone())
        {
            entry.insert((scope, now));
            self.newest = Some((scope, prefix.clone(), now));
        } else {
            let new_paths = Vec::from_iter(self.by_path.gaps(&prefix.to_scope_range(scope)));
            self.by_path.extend(new_paths.into_iter().map(|paths| (paths, now)));
        }
    }

    /// Forgets `paths`, which must not be empty. Unless the edit is nested, they are those of one removed prefix.
    pub fn remove_paths(&mut self, scope: Scope, paths: &Range<Path>) {
        if self.is_nested_edit || self.remove_prefix(scope, &paths.start).is_none() {
            self.by_path.remove((scope, paths.start.clone())..(scope, paths.end.clone()));
        }
    }

    pub fn get_request_time(&self, scope: Scope, path: &Path) -> Timestamp {
        if let Some(entry) = self.newest.as_ref().filter(|entry| entry.0 == scope && entry.1.contains(path)) {
            return entry.2;
        }
        let mut entries = path.ancestor_keys().filter_map(|key| self.by_prefix.get(key));
        let time = entries.find(|entry| entry.0 == scope).map(|entry| entry.1);
        time.or_else(|| self.by_path.get(&(scope, path.clone())).copied()).unwrap_or(self.last_overflow_at)
    }
}

/// A subscriber's request for every record of one track.
pub struct TrackSubscription {
    pub requested_at: Timestamp,
    /// When its live stream last started.
    pub routed_at: Timestamp,
}

impl Responder {
    /// Returns since when a subscriber has covered `path`, which it must cover in `scope`.
    pub fn get_request_time(&self, scope: Scope, path: &Path) -> Timestamp {
        self.request_times.get_request_time(scope, path)
    }

    /// Returns `None` unless the peer is a subscriber that has a live stream of `track`, and has not asked to skip.
    pub fn find_subscription(
        &self,
        context: &Context,
        id: TrackId,
        track: &Track,
    ) -> Option<TrackSubscription> {
        let cursor = self.cursors.get(id).filter(|cursor| {
            self.policy.measures_joins
                && self.policy.max_lag.min(cursor.routes.get_max_lag())
                    >= context.timers.get_default_max_lag()
        })?;
        let request_times =
            cursor.routes.iter_live_scopes().map(|scope| self.get_request_time(scope, &track.path));
        Some(TrackSubscription { requested_at: request_times.min()?, routed_at: cursor.changed_at })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::PrefixSet;
    use crate::interest::{Cut, CutStep, DirectionState};

    #[test]
    fn each_path_counts_from_the_edit_that_covered_it() {
        let paths = ["/", "/a", "/b", "/a/a", "/a/b", "/b/a", "/b/b", "/a/a/a", "/a/a/b", "/b/b/b"]
            .map(|text| text.parse::<Path>().unwrap());
        let (mut times, mut state, mut rng) =
            (RequestTimes::default(), DirectionState::default(), fastrand::Rng::with_seed(1));
        let mut expected = BTreeMap::new();
        for now in (1..5_000).map(Timestamp::from_micros) {
            let scope = Scope(rng.u64(1..3));
            let interest = PrefixSet::from_iter(paths.iter().filter(|_| rng.u8(..5) == 0).cloned());
            let edit = Edit::between(scope, state.get_interest().get(scope), &interest);
            times.start_edit(&edit);
            let mut cut = Cut::new(edit);
            loop {
                match state.advance_cut(&mut cut).unwrap() {
                    Some(CutStep::Uncovered(paths)) if !paths.is_empty() => times.remove_paths(scope, &paths),
                    Some(CutStep::Added(prefix)) => times.insert_prefix(now, scope, &prefix),
                    Some(CutStep::Finished) => break,
                    _ => {}
                }
            }
            for path in &paths {
                if interest.covers(path) {
                    assert_eq!(
                        times.get_request_time(scope, path),
                        *expected.entry((scope, path)).or_insert(now)
                    );
                } else {
                    expected.remove(&(scope, path));
                }
            }
        }
    }
}
