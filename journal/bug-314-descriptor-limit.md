# 314: descriptor limit (open)

- **Found by:** independent model testers (operator, field).
- **Symptom:** At the descriptor limit, viewers take the descriptors that links and reloads need.
- **Cause:** Not confirmed.
- **Tried:** No fix yet.
- **Test:** `e2e/cases/run.sh 314`, which is expected to fail.
