# 214: a running backup did not cover the main source's restart within a break

**Found by** an independent model tester (core), and by the stricter oracle in 8 exploration cases. The main encoder crashed or ended its track in a subscriber's 6 s break,
and restarted 4 s later. The subscriber went from the old epoch to the new one, with 4 s missing and no gap.

**Cause.** Only a backup that had ended could bridge the time up to the next epoch. One that was held again was never considered.

**Fix.** The time before a new epoch's first record is treated as a stall of its source ([204](bug-204-switch-at-the-live-edge.md)), if a backup has begun a group since the last delivered frame.

**Cost.** The new epoch then starts two round trips to the backup later.

**Test.** `source_switches::backup_replaces_a_main_source_that_restarts_during_a_break`, and `e2e/cases/chaos/main_restarts_during_break.py`.

**With the fix disabled,** 12 of 12 cases failed.
