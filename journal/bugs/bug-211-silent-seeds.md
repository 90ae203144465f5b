# 211: silent seeds

- **Found by:** a search of simulator seeds.
- **Symptom:** In the simulator, one saved scenario lost an epoch silently, and another stalled without a notice.

## The lost epoch (seed 723347)

- **Cause:** A partition gave a clip two origins, and ended just before the clip expired. The publisher withdrew it from both at once. Each origin still had the other's route,
  and so kept no tombstone. A subscriber that returned later was told nothing.
- **Wrong guess:** The seed passed after unrelated fixes, as did 300 variations of it, which had only moved its timing. It was diagnosed at `7232cd8`.
- **Fix:** An origin always keeps the tombstone of an ended track that its publisher withdraws.
- **Test:** `clip_is_named_if_it_expires_at_two_origins_at_once` failed in 3 of 10 cases before the fix.

## The stall (dense seed 4005727)

- **Cause:** A subscriber moves to an edge whose upstream waits for a repair. The edge's first announcement shows two records beyond the cursor, but only a repeated announcement counted as a wait, and none follows.
  The subscriber then closes that session, and the grace period of its pending route made the notice late.
- **Tried:** Repeating the announcement at once for a cursor beyond the relay's cache. It did not fix the seed, and repeated it for each record of a stalled track.
- **Fix:** If an announcement continues a subscriber's delivery, the records below its `end_seq` are known, so the usual wait for a known record begins. They stay known while the track has a live route.
- **Test:** The saved scenario `silent-stall-4005727.ron`, which was expected to fail.
