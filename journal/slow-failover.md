# A slow failover interrupts tracks, and keeps their routes

A relay withdrew the routes that its new upstream had not listed within 1.5 s, and that was the subscriber's only notice. Without
spare CPU, announcing and repairing them again took over 10 s, and live tracks ended as `lost` (`overload-check.md`).
Now a route with records stays pending until the listing ends or the origin is unreachable, and its readers get `OVERDUE`.

## Options

The mesh is that of `cpu_failover`: 3,000 tracks at one subscriber, and four crashes of a hub. Each cell has the frames and the lost
tracks of the 22.5 s from the first crash.

| Variant | Cost factor 70 at the edge | 40 at the hubs |
|---|---|---|
| Withdraw after 1.5 s | 24,175; 900 | 3,507; 1,076 |
| Keep the routes while the upstream is a session | 11,811; 0 | 3,899; 437 |
| Withdraw, and send a subscriber one `OVERDUE` for each stall | 33,044; 1,295 | 3,507; 1,076 |
| Keep them until the origin is unreachable, and send one `OVERDUE` | 52,355; 0 | 27,216; 0 |

- **The notice fed the overload.** In the second row, the edge sent 32,104 `OVERDUE` for 4,479 chunks. The last two rows send a subscriber
  one for each stall. That did not help hubs, so it was replaced by one message for many tracks. The table was not measured again.
- **Each crash leaves an origin without an upstream for a moment,** and the second row withdrew then. The router already bounds that
  state by `grace_period`, so no timer is needed.
- **A subscriber's own listing can be as slow.** After its edge restarted with a cost factor of 250, it ended 1,426 tracks. It now waits for `SYNCED`.
- **A hub that is short of CPU repeats `OVERDUE` late.** The edge dropped one because the track had been silent for only 1 s, and the next
  came 2.9 s later. The subscriber now also acts on the lag of the last chunk, which costs no message. The longest silence was 3.98 s before.
- **Evidence must expire.** A remembered `OVERDUE` interrupted idle tracks long after a fault (seeds 600854 and 601025), and so did the
  old lag of cached records at a join (600689).

A subscriber of e462f3f ignores `OVERDUE`, so it has no notice while a newer relay's failover is slow. It has one when the origin is unreachable.

## On real machines

These are the crash loop of `overload-check.md` on three virtual machines, with one `OVERDUE` for each stall. They are not alternating pairs.

| Cores | Lost tracks at 38f7f8a | With the routes kept |
|---|---|---|
| 8 | Not run | 0 in 6 runs |
| 6 | 0, 95 and 450 | 0 in the first 9 runs. That did not hold: later builds had `false_end` in 3 of 6 runs, up to 866 (see below). |
| 5 | 0, 9 and 2,458 | 0, 19 and 2,019. In the last two, the replayer itself was up to 12 and 14 s late. |

`silent_stall` remains: 3,740 to 9,681 on 8 cores. The stalls that were read took 3.0 to 4.1 s. On 6 cores, up to 11,353 tracks had
not started when the replay ended, and had no notice (`unreported_track`; up to 39 in the three runs of 38f7f8a).

## Open: tracks that still end as lost

A temporary build logged each loss, each closed relay or publisher session, and each unreachable origin. Five runs lost 274 tracks.
No publisher crashes in this trace, and every example in the reports is a recorder's.

- **179 had been ended by their publisher** over 10 s before. The simulator reproduces this with a hub that lags by over one retention and then
  crashes with the end records queued. The origin has forgotten the track, so the new listing omits it and the edge withdraws it.
  The subscriber received the tombstone, but ignored it for a track in delivery. Which relay withdrew these routes was not traced on real machines.
- **95 were still running,** in two runs. In one, 84 routes of five publishers were withdrawn at about 20 s, the time of the last crash, and
  were not announced again within one retention. The cause is undiagnosed, and it did not recur in the eight runs that logged withdrawals.
  An expired `grace_period` was the first guess: up to 70 relays did declare up to 28 origins unreachable after a crash. But the recorders' edges and the surviving
  hub declared only one origin unreachable in that run, at 13 s. A client's move to its fallback relay has not been ruled out.

The subscriber now keeps the `group_count` of an ended track's tombstone. At the deadline for `lost`, it reports the remaining groups as a gap and
finishes the track. In the simulator, 46 and 43 of 50 clips were lost before, and none is now. These counts are of `false_end`, and are not alternating pairs.
They predate the fix of the next section.

| Cores | Before | With the tombstone |
|---|---|---|
| 6 | 124, 110, 3 | 1, 170, 62, 0 |
| 5, and 20 s of observation after the end | 30, 6 | 5, 0 |
| 5 | Not run | 0, 0, 72, 0 |

In the ten runs with the change, 441 tracks reached that deadline without a known end record, and 310 were lost. All had ended. Two causes remain:

- **262 had no tombstone yet.** Whether it was late or never recalled was not traced. No message tells a subscriber that its relay has a recall in
  progress, so it cannot wait for one.
- **The other 48 had a tombstone, but their last group was in progress.** A tombstone has no final `seq`, so a gap could name a complete group, and finishing
  without a gap could hide a lost tail.

## A restarted hub took the interest back

With both hubs short of CPU, the oracle reported needless `overload` gaps. It was right: at a cost factor of 33, the restarted hub ran at
100% for 8 s while the other mostly used 3%. The edge moved to each new process within 0.1 s, which discarded the other hub's work. Two paths
bypassed `MIN_NEIGHBOUR_UPTIME`: moves for load never checked it, and 16 ms without a next hop made the origin count as new, which disables the hold (R7).

| 12 runs, with cost factors from 25 to 60 | With a needless gap | With any gap |
|---|--:|--:|
| Neither fix | 8 | 12 |
| Moves for load check the uptime | 1 | 10 |
| The hold survives a failover | 4 | 12 |
| Both | 0 | 2, at factors 50 and 60 |

The runs end 12.5 s after the loop. The return to the cheap hub is a second surge, and five runs had not drained it by then.

## A gap that names a group that arrived whole

Replays near saturation had up to 85 `inexact_gap` violations, such as "lost groups 1..=2 (expired), but the next group is 2". In all three
that were looked up in the trace, the track had ended over one retention before the gap. Its publisher had forgotten it, so the subscriber
described the hole itself. Only the next record shows that a group is complete, and that record was gone. Omitting the group would hide
a lost tail whenever it was not complete, so the subscriber named it.

`ANNOUNCE` now has the group starts of an ended track, run-length encoded. The counts are of `inexact_gap` in each run.

| Variant | 6 cores | 5 cores, and 35 s of observation after the end |
|---|---|---|
| No group starts | 31, 13, 153, 85, 5, 28, 9, 60, 44 | 5, 189 |
| In the announcement of the end, from the origin's index | 13, 17, 71 | 52, 3 |
| Also from each relay's cache at the end record, and in the successor's announcement | 0, 0, 0, 5, 0, 0 | 4, 36, 0, 2, 7, 0, 10 |

The second row passed the simulator's test, and did not help: an end is announced only to a reader that lags, so hubs had no index.
The two additions of the last row were not measured separately. The remaining gaps were not traced. A relay's cache lacks the groups
that are older than one retention, and a parameter has at most 31 runs. An index at every relay would cost memory for every running track.
The simulator's oracle still accepts such a gap, and the replay's checker reports it.

## Tracks without a notice

The thousands of `unreported_track` were late. The examples in those reports are all a recorder's, due since its first request, and the replay
ended 8 s after the trace with the CPU still saturated. 38f7f8a also had 1,455 on 5 cores. With every track ended at 30 s and 45 s more of observation,
two runs on 4 cores never delivered 10,200 and 11,390 tracks, and only 2 and 22 of those had neither `TrackSkipped` nor a `PrefixGap`.

That remainder (0 to 53 in six runs) led to two silent losses, which the simulator reproduces:

- **A late edit.** Only a session's first listing was followed by `RECALL`. A track that expired while a later edit was queued had no
  notice. The subscriber now recalls again if its edits took one retention to be listed. A relay of e462f3f ignores that.
- **A fast failover from a lagging upstream.** An edge read a dead hub's backlog for 10 s, and then failed over at once, so it did not
  recall the 28 clips whose announcements the hub had queued. Listing every tombstone after a slow failover was a wrong guess, and changed nothing.
  A relay now recalls at each change of upstream that follows a lag of half a retention.

With the first fix, seven runs on 5 cores with 35 s of observation had no `unreported_track`. Three of them also had the second.
Each run had 2 to 6 `PrefixGap`s, before and after, and the reports do not say how many tracks those covered.

`missed-tracks.md` has the same loss behind a transit relay.

## The crash loop on 200 relays

The trace of `promise-defects.md` ran once at 38f7f8a, on three virtual machines with 8 cores each, and once at half of every count and rate.
Their network uses the same cores.

| Relays | CPU use of the machines | Gaps | Lost tracks | Delivery p99 | Violations |
|---|---|---|---|---|---|
| 200 | 82, 89 and 96% | 2,946 | 0 | 10.2 s | Those gaps, 30,260 `silent_stall`, 2 `missing_tail` and 1 `duplicate_bytes` |
| 100 | 66, 72 and 82% | 0 | 0 | 0.5 s | None |
