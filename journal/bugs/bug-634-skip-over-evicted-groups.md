# 634: a skip included evicted groups that could be fetched

- **Found by:** 2 of 60 other seeds for the saved scenario `hold-overtakes-records-310`.
- **Symptom:** A throttled link recovers. The subscriber got an `overload` gap of 36 groups, of which the last was under a second old.
- **Cause:** A skip ended at the oldest cached group that is recent. A cache of 256 KiB had already evicted most of the burst that the recovery brought, so that was the newest group.
- **Fix:** If groups before that one have been evicted for `cache_bytes`, the skip ends at the last late group that is cached. The reader then reaches the hole, which is fetched as any other. A reader with its own `max_lag` skips as before.
- **Cost:** Behind such a cache, a reader on a link that stays slow lags until its groups expire upstream. It already did so whenever its next record was evicted.
- **Test:** `seeds::scenario_skip_over_evicted_groups_310_passes` runs 200 seeds, and was expected to fail.
