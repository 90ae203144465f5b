# 567: after an encoder's move, a track's restart froze its viewers

- **Found by:** an independent model tester (gateway fixes).
- **Symptom:** An SRT importer moved at a drain, and its ffmpeg was later restarted. Viewers got no frame and no error until the second run's group numbers passed the first's. A `pub` track in that broadcast did the same.
- **Cause:** The move cleared the epochs to which the announcement was bound, and a track that continued was not bound again. Its next epoch counted as the first, so the MoQ library resumed it after the old groups.
- **Fix:** A move keeps the bindings. A track's binding passes to the epoch of the new session when the track continues there, or is next requested.
- **Cost:** None.
- **Test:** `gateway::encoder_sessions::retracts_a_broadcast_whose_native_track_restarts_after_the_encoder_has_moved`, which fails with the old gateway, and `e2e/cases/run.sh 567`.
