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
The price is a slower worst recovery: 3.4 s instead of 2.9 s for one track, and 3.9 s instead of 2.3 s for 20.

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

## A throttled hub

```sh
trackmesh bench generate match-night --relays 20 --regions 1 --tracks 1500 --backup-hub-cost 20 --slow-hub 2 --seed 1
```

At 38f7f8a this had violations in 6 of 7 runs. Earlier, moving only the excess had left 293 violations of P1 in a larger replay, so all
origins leave an overloaded hub that is short of CPU. Requiring a target without any lag for 120 s had made the longest delivery 7.5 s.

The guess was that an edge's own shortage restarts its detection. A log of every sample showed no such shortage on idle machines. It found
four causes.

1. **The hub never reported a shortage.** A stopped process neither runs nor waits in `schedstat`, and no pause reached 350 ms. Edges moved
   a few shares at a time, and their reports moved the publishers, whose new origins crossed the same hub. Pauses summed to 127 to 435 ms of
   500 under load, and to 35 to 80 ms once the hub was idle. A limit of a half flapped, so it is a quarter.
2. **The backup hub took an origin through the slow one,** at equal cost, and needed its own second to detect that. The edges behind it
   reported an overload meanwhile. A second of the neighbour's `HEALTH` now replaces the four full samples. It also covers a hub whose bursts
   overstate its capacity: one edge measured 176 kB/s for a demand of 51, at 5 s of lag.
3. **Wake-up latency counted as a shortage** on a virtual machine with stolen time.
4. **An origin's removal waited behind its own records.** The stream that it had left was paused as a duplicate, and that pause's report moved
   the publisher. In the simulator, this alone raised the worst recovery from 2.4 to 5.0 s.

Each row includes those above it. The machines had 8 cores, and ran two replays at once in all rows but the first and the last.

| Change | Runs | With a violation | Seconds with a lag above 0.5 s |
|---|--:|--:|---|
| 38f7f8a | 4 | 2 | 6 to 12 |
| Pauses above a half are a shortage, and every lagging sample of such a neighbour is full | 8 | 0 | 2 to 5 |
| Above a quarter | 8 | 0 | 2 to 5 |
| A second of `HEALTH` instead, while the relay itself is healthy | 8, and 8 with stolen time | 0, and 3 | 2 to 5, and 3 to 16 |
| The relay's own shortage does not restart that second | 6 with stolen time | 1 | 1 to 7 |
| Waits count from 10% of a sample instead of 5% | 6 with stolen time | 0 | 2 |
| No report for a former upstream | 8 | 0 | 2 |

Two variants gained nothing in 8 runs each: short pauses also block the hub's own moves; a shortage lowers the count of full samples by one.

| Least share of a sample in the run queue | Heartbeats with a shortage, in this replay | In the crash loop of `overload-check.md` | Moves there |
|---|--:|--:|--:|
| 5% | 21 to 36% | 89% | 0 |
| 10% | 0.4 to 1.8% | 85% | 0 to 190 |
| 25% | at most 0.1% | 50% | 5,726 and 8,210, with 1 to 3% fewer frames |

Relays on a host whose cores are all busy still stay on a throttled hub.

## The simulated match night

The worst cases kept 75 to 85% of a slow link in use. Keyframes then waited for 0.4 to 0.45 s, which was no peak. A hub with several slow
links also reported a full uplink, and that reset the peaks.

| Change | Worst recovery | Other tests |
|---|---|---|
| None | 11.0 s | |
| All the demand of an overloaded session goes to an idle one | 6.3 s | 71 of 320 splits fail |
| Demand above 50% goes to an idle one | 9.0 s | With 65%, 10 splits fail, and tracks move more than once a minute |
| Only a deferred move resets the peaks | 37 s | |
| Half the lag is a peak after an overload | 7.0 s, in 16 cases with every link slow | |
| Both of those | 6.4 s, and 5.3 s in those 16 | All pass |
| Both, and a session on trial counts as idle | 11.6 s in those 16 | |

The two cases near 6 s that were traced have links that still carry their demand, and lag only at keyframes. Those are left at the third keyframe.

## Paths that probes cannot measure

A probe that is capped at 128 answers finds a recovery at 42 Mbit/s. A path without any answer gets the trials of e462f3f, after 4, 16 and 64 s.
Trying every path that a probe had not shown to be full, and counting each failure as a false recovery, failed 6 of 64 recoveries.
The simulator has no congestion window. On a real link with a long round trip, slow start may hide a recovery from a large probe; that was not measured.

## 400 edges

`--relays 402 --tracks 6000 --subscribers 1000 --slow-hub 10` saturates 8 cores from the fourth second, before the fault, so relays
hardly move. e462f3f delivers 2.0 to 4.3 million frames there, and this design 12 to 16 million unless much of the machine's time is stolen.

The five relays that the examples of `duplicate_bytes` named were all origins. An origin's edit waits behind its own records. If it had crossed a
withdrawal and waited for over 3 s, the hub had dropped the cursor. A relay's cursor now stays for one retention.

That lowered the examples from up to 58.8 kB to at most 5.6 kB, but 3 of 8 runs still have the violation, mostly at relays that are no origin.
All three had deliveries later than the retention.

### Where those duplicates come from

The guesses were an expired resume cursor, and a fetch that is repeated after a withdrawal. In 5 runs, each relay logged a track's routes, resume
cursors and fetches at a sample of its duplicates. The longest deliveries were 16 to 31 s.

- **A path change that lasts longer than the checker's 5 s.** In 98% of 11,218 samples, the track had come from two sessions or more; most other histories were truncated.
  The relays of all 20 reported examples had such duplicates 5.1 to 10.5 s after their last upstream change.
  The old hub went on sending after the handover's 300 ms, and the new one needed up to 10 s to get the records from the resume cursor on. P6 does not
  cover a path change, and bytes that are already queued cannot be recalled. The checker is unchanged, so it still reports these, as it does the late frames.
- **A listing that waits for longer than the retention.** This was at one edge, in one run. Its edit had crossed a withdrawal, and so had no resume cursor. The
  announcement came 10.7 s later, when the hub had dropped its cursor and the edge still had the track. That violates P6, so a cursor now also stays while
  its track is requested and not yet synced. `listing_that_waits_for_longer_than_the_retention_repeats_no_record` got 5,000 duplicate bytes without that.

Eight runs with the fix logged records that arrived twice in one session slot. Five had none. The sampled ones of the other three followed a change of origin,
a change of upstream or a reconnect. `duplicate_bytes` remains in 3 of the 8, two of which had no such record.

### Agreement at the end

The replayer waits about 2 s for agreement, and keeps a finding that two consecutive samples have. That assumes that an edit is answered between samples.
A relay's inbound interest changes at the marker, so an edge whose old hub lags shows a prefix on both hubs, which is `duplicate_upstream`.

With 25 s more, and the traffic and the throttle still on, 11 of 14 runs reached a round with no finding and no disagreement, after 0.9 to 13.2 s. Their findings were
thus moves and edits in flight. The other 3 had deliveries of 47 to 51 s and never came to rest; in the two whose logs were read, links closed thousands of times with
`receive_timeout` or `handshake_timeout`. They say nothing about P3, but the mesh did not recover while the load lasted.

In one of those runs, three edges closed a link for an `UNPARK` of an active route. A slice can visit a track twice. If a detached route had answered a fetch with
`NOT_CACHED` before it was parked, the first visit queued `UNPARK`, and the second wrote `ANNOUNCE` ahead of it. Such a route is now only announced.
The cause was found by reading, and `detached_unpark` reproduces it; the replay's logs do not confirm it.

Undiagnosed: `false_end` in the 5 runs with deliveries above 30 s, and 1 to 20 `inexact_gap` in 4 runs. Those gaps start one group early in every example.

## Rules that were tested for deletion

| Without | Result |
|---|---|
| A random rank behind a hub that is short of CPU | No test changes; deleted |
| The longer wait for a penalty while readers split | 14 of 320 splits fail |
| The median throughput under a standing queue | 6 of 64 recoveries and 1 split fail |
| Measurements of sessions that only have a queue | 14 splits fail |
| The source's tracks in a target's demand | All pass, but the slowest split takes 19.7 s of 20; kept |
| The surcharge on rates that are not reported | All pass, but it applies only to small tracks, of which the tests have few; kept |
