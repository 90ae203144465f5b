# 406: tls files block each other (open)

- **Found by:** an independent model tester (operator).
- **Symptom:** An expired certificate blocks the removal of a CA, and a bad CA file blocks a renewal.
- **Cause:** Not confirmed.
- **Tried:** No fix yet.
- **Test:** `e2e/cases/run.sh 406`, which is expected to fail.
