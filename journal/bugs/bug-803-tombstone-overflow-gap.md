# 803: tombstone overflow gap

- **Found by:** an independent model tester (storms).
- **Symptom:** After 65,536 track ends, each new match sent unrelated viewers a false `prefix_gap`.
- **Cause:** The recall of a new claim had no start time, which counted as a break of 5 minutes. The gap also named the whole evicted prefix, not its part within the recall.
- **Fix:** A new claim is at most one retention older than the relay's last contact with its origin, and the gap names only the intersection.
- **Limit:** A relay that has first reached the origin within the last retention knows no such bound, so an eviction within a recalled prefix is still a gap there.
- **Tests:** `new_claim_of_an_origin_with_evicted_tombstones_causes_a_gap_only_after_a_break` gave both viewers a gap before the fix. `e2e/cases/run.sh 803` runs real processes.
