# Dense edges at a goal

## Problem

With 40,000 viewers on 32 cores, the cup final (T17) had every frame, and a cached join p99 of 113 to 221 ms against 30. With 28% of the CPU stolen it collapsed.
The machine sent 870,000 TCP segments a second, 24 for each viewer. Half of them are pure TCP ACKs.

All runs below are `cup-final` traces from the script that preceded that scenario, on a quiet 32-core AMD EPYC machine, with every frame checked. **Each row is one run, and no pair alternated three times.**
Times are in ms. CPU times are in seconds, summed over the 34 s of the trace.

## What was changed

| Change | Why |
|---|---|
| A host that is over 35% busy stretches the subscribers' delay from 40 to 120 ms ([flush policy](flush-policy.md)) | Only a saturated thread did, so the machine ran with no idle core for a goal. |
| A dense relay defers `HEALTH`, and tells idle clients of a recovery only after 4 s | On a busy host the flag for a shortage of CPU can change every few seconds. Each change was an urgent write to all 8,000 sessions of an edge, ahead of every join. |
| Intervals of 2 and 8 s above 1,024 sessions ([heartbeats](heartbeat-intervals.md)) | A viewer's own `ACK`s and its standby were about a ninth of the segments. |
| A viewer runs its timers up to 155 ms early, with its input; it examines its listings only after a message; more of its state is prefetched | A third of its wake-ups were timers. |

| 40,000 viewers | Stolen, s | Worst second | Cached p99 | Cold excess p99 | Delivery p99 | Edges, CPU | Replayer, CPU | k segments/s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| T17 | | 300 | 30 | 50 | 225 | | | |
| `7183802b` | 24 | 385 | 221 | 279 | 311 | 364 | 486 | 814 |
| `7183802b` | 2 | 262 | 113 | 98 | 221 | 368 | 489 | 870 |
| The first three changes, as a prototype | 1 | 258 | 24 | 31 | 213 | 306 | 456 | 642 |
| The same, no huge pages in the replayer or the relays | 0 | 258 | 22 | 30 | 213 | 306 | 474 | 635 |
| The same, none in the relays | 0 | 258 | 24 | 26 | 213 | 314 | 451 | 640 |
| `8f50fd7a`, which has those three | 17 | 1,081 | 541 | 639 | 492 | 318 | 457 | 599 |
| With the fourth, and most of the overload changes below | 1 | 258 | 31 | 52 | 213 | 308 | 436 | 644 |
| `a4405b19`, with worker threads; seed 2 | 18 | 737 | 418 | 557 | 336 | 351 | 457 | 673 |
| The same, seed 3 | 3 | 258 | 30 | 56 | 217 | 327 | 468 | 705 |
| The same, seed 2, `threads = 1` | 2 | 258 | 113 | 98 | 250 | 235 | 447 | 581 |
| The same, 50,000 viewers, seed 1 | 1 | 258 | 60 | 88 | 250 | 369 | 516 | 767 |

**The aim of half the CPU time is missed**: edges use 11 to 17% less, and the replayer 4 to 11%. The tail fell far more than the CPU time did. The first three changes were not measured apart.
The fourth saved 5% of the replayer in one simultaneous pair on 8 busy cores (40 and 38 s).

**T17 does not hold in three of three runs.** The prototype met all four times in its three runs, but two of them had the violations described below. With worker threads, the cold excess is 6 ms too high in the one quiet run.
Under 2% of stolen time is enough to miss every time by far: the slowest joins then wait in `read_edit` at an edge whose threads wait for a core. 50,000 viewers still get every frame, with a worst second of 258 ms.
The limit is the CPU: at a goal, 3 or 4 of the 32 cores are idle, and the replayer has 17.

**Three of the runs with a hub's crash ended with `stale_interest` and nothing else** (52, 227 and 56 entries): both prototype runs without huge pages in the relays, and seed 2 of `a4405b19`. The one example that I kept
is a hub's request to another region that no session of that hub requests. The checker counts a finding of the last sample alone, so a route move that is in flight about 8 s after the hub's restart would explain it. I did not verify that.

## What fed an overload

Real-time processes took 30% of each core, in bursts of 2 to 30 ms. Segments then did not fall with the frames' delay, because lateness added work:

| Lateness caused | Now |
|---|---|
| A link delay, so each viewer returned to four `ACK`s a second | Not while either end is short of CPU |
| A send window, with a `PING` and an `ACK` for each write | The same, on sessions that are allowed a longer interval |
| 300 ms of silence, so the standby got four heartbeats a second | The same |
| 750 ms of silence, so viewers moved between overloaded edges and resumed there | 2 s if all its relays are dense and short of CPU. A freeze of such a relay is noticed that much later. |
| Clients that did not run for 2 s, and closed with `local_stall` | We suspect tokio's queue of 256 tasks, which overflows into one that is rarely served. The replayer now polls 64 sockets at a time, after the last ones' tasks. |
| Timers that ran before the runtime reported a socket | A client on a saturated thread reads its sockets after 400 ms without input. |
| Writes every 120 ms | 200 ms on a saturated host |

| With 30% taken | Violations | Gaps | Interrupted tracks | Black screen p99 | Delivery p99 |
|---|--:|--:|--:|--:|--:|
| 40,000 on 32 cores, `8f50fd7a` | 375 | 0 | 77 | 2,425 | 1,081 |
| All of the above except the 2 s | 47,753 | 3,413 | 163,654 | 18,350 | 5,636 |
| `a4405b19`: all, and worker threads | 1,186 | 8 | 14,165 | 2,359 | 1,868 |
| 16,000 on 8 busy Xeon cores, before | 4,035 | 6 | 9,336 | 4,850 | 2,359 |
| All except the 2 s | 6 | 0 | 90 | 1,999 | 999 |
| `a4405b19` | 390 | 0 | 805 | 2,687 | 1,409 |
| 10,000 on those cores, `a4405b19` | 0 | 0 | 0 | 258 | 377 |

**These single runs do not show a gain on 32 cores**, and the second row is a collapse. Its examples are nearly all on one edge. The last commit is late and loses no track, but 8 gaps are 8 too many.
Our guess is that clients which are served fairly leave the edges' threads a smaller share of the cores, and that moves then spread one edge's overload. An edge starts workers only if its thread runs for half of the time, which it cannot there.
The next step is to count moves and `RESUME`s for each edge in that run, and to measure each row of the first table by itself.

## A site fails (T19)

After a crash, 12,000 clients dialled the closed ports eight times a second each. A client that has another session now does so about twice a second.

| 30,000 viewers; no violation or gap | Worst second | Longest stall |
|---|--:|--:|
| `site-crash`: target | 430 | 600 |
| Before that change and worker threads | 279 | 881 |
| `a4405b19` | 344 | 1,097 |
| `site-freeze`: target | 1,000 | 1,200 |
| Before | 803 | 1,369 |
| `a4405b19`, 6 s stolen | 1,212 | 1,863 |

**The stalls are missed**, and the slower redial shows no gain here: the replayer took 406 and 414 s. Each surviving edge gets 3,000 activations at once, and in the first run a marker took up to 516 ms.
Both runs with worker threads are worse. We suspect the moves of sessions to new workers during that burst, and have no profile.

## Wrong guesses and dead ends

- **A quarter fewer writes would save a quarter of the client.** At 120 ms every write has an `ACK` and a `CLOCK`, and frames and cache misses remain. The profile has no symbol above 4%.
- **Pure TCP ACKs could be halved.** As far as we know, Linux delays one by at most the greater of 40 ms and the round trip, so it cannot wait for the next write. Not tried.

## Memory

One edge's host of the million-viewer trace peaked at 1,173 MiB, relay included, with its viewers connected and almost no frames, because the other hosts were absent.
A replayer of 5,000 viewers with frames, and all publishers, peaked at 1,066 MiB. Their sum is well within 4 GiB.
