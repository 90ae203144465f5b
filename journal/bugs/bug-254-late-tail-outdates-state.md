# 254: an inserted tail left an idle track at an old state

- **Found by:** an independent model tester (the last fixes of the core). The fix of bug 248 made it more likely.
- **Symptom:** The main source's track ends while its link is cut. The backup writes newer updates, and that track is then idle. After the heal the viewer got the older tail, and nothing after it.
- **Cause:** `try_insert_epoch` inserted the tail at once, without the wait for a next record that bug 250's fix gave late backups.
- **Fix:** If the delivered epoch has frames from after the tail's end, the tail is fetched at once but inserted only before that epoch's next record.
- **Cost:** If no record follows before the tail expires, the viewer keeps the newer state, and the `lost` that it already has for the tail.
- **Tests:** `late_epochs::tail_of_a_lost_epoch_is_not_the_last_frame_after_newer_ones`, whose 4 cases without a next record failed before, and `e2e/cases/run.sh 254`.
