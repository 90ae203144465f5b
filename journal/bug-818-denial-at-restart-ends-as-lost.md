# 818: denial at restart ends as lost (open)

- **Found by:** an independent model tester (operator's tools).
- **Symptom:** A denial that takes effect at an origin's restart or a publisher's failover ends the track as `lost`, not `denied`.
- **Cause:** By reading, `responder/denial.rs` writes `DENY` only before a `WITHDRAW`, and the new origin never announces the track.
- **Tried:** No fix yet.
- **Test:** `e2e/cases/run.sh 818`, which is expected to fail.
