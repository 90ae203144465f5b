//! Live streams that the peer has paused, because another of its sessions supplies the track (D15).

use std::time::Duration;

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
    expires_at: Timestamp,
    /// Record `seq` waits at least this long for a renewal, which the peer cannot send while the track is idle.
    min_wait: Duration,
}

impl Lease {
    /// Returns when the stream continues, or `None` while it has no record to send.
    fn get_deadline(&self, track: &Track) -> Option<Timestamp> {
        match track.log.get(self.seq) {
            Some(record) => Some(self.expires_at.max(record.get_arrival() + self.min_wait)),
            None => (self.seq < track.known_end || self.min_wait.is_zero()).then_some(self.expires_at),
        }
    }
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
        self.leases
            .insert(id, Lease { seq: pause.seq, expires_at: context.now + duration, min_wait: duration / 2 });
        self.modify_cursor(entry).state = CursorState::Paused;
        self.wake_cursor(context, &store[id], entry);
    }

    /// Moves a paused cursor past the records that the peer has. Returns whether its lease has expired.
    #[cold]
    pub(super) fn advance_paused_cursor(
        &mut self,
        context: &mut Context,
        track: &Track,
        entry: EntryId,
        batch: &mut Batch<'_>,
    ) -> bool {
        let cursor = &mut self.cursors[entry];
        let lease @ Lease { seq, .. } = self.leases.get(&cursor.track).copied().unwrap_or_default();
        if seq > cursor.next_seq {
            cursor.next_seq = seq;
            batch.write_session_message(SessionMessage::Paused { alias: track.alias, next_seq: seq });
        }
        let Some(deadline) = lease.get_deadline(track) else { return false };
        let now = context.now;
        if now < deadline {
            context.start_timer(Timer::Pause(self.slot, cursor.track), deadline.duration_since(now));
        } else {
            self.leases.remove(&cursor.track);
            // The pause is not the reader's lag (D11).
            (cursor.state, cursor.changed_at) = (CursorState::RateDue, now);
        }
        now >= deadline
    }
}
