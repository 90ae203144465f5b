# 405: token clock step (open)

- **Found by:** an independent model tester (operator).
- **Symptom:** After a clock correction, sessions of expired tokens continue, and those of valid ones close.
- **Cause:** Not confirmed.
- **Tried:** No fix yet.
- **Test:** `e2e/cases/run.sh 405`, which is expected to fail.
