# 535: one frame of over 16 MiB closed its encoder, repeatedly

- **Found by:** the model that tried the leads of earlier testers.
- **Symptom:** A 17 MiB frame closed the session with `publish_failed`. The encoder reconnected and sent the same group, so the broadcast was retracted four times in 6 s.
- **Cause:** The mesh's refusal of the frame was a refusal of the session.
- **Fix:** Only that group is aborted, with a warning.
- **Cost:** None.
- **Test:** `gateway::media::aborts_only_the_group_of_a_frame_that_exceeds_the_mesh_limit`, which fails with the old gateway.
