//! The deadlines of the tracks that a source has declared continuous, such as its video and its audio (S2).

use super::intervals::{IntervalHistory, MIN_INTERVAL};
use crate::Timestamp;
use crate::collections::HashMap;
use crate::store::TrackId;
use std::time::Duration;

/// The timeout of a track whose history is too short. It exceeds an encoder's usual lookahead and fragment duration.
pub(super) const INITIAL_TIMEOUT: Duration = Duration::from_secs(3);
/// The longest one-way delay between two origins at which a common loss of a track causes no switch.
const MAX_LATE_MARGIN: Duration = Duration::from_millis(250);

#[derive(Debug, Default)]
pub(super) struct ContinuousTracks(HashMap<TrackId, TrackActivity>);

/// The recent arrivals of one track.
#[derive(Debug)]
pub struct TrackActivity {
    pub last_arrival: Timestamp,
    /// The track is overdue from this time until its next record.
    deadline: Timestamp,
    /// A held track is announced as stalled from this earlier time, so that the origin of a greater source knows of a
    /// common loss before it yields.
    late_at: Timestamp,
    intervals: IntervalHistory,
    /// Whether it was overdue just before `last_arrival`, or at any time while it had no history.
    was_overdue: bool,
    /// As of the last `update_late_tracks`.
    is_late: bool,
}

impl TrackActivity {
    pub fn new(now: Timestamp) -> Self {
        let (deadline, intervals) = (now + INITIAL_TIMEOUT, IntervalHistory::default());
        Self { last_arrival: now, deadline, late_at: deadline, intervals, was_overdue: false, is_late: false }
    }

    /// Returns whether records at `now` were overdue, or `None` if they belong to the last arrival.
    pub fn handle_arrival(&mut self, now: Timestamp) -> Option<bool> {
        if now < self.last_arrival + MIN_INTERVAL {
            return None;
        }
        let is_overdue = now >= self.deadline;
        // One outage must not lengthen the timeout for the next. Two in a row mean a lower frame rate.
        let interval = now.duration_since(self.last_arrival);
        if !is_overdue || self.was_overdue {
            self.intervals.push_interval(interval);
        }
        let timeout = self.intervals.get_timeout();
        (self.last_arrival, self.was_overdue) = (now, is_overdue || (self.was_overdue && timeout.is_none()));
        self.deadline = now + timeout.unwrap_or(INITIAL_TIMEOUT);
        self.late_at = self
            .deadline
            .saturating_sub(timeout.map_or(Duration::ZERO, |timeout| (timeout / 2).min(MAX_LATE_MARGIN)));
        Some(is_overdue)
    }
}

impl ContinuousTracks {
    pub fn insert_track(&mut self, now: Timestamp, id: TrackId) {
        self.0.insert(id, TrackActivity::new(now));
    }

    pub fn remove_track(&mut self, id: TrackId) {
        self.0.remove(&id);
    }

    /// Follows live records of track `id`. For a new arrival, returns by when its source must be checked again.
    pub fn handle_records(&mut self, now: Timestamp, id: TrackId) -> Option<Timestamp> {
        let track = self.0.get_mut(&id)?;
        let was_late = now >= track.late_at;
        track.handle_arrival(now)?;
        Some(if was_late { now + MIN_INTERVAL } else { track.late_at })
    }

    /// Precedes [`Self::handle_records`]. If track `id` has no history and is overdue for the second time, its frames
    /// come in fragments that exceed [`INITIAL_TIMEOUT`]. Their interval then becomes its history, and is returned.
    pub fn detect_long_fragments(&mut self, now: Timestamp, id: TrackId) -> Option<Duration> {
        let track = self.0.get_mut(&id)?;
        let interval = now.duration_since(track.last_arrival);
        (track.was_overdue && now >= track.deadline && track.intervals.get_timeout().is_none()).then(|| {
            track.intervals.adopt_interval(interval);
            interval
        })
    }

    pub fn iter_ids(&self) -> impl Iterator<Item = TrackId> {
        self.0.keys().copied()
    }

    pub fn is_late(&self, id: TrackId) -> bool {
        self.0.get(&id).is_some_and(|track| track.is_late)
    }

    /// Returns, sorted, the tracks for which [`Self::is_late`] changes.
    pub fn update_late_tracks(&mut self, now: Timestamp) -> Vec<TrackId> {
        let mut ids = Vec::new();
        for (id, track) in self.0.iter_mut().filter(|(_, track)| track.is_late != (now >= track.late_at)) {
            track.is_late = !track.is_late;
            ids.push(*id);
        }
        ids.sort_unstable();
        ids
    }

    /// Returns when the next track becomes late.
    pub fn find_next_late_time(&self, now: Timestamp) -> Option<Timestamp> {
        self.0.values().map(|track| track.late_at).filter(|time| now < *time).min()
    }

    /// Returns whether an overdue track has sent enough to have a timeout of its own.
    pub fn has_lost_track(&self, now: Timestamp) -> bool {
        self.0.values().any(|track| now >= track.deadline && track.intervals.get_timeout().is_some())
    }

    pub fn find_earliest_deadline(&self) -> Option<Timestamp> {
        self.0.values().map(|track| track.deadline).min()
    }
}
