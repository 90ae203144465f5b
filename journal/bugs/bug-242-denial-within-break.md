# 242: A denial and its lift within a break hid an earlier clip

- **Found by:** an independent model tester (operator's tools).
- **Symptom:** A clip was published in the first second of a 6 s cut. Its prefix was then denied for 1 s, at the origin or the edge. The subscriber got no event for the clip.
- **Cause:** A track that had ended by the lift was never announced again, and nothing named it. Its origin has a tombstone only one retention after the end, which is later than the break's `RECALL`.
- **Fix:** A relay sends a subscriber the tombstone in place of that announcement, which gives `track_skipped`. So that every edge can, an origin announces such a track to its neighbours, with a `first_allowed` that withholds every frame. A client that still has the route gets `DENY` before the withdrawal.
- **Rejected without building it:** Announcing the track to subscribers. They would start it at its end, and report it as `finished` with no gap.
- **Cost:** After the lift, a subscriber also learns the names of the clips that were published within the denial, as it could from a `RECALL`. The clip's frames stay withheld, because no relay records where a denial began. For the same reason, a track that began within the break and is still running starts at the group of the lift, which its `track_started` shows.
- **With 0.4.0:** Its subscriber gets `track_skipped` too. Behind its edge, an upgraded subscriber sees the clip start at its end and finish. Neither gets a frame of the denied period (one run each).
- **Test:** `denials_in_breaks::clip_that_a_lifted_denial_withholds_is_reported_as_skipped` (6 of 6 cases failed without the fix). `denial_within_break.py` passes in both modes.
