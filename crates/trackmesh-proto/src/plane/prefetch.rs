//! Loading the state of several records' tracks into the CPU cache together.
//!
//! One record follows five dependent pointers, and with thousands of tracks each is a cache miss.
//! Taking one step for a run of records at a time lets the processor overlap those misses.

use std::collections::VecDeque;
use std::hint::black_box;

use smallvec::SmallVec;

use super::{Plane, Track, TrackId};
use crate::slot::Slot;
use crate::wire::{Reader, Record};

const RUN_LENGTH: usize = 32;
/// With fewer tracks, their state stays in the CPU cache.
const MIN_TRACK_COUNT: usize = 256;

impl Plane {
    /// Prefetches for the records at the start of `input`, and returns how many. It changes nothing.
    pub fn prefetch_tracks(&self, slot: Slot, input: &[u8]) -> usize {
        if self.tracks.len() < MIN_TRACK_COUNT {
            return 0;
        }
        let (mut reader, ids) = (Reader::new(input), &self.get_channel(slot).inbound.aliases);
        let records = std::iter::from_fn(|| Record::decode(&mut reader).ok());
        let aliases: SmallVec<[u64; RUN_LENGTH]> =
            records.take(RUN_LENGTH).map(|record| record.alias).collect();
        let tracks: SmallVec<[&Track; RUN_LENGTH]> =
            aliases.iter().filter_map(|alias| self.tracks.get(*ids.get(alias)?)).collect();
        for track in &tracks {
            black_box((
                track.get_known_end(),
                track.outputs.first().map(|output| output.cursor),
                track.log.get_last_write(),
            ));
        }
        for track in &tracks {
            track.log.prefetch_tail();
        }
        aliases.len()
    }

    /// Prefetches the next records of the first tracks in a send queue, and returns how many.
    pub(super) fn prefetch_outputs(&self, queue: &VecDeque<(TrackId, u32)>) -> usize {
        if self.tracks.len() < MIN_TRACK_COUNT {
            return 0;
        }
        let entries =
            || queue.iter().take(RUN_LENGTH).map(|(id, index)| (&self.tracks[*id], *index as usize));
        let get_cursor = |track: &Track, index: usize| track.outputs.get(index).map(|output| output.cursor);
        for (track, index) in entries() {
            black_box((track.get_known_end(), get_cursor(track, index), track.log.get_last_write()));
        }
        for record in entries().filter_map(|(track, index)| track.log.get(get_cursor(track, index)?)) {
            record.prefetch_bytes();
        }
        entries().len()
    }
}
