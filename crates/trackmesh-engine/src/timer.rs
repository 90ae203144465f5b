//! The one table of an endpoint's deadlines.

use crate::OriginId;
use crate::Scope;
use std::collections::BTreeMap;

use crate::cache::PrefetchList;
use crate::ids::TrackId;
use crate::slot::Slot;
use crate::{SessionId, Timestamp};

/// Unfinished work is a timer that is due at once, so it continues after the other due timers.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub enum Timer {
    /// The role does its periodic work.
    Heartbeat,
    /// A session may need a heartbeat, become unusable or time out (L1).
    Liveness,
    Flush,
    /// The session has input that is not yet decoded, or an edit that is partly applied.
    Input(Slot),
    /// Large collections are being dropped.
    Free,
    Sweep,
    /// Cursors of the session may have expired (E6).
    CursorExpiry(Slot),
    /// At a relay, the track's local state times out. At a subscriber, its path is examined.
    Track(TrackId),

    /// A relay has started, or checks its drain.
    Phase,
    Routing,
    Token(SessionId),
    /// The probes that block a subscriber's route changes time out (E9).
    RouteWindow(Slot),
    Handover(Scope),
    /// A move requests further sparse tracks (R7).
    Pacer,
    PreviousUpstream(Slot, Scope),
    /// The requester has uncovered routes to park.
    Park(Slot),
    Scan,
    /// The client has changes that are not yet in the demand.
    ClientDemand(Slot),
    /// The clients' prefixes are being compared with the origin's new claims.
    Claims(Scope),
    /// Announcements may no longer have to wait for an origin with new claims (S3).
    NewClaims,
    /// Listings may no longer have to wait for an upstream.
    Listings,
    /// A new upstream has taken too long to list its routes (E7).
    Failover(Scope),
    /// The upstream session has had no capacity for some prefixes (E10).
    Refusal(Slot),
    /// The pause of the track's live stream on the session expires (D15).
    Pause(Slot, TrackId),
    /// The publisher's source with this id may have stalled (S2).
    Stall(Slot, u64),
    /// A local track stops waiting to be held or released (S2).
    Hold(TrackId),
    /// The publisher is asked which group of the track was open when its denial was lifted (D14).
    Lift(TrackId),
    /// The publisher's flush may be complete (D9).
    Confirm(Slot),
    /// The interest of lost links is examined (D9).
    OutageTracker,
    /// Upstreams that lag are examined, or interest returns to a cheaper path (R9).
    Balance,
    /// The demand for the origin is being copied to its shares, or removed from them.
    Split(OriginId),
    /// The oldest tombstone expires (D12).
    Tombstones,
    /// Recalls are sent, and lost origins are reported (D12).
    Recall,
    /// A relay has had no link for long enough not to be ready (L3).
    Isolation,
    /// A client activates a standby session, or closes a redundant one (L5).
    Standby,
    /// A publisher withdraws the tracks that have moved to its other session (L8).
    ShareOverlap,
    /// The state of the closed session is being removed.
    Close(Slot),
    /// A thread changes its indexes for sessions that move to it, or have left it.
    Move,

    /// A client without a session stops waiting for one.
    Reconnect,
    /// A client visits the tracks that an edit has uncovered.
    Cut,
    /// A publisher withdraws its ended tracks.
    Release,
    /// A subscriber starts the tracks that have just been announced.
    NewTracks,
    /// A subscriber repeats or gives up its fetches of past groups.
    GroupFetches,
}

impl Timer {
    /// Returns whether it only continues work. The others may conclude something from the absence of input.
    pub fn is_work(self) -> bool {
        use Timer::{Claims, ClientDemand, Close, Free, Input, Listings, Move, Park, Scan, Split};
        matches!(
            self,
            Input(_)
                | Free
                | Park(_)
                | Scan
                | ClientDemand(_)
                | Claims(_)
                | Listings
                | Split(_)
                | Close(_)
                | Move
        )
    }

    /// Returns the session whose responder it concerns, if only the thread that serves that session should handle it.
    #[inline]
    pub fn get_responder_slot(self) -> Option<Slot> {
        match self {
            Self::CursorExpiry(slot) | Self::RouteWindow(slot) | Self::Pause(slot, _) => Some(slot),
            _ => None,
        }
    }
}

/// Each lane gets its own work budget, because hundreds of thousands of tracks can time out together.
#[derive(Clone, Copy, Debug)]
pub enum TimerQueue {
    Sessions,
    Tracks,
}

impl TimerQueue {
    pub const ALL: [Self; 2] = [Self::Sessions, Self::Tracks];

    fn from_timer(timer: Timer) -> Self {
        if matches!(timer, Timer::Track(_) | Timer::Hold(_) | Timer::Lift(_)) {
            Self::Tracks
        } else {
            Self::Sessions
        }
    }
}

/// A deadline, and a number that orders equal deadlines by when they were set.
type Position = (Timestamp, u64);

#[derive(Debug, Default)]
pub struct TimerTable {
    positions: BTreeMap<Timer, Position>,
    queues: [BTreeMap<Position, Timer>; 2],
    set_count: u64,
}

impl TimerTable {
    pub fn get(&self, timer: Timer) -> Option<Timestamp> {
        self.positions.get(&timer).map(|position| position.0)
    }

    /// Lists the first nodes. A viewer has no others.
    #[inline]
    pub fn list_hot_memory(&self, list: &mut PrefetchList) {
        let queued = self.queues.iter().filter_map(BTreeMap::first_key_value);
        for (position, timer) in
            queued.chain(self.positions.first_key_value().map(|entry| (entry.1, entry.0)))
        {
            // The keys and the values of a node are two arrays, of 11 elements each.
            list.add_range(std::ptr::from_ref(position).addr(), 12 * size_of::<Position>());
            list.add_range(std::ptr::from_ref(timer).addr(), 12 * size_of::<Timer>());
        }
    }

    /// Sets or replaces the deadline of `timer`.
    pub fn set(&mut self, timer: Timer, deadline: Timestamp) {
        if self.get(timer) != Some(deadline) {
            self.set_count += 1;
            let (position, queue) =
                ((deadline, self.set_count), &mut self.queues[TimerQueue::from_timer(timer) as usize]);
            if let Some(old_position) = self.positions.insert(timer, position) {
                queue.remove(&old_position);
            }
            queue.insert(position, timer);
        }
    }

    /// Sets `timer`, unless it already expires by `deadline`.
    pub fn set_if_earlier(&mut self, timer: Timer, deadline: Timestamp) {
        if self.get(timer).is_none_or(|old_deadline| deadline < old_deadline) {
            self.set(timer, deadline);
        }
    }

    pub fn stop(&mut self, timer: Timer) {
        if let Some(position) = self.positions.remove(&timer) {
            self.queues[TimerQueue::from_timer(timer) as usize].remove(&position);
        }
    }

    #[inline]
    pub fn get_next_deadline(&self, queue: TimerQueue) -> Timestamp {
        self.queues[queue as usize].first_key_value().map_or(Timestamp::MAX, |(position, _)| position.0)
    }

    /// Stops and returns the timer with [`Timer::is_work`] that has been due the longest.
    pub fn pop_work(&mut self, now: Timestamp) -> Option<Timer> {
        let expired = self.queues[TimerQueue::Sessions as usize].range(..=(now, u64::MAX));
        expired.map(|(_, timer)| *timer).find(|timer| timer.is_work()).inspect(|timer| self.stop(*timer))
    }

    /// Stops the first [`Timer::Input`] from slot `start`, or else the first of all, and returns its slot.
    pub fn pop_input(&mut self, start: Slot) -> Option<Slot> {
        let find_first =
            |start| self.positions.range(Timer::Input(start)..=Timer::Input(Slot(u32::MAX))).next();
        let (&Timer::Input(slot), _) = find_first(start).or_else(|| find_first(Slot(0)))? else {
            return None;
        };
        self.stop(Timer::Input(slot));
        Some(slot)
    }

    /// Stops and returns the timer of `queue` that has been due the longest.
    pub fn pop_expired(&mut self, queue: TimerQueue, now: Timestamp) -> Option<Timer> {
        let timer = self.queues[queue as usize].first_entry().filter(|entry| entry.key().0 <= now)?.remove();
        self.positions.remove(&timer);
        Some(timer)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn continued_work_follows_the_other_due_timers() {
        let (mut table, now) = (TimerTable::default(), Timestamp::from_micros(5));
        table.set(Timer::Heartbeat, now);
        table.set(Timer::Routing, Timestamp::MAX);
        table.set_if_earlier(Timer::Routing, now);
        table.set_if_earlier(Timer::Heartbeat, Timestamp::MAX);
        table.set(Timer::Flush, Timestamp::ZERO);
        table.stop(Timer::Flush);
        assert_eq!(table.pop_expired(TimerQueue::Sessions, now), Some(Timer::Heartbeat));
        table.set(Timer::Heartbeat, now);

        let expired = Vec::from_iter(std::iter::from_fn(|| table.pop_expired(TimerQueue::Sessions, now)));
        assert_eq!(expired, [Timer::Routing, Timer::Heartbeat]);
        assert_eq!(table.get_next_deadline(TimerQueue::Sessions), Timestamp::MAX);
    }
}
