# 812: delay notices (open)

- **Found by:** an independent model tester (admitted defects).
- **Symptom:** An idle track stays interrupted after its path has recovered.
- **Cause:** Not confirmed.
- **Tried:** No fix yet.
- **Test:** `e2e/cases/run.sh 812`, which is expected to fail.
