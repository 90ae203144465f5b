# 236: A lost backup's gap omitted the rest of a stall

- **Found by:** an independent model tester (the last fixes of the core).
- **Symptom:** A backup was cut off during the main source's stall, and ended as `lost`. Its later gap omitted 4 s in which no source was delivered. It was a regression from the fix of bug 824.
- **Cause:** The main epoch counted as replacing the backup from the switch, although it was still stalled.
- **Fix:** An epoch that is stalled at the switch replaces nothing, so the gap reaches the backup's return.
- **Cost:** That gap also names the groups between the main source's return and the backup's.
- **Test:** `unreachable_epochs::gap_of_a_lost_backup_includes_the_rest_of_the_stall_that_it_was_replacing`, which failed without the fix. `backup_cut_in_stall.py` failed in 6 of 6 runs, and passes in 2 of 2.
