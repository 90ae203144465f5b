# 705: clips with skew (open)

- **Found by:** an independent model tester (admitted defects).
- **Symptom:** Clips of one path from two origins play in reverse order behind 300 ms of one-way delay.
- **Cause:** By reading, `store/epoch_start.rs` orders epochs by an estimated start ([epoch-order](epoch-order.md)).
- **Tried:** No fix yet.
- **Test:** `e2e/cases/run.sh 705`, which is expected to fail.
