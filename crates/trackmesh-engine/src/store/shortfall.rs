//! Detecting a cache that is too small for its traffic.

use std::time::Duration;

use super::TrackStore;
use crate::Timestamp;
use crate::context::Context;

/// A cache that holds less than one retention, so that a break longer than `cached_duration` can lose frames.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
#[non_exhaustive]
pub struct CacheShortfall {
    /// The age of the newest record that has been evicted.
    pub cached_duration: Duration,
    pub retention: Duration,
    /// The limit that caused the eviction.
    pub cache_bytes: usize,
}

impl TrackStore {
    pub fn find_shortfall(&self, context: &Context, now: Timestamp) -> Option<CacheShortfall> {
        let cached_duration = now.duration_since(self.evictor.newest_evicted_write?);
        let (retention, cache_bytes) = (context.timers.retention, context.limits.cache_bytes);
        (cached_duration < retention).then_some(CacheShortfall { cached_duration, retention, cache_bytes })
    }
}
