# BBR behind a queue that other traffic fills

## Problem

On 1,000 hosts, a few paths ran up to 11 s late while thousands through the same hubs were on time. Every late
viewer that the reports named was outside the origin's region, which pointed at the links from hubs to cores:
the heaviest connections of the hosts with the longest send queues.

Two guesses were wrong or unproven. Starving a hub of CPU on 8 hosts did make paths late, but under cubic too,
and with 220 of 400 sessions backlogged: plain overload. The batch size, which shrinks on a slow link, was
still at its maximum there.

## Method

Two relays in network namespaces replayed a match night across an emulated link with no rate limit. Each
direction had 1 ms of delay plus a queueing delay that wandered at random, in order, up to a bound.

BBR's window is twice its rate times the *minimum* round trip. At 2 ms minimum and 60 ms actual, `ss` showed
16 to 32 packets and 5 Mbit/s for a load of 30. With 60,000 B packets, as on the large runs' hosts, it stayed at
18 packets, which starves only the heaviest links. Groups were lost as overload on a link with capacity to spare.

## Options

Violations, and the longest delivery in seconds. Several figures are several seeds of the link.

| Design | 30 Mbit/s, queue to 50 ms | 50 Mbit/s, to 100 ms, 60,000 B packets, 0.1% loss | 8 Mbit/s, to 50 ms, 0.1% loss |
|---|---|---|---|
| BBR | 1,707 to 3,012, with gaps; 12 to 16 | 0, 6, 67, 0; 0.8 to 4.8 | 52 to 127; 5.7 to 6.5 |
| cubic | 1; 2.2 | 0; 0.35 | |
| 1. Reno while the round trip is tripled (`005db3a`) | 0; 0.14 to 1.0 | 0; 0.29 to 0.76 | 10 to 24; 4.0 to 4.7 |
| 2. As 1, only below 70% of the peak rate (`c77d988`) | 0; 0.21, 0.38 | 0; 0.97, 2.0 | 13, 20; 4.3, 4.8 |
| 3. As 1, until the rate stops growing with the window | 0; 0.09 | 0; 0.29, 0.41 | |
| 4. As 3, only during a backlog of over 40 ms | 0; 0.11 to 0.31 | 0; 0.25 to 0.29 | 0; 0.18 |

The price is on a nearly full link, where the queue is the connection's own and Reno lengthens it. Cold joins in
milliseconds, p50 and p99, with a 3 s buffer:

| Design | 9 Mbit/s, 20 ms | 36 Mbit/s, 2 ms |
|---|---|---|
| BBR | 88, 164 | 26, 61 |
| 1 | 475, 1,114 | 62, 500 |
| 3 | 89, 170 | 60, 504 |
| 4 | 88, 168 to 201 | 27, 123 to 131 |

Design 2 failed on both sides: one noisy rate sample started Reno on a full link, and a real collapse had to
progress before it did. Design 3 missed the second link because Reno's window grew until the socket never
blocked, so nothing was sampled. Cubic everywhere fails on long links (`packet-loss.md`), and had 418 violations
here at 88 ms.

## Decision

Design 4. Reno serves only to enlarge the window, which a restarted BBR then keeps.

Not measured: its effect on competing flows. Each backlog begins a new slow start, so it is more aggressive than
Reno. A queue above 300 ms is left to BBR.

We first left clients out. The independent check then lost a publisher's frames in 3 of 4 runs on a host that
defaults to BBR, so clients now have the same supervision. They still use their kernel's algorithm.
