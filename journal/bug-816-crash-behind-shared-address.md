# 816: crash behind shared address (open)

- **Found by:** an independent model tester (field).
- **Symptom:** An origin's crash gives a `prefix_gap` without loss if the publisher uses a name with two addresses.
- **Cause:** Not confirmed.
- **Tried:** No fix yet.
- **Test:** `e2e/cases/run.sh 816`, which is expected to fail.
