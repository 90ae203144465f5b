# 611: a break within retention lost frames at long round trips (partly open)

**Found by** an independent model tester (admitted defects). At 250 ms round trips, breaks of 8.4 to 9.3 s lost frames.

**Cause.** Records expired after one retention, and recovery takes up to 3.6 s beyond the break.

**Fix.** Every recovery ends at the publisher's cache, so only that keeps 40% more, and only while it has a session. The tester's script
lost nothing in a break of 9.24 s with a recovery of 3.42 s.

**Cost.** Up to 40% more memory at a publisher, within `cache_bytes`.

**Open.**
- A publisher without a session still expires records after one retention. Keeping them was tried: a flush infers a loss from evictions,
  and two tests of its result then failed.
- An ended track is released after one retention, when `finish` returns. A longer wait would not fit in the 15 s of a stop.
- After a reset of 9.2 s or more, the subscriber ends the track as `lost` before its route has returned.

**The flush** failed after an origin's isolation of 9.5 to 14 s that lost nothing, because the origin judged by a timer. The publisher now judges by
what its cache has dropped ([112](bug-112-status-0-after-loss.md)). `flush_results::flush_succeeds_after_an_isolation_that_has_lost_nothing` was expected to fail, and passes.

**Test.** `distant_links::break_within_retention_loses_nothing_at_long_round_trips`: 24 of the 36 cases of its first version failed before.
The two tests after it are expected to fail.
