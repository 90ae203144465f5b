# 824: a backup that was `lost` returns with a gap for the time in which the main source was delivered (open)

- **Found by:** an independent model tester (core fixes). It is a cost of the fix of [202](bug-202-dropped-tails.md).
- **Symptom:** A paused backup ends as `lost` when the main source starts. At a later switch, its gap names every group since, although the main source replaced most of them.
- **Cause:** `try_resume` reports all groups from the cursor. A gap must reach up to the next frame, and the subscriber does not know which groups were replaced.
- **Tried:** No fix. Without the gap, the groups that nothing replaced would have no lasting notice, which is worse.
- **Test:** `e2e/cases/run.sh 824`, which is expected to fail.
