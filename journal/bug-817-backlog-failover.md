# 817: backlog failover (open)

- **Found by:** an independent model tester (core).
- **Symptom:** A publisher with a standing backlog resends its whole cache after a reconnect, and exits with 1 although nothing was lost.
- **Cause:** Not confirmed.
- **Tried:** No fix yet.
- **Test:** `e2e/cases/run.sh 817`, which is expected to fail.
