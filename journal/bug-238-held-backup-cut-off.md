# 238: No backup and no notice for a stall while a held backup is cut off (open)

- **Found by:** an independent model tester (the last fixes of the core).
- **Symptom:** A backup that has been on air is cut off from its origin for 7.5 s, and the main source stalls for 6.5 s of that. The backup returns with 61 frames of that time, which have no delivery and no notice. d939784 does the same.
- **Cause:** By reading, as in bug 237: the main source's next record has advanced `delivered_until` before the recovery starts.
- **Fix:** None tried.
- **Test:** `backup_cut_in_stall.py case=held` is expected to fail.
