# 826: status 1 without a loss (partly open)

**Found by** independent model testers, as the remainder of [819](bug-819-status-1-without-loss.md).

| Case | Cause | Fix |
|---|---|---|
| The other of two relays falls silent | The survivor confirmed only if the other had closed its connection. | It confirms, and reports the other's interest as an `OUTAGE` ([112](bug-112-status-0-after-loss.md)), as it would beside a third relay. |
| Two relays are separated, and the publisher reaches both | Each reported its isolation. | An isolation from one leaf names it, and that relay ends the outage. |
| The only origin is down for 4 to 7 s, from 8 s after the last write | The flush ended 15 s after that write, whenever the outage had begun. | It waits for the end of an outage of under one retention, and then up to 5 s. |

**Cost.** Without a relay, a flush fails up to 20 s after the last write instead of 15 s, and it can last 25 s. A stop by a signal still gives up after 5 s without a relay.

**Open.** In each of these, the publisher and its origin get the same messages as in a run that loses frames:

- A track begins while the only other relay is silent. That relay may run, with subscribers of a prefix that it could not request, because the claim never reached it.
- A relay stops for good, and its last viewers of a track leave instead of moving. They may be waiting for it.
- The only origin is down for over one retention, although every subscriber had the frames. One may have been cut off until the crash.
- An edge crashes after its `DELIVERY(late)`. Its subscribers may or may not have fetched the rest elsewhere.

**Tests.** In `flush_results::`: `survivor_of_two_relays_confirms_if_the_other_falls_silent`, `publisher_that_reaches_both_of_two_separated_relays_succeeds` and
`outage_of_the_only_origin_late_in_a_flush_fails_it_only_after_one_retention`. `track_that_begins_while_the_other_of_two_relays_is_silent_is_confirmed` is expected to fail.
