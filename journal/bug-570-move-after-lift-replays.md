# 570: an encoder that moves just after a lift publishes the end of the denied period (open)

- **Found by:** an independent model tester (fixes of the gateway).
- **Symptom:** Both gateways denied a match for 5 s, and the encoder's drained 0.5 or 1 s after the lift. 58 to 88 denied frames could then be fetched. Before the fix of bug 554, which made the overlap 3 s instead of 2 s, it was 28 to 58.
- **Cause:** The new session has seen no denial, so it asks the encoder for the whole overlap, and the relay takes those groups for new ones.
- **Not tried:** Bounding the overlap by the time since the gateway's last lift of the path. That needs lift times that outlast sessions, and does not cover a gateway that never had the denial.
- **Decision:** The fix of 554 stays, although it widens this by 1 s: without it, one ordinary reconnection ends every subscription.
- **Test:** `e2e/cases/run.sh 570` is expected to fail.
