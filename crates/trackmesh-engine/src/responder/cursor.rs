//! One track's position and routes on one session, and their expiry (E6).

use super::scheduler::Class;
use super::{Responder, ResponderEvent};
use crate::context::Context;
use crate::interest::{RouteKey, Routes};
use crate::store::{EntryId, Readers, Track, TrackEntry, TrackId, TrackStore};
use crate::wire::{Chunk, RouteState};
use crate::{Scope, Seq, Timestamp};

/// It outlives its routes by `park_duration`, or for a relay by `retention` and until its track is listed, so that
/// an edit that crosses a withdrawal causes no duplicate. It is read-only outside its responder.
#[derive(Debug, Default)]
pub struct Cursor {
    pub track: TrackId,
    /// The `seq` of the next live record.
    pub next_seq: Seq,
    pub routes: Routes,
    /// When `routes` last changed, other than while a live stream continued.
    pub(super) changed_at: Timestamp,
    pub(super) state: CursorState,
    pub has_fetches: bool,
    pub(super) is_in_expiry_queue: bool,
    pub(super) announced_extent: AnnouncedExtent,
}

/// What an `ANNOUNCE` has said of the records from `next_seq` on.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub(super) enum AnnouncedExtent {
    #[default]
    Unknown,
    /// The track has ended.
    End,
    /// The peer has had `NOT_CACHED` since, and does not ask for those records until the next one (D2).
    CacheMiss,
}

/// The state of a live stream whose next record is being fetched.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(super) enum RepairWait {
    Short,
    /// It has lasted for `unusable_timeout`, and an `ANNOUNCE` has told the peer that the record exists.
    Announced,
}

#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub(super) enum CursorState {
    /// The first frame since activation is still to be sent.
    Joining,
    /// It is live, and the track's rate must precede its next record (R9).
    RateDue,
    /// The peer has paused the live stream (D15).
    Paused,
    #[default]
    Live,
}

impl TrackEntry for Cursor {
    #[inline]
    fn get_track(&self) -> TrackId {
        self.track
    }
}

impl Cursor {
    pub(super) fn schedule_rate(&mut self) {
        if self.state == CursorState::Live {
            self.state = CursorState::RateDue;
        }
    }

    /// Returns whether the cursor needs the records of its track.
    fn is_active(&self) -> bool {
        self.has_fetches || self.routes.has_active()
    }

    /// Returns whether the cursor has a fetch, or a live stream that is behind `end`.
    #[inline]
    pub(super) fn needs_records_below(&self, end: Seq) -> bool {
        self.has_fetches || (self.next_seq < end && self.routes.has_live_stream())
    }

    /// Returns whether the live stream has sent the segments of `track` that were complete `unusable_timeout` ago.
    pub(super) fn is_on_time(&self, context: &Context, track: &Track) -> bool {
        let since = context.now.saturating_sub(context.timers.unusable_timeout);
        track.log.find_first_written(since) <= Some(self.next_seq)
    }

    /// Returns the `queue_delay` of a chunk, if the next live record arrived at `arrival` with `upstream_delay`.
    #[inline]
    pub(super) fn get_queue_delay(&self, now: Timestamp, upstream_delay: u8, arrival: Timestamp) -> u8 {
        let since = arrival.max(self.changed_at);
        if now < since + Chunk::DELAY_UNIT {
            return upstream_delay;
        }
        upstream_delay.saturating_add(Chunk::encode_delay(now.duration_since(since)))
    }

    /// Returns the class of records that have become available, by a repair if `is_repair`.
    #[inline]
    pub(super) fn get_send_class(&self, is_repair: bool) -> Class {
        match self.state {
            CursorState::Joining => Class::Join,
            _ if is_repair || self.has_fetches => Class::Backlog,
            _ => Class::Live,
        }
    }

    /// Returns whether the peer lacks the `state` of its route in `scope`, or the end of `track` (S3), or may
    /// now get a record that was not cached.
    pub(super) fn needs_announcement(&self, track: &Track, scope: Scope, state: RouteState) -> bool {
        self.routes.get(scope) != Some(state)
            || (self.announced_extent == AnnouncedExtent::CacheMiss && state == RouteState::Detached)
            || (track.is_ended
                && self.announced_extent != AnnouncedExtent::End
                && self.next_seq <= track.join.seq)
    }

    /// Returns whether [`Responder::expire_cursors`] will at some time change the cursor.
    pub(super) fn is_expiring(&self) -> bool {
        self.routes.has_parked() || self.routes.is_empty()
    }
}

impl Responder {
    pub(super) fn insert_cursor(&mut self, track: TrackId) -> EntryId {
        let entry = self.cursors.insert(Cursor { track, ..Cursor::default() });
        self.scheduler.flags.insert(entry);
        entry
    }

    /// Loads the cursors of the tracks `ids` into the CPU cache. In a loop that does nothing else, the misses overlap.
    pub(super) fn prefetch_cursors<'a>(&self, ids: impl IntoIterator<Item = &'a TrackId>) {
        for entry in ids.into_iter().filter_map(|id| self.cursors.find(*id)) {
            self.scheduler.flags.prefetch(entry);
        }
    }

    /// Returns a cursor for a change after which it may not be steady.
    pub(super) fn modify_cursor(&mut self, entry: EntryId) -> &mut Cursor {
        self.scheduler.flags.set_steady(entry, false);
        &mut self.cursors[entry]
    }

    /// Returns whether a cursor has a live stream, and nothing to send or wait for but that stream's records.
    #[inline]
    pub(super) fn is_steady(&self, entry: EntryId) -> bool {
        let cursor = &self.cursors[entry];
        cursor.state == CursorState::Live
            && !cursor.has_fetches
            && cursor.routes.has_live_stream()
            && !self.repair_waits.contains_key(&cursor.track)
    }

    pub(super) fn set_route(
        &mut self,
        context: &mut Context,
        track: &Track,
        entry: EntryId,
        scope: Scope,
        state: Option<RouteState>,
    ) {
        self.scheduler.flags.set_steady(entry, false);
        let (now, cursor) = (context.now, &mut self.cursors[entry]);
        let had_live_stream = cursor.routes.has_live_stream();
        let has_changed = cursor.routes.get(scope) != state;
        let was_active = cursor.is_active();
        let was_held = cursor.routes.get(scope) == Some(RouteState::Held);
        cursor.schedule_rate();
        self.state.set_route(
            &mut cursor.routes,
            RouteKey { scope, alias: track.alias, epoch: track.epoch },
            state,
        );
        // The lag of a reader counts from the start of its live stream, whatever is announced meanwhile (D11).
        if has_changed && !(had_live_stream && cursor.routes.has_live_stream()) {
            cursor.changed_at = now;
            self.skip_starts.remove(&cursor.track);
            self.repair_waits.remove(&cursor.track);
            self.held_fetches.remove_track(cursor.track);
            if was_held && cursor.routes.has_live_stream() {
                self.held_fetches.record_stream_start(cursor.track, cursor.next_seq);
            }
        }
        if state == Some(RouteState::Parked) {
            self.restart_park_timer(now, entry);
        } else if !cursor.routes.has_parked() {
            self.park_times.remove(&cursor.track);
        }
        self.schedule_expiry(context, entry);
        // The first route of a cursor is active.
        if self.cursors[entry].is_active() != was_active {
            self.report_cursor(entry);
        }
    }

    pub(super) fn restart_park_timer(&mut self, now: Timestamp, entry: EntryId) {
        let cursor = &mut self.cursors[entry];
        if cursor.routes.has_live_stream() {
            self.park_times.insert(cursor.track, now);
        } else {
            cursor.changed_at = now;
        }
    }

    /// Returns whether the parked route of a cursor in `scope` has been uncovered for `park_duration`.
    pub(super) fn has_parking_expired(
        &self,
        context: &Context,
        store: &TrackStore,
        entry: EntryId,
        scope: Scope,
    ) -> bool {
        let cursor = &self.cursors[entry];
        let has_expired = |time: Timestamp| context.now >= time + context.timers.park_duration;
        has_expired(cursor.changed_at)
            && self.park_times.get(&cursor.track).copied().is_none_or(has_expired)
            && (!self.uncovered_paths.has_cut_times()
                || !store[cursor.track].has_inbound_route
                || self
                    .uncovered_paths
                    .find_cut_time(scope, &store[cursor.track].path)
                    .is_none_or(has_expired))
    }

    /// Parks or removes a route. Its fetches are then cancelled (D5).
    pub(super) fn deactivate_route(
        &mut self,
        context: &mut Context,
        track: &Track,
        entry: EntryId,
        scope: Scope,
        state: Option<RouteState>,
    ) {
        if self.cursors[entry].has_fetches {
            self.enqueue_cursor(context, entry, Class::Backlog);
        }
        self.set_route(context, track, entry, scope, state);
    }

    pub(super) fn report_cursor(&mut self, entry: EntryId) {
        let cursor = &self.cursors[entry];
        let is_active = cursor.is_active();
        self.events.push_back(ResponderEvent::CursorChanged { track: cursor.track, entry, is_active });
    }

    pub(super) fn enqueue_cursor(&mut self, context: &mut Context, entry: EntryId, class: Class) {
        self.scheduler.push(class, entry);
        context.urgent.push(self.slot);
    }

    /// Queues a cursor that waits for a missing record of `track`, so that it looks for it again (D5).
    pub fn wake_cursor(&mut self, context: &mut Context, track: &Track, entry: EntryId) {
        let flags = &self.scheduler.flags;
        if !flags.is_steady(entry) || flags.is_queued(entry) || track.known_end != track.head_seq {
            self.queue_lagging_cursor(context, track, entry);
        }
    }

    /// Queues a cursor that has yet to send announced records of `track`, even if it is steady.
    pub fn queue_lagging_cursor(&mut self, context: &mut Context, track: &Track, entry: EntryId) {
        let cursor = &self.cursors[entry];
        if cursor.needs_records_below(track.known_end) {
            self.enqueue_cursor(context, entry, cursor.get_send_class(true));
        }
    }

    /// Returns whether the peer requests `track` from one of its origins, within a prefix that is not yet synced.
    pub(super) fn awaits_listing(&self, track: &Track) -> bool {
        let list_scopes = |class| track.origins.iter().map(move |origin| Scope::new(*origin, class));
        self.classes.iter().flat_map(list_scopes).any(|scope| {
            self.state.get_interest().get(scope).covers(&track.path)
                && !self.state.get_synced().get(scope).covers(&track.path)
        })
    }

    /// See [`Readers::list_read_seqs`].
    pub fn list_cursor_seqs(&self, track: &Track, entry: EntryId, seqs: &mut Vec<Seq>) {
        if !self.scheduler.flags.is_steady(entry) || self.scheduler.flags.is_queued(entry) {
            self.load_cursor_seqs(track, entry, seqs);
        }
    }

    /// Like [`Self::list_cursor_seqs`], for a cursor that may not have been told of its track's newest records.
    pub fn load_cursor_seqs(&self, track: &Track, entry: EntryId, seqs: &mut Vec<Seq>) {
        let cursor = &self.cursors[entry];
        if cursor.next_seq < track.head_seq && cursor.routes.has_live_stream() {
            seqs.push(cursor.next_seq);
        }
        if cursor.has_fetches {
            seqs.extend(self.fetches.get_jobs(cursor.track).iter().map(|job| job.seqs.start));
        }
    }
}

impl Readers for Responder {
    fn list_read_seqs(&self, id: TrackId, track: &Track, seqs: &mut Vec<Seq>) {
        if let Some(entry) = self.cursors.find(id) {
            self.list_cursor_seqs(track, entry, seqs);
        }
    }

    fn is_awaited(&self, id: TrackId, seq: Seq) -> bool {
        self.cursors
            .find(id)
            .is_some_and(|entry| self.scheduler.flags.is_queued(entry) && self.cursors[entry].next_seq <= seq)
    }
}
