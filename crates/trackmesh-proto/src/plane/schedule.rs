//! How one session's bandwidth is shared between routes, joins, live records and backlog (D11).

use std::collections::VecDeque;

use super::track::Output;
use super::track_table::TURN_TRACK_COUNT;
use super::{Plane, TrackId};
use crate::slot::Slot;

/// A class, and a track within it, yields after about this many bytes.
const QUANTUM_BYTES: usize = 16 * 1024;
/// After this many route changes, a batch starts no further slice of a listing.
const TURN_CHANGE_COUNT: u64 = 192;

/// The payload of one packet. A smaller write costs about as much CPU time.
const PACKET_BYTES: usize = 1400;

/// A kind of output that competes for a saturated session.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(super) enum Class {
    /// The first frame of each newly covered track, which ends a black screen.
    Join,
    /// Records of running tracks.
    Live,
    /// The rest of a joined group, and repairs.
    Backlog,
    /// Announcements and withdrawals.
    Routes,
}

impl Class {
    /// In order of precedence among classes that have used equal shares.
    const ALL: [Self; 4] = [Self::Routes, Self::Join, Self::Live, Self::Backlog];

    /// Returns the virtual time per byte. The resulting shares are 50%, 20%, 20% and 10%.
    fn get_cost(self) -> u64 {
        match self {
            Self::Live => 2,
            Self::Routes | Self::Join => 5,
            Self::Backlog => 10,
        }
    }
}

impl Output {
    /// Returns the class of records that have become available, by a repair if `is_repair`.
    #[inline]
    pub(super) fn get_send_class(&self, is_repair: bool) -> Class {
        match (self.is_joining, is_repair || self.has_fetches) {
            (true, _) => Class::Join,
            (false, true) => Class::Backlog,
            (false, false) => Class::Live,
        }
    }
}

/// The tracks that may have records for one session. Each is in at most one queue.
#[derive(Debug, Default)]
pub(super) struct SendQueues {
    /// For each class of records: the track, and the last known index of the session's output in it.
    queues: [VecDeque<(TrackId, u32)>; 3],
    /// For each class: how far it is ahead of its share.
    virtual_times: [u64; 4],
    /// Payload queued since the session last had nothing to send.
    pub waiting_bytes: usize,
    /// Whether that payload starts a group.
    pub has_group_start: bool,
}

impl SendQueues {
    #[inline]
    pub fn push(&mut self, class: Class, id: TrackId, index: usize, output: &mut Output) {
        if !std::mem::replace(&mut output.is_queued, true) {
            self.queues[class as usize].push_back((id, index as u32));
        }
    }
}

impl Plane {
    pub(super) fn enqueue_output(&mut self, id: TrackId, index: usize, class: Class) {
        let output = &mut self.tracks[id].outputs[index];
        self.channels[output.slot.index()].outbound.queues.push(class, id, index, output);
        self.urgent.push(output.slot);
    }

    /// Returns whether the waiting records fill no packet, and start no group that a join could need.
    pub fn may_skip_flush(&self, slot: Slot) -> bool {
        let queues = &self.get_channel(slot).outbound.queues;
        queues.waiting_bytes < PACKET_BYTES && !queues.has_group_start
    }

    fn select_class(&self, slot: Slot, may_write_routes: bool) -> Option<Class> {
        let outbound = &self.get_channel(slot).outbound;
        let runnable = Class::ALL.into_iter().filter(|class| match class {
            Class::Routes => may_write_routes && outbound.listings.has_output(),
            _ => !outbound.queues.queues[*class as usize].is_empty(),
        });
        runnable.min_by_key(|class| outbound.queues.virtual_times[*class as usize])
    }

    /// Writes records, and a bounded number of route changes, until `batch` holds `max_bytes`.
    pub fn write_tracks(
        &mut self,
        slot: Slot,
        batch: &mut Vec<u8>,
        max_bytes: usize,
        mut may_write_routes: bool,
    ) {
        if !self.advance_cut(slot) {
            return;
        }
        let count_changes = |plane: &Self| plane.get_channel(slot).outbound.state.route_change_count;
        let (max_change_count, mut visit_count) = (count_changes(self) + TURN_CHANGE_COUNT, 0);
        while batch.len() < max_bytes
            && let Some(class) = self.select_class(slot, may_write_routes)
        {
            let start = batch.len();
            let quantum_end = max_bytes.min(start + QUANTUM_BYTES);
            match class {
                Class::Routes => {
                    visit_count += self.write_routes(slot, batch, quantum_end).max(1);
                    may_write_routes =
                        visit_count < TURN_TRACK_COUNT && count_changes(self) < max_change_count;
                }
                _ => self.write_queue(slot, class, batch, quantum_end),
            }
            let virtual_times = &mut self.channels[slot.index()].outbound.queues.virtual_times;
            let elapsed = virtual_times[class as usize];
            *virtual_times = virtual_times.map(|time| time.saturating_sub(elapsed));
            virtual_times[class as usize] = (batch.len() - start) as u64 * class.get_cost();
        }
        self.channels[slot.index()].outbound.stage.is_open = batch.len() < max_bytes;
        if self.select_class(slot, true).is_none() {
            let queues = &mut self.channels[slot.index()].outbound.queues;
            (queues.virtual_times, queues.waiting_bytes, queues.has_group_start) = Default::default();
        }
    }

    /// Serves the tracks of one class in round-robin order.
    fn write_queue(&mut self, slot: Slot, class: Class, batch: &mut Vec<u8>, max_bytes: usize) {
        let mut should_sample_lag = class == Class::Live;
        let mut prefetched = 0..0;
        while batch.len() < max_bytes
            && let Some((id, index)) =
                self.channels[slot.index()].outbound.queues.queues[class as usize].pop_front()
        {
            if prefetched.next().is_none() {
                prefetched =
                    1..self.prefetch_outputs(&self.get_channel(slot).outbound.queues.queues[class as usize]);
            }
            let track = &self.tracks[id];
            let index = match track.outputs.get(index as usize) {
                Some(output) if output.slot == slot => index as usize,
                _ => track.find_output(slot).expect("a queued output is not removed"),
            };
            if std::mem::take(&mut should_sample_lag)
                && let Some(record) = track.log.get(track.outputs[index].cursor)
            {
                self.statistics.lag.record(self.now.duration_since(record.get_arrival()));
            }
            // A join sends one record in its turn, so that every first frame precedes any backlog.
            let turn_end = if class == Class::Join { batch.len() + 1 } else { max_bytes };
            let has_more = self.write_output(id, index, batch, turn_end);
            let (output, outbound) =
                (&mut self.tracks[id].outputs[index], &mut self.channels[slot.index()].outbound);
            output.is_queued = false;
            if has_more {
                let class = if class == Class::Join && !output.is_joining { Class::Backlog } else { class };
                outbound.queues.push(class, id, index, output);
            } else if std::mem::take(&mut output.is_route_change_deferred) {
                outbound.listings.insert_changed_track(id);
            }
        }
    }
}
