# One budget for reactions to a shortage of CPU

T18's restart waves collapsed the mesh at a244c1bf, with 7 to 11 times the control bytes of 0.3.0. Disabling moves for lag had halved those bytes and left thousands of gaps, and the hub's profile was flat.
So the question was which messages multiply, and who sends them.

## The evidence

The [charged simulator](simulated-cpu.md) replayed this trace, with one core for each hub and core. A region's first hub needs 19% of its core for each unit of `--cost-factor`, and its partner is idle.

```sh
trackmesh bench generate match-night --relays 48 --regions 2 --origins 48 --tracks 4000 --subscribers 175 --recorders 4 --backup-hub-cost 20 \
    --peer-rings --publish-rate 37000 --duration 36s --seed 5   # then T18's eight waves, from second 14
```

At a factor of 4.2 the mesh collapsed in second 7, **before any fault**, and never recovered. Delivery fell to a fifth, with both hubs of the region saturated. At a factor of 7, in each second:

| Read by the hubs and cores | Without lag | In the collapse |
|---|--:|--:|
| `EDIT` | 250 to 450 | 3,000 to 9,000 |
| `RESUME` | 100 to 550 | 20,000 to 53,000 |
| `RECALL` | 0 | 1,000 to 3,000 |
| `OVERLOAD` | 0 | Up to 13,000 |
| `SEEK` | 0 | Under 450 |
| `PROBE` | 0 | Under 40 |

Every reaction was built for a full link, which a move relieves. Against a full core, each adds to the cause:

1. All edges left the hub at once, and saturated its partner.
2. They then split origins. A split multiplies each later edit, and its resume cursors, by 15.
3. Ring neighbours behind the same hub looked healthy, and became targets.
4. Relays in the other region saw lag from healthy neighbours, and moved and split too.
5. `OVERLOAD` moved recorders and publishers. A publisher's move makes the whole mesh list its tracks again.
6. Each change of upstream during lag starts a recall.

`SEEK` and probes had been suspected, and were small. Recalls follow the moves, so they got no mechanism of their own.

## The design

[R12](../docs/routing.md#r12-lag-for-lack-of-cpu) has the rules. **The cause of a lag travels with it**, as a distance in the unused byte of `HEALTH`, which older peers ignore.
A distance, unlike a flag, ends a cycle of relays that sustain each other's reports, and tells a sibling behind the same hub from an independent path.

The budget refills with the relay's inbound routes, and not with time alone. A fixed share of each edge's CPU would add up to several cores at a hub with 100 edges.

## What each step gained

One deterministic run each, from second 4. A full run delivers 7.09 million frames. The first table precedes the pull flush and origin filters, and its runs
had the fault of the simulator's CPU monitor, which affects only the time after the first crash.

| Step, each on top of the last | Factor 4.2: million frames, gaps, `EDIT`s | Factor 5 |
|---|---|---|
| Before; from second 1 | 3.16, 765 and 438 lost tracks, 219,000 | Collapses |
| The budget, and steps of whole origins, with one flag for "behind" | 4.40, 483, 137,000 | 3.50, 1,069, 111,000 |
| The distance; no `OVERLOAD` to publishers; a client moves to a path's end only if all reports name it | 7.08, 0, 11,600 | 5.86, 63, 40,600 |
| A tenth of the input suffices for a distance; a queue on the link itself overrides it; evenly spaced origins | Not run | 7.08, 0, 12,300 |

| On the later code | Factor 5 | Factor 6 | Factor 7 |
|---|---|---|---|
| Before | 2.72, 797 and 636 lost, 232,000 | 2.40, 756 and 629 lost, 198,000 | Not run |
| All the above | Not run | 6.05, 557, 13,500 | 4.30, 1,314, 16,000 |
| No return to a restarted hub that is saturated | 6.78, 133, 23,300 | 7.04, 17, 14,400 | 5.21, 1,576, 20,400 |
| An edge tells its clients of a saturated hub before it lags | **7.09, 0, 11,500** | **7.03, 0, 11,600** | 5.48, 1,868, 17,500 |

At 7, one hub needs 137% of a core and both together nearly all of two, so the waves exceed the capacity. No track is lost there, and the rate recovers to above the offered one.
The collapse is chaotic, so a single step's figures are only indicative.

Where nothing can help (`overload_cascades`, every hub saturated), the hubs read 1,446 edits, against 1,189 with moves disabled and 15,711 before.
The edges leave a throttled hub within 2.2 s, against 2.4 s before.

## Real processes

| Run | Before | After |
|---|---|---|
| 70 relays, 20,000 tracks, 600 viewers and the waves on 8 busy cores; a244c1bf against a build with all but the last step, and with the other changes of that time, one run each | 5,109 tracks interrupted, 6 violations, worst second 1,606 ms | None, none, 451 ms |
| T18 with 2,500 viewers on a quiet 32-core machine; f6d39608 against the budget alone, three alternating runs | 82,744, 56,016 and 87,417 gaps | 47,557, 35,888 and 89,766 gaps |

**The second is a miss.** Both builds saturated the first hub from second 4. It preceded the pull flush and the last two steps, and was not repeated. T18 with 1,400 viewers was not run.

## What failed

| Attempt | Result |
|---|---|
| Reusing `has_saturated_upstreams` for "most of my input is late" | It reached one link only. An origin's own flag also barred the direct link to it, so relays waited for each other. |
| Steps for every upstream that reports a shortage | A throttled hub took up to 11.8 s to leave. A relay that is paused but not saturated now sends no `rank`, and its readers leave at once. |
| The growth of the lag as the only measure | Ranked cursors starve some tracks, whose lag grows by a second each second in any overload. A step is therefore at most half. |
| No resume cursor outside an edit's share | It is exact, and would save 14 of 15 cursors in a split. Two grids of link tests then failed in one case each, and passed without it. The cause was not found, and it was left out. |
| A thread is contended only from 40% of waiting, not 10% | On two saturated shared cores, 23 moves then cost 28% of the frames. Left out; see below. |

## Next

1. Edges on a busy host did not move at all, because waiting for a core for 10% of the time counted as a shortage. [It is now 40%](slow-hosts.md#edges-on-busy-hosts) while the host has idle cores.
2. `SEEK`, recall retries and reconnects take no tokens. None dominated any run here, but the full-size run with every relay an origin had 2.3 million `SEEK`s. A later run on 250 hosts had 24,000 in 13 s.
3. A reader that waits for the restart of its other hub still sets penalties, which can promote edges (R11).

## A moved route

`cargo bench -p trackmesh-proto --bench hub -- relays=1 failover=1 edits=0 fps=3` moves 122,000 routes to a hub from 400 neighbours. Each took **2.7 and 3.0 µs** in two runs on a busy machine, against T4's 2.
Nothing here made it cheaper; [a later change](restart-waves.md#what-was-tried) did. The profile was flat: range searches in B-trees of paths take about 20%, the allocator 15%, and the table of resume cursors about 10%.

"Under 1% of the resume cursors are used" was an error of the counter. It omitted the required cursors, which set the start of the stream before they are compared with it.
With those, 124,000 of the 147,000 cursors of a real crash and return were used. Without faults nearly none is, but those are about 600 a second, and P6 needs them for long groups.

## Lag adds up over hops

A one-core hub with 16 edges was offered 38 Gbit/s for 10 s. It read late and wrote late: its origin's queue reached 5 s and its own 9 s, because each hop allowed a whole `max_lag`.
Frames arrived 14 s late, and delay was normal 14 and 16 s after the surge in two runs.

A relay that is short of CPU now counts the `queue_delay` with which a group arrived, once its own wait is a quarter of `max_lag`. In three runs, delay was then normal after 8, 12 and 8 s, against T16's 10, and the gaps came as the lag reached 9 s.
That build also had a later I/O layer. The run that missed sent 9.9 Gbit/s, as the earlier ones did, and needed a second skip; the others sent 10 to 14. A skip keeps 4.5 s of backlog, so the recovery depends on when the last one falls.
At about 1.6 times the capacity, every frame arrived, and delay was normal after 10 s. The simulator shows the rule alone: at most 12 s of lag in place of 14.
Counting the upstream lag everywhere was rejected on paper: the backlog after a break has seconds of it, and must not be skipped on a path that drains it.
