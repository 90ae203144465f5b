# 407: shared prefix limit (open)

- **Found by:** an independent model tester (admitted defects).
- **Symptom:** At a link's prefix limit, one client's edit closes another client.
- **Cause:** Not confirmed.
- **Tried:** No fix yet.
- **Test:** `e2e/cases/run.sh 407`, which is expected to fail.
