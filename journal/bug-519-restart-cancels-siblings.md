# 519: restart cancels siblings (open)

- **Found by:** an independent model tester (clients and gateway).
- **Symptom:** A restarted track cancels the viewers of its broadcast's other tracks, who must subscribe again.
- **Cause:** By reading, a regression of the fix of 502, which retracts the whole broadcast. That fix stays, because the track was dead for good.
- **Tried:** No fix yet.
- **Test:** `e2e/cases/run.sh 519`, which is expected to fail.
