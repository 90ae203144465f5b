# The cost of a viewer in the client library and the replayer

## Problem

A cup final has thousands of clients in one process, each with 80 frames a second. On one machine the replayer's clients took more CPU than all relays:
at 10,000 viewers on a quiet 32-core machine, 336 s against 232 s. T17 asks for 40,000 viewers on those cores.

A profile of the subscriber threads at a244c1b had no symbol above 5%. About a third was the kernel. The largest user symbols were the first to touch some part of
a client's state: `process_events`, `start_chunk` and the checker's histogram. A thread serves hundreds of clients between two reads of one, so that state has left the CPU cache and the TLB.
**The unit of cost is the wake-up, not the frame.** Counted with callgrind, a frame takes about 2,400 instructions, while a wake-up with two or three frames took roughly 15 to 20 µs.

## What was changed

| Change | Removes for each wake-up |
|---|---|
| The relay's `Connection` in place of rustls's buffered stream | Two copies, an allocation for each record, and about 13 KB of memory for each viewer |
| The runtime's timer is touched only when the deadline changes; the receiver has a waker in place of a `Notify`; two sessions and one batch are inline | Four allocations to load |
| An empty event queue is freed, and a short batch has no arena | Writes to 14 KB that is particular to the client. The next client gets the same memory from the allocator, still cached. |
| `SubscriberCore::prefetch_state` follows the pointers to the tracks level by level, before the read | Serial misses |
| The subscribers of a replayer thread share a command queue and a delivery histogram | A channel poll, a tracing span and two B-tree searches |
| The replayer moved its dense memory to huge pages, until [that proved to delay it](cache-memory.md) | TLB misses |
| A busy replayer thread looks for input every 500 µs | A wake-up that the relay's write would pay for on loopback. The wait counts in every reported time. |

## Measurements

Together, but without the huge pages and the scheduler below, on a quiet 32-core AMD EPYC machine: the first 20 s of a cup final with 10,000 viewers and no failure, with the same relay code, before its new flush policy. Three alternating runs each, with no violation.

| | Before | After |
|---|---|---|
| Replayer CPU, s | 338, 336, 333 | 277, 292, 291 |
| Relay CPU, s | 238, 233, 232 | 217, 231, 227 |
| Schedule lag p99, ms | 27, 15, 20 | 3.5, 3.9, 3.7 |
| Cached join p99, ms | 74, 47, 60 | 32, 53, 39 |

Single changes were measured on a shared machine with three or more runnable threads for each core. Both versions ran at the same time on the same 8 cores, with 2,500 viewers each
and `flush_interval = "40ms"`. The figure is the subscriber threads' CPU time for each frame, and each pair is one run.

| Change | Without, with |
|---|---|
| Prefetching | 7.76, 7.25 µs |
| A scheduler that runs the woken task next (tokio's LIFO slot) | 6.80, 6.35 µs. The allocator's share fell from 8.1 to 2.9%. |
| No arena for a short batch, before that scheduler | 8.11, 8.30 µs. The 2.3% that `Bytes` saved went to the allocator, whose thread cache then overflowed. |
| Huge pages for the heap, by `GLIBC_TUNABLES` | 8.52, 8.05 µs; 7.01, 6.34 µs |
| Huge pages as built, by conversion in the background. The relays' code also differed. | 5.81, 5.28 µs |

### The cup final

The whole trace with a hub's crash, on the quiet machine, with the relays' new flush budget and heartbeats just before they reached the main branch. Each row is one run, and the two versions alternated.
*Tuned* adds the LIFO slot, no arena for a short batch, huge pages, and one subscriber thread for each 1,000 viewers in place of 16 in all. Times are in ms.

| Viewers | Replayer | Violations | Worst second | Cached p99 | Cold excess p99 | Delivery p99 | Replayer and relay CPU, s |
|--:|---|--:|--:|--:|--:|--:|--:|
| T17 | | 0 | 300 | 30 | 50 | 225 | |
| 20,000 | Untuned; 1 to 5% stolen | 0 | 426 | 328 | 270 | 295 | 524, 428 |
| | Tuned; 1 to 2% stolen | 0 | 287 | 76 | 70 | 180 | 484, 409 |
| 30,000 | Untuned | 0 | 1,475 | 1,081 | 836 | 672 | 544, 525 |
| | Tuned | 0 | 369 | 262 | 217 | 242 | 635, 478 |
| 40,000 | Untuned | 63 | 2,032 | 1,573 | 1,606 | 967 | 594, 571 |
| | Tuned | 0 | 623 | 483 | 393 | 426 | 688, 512 |

**40,000 viewers get every frame, and T17's times are missed at every size.** At the first goal with 40,000, the machine was 99% busy: 16.8 cores in replayers, 13.2 in edges and 0.8 in hubs, of which 13.9 were in the kernel.
An edge's busiest thread ran for 43% of the time and waited for a core for 55%. The slowest 1% of joins spent 465 of their 547 ms before the marker.
The untuned replayer uses less CPU from 30,000 only because its threads are the limit, and read larger batches later.

There were about a million TCP segments a second at every size. If half are ACKs, a write costs the relay about 25 µs and the client about 30 µs on that machine when it is full.
Twice the viewers added only 3 cores to the replayer, so frames are a small part. Fewer writes at 20,000 viewers, where delivery has 45 ms to spare, were not tried.

### Memory

A host that replays one edge of a million-viewer trace peaked at 1.2 GiB, with its 5,000 viewers connected and no frames, because the other hosts were absent. Frames add about 50 KB for each viewer:
the open groups of current and recent tracks. Reading that trace takes 417 MiB in place of 867: equal interest sets are shared, and clients are no longer buffered as records.

## Wrong guesses

- **Prefetching would halve the user time.** It gave 7%. The misses are spread over the runtime, the cipher's keys, the checker and the kernel, which it cannot reach.
- **The replayer's own changes would show alone.** In runs one after the other, they were within the noise of the shared machine (6.2 and 6.5 µs).
- **A single-threaded runtime is cheaper than a multi-threaded one with one worker.** It runs all ready drivers first and their applications afterwards, so thirty clients' events are allocated at once and read cold.
  The table of three runs above was measured with it.
- **Huge pages do nothing.** The first trial set only `glibc.malloc.hugetlb=1`, and showed no gain. A thread's arena grows in small steps, so its faults probably never span a huge page. With `top_pad` too, they gained 5 and 10%.

The replayer also disturbed what it measured. After a hub's restart it read every session of each neighbour four times a second, which on a dense edge is thousands of clients. It now reads only links until the trace ends.

## What stands in the way

[Later work](dense-edges.md) lengthened the flush delay, and let timers share the wake-ups of input.

The profile with the single-threaded runtime, on saturated cores, by share of the subscriber threads, with 250 ms heartbeats on both sessions:

| Kernel: heartbeats' writes, `recv` and its ACK, epoll, the rest | Protocol | Checker | Allocator and `Bytes` | Runtime | Library | TLS | Copies | Prefetch |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 12, 10, 5 and 7% | 23% | 9% | 11% | 5% | 5% | 4% | 4% | 3% |

No part is large, so only fewer wake-ups give a multiple: the relay's flush interval, and heartbeats by need. Options that were not built, with estimates from that table:

- A handler that the driver calls with borrowed payloads would save the second task, the events and their allocations: 10 to 15%. It is a second way to receive, in which a slow application stops the heartbeats.
- One reactor for all clients of a thread could prefetch the next client during this one's `recv`: about 10%. It would replace tokio's I/O in the library.
- A short path for an in-order chunk of a running track, past `process_events`: under 10%, and a second copy of the delivery rules.
