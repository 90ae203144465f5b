//! The cursors of one session that are parked or have no route, in the order in which they expire (E6).

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use super::{Responder, ResponderEvent};
use crate::Timestamp;
use crate::budget::Work;
use crate::context::Context;
use crate::store::{EntryId, TrackStore};
use crate::timer::Timer;

/// A session expires its cursors this often at most, so that their withdrawals share a write.
const EXPIRY_INTERVAL: Duration = Duration::from_secs(1);

/// Each cursor with [`super::Cursor::is_in_expiry_queue`], and the earliest time at which it can expire.
pub(super) type ExpiryQueue = BinaryHeap<Reverse<(Timestamp, EntryId)>>;

impl Responder {
    /// Follows a change of a cursor's routes.
    pub(super) fn schedule_expiry(&mut self, context: &mut Context, entry: EntryId) {
        let cursor = &mut self.cursors[entry];
        if cursor.is_expiring() && !std::mem::replace(&mut cursor.is_in_expiry_queue, true) {
            let deadline = context.now + context.timers.park_duration;
            if self.expiry_queue.peek().is_none_or(|Reverse((first_deadline, _))| deadline < *first_deadline)
            {
                context.timer_table.set_if_earlier(Timer::CursorExpiry(self.slot), deadline);
            }
            self.expiry_queue.push(Reverse((deadline, entry)));
        }
    }

    /// Handles [`Timer::CursorExpiry`].
    pub fn expire_cursors(&mut self, context: &mut Context, store: &TrackStore) {
        let (timer, retry_at) = (Timer::CursorExpiry(self.slot), context.now + EXPIRY_INTERVAL);
        while let Some(&Reverse((deadline, entry))) = self.expiry_queue.peek() {
            if context.now < deadline {
                return context.timer_table.set(timer, deadline.max(retry_at));
            }
            if !context.budget.has_capacity() {
                return context.schedule_work(timer);
            }
            context.budget.spend(Work::Visit, 1);
            self.expiry_queue.pop();
            match self.expire_cursor(context, store, entry) {
                Some(deadline) => self.expiry_queue.push(Reverse((deadline.max(retry_at), entry))),
                None if self.cursors.len() == 0 => self.scheduler.flags = Default::default(),
                None => {}
            }
        }
        self.expiry_queue = ExpiryQueue::new();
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
        let track = &store[cursor.track];
        if cursor.routes.iter_parked().any(|scope| self.has_parking_expired(context, track, entry, scope)) {
            self.listings.insert_changed_track(cursor.track);
            context.deferred.push(self.slot);
            // The withdrawal restarts the cursor's timeout.
            return Some(context.now + timers.park_duration);
        }
        if !cursor.routes.is_empty()
            || self.scheduler.flags.is_queued(entry)
            || (awaits_edit && self.awaits_listing(track))
        {
            return Some(context.now);
        }
        self.events
            .push_back(ResponderEvent::CursorRemoved { track: self.cursors.remove(entry).track, entry });
        None
    }
}
