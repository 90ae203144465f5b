//! The sweep, which visits every track once a second, and expires records and unused tracks (D1).

use std::time::Duration;

use super::evict::Protection;
use super::{Readers, TrackId, TrackStore};
use crate::Timestamp;
use crate::context::Context;

const SWEEP_PERIOD: Duration = Duration::from_secs(1);
/// Bounds one step of the sweep to about half a millisecond.
const SWEEP_STEP_TRACK_COUNT: usize = 1024;

#[derive(Debug, Default)]
pub(super) struct Sweep {
    next_index: usize,
    deadline: Timestamp,
}

/// What keeps a track in its store, apart from an inbound route.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(crate) enum Usage {
    /// This endpoint offers it by itself.
    Offered,
    /// Some component refers to it by id.
    Referenced,
    Unused,
}

impl Usage {
    pub fn from_reference(is_referenced: bool) -> Self {
        if is_referenced { Self::Referenced } else { Self::Unused }
    }
}

impl TrackStore {
    pub fn poll_timeout(&self) -> Timestamp {
        if self.is_empty() { Timestamp::MAX } else { self.sweep.deadline }
    }

    /// Returns the tracks that the sweep visits now. The owner expires its own state for each.
    pub fn advance_sweep(&mut self, context: &mut Context) -> Vec<TrackId> {
        if context.now < self.sweep.deadline {
            return Vec::new();
        }
        let capacity = self.tracks.capacity();
        let end = capacity.min(self.sweep.next_index + SWEEP_STEP_TRACK_COUNT);
        let start = std::mem::replace(&mut self.sweep.next_index, if end == capacity { 0 } else { end });
        self.sweep.deadline =
            context.now + SWEEP_PERIOD / capacity.div_ceil(SWEEP_STEP_TRACK_COUNT).max(1) as u32;
        if end == capacity {
            self.evictor.relax(context.timers.retention);
        }
        (start..end).filter(|index| self.tracks.contains(*index)).map(|index| TrackId(index as u32)).collect()
    }

    /// Drops the records and withdrawn gaps of a track that are older than one retention.
    pub fn expire_records(&mut self, context: &Context, readers: &impl Readers, id: TrackId) {
        self.evict_segments(context, readers, id, context.timers.retention, Protection::OpenAndCurrentGroups);
        if let Some(gaps) = self.withdrawn_gaps.get_mut(&id) {
            gaps.expire(context, |seq| readers.is_awaited(id, seq));
            if gaps.is_empty() {
                self.withdrawn_gaps.remove(&id);
            }
        }
    }

    /// Frees an unused track one retention after it was last offered or had an inbound route. Returns whether it did.
    pub fn expire_track(&mut self, context: &Context, id: TrackId, usage: Usage) -> bool {
        if usage == Usage::Offered || self[id].has_inbound_route {
            self.cancel_expiry(id);
            return false;
        }
        let expires_at = &mut self.tracks[id.index()].expires_at;
        *expires_at = (context.now + context.timers.retention).min(*expires_at);
        let is_expired = context.now >= *expires_at && usage == Usage::Unused;
        if is_expired {
            self.remove_track(id);
        }
        is_expired
    }

    pub fn cancel_expiry(&mut self, id: TrackId) {
        self.tracks[id.index()].expires_at = Timestamp::MAX;
    }

    fn remove_track(&mut self, id: TrackId) {
        while let Some(origin) = self[id].origins.first() {
            self.remove_origin(id, *origin);
        }
        let track = self.tracks.remove(id.index());
        self.cache_bytes -= track.log.count_allocated_bytes();
        self.withdrawn_gaps.remove(&id);
        self.index.remove_track(track.path, id);
        if self.tracks.is_empty() {
            (self.tracks, self.index) = Default::default();
        }
    }
}
