//! Lists the state that the next input accesses (`journal/subscriber-groups.md`).

use super::InboundTracks;
use crate::cache::PrefetchList;

/// A subscriber with more tracks has input for only some of them, which prefetches its own state.
pub(in crate::subscriber) const MAX_PREFETCHED_TRACK_COUNT: usize = 24;
/// What a viewer's track appends in one read.
const TAIL_BYTES: usize = 768;

impl InboundTracks {
    #[inline]
    pub fn list_hot_memory(&mut self, list: &mut PrefetchList) {
        list.add_value(&*self.links);
        self.store.list_append_memory(list);
        if self.events.is_empty() {
            // This moves the queue to the start of its buffer.
            self.events.clear();
        }
        list.add_queue(&self.events, 2);
        if let Some(link) = self.links.first().filter(|_| self.store.len() <= MAX_PREFETCHED_TRACK_COUNT) {
            link.requester.list_hot_memory(list, &self.store, TAIL_BYTES);
        }
    }
}
