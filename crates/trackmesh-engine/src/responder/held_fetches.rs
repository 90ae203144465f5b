//! The fetches of a held route, which the start of its live stream must not repeat (D3, D5).

use std::collections::BTreeMap;

use crate::Seq;
use crate::store::TrackId;

/// An entry lasts until the next change of its track's routes, at most.
#[derive(Debug, Default)]
pub(super) struct HeldFetches {
    /// For a track without a live stream: the end of the records that its fetches have sent.
    repaired_ends: BTreeMap<TrackId, Seq>,
    /// For a live stream that has followed a hold: its first record, until a fetch has crossed its announcement.
    stream_starts: BTreeMap<TrackId, Seq>,
}

impl HeldFetches {
    pub fn record_repair(&mut self, id: TrackId, end_seq: Seq) {
        let repaired_end = self.repaired_ends.entry(id).or_default();
        *repaired_end = end_seq.max(*repaired_end);
    }

    pub fn get_repaired_end(&self, id: TrackId) -> Seq {
        self.repaired_ends.get(&id).copied().unwrap_or_default()
    }

    pub fn record_stream_start(&mut self, id: TrackId, start_seq: Seq) {
        self.stream_starts.insert(id, start_seq);
    }

    /// Returns whether a fetch up to `end_seq` is the first that overlaps the live stream after a hold.
    pub fn take_overlap(&mut self, id: TrackId, end_seq: Seq) -> bool {
        self.stream_starts.get(&id).is_some_and(|start_seq| end_seq > *start_seq)
            && self.stream_starts.remove(&id).is_some()
    }

    pub fn remove_track(&mut self, id: TrackId) {
        self.repaired_ends.remove(&id);
        self.stream_starts.remove(&id);
    }
}
