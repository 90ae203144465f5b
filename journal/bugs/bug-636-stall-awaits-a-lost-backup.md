# 636: A short stall lasted 10 s if the backup's origin had just stopped

- **Found by:** an independent model tester (fixes of the core). It was a regression from the fix of bug 237.
- **Symptom:** The held backup's origin is drained, killed or cut off. The main source then stalls for 1.5 s, and its next frames are 8.5 to 9.4 s late.
- **Cause:** The recovery that the first record after a stall starts also awaited a backup without a route, as one after a break does.
- **Fix:** Only the recoveries that awaited it before still do. Any other remembers the stall, so that the backup is delivered late if it returns.
- **Tests:** `hidden_stalls::stall_without_a_break_does_not_wait_for_a_backup_without_a_route`, and `e2e/cases/run.sh 636`.
