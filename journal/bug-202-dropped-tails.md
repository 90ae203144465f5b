# 202: an ended epoch's tail was dropped as `superseded` (partly open)

**Found by** independent model testers (delivery, clients, known items). After a break of 4 to 6 s, 61 to 121 frames of an ended
epoch were missing with no gap, if its successor's origin was nearer or its own was briefly unreachable.

**Cause.** The first announcement of a repeated listing won the selection. An epoch without a route got no time, and an ended one
whose publisher was away yielded to a backup as soon as it was interrupted.

**Fix.**
- During a repeated listing, a pending epoch is not superseded and a new one does not start, for at most 5 s.
- An epoch that is known to have ended waits until its tail expires, and then finishes with a gap. A tail that is still arriving is not cut off.
- The waiting successor's earlier records are fetched meanwhile, because they would expire.

**Tried.** A wait of one retention from the successor's start failed seed 183: a live track stayed unstarted on a recovered mesh.
The promise covers a break of one retention, so the wait then counted from the start of the break, and ended as `lost`.
That is `awaits_route` in b3e3706, and it was removed. It failed 4 of 1,680 cases of `announcement_that_a_break_delays_keeps_the_order_of_epochs`
(a needless skip) and 6 of 7,020 of `every_order_keeps_the_promises` (an epoch resumed after `lost` at a later group, with no gap).

**Open.** An unreachable epoch whose end is unknown still yields at once: `clients/unreachable_predecessor.py`, the first test's three cases with a break
at the origin, and the last test are expected to fail.

**Cost.** A running backup is late only if the main
source ended its track and then died with its tail: 9.3 s in the simulator, against under 2.2 s. Neither loses a frame.

**Tests.** In `source_switches::`: `epoch_that_ends_during_a_break_arrives_whole_before_a_nearer_successor` (9 of 9 cases failed before),
`ended_epoch_waits_for_its_publisher_beside_a_running_backup` and `unreachable_epoch_is_lost_before_a_later_source_starts_whole`.

**Scripts that assume an early exit, and still need a replacement.** `clients/confirmed_tail_dropped.py` allows 3 s for the exit, so it is not in `cases.txt`.
