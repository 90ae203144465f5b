//! The writer and its memory. `tests/shared_buffer.rs` checks the memory ordering of `buffer.rs`.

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
}

fn build_payload(seq: Seq) -> Vec<u8> {
    vec![seq.0 as u8; seq.0 as usize % 23]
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
