//! Since when a client has covered each path, which is the start of its `join_time`.

use std::ops::Range;

use rangemap::RangeMap;

use crate::{Path, Prefix, Scope, Timestamp};

/// Bounds the memory of one session. Paths that do not fit count from the last addition that did not.
const MAX_RANGE_COUNT: usize = 1024;

#[derive(Debug, Default)]
pub(super) struct RequestTimes {
    by_path: RangeMap<(Scope, Path), Timestamp>,
    last_overflow_at: Timestamp,
}

impl RequestTimes {
    /// Records `now` for the paths within `prefix` that were not covered.
    pub fn insert_prefix(&mut self, now: Timestamp, scope: Scope, prefix: &Prefix) {
        if self.by_path.len() < MAX_RANGE_COUNT {
            let new_paths = Vec::from_iter(self.by_path.gaps(&prefix.to_scope_range(scope)));
            self.by_path.extend(new_paths.into_iter().map(|paths| (paths, now)));
        } else {
            self.last_overflow_at = now;
        }
    }

    /// Forgets `paths`, which must not be empty.
    pub fn remove_paths(&mut self, scope: Scope, paths: &Range<Path>) {
        self.by_path.remove((scope, paths.start.clone())..(scope, paths.end.clone()));
    }

    pub fn get_request_time(&self, scope: Scope, path: &Path) -> Timestamp {
        self.by_path.get(&(scope, path.clone())).copied().unwrap_or(self.last_overflow_at)
    }
}
