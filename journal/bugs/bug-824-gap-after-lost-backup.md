# 824: a backup that was `lost` returned with a gap for the time in which the main source was delivered

- **Found by:** an independent model tester (core fixes). It was a regression from the fix of [202](bug-202-dropped-tails.md).
- **Symptom:** A paused backup ends as `lost` when the main source starts. At a later switch, its gap named every group since, although the main source had replaced most of them.
- **Cause:** A gap reaches up to the next frame, and the subscriber did not know which groups were replaced.
- **Fix:** When the lost epoch has a publisher again, the subscriber seeks the time at which the delivered epoch began to replace it (`lost_tails.rs`). A stall in the answer shows that nothing was written before then.
  At its return, the epoch starts at its cursor, has a gap for the unreplaced groups if there are any, and ends as `superseded`. It then starts as at any switch.
- **What failed:** Asking while the epoch was detached. Its origin answered from a cache that ended at the break, so the gap was empty and the loss silent.
  Omitting the gap was not tried: the groups that nothing replaced would have no lasting notice.
- **Cost:** One `SEEK` for each such epoch, and one more start and end at its return. If the cursor's group was still open at the replacement, the gap also names the next group, because it must include a lost frame.
- **Test:** `unreachable_epochs::gap_of_a_lost_backup_omits_the_groups_that_the_main_source_has_replaced`: all 12 cases failed before. `e2e/cases/run.sh 824` runs real processes.
- **Script:** It refused every gap, and so failed in 1 of 6 runs, probably when a frame was unsent at the pause, which nothing replaces. It now refuses a gap beyond the group after the last delivered one, as d939784's of groups 2 to 20.
  By reading, records that arrived before the `SEEK`'s answer could cause that small gap too. That is corrected, with no test, and 1 of 12 runs still has it.
  A model reviewer found that those runs pause between two groups, and that their gap also named the complete one. The answer shows that boundary, so the gap now omits it
  (`gap_of_a_lost_backup_omits_the_group_that_ended_at_its_break`).
