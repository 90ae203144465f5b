//! The short path for a chunk that continues a track's live stream, in two phases (`journal/ingest.md`).
//!
//! 1. [`Appender::append_chunk`] needs only a shared reference to the store. It publishes the records to the log's
//!    readers, and changes no field of a [`Track`].
//! 2. [`TrackStore::commit_append`] updates those fields. It must precede any other change of the store.
//!
//! Between the phases, each track is consistent with its state before the first, and its log may have later records.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use smallvec::SmallVec;

use super::{EntryId, PREFETCH_LENGTH, Track, TrackId, TrackStore};
use crate::cache::{RecordRun, Segment, SegmentWriter, TrackStatus, prefetch, prefetch_for_write};
use crate::limits::MAX_SEQ;
use crate::recent_chunks::{ChunkId, RecentChunk, RecentChunks};
use crate::slot::Slot;
use crate::wire::{Chunk, Reader, RecordTotals};
use crate::{Seq, Timestamp};

/// Chunks of one track that arrive at most this far apart form a burst.
const BURST_INTERVAL: Duration = Duration::from_millis(1);
/// Workers append no more while this much input awaits its commit, because the cache's budget does not include it.
const MAX_UNCOMMITTED_BYTES: usize = 4 << 20;
/// A worker tries this often to get the writer. Its holder needs a few microseconds, unless it has been preempted.
const MAX_LOCK_ATTEMPTS: usize = 1_000;

/// A decoded chunk of a session's input.
#[derive(Clone, Copy, Debug)]
pub struct InboundChunk<'a> {
    pub chunk: Chunk<'a>,
    pub totals: RecordTotals,
    pub encoded_bytes: u32,
    /// Its track, and that track's entry in the session's requester, once its alias is resolved.
    pub route: Option<(TrackId, EntryId)>,
}

impl<'a> InboundChunk<'a> {
    /// Returns `None` unless `reader` starts with a whole and valid chunk.
    #[inline(always)]
    pub fn decode(reader: &mut Reader<'a>) -> Option<Self> {
        let (old_length, mut totals) = (reader.len(), RecordTotals::default());
        let chunk = Chunk::decode_and_count(reader, &mut totals).ok()?;
        Some(Self { chunk, totals, encoded_bytes: (old_length - reader.len()) as u32, route: None })
    }

    /// Fills `batch` with the chunks at the start of `reader`.
    #[inline(always)]
    pub fn decode_batch(reader: &mut Reader<'a>, batch: &mut SmallVec<[Self; PREFETCH_LENGTH]>) {
        while batch.len() < PREFETCH_LENGTH
            && let Some(chunk) = Self::decode(reader)
        {
            batch.push(chunk);
        }
    }
}

/// How long a chunk has waited, in [`Chunk::DELAY_UNIT`].
#[derive(Clone, Copy, Debug)]
pub struct ChunkDelays {
    /// The `queue_delay` that the chunk declares.
    pub declared: u8,
    /// That and the delay of the link.
    pub lag: u8,
    /// No path through the mesh avoids the lag of a client, so that is not passed on (R9).
    pub is_from_client: bool,
}

impl ChunkDelays {
    /// Returns the next [`Track::queue_delay`].
    #[inline]
    fn merge_queue_delay(self, now: Timestamp, queue_delay: u8, last_write: Option<Timestamp>) -> u8 {
        let new_delay = if self.is_from_client { 0 } else { self.lag };
        // The chunks of a burst are passed on together, and its last has hardly waited.
        let is_burst = || last_write.is_some_and(|time| now <= time + BURST_INTERVAL);
        if new_delay < queue_delay && is_burst() { queue_delay } else { new_delay }
    }
}

/// A chunk whose records are in the log.
#[derive(Clone, Copy, Debug)]
pub struct Append {
    pub id: TrackId,
    pub slot: Slot,
    pub entry: EntryId,
    pub end_seq: Seq,
    pub totals: RecordTotals,
    pub encoded_bytes: u32,
    pub delays: ChunkDelays,
    /// The copy that a worker has made.
    pub chunk: Option<ChunkId>,
    previous_write: Timestamp,
    new_segment_count: u8,
}

impl Append {
    pub fn get_first_seq(&self) -> Seq {
        Seq(self.end_seq.0 - u64::from(self.totals.record_count))
    }
}

/// The state that only ingest uses. Its lock is contended only by workers that append at the same time.
#[derive(Debug)]
pub(super) struct SharedWriter(Mutex<WriterState>);

#[derive(Debug)]
struct WriterState {
    writer: SegmentWriter,
    /// The appends that await their commit, oldest first, and the segments that they have allocated.
    appends: VecDeque<Append>,
    new_segments: VecDeque<Arc<Segment>>,
    /// The workers' copies, which join the store's at their commit.
    new_chunks: RecentChunks,
    uncommitted_bytes: usize,
}

impl SharedWriter {
    pub fn new(max_segment_bytes: usize) -> Self {
        let (appends, new_segments, new_chunks, uncommitted_bytes) = Default::default();
        Self(Mutex::new(WriterState {
            writer: SegmentWriter::new(max_segment_bytes),
            appends,
            new_segments,
            new_chunks,
            uncommitted_bytes,
        }))
    }

    #[inline]
    fn get_state(&mut self) -> &mut WriterState {
        self.0.get_mut().expect("no append has panicked")
    }

    /// Returns the writer for any other change of a log.
    #[inline]
    pub fn get_mut(&mut self) -> &mut SegmentWriter {
        let state = self.get_state();
        debug_assert!(state.appends.is_empty(), "{} appends await their commit", state.appends.len());
        &mut state.writer
    }
}

/// The first phase of a batch of appends.
pub struct Appender<'a> {
    store: &'a TrackStore,
    state: MutexGuard<'a, WriterState>,
    now: Timestamp,
    slot: Slot,
    copies_chunks: bool,
}

impl Appender<'_> {
    /// Appends a live chunk of a session whose stream was at `next_seq` at the last commit. Returns false, and changes
    /// nothing, if its records need [`TrackStore::insert_record`].
    #[inline]
    pub fn append_chunk(
        &mut self,
        (id, entry): (TrackId, EntryId),
        next_seq: Seq,
        chunk: &InboundChunk<'_>,
        delays: ChunkDelays,
    ) -> bool {
        let (track, now, slot) = (&self.store[id], self.now, self.slot);
        // Only one session can have uncommitted records, so its stream is at the end of the log.
        let is_in_order = next_seq == track.head_seq && track.log.get_supplier() == Some(slot);
        if !is_in_order || track.is_ended || chunk.totals.has_end || next_seq.0 > MAX_SEQ / 2 {
            return false;
        }
        let WriterState { writer, appends, new_segments, new_chunks, uncommitted_bytes } = &mut *self.state;
        let (old_segment_count, mut previous_write, mut queue_delay) = (new_segments.len(), now, 0);
        let get_status = |status: TrackStatus, last_write| {
            previous_write = last_write;
            queue_delay = delays.merge_queue_delay(now, status.queue_delay, Some(last_write));
            TrackStatus { queue_delay, ..track.get_status() }
        };
        let Some(end_seq) = track.log.append_chunk((writer, new_segments), now, &chunk.chunk, get_status)
        else {
            return false;
        };
        let InboundChunk { totals, encoded_bytes, .. } = *chunk;
        let new_segment_count = (new_segments.len() - old_segment_count) as u8;
        let mut copy = None;
        if self.copies_chunks {
            *uncommitted_bytes += encoded_bytes as usize + size_of::<Append>();
            let run = RecordRun {
                bytes: chunk.chunk.bytes,
                record_count: totals.record_count.into(),
                frame_count: totals.frame_count.into(),
                payload_bytes: totals.payload_bytes.into(),
            };
            let first_seq = Seq(end_seq.0 - run.record_count);
            copy = new_chunks.push(&RecentChunk {
                alias: track.alias,
                first_seq,
                arrival: now,
                queue_delay,
                run,
            });
        }
        appends.push_back(Append {
            id,
            slot,
            entry,
            end_seq,
            totals,
            encoded_bytes,
            delays,
            chunk: copy,
            previous_write,
            new_segment_count,
        });
        true
    }
}

impl TrackStore {
    /// Starts to append chunks that have arrived on the session in `slot`.
    #[inline]
    pub fn start_appends(&self, now: Timestamp, slot: Slot) -> Appender<'_> {
        Appender {
            store: self,
            state: self.writer.0.lock().expect("no append has panicked"),
            now,
            slot,
            copies_chunks: false,
        }
    }

    /// Like [`Self::start_appends`], for a worker. [`Self::publish_new_chunks`] must precede their commit.
    /// Returns `None` if the core should append them instead.
    #[inline]
    pub fn try_start_worker_appends(&self, now: Timestamp, slot: Slot) -> Option<Appender<'_>> {
        let try_lock = |_| self.writer.0.try_lock().inspect_err(|_| std::hint::spin_loop()).ok();
        let mut state = (0..MAX_LOCK_ATTEMPTS).find_map(try_lock)?;
        state.new_chunks.continue_numbers(&self.recent_chunks);
        let has_capacity = state.uncommitted_bytes < MAX_UNCOMMITTED_BYTES;
        has_capacity.then_some(Appender { store: self, state, now, slot, copies_chunks: true })
    }

    /// Moves the workers' copies of chunks to `recent_chunks`. Returns whether any append awaits its commit.
    pub fn publish_new_chunks(&mut self, now: Timestamp) -> bool {
        let state = self.writer.get_state();
        self.recent_chunks.take_blocks(now, &mut state.new_chunks);
        std::mem::take(&mut state.uncommitted_bytes) > 0
    }

    /// Prefetches what the next batch of commits changes, and calls `prefetch_more` for each. Returns their number.
    #[inline]
    pub fn prefetch_commits(&mut self, prefetch_more: impl Fn(&Append)) -> usize {
        let appends = self.writer.get_state().appends.iter().take(PREFETCH_LENGTH);
        // Indexing loads the track's tag, and only a short loop overlaps those misses.
        for track in appends.clone().map(|append| &self.tracks[append.id.index()]) {
            prefetch_for_write(&track.head_seq);
            prefetch_for_write(&track.has_new_rate);
            prefetch(&track.metadata);
        }
        appends.clone().for_each(prefetch_more);
        for append in
            appends.clone().filter(|append| append.new_segment_count > 0 || append.totals.has_group_start)
        {
            self.tracks[append.id.index()].log.prefetch_list_end();
        }
        appends.len()
    }

    /// Lists what the next append writes to, other than its track.
    #[inline]
    pub fn list_append_memory(&mut self, list: &mut crate::cache::PrefetchList) {
        let appends = &mut self.writer.get_state().appends;
        if appends.is_empty() {
            // This moves the queue to the start of its buffer.
            appends.clear();
        }
        list.add_queue(appends, 10);
    }

    /// Commits the oldest append, and returns it.
    #[inline]
    pub fn commit_append(&mut self, now: Timestamp) -> Option<Append> {
        let append = self.writer.get_state().appends.pop_front()?;
        let track = &mut self.tracks[append.id.index()];
        track.observe_delays(now, append.delays, Some(append.previous_write));
        let changes_layout = append.new_segment_count > 0 || append.totals.has_group_start;
        if changes_layout || track.join.seq > track.head_seq {
            self.commit_records(now, &append);
        } else {
            track.advance_head(append.end_seq, append.totals.payload_bytes as usize);
            if track.is_open_group_above(self.evictor.max_group_bytes) {
                self.update_tier(append.id);
            }
        }
        Some(append)
    }

    #[inline(never)]
    fn commit_records(&mut self, now: Timestamp, append: &Append) {
        for _ in 0..append.new_segment_count {
            let segment = self.writer.get_state().new_segments.pop_front().expect("the append added it");
            self.cache_bytes += self.tracks[append.id.index()].log.adopt_segment(segment);
        }
        let track = &mut self.tracks[append.id.index()];
        for seq in (append.get_first_seq().0..append.end_seq.0).map(Seq) {
            let record = track.log.get(seq).expect("the append stored this record").decode();
            let (kind, payload_bytes) = (record.kind, record.payload.len());
            track.observe_record(now, seq, kind, payload_bytes);
        }
        self.follow_insertion(append.id, false);
    }

    /// Follows the header of a chunk whose records need [`Self::insert_record`].
    pub fn observe_delays(&mut self, now: Timestamp, id: TrackId, delays: ChunkDelays) {
        let track = &mut self.tracks[id.index()];
        track.observe_delays(now, delays, track.log.get_last_write());
    }

    /// Follows a new live record from the session in `slot`, whose next chunks may take the short path.
    pub fn set_live_supplier(&mut self, id: TrackId, slot: Slot) {
        self.tracks[id.index()].log.set_supplier(slot);
    }
}

impl Track {
    #[inline]
    fn observe_delays(&mut self, now: Timestamp, delays: ChunkDelays, last_write: Option<Timestamp>) {
        self.queue_delay = delays.merge_queue_delay(now, self.queue_delay, last_write);
        self.publisher_delay = if delays.is_from_client { delays.lag } else { 0 };
        // A publisher's backlog continues while a chunk has waited there for longer than its predecessor's age.
        let interval = last_write
            .filter(|_| delays.is_from_client && delays.declared > 0)
            .map(|time| now.duration_since(time))
            .filter(|interval| *interval < Chunk::decode_delay(delays.declared));
        self.publisher_backlog_ms = interval
            .map_or(0, |interval| self.publisher_backlog_ms.saturating_add(interval.as_millis() as u16));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cache::MAX_SEGMENT_BYTES;
    use crate::context::Context;
    use crate::wire::{Announce, JoinPoint, Record, RecordKind};
    use crate::{Alias, Epoch, Limits, Scope, Timers};

    const SUPPLIER: Slot = Slot(3);
    const GROUP_LENGTH: u64 = 10;
    /// These records take several segments.
    const END_SEQ: Seq = Seq(1_000);

    fn build_record(seq: u64) -> Record<'static> {
        let kind = match seq % GROUP_LENGTH {
            0 => RecordKind::GroupStart { group: seq / GROUP_LENGTH },
            _ => RecordKind::Continuation,
        };
        Record { kind, has_more_fragments: false, payload: &[7; 200] }
    }

    /// Appends record `seq` for a session whose stream was at record 1 at the last commit.
    fn append_record(store: &TrackStore, id: TrackId, slot: Slot, seq: u64) -> bool {
        let (mut records, mut input) = (Vec::new(), Vec::new());
        build_record(seq).encode(&mut records);
        Chunk::new(Alias(0), 1, &records).encode(&mut input);
        let chunk = InboundChunk::decode(&mut Reader::new(&input)).unwrap();
        let delays = ChunkDelays { declared: 0, lag: 0, is_from_client: false };
        store.start_appends(Timestamp::ZERO, slot).append_chunk(
            (id, EntryId::from_index(0)),
            Seq(1),
            &chunk,
            delays,
        )
    }

    #[test]
    fn thread_that_shares_the_store_reads_records_before_their_commit() {
        let context = &mut Context::new(Timestamp::ZERO, Timers::default(), Limits::default());
        let mut store = TrackStore::new(context, MAX_SEGMENT_BYTES);
        let id = store.insert(context, &Announce::new(Scope::ANY, Alias(0), "/a".parse().unwrap(), Epoch(1)));
        store.insert_record(context.now, id, Seq(0), &build_record(0));
        store.set_live_supplier(id, SUPPLIER);

        std::thread::scope(|scope| {
            scope.spawn(|| {
                // A segment that awaits its commit is not in the log, and the first has room for this record.
                while store[id].log.get(Seq(1)).is_none() {
                    std::thread::yield_now();
                }
                assert_eq!(store[id].log.get(Seq(1)).unwrap().decode(), build_record(1));
            });
            assert!((1..END_SEQ.0).all(|seq| append_record(&store, id, SUPPLIER, seq)));
        });
        assert!(!append_record(&store, id, Slot(4), 1), "a second session has appended a duplicate");
        assert_eq!((store[id].head_seq, store[id].join), (Seq(1), JoinPoint::default()));

        while store.commit_append(context.now).is_some() {}
        let track = &store[id];
        let join = JoinPoint { seq: Seq(END_SEQ.0 - GROUP_LENGTH), group: END_SEQ.0 / GROUP_LENGTH - 1 };
        assert_eq!((track.head_seq, track.known_end, track.join), (END_SEQ, END_SEQ, join));
        for seq in 0..END_SEQ.0 {
            assert_eq!(track.log.get(Seq(seq)).unwrap().decode(), build_record(seq));
        }
        assert_eq!(track.log.find_next_missing(Seq(0)), END_SEQ);
        assert_eq!(store.count_cache_bytes(), track.log.count_allocated_bytes());
    }
}
