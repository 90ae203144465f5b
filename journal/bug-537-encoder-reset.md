# 537: a reset of an encoder's connection lost the rest of its group (partly fixed)

- **Found by:** an earlier model tester, once. The model that tried that lead reproduced it.
- **Symptom:** A WebSocket encoder was back within 1 s, but the broadcast was retracted, and frames 133 to 149 reached no viewer. On moq-relay a viewer that subscribed again got them.
- **Cause:** The tracks ended with the session, so the next one was no migration.
- **Fix:** After a lost connection, the tracks of an encoder with a hop id stay open for 3 s. Its next session continues them, as after a drain: 23 of 23 runs lost no frame. Testing each track's error instead of the session's failed in 3 of 32.
- **What remains:** If nobody views the catalog at the viewer's gateway, nothing shows that the encoder is the same, so the return is a switch. A viewer that subscribed again 2 s later then lacked frames 133 to 209. The new session also repeats only 2 s.
- **Cost:** After a reset, a backup starts when the source stalls (450 ms), not at once. Without a backup, the retraction comes 3 s later.
- **Test:** `gateway::migration::encoder_that_reconnects_after_a_reset_continues_its_open_group`, which fails with the old gateway. `encoder_reset_loses_frames.py no_catalog` is expected to fail.
