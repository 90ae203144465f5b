//! When a publisher releases its ended tracks, and lists their tombstones (D6, D12).

use super::role::Publisher;
use crate::Prefix;
use crate::Scope;
use crate::Timers;
use crate::Timestamp;
use crate::budget::Work;
use crate::context::Context;
use crate::limits::MAX_EPOCHS_PER_PATH;
use crate::limits::MAX_TOMBSTONES;
use crate::node::Node;
use crate::publisher::confirmations::Checkpoint;
use crate::publisher::role::PublisherSession;
use crate::slot::Slot;
use crate::timer::Timer;
use crate::tombstone_log::build_tombstone;
use crate::wire::{Query, QueryBody};
use std::time::Duration;

/// How often ended tracks that no relay has read are examined again.
const RELEASE_INTERVAL: Duration = Duration::from_millis(250);

impl Publisher {
    fn withdraw_track(&mut self, context: &mut Context, id: crate::store::TrackId) {
        self.tracks.release_track(id);
        self.revoked_tracks.remove(&id);
        for PublisherSession { responder, refused_tracks, tracks_after_token, .. } in
            self.sessions.values_mut()
        {
            refused_tracks.remove(&id);
            if let Some(ids) = tracks_after_token {
                ids.remove(&id);
            }
            if let Some(entry) = responder.find_cursor(id) {
                responder.schedule_withdrawal(context, entry, Scope::ANY);
                responder.wake_cursor(context, &self.tracks.get_store()[id], entry);
            }
        }
    }

    /// Sends the page from `cursor`, because an earlier origin may have been cut off from the subscribers (D12).
    pub(super) fn send_tombstones(&self, context: &mut Context, slot: Slot, cursor: u64) {
        if self.tombstones.len() > 0 {
            let mut page = self.tombstones.list_page(context, &Prefix::root(), Duration::MAX, cursor);
            // An origin has had each evicted tombstone, unless a track was released before a relay had read it.
            if let QueryBody::Tombstones { entries, .. } = &mut page {
                entries.retain(|entry| self.has_lost_records || !entry.is_eviction_marker());
            }
            context.try_send_query(slot, Query::new(0, Scope::ANY, page).into());
        }
    }

    /// Withdraws the tracks that ended one retention ago, once a relay has had time to announce them. Until
    /// then a track is kept without its records, so that subscribers learn of it (P4).
    pub(super) fn release_ended_tracks(&mut self, node: &mut Node) {
        let (now, timers) = (node.now(), node.timers().clone());
        let first_unread =
            self.ended_tracks.partition_point(|(end, _)| end.write_count <= self.acknowledged.write_count);
        let is_listed = self
            .sessions
            .values()
            .any(|session| session.activated_at.is_some_and(|time| now >= time + timers.retention / 2));
        self.has_lost_records |= !is_listed
            && self
                .ended_tracks
                .get(first_unread)
                .is_some_and(|(end, _)| now >= get_loss_deadline(end, &timers));
        while let Some(&(end, id)) = self.ended_tracks.front() {
            let (store, is_read) =
                (self.tracks.get_store(), end.write_count <= self.acknowledged.write_count);
            let deadline = if is_read && is_listed {
                let mut extension = self.outages.get_extension(now, &timers, end.time);
                if self.deliveries.is_awaited(&timers, end.time) {
                    extension = extension.max(timers.retention / 2);
                }
                (end.time + timers.retention + extension)
                    .max(self.deliveries.get_recovery_end(&timers, end.time))
            } else if self.ended_tracks.len() > MAX_TOMBSTONES
                || store.has_epochs(&store[id].path, MAX_EPOCHS_PER_PATH / 2)
            {
                get_loss_deadline(&end, &timers)
            } else {
                Timestamp::MAX
            };
            if now < deadline {
                return node
                    .context
                    .timer_table
                    .set(Timer::Release, (end.time + timers.retention).max(now + RELEASE_INTERVAL));
            }
            self.ended_tracks.pop_front();
            self.tombstones.insert(&mut node.context, build_tombstone(now, &self.tracks.get_store()[id]));
            self.has_lost_records |= !is_read;
            self.expire_deliveries(&timers, end.time);
            self.withdraw_track(&mut node.context, id);
            node.context.budget.spend(Work::Visit, 1);
            if !node.context.budget.has_capacity() {
                return node.context.schedule_work(Timer::Release);
            }
        }
    }
}

/// Returns when a write that no relay has read is certain to have expired.
fn get_loss_deadline(write: &Checkpoint, timers: &Timers) -> Timestamp {
    write.time + timers.retention + timers.retention / 2
}
