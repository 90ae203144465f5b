//! Live streams that the peer has paused, because another of its sessions supplies the track (D15).

use super::Responder;
use super::cursor::CursorState;
use crate::batch::Batch;
use crate::context::Context;
use crate::store::{EntryId, Track, TrackStore};
use crate::timer::Timer;
use crate::wire::{Pause, SessionMessage};
use crate::{Seq, Timestamp};

/// The latest `PAUSE` for one track.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Lease {
    /// The peer has the records of the live stream before this one.
    seq: Seq,
    pub expires_at: Timestamp,
}

impl Responder {
    /// Handles `PAUSE`, which may have crossed the end of the live stream.
    pub fn handle_pause(&mut self, context: &mut Context, store: &TrackStore, pause: &Pause) {
        let Some(id) = store.find(&pause.path, pause.epoch) else { return };
        let Some(entry) = self.cursors.find(id).filter(|entry| self.cursors[*entry].routes.has_live_stream())
        else {
            return;
        };
        let duration = pause.duration.min(context.timers.unusable_timeout);
        self.leases.insert(id, Lease { seq: pause.seq, expires_at: context.now + duration });
        self.cursors[entry].state = CursorState::Paused;
        context.start_timer(Timer::Pause(self.slot, id), duration);
        self.wake_cursor(context, &store[id], entry);
    }

    /// Moves a paused cursor past the records that the peer has. Returns whether its lease has expired.
    #[cold]
    pub(super) fn advance_paused_cursor(
        &mut self,
        now: Timestamp,
        track: &Track,
        entry: EntryId,
        batch: &mut Batch<'_>,
    ) -> bool {
        let cursor = &mut self.cursors[entry];
        let Lease { seq, expires_at } = self.leases.get(&cursor.track).copied().unwrap_or_default();
        if seq > cursor.next_seq {
            cursor.next_seq = seq;
            batch.write_session_message(SessionMessage::Paused { alias: track.alias, next_seq: seq });
        }
        if now >= expires_at {
            self.leases.remove(&cursor.track);
            // The pause is not the reader's lag (D11).
            (cursor.state, cursor.changed_at) = (CursorState::RateDue, now);
        }
        now >= expires_at
    }
}
