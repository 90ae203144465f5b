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

Three more calls grew with the table, and no longer do:

- A new neighbour from another partition gets one `EXPIRY` for each origin that is older than `tombstone_duration`. They are now written within the budget.
  The example has such origins with `--tombstone-duration 11`.
- The first use of a class copied every origin's upstream, and R9's first split adds 15 classes. A scope now gets its upstream with its first demand, and follows the origin's next hop until then.
- `SharedClaims` visited all of an origin's claims at each change, and now visits only the new ones.

Appended claims, origins with the same relay id, and the new claims that announcements wait for now cost only what changes. Their gains were not measured separately.

## Charged computation

```sh
cargo run --profile sim -p trackmesh-sim --example control_plane -- --relays 10000 --origins 10000 --hubs 4 --tracks 1000000 \
    --tombstone-duration 11 --events hub-crash,hub-restart,core-crash,region-crash --charge
```

With `--charge`, every frame arrived, no gap was reported, and all sessions agreed. The budget counted an origin's change at less than the 6 µs that it takes in this table, so `9562d35` charges more and selects a path with less work.
One run each, on a busy machine:

| | Charged, before `9562d35`: last frame, ms | Longest call, ms | Uncharged, with it: longest call, ms | Calls over 2 ms |
|---|--:|--:|--:|--:|
| Cold start | 1,095 | 6.1 | 2.7 | 17 |
| Hub crash | 296 | 2.1 | 1.6 | 0 |
| Hub restart | 173 | 6.3 | 2.2 | 1 |
| Core crash | 386 | 5.6 | 1.7 | 0 |
| Region crash | 197 | 9.2 | 2.1 | 1 |

**The 2 ms is still missed.** The charged calls are longer because a late `handle_timeout` gets up to six budgets. The charged run was not repeated with `9562d35`.

The sweep of each second, the checks of previous upstreams and the snapshot of an id conflict are unchanged, and still grow with the table.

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

## The calls that still grew

A profile of only the long calls named other causes than those that had been suspected. The sweep and the checks of previous upstreams did not appear in it, and are unchanged.

| Cause | Longest call, ms | Change |
|---|--:|---|
| A new link examined every origin's history | 3.0 | 1,024 origins in each call |
| A restarted hub passed each `EXPIRY` through the filters of 400 neighbours, uncharged | 8.2 | Charged for each neighbour; now 1.5 |
| A message of 64 origins, on tables that are not in the CPU cache | 2.9 | Above 2,500 origins, 24 in a message and a third of the budget. The charged start went from 369 to 379 MB. |
| The balancer's samples of lagging sessions, and the moves that follow | 6.2 | It stops between sessions once the budget is spent. One sample of 2,048 tracks and its moves remain one call. |
| The snapshot of an id conflict | Not seen | It visits the origins only if some hop list has another incarnation of this relay. |

**The example's measurement has changed too.** It no longer gives a late timer call up to six budgets, because a real relay does that only while its calls take under 1 ms. That accounts for part of the fall from 9.2 ms.

With the command above, in a release build without link-time optimisation, with jemalloc, on a busy machine, one run each:

| | Charged, `caf47cca`: last frame, ms | Longest call, ms | Calls over 2 ms | Uncharged, `76952608`: longest call, ms | Calls over 2 ms |
|---|--:|--:|--:|--:|--:|
| Cold start | 1,689 | 3.0 | 17 | 3.5 | 28 |
| Hub crash | 410 | 1.8 | 0 | 1.7 | 0 |
| Hub restart | 157 | 1.5 | 0 | 1.6 | 0 |
| Core crash | 613 | 1.7 | 0 | 1.7 | 0 |
| Region crash | 579 | 3.1 | 8 | 3.1 | 1 |

Every frame arrived, with no gap, and all sessions agreed. A charged run of `76952608` on a busier machine had calls of 6.4 and 5.8 ms in the first and last rows.

**The 2 ms is still missed at the start and in a region's crash.** In the uncharged start, most of the long calls' samples are jemalloc copying a growing table into new pages. A real relay uses glibc, which remaps such tables.
But glibc with the relay's settings gave calls of 9 to 27 ms in every event, even at edges. I attribute that to the heap that 10,000 relays share, and did not profile it. A measurement that settles T4 needs one relay in its own process.
The region's calls were not attributed. The later last frames are mostly those of [paced sparse tracks](restart-waves.md), and of the smaller budgets at the start.
