# A wait at any hop reaches the subscriber as a notice

## Problem

A subscriber reported an interruption only if it had no route, or knew of a record that it lacked. A record in a link's buffers,
or behind a starved cursor, is unknown downstream, so its track looked idle. In 501447 a transit relay had 6 s of repairs in its
socket. In 625630 one read 3 kB/s, and a join had no record for 11 s. In both, `LAG` reached the edge relay and stopped there.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Pass `LAG` to subscribers | An e462f3f client closes the session on it. It samples 2,048 tracks, omits idle ones, and names origins, which clients do not know. |
| The subscriber probes a silent track's publisher | Every idle track would cost a query across the mesh each second, without any fault. |
| One figure for each session or origin | A score of high priority would be interrupted after each frame while another track starves. |
| **`OVERDUE` for each silent track** | |

The sweep starts it behind a link with 500 ms of delay or for a route that stays pending, and a responder for a cursor that it has not served for 1 s. Each relay
adds its link's delay. The subscriber adds its own, and reports once if the sum and the silence have both reached 1.5 s. With the
sweep's period that is 2.5 s of the 3 s that the checks allow. The notice changes no selection of an epoch, and moves no traffic.

## Results

`stall_notices` has a queue on each of four hops, starved tracks on each, and two links of 900 ms: 21 cases, none of which had a notice before.

| The oracle's waiver for slow links | Failing, of seeds 0 to 2,999 |
|---|--:|
| None, when `oracle-excuses.md` was written | 64 |
| None, with `OVERDUE` | 33 |
| Only if the subscriber's own link is slow, or the next frame has fragments | 0 |

Twelve of the 33 were read. In nine the subscriber itself read 3 kB/s or nothing, in two a 70 kB frame was arriving in fragments, and in one
a pause of the subscriber suppressed a delay from upstream, which was fixed. The last row also passed 1,500 seeds from 600,000 and 1,500 dense ones.
That is too few for the fixed ranges, so the oracle keeps its wider waiver.

## The first form fed the overload

It queued one message for each track and reader, and wrote it at once. `cpu_overload` passed, because its baseline lost as much; it now
has a floor. One message now names up to 128 tracks, is built at output, and shares the write of the records. The simulator charges each
track like a record. Frames delivered in 30 s:

| | Saturated hubs | Saturated shared cores |
|---|--:|--:|
| Without `OVERDUE` | 190,528 | 150,065 |
| One message for each track | 55,908 to 103,625 | 67,955 (baseline) |
| Batched | 174,285 | 137,091 |
| Batched, without the starved cursors | 190,701 | 150,397 |

The remaining 9% is the cost of the notices for starved cursors, which nothing else reports.

## The late hop was the subscriber

The guess was a relay that sends `OVERDUE` late. A temporary log of one track in 17, at every node, showed otherwise.

- **The crash loop on 7 cores.** Every late notice was at one of the two recorders. Their own links lagged by up to 4 s, and their sweep took
  2 s, because each step was scheduled from the late previous one. A subscriber's sweep now keeps its period. The same change at relays
  cost 0.7% of the frames on saturated shared cores, so they do not have it.
- **Busy loops on two cores.** The subscribers share those cores. In the slowest notices, they did not run for 1.6 to 1.9 s of 2.8 s. None of the three logged runs had a violation.
- **Saturated hubs in the simulator.** A track's own evidence waits in the queues of its records. A lag of 750 ms on any track now counts for each
  track of its source whose mean record interval is below 1.5 s. Counting it for every source lowered the longest silence in `cpu_failover` from 4.08 to 2.50 s,
  but interrupted healthy tracks (seeds 638371 and 3002638): a keyframe's fragments make a slow track look frequent. The test's 3.5 s hold for one source too.

Replays that saturate their cores still have late notices at the recorders. Several that were read had only one record, and so no known interval.

## Limits

- Nobody behind a queue can tell an idle track from a late one. An idle track therefore gets the notice when its path lags by 1.5 s. [A probe revokes it](bugs/bug-812-delay-notices.md).
- An e462f3f relay neither starts nor passes on `OVERDUE`.
- Delays below 500 ms count only downstream of one that reaches it.
