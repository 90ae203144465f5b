//! The path of a record into the cache, and to the send queues of its sessions.

use super::channel::Outbound;
use super::schedule::Class;
use super::send::write_run;
use super::stage::MAX_STAGED_PAYLOAD_BYTES;
use super::track::RouteState;
use super::{Plane, PlaneEvent, TrackId};
use crate::CloseReason;
use crate::cache::MAX_SEGMENT_BYTES;
use crate::limits::{MAX_BATCH_BYTES, MAX_SEQ};
use crate::slot::Slot;
use crate::statistics::Counter;
use crate::wire::{JoinPoint, Record, RecordKind};

/// A subscriber keeps only the open group, so small segments are reused while still in the CPU cache.
const MAX_SUBSCRIBER_SEGMENT_BYTES: usize = 4 * 1024;

impl Plane {
    /// Returns the track that has an active route with the peer's `alias`, and its live cursor.
    #[inline]
    pub(super) fn resolve_alias(
        &mut self,
        slot: Slot,
        alias: u64,
    ) -> Result<(TrackId, &mut u64), CloseReason> {
        if let Some(id) = self.channels[slot.index()].inbound.aliases.get(&alias)
            && let Some(source) = self.tracks[*id].get_source_mut(slot)
            && source.routes.has_any(RouteState::Active)
        {
            return Ok((*id, &mut source.next_seq));
        }
        Err(CloseReason::violation(format!("no active route has `alias` {alias}")))
    }

    /// Handles a record of `encoded_bytes`, from the live stream or from the current repair.
    #[inline]
    pub fn handle_record(
        &mut self,
        slot: Slot,
        record: Record<'_>,
        encoded_bytes: usize,
    ) -> Result<(), CloseReason> {
        let is_repair = self.channels[slot.index()].inbound.repair.is_some();
        let (id, next_seq) = self.resolve_alias(slot, record.alias)?;
        let seq = if is_repair {
            self.take_repair_seq(slot, id)?
        } else if *next_seq < MAX_SEQ {
            std::mem::replace(next_seq, *next_seq + 1)
        } else {
            return Err(CloseReason::violation(format!("record `seq` reaches the limit of {MAX_SEQ}")));
        };
        let (frame_count, payload_bytes) = (u64::from(record.completes_frame()), record.payload.len() as u64);
        let is_new = self.insert_record(id, seq, record, is_repair);
        let state = &mut self.channels[slot.index()].inbound.state;
        state.frame_count += frame_count;
        state.payload_bytes += payload_bytes;
        state.record_bytes += encoded_bytes as u64;
        self.statistics.add(Counter::FramesReceived, frame_count);
        self.statistics.add(Counter::PayloadBytesReceived, payload_bytes);
        if !is_new {
            state.duplicate_bytes += payload_bytes;
            self.statistics.add(Counter::DuplicateBytesReceived, payload_bytes);
        }
        Ok(())
    }

    /// Encodes `record` once, with this endpoint's alias. Returns false if it was already cached.
    #[inline]
    pub(super) fn insert_record(
        &mut self,
        id: TrackId,
        seq: u64,
        record: Record<'_>,
        is_repair: bool,
    ) -> bool {
        let track = &mut self.tracks[id];
        let max_segment_bytes =
            if self.has_local_reader { MAX_SUBSCRIBER_SEGMENT_BYTES } else { MAX_SEGMENT_BYTES };
        let Some(allocated_bytes) =
            track.log.insert(self.now, seq, &Record { alias: track.alias, ..record }, max_segment_bytes)
        else {
            return false;
        };
        self.cache_bytes += allocated_bytes;
        if self.has_local_reader {
            self.events.push_back(PlaneEvent::TrackReadable(id));
        }
        match record.kind {
            RecordKind::Continuation => {}
            RecordKind::GroupStart { group } => track.observe_join_point(JoinPoint { seq, group }),
            RecordKind::End { group_count } => {
                track.observe_join_point(JoinPoint { seq, group: group_count });
                track.is_ended = true;
                self.events.push_back(PlaneEvent::TrackChanged(id));
            }
        }
        if seq >= track.head_seq {
            track.head_seq = seq + 1;
            if seq >= track.join.seq {
                track.open_group_bytes = track.open_group_bytes.saturating_add(record.payload.len() as u32);
            }
        }
        let is_group_start = matches!(record.kind, RecordKind::GroupStart { .. });
        let is_stageable = !track.outputs.is_empty() && record.payload.len() <= MAX_STAGED_PAYLOAD_BYTES;
        let run = is_stageable.then(|| track.log.get(seq).expect("the record was inserted").get_run(1, 0));
        for (index, output) in track.outputs.iter_mut().enumerate() {
            if !(output.has_fetches || (seq >= output.cursor && output.routes.has_any(RouteState::Active))) {
                continue;
            }
            let class = output.get_send_class(is_repair);
            let Outbound { state, stage, queues, .. } = &mut self.channels[output.slot.index()].outbound;
            match &run {
                Some(run) if class == Class::Live && output.cursor == seq && stage.has_room() => {
                    if stage.bytes.is_empty() {
                        stage.first_arrival = self.now;
                    }
                    write_run(run, state, &mut self.statistics, &mut stage.bytes);
                    output.cursor += 1;
                }
                _ => queues.push(class, id, index, output),
            }
            queues.waiting_bytes += record.payload.len();
            queues.has_group_start |= is_group_start;
            if class == Class::Live && queues.waiting_bytes < MAX_BATCH_BYTES {
                self.deferred.push(output.slot);
            } else {
                self.urgent.push(output.slot);
            }
        }
        true
    }
}
