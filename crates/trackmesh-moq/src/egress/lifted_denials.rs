//! Keeps fetches and backfills from reaching into a period in which this gateway denied a track.

use std::collections::HashMap;
use std::ops::Range;
use std::time::Instant;

use trackmesh::{Epoch, Path, Prefix, PrefixSet, Subscriber};

/// When each prefix was last allowed again. An origin's `cache_duration` is unknown, so none is forgotten.
#[derive(Default)]
pub(super) struct LiftedDenials(HashMap<Prefix, Instant>);

impl LiftedDenials {
    pub(super) fn record_change(&mut self, old_prefixes: &PrefixSet, new_prefixes: &PrefixSet) {
        self.0.extend(
            old_prefixes.compute_edit(new_prefixes).0.into_iter().map(|prefix| (prefix, Instant::now())),
        );
    }

    /// Requests `groups`, of which those before the last lift count as expired. Returns the `fetch_id`.
    pub(super) fn request_groups(
        &self,
        subscriber: &Subscriber,
        path: Path,
        epoch: Epoch,
        groups: Range<u64>,
    ) -> u64 {
        let lift_time =
            (0..=path.segments().count()).filter_map(|depth| self.0.get(&path.truncate(depth))).max();
        subscriber.request_recent_groups(path, epoch, groups, lift_time.map(Instant::elapsed))
    }
}
