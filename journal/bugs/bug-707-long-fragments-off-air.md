# 707: A healthy main source with fragments of 4 s is off air for 25 s or more (open)

- **Found by:** an independent model tester (clients and gateway).
- **Symptom:** A stock encoder with one fragment for each keyframe interval yields after 3 s, as documented, but returns only after 25 to 30 s, or with 6 s not within 40 s.
- **Cause:** A continuous track keeps its timeout of 3 s until it has four intervals, and does not count its first late one. The probes for a source without a history also stall it between fragments.
- **Tried, and reverted:** Counting the first long interval at once, and no probes while a continuous track's deadline is to come. The simulator's test passed, but a real encoder then did not return within 40 s, in 3 of 3 runs.
  That was not diagnosed; the test's fragments are single frames. After the revert it returned after 24.5 s, in 2 of 2.
  A track that had paused among its first frames also kept its backup off air at its next stop, which `backup_replaces_a_track_that_stops_again_after_an_early_outage` now guards against.
- **Test:** `continuous_tracks::encoder_with_long_fragments_is_selected_from_its_fourth_one` is expected to fail.
