# 113: sigterm drops input (open)

- **Found by:** an independent model tester (clients and gateway).
- **Symptom:** SIGTERM drops lines that were already written to `pub --json`, with status 0 and `finished`.
- **Cause:** By reading, `publish_and_finish` ends the tracks while the pipe still holds lines.
- **Tried:** No fix yet.
- **Test:** `e2e/cases/run.sh 113`, which is expected to fail.
