# One TCP stream for each neighbour, under packet loss

## Problem

A link is one TCP stream, so a lost packet holds back every track and marker behind it until it is
retransmitted. The target for a cold join is a p99 of one round trip plus 50 ms. The replayer's proxy
delays a byte stream and never loses a packet, so it shows neither loss nor congestion control.

## Method

`crates/trackmesh-cli/benches/packet_loss.py` runs two relays with TLS in network namespaces, 100 ms
apart, with independent loss in each direction. Either 100 steady tracks (5 Mbit/s) or 1,000
(50 Mbit/s) load the link. A viewer makes 25 cold joins a second for 60 s, open-loop. The machine was
shared and had more runnable threads than cores, which adds up to about 15 ms to a p99.

A client's own marker never crosses the link. The link's marker is bounded by the viewer's `synced`,
which follows it on the same stream. Its p99 was within 5 ms of the black-screen time in the first
table, except in the four collapsed runs with 1,000 tracks.

## Stock congestion controllers

p99 black-screen time, and in brackets the share of steady frames delivered if any were behind. One
run each.

| Tracks | Loss | reno | cubic | bbr |
|--:|--:|--:|--:|--:|
| 100 | 0 | 120 ms | 117 ms | 202 ms |
| 100 | 0.1% | 376 ms (87%) | 301 ms (93%) | 285 ms |
| 100 | 1% | 992 ms (25%) | 878 ms (22%) | 360 ms |
| 1,000 | 0.1% | 20 s (9%) | 20 s (9%) | 352 ms |
| 1,000 | 1% | 22 s (3%) | 22 s (3%) | 415 ms |

Loss-based control carries about 4.5 Mbit/s at 0.1% loss and 1.3 Mbit/s at 1%, whatever the link's
capacity. That matters far more than head-of-line blocking, so the default is BBR where the kernel
allows it.

The first runs with 1,000 tracks and no loss also fell behind under cubic and reno. Cubic kept up
(104 ms) in a later run with longer tap queues and a quieter machine, so the emulated link had probably
dropped packets itself. The script now reports retransmissions, which exposes that.

## BBR stalls a clean link

The guess was that BBR would cost nothing without loss. It doubled the p99. Every 10 s Linux's BBR
enters PROBE_RTT: a window of four packets for 200 ms. A bulk transfer loses 2% of its rate; a live
link stops, at each hop independently.

The probe exists to drain the sender's own queue, and a sender below capacity has none. It cannot be
switched off, but selecting another algorithm and then BBR again restarts its timer and keeps the
window. The relay does that every 5 s, only after a write that left nothing to send, so a saturated
link still probes. It costs three system calls each time.

p99 black-screen time, with both builds running side by side. A range covers three runs.

| Tracks | Link | Stock BBR | With restarts |
|--:|---|--:|--:|
| 100 | no loss | 206 ms | 103 ms |
| 1,000 | no loss | 208 to 288 ms | 104 to 115 ms |
| 100 | 0.1% loss | 242 ms | 201 ms |
| 1,000 | 0.1% loss | 358 ms | 203 to 219 ms |
| 100 | 1% loss | 359 ms | 268 ms |
| 1,000 | 1% loss | 428 ms | 314 to 337 ms |
| 100 | 9 Mbit/s, nearly full | 397 ms | 126 ms |
| 100 | 5 Mbit/s, overloaded | 593 ms (86%) | 558 ms (82%) |

The p99 delay of a running track above its minimum fell from 178 ms to 7 ms (1,000 tracks, no loss).
Only the overloaded link had gaps. A restarted connection is in BBR's start-up phase, which sends a
surge faster; its effect on competing flows and on shallow buffers was not measured. Clients do the
same where BBR is their kernel's algorithm.

Not built: starting with cubic and changing to BBR at saturation. Any busy link would change at its
first surge, and then have the stalls.

## False failures

No session closed in any run. With no loss or 0.1%, no link became unusable. At 1% with BBR, four of
eight runs counted one to four such events. In the run where they were timed, they fell in the first
5 s, while a new connection carried the join of all 1,000 tracks. No frame was lost.

## The target under loss

It is missed: 2 round trips at 0.1%, and 3 at 1%. At 50 Mbit/s the link carries 4,300 packets a second,
so 0.1% loss blocks the stream for a round trip about four times a second. No congestion controller
changes that.

A prototype (`benches/join_channels.py` in commit 1f67b42) carried only the joins, as a 64 B request
and a 3,000 B reply, on other TCP connections across an emulated link with no steady tracks. A pool
stands in for QUIC streams: no join waits behind another. p99 of 3,000 joins, with cubic:

| Design | No loss | 0.1% | 1% |
|---|--:|--:|--:|
| One more connection | 115 ms | 145 ms | 290 ms |
| Pool of 16 | 116 ms | 119 ms | 517 ms |
| Two connections, each join on both | 116 ms | 119 ms | 215 ms |
| Pool of 32, each join sent twice | 117 ms | 119 ms | 123 ms |

Independent streams meet the target at 0.1%. At 1% they cannot: 4% of joins lose one of their own four
packets, and an idle connection notices only at a timeout. Only redundancy meets it there.

The product keeps one stream. The cut is a position in one ordered stream, so a side channel could
not carry edits. It would need a stateless request for a prefix's open groups, forwarded hop by hop,
and routes that exist before their marker. The first frame would then arrive on time, but the frames
after it would still wait on the main stream, and sending twice breaks the promise that no relay
receives a frame that it already has. The gain is 100 ms, at the p99 of cold joins on lossy links.
