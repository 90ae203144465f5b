# Runs on 250 hosts, from origin filters to worker threads

## Question

At `a244c1b`, 2,000 relays on 250 hosts had 551 violations and a black-screen p99 of 721 ms in `full`, and collapsed in `origins` and `double`.
Origin filters, the reaction budget, I/O threads and the flush budget have landed since, and were measured on at most 400 relays.
Do the collapses remain, and what is the next bottleneck: the hubs' one thread, the writes of lightly loaded relays, or the hosts that lose CPU?

One machine cannot answer that: the mesh alone used 266 cores. 250 hosts of 5 cores are the fewest that carried it before, and `a244c1b` runs on the same hosts for one trace.

## Method

250 shared virtual machines of 5 cores in 8 regions, 20 to 250 ms apart, with default settings and TLS. Packets crossed userspace tunnels on the hosts' own cores, and processors differ by up to a factor of two.
Each trace ran once, in the order of the table, after a rehearsal with 200 relays on 25 of the hosts (no violation, p99 295 ms). Both commits generate the same trace, and each used its own replayer.

```sh
trackmesh bench generate match-night --relays 2000 --tracks 300000 --link-delay --publish-rate 10000000 --hubs 20 --seed 3 --scale-failures \
    --origins 400 --subscribers 20000    # full. origins: --origins 2000. double: --subscribers 40000. silent: the hub pauses in place of its crash.
```

## Results at `7183802b`

Times are in ms. "Starved" counts the hosts that lost over 50%, and over 70%, of their CPU to the hypervisor for 3 s.

| Trace | Commit | Starved | Violations | Gaps | Black screen p50 | p99 | Worst second | Delivery p99 | Relay CPU, s | Control GB |
|---|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Target, and limit | | | 0 | 0 | | 350, 250 | 430 | 125 | 2,570, 860 | |
| `full` | `7183802b` | 24, 1 | 2,157 | 7 | 24 | 442 | 770 | 336 | 6,976 | 3.2 |
| `origins` | `7183802b` | 32, 2 | 4,113 | 1 | 35 | 606 | 1,147 | 459 | 7,208 | 3.9 |
| `full` | `a244c1b` | 19, 1 | 0 | 0 | 26 | 418 | 573 | 352 | 7,717 | 9.6 |
| `silent` | `7183802b` | 35, 2 | 139 | 0 | 28 | 467 | 786 | 369 | 6,481 | 3.2 |
| `double` | `7183802b` | 27, 4 | 20,280 | 2,009 | 48 | 1,802 | 3,473 | 1,737 | 9,472 | 11.2 |

Violations are summed over the promises, so one that breaks two counts twice. **`full` was no better than at `a244c1b`**, which had 551 violations and 721 ms on an earlier, more starved set of hosts.
`origins` no longer collapses: on those earlier hosts it had 133,183 violations and 55 GB. No relay panicked.

### Where the time goes in `full`

Each cell with three values is what half, 90% and all of the hosts or threads stay within.

| Seconds | Joins, p50 and p99 | A host's slowest join | Busy, % | Stolen, % | Edge thread runs; waits for a core, % | Hub | Core |
|---|---|---|---|---|---|---|---|
| Idle, before the first frame | | | 7/12/17 | 2/16/50 | 0/1/3; 0/0/5 | 4/7/11; 1/2/8 | 1/1/2; 0/1/7 |
| 2 to 4, the opening | 82, 557 | 801/2,971/5,484 | 42/49/65 | 7/38/68 | 5/10/26; 6/17/44 | 33/41/53; 11/17/23 | 27/32/36; 11/23/46 |
| 4 to 18, two goals | 22, 516 | 2,262/6,504/10,849 | 45/52/65 | 7/30/77 | 5/9/32; 8/22/68 | 32/39/52; 12/18/27 | 24/29/32; 15/25/49 |
| 18 to 20, a goal and a hub's crash | 21, 483 | 436/967/2,670 | 43/50/60 | 8/38/61 | 5/8/49; 6/21/68 | 29/35/74; 11/20/24 | 22/26/32; 13/23/37 |
| 23 to 28 | 20, 336 | 371/548/2,060 | 43/48/59 | 7/32/67 | 5/8/45; 6/18/59 | 29/34/78; 11/18/26 | 22/26/32; 11/21/28 |

In seconds 4 to 18, edges used 118 of the 1,250 cores, hubs 55, cores 36, the replayers 103, and tunnels and the kernel 243. The hypervisor took 153, and 530 were idle. Nothing waited for a disk.
The median host sent 33 MB/s. The slowest 1% of joins waited 199 ms for their marker, 581 for a frame and 95 for the newest group, with a mean round trip of 137.

- **The hubs' thread is not the limit here.** It runs a third of the time.
- **Relay CPU is writes and wake-ups.** Relays made 2.4 million writes a second, of 19 frames each, and spent half of their time in the kernel. Waking and switching threads was 29% of their samples in `silent`, decoding input 14%, and page faults 6%.
  The hosts are under 60% busy, so the flush policy stays at its fastest, although threads wait for a core about as long as they run.
- **The last were last because of one host.** It lost 87% of its CPU for 3 s, and had a core relay and eight edges. Most of the listed violations name its viewers, or matches that were published on it. Their publishers had a healthy second relay, and did not use it.
  166 stalls had no notice in time, which no shortage of CPU excuses.
- **The opening is slower than at `a244c1b`.** The p99 of seconds 2 to 6 was 328, 508, 573, 344 and 360 there, 393, 754, 606, 770 and 524 in `full`, and 475, 737, 754, 786 and 524 in `silent`.
  Its first 4 s still have 13 million path updates, 590,000 claim requests and 746 MB of routing messages.
- `silent` ended with 11 cases of stale interest between cores and hubs, and `double` with 113.
- In `double` the hosts were 69% busy, a core relay's thread waited for a core as long as it ran, and the p99 rose to the end.

## Second question

Worker threads, a flush policy for large meshes, slower heartbeats on idle links, two fixes of the opening and the avoidance of slow hosts followed from those runs. None has run on more than 32 cores.
Do they remove the opening's regression and two thirds of the relay CPU, and which hop do the slowest joins wait at, now that relays time their hops? And can 200 edges carry a million viewers of the cup final, and what limits them?
The same 250 hosts answer both, since a host carries about one edge of the cup final.

## Results at `5ce9af0b`

The same method on two further sets of hosts. Rows are in the order of the runs, and each ran once.

| Hosts | Trace | Build | Violations | Gaps | Black screen p50 | p99 | Worst second | Delivery p99 | Relay CPU, s | Control GB | Stolen, % of a host |
|---|---|---|--:|--:|--:|--:|--:|--:|--:|--:|---|
| Second | `full` | `a244c1b` | A relay aborted | | | 1,638 | | | | | |
| | `full` | `5ce9af0b` | 92 | 0 | 31 | 655 | 1,671 | 459 | 6,981 | | 11/38/70 |
| | `origins` | `5ce9af0b` | 893,321 | 97 | 508 | 25,690 | 30,409 | 3,932 | 14,673 | 22.0 | 17/46/67 |
| | `double` | `5ce9af0b` | 327,343 | 21,160 | 229 | 7,078 | 10,224 | 5,898 | 12,436 | 30.7 | 9/31/66 |
| Third | `origins` | `5ce9af0b`, `threads = 1` | **0** | 0 | 23 | **344** | 590 | 287 | 6,260 | 3.3 | 9/33/70 |
| | `origins` | `7183802b` | 2,641 | 16 | 37 | 655 | 1,212 | 426 | 7,107 | 4.5 | 10/38/66 |
| | `origins` | `5ce9af0b` | 1,159 | 12 | 24 | 623 | 1,343 | 410 | 6,759 | 3.8 | 7/31/67 |

The baseline's p99 is from the 249 hosts that reported; its panic message was not kept. The third set answered one question: whether worker threads, or one of the other changes, caused the collapse on the second.

**Worker threads were the regression, and the other changes a gain.** A relay started workers when its thread was 60% busy, and waiting for a core counted as busy. So hubs and cores on starved hosts started them in the opening's routing flood, which no worker can share.
In the first 4 s of the collapsed run, 59,000 sessions moved between threads, and workers waited 208 s for the lock. Joins had a p99 of 2.9 s in their first second. By second 17, 34,000 sessions had become unusable and 16,000 had closed, and the mesh did not recover.
A rehearsal with 200 relays on 25 of those hosts showed none of it. [The rule for starting workers](worker-threads.md) changed as a result.

**What sustains that collapse is still there**: closes, 10 million path retractions in each 4 s, and retried claim requests feed each other. With `7183802b`, the third set shows its beginning in the last 10 s.

### Where the time goes in `origins`, on one thread

| Seconds | Joins, p50 and p99 | A host's slowest join | Busy, % | Stolen, % | Edge thread runs; waits for a core, % | Hub | Core |
|---|---|---|---|---|---|---|---|
| Idle, before the first frame | | | 4/6/10 | 1/10/42 | 0/0/1; 0/0/3 | 1/2/3; 0/0/2 | 0/0/1; 0/0/0 |
| 2 to 4, the opening | 88, 541 | 807/1,725/3,288 | 42/49/55 | 8/44/75 | 7/8/30; 6/21/43 | 50/59/77; 11/19/28 | 34/40/47; 11/25/33 |
| 4 to 18, two goals | 23, 336 | 558/1,289/3,950 | 44/51/60 | 8/36/69 | 7/8/40; 6/18/44 | 51/57/66; 15/20/25 | 35/46/57; 13/22/28 |
| 18 to 20, a goal and a hub's crash | 20, 336 | 346/860/2,574 | 43/50/61 | 6/37/68 | 7/8/50; 5/17/59 | 45/56/82; 14/22/32 | 28/40/52; 10/20/35 |
| 23 to 28 | 20, 311 | 391/680/1,946 | 43/49/55 | 6/34/72 | 6/7/53; 5/14/50 | 44/54/86; 14/22/32 | 28/37/48; 9/18/29 |

In seconds 4 to 18, edges used 122 cores, hubs 46, cores 33, the replayers 128, and tunnels and the kernel 206; the hypervisor took 179. The idle mesh sends 0.6 million TCP segments a second, against 3.0 at `a244c1b`.
The mean join of the slowest 1% took 458 ms: 165 on links, 82 until a hub read its edit or answer, 60 until a core did, and 51 waiting for a hub or core that gave no answer. The worst second is the opening.
Relay CPU is 0.81 of `a244c1b`'s in `full` on the first hosts, where T1 asks for a third. Edges are 61% of it.

### A million viewers

`trackmesh bench generate cup-final --viewers 1000000 --edges 200 --hubs 16`, once, at `5ce9af0b`, on 249 of the second hosts in four regions, 88 to 250 ms apart. Each edge shared 5 cores with its 5,000 viewers.

| Violations | Gaps | Lost tracks | Black screen p50 | p99 | Worst second | Delivery p50 | p99 | Frames delivered | Relay CPU, s |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 203,906 | 38,844 | 46 | 14 | 9,175 | 19,399 | 156 | 2,064 | 2.18 billion | 11,101 |

| Seconds | Joins, p50 and p99 | A host's slowest join | Busy, % | Stolen, % | Waiting for a core, % |
|---|---|---|---|---|---|
| Idle, with all sessions open | | | 14/22/30 | 3/37/69 | 1/8/38 |
| 2 to 12, the arrival | 11, 11,272 | 3,735/10,410/49,544 | 55/62/71 | 9/36/62 | 53/95/164 |
| 14 to 15, a goal | 28, 4,325 | 343/4,662/37,667 | 70/80/88 | 7/36/66 | 94/125/170 |
| 27 to 28, a goal | 12, 17,826 | 210/2,319/24,724 | 65/76/87 | 7/38/66 | 76/120/177 |

The median host is 70% busy at a goal, so one that loses 40% of its CPU cannot carry its viewers. The 13 such hosts recorded 96% of all findings. Their replayers are starved with their edges, so a fallback cannot help those viewers.
The arrival also took seconds on healthy hosts, which is not diagnosed; edges and hubs had started workers by the old rule. A rehearsal with 80,000 viewers on 25 hosts had no violation, and a worst second of 819 ms.

## Third question

Does the new rule for starting workers give, under default settings, the result of `threads = 1`? Only this size showed the regression.

## Results at `da10e211`

A fourth set of hosts, with default settings. They lost less CPU than the others, and some had older processors, so no row compares directly with those above. The limits for slow hosts are also tighter than at `5ce9af0b`.

| Trace | Violations | Gaps | Black screen p50 | p99 | Worst second | Delivery p99 | Relay CPU, s | Control GB | Stolen, % of a host |
|---|--:|--:|--:|--:|--:|--:|--:|--:|---|
| `origins` | 1 | 0 | 26 | 360 | 516 | 303 | 7,373 | 3.1 | 3/18/67 |
| `double` | 3,911 | 0 | 39 | 852 | 1,507 | 770 | 9,371 | 5.6 | 2/9/65 |

`full` ran between them and has no score: I left too little time between runs, and one host missed the start. Its per-second p99 on the other hosts, whose tracks that host did not publish, reached 967 ms.

**In `origins` the regression is gone.** No relay started workers before second 17. The violation is one telemetry track of one viewer, whose second frame was due at 3.5 s and missing at 6.9 s; it is not diagnosed.
The mean join of the slowest 1% took 434 ms: 193 on links, 106 until a hub read its edit or answer, and 49 until a core did. A hub's thread ran 52% of the time and waited for a core 14%.

**`double` is late, and recovers.** Its p99 was 1.1 to 1.5 s in seconds 3 to 12, and at most 360 ms from second 19. The hosts were 61% busy, and a hub's busiest thread ran 62% of the time.
Hubs and cores started workers in the slow seconds, and those waited 125 s for the lock. Whether they helped or caused the delay needs a run with `threads = 1`.

Next: hubs' input queues are the largest wait that is no link; the opening's routing flood sets the worst second; and edges use three fifths of the relay CPU.

## Fourth question

Since then, loaded meshes batch their records from the publisher, the sections have another schedule with one rule for starting workers, slow links are no longer closed, and sparse moves are paced.
Each was built against what the runs above showed, and tried on at most 230 relays. Do `origins` and `double` now have no violation, do workers still cost anything against `threads = 1`, and how much relay CPU is left of `a244c1b`'s on the same hosts?
A rehearsal on 25 hosts missed the last regression, so this needs the 250. Whether a host now carries 5,000 viewers of the cup final with CPU stolen is a question of single hosts, which 52 answer.

## Results at `d726be91`

A fifth set of hosts, and the same method. Each row ran once. The first four were one series, which began with `origins` on hosts that had just started, and the last four another.

| Trace | Build | Violations | Gaps | Black screen p50 | p99 | Worst second | Delivery p99 | Relay CPU, s | Control GB | Stolen, % of a host |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|---|
| Target, and limit | | 0 | 0 | | 350, 250 | 430 | 125 | A third in `full` | | |
| `origins` | Default | **58** | 0 | 28 | **369** | **655** | 352 | 5,779 | 3.3 | 9/28/60 |
| `double` | Default | **654** | 0 | 34 | **639** | **1,540** | 516 | 8,933 | 5.8 | 7/27/56 |
| `full` | Default | 0 | 0 | 20 | 311 | 418 | 319 | **5,133** | 3.4 | 6/23/57 |
| `full` | `a244c1b` | 48 | 0 | 29 | 401 | 557 | 336 | 8,511 | 9.7 | |
| `origins` | `threads = 1` | 0 | 0 | 20 | 295 | 344 | 328 | 4,822 | 3.2 | 5/23/57 |
| `origins` | Default | 0 | 0 | 21 | 319 | 401 | 336 | 5,133 | 3.3 | 5/21/57 |
| `silent` | Default | 0 | 0 | 20 | 303 | 451, of 1,000 allowed | 311 | 5,013 | 3.2 | 6/24/57 |
| `full` | `batch_interval = "0s"` | 0 | 0 | 20 | 319 | **434** | 254 | 6,223 | 3.2 | 8/26/61 |

**`full` and `silent` meet T1's times, `origins` met them in one of two default runs, and `double` misses them. Relay CPU is 0.60 of `a244c1b`'s, where T1 asks for a third.**
[Batching](batching.md) by itself took `full` from 6,223 to 5,133 s, from 1.76 to 1.04 million writes a second, and from 748 to 408 MiB in the largest relay. It added 65 ms to the delivery p99. The run without it lost more CPU to the hypervisor.

### Where the time goes in `full`

| Seconds | Joins, p50 and p99 | A host's slowest join | Busy, % | Stolen, % | Edge thread runs; waits for a core, % | Hub | Core |
|---|---|---|---|---|---|---|---|
| Idle, before the first frame | | | 4/6/10 | 1/9/26 | 0/0/1; 0/0/2 | 1/2/5; 0/0/2 | 0/1/1; 0/0/0 |
| 2 to 4, the opening | 74, 410 | 542/869/1,617 | 35/41/56 | 7/31/59 | 3/7/27; 2/8/39 | 33/41/56; 6/13/25 | 23/29/32; 5/18/36 |
| 4 to 18, two goals | 19, 303 | 564/1,068/3,965 | 34/42/55 | 6/25/58 | 3/6/29; 2/7/38 | 29/34/68; 5/10/23 | 22/28/36; 4/15/39 |
| 18 to 20, a goal and a hub's crash | 20, 295 | 288/400/1,020 | 34/41/59 | 4/26/67 | 3/6/44; 1/7/55 | 30/36/71; 4/11/24 | 22/29/35; 3/14/43 |
| 23 to 28 | 20, 295 | 323/444/697 | 33/40/56 | 5/26/66 | 3/6/47; 1/6/41 | 31/36/72; 4/9/24 | 24/30/37; 4/12/34 |

In seconds 4 to 18, edges used 81 of the 1,250 cores, hubs 44, cores 26, the replayers 82, and tunnels and the kernel 196. The hypervisor took 118, and 697 were idle. Nothing waited for a disk. The median host sent 34 MB/s.
The 30 s of the trace have 4,200 of the relays' 5,133 s. The rest is outside it: the start, and an idle mesh that takes 9 cores.
At 175 ns for each sent frame and 20 µs for each of 1 million writes a second, the limit would be 28 cores, against 151.

| The mean join of the slowest 1% waited, ms | `origins` at `da10e211` | `full` | `origins`, first | Second | `threads = 1` | `double` |
|---|--:|--:|--:|--:|--:|--:|
| On links | 193 | 209 | 186 | 213 | 223 | 132 |
| Until a hub read its edit or answer | 106 | 20 | 56 | 20 | 19 | 61 |
| Until a core did | 49 | 32 | 92 | 33 | 24 | 221 |

**The last are now last because of cores on hosts that lose CPU.** Seven of the eight relays that added most in `full` waited for a processor core for 35 to 57% of the time, and all eight were cores.
The slowest join of several runs, at 5.2 s, is no delay: its track ended 34 ms after the edit, and began again 5 s later.

### What the runs found

| Finding | Change, which has **not run at full size** |
|---|---|
| By second 4, 32,000 to 47,000 sessions had moved between threads, and hubs and cores have 30,500. Many kept their workers. In `origins` that cost the hubs 43 cores against 33, and the worst second 401 ms against 344. Their busy time includes waits for a core, so it stayed above the limit for stopping. | A relay that batches starts workers only near saturation, and one that only routes starts none. |
| The 400 publishers of `full` and `double` merged no records: 4.5 header bytes a frame, against 3.3 in `origins`. At 4 MB/s they reached the early flush of 64 KiB every 15 ms. | Small records count a 16th toward it. On one machine, 4.3 bytes became 3.2. |
| Every batching relay warned that its cache was too small. | Its short cache is no shortfall. |
| 23,000 to 120,000 tracks were interrupted in each run, against 94 at `a244c1b`. The median interruption in `origins` and `double` was 0 ms. | None. It is probably the notice for a silent track behind a relay that is short of CPU, at the end of the trace. |

### What still stands in the way

- **The first `origins`.** Its listed violations are joins of second 3 that had no frame 3 s later. One core, which waited for a processor core for half of the time, added 30 ms to the mean slow join, and over 1 s to single ones.
  It was the first run on those machines, where a first touch of memory is dearest. The one violation at `da10e211` was in the region and the seconds of such a hub; I have no closer evidence for it.
- **`double`.** The hosts were 50% busy, but the median core relay ran for 29% of the time and waited for 23%, and the two worst for 36 and 46%, and over 50%. Sections took 46 s of each second, summed over the relays.
  Readers made 16,000 moves in seconds 4 to 17, against 600 at `da10e211`, and duplicate bytes rose from 0.2% to 1.3%. I have not separated the causes: a relay with workers may no longer count as short of CPU (R12), batches add to the lag figure, and short caches make a move fetch from further away.
  The next run should compare the default with `threads = 1`.
- **A third of the CPU time.** With one thread and merged records, `origins` still takes 4,822 s. Its profile is flat. In the first `origins`, clearing new pages was 13% and wake-ups 12%, and no function of ours had over 3%.
  Longer batches would cut the rest, and would let the wait for a group start set the p99.
