# 612: slow fallback harms healthy path (open)

- **Found by:** an independent model tester (admitted defects).
- **Symptom:** Clients of a healthy relay lose frames when their slow fallback has a viewer.
- **Cause:** Not confirmed.
- **Tried:** No fix yet.
- **Test:** `e2e/cases/run.sh 612`, which is expected to fail.
