# 517: a player can get another encoder's frame under the old catalog (partly fixed)

- **Found by:** this project's journal ([gateway restarts](gateway-restarts.md)).
- **Symptom:** With its downlink held across a switch, a moq-lite 04 viewer got the new encoder's frame from the old broadcast.
- **Cause:** A request names no announcement, so the next one serves a request that crosses the retraction. MoQ does not acknowledge a retraction.
- **Fix:** The broadcast stays retracted for 200 ms (bug 527), and a request in that time is refused. `read_label` is strict again. It passed 12 of 12 runs in which the viewer was stopped for 250 ms about twice a second.
- **What remains:** A viewer that learns of the retraction over 200 ms late. A longer wait would delay every viewer's switch, because all sessions share one table of announcements.
- **Test:** `gateway::sources`. `gateway::open_bugs::request_that_crosses_a_retraction_gets_no_frame_of_the_next_encoder` holds the downlink for longer, and is expected to fail.
