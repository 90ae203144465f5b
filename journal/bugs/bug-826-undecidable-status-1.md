# 826: status 1 without a loss (partly open)

**Found by** independent model testers, as the remainder of [819](bug-819-status-1-without-loss.md).

| Case | Cause | Fix |
|---|---|---|
| Two relays are separated, and the publisher reaches both | Each reported its isolation. | An isolation from one leaf names it, and that relay ends the outage. |
| The only origin is down for 4 to 7 s, from 8 s after the last write | The flush ended 15 s after that write, whenever the outage had begun. | It waits for the end of an outage of under one retention, and then up to 5 s. |

**Cost.** Without a relay, a flush fails up to 20 s after the last write instead of 15 s, and it can last 25 s. A stop by a signal still gives up after 5 s without a relay.

**Open.** In each of these, the publisher and its origin get the same messages as in a run that loses frames:

- The only other relay is silent. It may run, and gain subscribers whose requests cannot arrive. Judging by its last known interest was tried, and gave a false status 0 ([125](bug-125-silent-leaf-gains-viewers.md)).
- A relay stops for good, and its last viewers of a track leave instead of moving. They may be waiting for it.
- The only origin is down for over one retention, although every subscriber had the frames. One may have been cut off until the crash.
- An outage ends within about a second of the first eviction, after 14 s. Its start is known only to a heartbeat, so `flush_status.py case=origin_restart` gave status 1 without a loss in one of two runs.
- An edge crashes after its `DELIVERY(late)`. Its subscribers may or may not have fetched the rest elsewhere.

A neighbour's unanswered `FETCH` also withholds `CONFIRM` if it is for a rewind, because the message does not say so. Not waiting for it would lose a recovery behind a relay before 0.5.0, which reports no lateness.

**Tests.** In `flush_results::`: `flush_of_two_separated_relays_succeeds_only_if_its_publisher_reaches_both` and
`outage_of_the_only_origin_late_in_a_flush_fails_it_only_after_one_retention`. Each open case has one that is expected to fail:

| Module | Test |
|---|---|
| `flush_results` | `survivor_of_two_relays_confirms_if_the_other_falls_silent` |
| `flush_reports` | `relay_that_stops_as_its_last_viewer_leaves_fails_no_flush` |
| `flush_results` | `long_outage_of_the_only_origin_fails_no_flush_whose_frames_were_delivered` |
| `flush_results` | `outage_that_ends_just_before_frames_expire_fails_no_flush` |
| `flush_reports` | `edge_that_crashes_while_it_is_late_fails_no_flush_if_its_subscriber_recovers` |
| `flush_reports` | `rewind_over_a_slow_link_of_the_origin_fails_no_flush` |
