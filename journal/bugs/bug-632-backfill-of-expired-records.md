# 632: A flush fetched records that had expired at the origin

- **Found by:** the promise check's `capacity-overloaded-link`, which CI did not run. 0.4.0 passes it.
- **Symptom:** At the flush of a publisher with a slow reader, its origin received 560 KB a second time.
- **Cause:** A backfill skipped only the first hole of the cache. The group that a slow reader is sending stays cached, so the expired records formed two.
- **Fix:** After an expiry, every hole counts as expired unless the origin has skipped records.
- **Test:** `confirmations::flush_fetches_nothing_that_has_expired_after_the_group_of_a_slow_reader`, which failed without the fix.
