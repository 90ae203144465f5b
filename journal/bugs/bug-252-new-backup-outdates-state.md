# 252: a backup that was first announced after a stall left a sparse track at an old state

- **Found by:** an independent model tester (the last fixes of the core). It was a regression from the fix of bug 222.
- **Symptom:** A backup begins while it is cut off. The main source stalls, resumes and writes its final score. After the heal the viewer got three older scores, and nothing after them.
- **Cause:** The listing of passed stalls replaced them at once, without the wait of bug 250's fix.
- **Fix:** A passed stall of a running epoch that has no undelivered record is remembered, so that its backup precedes that epoch's next record.
- **Cost:** As in bug 250: a track with no further record does not get the backup's older ones.
- **Test:** `hidden_stalls::backup_that_is_first_announced_after_a_stall_is_not_the_last_frame_of_an_idle_track`, which fails without the fix, and `e2e/cases/run.sh 252`.
