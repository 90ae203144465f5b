# 253: a deferred track got no event if its origin stopped (partly open)

- **Found by:** an independent model tester (the last fixes of the core). It was a regression from the fix of bug 243.
- **Symptom:** A track began while the edge awaited a new origin's listing, and its own origin was killed 0.2 s later. The viewer got neither its frames nor a notice.
- **Cause:** When the wait ended the track was pending, which is not announced anew, and no later change visited it.
- **Fix:** A deferred track counts as stopped afterwards. A stopped track without an announcement stays deferred while it is pending, and is announced as detached if it then expires.
- **Test:** `succession::track_that_waits_for_a_new_origin_is_delivered_if_its_own_origin_crashes`, in which 3 of 3 cases fail without the fix.
- **What failed:** Announcing a pending track as detached at once. A change of path then caused a false `track_interrupted` in 11 of 40,000 seeds, such as 703178.
  Deferring a track that was pending in one class and live in another skipped a clip in 2 of them, such as 717652.
- **Open:** On real processes the track now gets `lost` and a gap, after up to 11 s, but not the 8 frames that had reached the edge (5 of 5 runs). Probably they expire while it is pending. The first fix delivered them. The fix of 243 stays, because without it a confirmed clip is skipped with no fault. `e2e/cases/run.sh 253` is expected to fail.
