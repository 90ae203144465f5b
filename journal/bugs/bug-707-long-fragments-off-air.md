# 707: A healthy main source with fragments of 4 s was off air for 25 s or more (partly fixed)

- **Found by:** an independent model tester (clients and gateway).
- **Symptom:** A stock encoder with one fragment for each keyframe interval yields after 3 s, as documented, but returned only after 25 to 30 s, or with 6 s not within 40 s.
- **Cause:** A continuous track kept its timeout of 3 s until it had four intervals, and does not count its first late one. The probes for a source without a history also stalled it between fragments.
  Its recovery then needed 16 arrivals, because its intervals are not alike: the stock encoder writes its catalog or its timeline 100 ms before or after a fragment.
- **Tried, and reverted:** Counting the first long interval at once, and no probes while a continuous track's deadline is to come. A real encoder then did not return within 40 s, probably for the last reason.
  A track that had paused among its first frames also kept its backup off air at its next stop, which `backup_replaces_a_track_that_stops_again_after_an_early_outage` guards against.
- **Fix:** A track without a history that is overdue for the second time takes that interval as its history, and so does its source. That has never failed, and is live at once.
  The stock encoder is now off air from 3.8 to 8.2 s after its start, in one run.
- **What remains:** That one absence. And a fragment that arrives over more than three intervals of 50 ms gives its track a history of short ones, so that every pause is an outage.
  No estimate can fix either: an origin receives the same from an encoder that has stopped, or that keeps stopping. The encoder has to declare its interval, as it does its priority, and both stall detectors have to use it. That was not built.
- **Test:** `continuous_tracks::encoder_with_long_fragments_and_catalog_updates_is_selected_from_its_third_one` failed before.
  `encoder_whose_fragments_arrive_slowly_is_selected_from_its_third_one` and `e2e/cases/run.sh 707` are expected to fail.
