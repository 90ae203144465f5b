# 825: `max_lag` did not shorten the wait for a dead origin

- **Found by:** an independent model tester (fixes of the core).
- **Symptom:** A `--max-lag 500ms` subscriber got a standby that started 1.5 s after the origin's death 8.5 s late, from group 0. At 49c0647 the delay was 0.07 s.
- **Cause:** A regression from the fix of [202](bug-202-dropped-tails.md). Neither the wait for a route nor that for an ended epoch's unreachable tail knew of `max_lag`.
- **Fix:** Beside a running successor, both last at most `max_lag`, and at least the 500 ms in which routes change. The epoch then ends as `lost`, or finishes with a gap.
- **Cost:** Such a subscriber loses, with that notice, a tail that would have returned later.
- **Test:** `unreachable_epochs::max_lag_bounds_the_wait_for_an_unreachable_epoch`, which failed before. `e2e/cases/run.sh 825` runs real processes.
