# 903: peer max lag ignored (open)

- **Found by:** an independent model tester (storms).
- **Symptom:** A peer's `max_lag` is ignored when the other end's dial wins.
- **Cause:** Not confirmed.
- **Tried:** No fix yet.
- **Test:** `e2e/cases/run.sh 903`, which is expected to fail.
