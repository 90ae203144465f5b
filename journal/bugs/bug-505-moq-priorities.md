# 505: the mesh ignored MoQ track priorities

- **Found by:** an independent model tester (gateway).
- **Symptom:** On a full link, a track of priority 255 lost 28 to 30 of 36 groups, more than those of priority 0.
- **Cause:** Every mesh track had the default priority.
- **Fix:** The mesh priority is the MoQ priority plus 1, which maps one default to the other. That track then lost 0 of 36 groups, in one run.
- **Cost:** Tracks below the MoQ default now yield to native tracks with the default. A track that entered the mesh before its encoder created it keeps the default.
- **Test:** `gateway::ingest::gives_each_mesh_track_the_priority_of_its_moq_track`, which fails with the old gateway.
