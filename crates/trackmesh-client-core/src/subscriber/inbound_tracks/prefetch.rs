//! Loads the state that the next input needs into the CPU cache (`journal/client-cost.md`).

use std::hint::black_box;

use super::InboundTracks;
use crate::cache::{prefetch, prefetch_empty_queue};

/// A subscriber with more tracks has input for only some of them, which prefetches its own state.
pub(in crate::subscriber) const MAX_PREFETCHED_TRACK_COUNT: usize = 24;
/// What a viewer's track appends in one read.
const TAIL_BYTES: usize = 768;

impl InboundTracks {
    /// Starts the loads that need only this struct.
    #[inline]
    pub fn prefetch_links(&mut self) {
        self.links.iter().for_each(prefetch);
        self.store.prefetch_appends();
        prefetch_empty_queue(&mut self.events);
    }

    /// Follows the pointers to the tracks one level at a time, so that the misses of each level overlap.
    pub fn prefetch_tracks(&self) {
        let Some(link) = self.links.first().filter(|_| self.store.len() <= MAX_PREFETCHED_TRACK_COUNT) else {
            return;
        };
        let iter_active = || link.requester.iter_tracks().filter(|inbound| inbound.routes.has_active());
        for inbound in iter_active() {
            prefetch(&self.store[inbound.id]);
            black_box(link.requester.resolve_alias(inbound.alias).is_ok());
        }
        for track in iter_active().map(|inbound| &self.store[inbound.id]) {
            track.log.prefetch_newest();
            black_box(track.path.as_str().len());
        }
        iter_active().for_each(|inbound| self.store[inbound.id].log.prefetch_tail(TAIL_BYTES));
    }
}
