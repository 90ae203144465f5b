# 503: a main encoder without video stayed on air

- **Found by:** an independent model tester (gateway).
- **Symptom:** Its catalog named a video track that it had aborted, finished or never created. Viewers got `NotFound`, beside a healthy backup.
- **Cause:** Only an open mesh track can stall its source, and the gateway ended that track or never created it.
- **Fix:** A mesh track lasts for as long as a current catalog names it, and an unserved video or audio track enters the mesh without frames. A catalog with no media keeps the last media tracks open. The origin's usual stall detection does the rest.
- **Cost:** A native subscriber gets `track_ended` for a finished MoQ track only when the catalog drops it or the broadcast ends. A request for a named video or audio track that has not begun waits for it.
- **Test:** `gateway::catalogs::main_encoder_without_its_video_yields_to_the_backup`, which fails with the old gateway.
