# 707: A healthy main source with fragments of 4 s was off air for 25 s or more

- **Found by:** an independent model tester (clients and gateway).
- **Symptom:** A stock encoder with one fragment for each keyframe interval yielded after 3 s, as documented, but returned only after 25 to 30 s, or with 6 s not within 40 s.
- **Cause:** A continuous track kept its timeout of 3 s until it had four intervals, and did not count its first late one. The probes for a source without a history also stalled it between fragments.
- **Fix:** Without a history, an interval of 3 to 12 s sets the timeout for the next arrival. A source is not probed while the deadline of a continuous track is to come.
- **Tried:** Adding that interval to the history. A track that had paused among its first frames, resumed and stopped again then kept its backup off air for three times the pause, which `random_sources.py` showed.
  `backup_replaces_a_track_that_stops_again_after_an_early_outage` guards against that.
- **Cost:** A track that sends one arrival after such a pause, and stops, has three times the pause as its timeout. The first switch remains, because the first pause looks like a failure.
- **Test:** `continuous_tracks::encoder_with_long_fragments_is_selected_from_its_fourth_one`: 12 of 12 cases failed before.
