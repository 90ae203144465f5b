# 247: a clip is lost with no notice if a drain times out soon after a break (partly open)

- **Found by:** the author of the fix of [831](bug-831-drain-during-break.md), in the simulator, before that fix. It has not been tried on real processes.
- **Symptom:** During a break of under 5 s, a publisher writes a clip to a draining origin and dies. The drain's timeout follows before the subscriber's request has returned. No event names the clip.
- **Cause:** A drain with a break of under 5 s causes no `prefix_gap`, because the origin keeps its ended tracks announced. That does not hold beyond its timeout.
- **Fix:** A link that ends the isolation of a draining relay gets `GOAWAY` only after the grace period. An earlier exit counts as a crash, and causes a gap.
- **Cost:** That gap is needless if there was no such clip.
- **What remains:** The origin's session survives a break of 1.6 s, so `GOAWAY` has been sent, and the timeout is within 100 ms of the repair (5 of 1,188 cases). Or the break is on a link further from the origin,
  and the timeout within 2 s of its repair (150 of 990 cases, with timeouts of 1.2 to 6 s). In both, the neighbour observes an ordinary drain.
- **Considered, not built:** A gap for every drain that times out, which `rolling_restart_causes_no_gap` refuses. A fix needs the neighbours to keep the origin's tombstones, including those that nobody requests.
- **Tests:** `drains_during_breaks::clip_from_a_break_during_a_drain_is_delivered_or_reported`, whose first version failed in 2 of 108 cases without the fix.
  `clip_is_delivered_or_reported_if_a_link_resumes_at_the_timeout_of_a_drain` and `clip_is_delivered_or_reported_if_a_distant_link_breaks_during_a_drain` are expected to fail.
