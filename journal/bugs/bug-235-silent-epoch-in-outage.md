# 235: a clip that exceeded the cache got no event

- **Found by:** seed 726223, which passes at d939784.
- **Symptom:** The only relay drains, and returns 8 s later. Meanwhile the greater source has written a whole epoch of 6.5 s. A subscriber with a cache of 256 KiB sent over 300 fetches for it, and had no frame of it and no notice 19 s later.
- **Cause:** A regression from the fix of [216](bug-216-short-greater-epoch.md), which inserted a clip only once all of it was cached. Each fetch evicted earlier records, until the clip expired. The subscriber's `max_lag`, which was suspected, played no part.
- **Fix:** If the cache is half full, the clip is started like any other epoch, and the lesser one waits at its cursor (`suspend_delivery`). The same holds for a tail.
- **Cost:** With such a cache, the lesser source pauses while the clip is fetched.
- **Test:** The saved scenario `silent-epoch-726223`, which failed before, and `late_epochs::clip_that_exceeds_the_cache_interrupts_a_lesser_source`.
- **What failed:** `has_evicted_unread_records` as the condition. A subscriber's store has no readers, so it stayed false.
