# 634: a skip includes evicted groups that could be fetched (open)

- **Found by:** 2 of 60 other seeds for the saved scenario `hold-overtakes-records-310`.
- **Symptom:** A throttled link recovers. The subscriber gets an `overload` gap of 36 groups, of which the last was under a second old.
- **Cause:** By reading: a skip ends at the oldest cached group that is recent. A cache of 256 KiB has already evicted most of the burst that the recovery brought, so that is the newest group.
- **Fix:** None tried. A relay knows no group start within a hole, so it would have to fetch the hole before it skips, which changes every overload with holes.
- **Test:** `seeds::scenario_skip_over_evicted_groups_310_passes`, which is expected to fail.
