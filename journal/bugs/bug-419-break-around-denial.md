# 419: A break around a denial delivered the denied period

- **Found by:** an independent model tester (fixes of the gateway and of denials).
- **Symptom:** A subscriber whose break spanned a denial and its lift got all 79 frames of that period, at an edge that did not carry the track then. After a failover, this was a regression from the first fix of bug 121.
- **Cause:** That fix served a newly announced track while its question was open, and ended the wait for a track without a route.
- **Fix:** Every track's records stay withheld until the answer. The question is sent once the track has a route. Listings without records are not withheld. `SYNCED` waits up to 750 ms for the answer: without that, the same tester saw `synced` before the track, which then started at the lift (`synced_before_lifted_track.py`, and `denials::join_soon_after_a_lift_starts_at_the_open_group_before_synced`, which fails without the wait).
- **Cost:** For 15 s after a lift, a join or a failover to that relay takes one more round trip to the publisher.
- **Test:** `denials::subscriber_whose_break_spans_a_denial_gets_nothing_of_that_period`, which fails if no track is withheld. `lift_at_cold_edge.py` failed before, and passes in both modes.
