# 703: a healthy main source's move or split puts the backup on air (open)

- **Found by:** an independent model tester (admitted defects).
- **Symptom:** 60 to 450 frames of the backup, and up to 330 skipped frames of a main source that never fails.
- **Cause:** Sampling each relay's routes showed two. In a move, the old origin's route is stalled 750 ms after the activation, when its session closes, and the route from an origin 600 ms away arrives 200 ms later.
  In a split, the new origin has a stalled route for 0.9 s, although it has counted no stall and its session is usable. By reading, the publisher announces that, because its writer waits for capacity.
- **Tried:** Three changes together, which were removed. The publisher sent `SPLIT` on the session that it left, which alone ended the old origin's counted stalls but not the failure. That origin kept the routes live for the grace period
  after a `CLOSE`, but in the simulator they were still stalled at the close. A publisher with a backlog of 128 KiB postponed its own stall. With these, `moving_tracks_do_not_start_the_backup` and
  `backup_starts_only_once_the_source_is_silent_at_both_origins` failed.
- **Test:** `e2e/cases/run.sh 703`, which is expected to fail.
