# Overload, checked on real machines

T16 compares a mesh with one that makes no move for lag. That baseline is the same commit with `LocalHealth::is_healthy_since`
always false; at c8c3b85 and later, that also stops pauses of second copies. Every variant ran on each of eight virtual machines with
8 AMD EPYC cores, in rotated order. Their speed varies between machines and between minutes.

## A hub crash loop near saturation

`bench generate match-night --relays 100 --origins 100 --regions 4 --tracks 15000 --subscribers 1000 --video --video-mbit-s 300
--publish-rate 100000 --backup-hub-cost 20 --peer-rings --hub-crashes 4 --recorders 2 --seed 1`, without `keyframe_bytes` and `priority`.

| Commit | Cores | Frames, of the baseline's | Runs with `lost` tracks (baseline) | Runs that meet T16 |
|---|---|---|---|---|
| e462f3f | 8 | 34 to 127%; median 53% | 14 of 16, with 4,403 to 17,972 tracks | 2 of 16 |
| 971902a, local health | 8 | 82 to 102% | 1 of 8 (0) | 7 of 8 |
| | 7 | 92 to 127% | 0 of 8 (2) | 7 of 8 |
| c8c3b85, the target's health too | 8 | 94.7 to 108% | 0 of 8 (0) | 7 of 8 |
| | 6 | 93 to 117% | 2 of 8 (2) | 4 of 8 |
| 70df86a | 8 | 84 to 117%; 101.0% in all | 0 of 24 (0) | 21 of 24 |
| a658b35 | 8 | 96.0 to 115.6% | 0 of 24 (0) | 24 of 24 |

One pair of runs cannot resolve 5%: three runs of the baseline on one machine differed by up to 19%. For 70df86a it was therefore decided
beforehand to sum three alternating pairs for each machine. All eight sums meet T16, with 95.9 to 113.5%.

The plain shortage of CPU remains. In the 24 runs of 70df86a, with the baseline in brackets:

| Figure | Result |
|---|---|
| Runs with gaps | 11 (15), with up to 15,001 (18,374) |
| Delivery p99 | 1.2 to 16.3 s (1.5 to 18.9) |
| Black-screen p99 | 0.59 to 1.74 s (0.67 to 1.77) |
| Runs with `silent_stall` (P4) | 22 (23) |
| Runs with `missing_tail`, and with `missing_track` | 9 (7), and 4 (2) |
| Runs with `inexact_gap` (P4) | 7 (7). In the examples that were read, the gap also named the last group that had arrived whole. |

At a658b35, whose baseline has `has_shortage_since` always true, 11 of 24 runs had gaps (12), 15 had `silent_stall`, and 9 had no violation.
The busy loops, the common pause and the throttled hub below each had no violation in 8 of 8.

## Tracks could still be lost without any move

A relay withdraws the routes that its new upstream has not listed within 1.5 s (E7). An edge that is short of CPU has not read the
listing by then. It withdraws thousands of routes, and announces and repairs each again, at about 300 a second in the simulator. Each
crash repeats that, and a subscriber ends a track as `lost` after 10 s without a route.

The simulator reproduces it with 50 origins, two hubs, one edge and one subscriber of 3,000 tracks at 2 frames/s, when the cheaper hub
crashes four times, 2.5 s apart.

| Variant | Lost tracks with a cost factor of 70 at the edge | With 40 at the hubs |
|---|---|---|
| As it is | 1,540 | 1,620 |
| Route changes before any record | 1,467 | 180 |
| A timeout of 30 s | 0, and twice the frames | 0 |
| No withdrawal while the relay itself is short of CPU | 0 | 1,560 |

On 6 real cores, the last variant lost no track in 8 runs, and delivered as many frames. But the withdrawal is also the subscriber's
notice: its worst run had 4,534 `unreported_track` violations, against 227. It was not adopted. The fix is a notice that keeps the route (`slow-failover.md`).

## Busy loops, and a common pause

Both use 3 hubs, 4 origins, 23 edges and 400 tracks of 25 frames/s. Each edge has a subscriber of 200 tracks, and each client a fallback.

| Fault | e462f3f, 16 runs | 971902a and c8c3b85, 8 runs each |
|---|---|---|
| 64 busy loops for 5 s on the replay's two cores, which are typically 75% busy | Gaps in 12, with up to 10,879 gaps and 2,373 moves | No gap and no move; `silent_stall` in 11, as in 14 of the baseline |
| All relays stop for 1.5 s | 45 to 63 detours remain 10 s later | No move |

The promise check has both, as `overload-busy-cores` and `overload-common-pause`. With 128 busy loops the first delayed frames by
under 0.5 s, because Linux prefers threads that sleep. With 512 and 10 frames/s, e462f3f failed on 1 machine of 8. With 25 frames/s it
collapses on 4 of 8; 971902a failed once, with a lag of 0.84 s; and c8c3b85 passes on all 8. The other 84 cases pass on a mesh
that mixes c8c3b85 with e462f3f.

## What the fixes cost

`bench generate match-night --relays 20 --regions 1 --tracks 1500 --backup-hub-cost 20 --slow-hub 2 --seed 1`, 16 runs each. Here a
move helps, and 70df86a was worse than e462f3f. Neither had a gap. `relay-moves.md` has the causes and their fixes.

| | e462f3f | 70df86a |
|---|---|---|
| Delivery p99 | 0.74 to 1.54 s | 0.90 to 2.43 s |
| Frames | 100% | 98.2% |
| Runs with a violation of P1 or P4 | 1 | 9 |
| Runs with `duplicate_bytes` | 6 | 7 |
