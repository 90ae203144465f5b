# Delivery: one cache, many cursors

## Problem

A frame must reach hundreds of sessions cheaply, a slow session must cost no memory, and a failover
must lose nothing.

## Decision

A queue for each session grows with the slowest reader and cannot serve a join or a repair. A cache
for each track, with a cursor for each session, does all three. Records are cached as wire bytes, in
segments sized for about a second of the track. Only group starts and gaps carry group numbers, so a
cursor is a single `seq`. Publishers and subscribers run the same plane as relays, so repair exists once.

A stored gap is passed on only to a cursor at its first record. Passing on part of one would need the
group number of a record that the relay never saw; fetching again is rare, and exact.

## Speed

| Change | Measurement | Gain by itself |
|---|---|---|
| Copy small records to caught-up sessions on arrival | Relay CPU, `match-night`, 200 relays, 8 s, fixed 4 ms flush, three seeds | 107.5, 106.7, 104.1 s to 106.7, 99.4, 98.3 s |
| Prefetch the tracks of 32 records at a time | `cargo bench -p trackmesh-proto`, busy machine, three alternate runs | 3,000 tracks: 1.73, 1.24, 1.69 µs a frame to 0.98, 0.72, 1.07. 30,000: 3.12, 2.22, 3.11 to 2.17, 2.07, 2.23. 100: none. |
| 4 KiB segments in subscribers | 16 subscribers of 100,000 frames/s, three runs | Peak memory 316 MB to 125 MB; CPU 3% to 11% lower |
| Paths behind thin pointers | Counting allocator, 100,000 routes | 408 B a route to 368 B |
| Growing the track table by an eighth | The same | 463 B to 400 B |
| Skipping tracks with nothing to expire | Not measured alone; the sweep was 12% of the full-size simulation | |

We had assumed that marking a track and copying at the flush was as cheap as copying at once. It
visits the track again for each neighbour, on another core, and cache misses are most of the cost.

## What was wrong

- An origin declared `publisher_lost` the moment its publisher left, while the publisher was 15 ms
  from announcing the same track elsewhere. It now waits one close timeout.
- A join that covered two live epochs started the older one, because it was announced first, and
  showed it for 500 ms. Tracks now start after a run of announcements.
- The rule for a silent epoch compared the epoch with itself, and with epochs that had ended. Both
  left a screen black for good.
- `ACK` leads a batch, so on a link below 1 Mbit/s it arrived late, and the *receiver* closed a
  working session. Only time between punctual `ACK`s now counts as a stalled reader.
- A drain exited while a departed publisher's records were still queued, and `pub` exited with 0
  after its records had expired unsent. An outside check on real processes found both.
- When a relay became an origin, a costlier path could arrive first. The move to the better one
  duplicated frames with no fault. A move from a working upstream now waits for its marker.
- Our first fix for a lagging reader of an ended track let *subscribers* declare records lost, since
  they share the code. The simulator caught it in 12 of 6,000 seeds.

## A panic that 100,000 seeds missed

The outside check on five machines crashed a relay. One timer call released a standby, which queued an event
for each of its tracks, and then the sweep freed one of them. Both deadlines must fall in the same call, which
no simulator seed had arranged. The sweep now runs first, and asserts that no event is queued.
