# 631: a new source waits for an unreachable epoch (open)

- **Found by:** seed 701524, which passes at 7232cd8.
- **Symptom:** A live track has not started 7 s after the last repair, which the oracle refuses. The wait has about 0.5 s left.
- **Cause:** The fix of [202](bug-202-dropped-tails.md). An origin drains and restarts, and its publisher exits meanwhile. A new source starts 1.4 s after that break, and waits until the break has lasted one retention.
- **Why no fix is possible:** The publisher has no session from the drain on, so no relay learns of its exit. Every node receives the same bytes if it is only paused or cut off, and returns with its tail up to one retention later.
  P1 then requires that tail, and requires it before the new source. Any rule that starts the new source earlier in the seed therefore loses frames in that history.
  `unreachable_epochs::tail_arrives_if_its_publisher_returns_to_a_restarted_origin_just_within_retention` runs it. A delay breaks no promise, so the wait stays, and the oracle's bound is unchanged.
- **What helps:** A subscriber that prefers the live picture sets `max_lag`, which now [bounds the wait](bug-825-cold-standby.md).
- **Test:** `unreachable_epochs::new_source_starts_at_once_after_the_crashes_of_its_predecessor_and_of_that_origin` is expected to fail.
  It replaces the scenarios `late-start-701524` and `late-start-805287` in `journal/failing-scenarios`, whose results can change with any schedule.
