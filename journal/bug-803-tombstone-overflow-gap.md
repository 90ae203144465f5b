# 803: tombstone overflow gap (open)

- **Found by:** an independent model tester (storms).
- **Symptom:** After 65,536 track ends, each new match sends unrelated viewers a false `prefix_gap`.
- **Cause:** By reading, a new claim is recalled with no `absent_since`, which counts as a break of 5 minutes, and the whole evicted prefix is reported.
- **Tried:** No fix yet.
- **Test:** `e2e/cases/run.sh 803`, which is expected to fail.
