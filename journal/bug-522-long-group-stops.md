# 522: long group stops (open)

- **Found by:** an independent model tester (clients and gateway).
- **Symptom:** A `pub` group of over 8,192 frames stops at a gateway, with no abort.
- **Cause:** By reading, probably the MoQ library's limit for a group, in `append_payload`.
- **Tried:** No fix yet.
- **Test:** `e2e/cases/run.sh 522`, which is expected to fail.
