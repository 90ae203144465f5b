# 563: an encoder's drain aborted the viewers of a track without a group

- **Found by:** an independent model tester (gateway fixes).
- **Symptom:** The subscription to a `--track` that had had no group ended at the encoder's move. A main encoder's empty track was `NotFound` if a backup had been on air.
- **Cause:** A regression of the fix of 560, which held back every empty track that the mesh had from any source.
- **Fix:** Only if that source may be a `pub`: it has no catalog, and is not the same encoder. Never for a `--track`.
- **Cost:** None.
- **Test:** `gateway::encoder_sessions::new_session_continues_a_track_that_has_no_group_yet`, which fails with the faulty gateway, and `e2e/cases/run.sh 563`.
