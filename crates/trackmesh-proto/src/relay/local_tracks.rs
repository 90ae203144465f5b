//! Tracks that a relay offers without an upstream session: an origin's after their publisher has
//! gone, a neighbour's after their origin has gone, and an origin's entries in the watch plane.

use std::time::Duration;

use crate::context::Context;
use crate::interest::Availability;
use crate::store::{TrackColumn, TrackId};
use crate::timer::Timer;
use crate::{Timers, Timestamp};

/// What this relay does for a track by itself.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub(super) enum LocalState {
    /// Nothing: only sessions supply the track.
    #[default]
    Absent,
    /// It is an origin's entry in the watch plane.
    Offered,
    /// Its publisher left before its end, and has the grace period to return (E7).
    Interrupted,
    /// Its publisher has not returned. It stays announced for the rest of one retention, or until a
    /// reader needs a record that is not cached.
    Detached,
    /// Its publisher left after its end, and has one close timeout to reach another origin, from
    /// which readers can fetch the records that this one lacks.
    AwaitingPublisher,
    /// It stays announced for the rest of one retention, and missing records are lost (D2, D6).
    Retained,
    /// It has ended, and its withdrawal waits for lagging readers, which need a gap up to its end.
    Released,
    /// It has ended, and the session with its origin has closed. It stays announced under that origin
    /// for one retention, or until a reader needs a record that is not cached (D6).
    Inherited,
}

impl LocalState {
    pub fn get_availability(self) -> Availability {
        match self {
            Self::Absent | Self::Released => Availability::Gone,
            Self::Detached => Availability::Detached,
            Self::Interrupted => Availability::Held,
            Self::Offered | Self::AwaitingPublisher | Self::Retained | Self::Inherited => Availability::Live,
        }
    }

    /// Returns how long the state lasts and the state that follows, if it has a timeout.
    pub fn get_timeout(self, timers: &Timers) -> Option<(Duration, Self)> {
        match self {
            Self::Absent | Self::Offered | Self::Released => None,
            Self::Interrupted => Some((timers.grace_period, Self::Detached)),
            Self::Detached => Some((timers.retention.saturating_sub(timers.grace_period), Self::Absent)),
            Self::Inherited => Some((timers.retention, Self::Absent)),
            Self::AwaitingPublisher => Some((timers.close_timeout, Self::Retained)),
            Self::Retained => Some((timers.retention.saturating_sub(timers.close_timeout), Self::Released)),
        }
    }
}

#[derive(Debug, Default)]
pub(super) struct LocalTracks {
    states: TrackColumn<LocalState>,
    /// The number of states that have a timeout. The watch plane has none.
    timed_count: usize,
    /// Until when peers may need the tracks that have lost their publisher or origin.
    needed_until: Timestamp,
}

impl LocalTracks {
    #[inline]
    pub fn get_state(&self, id: TrackId) -> LocalState {
        self.states[id]
    }

    pub fn set_state(&mut self, context: &mut Context, id: TrackId, state: LocalState) {
        if self.states[id] == LocalState::Absent && state == LocalState::Absent {
            return;
        }
        if std::mem::replace(&mut self.states[id], state).get_timeout(&context.timers).is_some() {
            self.timed_count -= 1;
            context.timer_table.stop(Timer::Track(id));
        }
        if let Some((timeout, _)) = state.get_timeout(&context.timers) {
            self.timed_count += 1;
            context.start_timer(Timer::Track(id), timeout);
        }
    }

    /// Keeps [`Self::has_only_copies`] true until at least `deadline`, unless the tracks expire first.
    pub fn serve_until(&mut self, deadline: Timestamp) {
        self.needed_until = self.needed_until.max(deadline);
    }

    /// Returns whether peers may still fetch records of which this relay has the only copy.
    pub fn has_only_copies(&self, context: &Context) -> bool {
        self.timed_count > 0 && context.now < self.needed_until
    }
}
