# Replaying crash loops, slow hubs and rolling restarts

All runs shared a 32-core machine at a load of 40 to 100, so counts of moves and bytes say more than times.

## A preferred hub in a crash loop (S45)

```sh
trackmesh bench generate match-night --relays 200 --origins 200 --tracks 30000 --subscribers 2000 --video \
  --video-mbit-s 600 --publish-rate 200000 --backup-hub-cost 20 --peer-rings --hub-crashes 4 --recorders 4
```

This had 52,102 needless gaps. The replay got about nine cores, and its hubs waited in the run queue 12 times
as long as they ran, before the first crash too. With load-aware routing and the three fixes below it had 4,542,
but also half as much CPU time again, so the two runs do not compare.

A quarter of it (50 relays in one region, 12,000 tracks, 500 viewers) needs 0.4 cores for the hub's protocol
thread. Its violations came and went with the machine's load, but its count of upstream changes did not, and
showed the fault. R7 lets a returning neighbour wait 3 s only while the current upstream's cost is below the
new distance. With a backup at twice the cost it is not, so all interest went back 40 ms after every restart.
Delaying the move alone could form a loop, so the fix keeps the next hop as well.

| Quarter size | Without the fix | With it |
|---|---|---|
| Upstream changes | 22,624 and 22,359 | 9,361, 9,980 and 10,102 |
| Needless gaps | 38,237 and 0 | 36,733, 0 and 0 |
| Longest delivery time | 27 and 11.6 s | 27, 1.3 and 0.7 s |

Both runs with gaps were seconds behind before the first crash.

## A hub at a tenth of its speed

`match-night --relays 102 --regions 1 --tracks 1500 --subscribers 250 --backup-hub-cost 20 --slow-hub 10` had 39
and 46 needless gaps at a lag of under 4 s, and they began at group 0. A late join sends `SEEK`, and an edge that
was between two upstreams answered from its empty cache that the group had expired. Omitting that answer
failed 5 of 1,000 seeds, because an edge looked for the route of a client's `SEEK` only in the default class. With
the answer omitted, two runs had no gap. In one, moves ended 6 s after the throttle began, and the longest lag was
3.7 s. In the other, upstream changes continued until the end, the lag reached 5.3 s, and 217 waits were violations.

## Duplicate bytes in a rolling restart

`match-night --relays 50 --rolling-restart` had 1.92 to 1.99%, and 0.3.0 had 0.92%. Logging each duplicate showed
that 96% belonged to tracks with two origins. The first guess was the 750 ms in which a publisher sends to both.

| Change | Duplicate bytes, one run each |
|---|---|
| An overlap of 75 ms, and no open group from a stalled origin | 2.08% |
| Resume cursors for the new origin | 1.38%, 1.16% |
| Those, and no live records on the redundant session | 1.28% |
| Those, and the first row | 1.22% |

An edit looked for resume cursors only among the tracks of its own origin, so the fallback origin sent every
open group again. Much of the rest is open groups too: a relay that lacks a track, because of a join or because
its neighbour drains in the same wave, requests it from both origins.
