# 517: a player can get another encoder's frame under the old catalog (fixed for moq-lite)

- **Found by:** this project's journal ([gateway restarts](../gateway-restarts.md)).
- **Symptom:** With its downlink held across a switch, a moq-lite 04 viewer got the new encoder's frame from the old broadcast.
- **Cause:** A request names no announcement, so the next one serves a request that crosses the retraction. MoQ does not acknowledge a retraction.
- **First fix:** The broadcast stays retracted for 200 ms (bug 527), which a longer stall outlasts. `read_label` is strict again.
- **Fix:** The gateway writes each moq-lite viewer's announcements itself (`lite/`). With the retraction of a broadcast that the viewer has requested, it opens a stream that the client must answer. Until 100 ms after that answer it withholds the next announcement, and refuses requests for that name. No refused request can be for the new announcement, because the viewer does not have it.
- **Not built:** A longer common wait, which delays every viewer. A table of announcements for each session, whose memory is sessions times broadcasts. Hiding the route from stalled viewers by their hop ids, of which a route holds 32.
- **What remains:** moq-transport 14 and 16 still fail that test, in both directions of the stall; 18 and 22 passed it. The library multiplexes the earlier drafts' requests on one control stream, which the gateway would have to rewrite.
- **Cost:** Above 100 ms of round trip, a viewer's switch takes that round trip and 100 ms instead of 200 ms. A client that ignores the stream would wait 60 s.
- **Test:** `gateway::announcements::request_that_crosses_a_retraction_gets_no_frame_of_the_next_encoder`, which fails with the old gateway. `moq_transport_request_that_crosses_a_retraction_gets_no_frame_of_the_next_encoder` is expected to fail.
