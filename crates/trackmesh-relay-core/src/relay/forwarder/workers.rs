//! The forwarder's part in adding workers, moving sessions and starting an exclusive section.

use super::Forwarder;
use crate::WorkerId;
use crate::context::Context;
use crate::relay::inbound_state::InboundState;
use crate::requester::PrefetchStage;
use crate::routing::Router;
use crate::slot::Slot;

impl Forwarder {
    pub fn add_worker(&mut self) {
        self.fan_out.add_worker(&self.inbound_state.feed);
    }

    pub fn try_move_session(&mut self, context: &mut Context, slot: Slot, worker: Option<WorkerId>) -> bool {
        let has_moved = self.fan_out.try_move_session(context, &self.inbound_state, slot, worker);
        self.inbound_state.feed.is_enabled |= has_moved;
        has_moved
    }

    /// Commits what the workers have appended. It must precede any other change of the store.
    pub fn commit_worker_appends(&mut self, context: &mut Context) {
        if !self.inbound_state.store.publish_new_chunks(context.now) {
            return;
        }
        loop {
            let InboundState { store, fan_in, feed, .. } = &mut self.inbound_state;
            let batch_length = store.prefetch_commits(|append| {
                fan_in[append.slot].prefetch_track(append.entry);
                self.fan_out.prefetch_readers(append.id, PrefetchStage::Entries);
            });
            if batch_length == 0 {
                break;
            }
            feed.prefetch_end(batch_length);
            (0..batch_length).for_each(|_| self.commit_append(context, None));
        }
        self.enforce_cache_limit(context);
    }

    /// Handles all that the workers' responders have requested, and drops the new records that all have seen.
    pub fn handle_worker_requests(&mut self, context: &mut Context, router: &Router) {
        for slot in self.fan_out.list_requesting_slots() {
            self.handle_core_requests(context, slot);
            self.expand_changes(context, router, slot);
        }
        self.fan_out.trim_feed(context, &mut self.inbound_state);
    }
}
