# 523: moq-lite 01 and 02 viewers missed the retraction of an earlier broadcast

- **Found by:** the model that fixed 519, whose test used moq-lite 02.
- **Symptom:** At a switch, the viewer closed its session with a protocol violation, and reconnected within 0.8 s. moq-relay 0.17.10 also sent no retraction, and its viewer reconnected at the next announcement.
- **Cause:** moq-net 0.3.18 does not record the names that it sends in `ANNOUNCE_INIT`. It drops their retractions, so the next announcement is a duplicate.
- **Fix:** The gateway writes moq-lite announcements itself (bug 517), and records those names.
- **Cost:** None.
- **Test:** `gateway::announcements::viewer_of_each_moq_lite_version_follows_a_broadcast_that_precedes_its_session`, which fails with the old gateway.
