# 905: duplicate id reports (open)

- **Found by:** an independent model tester (operator).
- **Symptom:** With duplicate ids, `verify` reports a false violation, and no alert fires.
- **Cause:** By reading, the alert uses `increase` on a counter that rises once, and `crawl.rs` keys relays by id.
- **Tried:** No fix yet.
- **Test:** `e2e/cases/run.sh 905`, which is expected to fail.
