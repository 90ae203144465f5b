# 517: a player can get another encoder's frame under the old catalog (open)

- **Found by:** this project's journal ([gateway restarts](gateway-restarts.md)).
- **Symptom:** With its downlink held across a switch, a moq-lite 04 viewer got the new encoder's frame from the old broadcast. On moq-lite 06 it got no frame, in one run.
- **Cause:** A request names no announcement, so the next one serves a request that crosses the retraction.
- **Tried:** No fix yet. `read_label` is still the loosened check.
- **Test:** `gateway::open_bugs::request_that_crosses_a_retraction_gets_no_frame_of_the_next_encoder`, which is expected to fail, and did in 9 of 9 runs.
