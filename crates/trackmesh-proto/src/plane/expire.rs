//! Timers of a plane: one incremental sweep expires records, parked routes and unused tracks.

use std::time::Duration;

use super::evict::Protection;
use super::track::RouteState;
use super::{Availability, Plane, Track, TrackId};
use crate::slot::Slot;
use crate::{OriginId, Timestamp};

/// Every track is visited once in this time.
const SWEEP_PERIOD: Duration = Duration::from_secs(1);
/// Bounds one step of the sweep to about half a millisecond.
const SWEEP_STEP_TRACK_COUNT: usize = 1024;

#[derive(Debug, Default)]
pub(super) struct Sweep {
    next_index: usize,
    deadline: Timestamp,
}

impl Plane {
    pub fn poll_timeout(&self) -> Timestamp {
        let upstream_deadline =
            self.handover_deadline.min(self.standbys.get_deadline()).min(self.scans.get_deadline());
        if self.tracks.len() == 0 {
            return upstream_deadline;
        }
        let local_deadline = self.local_deadlines.first().map_or(Timestamp::MAX, |entry| entry.0);
        local_deadline.min(self.sweep.deadline).min(upstream_deadline)
    }

    pub fn handle_timeout(&mut self) {
        // The sweep frees tracks, so it precedes every step that queues an event with a track id.
        if self.now >= self.sweep.deadline {
            self.advance_sweep();
        }
        self.expire_handovers();
        self.check_standbys();
        self.advance_scans();
        self.expire_local_states();
    }

    fn advance_sweep(&mut self) {
        let capacity = self.tracks.capacity();
        let end = capacity.min(self.sweep.next_index + SWEEP_STEP_TRACK_COUNT);
        for id in (self.sweep.next_index..end).map(|index| TrackId(index as u32)) {
            if self.tracks.get(id).is_some() {
                self.sweep_track(id);
            }
        }
        self.sweep.next_index = if end == capacity { 0 } else { end };
        self.sweep.deadline =
            self.now + SWEEP_PERIOD / capacity.div_ceil(SWEEP_STEP_TRACK_COUNT).max(1) as u32;
        if end == capacity {
            self.evictor.relax(self.timers.retention);
        }
    }

    /// Frees a session's spare buffer, and its resume cursors if it has sent none for one retention.
    pub fn trim_channel(&mut self, slot: Slot) {
        self.channels[slot.index()].outbound.stage.shrink();
        let cursors = &mut self.channels[slot.index()].outbound.resume_cursors;
        if self.now >= cursors.last_insert_at + self.timers.retention {
            *cursors = Default::default();
        }
    }

    fn sweep_track(&mut self, id: TrackId) {
        let (now, retention) = (self.now, self.timers.retention);
        if self.tracks[id].has_expiring_outputs {
            self.expire_outputs(id);
        }
        if self.tracks[id].log.get_first_arrival().is_some_and(|arrival| now >= arrival + retention) {
            self.evict_segments(id, retention, Protection::OpenAndCurrentGroups);
        }
        let track = &mut self.tracks[id];
        let is_awaited = |seq| track.outputs.iter().any(|output| output.is_queued && output.cursor <= seq);
        let is_expired =
            |arrival, gap: &crate::wire::GapRange| now >= arrival + retention && !is_awaited(gap.seqs.start);
        track.sources.shrink_to_fit();
        for source in &mut track.sources {
            source.repairs.take_if(|repairs| repairs.expire_gaps(is_expired));
        }
        if self.withdrawn_gaps.get_mut(&id).is_some_and(|repairs| repairs.expire_gaps(is_expired)) {
            self.withdrawn_gaps.remove(&id);
        }
        if track.origins.len() > 1 {
            for origin in track.origins.clone() {
                self.remove_origin_if_unused(id, origin);
            }
        }
        self.free_track_if_unused(id);
    }

    /// Schedules the withdrawal of parked routes, and later drops the cursor (E6).
    fn expire_outputs(&mut self, id: TrackId) {
        let Track { outputs, has_expiring_outputs, .. } = &mut self.tracks[id];
        *has_expiring_outputs = false;
        outputs.retain(|output| {
            let is_parked = output.routes.has_any(RouteState::Parked);
            *has_expiring_outputs |= is_parked || output.routes.is_empty();
            let is_unused = output.routes.is_empty() && !output.is_queued;
            if !(is_parked || is_unused) || self.now < output.changed_at + self.timers.park_duration {
                return true;
            }
            let outbound = &mut self.channels[output.slot.index()].outbound;
            if is_parked {
                outbound.listings.insert_changed_track(id);
                self.deferred.push(output.slot);
            } else {
                outbound.tracks.remove(&id);
            }
            is_parked
        });
        if outputs.capacity() > 2 * outputs.len() {
            outputs.shrink_to_fit();
        }
    }

    fn remove_origin_if_unused(&mut self, id: TrackId, origin: OriginId) {
        let track = &self.tracks[id];
        let mut routes = track
            .sources
            .iter()
            .map(|source| &source.routes)
            .chain(track.outputs.iter().map(|output| &output.routes));
        if routes.all(|routes| routes.get(origin).is_none())
            && self.get_availability(id, origin) == Availability::Gone
        {
            self.tracks.remove_origin(id, origin);
            if origin == self.local_origin {
                self.quotas.remove_track(id);
            }
        }
    }

    /// Frees a track one retention after its last inbound route has gone (D1).
    fn free_track_if_unused(&mut self, id: TrackId) {
        let track = &mut self.tracks[id];
        if track.local.get_availability() != Availability::Gone {
            return;
        }
        let is_unused = track.sources.is_empty();
        track.deadline =
            if is_unused { track.deadline.min(self.now + self.timers.retention) } else { Timestamp::MAX };
        if self.now >= track.deadline && track.outputs.is_empty() && !track.is_retained {
            debug_assert!(self.events.is_empty(), "a queued event may refer to track {id:?}");
            self.cache_bytes -= self.tracks.remove(id).log.count_allocated_bytes();
            self.quotas.remove_track(id);
            self.withdrawn_gaps.remove(&id);
            if let Some(publisher) = &mut self.publisher {
                publisher.group_indexes.remove(&id);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::plane::PlaneEvent;
    use crate::wire::PlaneKind;
    use crate::{Epoch, Limits, Prefix, Timers};

    #[test]
    fn no_event_refers_to_a_track_that_expires_with_its_standby() {
        let mut plane =
            Plane::new(Timestamp::ZERO, PlaneKind::Data, OriginId(1), Timers::default(), Limits::default());
        let (origin, slot) = (OriginId(2), Slot(0));
        plane.open_channel(slot);
        plane.add_demand(origin, &Prefix::root());
        let id = plane.tracks.insert(origin, "/league/match-1".parse().unwrap(), Epoch(1));
        plane.handle_timeout();
        plane.start_standby(slot, origin);

        plane.now = plane.now + plane.timers.retention;
        plane.handle_timeout();

        assert!(plane.tracks.get(id).is_none() && !plane.standbys.contains(slot, origin));
        assert!(!plane.events.iter().any(|event| matches!(event, PlaneEvent::TrackChanged(_))));
    }
}
