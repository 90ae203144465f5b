# 415: A lifted denial's content in a rewind (partly open)

- **Found by:** an independent model tester (operator's tools).
- **Symptom:** After an edge had lifted a denial, a rewind there got the denied period from an origin with a longer `cache_duration`. So did a rewind after the edge's restart, and a gateway's fetch.
- **Cause:** The edge forgets a lift after its own cache's duration, and at a restart.
- **Fix:** The edge keeps the time of each lift, and limits a client's `SEEK` by age to it. Withholding the past of every such track for longer was rejected: a failover to that edge would then lose frames, hours after the lift.
- **Cost:** One entry for each prefix that has ever been lifted.
- **Test:** `denials::rewind_into_a_longer_cache_of_the_origin_starts_after_a_lifted_denial`, which failed without the fix. The modes `restart` and `gateway` of `lifted_denial_rewind.py` are expected to fail.
- **Remains:** A restarted relay knows of no lift, because it keeps nothing on disk. A fetch by group number has no time that the edge could compare. Neither has had an attempt.
