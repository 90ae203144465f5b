# Thousands of subscribers on a thread

## Problem

At a goal of the cup final (T17), the replayer took 17 of 32 cores and the edges 11. The aim was to halve the replayer, in the library, so that its users gain too. **That aim is missed: it takes 17% less.**

## The limit

A bare program with 4,000 loopback sockets, one write of 1,400 B to each every 120 ms, and four reading threads with epoll took **3.7 to 4.0 µs for a read** and 5.4 to 6.4 µs for a write, on a Xeon.
Decrypting and checking its nine frames would add an estimated 3 µs. The replayer took about 34 µs for a read on that machine, a quarter of it in the kernel, so it was at five times the limit.
Its profile was flat: a client's state is about 220 cache lines on dozens of pages, all of which have left the cache since its last read.

## What was built

| Change | Removes |
|---|---|
| `SubscriberGroup`: one poller and one heap of deadlines for all clients of a thread. It runs the same driver as a `Subscriber`, behind the `Reactor` trait. | Two tasks, tokio's readiness and timer, and the queue between driver and application |
| `PrefetchList`: after a read, a client records the addresses of its state. A group loads the next member's while it runs this one, and a `Subscriber` loads its own at once. | Five levels of dependent misses |
| Chunks of paths with one epoch are stored in a batch, and delivered once for each track. Within one read, the frames of two tracks are therefore no longer interleaved. | A pass through the subscriber for each frame |
| Events and small payloads use one buffer for each thread | Two allocations for a read, and one for each frame |
| A replayer thread for each 1,500 viewers, not 1,000 | Wake-ups |
| While a group has a backlog, it reads the members that have just edited in every round | A join's wait behind running viewers |

## Each change by itself

These are simultaneous runs on the same 8 cores of a busy Xeon, with 4,000 to 4,800 viewers each. Each pair is one run, so they only guide.

| Change | Measure | Without | With |
|---|---|--:|--:|
| The first four together | CPU of the subscriber threads over 15 s, s | 16.5 | 13.5 |
| Prefetching from the list, in a group | The same | 13.6 | 11.4 |
| One thread in place of four | The same; some reads merged, because it fell behind | 11.4 | 8.5 |
| Polling every 4 ms in place of 0.5 (not kept: the median join took 7 ms, not 1.5) | The same | 13.5 | 12.4 |
| Huge pages through `GLIBC_TUNABLES` (not kept) | The same | 11.4 | 10.9 |
| Joins ahead of the backlog, on one thread at 80%; two pairs | Cached join p99, ms | 156, 50 | 28, 10 |

By that table, prefetching is about all of the first row's gain. Batched delivery and the shared buffer were not timed apart; they took the allocator from about 13% of the profile to 5%.

## T17

Seeds 101 to 103 with 40,000 viewers, alternately with `de8f1d83`, on two 32-core EPYC virtual machines whose memory had been touched. No run had a violation or a gap. Times are in ms.
The first series has only the first four changes. The second is `d726be91` with [the site-failure changes](site-failures.md), a thread for each 2,000 viewers, and log lines for slow joins. It includes that day's changes to the relay.

| Series | Commit | Stolen, s | Worst second | Cached p99 | Cold excess p99 | Delivery p99 | Replayer, cores | At the goal | Edges, cores |
|---|---|---|---|---|---|---|---|---|---|
| T17 | | | 300 | 30 | 50 | 225 | | | |
| 1 | `de8f1d83` | 1, 1, 1 | 270, 270, 258 | 23, 24, 34 | 45, 48, 58 | 213, 213, 213 | 13.7, 13.7, 13.8 | 17.2, 17.2, 17.3 | 9.3, 9.1, 9.2 |
| | New | 1, 1, 2 | 270, 270, 258 | 22, 30, 27 | 49, 63, 52 | 213, 213, 213 | 12.4, 12.4, 12.6 | 15.6, 15.9, 15.8 | 9.5, 9.4, 9.9 |
| 2 | `de8f1d83` | 15, 59, 8 | 270, 311, 270 | 40, 139, 56 | 74, 180, 86 | 217, 270, 225 | 14.0, 13.3, 13.8 | 17.4, 15.8, 17.2 | 9.6, 9.6, 9.4 |
| | New | 32, 17, 2 | 270, 270, 262 | 49, 65, 32 | 56, 78, 44 | 221, 229, 213 | 11.5, 11.4, 11.2 | 14.5, 14.4, 14.4 | 10.6, 10.5, 10.1 |

**T17 does not hold in three of three runs.** In the second series the slow joins were spread over all edges during the surges, while the replayer's threads were runnable for 94 to 99% of the time.
That led to the last two rows of the first table, **which have not run on 32 cores**. No larger audience was tried. The edges' cost for a write or a join was not lowered, and rose by a tenth between the series.

### The run with 1,802 ms

It was the first on its machine. On a fresh virtual machine, the first touch of a page took **18 to 21 µs**, and a second mapping of the same memory 2.4 µs. After 48 GiB had been touched, the same seed and `de8f1d83` had a worst second of 270 ms, twice.
A cold and a warm run were not compared on one machine.

## Hosts that lose CPU

In the run with a million viewers, the arrival was not slow on healthy hosts: in a sample of those that lost under 10% of their CPU, 90% of the joins of seconds 3, 4, 6 and 10 took at most 4 to 77 ms.
Their slowest joins took seconds. The one report that I read names a track whose origin was on a starved host, and every edge has viewers of such tracks.

One edge and 4,900 viewers on 5 local cores, from which real-time processes took 60%, had no violation before or after these changes. At 76 to 78%, either version collapsed in one of its two runs.
In a collapse the edge's threads wait for a core for 75% of the time, because five replayer threads have the same weight each. Two changes follow from that: such a host now has three replayer threads,
and a starved worker of a crowded relay waits 200 ms between writes, where its share of the sessions used to limit that to 50 ms.

`cup-final --viewers 200000` with 40 edges then ran on 52 hosts of 5 cores at `d726be91`, in this order. Each edge shared its host with its 5,000 viewers, as before.

| Failure | Worst host's stolen CPU | Violations | Gaps | Black screen p50 | p99 | Worst second | Cached p99 | Delivery p99 | Edges and replayers at a goal, cores a host |
|---|--:|--:|--:|--:|--:|--:|--:|--:|---|
| A hub | 57% | 0 | 0 | 7 | 573 | 983 | 573 | 999 | 1.26, 1.20 |
| A site | 55% | 15 | 0 | 7 | 1,081 | 1,966 | 1,081 | 868 | 1.24, 1.30 |
| A hub, again | 46% | 0 | 0 | 4 | 209 | 295 | 156 | 303 | 1.23, 1.32 |
| A million viewers at `5ce9af0b`, on other hosts | 62% | 203,906 | 38,844 | 14 | 9,175 | 19,399 | 8,913 | 2,064 | 1.25, 1.73 |

No host collapsed. The million has not run again.

## Wrong guesses

- **The runtime and the queue would be worth 15%, and prefetching as much again.** With batched delivery, all of it gave 9% on the quiet machine, where the kernel is 39% of a subscriber thread.
- **Fewer threads are simply better.** They are cheaper, but a thread that is 65% busy and waits for a core for 30% has no reserve for a surge.

## What stands in the way

| Share of a subscriber thread on the Xeon | |
|---|--:|
| The kernel, with its scheduler and epoll | 27% |
| Prefetch instructions, which wait for the memory | 10% |
| Storing the open group, and its allocator and copies | 16% |
| Sessions, timers and delivery | 18% |
| The library, the checker and TLS | 7, 6 and 4% |

A subscriber that kept no delivered record would save the third row, and would have to fetch the open group when it returns to a track. Frames that borrow their path and payload would save four atomic operations each, an estimated 4%.
Only fewer writes would give a multiple, and T17's delivery time allows few less.
