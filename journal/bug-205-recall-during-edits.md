# 205: recall during edits (open)

- **Found by:** independent model testers (routing, history).
- **Symptom:** A missed clip is not reported while any subscriber of the relay keeps editing, and never if its origin restarts meanwhile.
- **Cause:** By reading, a recall waits for an instant at which no edit is pending.
- **Tried:** No fix yet.
- **Test:** `e2e/cases/run.sh 205`, which is expected to fail.
