# Batching from the publisher

## Problem

T1 asks for a third of `a244c1b`'s relay CPU at 2,000 relays, and `da10e211` took 0.8 to 1.0 of it. In `origins`, the relays used 238 cores for 42 million frames a second in, 46 million out and 1.8 million writes.
The samples of the hosts show two costs:

| In the profiles of `full` | Share of the protocol threads' samples |
|---|--:|
| Waking, switching and timers (`_raw_spin_unlock_irq*`, `finish_task_switch`) | 26% |
| Clearing new pages, and the faults | 17% |
| No other symbol has more than `decode_input` | 7% |

| Cores in the kernel; in user space | Seconds 5 to 17, while the caches grow | Seconds 24 to 29 |
|---|---|---|
| Hubs in `origins` | 29; 28 | 15; 30 |
| Cores in `origins` | 23; 19 | 8; 20 |
| Hubs in `double` | 46; 41 | 18; 43 |
| Cores in `double` | 37; 27 | 12; 29 |

**That is why a hub that ran for half of the time read late.** The mean hid two phases. For the first 14 s, first touches of memory took a quarter to a third of its thread, at about 20 to 35 µs a page on those virtual machines.
On a host that lost 40% of its CPU, the thread was then saturated. `double` had a p99 of 1.1 to 1.5 s while the caches grew, and at most 360 ms once they had stopped. Retransmissions were under 0.02% of the segments after second 2.

## A model on one machine

The trace has the league night's load for each edge, and hubs with about 120 links, most of them to idle edges: 346 viewers and 30 origins on 30 of 192 edges, in two regions.

```sh
trackmesh bench generate match-night --relays 230 --regions 2 --hubs 10 --origins 30 --tracks 4500 --subscribers 2200 --publish-rate 130000 --duration 20s --seed 3 --link-delay
# without the hub's crash, and without the viewers of edges that are no origin
```

It ran on 8 cores of a busy Xeon, whose CPU times vary by 20 to 40% between equal runs. The counts repeat within 5%. Each figure is for one relay and one second.

| | Role | CPU, ms | Wake-ups | Writes | Page faults | Frames in; out |
|---|---|--:|--:|--:|--:|---|
| `de8f1d83` | Edge | 36.8 | 463 | 577 | 530 | 9,400; 10,300 |
| | Hub | 42.9 | 628 | 684 | 454 | 7,700; 11,100 |
| | Core | 20.8 | 285 | 234 | 318 | 5,600; 6,000 |
| `011f00d7` | Edge | 22.2 | 209 | 280 | 298 | 9,400; 10,400 |
| | Hub | 27.2 | 317 | 319 | 129 | 7,900; 11,100 |
| | Core | 14.2 | 134 | 150 | 93 | 5,300; 5,700 |

**51 µs for each wake-up with its writes, and 0.58 µs for each frame in or out, fit these rows within 10%.** The kernel is only a third of a wake-up; the rest is code and data that have left the caches and the TLB.
An edge that woke only for its 12 edits and 16 batches a second would take 13 ms. With the 175 ns a frame of a bare sender, its limit is 5 ms.
`strace` of an edge showed no read that found nothing, and a tenth of its polls had no timeout. There was no waste of that kind to remove.

## Decision

The slowest joins of such a mesh wait 250 ms for round trips, so a running track can wait for a batch without changing them. [The rules](../docs/architecture.md#batching) start only with a loaded hub of over 80 links and a link of 80 ms.
The meshes of T2, T9, T11, T17 and T18 lack one of the two, and a cached join there must not wait.

| Change | Gain by itself, for an edge; a hub; a core | How measured |
|---|---|---|
| Batches of 62 ms from the publisher, no 4 ms for group starts, one flush for all subscribers | Wake-ups 518 to 217; 1,082 to 445; 546 to 211. CPU 37 to 27; 68 to 46; 38 to 29 ms. Header bytes 4.2 to 3.2 a frame. | One binary, 48 relays, the threshold of links lowered; one run each |
| Other origins' records are kept for 2 s | Page faults 490 to 273; 414 to 127; 281 to 87. Largest RSS 90 to 50 MiB. | 90 relays with 14 hubs, together with the next row |
| One order of hubs for each edge; markers on links share a write | Edge wake-ups 250 to 229, hub writes 355 to 300 | The same runs. The two were not separated. |
| One heartbeat a second from subscribers | An edge's wake-ups 209 to 185 | Two builds, with other changes between them |
| A thread that touches the pages of the next blocks | Not measurable here, where a fault costs a tenth as much. On the 250 hosts it took 6% of the relays' samples off their protocol threads. | A profile of `origins` |

- **The first hop must do the batching.** A relay copies chunks as they arrived, so three frames that the publisher sends as one chunk are one visit to the track at each of six hops. Only the relay knows that it is loaded, hence `BATCHING`.
- **Cores wrote most often.** With 35 links they counted as small, so each group start left within 4 ms, and a link between cores always has one.
- **The price is delivery delay**: p50 from 94 to 129 ms and p99 from 164 to 250, with a round trip of 88 ms. A cached join just after a group start waits for that group, so cached p99 rose from 8 to 98 ms. The p99 of all joins stayed at 102.
- A short cache is what a small `cache_bytes` already gives: the relay fetches from upstream. The origin and the publisher keep the whole retention, and a record that a reader has yet to get stays.
  It has one cost: if the origin dies with its publisher during a subscriber's break of over 2 s, records that the edge once had are a gap. An independent fault run lost the first group of a finished clip that way, so ended tracks now keep their records.

All changes together, in three alternating runs of the model trace at `98d39661`. No run had a violation.

| | All relays, CPU s | An edge, ms/s | A hub | A core | An edge's wake-ups | Black screen p99, ms | Delivery p99 |
|---|---|---|---|---|--:|---|---|
| `a244c1b` | 79, 91, 79 | 53, 65, 53 | 57, 72, 60 | 26, 32, 27 | 1,060 | 98, 113, 107 | 86, 90, 88 |
| `batch_interval = "0s"` | 53, 56, 52 | 37, 38, 36 | 42, 45, 41 | 22, 22, 21 | 413 | 100, 107, 100 | 160, 160, 160 |
| Default | 44, 41, 39 | 26, 24, 22 | 33, 30, 29 | 18, 15, 15 | 185 | 102, 109, 100 | 262, 254, 262 |

## What failed, or was rejected

| Option | Result |
|---|---|
| Batching for every session | 4 of 2,400 simulator seeds had a needless `overload` gap, with batching forced: a `max_lag` near the interval skips. A session with a `max_lag` under 1 s is exempt. One seed of 2,000 still failed, with a gap that lost no frame, behind small and overloaded caches. |
| 80 ms, and 120 ms for subscribers | CPU 23; 44; 28 ms against 27; 46; 29, for 29 ms more at the delivery p99 and at the worst second |
| Learning the long link only from markers | On paper, batching would have started a second after the first join, in the first goal. A costly link now counts by its handshake. |
| Deferring edits that only remove | Not built. A route lives 2.7 s on average, so 62 ms more at each hop adds more frames than it saves writes. |
| Not waking an edge for hubs whose input can wait | Not built. Of 229 wake-ups it would save about 65, which is 5% of all CPU time, and `CLOCK` would count the wait as a link's delay. |
| `M_TOP_PAD`, against an edge's 113 `mprotect` calls a second | Within the noise. With transparent huge pages always on, it would cost an idle relay 2 MiB. |
| Cutting the opening's routing flood | **A wrong guess.** The hosts sent 7.2 million segments in second 0 and 2.3 million in second 1, and the first join is at 2.05 s. The worst second is the first goal, on cold memory. The flood is about 1% of the run's CPU time. |

[At full size](full-size-runs.md#results-at-d726be91), batching took `full` from 6,223 to 5,133 s, although its publishers merged nothing, and hubs' input queues fell from 106 ms of the mean slow join to 20.

## Faults

The model trace with `--scale-failures` had no violation with a hub's crash, nor in seven runs with its pause. The slowest join of the pause took 737 to 795 ms in six, as without batching (760 ms), and **1,958 ms in one, whose report I had not kept**.
Six simulated runs (`replay --charge none --host-busy-ratio 0.6`) had at most 974 ms.
