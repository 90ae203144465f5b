# 638: a backup's frames for a stall exceeded the subscriber's cache

- **Found by:** seed 731203, whose subscriber has a cache of 256 KiB.
- **Symptom:** After a break that has hidden a stall, the backup's frames of that time come 5 s late, and most of them as a gap. The seed had two such stalls, so no live epoch had started after 10 s.
- **Cause:** `try_replace_stall` switches to the backup and back in one step, and so waits until all its records are cached. They never are: a fetch evicts its own first records, 151 times in the seed, until the step is overdue.
- **Fix:** One step fetches a quarter of `cache_bytes`, by the size of the backup's cached records, or 16 KiB for each without any. The rest of the stall is the next step.
- **Tried:** Delivering whatever is cached at each review changed nothing, because the oldest records are evicted first. Parts only while the cache is half full failed in 1 of 2 cases: each delivered part empties the cache, and the next fetch was whole again.
- **Cost:** Each further part takes a `SEEK` and up to 100 ms, and has its own `TrackStarted` and `TrackEnded`.
- **Not changed:** A late backup, for a stall that the delivery has passed, is still one step, because live frames would come between its parts. One that exceeds the cache is a gap.
- **Test:** `late_epochs::backup_replaces_a_stall_that_exceeds_the_cache`, which failed before.
