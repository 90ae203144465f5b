# 508: a finished catalog was not served to later viewers

- **Found by:** an independent model tester (gateway).
- **Symptom:** Requests for a catalog or init track that was written once and finished got `NotFound`.
- **Cause:** The mesh track ended with it, and only listed tracks are served.
- **Fix:** The mesh track stays open ([503](bug-503-main-without-video.md)). The viewer's gateway finishes the MoQ track at the end message.
- **Cost:** A 0.4.0 gateway gives its viewers that end only when the mesh track ends.
- **Test:** `gateway::catalogs::serves_a_finished_catalog_to_later_viewers`, which fails with the old gateway.
