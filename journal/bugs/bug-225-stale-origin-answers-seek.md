# 225: a publisher's previous origin answered `SEEK` from its stale cache

- **Found by:** an independent model tester (core).
- **Symptom:** A publisher moves to its fallback and crashes seconds later. A subscriber that had requested its tracks in a break got no event for them. A fetch of a group that was 2.5 s old failed as `expired`.
- **Cause:** Both origins announce the track as detached, and each has a part of it. The subscriber's relay asked one, by the order of its routes, and the subscriber took "no record since" or "not retained" as final.
- **Fix:** Without a sending publisher, that relay asks every origin and its own cache, and combines the answers (`partial_seeks.rs`). The subscriber accepts "no record since" only on a complete listing.
  A fetch ignores the refusal of a cache that ends before the requested group.
  The test then showed a second cause: a transit relay awaited a fetched record on the stream of the first origin, which had ended. It now fetches from any detached origin.
- **Not built:** Asking only the origin with the latest records. A relay knows one end for each link, not for each origin, and only the first origin has the older groups.
- **Cost:** One `SEEK` for each origin, and the round trip of the farthest. If the publisher is stalled at one origin and silent at another, the answer waits until the silent session closes, within 2 s.
- **Tests:** In `previous_origins::`: `request_in_a_break_gets_the_frames_of_the_second_origin` (7 of 24 cases failed before) and `fetch_finds_a_group_at_either_origin` (12 of 24).
  `e2e/cases/run.sh 225` runs real processes.
