# 818: A track that its next origin denied ended as `lost`

- **Found by** an independent model tester (operator's tools).
- **Symptom.** An origin restarted with a denial, or the publisher moved to a relay that had one. The subscriber got an interruption, and `lost` one retention later.
- **Cause.** `DENY` only preceded a withdrawal, and the new origin had announced nothing.
- **Fix.** An origin sends a neighbour `DENY` in place of the announcement. A relay that has no route passes it down its interest tree, and the subscriber reviews the track at once.
- **Cost.** The names of denied tracks reach the relays that request them, but no client of a relay that never had the track.
- **Test.** `denials::track_that_its_next_origin_denies_ends_as_denied` (12 of 12 cases failed before).
