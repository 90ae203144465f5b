# 618: split duplicates (open)

- **Found by:** an independent model tester (admitted defects).
- **Symptom:** Full edge links make a publisher leave its healthy origin, which duplicates frames between relays.
- **Cause:** By reading, `handle_remote_overload` in `client/mod.rs` moves the publisher although its own path is not the bottleneck.
- **Tried:** No fix yet.
- **Test:** `e2e/cases/run.sh 618`, which is expected to fail.
