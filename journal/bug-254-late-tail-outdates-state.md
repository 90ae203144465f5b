# 254: an inserted tail can leave an idle track at an old state (open)

- **Found by:** an independent model tester (the last fixes of the core). The fix of bug 248 made it more likely.
- **Symptom:** The main source's track ends while its link is cut. The backup writes newer updates, and that track is then idle. After the heal the viewer gets the older tail, and nothing after it. Its last state is 1 to 2.3 s older than one that it had.
- **Cause:** By reading: `try_insert_epoch` inserts the tail at once, without the wait for a next record that bug 250's fix gave late backups.
- **Fix:** None tried. With that wait, the confirmed tail would be lost if no record follows. The fix of 248 stays, because without it the tail is lost.
- **Test:** `e2e/cases/run.sh 254` is expected to fail.
