# 616: ca rotation breaks links (open)

- **Found by:** an independent model tester (operator).
- **Symptom:** The documented CA rotation closes all links of a relay at once.
- **Cause:** Not confirmed.
- **Tried:** No fix yet.
- **Test:** `e2e/cases/run.sh 616`, which is expected to fail.
