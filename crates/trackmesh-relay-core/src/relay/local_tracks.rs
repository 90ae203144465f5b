//! Tracks that a relay offers from its cache alone: an origin's after their publisher has gone, and a
//! neighbour's after their origin has gone (D6).

use crate::Timers;
use crate::Timestamp;
use crate::context::Context;
use crate::interest::Availability;
use crate::store::TrackColumn;
use crate::store::TrackId;
use crate::timer::Timer;
use std::time::Duration;

/// What this relay does for a track by itself.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub(super) enum LocalState {
    /// Nothing: only sessions supply the track.
    #[default]
    Absent,
    /// Its publisher left before its end, and has the grace period to return.
    Interrupted,
    /// Its publisher has left. It stays announced for one retention.
    Detached,
    /// It has ended, and the session with its origin has closed. It stays announced under that origin
    /// for one retention.
    Inherited,
}

impl LocalState {
    pub fn get_availability(self) -> Availability {
        match self {
            Self::Absent => Availability::Gone,
            Self::Interrupted => Availability::Stalled,
            Self::Detached | Self::Inherited => Availability::Detached,
        }
    }

    /// Returns how long the state lasts and the state that follows, if it has a timeout.
    pub fn get_timeout(self, timers: &Timers) -> Option<(Duration, Self)> {
        match self {
            Self::Absent => None,
            Self::Interrupted => Some((timers.grace_period, Self::Detached)),
            Self::Detached | Self::Inherited => Some((timers.retention, Self::Absent)),
        }
    }
}

#[derive(Debug, Default)]
pub(super) struct LocalTracks {
    states: TrackColumn<LocalState>,
    /// The number of states that have a timeout.
    timed_count: usize,
    /// Until when peers may need the tracks that have lost their publisher or origin.
    needed_until: Timestamp,
}

impl LocalTracks {
    /// Only a change of the state needs this. Readers use [`super::inbound_state::InboundState::get_local_state`].
    #[inline]
    pub fn get_stored_state(&self, id: TrackId) -> LocalState {
        self.states[id]
    }

    pub fn set_state(&mut self, context: &mut Context, id: TrackId, state: LocalState) {
        if std::mem::replace(&mut self.states[id], state) != LocalState::Absent {
            self.timed_count -= 1;
            context.timer_table.stop(Timer::Track(id));
        }
        if let Some((timeout, _)) = state.get_timeout(&context.timers) {
            self.timed_count += 1;
            context.start_timer(Timer::Track(id), timeout);
        }
    }

    /// Keeps [`Self::has_unreplicated_records`] true until at least `deadline`, unless the tracks expire first.
    pub fn serve_until(&mut self, deadline: Timestamp) {
        self.needed_until = self.needed_until.max(deadline);
    }

    /// Returns whether peers may still fetch records of which this relay has the only copy.
    pub fn has_unreplicated_records(&self, context: &Context) -> bool {
        self.timed_count > 0 && context.now < self.needed_until
    }
}
