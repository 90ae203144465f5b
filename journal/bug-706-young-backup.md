# 706: A young backup's catalog switches late (open)

- **Found by:** an independent model tester (fixes of the core).
- **Symptom:** The main source dies with its origin 1 to 3.5 s after a backup has started. The backup's video starts after 0.9 s, and its catalog after 5.0 s. At 49c0647 both took 0.9 s.
- **Cause:** A regression from the fix of bug 202, which stays because it ends a silent loss. The wait is decided for each track, and an idle track's `idle_until` trails by 5 s. This is by reading.
- **Fix:** None tried.
- **Test:** `e2e/cases/run.sh 706`, which is expected to fail. It failed in 2 of 2 runs at b82de07.
