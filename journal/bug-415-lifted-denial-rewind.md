# 415: A lifted denial's content in a rewind (partly open)

- **Found by:** an independent model tester (operator's tools).
- **Symptom:** After an edge had lifted a denial, a rewind there got the denied period from an origin with a longer `cache_duration`. So did a rewind after the edge's restart, and a gateway's fetch.
- **Cause:** The edge forgot a lift after its own cache's duration, and at a restart. The gateway kept no record of one.
- **Fix:** The edge keeps the time of each lift, and limits a client's `SEEK` by age to it. Withholding the past of every such track for longer was rejected: a failover to that edge would then lose frames, hours after the lift. A gateway fetches nothing before the group of its own lift (bug 556).
- **Cost:** One entry for each prefix that has ever been lifted.
- **Test:** `denials::rewind_into_a_longer_cache_of_the_origin_starts_after_a_lifted_denial`, which failed without the fix. `lifted_denial_rewind.py gateway` failed before, and must pass in CI. Its modes `restart` and `fetch` are expected to fail.
- **Remains:** A restarted relay keeps nothing on disk, so it has the same input with and without an earlier denial. Only the list's modification time differs. Limiting rewinds to that time was rejected without building it: it would shorten every rewind at a newly installed relay. With a `cache_duration` above the default, a fetch by group number has no time that an edge could compare.
