//! The deadlines of the tracks that a source has declared continuous, such as its video and its audio (S2).

use super::intervals::{IntervalHistory, MIN_INTERVAL};
use crate::Timestamp;
use crate::collections::HashMap;
use crate::store::TrackId;
use std::time::Duration;

/// The timeout of a track whose history is too short. It exceeds an encoder's usual lookahead and fragment duration.
const INITIAL_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Debug, Default)]
pub(super) struct ContinuousTracks(HashMap<TrackId, TrackActivity>);

#[derive(Debug)]
pub(super) struct TrackActivity {
    pub last_arrival: Timestamp,
    /// The track is overdue from this time until its next record.
    deadline: Timestamp,
    intervals: IntervalHistory,
    /// Whether it was overdue just before `last_arrival`.
    was_overdue: bool,
    /// As of the last `update_overdue_tracks`.
    is_overdue: bool,
}

impl TrackActivity {
    pub fn new(now: Timestamp) -> Self {
        let (deadline, intervals) = (now + INITIAL_TIMEOUT, IntervalHistory::default());
        Self { last_arrival: now, deadline, intervals, was_overdue: false, is_overdue: false }
    }

    /// Returns whether records at `now` were overdue, or `None` if they belong to the last arrival.
    pub fn handle_arrival(&mut self, now: Timestamp) -> Option<bool> {
        if now < self.last_arrival + MIN_INTERVAL {
            return None;
        }
        let is_overdue = now >= self.deadline;
        // One outage must not lengthen the timeout for the next. Two in a row mean a lower frame rate.
        if !is_overdue || self.was_overdue {
            self.intervals.push_interval(now.duration_since(self.last_arrival));
        }
        (self.last_arrival, self.was_overdue) = (now, is_overdue);
        self.deadline = now + self.intervals.get_timeout().unwrap_or(INITIAL_TIMEOUT);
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
        Some(if track.handle_arrival(now)? { now + MIN_INTERVAL } else { track.deadline })
    }

    pub fn iter_ids(&self) -> impl Iterator<Item = TrackId> {
        self.0.keys().copied()
    }

    pub fn is_overdue(&self, id: TrackId) -> bool {
        self.0.get(&id).is_some_and(|track| track.is_overdue)
    }

    /// Returns, sorted, the tracks for which [`Self::is_overdue`] changes.
    pub fn update_overdue_tracks(&mut self, now: Timestamp) -> Vec<TrackId> {
        let mut ids = Vec::new();
        for (id, track) in self.0.iter_mut().filter(|(_, track)| track.is_overdue != (now >= track.deadline))
        {
            track.is_overdue = !track.is_overdue;
            ids.push(*id);
        }
        ids.sort_unstable();
        ids
    }

    pub fn find_earliest_deadline(&self) -> Option<Timestamp> {
        self.0.values().map(|track| track.deadline).min()
    }
}
