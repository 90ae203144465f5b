# 418: An origin's restart served a lifted denial's period

- **Found by:** an independent model tester (operator's tools).
- **Symptom:** After the origin had lifted a denial and restarted, a rewind got 110 frames of the denied period.
- **Cause:** Only the origin knew `first_allowed`, and the publisher announced its whole cache again.
- **Fix:** The publisher records the newest group of a running track at `DENY` with `is_denied` false, and announces it.
- **Cost:** It needs an upgraded publisher.
- **Test:** `denials::origin_that_restarts_after_a_lift_serves_nothing_of_the_denied_period`, which failed without the fix. `lifted_denial_origin_restart.py` passes.
- **See also:** Bug 415 covers a track that had ended, and a lift that the publisher did not hear of.
