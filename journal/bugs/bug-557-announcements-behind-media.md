# 557: a viewer on a full QUIC link got no announcement

- **Found by:** an independent model tester (gateway fixes).
- **Symptom:** With 2.4 Mbit/s on a link of 2, a moq-lite viewer learned of no switch and no new broadcast in 20 s.
- **Cause:** A regression of the fix of 517. The MoQ library gives its control streams the highest priority, and the gateway's own had the lowest.
- **Fix:** They have the highest too.
- **Cost:** None.
- **Test:** `e2e/cases/run.sh 557`, which runs in CI.
