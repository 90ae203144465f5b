//! Inbound records, `REPAIR` and `GAP` (D2, D5).

use crate::GapReason;
use crate::Rate;
use crate::requester::InboundTrack;
use crate::wire::Chunk;
use std::ops::Range;
use std::time::Duration;

use super::{Requester, RequesterEvent};
use crate::context::Context;
use crate::limits::MAX_SEQ;
use crate::statistics::Counter;
use crate::store::{ChunkDelays, EntryId, TrackId, TrackStore};
use crate::wire::{GapRange, Record};
use crate::{Alias, CloseReason, FetchId, Seq, Timestamp};

/// Where a received record belongs.
#[derive(Clone, Copy, Debug)]
pub struct ReceivedRecord {
    pub seq: Seq,
    /// Whether it answers a fetch. Only then can it cause a [`RequesterEvent`].
    pub is_repair: bool,
    /// False if the store already had it (P6).
    pub is_new: bool,
}

impl Requester {
    /// Returns the track that has an active route with the peer's `alias`.
    #[inline]
    pub fn resolve_alias(&self, alias: Alias) -> Result<(TrackId, EntryId), CloseReason> {
        match self.aliases.get(&alias) {
            Some(&(id, entry)) if self.tracks[entry].routes.has_active() => Ok((id, entry)),
            _ => Err(CloseReason::violation(format!("no active route has `alias` {alias}"))),
        }
    }

    /// Handles the header of a chunk of `encoded_bytes`. [`Self::handle_record`] follows for each record.
    #[inline]
    pub fn start_chunk(
        &mut self,
        now: Timestamp,
        store: &mut TrackStore,
        chunk: &Chunk<'_>,
        encoded_bytes: usize,
    ) -> Result<EntryId, CloseReason> {
        let (id, entry) = self.resolve_alias(chunk.alias)?;
        self.chunk_delay = chunk.queue_delay;
        if let Some(seq) = chunk.first_seq {
            let next_seq = std::mem::replace(&mut self.tracks[entry].next_seq, seq);
            if seq < next_seq || self.fetches.is_repairing() {
                return Err(CloseReason::violation(format!(
                    "a chunk has `first_seq` {seq}, expected a live one from {next_seq}"
                )));
            }
        }
        // The rest of a previous upstream's queue says nothing about the records that are passed on.
        if self.fetches.is_repairing()
            || self.tracks[entry].next_seq + chunk.record_count.into() > store[id].head_seq
        {
            store.observe_delays(now, id, self.get_delays(chunk));
        }
        self.count_chunk(store, entry, encoded_bytes);
        Ok(entry)
    }

    #[inline]
    pub(super) fn count_chunk(&mut self, store: &TrackStore, entry: EntryId, encoded_bytes: usize) {
        let InboundTrack { id, rate_bucket, .. } = self.tracks[entry];
        if rate_bucket == 0 {
            self.set_rate_bucket(entry, Some(store[id].rate));
        }
        self.state.totals.header_bytes += encoded_bytes as u64;
    }

    /// Follows [`Self::count_chunk`].
    #[inline]
    pub(super) fn count_payload(&mut self, context: &mut Context, frame_count: u64, payload_bytes: u64) {
        let totals = &mut self.state.totals;
        totals.frame_count += frame_count;
        totals.payload_bytes += payload_bytes;
        totals.header_bytes -= payload_bytes;
        context.statistics.add(Counter::FramesReceived, frame_count);
        context.statistics.add(Counter::PayloadBytesReceived, payload_bytes);
    }

    #[inline]
    pub(super) fn get_delays(&self, chunk: &Chunk<'_>) -> ChunkDelays {
        ChunkDelays {
            declared: chunk.queue_delay,
            lag: self.get_lag(chunk),
            is_from_client: self.policy.is_client,
        }
    }

    /// Returns how long `chunk` has waited at relays and on links, in [`Chunk::DELAY_UNIT`].
    #[inline]
    pub fn get_lag(&self, chunk: &Chunk<'_>) -> u8 {
        chunk.queue_delay.saturating_add(self.get_link_delay())
    }

    pub fn handle_rate(
        &mut self,
        store: &mut TrackStore,
        alias: Alias,
        rate: Rate,
    ) -> Result<(), CloseReason> {
        let (id, entry) = self.resolve_alias(alias)?;
        store.set_upstream_rate(id, rate);
        self.set_rate_bucket(entry, Some(rate));
        Ok(())
    }

    /// Handles `PAUSED`. A reader that needs a skipped record, because that has since been evicted, now fetches it.
    pub fn handle_paused(
        &mut self,
        store: &mut TrackStore,
        alias: Alias,
        next_seq: Seq,
    ) -> Result<(), CloseReason> {
        self.fetches.check_no_repair()?;
        let (id, entry) = self.resolve_alias(alias)?;
        let expected = self.tracks[entry].next_seq..=store[id].head_seq;
        if !expected.contains(&next_seq) {
            return Err(CloseReason::violation(format!(
                "PAUSED has `next_seq` {next_seq}, expected {expected:?}"
            )));
        }
        self.tracks[entry].next_seq = next_seq;
        store.observe_inbound_route(id, next_seq);
        self.events.push_back(RequesterEvent::RepairProgressed(id));
        Ok(())
    }

    /// Stores a record from the live stream or from the current repair.
    #[inline]
    pub fn handle_record(
        &mut self,
        context: &mut Context,
        store: &mut TrackStore,
        entry: EntryId,
        record: &Record<'_>,
    ) -> Result<ReceivedRecord, CloseReason> {
        let InboundTrack { id, ref mut next_seq, .. } = self.tracks[entry];
        let is_repair = self.fetches.is_repairing();
        let seq = if is_repair {
            self.take_repair_seq(store, id)?
        } else if next_seq.0 < MAX_SEQ {
            std::mem::replace(next_seq, *next_seq + 1)
        } else {
            return Err(CloseReason::violation(format!("record `seq` reaches the limit of {MAX_SEQ}")));
        };
        if self.policy.is_client && store[id].contradicts_end(seq, record.kind) {
            let detail =
                format!("the record with `seq` {seq} contradicts the end of track {}", store[id].path);
            return Err(CloseReason::violation(detail));
        }
        let is_new = store.insert_record(context.now, id, seq, record);
        let payload_bytes = record.payload.len() as u64;
        self.count_payload(context, record.completes_frame().into(), payload_bytes);
        if is_new && !is_repair {
            store.set_live_supplier(id, self.slot);
        } else if !is_new {
            self.state.totals.duplicate_bytes += payload_bytes;
            context.statistics.add(Counter::DuplicateBytesReceived, payload_bytes);
        }
        Ok(ReceivedRecord { seq, is_repair, is_new })
    }

    #[cold]
    fn take_repair_seq(&mut self, store: &TrackStore, id: TrackId) -> Result<Seq, CloseReason> {
        let Some((seq, finished_fetch)) = self.fetches.take_repair_seq(id) else {
            return Err(CloseReason::violation(format!(
                "a record of track {} interrupts a REPAIR",
                store[id].path
            )));
        };
        if let Some(fetch_id) = finished_fetch {
            self.advance_fetch(fetch_id, seq + 1);
        }
        Ok(seq)
    }

    pub(super) fn advance_fetch(&mut self, fetch_id: FetchId, answered_end: Seq) {
        self.events
            .extend(self.fetches.advance(fetch_id, answered_end).map(RequesterEvent::RepairProgressed));
    }

    pub(super) fn handle_repair(
        &mut self,
        fetch_id: FetchId,
        alias: Alias,
        seqs: Range<Seq>,
    ) -> Result<(), CloseReason> {
        let (id, _) = self.resolve_alias(alias)?;
        self.fetches.check_id(fetch_id)?;
        self.fetches.start_repair(fetch_id, id, seqs);
        Ok(())
    }

    pub(super) fn handle_gap(
        &mut self,
        context: &Context,
        store: &mut TrackStore,
        fetch_id: Option<FetchId>,
        alias: Alias,
        mut gap: GapRange,
    ) -> Result<(), CloseReason> {
        // No other route has a record that its publisher lacks, so that `NOT_CACHED` is final (D2).
        if self.policy.is_client && gap.reason == GapReason::PublisherLost {
            gap.reason = GapReason::Expired;
        }
        let (id, entry) = self.resolve_alias(alias)?;
        let next_seq = &mut self.tracks[entry].next_seq;
        if let Some(fetch_id) = fetch_id {
            self.fetches.check_id(fetch_id)?;
            if gap.reason == GapReason::PublisherLost {
                self.fetches.insert_cache_miss(fetch_id, gap.clone());
            }
            self.advance_fetch(fetch_id, gap.seqs.end);
        } else if gap.seqs.start == *next_seq {
            *next_seq = gap.seqs.end;
            store.observe_inbound_route(id, *next_seq);
        } else {
            return Err(CloseReason::violation(format!(
                "GAP starts at `seq` {}, expected {next_seq}",
                gap.seqs.start
            )));
        }
        if gap.reason != GapReason::PublisherLost {
            // A reader that needs more than the routes asked for fetches what they have skipped.
            let max_lag = if gap.reason == GapReason::Overload {
                self.tracks[entry].routes.get_max_lag()
            } else {
                Duration::MAX
            };
            self.fetches.insert_gap(context.now, id, max_lag, gap);
        }
        self.events.push_back(RequesterEvent::RepairProgressed(id));
        Ok(())
    }
}
