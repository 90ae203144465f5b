# Bounding the router's work

## Problem

The loss of a neighbour visited every origin in one call: 62 ms at 10,000 origins, against T4's 2 ms. A region's crash made the cores explore every remaining path
to each dead origin, which took 930 MB at 2,000 origins. Figures are from the simulator's `control_plane` example, with seed 1 unless stated.

## Stale origins

A change that affects many origins now only marks them. Each is selected again once, from all its paths, within the work budget, however many neighbours have changed.
A closed neighbour keeps its index until the queue has passed it, and both the router and the forwarder report its origins as pending meanwhile.
A message has at most 64 origins, so the budget also bounds input.

The first version ran the origins' timers in the same steps. After a pause of the process, a grace period then ended before the relay had dated its outages to the
start of the pause, and a saved seed got a needless gap. Only timers that `handle_timeout` has seen now run.

| 10,000 origins, 4 hubs, 1,000,000 tracks | Longest call, ms of CPU | Calls over 2 ms |
|---|--:|--:|
| Cold start | 6.5 | 262 |
| Hub crash | 2.3 | 2 |
| Hub restart | 2.1 | 10 |
| Core crash | 2.1 | 2 |
| Region crash | 3.1 | 8 |

**T4's 2 ms is missed narrowly**, on a busy machine and with debug assertions. The remaining calls were not attributed.

The allocator dominates this measurement, because 10,000 relays share one heap. With glibc, calls of 20 to 100 ms were nearly all `malloc_consolidate` and `_int_malloc`.
With jemalloc, calls of 5 to 10 ms were its `madvise`. The table is with jemalloc preloaded, and `MALLOC_CONF=dirty_decay_ms:-1,muzzy_decay_ms:-1`.
Logging the times of long calls and matching them with `perf record -k CLOCK_MONOTONIC` showed that, and one real cause: each new link looked up every origin's history in the router.

Known calls that still grow with the table:

- A new neighbour from another partition gets one `EXPIRY` for each origin that is older than `tombstone_duration`. The example's origins are younger.
- The first use of a class copies every origin's upstream, and R9's first split adds 15 classes. Classes are never removed, and each origin's change visits all of them.
  The fix is to create a scope's upstream with its first demand and remove it with its last, and to answer other lookups from the origin's next hop. Not built.
- `SharedClaims` visits all of an origin's claims at each change. That is at most 1,024, and is charged to the budget.

Appended claims, origins with the same relay id, and the new claims that announcements wait for now cost only what changes. Their gains were not measured separately.

## Hold-down

A dead region's retractions reach a core over 100 ms or more, and the core selected and advertised each remaining path in turn.
2,000 origins, 20 hubs, 60,000 tracks:

| Region crash | Paths | Retractions | MB | Last frame after a core's crash, ms (300 relays, 2 hubs, seeds 1 and 2) |
|---|--:|--:|--:|---|
| a244c1b | 47.6 M | 12.6 M | 930 | 388, 466 |
| Filters, pulled claims, no identical paths | 7.1 M | 5.3 M | 191 | 388, 466 |
| Every replacement waits 250 ms, and offers 20 ms (ed83eea1) | 0.4 M | 1.6 M | 27 | **590, 590** |
| The same, but the first higher cost goes at once (chosen) | 1.4 M | 2.0 M | 48 | 388, 466 |

The guess was that a stale cost harms nobody, since the path still works. But a hub then keeps the core whose backup goes through a third region, although its other core has the direct link.
A failover matters more than 21 MB. The delay of offers is the likely reason that one hub's crash of nine took 250 ms instead of 234.

Holding down every change of equal cost also raised the cold start from 314 to 371 MB, by repeating paths that had already been sent. Only a change that follows a failure waits.
Relays with fewer than eight backbone neighbours hold nothing down, so the random meshes never reach this code; the router's random test has up to 19 relays.
