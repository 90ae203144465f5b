# Marker time in an edit storm

## Problem

The target is a p99 of the round trip plus 10 ms. `edit-storm` gave 42 to 90 ms, and pacing by a timer
had failed ([marker-cut](marker-cut.md)). The profile is flat, so we logged seven timestamps for each
of the 3,260 edits. All runs here used 8 cores of a shared 32-core VM.

| Mean over the slowest 2% of edits, ms | Before | After |
|---|--:|--:|
| Scheduled, until the application calls `set_interest` | 4.5 | 2.0 |
| Until the client writes the edit | 6.1 | 1.1 |
| Until the relay reads it | 24.7 | 1.8 |
| Until the relay writes the marker | 6.0 | 1.7 |
| Until the client reads it | 30.7 | 3.5 |
| Until the application has `EditApplied` | 11.4 | 0.2 |

Every stage mattered. One input call took up to 50 ms at the relay and 28 ms at the subscriber, and one
output call 28 ms. We had suspected the replayer, whose schedule lag p99 is 50 to 60 ms. That lag is
the publishers', on their own threads; edits were issued within 6 ms at p99. The replayer is unchanged.

## Steps

Each row adds to those above it. They are one or two runs each, with the timestamps enabled, and the
host's speed drifted, so differences under about 2 ms mean nothing.

| Step | Marker p99, ms |
|---|--:|
| Start | 78 |
| Cheaper routes. Relay CPU fell from 31 to 22 s, and the link's bytes for each edit from 41 to 10 KB. | 55 |
| Input, listings and the responder's cut in slices | 27 |
| A window on the route changes toward a subscriber (E9) | 13, 15 |
| The relay polls its sockets every 0.5 ms; a client writes before it reads; a failover skips unused tracks | 10.5 |
| Half-size input slices; newly live tracks listed first. Joins without a frame fell from 595 to 348. | 10.8, 11.8 |
| A client reports the edit before it visits any track | 6.9, 9.7 |

The last row includes the relay's change to one protocol thread, which landed at the same time. The
step's own part is the last stage in the first table, which fell from 2.9 to 0.2 ms.

**Cheaper routes.** Three quarters of the tracks under a prefix were ended epochs. Each edit sent their
resume cursors and announced them again, and the subscriber moved each out of and into its tombstones.
Every cut also restarted their park timer, so a flapping prefix kept withdrawn tracks for ever. A visit
cost 0.5 to 0.9 µs, apparently in cache misses, so scans now load a slice of tracks before they branch on any.

**Slices.** The engine keeps undecoded input and continues from its timer, so drivers need no new call. A
large cut becomes a set of path ranges, which output drains before it writes anything else. That replaces
per-prefix generations, which we had planned: they would put a check on the path of every record. After
10 ms the rest is done at once, or a flapping prefix could starve a link of a busy hub.

**The window.** Unlike pacing, it follows the subscriber's real speed. Probes younger than the round
trip do not count, so a distant subscriber is not limited to one window for each round trip.

## What failed

| Attempt | Result |
|---|---|
| Deferring only the subscriber's `TrackEnded` events (7d2a278, removed in ddbae8f) | 11.3 and 12.8 ms with, 11.0 and 10.2 without. The two index scans and the parking still took 3 to 6 ms. |
| A window of three probes | 11.3 and 12.8 ms, against 10.0 and 8.2 with two |
| Counting a probe from 2 ms before its answer | At a round trip of 2 ms, a fast subscriber got 4,608 of 10,000 routes in 20 ms. A test caught it; the lead is 1 ms. |
| Expiry in steps of 256 tracks instead of 1,024 | 11.3 ms either way |
| Waking a closed window with the flush timer alone | A busy loop with `flush_interval = 0`, found by the simulator. The window now has a deadline of its own. |

## Result

cd13b1b against b2eb426, alternately, seeds 1 to 3, with at most 1.1% steal time. No run had a violation.

| | Before | After |
|---|---|---|
| `edit-storm`: marker p99, ms | 58.4, 58.4, 53.3 | 4.6, 5.4, 5.6 |
| Black screen p50, ms | 6.8, 6.3, 7.0 | 3.9, 4.4, 4.2 |
| Black screen p99, ms (a burst is uncovered after 96) | 96, 96, 96 | 84, 96, 92 |
| Joins without a frame, of about 8,060 | 576, 413, 525 | 87, 129, 100 |
| Relay CPU, s | 22.3, 21.0, 22.8 | 18.6, 19.1, 19.2 |
| `snapshot-flood`: marker p99, ms | 4.5, 4.4, 5.1 | 4.9, 4.0, 5.3 |
| Joins without a frame, of about 68,500 | 68,040 each | 45,690, 41,276, 45,972 |
| Control bytes for each edit | 1,084 | 1,084 |
| `match-night`, 20 relays, 10 s: black screen p99, ms | 7.7, 6.8, 6.5 | 6.4, 7.0, 7.6 |

The host was faster during these runs than during the steps. The old code's flood is unstable: it gave
193 ms an hour earlier, when the subscriber fell behind, and the new code gave 9.7 ms in that slower period.
With 10% steal time, an intermediate version that otherwise gave 10.5 ms in the storm gave 20.

The random simulator has few tracks, so 8,000 seeds were also run with slices and probes of 2. All passed.

## A regression: one poll of the sockets in each round

After the I/O threads were rewritten, the p99 was 32, 32 and 19 ms against 18, 12 and 19 for `a244c1b`, alternately on a quiet 32-core machine. On a busy one, both gave 20 to 35 ms, and mixing
old and new relays and replayers showed nothing. Timestamps for each edit put the increase between the client's write and the relay's read: 9 to 24 ms for the slowest 2%, against 3 to 9.
A profile of only those intervals showed the edge handling its publisher's burst of 27,000 announcements.

The first guess was one work budget for each TLS record, but a read is one call. The old driver polled its sockets after any task of 0.5 ms, and the new one once in a round of input, timers and output.
A late call of the timers gets up to six budgets for each queue, a new track costs over twice its counted work, and each long call makes the next one late.

| Option | Result |
|---|---|
| Call the timers repeatedly, with one budget each | Not kept. Input yields to route changes for a number of slices, which would pass with no output between them. |
| Count more work for a new track | Not built. It corrects one estimate, on one processor. |
| **The driver scales the budget by the last call's duration**, toward 1 to 2 ms | Chosen |

| On that machine, with worker threads | Marker p99, ms | From the write to the read, slowest 2% |
|---|---|---|
| Without the scaling | 11.0, 11.3, 11.5 | 5.1, 4.9, 5.0 |
| With it | 10.5, 7.3, 7.7 | 31.5, 2.4, 2.4 |

Its first run had one pause of 244 ms, which is not diagnosed; the hypervisor took 1.4 s during that run and the benchmark after it. Most of the regression had already gone with the worker threads' driver.
Those builds took 40 to 44 s of relay CPU, where the earlier runs took 26 to 36 s. T3's 5 ms is still missed.

## Still open

These still visit every track of a prefix in one call, at about 0.2 µs each: a relay's cut as the
requester, `SYNCED`, the selection of resume cursors, and a change of upstream. A subscriber ends the
tracks of one edit in one call, at 0.7 µs each.
