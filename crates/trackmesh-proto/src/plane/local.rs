//! Tracks that this endpoint offers without an upstream session: a publisher's own, an origin's
//! after their publisher has gone, a relay's after their origin has gone, and an origin's entries
//! in the watch plane.

use std::ops::Range;
use std::time::Duration;

use super::track_table::sort_ids;
use super::{Availability, Plane, Track, TrackId};
use crate::slot::Slot;
use crate::statistics::Counter;
use crate::wire::{GapRange, JoinPoint, Record, RecordKind};
use crate::{Epoch, GapReason, OriginId, Path, Timers, Timestamp};

/// What this endpoint does for a track by itself.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(super) enum LocalState {
    /// Nothing: only sessions supply the track.
    Absent,
    /// It is a publisher's own track, or an origin's entry in the watch plane.
    Offered,
    /// Its publisher left before its end, and has the grace period to return (E7).
    Interrupted,
    /// Its publisher has not returned. It stays announced for the rest of one retention, or until a
    /// reader needs a record that is not cached.
    Abandoned,
    /// Its publisher left after its end, and has one close timeout to reach another origin, from
    /// which readers can fetch the records that this one lacks.
    AwaitingPublisher,
    /// It stays announced for the rest of one retention, and missing records are lost (D2, D6).
    Orphaned,
    /// It has ended, and its withdrawal waits for lagging readers, which need a gap up to its end.
    Retired,
    /// It has ended, and the session with its origin has closed. It stays announced under that origin
    /// for one retention, or until a reader needs a record that is not cached (D6).
    Inherited,
}

impl LocalState {
    pub fn get_availability(self) -> Availability {
        match self {
            Self::Absent | Self::Retired => Availability::Gone,
            Self::Abandoned => Availability::Abandoned,
            Self::Interrupted => Availability::Held,
            Self::Offered | Self::AwaitingPublisher | Self::Orphaned | Self::Inherited => Availability::Live,
        }
    }

    /// Returns how long the state lasts and the state that follows, if it has a timeout.
    fn get_timeout(self, timers: &Timers) -> Option<(Duration, Self)> {
        match self {
            Self::Absent | Self::Offered | Self::Retired => None,
            Self::Interrupted => Some((timers.grace_period, Self::Abandoned)),
            Self::Abandoned => Some((timers.retention.saturating_sub(timers.grace_period), Self::Absent)),
            Self::Inherited => Some((timers.retention, Self::Absent)),
            Self::AwaitingPublisher => Some((timers.close_timeout, Self::Orphaned)),
            Self::Orphaned => Some((timers.retention.saturating_sub(timers.close_timeout), Self::Retired)),
        }
    }
}

impl Plane {
    /// Offers a track until [`Self::remove_local_track`].
    pub fn insert_local_track(&mut self, path: Path, epoch: Epoch, age: Duration) -> TrackId {
        let id = self.tracks.insert(self.local_origin, path, epoch);
        self.tracks[id].observe_age(self.now, age);
        if self.tracks[id].local != LocalState::Offered {
            self.set_local_state(id, LocalState::Offered);
        }
        id
    }

    pub fn remove_local_track(&mut self, id: TrackId) {
        self.set_local_state(id, LocalState::Retired);
    }

    fn set_local_state(&mut self, id: TrackId, state: LocalState) {
        let track = &mut self.tracks[id];
        self.local_deadlines.remove(&(track.deadline, id));
        (track.local, track.deadline) = (state, Timestamp::MAX);
        if let Some((timeout, _)) = state.get_timeout(&self.timers) {
            track.deadline = self.now + timeout;
            self.local_deadlines.insert((track.deadline, id));
        }
        self.refresh_track(id);
    }

    pub(super) fn expire_local_states(&mut self) {
        while let Some(&(_, id)) = self.local_deadlines.first().filter(|entry| entry.0 <= self.now) {
            let timeout = self.tracks[id].local.get_timeout(&self.timers);
            let (_, next_state) = timeout.expect("a state with a deadline has a timeout");
            self.set_local_state(id, next_state);
        }
    }

    /// Takes over a track whose publisher's session has closed.
    pub(super) fn adopt_orphaned_track(&mut self, id: TrackId) {
        self.statistics.increment(Counter::TracksOrphaned);
        // A subscriber that changes its path can request the track only while this origin runs. The
        // grace period remains for the rest of a drain (`journal/owed-records.md`).
        self.serve_orphans_for(self.timers.retention.saturating_sub(self.timers.grace_period));
        let is_complete = self.tracks[id].has_end_record();
        self.set_local_state(
            id,
            if is_complete { LocalState::AwaitingPublisher } else { LocalState::Interrupted },
        );
    }

    /// Takes over an ended track that its publisher has withdrawn.
    pub(super) fn adopt_withdrawn_track(&mut self, id: TrackId) {
        if matches!(self.tracks[id].local, LocalState::Absent | LocalState::Abandoned)
            && self.tracks[id].has_end_record()
        {
            self.set_local_state(id, LocalState::Retired);
        }
    }

    /// Takes over the ended tracks of the neighbour `origin`, whose session in `slot` is closing.
    pub fn inherit_ended_tracks(&mut self, slot: Slot, origin: OriginId) {
        let is_inherited = |track: &Track| {
            track.local == LocalState::Absent
                && track.has_end_record()
                && track.get_active_source(slot, origin).is_some()
        };
        for id in
            self.tracks.filter_tracks(&sort_ids(self.get_channel(slot).inbound.iter_tracks()), is_inherited)
        {
            self.statistics.increment(Counter::TracksInherited);
            self.set_local_state(id, LocalState::Inherited);
        }
    }

    /// Keeps [`Self::is_serving_orphans`] true for at least `duration`, unless the tracks expire first.
    pub(super) fn serve_orphans_for(&mut self, duration: Duration) {
        self.orphans_needed_until = self.orphans_needed_until.max(self.now + duration);
    }

    /// Returns whether peers may still fetch records of which this relay has the only copy.
    pub fn is_serving_orphans(&self) -> bool {
        !self.local_deadlines.is_empty() && self.now < self.orphans_needed_until
    }

    /// Appends a record to a track that this endpoint publishes.
    #[inline]
    pub fn publish_record(
        &mut self,
        id: TrackId,
        kind: RecordKind,
        has_more_fragments: bool,
        payload: &[u8],
    ) {
        let seq = self.tracks[id].head_seq;
        if let RecordKind::GroupStart { group } = kind
            && let Some(publisher) = &mut self.publisher
        {
            publisher.group_indexes.entry(id).or_default().push(JoinPoint { seq, group });
        }
        self.insert_record(id, seq, Record { alias: 0, kind, has_more_fragments, payload }, false);
    }

    /// The publisher or another relay may have the missing records, so the route is withdrawn.
    pub(super) fn withdraw_incomplete_track(&mut self, id: TrackId, is_local_requested: bool) {
        let state = self.tracks[id].local;
        if state == LocalState::Inherited || (state == LocalState::Abandoned && is_local_requested) {
            self.set_local_state(id, LocalState::Absent);
        }
    }

    /// Returns the gap for missing records that nobody can supply, starting at `seqs.start` (D2).
    pub(super) fn declare_lost(
        &self,
        id: TrackId,
        seqs: Range<u64>,
        is_local_requested: bool,
    ) -> Option<GapRange> {
        let (track, start) = (&self.tracks[id], seqs.start);
        let is_last_source = match track.local {
            LocalState::Absent | LocalState::Interrupted | LocalState::AwaitingPublisher => false,
            LocalState::Offered | LocalState::Orphaned => true,
            LocalState::Abandoned | LocalState::Inherited => false,
            LocalState::Retired => track.origins[..] == [self.local_origin],
        };
        if !(is_last_source && is_local_requested) || start >= track.head_seq {
            return None;
        }
        if let Some(publisher) = &self.publisher {
            return publisher.build_gap(id, track, seqs);
        }
        // An origin knows group numbers only from the records that it has.
        let next = track.log.find_next_boundary(start)?;
        let last_group = next.group.saturating_sub(1);
        Some(GapRange { seqs: start..next.seq, first_group: 0, last_group, reason: GapReason::PublisherLost })
    }
}
