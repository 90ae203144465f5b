//! Keeps fetches, backfills and encoders' earlier groups from reaching into a period in which this gateway denied a track.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use trackmesh::{Epoch, Path, Prefix, PrefixSet, Subscriber};

/// When each prefix was last allowed again. An origin's `cache_duration` is unknown, so none is forgotten.
#[derive(Clone, Default)]
pub(crate) struct LiftedDenials(Arc<Mutex<HashMap<Prefix, Instant>>>);

impl LiftedDenials {
    pub(super) fn record_change(&self, old_prefixes: &PrefixSet, new_prefixes: &PrefixSet) {
        self.0.lock().extend(
            old_prefixes.compute_edit(new_prefixes).0.into_iter().map(|prefix| (prefix, Instant::now())),
        );
    }

    /// Returns the time since the last lift of a denial of `path`.
    pub(crate) fn get_lift_age(&self, path: &Path) -> Option<Duration> {
        let lift_times = self.0.lock();
        let depths = 0..=path.segments().count();
        depths.filter_map(|depth| lift_times.get(&path.truncate(depth))).max().map(Instant::elapsed)
    }

    /// Requests `groups`, of which those before the last lift count as expired. Returns the `fetch_id`.
    pub(super) fn request_groups(
        &self,
        subscriber: &Subscriber,
        path: Path,
        epoch: Epoch,
        groups: Range<u64>,
    ) -> u64 {
        let lift_age = self.get_lift_age(&path);
        subscriber.request_recent_groups(path, epoch, groups, lift_age)
    }
}
