# Origin filters

## Problem

Every relay had every origin, so routing cost links times origins. With 2,000 relays that are all origins and 20 hubs, a simulated start sent 6.8 GB,
and the real one sent 22 GB and did not recover. T4 allows 500 MB. An edge's 12 viewers need a few dozen of the 2,000 origins.

[R10 and R11](../docs/routing.md#r10-filters) have the rules. [The work budget and the hold-down](routing-work.md) are separate decisions.

## Result

```sh
cargo run --release -p trackmesh-sim --example control_plane -- --origins 2000 --hubs 20 \
    --events hub-crash,hub-restart,core-crash,hub-isolation,hub-reconnection,region-crash
```

Seed 1, computation free, every frame checked. Counts are deterministic. "After" includes all the routing changes.

| Routing MB | a244c1b | After | 10,000 origins, 4 hubs, 1,000,000 tracks |
|---|--:|--:|--:|
| Cold start | 6,765 | **434** | 300 |
| Hub crash | 21.5 | 3.2 | 1.4 |
| Hub restart | 51.9 | 6.9 | 3.5 |
| Core crash | not run | 3.3 | 8.8 |
| A hub loses the backbone | not run | 4.9, with 2 promotions; last frame at 911 ms | not run |
| Region crash, with 60,000 tracks at 2,000 origins | 930 | 48 | 42 |

- With 60,000 tracks, an edge's heap fell from 2.4 to 0.3 MB, and the largest from 43 to 19 MB. The 10,000 relays take 14 GB to simulate; 20 hubs were not run at that size.
- The last frame after a crash came within 2 ms of its earlier time in 17 of 18 cases with 300 relays, and 16 ms later in one.
- After a hub's restart it came at 235 ms against 136 in this run, and at 136 against 198 with 500 relays. The likely cause is a move from the previous event that is still in flight. That was not confirmed.
- The changes were not simulated one by one. A prototype gave, for the cold start: filters alone 1,070 MB, pulled claims alone 2,093, and both with stubs 332.
  It pulled every claim on a short link. Here a link pushes 2 KB a second, so that a single new match or a cold join needs no further round trip.

Real processes: 400 relays that are all origins, 8 hubs, 1,600 viewers, on one 32-core machine, three alternating runs. The base already has the work budget and pulled claims.
The cores waited 200 to 280 s for their host, beside 600 s of work, so the times say only that the filter's round trip is within the noise.

| | Control MB | Upstream changes | Black screen p99, ms | Relay CPU, s | Runs with a violation |
|---|---|---|---|---|--:|
| Before | 643, 238, 227 | 314,000 to 331,000 | 9,437, 475, 934 | 564, 458, 451 | 1 |
| After | 142, 142, 141 | 62,000 to 64,000 | 754, 508, 516 | 450, 446, 453 | 0 |

## Options

| Option | |
|---|---|
| A default route | The edge loses its choice of hub for each origin, R9, and the notices of an unreachable origin. |
| The whole table from one hub, and filters on the others | No round trip, and D12 is untouched. By estimate it takes 450 MB more at 2,000 origins, 11 GB at 10,000, and gains nothing with two hubs. |
| Follow each origin whose common ancestor of claims overlaps the filter | It would keep D12 exactly. But an origin with matches in two leagues has the ancestor `/`, so every edge follows most origins. |
| Let a hub compute an edge's gaps, as for a subscriber | It needs one primary hub, a failover for that, and removal of duplicates. It also changes small meshes, in which edges follow nearly everything. |
| **A filter on each link, whose answer has the histories** | Chosen. For the origins that it follows, an edge runs the same code as before. |

The first four were rejected on paper. An edge is recognised by `transit_cost`, which the manual already told operators to set, and only at its start:
`HELLO` must say it, or each hub would begin with the whole table.

## Promotion

If each stub's neighbours reach the same origins, then by induction along any physical path every relay reaches all of them. So only a disagreement needs transit.

The prototype promoted the two edges of lowest rank, and twice as many every 400 ms. That has two faults. Overloaded hubs disagree for seconds, and would then send
400 whole tables. And the only edge that joins two hubs may have the highest rank. With offers, only an edge that sees the disagreement is a candidate, and the slowest hub sets the rate.
The cold starts above promoted none. A region's crash with two hubs and 10,000 origins promoted 22 needlessly.

R9 needs paths through edges although nothing is unreachable, so a penalty promotes eight. A ninth edge with the only spare capacity is not found.

## What the tests found

The most useful check was temporary: it made every relay with a client an edge, and ran the 630 cheap scenarios. Nine of the existing ones failed, and the new scenarios and the seeds found the rest.

| Failure | Cause |
|---|---|
| No gap for a prefix that was added in its origin's outage | A higher claims version proves a missed track, but to a new filter every version is higher. The edge reported a gap that was too old for the subscriber, and then no other. |
| The same, for the origin that names the partition | The hub counted it as sent, and the edge had dropped its history. |
| A restarted edge gave no gap, or a needless one | It took its start for an isolation. A young edge now follows the rules of any young relay. |
| A needless gap for an origin that had dropped its claims | The filter covered it again within the grace period of its release. |
| Edges stayed promoted in a mesh without origins | The last lost origin stayed in the digest, and an edge behind an edge always requested transit. |
| A filter at its limit dropped all else and kept `/` | The sweep stopped at the first prefix that did not fit. |

With promotion disabled, both transit scenarios and the router's random test fail. With the answer's histories disabled too, so do four of the gap scenarios.
A quarter of the random meshes' relays are now edges, and so are some in six cases of the promise check. With a wrapper that adds `--transit-cost 1000` to about half of the relays,
37 cases passed, and 27 with half of the processes at a244c1b.

## Limits, and next steps

- **The first join of a match on an edge takes one more round trip to its hubs**, and a write to each. That is about 1 ms in a region. An edge far from its hubs should have a `transit_cost` of 999.
  It could instead keep `/` while the table has been small for a minute.
- R9 moves the origins without demand off a slow hub, but not those that the edge does not know. A new one lagged by 850 ms before it moved.
- An edge with only stubs as neighbours, or none, gives a subscriber that was absent for over 10 s a gap for all its interest, if its prefix is new to the filter.
- Two partitions without any reachable origin, which only a stub joins, exchange the history of a forgotten origin only once some origin appears.
- A digest covers all origins, so each new origin costs one small message on every edge link.
- Most of the remaining 434 MB are probably paths between peered hubs and cores, which was not measured by link. The stub rule could apply to those links too.

## A slow hub

On 250 real hosts, the first seconds of the league night were worse with filters than without: a p99 of 393 to 786 ms in seconds 2 to 6, against 328 to 573. A tenth of those hosts lose over 40% of their CPU, so nearly every edge has a slow hub among its 20.
The counters showed 56,000 resume cursors used in those seconds against 5, and 14,500 moves at edges. The suspects included pulled claims, the hold-down and the router's budget, which I left unchanged. There were two causes:

1. A first join waited for each hub whose digest differed, and a slow hub's digest is stale while origins appear. Now only `SYNCED` waits for it.
2. An edge chose among the hubs that had answered within 10 ms. If the late one was its preferred hub, R7 moved the origin there within a second, in the middle of the join, and to the slowest hub of all. Now that move waits until the origin has no demand.

The simulator replayed the first 7 s of that trace, with 2,000 relays, one track a match, a quarter of the viewers, and a tenth of the hubs and cores paused for 20 to 200 ms at a time. Both changes together, one deterministic run:

| Second | 2 | 3 | 4 | 5 |
|---|--:|--:|--:|--:|
| Join p99, ms, with no pause | 257 | 256 | 257 | 256 |
| Before | 397 | 377 | 427 | 362 |
| After | 362 | 361 | 392 | 326 |
| Slowest join, before | 748 | 776 | 1,021 | 617 |
| After | 561 | 556 | 491 | 401 |
| Resume cursors used, before | 792 | 2,034 | 1,432 | 246 |
| After | 4 | 2 | 0 | 1 |

The first version postponed the move by 60 s. That broke T14's steady split, which allows no later change.

The same runs had 11 findings of `stale_interest` at rest. Six of the named links were checked: each changed state between the samples, and five agreed in the last. So those were probably removals of a move in flight, over two samples that are 300 ms apart.

## Stale interest at the end of a cup final

`bench generate cup-final --viewers 11000` on 8 busy cores ended with `stale_interest` between relays in 2 of 10 replays, with 16 and 111 entries and no other violation. Three with 4,000 viewers had none.
The hub restarts at 28.3 s, and the last sample of sessions is at about 35.5 s. `upstream_rebalances_total`, polled in seven runs, shows that the edges of other regions return to the restarted path at any time from 32 s to after 36 s.
In the failing one of those, they returned from 35.1 to 36.2 s. The entries that the reports list are each of one origin.

So the findings are probably the removals of a move in flight. A replay with several shards samples at fixed times and counts a finding of its last sample alone, whereas one shard repeats until the sessions agree.

A log of each return timer showed the cause: every late return had been deferred by R12. The other regions' hubs mostly slept, but counted as short of CPU whenever they waited for a core for longer than they ran.
With four readers, each then sent a `rank`, and each report postponed the return by 2.5 s. The returns thus came whenever the host had a quiet moment, and most often just after the frames had stopped.

**A relay now sends no `rank` while its thread sleeps for over half of the time and no reader lags.** In two replays before that, returns ran until second 36 and 38, and one had 50 findings. In four after it, the last came before second 34, and none had a finding.
The checker is unchanged. A hub that is really saturated still defers its returns, so one can still coincide with the last sample.
