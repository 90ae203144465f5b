# 611: a break within retention lost frames at long round trips (partly open)

**Found by** an independent model tester (admitted defects). At 250 ms round trips, breaks of 8.4 to 9.3 s lost frames.

**Cause.** Records expired after one retention, and recovery takes up to 3.6 s beyond the break.

**Fix.** Every recovery ends at the publisher's cache, so only that keeps 40% more, and only while it has a session. The tester's script
lost nothing in a break of 9.24 s with a recovery of 3.42 s.

A publisher without a session dropped its records after one retention, and a subscriber ended a track as `lost` then, although a returned path needs further round trips.
Both now allow 12 round trips more, and at most those 40%. The subscriber uses the round trip of the track's path, and the publisher that of its session.
The session measures it only at the handshake and on a full link, so the publisher also takes the age of its oldest unacknowledged output at each `ACK`, which is a lower bound and needs no `PING`.

**Tried.** A fixed 40% at a publisher without a session. Three tests of a flush's result after an outage of 12 s then failed.

**Cost.** Up to 40% more memory at a publisher, within `cache_bytes`. `lost` is up to 4 s later behind long round trips.

**Open.** An ended track is released after one retention, when `finish` returns. The failing breaks are on the subscriber's link, whose round trip the publisher does not know, so only a wait of 14 s for every `finish` would cover them.
With its confirmation, that does not fit in the 15 s of a stop. `track_that_ends_in_a_distant_break_within_retention_loses_nothing` is expected to fail: the 3 cases on the subscriber's link do, of 12.

**The flush** failed after an origin's isolation of 9.5 to 14 s that lost nothing, because the origin judged by a timer. The publisher now judges by
what its cache has dropped ([112](bug-112-status-0-after-loss.md)). `flush_results::flush_succeeds_after_an_isolation_that_has_lost_nothing` was expected to fail, and passes.

**Test.** `distant_links::break_within_retention_loses_nothing_at_long_round_trips`: 24 of the 36 cases of its first version failed before.
`reset_within_retention_ends_no_track_at_long_round_trips` was expected to fail, and passes. `publisher_keeps_its_records_for_the_round_trips_of_a_new_session` covers the publisher's link.
`break_of_a_distant_publisher_within_retention_loses_nothing` has a round trip that has risen since the handshake. It was expected to fail, and passes.
