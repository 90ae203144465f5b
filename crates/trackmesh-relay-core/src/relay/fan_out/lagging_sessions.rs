//! Which sessions of a shard may still need old records.
//!
//! The sweep expires each track's records every second, and must spare those that a cursor has yet to send. Asking every
//! cursor costs a cache miss for each, nearly always to learn that it is at the head (`journal/worker-responders.md`).

use std::time::Duration;

use super::shard::FanOutShard;
use crate::slot::Slot;
use crate::store::{Readers, Track, TrackId};
use crate::{Seq, Timestamp};

/// With more of them, a track's readers are faster to visit.
const MAX_LISTED_SESSIONS: usize = 8;
/// A session that keeps up has had no record to send for a moment within this time.
const MIN_AGE: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(super) struct LaggingSessions {
    /// For each slot: when its session last had no record to send, or zero if it has since started on older ones.
    caught_up_times: Vec<Timestamp>,
    /// The sessions that may need a record from before `listed_until`. It ends at the first that exceeds the limit.
    slots: Vec<Slot>,
    listed_until: Timestamp,
}

impl LaggingSessions {
    /// Sets the time before which the session in `slot` needs no record.
    #[inline]
    pub fn set_caught_up_time(&mut self, slot: Slot, time: Timestamp) {
        self.caught_up_times[slot.index()] = time;
        if time <= self.listed_until && self.slots.len() <= MAX_LISTED_SESSIONS && !self.slots.contains(&slot)
        {
            self.slots.push(slot);
        }
    }

    pub fn add_session(&mut self, slot: Slot) {
        self.caught_up_times.resize(self.caught_up_times.len().max(slot.index() + 1), Timestamp::MAX);
        self.set_caught_up_time(slot, Timestamp::ZERO);
    }

    pub fn remove_session(&mut self, slot: Slot) {
        self.caught_up_times[slot.index()] = Timestamp::MAX;
    }
}

impl FanOutShard {
    /// Prepares [`Self::list_old_read_seqs`] for records that are older than [`MIN_AGE`].
    pub(super) fn list_lagging_sessions(&mut self, now: Timestamp) {
        let LaggingSessions { caught_up_times, slots, listed_until } = &mut self.lagging_sessions;
        *listed_until = now.saturating_sub(MIN_AGE);
        slots.clear();
        for (slot, time) in (0..).map(Slot).zip(caught_up_times).filter(|(_, time)| **time <= *listed_until) {
            // An idle session has no batch.
            if self.sessions[slot].responder.has_sent_all_records() {
                *time = self.feed_read_at;
            }
            if *time <= *listed_until && slots.len() <= MAX_LISTED_SESSIONS {
                slots.push(slot);
            }
        }
    }

    /// See [`Readers::list_old_read_seqs`].
    pub(super) fn list_old_read_seqs(
        &self,
        id: TrackId,
        track: &Track,
        time: Timestamp,
        seqs: &mut Vec<Seq>,
    ) {
        let LaggingSessions { slots, listed_until, .. } = &self.lagging_sessions;
        if time > *listed_until || slots.len() > MAX_LISTED_SESSIONS {
            return self.list_read_seqs(id, track, seqs);
        }
        for session in slots.iter().filter_map(|slot| self.sessions.get(*slot)) {
            session.responder.list_read_seqs(id, track, seqs);
        }
    }
}
