# 104: A lagging subscriber lost confirmed frames

- **Found by** independent model testing (delivery, clients).
- **Symptom.** A subscriber that was seconds behind lost frames after the origin's crash, or through eviction.
- **Cause.** The confirmation covered only the origin's direct neighbours.
- **Fix.** A flush lasts until its records have expired, so the publisher's cache serves every recovery ([design and costs](../flush-duration.md)). The simulator's oracle no longer excuses a slow, local or disturbed subscriber after a flush.
- **Test.** `confirmations::relay_crash_at_any_time_of_a_flush_loses_nothing`.
- **Seen failing.** With the flush completing at its confirmation, 42 of the test's 924 cases fail.

**Script.** `blocked_subscriber_origin_crash.py` blocked until `pub` exited. It now keeps its 6 s block, crashes the origin during the wait, and requires status 0. 0.4.0 loses 111 of 226 frames.
