# 825: `max_lag` does not shorten the wait for a dead origin (open)

- **Found by:** an independent model tester (fixes of the core).
- **Symptom:** A `--max-lag 500ms` subscriber gets a standby that started 1.5 s after the origin's death 8.5 s late, from group 0. At 49c0647 the delay was 0.07 s.
- **Cause:** A regression from the fix of bug 202: `get_route_timeout` ignores `max_lag`. This is by reading.
- **Fix:** None tried.
- **Test:** `e2e/cases/run.sh 825`, which is expected to fail. It failed in 2 of 2 runs at b82de07.
