# Splitting the protocol core

## Problem

`Plane` had 26 fields and 135 methods in 21 files, and tested its role in 29 places. `Track` mixed the cache with every
session's cursor, and sending could withdraw a track from all sessions. That rules out a thread for each group of sessions.

## Method

The simulator's digest was extended to application events, and recorded for seeds 0 to 9,999.

One change came first, in the old code: a missing record is acted on after the batch instead of inside it. No
read-only responder can reproduce the old order, and it changed 13 digests. The extraction was then one commit,
with all 10,000 equal. Its first version differed in three ways, each found by comparing two verbose logs:

- An origin's backfill no longer fetched records that the live stream would bring.
- A batch ended after a budget of route changes instead of 192.
- A client counted more events toward its slice of input.

We had assumed that random scenarios were too small to fill a slice; some have 300 tracks. All three were reverted for
the extraction, and made again in the next commit, with the timer table.

## Where cursors live

| Option | For | Against |
|---|---|---|
| In the track, as before | One array for each record | The store knows sessions |
| In the responder, found by hashing | Simple | Three cache misses for each neighbour and record |
| In the responder, with `FanOut` holding their indexes (chosen) | One miss, and none for a parked cursor | The index must follow by events |

Only the last was built. Availability is not stored in the track: it depends on demand and on what each upstream has
synced, which change without visiting tracks. A responder therefore reads a `TrackProvider`, which the relay and the
publisher implement.

## What it cost

On the 200-relay match night, relay CPU first rose by 3.5% (median of four alternating runs). We guessed at the watch
plane and other cold state that each transfer touched; skipping them left 2.4%, which is within the noise of that figure.
Profile samples were steadier than CPU time, because kernel samples serve as a reference. User samples in the relay
binary for each kernel sample:

| | 0.3.0, same run | New |
|---|--:|--:|
| Cursors prefetched after the track's log | 0.63 | 0.70 |
| Both chains of misses overlapped, and two readers inline | 0.57 | 0.50 |

A read has about eight records, so the time is the number of dependent misses, not their total.
