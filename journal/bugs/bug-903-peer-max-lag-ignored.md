# 903: A peer's `max_lag` and the other end's dial

- **Found by:** an independent model tester (storms).
- **Symptom:** If both ends dialled, `max_lag` was ignored in 8 of 12 pairs.
- **Cause:** Only a dialled session got the setting.
- **Fix:** The remaining session gets it with the cost, and `LIMITS` (bug 902) carries it. A reload now applies it at once.
- **Test:** `e2e/cases/run.sh 903`.
