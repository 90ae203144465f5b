# When to flush

## Problem

Writes and wake-ups are most of a relay's CPU time: an edge spent 13 to 15 µs on a frame, and nearly each had its own write. Waiting saves writes, and delays every
frame on every hop. The earlier policy, a timer of 4 ms, missed both ways: delivery p99 at light load was 4 to 8 ms above the peers' (T11), and a dense edge wrote as often as its core allowed.

## Decision

A token bucket of writes, and a queue with a deadline for the rest (`docs/architecture.md` has the values).

- **Tokens come from time and from bytes.** T11's loads have more frames than a match night's edge, so no fixed rate serves both. They differ in that they fill a packet
  in 1 to 3 ms, where a viewer takes 25 ms or more. Earning a write with each 1,400 bytes bounds the cost of a byte.
- **Load shrinks the budget.** It is the higher of two signals: an integrator on the thread's runnable share, and the host's utilization from `/proc/uptime`.
  The second is for many light relays on one machine, none of which is busy itself.
- **The last hop waits longest.** Links get the tokens first, and wait at most 16 ms.
- **Group starts wait 4 ms** on links, and for a subscriber that has just edited. Without the latter, cached joins had a p99 of 42 to 59 ms.
- **Waiting subscribers are drained at their number divided by the delay.** One frame reaches thousands at once, and a deadline alone would write them in one burst, ahead of joins.

`match-night --relays 200 --tracks 30000 --duration 6s --seed 3` on a quiet 32-core machine, one run each, with a prototype whose links waited up to 24 ms under load:

| Policy | Relay CPU, s | With the clients | Delivery p99, ms | Black screen p99, ms |
|---|--:|--:|--:|--:|
| The 4 ms timer | 93 | 147 | 30 | 23 |
| The whole budget | 109 | 158 | 11 | 13 |
| The least budget | 49 | 81 | 127 | 12 |
| The same, with 40 ms on links and 8 ms for group starts | 47 | 79 | 164 | 14 |
| Load from the scheduling delay, above 100 µs | 103 | 151 | 55 | 16 |

**The scheduling delay was a wrong guess** for the host's load. Its median was 28 to 71 µs for a wake-up on an idle machine, and 71 to 89 µs on one that was 60% busy.
The first prototype had only a rate, adjusted between 25 and 50,000 writes a second. One slow sample took it to the bottom, from where it needed seconds to recover.

## A saturated thread

14,900 viewers on one core cannot get a write every 40 ms. The excess waited in the driver's queue, and took the time of handshakes. The delay of subscribers therefore
stretches up to fivefold while the thread is runnable for over 90% of the time, but not below 25,000 writes a second. In one run of each on a busy machine,
delivery p99 fell from 690 and 810 ms to 270 and 200 ms, before and after a restart. The restart lost no track in place of 5,068. A fix of the driver alone also ended that loss.

## A busy host

With a busy host alone the delay stayed at 40 ms, and a cup final kept the machine too busy for its goals. The host's utilization now stretches it to 120 ms, and to 200 ms at saturation ([results](dense-edges.md)).
120 ms is about the most that T17 allows: 2% of its frames travel for 125 ms, and their delivery p99 is then 213 ms against 225.

## A large mesh

At full size, relays made 2.5 million writes a second of 18 frames each, on hosts that were 45% busy. T1 needs a third of their CPU time.

- A relay with over 8 links reaches full load at 30% of its host, not 60%.
- The links of a loaded relay wait 200 µs for each of them, so 62 ms on a hub.
- Group starts then wait as long, unless that link has just edited. One frame in 30 starts a group, so they alone would set a hub's rate of writes.

One run each on a quiet 32-core EPYC machine, with no violation. *Small* is `match-night --relays 200 --tracks 30000`, whose relays have 2 to 41 links.
*Hubs* is `match-night --relays 250 --regions 1 --hubs 20 --origins 50 --tracks 37500 --subscribers 1500 --publish-rate 1250000 --duration 14s`, whose hubs have 249.

| Load | Policy | Relay CPU, s | k segments/s | Black screen p99, ms | Delivery p99, ms |
|---|---|--:|--:|--:|--:|
| Small | Full load at 60% | 262 | 153 | 11 | 55 |
| | At 30%, for every relay | 222 | 94 | 15 | 92 |
| | At 15% | 209 | 92 | 13 | 92 |
| | At 15%, with 40 ms on every link and 16 ms for group starts | 166 | 81 | 12 | 125 |
| Hubs | Full load at 60%, idle links, 16 ms | 239 | 292 | 22 | 74 |
| | 300 µs for each link that waits | 234 | 273 | 28 | 86 |
| | 200 µs for each link of the relay, at 30%, and 1 s for its readers' `ACK`s | 204 | 237 | 16 | 102 |

**No flush policy gives a third on the small mesh.** Even the fourth row leaves 63%: ingest and cache misses remain. Its joins also become slower than T2 allows,
so the low threshold applies only above 8 links, which leaves T11's relays as they were. That final combination was not timed on either load.
Scaling by the links that *wait* was a wrong guess: a short delay keeps their number low.

The low threshold now applies from 81 links, or while a relay [batches](batching.md). From 9 links it probably caused T2's delivery p99 of 53 ms, against 27 at `a244c1b`, on a host that was two thirds idle. **T2 has not been timed since.**

## Open

The policy has not been timed beside the peers (T11, T8). Stolen time does not count as load, and a link's round trip does not lengthen its delay.

## The earlier policy: a timer

`match-night --relays 200 --tracks 30000 --duration 8s` on 32 otherwise idle cores, three seeds. The
first seed's host was contended.

| Policy | Relay CPU, s | Delivery p99, ms | Black screen p50, ms | p99, ms |
|---|---|---|---|---|
| Write at once | 132, 135, 134 | 10, 5.6, 4.9 | 4.4, 3.2, 3.0 | 46, 45, 42 |
| Fixed 4 ms | 107, 99, 98 | 28, 25, 24 | 4.5, 3.3, 3.3 | 46, 45, 44 |
| Fixed 16 ms | 61, 57, 53 | 82, 82, 82 | 3.8, 3.3, 3.0 | 25, 41, 41 |
| 4 ms, growing to 40 ms while timers fire late | 107, 96, 98 | 74, 24, 25 | 8.2, 3.1, 3.2 | 50, 46, 46 |

With four times the viewers, which saturates the machine:

| Policy | Black screen p50, ms | p99, ms |
|---|---|---|
| Fixed 4 ms | 20.5, 13.8, 7.7 | 287, 135, 55 |
| Growing | 16.9, 10.8, 7.8 | 385, 88, 63 |

### Why 4 ms

4 ms, because delivery over one relay must stay within 5 ms of the peers'. An operator who can spend
60 ms of latency saves 45% of the CPU with `flush_interval = "16ms"`.

We expected the growing interval to cut the saturated p99. These runs do not show that: the median
improves in two of three, and the p99 is noise. It stays because it is inert on an idle machine and
moves a starved one toward the cheaper rows of the first table.

The p99 of about 45 ms was the same under every policy, so it is not caused by flushing.

### Many sessions

At 4 ms a 400-neighbour hub writes 100,000 times a second, in bursts of 400. On the hosts of the large runs,
a bare sender at that rate raised the host's ping time from 2 ms to 107 ms; at 20,000 writes a second it was
12 ms (`scale-bottlenecks.md`). The growing interval does not help, because the process has CPU to spare.

A flush now serves 100 sessions, or as many as it takes to serve all within 16 ms. Its gain by itself was
not measured. Nagle's algorithm would adapt to the path with no constant, and was not built: it holds a
small write for a whole round trip between regions.

### The timer's phase

Restarting the timer from the time of each flush let a heartbeat shift its phase, so a batch that had
waited at the publisher waited a whole interval again. Counting from the old deadline cut delivery p99
on loads A, B and C from 12.6, 13.0 and 11.8 ms to 8.8, 8.3 and 8.1 ms (busy machine, the better of
two rounds), at the same CPU cost.

### Small writes

With 20 hubs for each edge, the mean write of a hub was 1.7 KB and most were far smaller. On 1,000 hosts an
8 ms interval halved the tail of cold joins, but as a default it would miss the delivery target beside the peers.
A session now skips up to three flushes while it has less than a packet, if its relay has over 16 sessions.

`match-night --relays 130 --regions 2 --tracks 12000 --origins 40 --subscribers 700 --hubs 12
--publish-rate 10000000 --duration 12s` on 20 shared cores, alternately. The first round was disturbed.

| Change | Relay CPU, s | Black screen p99, ms | Delivery p99, ms |
|---|---|---|---|
| Neither | 156, 153, 158 | 88, 30, 40 | 66, 29, 39 |
| Skip below 1,400 B | 143, 143, 137 | 14, 13, 14 | 46, 46, 46 |
| Fewer hubs for each origin (`equal-cost-paths.md`) | 153, 148, 148 | 68, 16, 24 | 47, 25, 29 |
| Both | 133, 131, 133 | 12, 14, 11 | 42, 41, 41 |
| Both, below 4,000 B | 124 | 11 | 55 |

4,000 B was rejected because load B, at 2,400 B a flush, would wait 8 ms.

The first version also held back group starts, and the slowest cached join rose from 8 to 29 ms on an idle
machine: a join just after a group begins needs that record. A group start now never skips.
