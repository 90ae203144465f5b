# 607: split not retried (open)

- **Found by:** an independent model tester (history).
- **Symptom:** After a short surge, a split subscriber stays on one relay for minutes, and loses a quarter.
- **Cause:** By reading, two reviews with excess demand end the split, and nothing in `client/split.rs` clears `retry_at` when the demand falls.
- **Tried:** No fix yet.
- **Test:** `e2e/cases/run.sh 607`, which is expected to fail.
