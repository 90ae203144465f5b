//! Telling the peer which of its tracks have records that wait, here or upstream (D16).
//!
//! This happens in an overload, so the tracks share one message, and the write of the session's records.

use smallvec::SmallVec;

use super::Responder;
use crate::batch::Batch;
use crate::budget::Work;
use crate::cache::prefetch;
use crate::context::Context;
use crate::store::{PREFETCH_LENGTH, TrackStore};
use crate::wire::{Chunk, Overdue, SessionMessage};
use crate::{Alias, Scope};

/// The typical size of one track in `OVERDUE`.
const TRACK_BYTES: usize = 4;

impl Responder {
    /// Adds the route of `alias` in `scope` to the next `OVERDUE`.
    pub fn queue_overdue(&mut self, context: &mut Context, scope: Scope, alias: Alias, delay: u8) {
        insert_max_delay(&mut self.overdue_routes, (scope, alias), delay);
        context.deferred.push(self.slot);
    }

    /// Writes one `OVERDUE` after another, until `batch` or the work budget is full.
    #[cold]
    pub(super) fn write_overdue(&mut self, context: &mut Context, store: &TrackStore, batch: &mut Batch<'_>) {
        // The peer itself measures a link delay that is long enough for a notice.
        if Chunk::decode_delay(self.link_delay) < context.timers.get_pending_timeout() {
            self.queue_starved_cursors(context, store);
        }
        while batch.has_capacity()
            && let Some((&(scope, _), _)) = self.overdue_routes.first_key_value()
        {
            let routes = self.overdue_routes.extract_if(..=(scope, Alias(u64::MAX)), |_, _| true);
            let max_count = batch.count_free_bytes().div_ceil(TRACK_BYTES).min(Overdue::MAX_TRACK_COUNT);
            let tracks = Vec::from_iter(routes.take(max_count).map(|((_, alias), delay)| (alias, delay)));
            context.budget.spend(Work::Read, tracks.len());
            batch.write_session_message(SessionMessage::Overdue(Overdue { scope, tracks }));
            if !context.budget.has_capacity() {
                break;
            }
        }
    }

    fn queue_starved_cursors(&mut self, context: &mut Context, store: &TrackStore) {
        let now = context.now;
        while context.budget.has_capacity() {
            let entries = self.scheduler.poll_starved(now);
            if entries.is_empty() {
                return;
            }
            context.budget.spend(Work::Visit, entries.len());
            entries.iter().for_each(|(entry, _)| self.cursors.prefetch(*entry));
            // A cursor that has been parked stays queued until its turn.
            let cursors = entries.iter().map(|(entry, wait)| (&self.cursors[*entry], *wait));
            let cursors = SmallVec::<[_; PREFETCH_LENGTH]>::from_iter(
                cursors.filter(|(cursor, _)| cursor.routes.has_live_stream()),
            );
            cursors.iter().for_each(|(cursor, _)| prefetch(&store[cursor.track].alias));
            for (cursor, wait) in cursors {
                let track = &store[cursor.track];
                // A cursor stays in the rounds after it has sent all its records.
                if wait.is_some() && cursor.next_seq >= track.known_end {
                    continue;
                }
                let wait = wait.unwrap_or_else(|| track.estimate_wait(now, cursor.next_seq));
                let wait = wait.min(now.duration_since(cursor.changed_at));
                let delay = track.queue_delay.saturating_add(Chunk::encode_delay(wait));
                for scope in cursor.routes.iter_live_scopes() {
                    insert_max_delay(&mut self.overdue_routes, (scope, track.alias), delay);
                }
            }
        }
    }
}

/// The `delay` of each route that the next `OVERDUE` is to name.
pub(super) type OverdueRoutes = std::collections::BTreeMap<(Scope, Alias), u8>;

fn insert_max_delay(routes: &mut OverdueRoutes, route: (Scope, Alias), delay: u8) {
    let max_delay = routes.entry(route).or_default();
    *max_delay = delay.max(*max_delay);
}
