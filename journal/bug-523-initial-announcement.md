# 523: moq-lite 01 and 02 viewers miss the retraction of an earlier broadcast (open)

- **Found by:** the model that fixed 519, whose test used moq-lite 02.
- **Symptom:** At a switch, the viewer closed its session with a protocol violation, and reconnected within 0.8 s. moq-relay 0.17.10 also sent no retraction, and its viewer reconnected at the next announcement.
- **Cause:** moq-net 0.3.18 does not record the names that it sends in `ANNOUNCE_INIT`. It drops their retractions, so the next announcement is a duplicate.
- **Tried:** Reading for a way around it. The initial list would have to be empty, but it comes from the table that all sessions share, at a time that the client chooses.
- **Test:** `gateway::open_bugs::moq_lite_02_viewer_follows_a_broadcast_that_precedes_its_session`, which is expected to fail.
