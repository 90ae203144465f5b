# 202: an epoch's tail was dropped as `superseded`

**Found by** independent model testers (delivery, clients, known items). After a break of 4 to 6 s, 61 to 121 frames of an ended
epoch were missing with no gap, if its successor's origin was nearer or its own was briefly unreachable.

**Cause.** The first announcement of a repeated listing won the selection. An epoch without a route got no time, and an ended one
whose publisher was away yielded to a backup as soon as it was interrupted.

**Fix.**
- During a repeated listing, a pending epoch is not superseded and a new one does not start, for at most 5 s.
- An epoch that is known to have ended waits until its tail expires, and then finishes with a gap. A tail that is still arriving is not cut off.
- The waiting successor's earlier records are fetched meanwhile, because they would expire.
- An epoch whose end is unknown may have records that a successor does not replace, if that began over 750 ms after the break (`may_lose_records`).
  Without a route, it waits until the break has lasted one retention. If stalled, it waits for the answer to a probe, which tells a frozen encoder from a silent link.
  If it still yields, it ends as `lost`. The wait counts from the break of the source ([706](bug-706-young-backup.md)), and `max_lag` bounds it ([825](bug-825-cold-standby.md)).
- An epoch that returns after `lost` at a later group reports a gap.
- An unselected epoch that has lost its publisher continues the path, as an ended one does. The stricter checks found that loss in 14 exploration cases.

**Tried.** A wait of one retention from the successor's start failed seed 183: a live track stayed unstarted on a recovered mesh.
The first wait from the start of the break (b3e3706) was removed for two failures, which had these causes:

| Exploration case | Cause |
|---|---|
| 244, a needless skip | The awaited successor, a greater source's clip, ended during the wait. The returning source's next epoch had begun earlier and was running, so it went first, and the clip was skipped as concurrent. The clip now keeps its precedence. |
| 1714, a return without a gap | A `lost` epoch that came back held was passed over, and then started like a superseded one. |

**Open.** A detached epoch does not wait. A subscriber cannot tell a publisher whose link is cut from one that has crashed, so the wait would
keep every restarted encoder off air for up to 10 s. Its tail is reported as `lost`, and is not delivered if it has ended by its return.
Until the repair, its origin receives the same bytes from a publisher that has lost power, or behind a reject rule from one that has crashed. So the two tests of this history exclude each other:
`epoch_whose_publisher_is_cut_off_loses_nothing_silently_to_a_later_source` requires the successor within 2 s, and the tail arrives 3 s after its start. Delivering the tail afterwards would break the order of epochs.
`tail_of_a_publisher_that_is_cut_off_precedes_a_later_source` is expected to fail. A gateway's next session for the same encoder still follows as `superseded`,
because that is what continues the MoQ track.

**Cost.** A source that starts after its predecessor's origin has died waits until that break has lasted 10 s. A running backup is late only if the main
source ended its track and then died with its tail: 9.3 s in the simulator, against under 2.2 s. Neither loses a frame.
An encoder that crashes and restarts over 750 ms later ends as `lost`, where it ended as `superseded`.

**Tests.** In `source_switches::`: `epoch_that_ends_during_a_break_arrives_whole_before_a_nearer_successor` (9 of 9 cases failed before),
`ended_epoch_waits_for_its_publisher_beside_a_running_backup`, `unreachable_epoch_is_lost_before_a_later_source_starts_whole` and
`epoch_whose_publisher_is_cut_off_loses_nothing_silently_to_a_later_source`.

**Checks.** The oracle (`replacement.rs`), `Reception`, the replay checker (`switches.rs`) and the promise check no longer take `superseded` for a notice.
By publication time, a switch may leave at most 1 s without a frame of some source or a notice, whatever the fault.

**Script.** `clients/confirmed_tail_dropped.py` allowed 3 s for the exit of `pub`. It now starts the successor without waiting for that, and checks the status afterwards. 0.4.0 loses 121 of 181 frames.
