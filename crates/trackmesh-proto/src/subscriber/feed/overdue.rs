//! Finding the tracks whose next record may be queued on its path (D16).

use super::{Feed, FeedEvent};
use crate::budget::Work;
use crate::context::Context;
use crate::slot::Slot;
use crate::store::TrackId;
use crate::wire::{Chunk, Overdue};

impl Feed {
    /// Handles `OVERDUE`, which may follow the withdrawal of its routes.
    pub fn handle_overdue(&mut self, context: &mut Context, slot: Slot, overdue: Overdue) {
        context.budget.spend(Work::Visit, overdue.tracks.len());
        for (alias, delay) in overdue.tracks {
            if let Some(requester) = self.get_requester(slot)
                && let Ok((id, _)) = requester.resolve_alias(alias)
            {
                self.check_path_delay(context, id, delay, requester.get_link_delay());
            }
        }
    }

    /// Checks the delay of the subscriber's own links, whose queues no `OVERDUE` can overtake.
    pub(super) fn check_link_delays(&mut self, context: &Context, id: TrackId) {
        if let Some(link_delay) = self.iter_routes(id).map(|(link, _)| link.requester.get_link_delay()).min()
        {
            self.check_path_delay(context, id, 0, link_delay);
        }
    }

    fn check_path_delay(&mut self, context: &Context, id: TrackId, upstream_delay: u8, link_delay: u8) {
        let timeout = context.timers.get_pending_timeout();
        // An application that does not read its events causes `link_delay` itself.
        let was_paused = context.now < context.input_resumed_at + timeout;
        let delay = upstream_delay.saturating_add(if was_paused { 0 } else { link_delay });
        if Chunk::decode_delay(delay) >= timeout {
            self.events.push_back(FeedEvent::TrackOverdue(id));
        }
    }
}
