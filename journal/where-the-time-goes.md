# Where the time goes

The question was how far the hub (T9), the cup final (T17, T19), restart waves (T18) and a 200-relay match night (T2) are from their targets and from the hardware's limits.
I ran two series on a quiet 32-core AMD EPYC virtual machine, with default settings, TLS on and every frame checked. Each alternated with `a244c1b` three times, the baseline first. Every run is below; none was repeated.

| Series | New commit | Loads |
|---|---|---|
| 1 | `46df65d` | T9 with small frames, T18 |
| 2 | `3dfc255` | T9 with video, T17, T19, T2 |

**The hypervisor took 14 to 30% of the CPU in six of the nine replays of series 2.** Those show behaviour on a host that loses CPU, and not the capacity of 32 cores.
"Stolen" is the increase in `/proc/stat` during a command, in CPU seconds or as a share of 32 cores. Times are in ms.

## Limits

| Load | Limit, viewers | How it was counted | Reached |
|---|--:|---|--:|
| Small frames, 8 cores | 125,000 | The low end of the range of a bare prototype that only fans out, encrypts and sends, at 130 to 175 ns a frame | 4,000: 3.2% |
| Small frames, 1 core | 10,000 | The same prototype | 2,617: 26% |
| Video, 8 cores | 24,000 | The same prototype; 13.5 GB/s. It ran under an earlier driver, so the share is approximate. | 8,252: 34% |
| Cup final, 32 cores | About 70,000 | An estimate, not a measurement | 20,000 (29%), with one time missed |

## One hub (T9)

```sh
cargo build --release -p trackmesh-cli && cargo build --release --manifest-path peers/hub/Cargo.toml
peers/target/release/trackmesh-hub-bench BINARY --hub-cores 8 --first-viewers 4000                  # 1500 for a244c1b
peers/target/release/trackmesh-hub-bench BINARY --hub-cores 1 --first-viewers 1200                  # 500
peers/target/release/trackmesh-hub-bench BINARY --hub-cores 8 --first-viewers 9000 --traffic video  # 6000
```

The new commit's driver timed both relays, with subscriber sessions as neighbours and seed 1. No result was limited by the driver, which used under 5 cores in the steps below.
Each row has the highest passing step and the lowest failing one above it. "p99" is black screen, then delivery; "thread" is the share of a core that the busiest thread used.

| Load | Commit | Viewers | p99 | Output | Hub cores | Thread | Fails at | p99 | Hub cores | Thread | Stolen, s |
|---|---|--:|---|---|--:|--:|--:|---|--:|--:|--:|
| Small, 8 cores | `a244c1b` | 3,000 | 21, 22 | 1.93 M frames/s | 1.46 | 0.99 | 3,271 | 1,649, 1,810 | 1.44 | 1.00 | 0.2 |
| | | 3,000 | 16, 22 | 1.94 | 1.68 | 1.00 | 3,271 | 1,396, 1,420 | 1.47 | 1.00 | 0.4 |
| | | 3,000 | 16, 21 | 1.93 | 1.49 | 0.99 | 3,271 | 1,672, 1,901 | 1.45 | 1.00 | 0.2 |
| | `46df65d` | 3,667 | 10, 32 | 2.32 | 1.88 | 0.85 | 4,000 | 1,317, 2,093 | 1.86 | 0.99 | 0.4 |
| | | 4,000 | 7, 32 | 2.47 | 1.73 | 0.85 | 4,361 | 1,223, 1,576 | 1.66 | 1.00 | 0.3 |
| | | 6,167 | 16, 29 | 3.66 | 2.03 | 0.94 | 6,726 | 1,413, 1,950 | 1.68 | 1.00 | 0.2 |
| Small, 1 core | `a244c1b` | 594 | 17, 22 | 0.40 | 0.92 | 0.92 | 648 | 94, 90 | 1.00 | 1.00 | 0.4 |
| | | 420 | 17, 21 | 0.28 | 0.89 | 0.89 | 458 | 31, 35 | 0.93 | 0.93 | 0.3 |
| | | 500 | 10, 19 | 0.35 | 0.90 | 0.90 | 544 | 49, 45 | 0.97 | 0.97 | 0.2 |
| | `46df65d` | 1,427 | 20, 37 | 0.94 | 0.85 | 0.85 | 1,556 | 34, 45 | 0.89 | 0.89 | 0.5 |
| | | 2,617 | 10, 35 | 1.68 | 0.96 | 0.96 | 2,854 | 172, 163 | 1.00 | 1.00 | 0.7 |
| | | 2,854 | 25, 39 | 1.82 | 0.99 | 0.99 | 3,112 | 120, 117 | 1.00 | 1.00 | 0.3 |
| Video, 8 cores | `a244c1b` | 6,000 | 9, 15 | 3.77 GB/s | 3.02 | 0.97 | 6,542 | 165, 672 | 3.73 | 1.00 | 0.2 |
| | | 4,242 | 17, 17 | 2.65 | 3.05 | 0.98 | 4,625 | 335, 2,107 | 3.34 | 1.00 | 45 |
| | | 5,044 | 24, 18 | 3.16 | 3.64 | 1.00 | 5,501 | 115, 23 | 3.37 | 0.99 | 1.7 |
| | `3dfc255` | 12,727 | 19, 13 | 8.02 | 6.56 | 0.88 | 13,878 | 136, 736 | 7.18 | 0.91 | 0.2 |
| | | 8,252 | 8, 10 | 5.16 | 5.87 | 0.76 | 9,000 | 197, 4,229 | 7.55 | 0.99 | 22 |
| | | 8,252 | 4, 7 | 5.17 | 4.78 | 0.63 | 9,000 | 93, 3,814 | 7.37 | 0.95 | 6.6 |

The ratios of the medians are 1.33, 5.2 and 1.64, against targets of 15, 3 and 2. Those of the worst pairs are 1.22, 2.4 and 1.64.

- **Small frames on 8 cores are limited by one thread**, while six cores are idle. It is presumably the protocol thread; I took no profile. [Responders on workers](worker-responders.md) are not built.
  Overload also lowers the output: in the last two runs, 9% more viewers took it from 2.47 to 1.86 and from 3.66 to 2.27 M frames/s.
- **One core is limited by its CPU time**, at 544 to 903 ns a delivered frame, ingest included, against 2,311 to 3,212 before. By the medians, eight cores serve only 1.5 times what one does.
- **Video uses all eight cores**: 7.2 to 7.6 at the failing steps. In the two runs with 8,252, the search's first step failed, and it never goes above a failure.
  That step sent 6.7 to 6.9 GB/s where its viewers need 5.6, so it was probably still clearing a backlog from the start. The baseline's first step failed in the same two rounds.
- The same binary varies by a factor of 1.7 to 2 between searches with small frames, with almost no stolen time. I do not know why.

## The cup final (T17, T19)

```sh
trackmesh bench generate cup-final --viewers 20000 | trackmesh bench replay -    # also 40000, and 30000 with --failure site-crash
```

The traces came from the script that preceded this scenario, which has the same traffic and other random draws. Both commits replayed one file, each with its own replayer.
The new replayer is [cheaper and polls](client-cost.md), so a ratio includes that. Rows with 20,000 viewers are in the order of the runs.

| Viewers | Commit | Stolen | Violations | Gaps | Black screen p99 | Worst second | Cached p99 | Cold excess p99 | Delivery p99 | Longest stall | Schedule lag p99 | Relay CPU, s | Control MB |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Target | | | 0 | 0 | | 300 | 30 | 50 | 225 | | | | |
| 20,000 | `a244c1b` | 0.2% | 0 | 0 | 483 | 705 | 475 | 418 | 303 | 1,223 | 147 | 567 | 77 |
| | `3dfc255` | 30% | 0 | 0 | 770 | 1,278 | 770 | 737 | 483 | 1,533 | 217 | 340 | 64 |
| | `a244c1b` | 26% | 0 | 0 | 1,180 | 2,163 | 1,180 | 1,081 | 737 | 4,647 | 369 | 484 | 79 |
| | `3dfc255` | 16% | 0 | 0 | 360 | 557 | 352 | 242 | 246 | 816 | 94 | 372 | 67 |
| | `a244c1b` | 14% | 0 | 0 | 770 | 1,032 | 770 | 688 | 459 | 2,698 | 233 | 512 | 79 |
| | `3dfc255` | 0.03% | 0 | 0 | 160 | 262 | 38 | 34 | 164 | 367 | 5 | 366 | 67 |
| 40,000 | `3dfc255` | 28% | 147,839 | 10,834 | 28,836 | 34,603 | 29,360 | 25,166 | 14,156 | 37,287 | 1,999 | 472 | 258 |
| 30,000, site crash | `3dfc255` | 16% | 0 | 0 | 590 | 1,147 | 606 | 426 | 467 | 1,863 | 139 | 388 | 84 |

The run with 40,000 viewers collapsed, and lost 668 tracks; no other lost any. Its violations were 62,367 of P1, 144 of P2, 38,331 of P3, 46,689 of P4 and 308 of P6.
[An earlier run](client-cost.md) of that size delivered every frame with the machine 99% busy, so it had no reserve for the 9 stolen cores. I did not run `site-freeze`.

## Phases

From the replay reports of `3dfc255`. There is one host, so there is no tail of machines. Seconds 2 to 12 are the viewers' arrival. No core waited for a disk in the runs with little stolen time, and at most 0.4 in the others.
"Waiting" counts runnable threads without a core, for each 100 cores. Kernel time is a part of the three columns before it.

| Run | Seconds | Black screen p99 | Edges, cores | Hubs | Replayer | (Kernel) | Stolen | Idle | Waiting |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 20,000, third run | 2 to 12 | 164 | 7.4 | 1.0 | 8.5 | 8.6 | 0 | 14.5 | 21 |
| | 14 to 15 | 143 | 11.3 | 0.8 | 13.0 | 11.8 | 0 | 6.3 | 55 |
| | 18 to 19 | 125 | 11.9 | 0.8 | 13.1 | 12.8 | 0 | 5.6 | 64 |
| | 27 to 28 | 104 | 11.3 | 0.6 | 13.0 | 12.1 | 0 | 6.6 | 53 |
| | All 34 | 160 | 9.2 | 0.8 | 10.6 | 10.1 | 0 | 10.9 | 34 |
| 20,000, first run | 14 to 15 | 999 | 8.9 | 0.9 | 10.2 | 10.9 | 10.0 | 3.6 | 116 |
| | All 34 | 770 | 8.1 | 0.8 | 9.0 | 9.5 | 10.2 | 6.3 | 89 |
| 20,000, second run | 14 to 15 | 557 | 10.4 | 1.1 | 11.4 | 11.8 | 6.9 | 4.3 | 105 |
| | All 34 | 360 | 9.2 | 0.8 | 10.3 | 10.6 | 6.7 | 7.5 | 74 |
| 40,000 | 2 to 12 | 31,457 | 7.9 | 1.0 | 9.9 | 10.0 | 11.3 | 5.1 | 153 |
| | 27 to 28 | 18,350 | 10.2 | 0.9 | 14.9 | 11.9 | 5.8 | 0.9 | 178 |
| | All 34 | 28,836 | 8.6 | 1.0 | 11.5 | 10.6 | 9.3 | 3.7 | 164 |
| 30,000, site crash | 14 to 15 | 573 | 10.0 | 0.9 | 13.3 | 11.8 | 5.4 | 3.6 | 149 |
| | 27 to 28 | 672 | 8.3 | 0.7 | 16.1 | 11.5 | 4.9 | 3.0 | 111 |
| | All 34 | 590 | 9.1 | 0.8 | 12.2 | 10.8 | 5.6 | 6.0 | 110 |

The mean waits of the slowest 1% of joins:

| Run | Joins | Cold | To the marker | To a frame | To the newest group | Round trip |
|---|--:|--:|--:|--:|--:|--:|
| 20,000, first run | 2,173 | 297 | 642 | 159 | 0 | 15 |
| 20,000, second run | 1,403 | 248 | 305 | 104 | 0 | 30 |
| 20,000, third run | 4,119 | 4,107 | 2.5 | 163 | 0 | 157 |
| 40,000 | 3,880 | 175 | 3,062 | 26,205 | 165 | 4 |
| 30,000, site crash | 2,197 | 147 | 639 | 69 | 0 | 7 |
| Restart waves, first run | 2,592 | 2,463 | 1.0 | 419 | 27 | 0 |
| Restart waves, second run | 2,250 | 2,156 | 1.1 | 337 | 18 | 0 |
| Restart waves, third run | 2,430 | 2,281 | 1.2 | 306 | 4 | 0 |
| Match night | 844 | 820 | 60 | 52 | 0.3 | 0 |

With all 32 cores and 20,000 viewers, the slowest joins are cold ones that take 9 ms more than their round trip: they are at the limit. **CPU at a goal is what limits the load.**
The machine is then about 80% busy, the replayer takes more than the relays, and about half of the time is in the kernel. With stolen CPU and no collapse, most of the slowest joins are cached ones that wait for their marker,
and the replayer's own lag is a part of that wait.

## Restart waves (T18)

```sh
trackmesh bench generate match-night --relays 200 --regions 2 --origins 200 --tracks 30000 --subscribers 1400 --recorders 12 --backup-hub-cost 20 \
    --peer-rings --publish-rate 300000 --duration 36s --seed 71 --restart-waves 8 | trackmesh bench replay -
```

Both commits replayed one file, from `a244c1b`'s generator. Its waves came from the script that preceded `--restart-waves`, with other random draws.

| Commit | Stolen | Violations | Gaps | Lost tracks | Black screen p99 | Worst second | Cached p99 | Cold p99 | Delivery p99 | Longest stall | Relay CPU, s | Control MB |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `a244c1b` | 14% | 187,174 | 74,809 | 631 | 12,059 | 17,826 | 11,797 | 12,059 | 24,117 | 40,200 | 627 | 748 |
| | 0.8% | 18,939 | 11,342 | 0 | 2,949 | 5,374 | 3,277 | 2,818 | 11,010 | 30,080 | 570 | 379 |
| | 1.0% | 13,211 | 2,218 | 0 | 2,425 | 4,719 | 2,359 | 2,425 | 9,175 | 29,799 | 548 | 323 |
| `46df65d` | 1.4% | 0 | 0 | 0 | 303 | 934 | 63 | 320 | 426 | 25,267 | 420 | 151 |
| | 0.1% | 0 | 0 | 0 | 139 | 901 | 17 | 168 | 225 | 25,029 | 388 | 138 |
| | 0.1% | 0 | 0 | 0 | 115 | 836 | 25 | 135 | 168 | 1,053 | 395 | 134 |

The collapse is gone, and the target of 100 ms is missed. The slowest joins are cold: the edge applies the edit in 1 ms, and then waits 306 to 419 ms for a frame.
That fits a wait for an upstream that is down for 500 ms, but I did not time the hops. I did not run 2,500 viewers.

**Two runs report a stall of 25 s with no violation.** I kept only the summary, so I do not know whether it was a join, an interruption or a frame, or whether the product or the report is wrong. It needs a diagnosis.

## Match night on 200 relays (T2)

`trackmesh bench generate match-night --relays 200 --tracks 30000 | trackmesh bench replay -`, once, at `3dfc255`, with 0.2 s stolen. It had no violation or gap.

| Black screen p99 | Worst second | Cached p99 | Cold p99 | Delivery p99 | Longest stall | Schedule lag p99 | Relay CPU, s | Control MB |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 60 | 238 | 47 | 61 | 66 | 382 | 5.4 | 253 | 50 |

**That is six times the target of 10 ms, which `824ccf5` met with 340 to 350 s of relay CPU.** It may be a regression, but I did not run `a244c1b` beside it.
The machine was 41% busy over the run: 4.7 cores in edges, 1.9 in hubs, 1.6 in core relays and 4.8 in the replayer. No relay's busiest thread averaged over 20%.
The first joins, in seconds 2 to 4, had a p99 of 13 ms, so the delay comes later. The slowest joins wait 60 ms for their own edge's marker, and I did not find why.
The next step is an alternating run that keeps the `fault` and `steady` rows, before and after [the flush budget](flush-policy.md).

## Further runs on a 32-core Xeon, at `3dfc255`

Nothing else ran on that machine. No run had a violation or a gap.

**Match night**, as above with seed 82, in three alternating pairs with at most 1 s stolen. The 60 ms did not repeat, here or in one run with seed 81 (8.5 ms).
The mesh's CPU time has not fallen: its relays are lightly loaded, so they spend what cheaper frames save on writing sooner.

| | Black screen p99, ms | Marker p99, ms | Delivery p99, ms | Relay CPU, s |
|---|---|---|---|---|
| `a244c1b` | 7.9, 6.4, 6.5 | 0.8, 0.6, 0.6 | 27, 27, 27 | 220, 205, 210 |
| `3dfc255` | 9.2, 7.2, 6.5 | 1.3, 1.3, 1.3 | 44, 29, 28 | 213, 223, 207 |

**Edit storm and snapshot flood**, seed 81, three runs with both commits at once. The edit storm's marker p99 rose from 13 to 15 ms to 15 to 24 ms, at the same CPU time, which is not diagnosed.
The snapshot flood takes 23 to 24 s of relay CPU against 21 to 22, with a delivery p99 of 14 ms against 12.

**Restart waves**, seeds 72 and 73, one run each, with 9% and 6% stolen:

| Seconds | Black screen p99, ms | Slowest join, ms | Machine busy | The busiest relay thread runs |
|---|---|---|---|---|
| Before the waves, after the opening | 22; 8 to 11 | 113; 27 | 41%; 44% | 44%; 46% |
| The waves, 14 to 24 | 623; 623 | 1,297; 1,564 | 43%; 43% | 45%; 46% |
| After them | 31; 24 | 174; 94 | 39%; 42% | 46%; 47% |
| The whole run | 336; 270 | | | |

Averaged over the waves, no thread is busy, and the slowest 1% of joins have their marker within 2 ms and then wait 550 ms for a frame, about as long as a relay is down.
So the rest of T18 may be waiting for a path or a dial, or bursts that the average hides. Join timing by hop [showed that it is bursts](restart-waves.md).
The stall of 25 s is the maximum of `interruption_ms` in both, while no frame was over 1.7 s late. It was the frame interval of the sparsest tracks.
The phase table counts this trace's hubs as edges.

## With worker threads, at `da10e211` and `7b458668`

Two series ran on quiet 32-core EPYC virtual machines, a fresh one for each, with default relay settings. Every run is below; none was repeated. "Stolen" is in CPU seconds over a command, and times are in ms.
`7b458668` replaced `da10e211`'s [rule for starting workers](worker-threads.md#when-workers-start) during the first series. There was then no time for the baseline in the second, for T18, or for relays as neighbours.

### One hub

```sh
peers/target/release/trackmesh-hub-bench BINARY --hub-cores 8 --ramp 4s --first-viewers 26000 --seed 1   # seeds 1 to 3; 2600 for a244c1b
peers/target/release/trackmesh-hub-bench BINARY --hub-cores 1 --first-viewers 2400
peers/target/release/trackmesh-hub-bench BINARY --hub-cores 8 --ramp 4s --first-viewers 9000 --traffic video
```

**The ramp of 4 s is not the default**, which is 1 s; these runs say nothing about a faster arrival. `a244c1b` and `da10e211` alternated, under the latter's driver. No step was limited by the driver, which used at most 9.1 cores.
The columns are as in [the first table](#one-hub-t9). An asterisk marks a load that passed only in the search's own second attempt.

| Load | Commit | Viewers | p99 | Output | Hub cores | Fails at | p99 | Hub cores | Stolen |
|---|---|--:|---|---|--:|--:|---|--:|--:|
| Small, 8 cores | `a244c1b` | 2,834 | 21, 28 | 1.84 M frames/s | 1.51 | 3,091 | 900, 897 | 1.44 | 0 |
| | | 2,600 | 15, 21 | 1.68 | 1.45 | 2,834 | 441, 512 | 1.52 | 0 |
| | | 1,192 | 17, 24 | 0.80 | 1.46 | 1,300 | 33, 42 | 1.47 | 1 |
| | `da10e211` | 36,769* | 19, 23 | 16.0 | 6.97 | 40,096 | 78, 1,274 | 7.41 | 2 |
| | | 28,353 | 10, 16 | 13.2 | 6.71 | 30,919 | 32, 43 | 7.19 | 43 |
| | | 30,919 | 8, 14 | 14.0 | 6.52 | 33,717 | 210, 1,719 | 7.32 | 5 |
| | `7b458668` | 52,000 | 21, 29 | 20.6 | 6.96 | 56,706 | 859, 2,759 | 7.48 | 0 |
| | | 43,726 | 16, 74 | 18.1 | 6.67 | 47,683 | 50, 601 | 7.33 | 0 |
| | | 40,096 | 10, 19 | 17.1 | 6.62 | 43,726 | 74, 1,180 | 7.33 | 0 |
| Small, 1 core | `7b458668` | 2,854 | 14, 34 | 1.84 | 0.98 | 3,112 | 38, 47 | 0.99 | 0 |
| Video, 8 cores | `7b458668` | 15,135* | 20, 13 | 9.48 GB/s | 6.47 | 16,505 | 32, 34 | 7.09 | 0 |

- **The alternating ratio is 11.9, and 10.9 in the worst pair, against a target of 15.** The baseline's third search failed its first step, and is far below its others.
- `7b458668`'s median is 16.8 times the baseline's, but that is no valid ratio. At 26,000 viewers, a frame took 419 to 460 ns in its series and 495 to 521 in the first. I attribute that to the machine, since the commits differ only in when workers start.
- Against [the limits](#limits), `7b458668` reaches 35% with small frames on 8 cores, 29% on one, and 63% with video. **The limit is now the CPU time of all eight cores**, at 338 to 387 ns a frame against the prototype's 130 to 175. Exclusive sections take 13 to 14% of the time.
- Overload still lowers the output. The hub that passed 52,000 viewers with 20.6 M frames/s sent 14.7 M to 61,838, 16.4 M to 73,539 and 12.3 M to 104,000. The other two sent 18.0 and 16.3 M to 52,000.

### The cup final and the match night

```sh
trackmesh bench generate cup-final --viewers 40000 --seed 101 | trackmesh bench replay -   # seeds 101 to 103
trackmesh bench generate match-night --relays 200 --tracks 30000 --seed 101 | trackmesh bench replay -
```

Each trace was written to a file first. No run had a gap or a lost track.

| Commit | Seed | Stolen | Violations | Black screen p99 | Worst second | Cached p99 | Cold excess p99 | Delivery p99 | Longest stall | Relay CPU, s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| T17 | | | 0 | | 300 | 30 | 50 | 225 | | |
| `da10e211` | 101 | 7 | 0 | 721 | 1,638 | 705 | 885 | 754 | 2,549 | 382 |
| | 102 | 3 | 0 | 262 | 459 | 225 | 176 | 311 | 973 | 360 |
| | 103 | 115 | 0 | 328 | 483 | 311 | 258 | 434 | 822 | 363 |
| `7b458668` | 101 | 48 | 0 | 803 | 1,802 | 803 | 672 | 705 | 3,342 | 415 |
| | 102 | 27 | 74 | 168 | 270 | 47 | 78 | 221 | 477 | 404 |
| | 103 | 1 | 0 | 164 | 258 | 43 | 72 | 217 | 524 | 390 |
| Match night, `da10e211` | 101 | 0 | 0 | 15.9 | 24 | 7.7 | | 68 | 112 | 257 |

**No cup final meets T17**, and the match night misses T2's 10 ms. The 74 violations are `stale_interest`, each of both P3 and P6, as in [earlier runs](dense-edges.md).
Seed 101 is by far the worst at both commits, once with little stolen time, and is already slow while the viewers arrive. It was also the first run on each machine, so I cannot tell the trace from a cold machine. It is not diagnosed.
Its slowest 1% of joins waited at their edge: 554 ms in `read_edit` at `da10e211`, and 865 ms in `send_answer` at `7b458668`.

The phases of seed 103 at `7b458668`, which is the best run and has the least stolen time. Its 40,000 viewers are 57% of the estimated limit. The columns are as in [Phases](#phases).

| Seconds | Black screen p50 | p99 | Edges, cores | Hubs | Replayer | (Kernel) | Stolen | Idle | Waiting |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 2 to 12, arrival | 4 | 172 | 9.2 | 1.0 | 11.7 | 9.4 | 0 | 9.4 | 57 |
| 12 to 14 | 3 | 168 | 10.4 | 1.0 | 15.0 | 11.0 | 0.1 | 5.1 | 92 |
| 14 to 15, goal | 5 | 160 | 11.0 | 0.9 | 16.8 | 11.4 | 0.1 | 2.7 | 123 |
| 15 to 18 | 2 | 164 | 9.6 | 0.9 | 14.7 | 10.0 | 0 | 6.3 | 71 |
| 18 to 19, goal | 3 | 34 | 10.2 | 0.9 | 16.4 | 10.3 | 0 | 4.0 | 97 |
| 19 to 23 | 2 | 168 | 10.0 | 0.9 | 15.4 | 10.5 | 0 | 5.1 | 83 |
| 23 to 25, crash | 3 | 139 | 9.8 | 0.8 | 15.6 | 10.2 | 0 | 5.2 | 82 |
| 25 to 27 | 2 | 164 | 9.1 | 0.7 | 14.6 | 9.5 | 0 | 7.0 | 58 |
| 27 to 28, goal | 3 | 28 | 10.2 | 0.7 | 16.8 | 10.1 | 0.1 | 3.7 | 97 |
| 28 to 30, restart | 2 | 164 | 10.1 | 0.8 | 15.5 | 10.8 | 0 | 5.1 | 82 |
| 30 to 31 | 2 | 164 | 9.8 | 0.9 | 15.3 | 10.2 | 0 | 5.3 | 78 |
| All 34 | 3 | 164 | 9.2 | 0.9 | 13.5 | 9.5 | 0 | 7.9 | 68 |

Of its slowest 6,270 joins, 6,236 are cold, and take 173 ms for a round trip of 154. **CPU at a goal remains the limit**: 3 to 4 cores are idle, more threads wait for a core than the idle ones could take, and the replayer uses more than the relays.

## At `6ffa35db`

[The full-size runs](full-size-runs.md) have the table of phases, and [the hub's entry](hub-throughput.md) its costs. These runs had 32 otherwise idle cores, and at most 1 s stolen unless stated. None had a violation or a gap.

| Load | Commit | Black screen p99, ms | Worst second | Delivery p99 | Relay CPU, s |
|---|---|---|---|---|---|
| T18, seed 92, alternating, EPYC | `de8f1d83` | 242 (8 s stolen), 139, 127 | 1,016, 557, 467 | 606, 319, 221 | 404, 376, 367 |
| | `6ffa35db` | 156, 152, 111 | 475, 442, 360 | 229, 213, 176 | 389, 390, 388 |
| T2, seed 84, alternating, Xeon | `a244c1b` | 6.1, 6.8, 6.7 | 10.5, 8.5, 7.4 | 27, 27, 27 | 212, 239, 241 |
| | `6ffa35db` | 6.7, 6.8, 7.4 | 7.7, 9.0, 8.5 | 35, 30, 37 | 222, 237, 238 |
| T17, seeds 101 to 103, EPYC | `6ffa35db` | 164, 160, 160 | 258, 262, 258 | 213, 213, 213 | 430, 409, 419 |
| T17, seeds 104 to 106, Xeon | `6ffa35db` | 160, 160, 156 | 254, 257, 258 | 205, 201, 209 | 350, 372, 367 |

**T18's p99 shows no gain** from pacing the sparse moves; its worst second is lower in each pair. The cup final's cached p99 is 8 to 27 ms, and its cold excess 21 to 56, with no baseline beside them.
The EPYC machine's memory was touched before the first run.
