# 518: a finished track that is created again returns late (partly fixed)

- **Found by:** an independent model tester (source switches and gateway).
- **Symptom:** An encoder finished `audio` and created it again. New viewers got the old track's end for ever.
- **Cause:** The gateway never requested a finished track again. Also, the encoder's own MoQ library answers from the finished track until nobody has requested it for 30 s.
- **Fix:** The gateway requests a finished track every 32 s. If its newest group has another number or another first frame, it starts a new epoch.
- **What remains:** Those 32 s. With a viewer at the track's end (`stock viewed`), moq-relay 0.17.10 delivered 0 of 90 frames after 3 s, and 90 after 34 s. It needs no wait for a track that nobody viewed, whereas the gateway always subscribes. By reading, all sessions of an encoder share that cache, so a `GOAWAY` would not clear it. Its library keeps that entry by broadcast and track name, and restarts the 30 s at each request (`front.rs`), so no request can pass it. An encoder avoids it with a new track name.
- **Test:** `gateway::catalogs::copies_a_finished_track_again_only_if_it_is_created_again`, which fails with the old gateway. `e2e/cases/run.sh 518` is expected to fail; with `duration=34` it holds for three triggers.
