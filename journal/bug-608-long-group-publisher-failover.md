# 608: long group publisher failover (open)

- **Found by:** an independent model tester (delivery).
- **Symptom:** A publisher's failover resends the whole open group: 13 s without a notice, then loss.
- **Cause:** By reading, `publisher/tracks.rs` restarts at the join point, not at the first unacknowledged record.
- **Tried:** No fix yet.
- **Test:** `e2e/cases/run.sh 608`, which is expected to fail.
