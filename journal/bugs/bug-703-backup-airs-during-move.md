# 703: a healthy main source's move or split put the backup on air

- **Found by:** an independent model tester (admitted defects).
- **Symptom:** 60 to 450 frames of the backup, and up to 330 skipped frames of a main source that never fails.
- **Cause:** A publisher stops sending on a slow session at once, so its old origin stalled the source after 450 ms, and at the latest at the close after 750 ms. The route from an origin 600 ms away arrived later than that.
  In a split, the publisher itself announced a stall while its writer waited for capacity.
- **Fix:** A publisher that leaves a slow session sends `HANDOVER`, an optional message, and keeps that session for 2 s. Its origin judges none of its sources in that time.
  A publisher does not stall a source of which a working session has unsent records.
- **Tried:** `SPLIT` in place of a new message, twice. The old origin then finds each continuous track overdue, and its `YIELD` stalls the source at the new origin too: 8 of 16 cases of `moving_tracks_do_not_start_the_backup` failed.
  Postponing the publisher's stall for any backlog, in place of that source's, failed `backup_starts_only_once_the_source_is_silent_at_both_origins`.
- **Cost:** If the source fails within those 2 s, its backup starts at their end. An older origin ignores the message.
- **Open:** The new route must reach the backup's origin within 2 s. With a round trip of 1 s to the new origin, the backup started in 1 of 2 simulated cases.
  `move_across_a_round_trip_of_a_second_does_not_start_the_backup` is expected to fail.
- **Tests:** In `publisher_splits::`, `move_to_a_distant_origin_does_not_start_the_backup` and `writer_that_waits_for_its_backlog_does_not_start_the_backup`. Each failed without its half of the fix. Both cases of `e2e/cases/run.sh 703` pass.
