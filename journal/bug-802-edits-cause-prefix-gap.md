# 802: edits cause prefix gap (open)

- **Found by:** independent model testers (routing, history).
- **Symptom:** Continuous edits count as a break, and cause a false `prefix_gap`.
- **Cause:** By reading, a break ends only at an instant at which no edit is pending.
- **Tried:** No fix yet.
- **Test:** `e2e/cases/run.sh 802`, which is expected to fail.
