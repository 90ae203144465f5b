# 537: a reset of an encoder's connection lost the rest of its group

- **Found by:** an earlier model tester, once. The model that tried that lead reproduced it.
- **Symptom:** A WebSocket encoder was back within 1 s, but the broadcast was retracted, and frames 133 to 149 reached no viewer. On moq-relay a viewer that subscribed again got them.
- **Cause:** The tracks ended with the session, so the next one was no migration.
- **Fix:** After a lost connection, the tracks of an encoder with a hop id stay open for 3 s. Its next session continues them, as after a drain: 23 of 23 runs lost no frame. Testing each track's error instead of the session's failed in 3 of 32.
- **Second fix:** That at first needed a viewer of the catalog at the viewer's gateway. Without one the return was a switch, and a viewer that subscribed again 2 s later lacked frames 133 to 209. Any viewed track now suffices, because its groups show whether the content is the same (bug 542).
- **Cost:** After a reset, a backup starts when the source stalls (450 ms), not at once. Without a backup, the retraction comes 3 s later.
- **Test:** `gateway::migration::encoder_that_reconnects_after_a_reset_continues_its_open_group` and `stalled_encoder_that_reconnects_continues_a_track_whose_catalog_has_no_viewer`, which fail with the old gateways, and `e2e/cases/run.sh 537`.
