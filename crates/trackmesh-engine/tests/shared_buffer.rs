//! Checks `cache/buffer.rs` with loom, in every interleaving that the memory model allows.
//!
//! Loom does not see raw memory, so each record has a cell that is written with its bytes, and read with them.

#[allow(dead_code)]
#[path = "../src/cache/buffer.rs"]
mod buffer;
#[allow(dead_code)]
#[path = "../src/cache/memory.rs"]
mod memory;

use loom::cell::Cell;
use loom::sync::Arc;
use loom::sync::atomic::AtomicU32;

use self::buffer::{Buffer, ENTRY_BYTES, Entry, WriteToken};
use self::memory::Allocation;

const RECORDS: [&[u8]; 3] = [b"first", b"", b"the third.."];
/// The last append fills the buffer exactly.
const CAPACITY: usize = 16 + RECORDS.len() * ENTRY_BYTES;

struct Model {
    buffer: Buffer,
    is_written: [Cell<bool>; RECORDS.len()],
}

fn append_records(model: &Model, token: &mut WriteToken, indexes: std::ops::Range<usize>) {
    let mut appender = model.buffer.start_append(token);
    for index in indexes {
        let offset = appender.get_offset() as u16;
        appender.push_entry(Entry { offset, arrival_ms: 0, payload_field: index as u16, boundary_count: 0 });
        appender.push_bytes(RECORDS[index]);
        model.is_written[index].set(true);
    }
    appender.publish();
}

/// Returns the number of published records.
fn check_contents(model: &Model) -> usize {
    let contents = model.buffer.load_contents();
    for (index, entry) in contents.entries.iter().rev().enumerate() {
        assert!(model.is_written[index].get());
        assert_eq!(usize::from(entry.payload_field), index);
        assert!(contents.bytes[entry.offset.into()..].starts_with(RECORDS[index]));
    }
    assert_eq!(contents.bytes, RECORDS[..contents.entries.len()].concat());
    contents.entries.len()
}

#[test]
#[allow(clippy::arc_with_non_send_sync, reason = "loom runs its threads on one")]
fn reader_sees_only_whole_appends_in_order() {
    loom::model(|| {
        let mut token = WriteToken::default();
        let model = Arc::new(Model {
            buffer: Buffer::new(&token, Allocation::new(CAPACITY)),
            is_written: Default::default(),
        });
        let reader_model = model.clone();
        let reader = loom::thread::spawn(move || {
            let counts = [(); 3].map(|()| check_contents(&reader_model));
            assert!(counts.is_sorted() && !counts.contains(&2), "{counts:?}");
        });
        append_records(&model, &mut token, 0..1);
        append_records(&model, &mut token, 1..3);
        drop(model);
        reader.join().unwrap();
    });
}

#[test]
#[should_panic(expected = "`bytes` exceed the free capacity")]
fn bytes_cannot_overwrite_an_entry() {
    loom::model(|| {
        let mut token = WriteToken::default();
        let buffer = Buffer::new(&token, Allocation::new(2 * ENTRY_BYTES));
        let mut appender = buffer.start_append(&mut token);
        appender.push_entry(Entry { offset: 0, arrival_ms: 0, payload_field: 0, boundary_count: 0 });
        appender.push_bytes(&[0; ENTRY_BYTES + 1]);
    });
}
