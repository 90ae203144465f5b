# 238: No backup and no notice for a stall while a held backup is cut off (partly open)

- **Found by:** an independent model tester (the last fixes of the core).
- **Symptom:** A backup that has been on air is cut off from its origin for 7.5 s, and the main source stalls for 6.5 s of that. The backup returns with 61 frames of that time, which have no delivery and no notice. d939784 does the same.
- **Cause:** The subscriber forgot a stall once it had passed it. Its origin announces a backup that is cut off like one that has frozen or crashed, so that backup was not awaited either.
- **Fix:** Each stall or restart of 1 s or more is replaced or remembered (`late_backups.rs`). When an epoch turns out to have records from a remembered one, it interrupts the delivered epoch for them, or for their gap if they have expired. The same rule fixes bug 246 and the rest of bug 222.
- **Cost:** Those frames follow newer ones, and MoQ viewers see a switch and its return. A `max_lag` prevents it.
- **Rejected:** Waiting for such a backup. Every stall within 10 s after a backup's crash would then delay a healthy source. A gap in place of the frames needs the same interruption, and loses frames that a live path has.
- **Tried:** No memory, but a listing of the stalls since the last switch at each return of a backup. The time of a switch is known only to within a group, so a stall that had been replaced was replaced again, and one that a cut backup had replaced in part was not.
- **Checker:** The simulator's oracle lets a live epoch yield only if a fault had hidden an undelivered frame of another source, with no delivered frame within 300 ms of it (`has_missed_backup`).
- **Open:** If the backup dies before it returns, there is no notice. A subscriber cannot tell that from a crash before the stall, where a notice would interrupt the main source for nothing. No fix was tried. Nor is there one if the delivered track stays idle or ends after the backup's return (bug 250).
  `backup_that_dies_while_it_is_cut_off_during_a_stall_is_reported` is expected to fail.
- **Tests:** In `hidden_stalls::`, `source_that_was_cut_off_from_its_origin_replaces_a_stall_of_the_other` and `source_that_returns_after_its_records_of_a_stall_have_expired_has_a_gap`, and all of `random_stalls::`. `backup_cut_in_stall.py case=held` passes.
