# 707: A healthy main source with fragments of 4 s was off air for 25 s or more

- **Found by:** an independent model tester (clients and gateway).
- **Symptom:** A stock encoder with one fragment for each keyframe interval yielded after 3 s, as documented, but returned only after 25 to 30 s, or with 6 s not within 40 s.
- **Cause:** A continuous track kept its timeout of 3 s until it had four intervals, and did not count its first late one. The probes for a source without a history also stalled it between fragments.
- **Fix:** Without a history, every interval counts, and one of 3 s or more sets the timeout at once. A source is not probed while the deadline of a continuous track is to come.
- **Cost:** A track that pauses for 3 s among its first frames has three times that pause as its timeout, for its next 16 arrivals. The first switch remains, because the first pause looks like a failure.
- **Test:** `continuous_tracks::encoder_with_long_fragments_is_selected_from_its_fourth_one`: 12 of 12 cases failed before.
