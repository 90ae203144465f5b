# 243: the first clip of a new origin was skipped behind a later one

- **Found by:** an independent model tester (core).
- **Symptom:** Publishers of equal priority write clips of one path in turn, at two origins. After a cut of 1.2 to 6 s of the edge's link, or with no fault behind a 150 ms round trip, the first clip of the second origin got `track_skipped`. Every `pub` exited with 0.
- **Cause:** The edge learned that origin's claim together with a later clip of the other origin, and needed a round trip to list it. Its client was synced, started the later clip, and then could only skip the earlier one.
- **Fix:** While an origin that newly overlaps a client's prefix has not listed its routes, the edge defers the first announcement of each track within its claims (`relay/new_claims.rs`). It then announces the epochs of a path together, in order. A track that expires meanwhile is still named.
- **Cost:** A track that begins within such claims at another origin starts one round trip to the new origin later, and at most 5 s. The edge must be upgraded.
- **Test:** `succession::first_clip_of_a_new_origin_precedes_the_later_clips_of_another`, and `e2e/cases/run.sh 243`.
- **Remains:** [705](bug-705-clips-with-skew.md): if the claim or the earlier clip reaches the edge only after the later clip, on another link, nothing shows that it is coming.
- **What failed:** Waiting only for a reachable origin, in 4 of 26 cases. A link that was silent delivers the claim and the later clip 2 ms before it is usable again. An unreachable origin is now awaited for 750 ms.
