//! The cursors of one session that are parked or have no route, in the order in which they expire (E6).

use std::collections::BTreeMap;
use std::time::Duration;

use smallvec::SmallVec;

use super::{Responder, ResponderEvent};
use crate::Timestamp;
use crate::budget::{SLICE_LENGTH, Work};
use crate::context::Context;
use crate::store::{EntryId, PREFETCH_LENGTH, TrackStore};
use crate::timer::Timer;

/// A session expires its cursors this often at most, so that their withdrawals share a write.
const EXPIRY_INTERVAL: Duration = Duration::from_secs(1);

/// Each cursor with [`super::Cursor::is_in_expiry_queue`], by the earliest time at which it can expire. Those of one
/// edit, or of one batch of withdrawals, share an entry.
#[derive(Debug, Default)]
pub(super) struct ExpiryQueue(BTreeMap<Timestamp, SmallVec<[EntryId; 6]>>);

impl ExpiryQueue {
    fn get_first_deadline(&self) -> Option<Timestamp> {
        self.0.first_key_value().map(|entry| *entry.0)
    }

    /// Returns whether `deadline` is new, and precedes all others.
    fn push(&mut self, deadline: Timestamp, entry: EntryId) -> bool {
        if let Some(mut last) = self.0.last_entry().filter(|last| *last.key() == deadline) {
            last.get_mut().push(entry);
            return false;
        }
        let is_first = self.get_first_deadline().is_none_or(|first_deadline| deadline < first_deadline);
        self.0.entry(deadline).or_default().push(entry);
        is_first
    }

    /// Removes some of the cursors that are due at `now`.
    fn pop_due(&mut self, now: Timestamp) -> SmallVec<[EntryId; PREFETCH_LENGTH]> {
        let (mut due_entries, max_length) = (SmallVec::new(), PREFETCH_LENGTH.min(SLICE_LENGTH));
        while due_entries.len() < max_length
            && let Some(mut first) = self.0.first_entry().filter(|first| *first.key() <= now)
        {
            let start = first.get().len().saturating_sub(max_length - due_entries.len());
            due_entries.extend(first.get_mut().drain(start..));
            if start == 0 {
                first.remove();
            }
        }
        due_entries
    }
}

impl Responder {
    /// Follows a change of a cursor's routes.
    pub(super) fn schedule_expiry(&mut self, context: &mut Context, entry: EntryId) {
        let cursor = &mut self.cursors[entry];
        if cursor.is_expiring() && !std::mem::replace(&mut cursor.is_in_expiry_queue, true) {
            let deadline = context.now + context.timers.park_duration;
            if self.expiry_queue.push(deadline, entry) {
                context.timer_table.set_if_earlier(Timer::CursorExpiry(self.slot), deadline);
            }
        }
    }

    /// Handles [`Timer::CursorExpiry`].
    pub fn expire_cursors(&mut self, context: &mut Context, store: &TrackStore) {
        let (timer, retry_at) = (Timer::CursorExpiry(self.slot), context.now + EXPIRY_INTERVAL);
        while let Some(deadline) = self.expiry_queue.get_first_deadline() {
            if context.now < deadline {
                return context.timer_table.set(timer, deadline.max(retry_at));
            }
            if !context.budget.has_capacity() {
                return context.schedule_work(timer);
            }
            let entries = self.expiry_queue.pop_due(context.now);
            context.budget.spend(Work::Visit, entries.len());
            entries.iter().for_each(|entry| self.cursors.prefetch(*entry));
            for entry in entries {
                match self.expire_cursor(context, store, entry) {
                    Some(deadline) => _ = self.expiry_queue.push(deadline.max(retry_at), entry),
                    None if self.cursors.len() == 0 => self.scheduler.flags = Default::default(),
                    None => {}
                }
            }
        }
        self.expiry_queue = ExpiryQueue::default();
    }

    /// Schedules the withdrawal of parked routes, and later removes the cursor. Returns when to examine it again.
    fn expire_cursor(
        &mut self,
        context: &mut Context,
        store: &TrackStore,
        entry: EntryId,
    ) -> Option<Timestamp> {
        let cursor = &mut self.cursors[entry];
        cursor.is_in_expiry_queue = cursor.is_expiring();
        if !cursor.is_in_expiry_queue {
            return None;
        }
        let (cursor, timers) = (&self.cursors[entry], &context.timers);
        // An edit that crossed the withdrawal had no resume cursor. A relay's edit may wait behind its own records,
        // and its listing for an upstream.
        let awaits_edit = self.policy.names_origins && cursor.routes.is_empty();
        let deadline = cursor.changed_at + timers.park_duration.max(timers.retention * awaits_edit.into());
        if context.now < deadline {
            return Some(deadline);
        }
        if cursor.routes.iter_parked().any(|scope| self.has_parking_expired(context, store, entry, scope)) {
            self.listings.insert_changed_track(cursor.track);
            context.deferred.push(self.slot);
            // The withdrawal restarts the cursor's timeout.
            return Some(context.now + timers.park_duration);
        }
        if !cursor.routes.is_empty()
            || self.scheduler.flags.is_queued(entry)
            || (awaits_edit && self.awaits_listing(&store[cursor.track]))
        {
            return Some(context.now);
        }
        self.events
            .push_back(ResponderEvent::CursorRemoved { track: self.cursors.remove(entry).track, entry });
        None
    }
}
