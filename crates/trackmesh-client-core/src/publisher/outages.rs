//! The time that a publisher spends without an origin, which does not count toward the retention of its records (D9).

use std::time::Duration;

use super::role::Publisher;
use crate::node::Node;
use crate::{OriginId, Timers, Timestamp};

#[derive(Debug, Default)]
pub(super) struct Outages {
    last_contact: Option<OriginContact>,
    is_in_progress: bool,
    /// The start of the latest one that has ended.
    started_at: Timestamp,
    pub ended_at: Timestamp,
    /// The total length of that one, and of those that it closely followed.
    duration: Duration,
}

/// The last time at which a relay process was known to have a working session.
#[derive(Clone, Copy, Debug)]
struct OriginContact {
    origin: Option<OriginId>,
    time: Timestamp,
    /// The longest outage that a break of one retention causes, because a new session takes round trips.
    max_outage: Duration,
}

impl Outages {
    /// Returns how much longer than one retention a record from `written_at` is kept, which is at most another.
    /// An outage that outlasts `max_outage` has lost records in any case, and adds nothing.
    pub fn get_extension(&self, now: Timestamp, timers: &Timers, written_at: Timestamp) -> Duration {
        match self.last_contact.filter(|_| self.is_in_progress) {
            Some(contact) if now < contact.time + contact.max_outage => timers.retention,
            None if written_at <= self.started_at => self.duration.min(timers.retention),
            _ => Duration::ZERO,
        }
    }

    /// Returns until when a flush waits for the end of an outage of under one retention, and then for a confirmation.
    pub fn get_recovery_end(&self, timers: &Timers) -> Timestamp {
        match self.last_contact.filter(|_| self.is_in_progress) {
            Some(contact) => contact.time + timers.retention,
            None if self.duration.is_zero() => Timestamp::ZERO,
            None => self.ended_at + timers.retention / 2,
        }
    }

    fn end_outage(
        &mut self,
        now: Timestamp,
        timers: &Timers,
        OriginContact { time: start, max_outage, .. }: OriginContact,
    ) {
        let earlier = self.duration * u32::from(start < self.ended_at + timers.retention);
        let duration = now.duration_since(start);
        self.duration = if duration < max_outage { earlier + duration } else { Duration::ZERO };
        (self.started_at, self.ended_at) = (start, now);
    }
}

impl Publisher {
    /// Sets the age at which the sweep expires records.
    pub(super) fn update_cache_duration(&self, node: &mut Node) {
        let (now, timers) = (node.now(), &mut node.context.timers);
        let extension = self.outages.get_extension(now, timers, now.saturating_sub(timers.retention * 2));
        timers.cache_duration =
            self.client.get_config().timers.cache_duration.max(timers.retention + extension);
    }

    /// Follows the start or end of an outage. Reports a loss if records expired between two origin processes, because a
    /// subscriber within `max_lag` may have lacked them.
    pub(super) fn check_origin(&mut self, node: &Node) {
        let primary = self.client.get_primary().map(|slot| &node.sessions[slot]);
        let session = primary.filter(|session| session.is_working());
        let was_in_outage = std::mem::replace(&mut self.outages.is_in_progress, session.is_none());
        let Some(session) = session else { return };
        let (now, timers, store) = (node.now(), node.timers(), self.tracks.get_store());
        // The window measures the round trip only at the handshake, and on a full link.
        let min_round_trip = self.sessions[&session.id.into()].confirmations.get_min_round_trip();
        let round_trip = session.send_window.get_round_trip().max(min_round_trip);
        let contact = OriginContact {
            origin: session.get_peer().origin,
            time: now.min(session.detector.get_last_round_trip() + timers.unusable_timeout),
            max_outage: timers.retention + timers.estimate_recovery_time(round_trip),
        };
        let Some(previous) = self.outages.last_contact.replace(contact) else { return };
        if was_in_outage {
            self.outages.end_outage(now, timers, previous);
        }
        let needed_since = previous.time.saturating_sub(timers.get_default_max_lag());
        // A cache that is smaller than one retention evicts records at every change.
        self.has_lost_records |= previous.origin != contact.origin
            && needed_since + timers.retention < now
            && store.has_evicted_since(needed_since);
    }
}
