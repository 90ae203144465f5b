# 211: silent seeds (open)

- **Found by:** a search of simulator seeds.
- **Symptom:** In the simulator, one saved scenario lost an epoch silently, and another stalls without a notice.

## The lost epoch (seed 723347, fixed)

- **Cause:** A partition gave a clip two origins, and ended just before the clip expired. The publisher withdrew it from both at once. Each origin still had the other's route,
  and so kept no tombstone. A subscriber that returned later was told nothing.
- **Wrong guess:** The seed passed after unrelated fixes, as did 300 variations of it, which had only moved its timing. It was diagnosed at `7232cd8`.
- **Fix:** An origin always keeps the tombstone of an ended track that its publisher withdraws.
- **Test:** `clip_is_named_if_it_expires_at_two_origins_at_once` failed in 3 of 10 cases before the fix.

## The stall (dense seed 4005727, open)

- **Cause:** Not confirmed.
- **Test:** `scenario_silent_stall_4005727_passes` is expected to fail.

## Seed 4005727

A subscriber moves to an edge whose upstream waits for a repair. The edge's first announcement shows two records beyond the cursor, but only a repeated announcement counts as a wait, and none follows.
The subscriber then closes that session, and the grace period of its pending route makes the notice late. Repeating the announcement at once for a cursor beyond the relay's cache did not fix the seed,
and repeated it for each record of a stalled track, so it was removed.
