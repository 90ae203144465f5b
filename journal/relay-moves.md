# Moves between relays that do not feed the overload

A relay that was short of CPU read its own delay as a full path, and each move cost more CPU. The thresholds of
`load-aware-routing.md` were tuned for a recovery within 3 s, and fired on every surge. The bound is now 5 s.
Figures are from the simulator's `load_*` tests unless noted.

## Result

| Failing cases | e462f3f | Now |
|---|--:|--:|
| The unused one of two full paths recovers (64) | 19 | 0 |
| Two paths are slow in turn (24) | 15 | 0 |
| A publisher's uplink is full (8), or it states a `queue_delay` (4) | 2, 4 | 0 |
| All relays pause together (60) | 6 | 0 |
| 32 edges, and two uplinks of 55% (16) | 12, on a first model of the uplink | 0 |

Without `reports.rs`, the balancer had 32 named constants and has 26. It grew from about 1,020 to 1,270 lines. A session had 9
conditions for being overloaded or late, and 2 exceptions. It has 3, and 2 that depend on the peer's health.

Deleted: three tiers of lag growth, both exceptions, the series of stalls, the limits of 250 ms after a move and of 2.5 s,
the capacity that was kept after a move, growing lifetimes of measurements, and two thresholds for penalties.
The price is a slower worst recovery: 3.4 s instead of 2.9 s for one track, 3.9 s instead of 2.3 s for 20, and 11.0 s
instead of 6.3 s on a match night.

## Finding a path that has recovered

Records that are published after a recovery are skipped 3.5 s later, and a steady overload allows one move a minute. No
schedule of trial moves satisfies both, hence `PROBE`.

- Probes of 80 ms cost 5.7% of the frames, moves included, when both paths share the origin's uplink. Those of 60 ms cost 4.9%.
- One empty answer was a noisy baseline on a path with traffic, and a false recovery undid a settled split. A probe now takes the shorter of two.
- A sample outlived its session's demand by as long as its last lag. It now ends with the demand.

## A bottleneck that many edges share

| Which edges leave | Result, in 64 runs on two uplinks of 55% |
|---|---|
| Each with a probability equal to its excess | 5 fail: the edges that stay become late together, and all leave |
| The same; a late session near its capacity counts as overloaded | 1 fails, and so do 2 of 36 runs with an idle second hub |
| The same; the hub ranks its lagging readers | None fails, and the slowest takes 6.8 s |

Never calling a session late behind a full uplink failed 1 to 4 of 24 match nights, where several private links were slow.
Excluding such a hub as a target for 120 s gained nothing that ranks do not.

## Splits

The first simplification failed 18 of 320 splits. Single changes from there: no kept capacity after a move, 9; no delay before
evening out, 10; no exception for a rising throughput, 18; no renewal of measurements for a late session, 84. The rest went
with three changes together: spare rates count each path's queue, a target of a late session must have had no lag at all, and
evening out waits one sample. A target utilisation of 80% or 75% was worse than 85%. Peaks from 400 ms moved interest on a route
that had only become longer, and peaks from 450 ms failed two match nights, so the two thresholds stay.

## Two neighbours that need each other

The loop of `seqno` requests was still there during an overload: 91 to 367 increments and up to 244 upstream changes a
minute, in 6 of 6 cases. A relay now ignores such a request while it searches itself, or takes from the sender. There are no
increments, and delivery at 40% and 90% of one track's rate rose from 47% to 100% of the measured period's frames.

## Not built

- **One budget for all moves.** With local health and `HEALTH`, the `cpu_overload` tests pass without it. A rate that is low enough to
  protect a saturated hub would also delay the move of a large origin beyond 5 s. That is an argument, not a measurement.
- **Classes that shrink.** A split still multiplies each later upstream change by 16. Its cost was not measured.

## Open: a throttled hub

```sh
trackmesh bench generate match-night --relays 20 --regions 1 --tracks 1500 --backup-hub-cost 20 --slow-hub 2 --seed 1
trackmesh bench generate match-night --relays 42 --regions 1 --tracks 1200 --subscribers 200 --backup-hub-cost 20 --slow-hub 10 --seed 1
```

Moving only the excess left 293 violations of P1 in the second replay, so all origins now leave an overloaded hub that is short
of CPU. Requiring a target without any lag for 120 s made the first replay's longest delivery 7.5 s.

Five runs each, side by side on a shared machine with a load average of 24 to 39 on 32 cores. The new binary had debug assertions, and e462f3f did not.

| | Runs that violate P1 or P4 | Longest delivery, s | Seconds above 0.5 s |
|---|--:|---|---|
| 2%, e462f3f | 0 | 2.2 to 2.5 | 5 to 7 |
| 2%, now | 1 | 2.5 to 4.8 | 3 to 8 |
| 10%, e462f3f (four runs) | 0 | 2.1 to 2.9 | 5 to 8 |
| 10%, now | 2 | 2.0 to 7.0 | 4 to 11 |

Three more runs of the new binary, beside a compilation, all had violations. The cause is not isolated. The likely one is that edges and
the backup hub also count as short of CPU on such a machine, and one such sample restarts detection.
