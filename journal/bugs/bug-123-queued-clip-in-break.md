# 123: a confirmed clip was skipped if it had no route when its turn came

- **Found by:** an independent model tester (core).
- **Symptom:** Three clips from two origins follow each other on one path. The second one's link was reset for 2 s while the first was arriving. It got a final `track_skipped`, and every `pub` exited with 0.
- **Cause:** A due epoch without a route left the queue of its path, so the next cached or live one started, and thereby skipped it.
- **Fix:** A new epoch does not start until an earlier one that is due and has ended has a route again, or has expired (`check_predecessor`).
- **Cost:** If that clip's origin has died, its successor starts up to one retention after the clip's end, or after `max_lag`.
- **Test:** `unreachable_epochs::queued_clip_survives_a_break_of_its_origin`: all 6 cases failed before. `e2e/cases/run.sh 123` runs real processes.
