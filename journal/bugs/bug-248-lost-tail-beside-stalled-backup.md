# 248: a lost tail was passed over beside a backup that had been stalled

- **Found by:** an independent model tester (fixes of the core).
- **Symptom:** The main source's link is cut for 4 s, and its track ends in the cut. Its backup is stalled for that time. The viewer got `lost` and the backup, and never the last 50 frames, if the backup resumed within 3 s after the heal. `pub` exited with 0.
- **Cause:** Of the greater epochs that have ended beside the delivered one, only one that had not started was inserted ([216](bug-216-short-greater-epoch.md)). One that had ended as `lost` was passed over.
- **Fix:** It is inserted too, from its cursor, unless it has expired or the subscriber has a `max_lag`.
- **Cost:** The tail follows newer frames of the backup, and repeats the part of the programme that the backup has covered.
- **Test:** `late_epochs::tail_of_a_lost_epoch_arrives_beside_a_backup_that_was_stalled`: 8 of 8 cases failed before. `e2e/cases/run.sh 248` runs real processes.
- **What failed:** Inserting an expired tail too. In seed 701392 it interrupted a live epoch only for a gap, which its `lost` had already reported.
