# 527: a viewer without hop ids continued a track with another encoder

- **Found by:** the model that fixed 519, whose test used moq-transport 14.
- **Symptom:** Across 8 switches, 6 and 9 of a viewer's 9 subscriptions had frames of several encoders.
- **Cause:** The next announcement directly followed the retraction. Without hop ids both name the session, so by reading the client took the pair for a change of route.
- **Fix:** A broadcast that has been requested stays retracted for 200 ms. In two runs, each subscription then had one encoder.
- **Cost:** Each switch takes 200 ms longer for viewers. A stall that delivers both messages together can still cause it on moq-transport, which is bug 517.
- **Test:** `egress::directory::tests::refuses_requests_for_a_round_trip_after_a_retraction`, and `e2e/cases/run.sh 527`, which fails with the old gateway. The Rust test fails in a build that has the fix disabled.
