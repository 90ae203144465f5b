# 520: a drain lost an encoder's last frames

- **Found by:** an independent model tester (clients and gateway).
- **Symptom:** A gateway with a slow relay link exited 0.4 s after SIGTERM, despite `--drain-timeout 20s`. Viewers lost 46 of 225 frames.
- **Cause:** The drain counted only MoQ sessions, and then gave their publishers 250 ms.
- **Fix:** After a drain the gateway releases its ports, and waits for each publisher's `finish`. A second signal ends that wait.
- **Cost:** A drained gateway that had encoders exits one retention (10 s) later, and at most 30 s. The shipped unit's stop timeout rose from 20 s to 45 s. A stop without a drain is as fast, and can lose as much, as before.
- **Test:** `gateway::breaks::drain_delivers_the_last_frames_of_an_encoder_that_has_left`, which fails with the old gateway. The script loses 0 of 224 frames.
