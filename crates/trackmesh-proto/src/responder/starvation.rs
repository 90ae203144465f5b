//! Telling the peer of a saturated session which of its tracks have records that wait (D16).

use super::Responder;
use crate::batch::Batch;
use crate::budget::Work;
use crate::context::Context;
use crate::store::TrackStore;
use crate::wire::{Chunk, Overdue, SessionMessage};

impl Responder {
    /// Writes `OVERDUE` for the cursors that the scheduler starves, until `batch` or the work budget is full.
    #[cold]
    pub(super) fn write_starved_cursors(
        &mut self,
        context: &mut Context,
        store: &TrackStore,
        batch: &mut Batch<'_>,
    ) {
        while batch.has_capacity()
            && context.budget.has_capacity()
            && let Some(entry) = self.scheduler.poll_starved(context.now, context.timers.unusable_timeout)
        {
            context.budget.spend(Work::Visit, 1);
            let (cursor, now) = (&self.cursors[entry], context.now);
            let track = &store[cursor.track];
            let wait = track.estimate_wait(now, cursor.next_seq).min(now.duration_since(cursor.changed_at));
            let delay = track.queue_delay.saturating_add(Chunk::encode_delay(wait));
            for scope in cursor.routes.iter_live_scopes() {
                let overdue = Overdue { scope, alias: track.alias, delay };
                batch.write_session_message(SessionMessage::Overdue(overdue));
            }
        }
    }
}
