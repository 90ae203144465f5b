# 805: isolated first relay (open)

- **Found by:** an independent model tester (clients).
- **Symptom:** `ls` prints nothing if its first relay is isolated, beside a healthy fallback.
- **Cause:** Not confirmed.
- **Tried:** No fix yet.
- **Test:** `e2e/cases/run.sh 805`, which is expected to fail.
