# Logs that other threads read without a lock

## Problem

Workers are to own responders and read the logs while the core thread ingests. A segment was two growing `Vec`s inside a `VecDeque`, so any append could move
what a reader was reading.

## Design

| Part | Job |
|---|---|
| `cache/buffer.rs` | One allocation of fixed capacity. Bytes grow from its start and 8-byte entries from its end, so nobody predicts the number of records. One `AtomicU32` publishes both lengths. |
| `WriteToken` | An append needs `&Buffer` and `&mut WriteToken`, and checks the token's id. So the borrow checker proves that there is one writer, and an append has no locked instruction. |
| `Segment` | An `Arc` with the buffer, the time and `TrackStatus` of the last append as atomics, and `next: OnceLock<Weak<Segment>>`. |
| `LogReader` | 16 bytes: one `Arc<Segment>` and a position. It follows `next` without the store, and returns `Detached` at a hole or after an eviction. |

A segment is sealed when the live stream continues elsewhere, when it leaves its log, and from the start if it holds repairs. A reader at the end of an unsealed
segment is therefore at the head. `trim_capacity` replaces a segment by an exact copy. Only the log holds strong references, so a stale reader retains one
segment, and the 96-byte header of the next.

`tests/shared_buffer.rs` runs the real `buffer.rs` under loom, in the ordinary test run. With `Relaxed` in place of `Release` it fails. Loom has no `Weak`, so the
links are safe code with tests on real threads (`cache/tests.rs`). Miri was not installed, so **no tool has checked the pointer arithmetic** of `buffer.rs` and
`memory.rs`; assertions bound every write.

Alone, with prefetch instructions in place of loads, it took a transit relay's ingest from 641 to 472 ns a frame (one run; `ingest.md` has the probe).

## Rejected on paper

| Option | Objection |
|---|---|
| Strong links | One stale reference retains every later segment. It leaked the whole cache of the prototype. |
| Strong links that eviction cuts | Loading a pointer and counting it is a race, so each link needs a lock. |
| Header and bytes in one allocation | A `Weak` would keep an evicted segment's 64 KiB allocated. |
| No counts, with eviction only under the exclusive lock | Every flush would hold the shared lock. |

## The reader was not needed

Workers hold the relay's lock shared whenever they run ([worker-threads.md](worker-threads.md)), so they read a log through the store, and no eviction can race with them. `LogReader` had no user, and is last present in `06fb7cd2`.
The buffer remains essential: one worker appends to it while the others read. An append follows the links to the segments that await their commit.
