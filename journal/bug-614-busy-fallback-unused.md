# 614: busy fallback unused (open)

- **Found by:** an independent model tester (admitted defects).
- **Symptom:** A client on a busy host never leaves a full link for its idle fallback: 30% lost.
- **Cause:** By reading, `cpu_monitor.rs` takes 10% of run-queue wait as a shortage, which forbids every move for lag.
- **Tried:** No fix yet.
- **Test:** `e2e/cases/run.sh 614`, which is expected to fail.
