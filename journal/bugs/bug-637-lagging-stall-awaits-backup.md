# 637: a short stall behind a slow link lasted 10 s if the backup's origin had just stopped

- **Found by:** an independent model tester (the last fixes of the core). It was a regression from the fix of bug 239.
- **Symptom:** A viewer lagged by 1.7 s, the backup's origin was killed, and the main source stalled for 1.5 s. Its next frames were 9.9 to 10.4 s late.
- **Cause:** The recovery of a stall that was announced late, or that ended during the delivery, awaited a backup without a route.
- **Fix:** Only a recovery after a break awaits one. Any other remembers the stall, as in bug 636.
- **Cost:** A backup that returns later follows newer frames.
- **Test:** `hidden_stalls::stall_behind_a_slow_link_does_not_wait_for_a_backup_without_a_route`, in which 3 of 9 cases fail without the fix, and `e2e/cases/run.sh 637`.
