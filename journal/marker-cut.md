# The marker cut

## Problem

An interest set changes while frames flow. Both ends must agree which frames and routes belong to
the old set and which to the new, at 50 edits a second beside 10,000 routes.

## Options

| Option | Verdict |
|---|---|
| Subscribe to the new prefix, then unsubscribe from the old | Two operations with a window between them, in which a track matches twice or not at all. `benchmark-runs.md` has what this does to the peers. |
| BGP route refresh | The responder resends its table between a begin and an end marker, and the requester drops what was not repeated. Correct, but an edit costs a snapshot: about 700 KB for 10,000 routes, or 280 Mbit/s at 50 edits a second. |
| Chandy-Lamport | A marker in each FIFO channel separates before from after, which is the idea we need. A global snapshot is not: its markers would have to cross the mesh, so an edit would wait for the slowest upstream. |
| One marker in one direction of one session | Chosen. It is Chandy-Lamport on a single channel, with a deterministic function in place of BGP's resend. Routes are keyed by origin and alias, so rekeying changes no route. |

An edit names one origin. That made it one ordinary prefix-set operation, and lets a failover's first
origin restart before the resume cursors of the last are written. Markers are a counter, so a peer
that never reads cannot grow a reply queue; a close code that we had reserved for that was deleted.

## Parking

The first idea was one `UNPARK` for a whole prefix. A transit relay cannot send that until its own
upstream has unparked every route, and must first withdraw those that died. Listing aliases in
run-length form needs no such wait and reuses the announcement path. It costs at most 0.06% of a
snapshot for each edit in the simulator, and 0.35% to 0.72% on real processes. Forgetting a parked
route turned out to be exactly `WITHDRAW`, so it has no message of its own.

## What was wrong

- **`SYNCED` decided too early.** The relay found its upstream synced, and wrote `SYNCED` later. In
  between, the marker of an older removal parked the routes, so the neighbour saw a complete, empty
  listing: an interruption with no fault, in 5 of 3,000 seeds. The check is now repeated at the write.
- **Flapping faster than unparking.** With 20 ms on and off across three hops, the tail of a
  10,000-route listing was never reached. Those routes were forgotten after 3 s, and every later edit
  carried their resume cursors: 30% of a snapshot. The park timer now runs from the last coverage.
- **A publisher never said `SYNCED`.** Only the relay's role had the logic. The simulator did not
  notice, because nothing in it waited for a flush; every `pub` on real processes hung.
- **A restarted hub answered at once.** It dials nobody, so it had "all its neighbours" and gave `ls`
  an empty listing. A relay cannot know who will dial it, so readiness now always takes 1.5 s.

## Marker time in an edit storm: pacing failed

The target is the round trip plus 10 ms. The profile of `edit-storm` is flat: no function has 4%. The
subscriber starts tracks more slowly than its relay announces them, so a marker waits in the socket
behind thousands of route changes. We paced them. Three 12 s runs each, side by side on 32 cores:

| Pacing toward a subscriber | Marker p99, ms | Black screen p99, ms |
|---|---|---|
| None (kept) | 42, 42, 53 | 82, 88, 86 |
| 8 µs for each route change | 19, 30, 32 | 96, 96, 96 |
| 20 µs for each, one run | 22 | 96 |
| 125 ns for each byte, which spares `UNPARK` (0c44fc0) | 44, 33, 39 | 86, 78, 78 |

Pacing every change costs black-screen time, which matters more, and unparks only a quarter of a
10,000-route prefix in 20 ms. Pacing by bytes gains too little for a constant tuned to one processor.
Scanning small prefix sets linearly, and skipping the epoch look-up for a path with one epoch, were not
measured alone. We suspect that the rest is the cut of 5,000 routes, which runs whole at both ends
before the application sees the event. [marker-time](marker-time.md) has what worked later.

## Keeping a removed prefix for 500 ms

Built in 243d554 and removed in e42d04e. `match-night --relays 200 --tracks 30000 --duration 8s`, on
32 otherwise idle cores, three seeds:

| | Black screen p50, ms | p99, ms | Relay CPU, s |
|---|---|---|---|
| Remove at once | 8.2, 3.1, 3.2 | 50.2, 46.1, 46.1 | 107, 96, 98 |
| Keep for 500 ms | 3.6, 3.1, 3.1 | 16.4, 45.1, 46.1 | 109, 97, 98 |

The first seed ran on a contended host, and is the only one that differs. Viewers edit about once a
second and rarely return within half of that. Keeping the prefix sends up to 500 ms of unwanted frames
after each flip, which we did not measure separately, and weakens P6, so it lost.
