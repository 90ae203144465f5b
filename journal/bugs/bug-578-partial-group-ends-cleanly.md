# 578: `moq fetch` takes an aborted group for a complete one on moq-transport (open)

- **Found by:** an independent model tester (clients and gateway).
- **Symptom:** An encoder stalled after 21 of a group's 90 frames, `moq fetch --group 1` started, and the encoder died or aborted the track. The command exited with 0; on moq-lite with 1. A subscriber of the same version got the abort. 0.4.0 does the same.
- **Cause:** By reading moq-net 0.3.18: the client gets the group's head from a joining fetch, and `Fill::release` in `ietf/subscriber.rs` finishes a head whose tail has not arrived when the subscription ends, whatever the reason.
- **Tried:** Ending the subscription with an error (bug 576). The command still exits with 0.
- **Test:** `e2e/cases/run.sh 578` is expected to fail.
