//! Since when a client has covered each path, which is the start of its `join_time`.

use std::ops::Range;

use rangemap::RangeMap;

use super::Responder;
use crate::context::Context;
use crate::store::{Track, TrackId};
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

/// A subscriber's request for every record of one track.
pub(crate) struct TrackSubscription {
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
