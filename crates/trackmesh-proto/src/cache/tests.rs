//! Readers beside a writer. `tests/shared_buffer.rs` checks the memory ordering of `buffer.rs`.

use std::sync::mpsc;

use super::*;
use crate::wire::{Record, RecordKind};
use crate::{Seq, Timestamp};

/// A few records fill a segment.
const SEGMENT_BYTES: usize = 128;

struct TestLog {
    log: Log,
    writer: SegmentWriter,
    head_seq: Seq,
}

impl TestLog {
    fn with_records(seqs: impl IntoIterator<Item = u64>) -> Self {
        let mut log =
            Self { log: Log::default(), writer: SegmentWriter::new(SEGMENT_BYTES), head_seq: Seq::ZERO };
        log.insert_records(seqs);
        log
    }

    fn insert_records(&mut self, seqs: impl IntoIterator<Item = u64>) {
        for seq in seqs.into_iter().map(Seq) {
            let payload = build_payload(seq);
            let kind = match seq.0 % 5 {
                0 => RecordKind::GroupStart { group: seq.0 / 5 },
                _ => RecordKind::Continuation,
            };
            let record = Record { kind, has_more_fragments: false, payload: &payload };
            let (stamp, is_head) = ((Timestamp::ZERO, TrackStatus::default()), seq >= self.head_seq);
            self.log.insert(&mut self.writer, stamp, (seq, is_head), &record).expect("the record is new");
            self.head_seq = self.head_seq.max(seq + 1);
        }
    }

    fn evict_before(&mut self, seq: Seq) {
        self.log
            .retain(|segment| if segment.seqs().end > seq { Retention::KeepRest } else { Retention::Evict });
    }
}

fn build_payload(seq: Seq) -> Vec<u8> {
    vec![seq.0 as u8; seq.0 as usize % 23]
}

/// Reads and checks every record until the reader stops.
fn read_records(reader: &mut LogReader) -> ReadStop {
    loop {
        reader.prefetch_header();
        reader.prefetch_records();
        let first_seq = reader.get_seq();
        let run = match reader.poll_record() {
            Ok(record) => {
                assert_eq!(record.is_boundary(), first_seq.0.is_multiple_of(5));
                record.get_run(u64::MAX, usize::MAX)
            }
            Err(stop) => return stop,
        };
        let payloads = run.to_chunk(crate::Alias(0), 0).iter_records().map(|record| record.payload);
        assert!(payloads.eq((0..run.record_count).map(|index| build_payload(first_seq + index))));
        let record_count = run.record_count;
        reader.advance(record_count);
    }
}

#[test]
fn readers_on_other_threads_get_every_record_in_order() {
    const END_SEQ: Seq = Seq(20_000);
    let mut log = TestLog::with_records([0]);
    std::thread::scope(|scope| {
        for mut reader in [0, 1].map(|seq| log.log.open_reader(Seq(seq)).unwrap()) {
            scope.spawn(move || {
                while reader.get_seq() < END_SEQ {
                    assert_eq!(read_records(&mut reader), ReadStop::AtHead);
                    std::thread::yield_now();
                }
            });
        }
        log.insert_records(1..END_SEQ.0);
    });
}

#[test]
fn eviction_and_compaction_race_with_a_reader() {
    let (mut log, (sender, receiver)) = (TestLog::with_records([0]), mpsc::channel());
    std::thread::scope(|scope| {
        scope.spawn(|| receiver.into_iter().for_each(|mut reader| _ = read_records(&mut reader)));
        for seq in 1..40 {
            sender.send(log.log.open_reader(Seq(seq - 1)).unwrap()).unwrap();
            log.insert_records([seq]);
            log.evict_before(Seq(seq));
            log.log.trim_capacity(&mut log.writer, seq % 4 == 0);
        }
        drop(sender);
    });
}

#[test]
fn stale_reader_retains_only_its_own_segment() {
    let mut log = TestLog::with_records(0..50);
    let (mut reader, segment_end) =
        (log.log.open_reader(Seq(0)).unwrap(), log.log.iter_segments().next().unwrap().seqs().end);
    log.evict_before(Seq(40));
    assert_eq!((read_records(&mut reader), reader.get_seq()), (ReadStop::Detached, segment_end));
}

#[test]
fn reader_at_the_head_detaches_when_its_segment_leaves_the_log() {
    let changes: [fn(&mut TestLog); 4] = [
        |log| log.insert_records([3]),
        |log| log.evict_before(Seq(1)),
        |log| _ = log.log.trim_capacity(&mut log.writer, true),
        |log| log.log = Log::default(),
    ];
    for change in changes {
        let mut log = TestLog::with_records([0]);
        let mut reader = log.log.open_reader(Seq(0)).unwrap();
        assert_eq!(read_records(&mut reader), ReadStop::AtHead);
        assert!(!reader.prefetch_records());
        change(&mut log);
        assert!(reader.prefetch_records());
        assert_eq!((read_records(&mut reader), reader.get_seq()), (ReadStop::Detached, Seq(1)));
    }
}

#[test]
fn reader_of_repairs_never_reports_the_head_below_it() {
    let mut log = TestLog::with_records(0..30);
    log.evict_before(Seq(30));
    log.insert_records(10..12);
    assert_eq!(read_records(&mut log.log.open_reader(Seq(10)).unwrap()), ReadStop::Detached);
    assert!(log.log.open_reader(Seq(12)).is_none());
    log.insert_records(12..31);
    assert_eq!(read_records(&mut log.log.open_reader(Seq(30)).unwrap()), ReadStop::AtHead);
}

#[test]
#[should_panic(expected = "`token` belongs to another store")]
fn second_writer_is_refused() {
    let mut log = TestLog::with_records([0]);
    log.writer = SegmentWriter::new(SEGMENT_BYTES);
    log.insert_records([1]);
}

#[test]
fn pool_gives_disjoint_slots_and_frees_its_blocks_after_a_peak() {
    const PEAK_BYTES: usize = 64 << 20;
    let (pool, mut rng) = (memory::Pool::default(), fastrand::Rng::with_seed(1));
    let (mut allocations, mut live_bytes) = (std::collections::VecDeque::new(), 0);
    for max_bytes in [PEAK_BYTES, PEAK_BYTES / 16] {
        for _ in 0..20_000 {
            allocations.push_back(pool.allocate(memory::MIN_SLOT_BYTES << rng.usize(..7)));
            live_bytes += allocations.back().unwrap().count_bytes();
            while live_bytes > max_bytes {
                let index = rng.usize(..allocations.len().min(100));
                live_bytes -= allocations.swap_remove_front(index).unwrap().count_bytes();
            }
        }
        let mut ranges = Vec::from_iter(
            allocations.iter().map(|slot| (slot.get_start().addr().get(), slot.count_bytes())),
        );
        ranges.sort_unstable();
        assert!(
            ranges
                .array_windows()
                .all(|[(start, byte_count), (next_start, _)]| start + byte_count <= *next_start)
        );
        assert!(pool.count_bytes() <= max_bytes + max_bytes / 8 + (12 << 20), "{} bytes", pool.count_bytes());
    }
    allocations.clear();
    assert_eq!(pool.count_bytes(), 0);
}
