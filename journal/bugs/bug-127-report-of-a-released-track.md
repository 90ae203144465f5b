# 127: status 0 if the first gap was in a clip that had just been released

- **Found by:** an independent model tester (core).
- **Symptom:** An edge's link was cut for 18 s, and its viewer got a gap in a running track. `pub` also wrote clips, and exited with 0.
- **Cause:** A relay reports one track of each source, which was that of the first gap. If its publisher had released it meanwhile, the origin or the publisher dropped every repetition.
- **Fix:** The origin finds the publisher by the track's tombstone too, and the publisher accepts `lost` for a track that it no longer has.
- **Cost:** One session id for each track and tombstone of an origin.
- **Test:** `flush_reports::gap_fails_the_flush_although_its_track_has_just_been_released` (40 of 40 cases failed before).
  `e2e/cases/run.sh 127` runs real processes.
