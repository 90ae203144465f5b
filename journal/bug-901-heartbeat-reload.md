# 901: heartbeat reload (open)

- **Found by:** independent model testers (operator, routing).
- **Symptom:** A reloaded `heartbeat_interval` makes healthy sessions flap indefinitely.
- **Cause:** Not confirmed.
- **Tried:** No fix yet.
- **Test:** `e2e/cases/run.sh 901`, which is expected to fail.
