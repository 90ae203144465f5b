# 638: a backup's frames for a stall exceed the subscriber's cache (open)

- **Found by:** seed 731203, whose subscriber has a cache of 256 KiB.
- **Symptom:** After a break that has hidden a stall, the backup's frames of that time come 5 s late, and most of them as a gap. The seed had two such stalls, so no live epoch had started after 10 s.
- **Cause:** `try_replace_stall` switches to the backup and back in one step, and so waits until all its records are cached. They never are: each fetch evicts the previous one, 151 times in the seed, until the step is overdue.
- **Not built:** Delivering the backup in parts needs fetches of a bounded size, and record sizes are unknown before they arrive. The seed itself passes since a source runs [one epoch of a path at a time](../one-running-epoch.md), but two sources still show the cause.
- **Test:** `late_epochs::backup_replaces_a_stall_that_exceeds_the_cache` is expected to fail.
