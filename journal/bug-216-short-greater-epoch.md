# 216: a short clip of the greater source is skipped beside a running lesser one (open)

- **Found by:** an independent model tester (core).
- **Symptom:** A clip of under 500 ms, or one that falls into a subscriber's break, gets `track_skipped` although its source has the higher priority. `pub` exits with 0.
- **Cause:** Only a live epoch replaces a running one (`find_successor`), and an ended one is passed over whatever its rank.
- **Tried:** No fix. `brief_greater_epoch_does_not_follow_the_one_that_outlasted_it` requires this skip, so that a picture never goes back in time. The switch and return of `missed_stalls.rs` could insert the clip at its own time after a break.
- **Test:** `e2e/cases/run.sh 216`, which is expected to fail.
