# Catching up after a restart, on a saturated link

## Problem

The independent check breaks a relay of a diamond for 2 s under 40 Mbit/s of tracks. All four hops share one
400 Mbit/s queue, which other traffic keeps full (round trip 20 to 80 ms). Frames must be under 2 s late
3.5 s after the break. It failed 4 of 12 runs, with no loss.

We first blamed TCP, reworded the guarantee, and had the check relaxed. That was wrong. A second reader showed
that plain Reno with an immediate redial has 0.7 s to spare, and that the relaxed check accepted video at
one frame in 0.9 s. The original check and guarantee are back.

## Method

`ss -ti` every 100 ms showed where the time went. We then repeated the worst case alone: the origin fails, with
the longest queue. The figure is the seconds from the end of the break until no frame is over 2 s late, as the
mean and maximum of 12 to 80 breaks. Means vary by about 0.1 s between runs.

| Change, each added to those above | Origin killed | Origin paused |
|---|---|---|
| None | 4.0, 4.8 | 3.4, 3.8 |
| 1. No equal-cost move for 5 s; 2. closed ports redialled within 200 ms | 3.4, 4.2 | 3.3, 3.6 |
| 3. Reno at 1.5 times the minimum round trip, for a connection's first MiB | 3.2, 3.7 | 3.1, 3.4 |
| 4. A publisher resends 100 ms instead of 1 s | 3.0, 3.8 | 2.8, 3.3 |
| 5. Relays redial within 50 ms | 2.9, 3.5 | 2.9, 3.5 |

1. The edge moved to the second hub as soon as that had reconnected to the origin, in the middle of the backlog.
   That cost a handover and a second slow start, about 1 s in the two traces that we read. R7 had delayed
   moves only to a new *neighbour*. Holding every new origin would postpone rebalancing in a mesh without
   faults, so the hold needs a recent outage. Its effect on hub load at full scale is not measured.
2. After 2 s of failed dials the backoff had reached 1 s. A closed port costs its host only a reset, so it
   alone gets the short delay; a peer that accepts and closes, or is silent, is dialled as before.
3. On a new connection, BBR stayed at 16 packets for 0.5 s, because a sample needs a wake-up and the first
   decision needed two samples. With a minimum round trip taken behind the queue, it also grew by only 10 to 40%
   in a round trip, below the threshold for Reno.
4. The resent second preceded every new record. Anything older that a subscriber lacks is fetched (D5).
5. The slowest breaks were those in which the publisher reconnected 100 ms before the hub. Its backlog then
   doubled the round trip during the hub's handshake and slow start.

## The price of change 3

Cold-join p99 in milliseconds, on the nearly full links of `shared-queues.md`. Each run is 20 s from a new connection.

| Reno without a rate interval | 9 Mbit/s, 20 ms | 36 Mbit/s, 2 ms | Slowest break, with the other four changes |
|---|---|---|---|
| Never | 176 to 201 | 127 to 134 | 3.8 of 60 |
| At the first backlog only (`c8dc3ca`) | 168 to 205 | 123 to 135 | not run |
| For 256 KiB | 193 | 168 | 3.7 of 120 |
| For 1 MiB (chosen) | 270 to 291 | 193 to 225 | 3.5 of 120 |
| For 4 MiB (`f11070b`) | 270 | 344 | not run |

## No gain

Pushing an origin's own claims with its initial table, to save a round trip, and redialling within 100 ms
from relays and clients alike.

The worst case still has no margin. From about 1.6 s after the break, the queue is full of the backlog itself.
