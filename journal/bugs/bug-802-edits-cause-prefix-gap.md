# 802: edits cause prefix gap

- **Found by:** independent model testers (routing, history).
- **Symptom:** Continuous edits counted as a break, and caused a false `prefix_gap`.
- **Cause:** A subscriber kept one time for all unlisted edits, and cleared it only at an instant at which none was pending. Overlapping listings of
  200 ms thus added up to one absence.
- **Fix:** Each unlisted prefix has the time of its request. A narrow or widen keeps that time only for the paths that stay covered.
- **Cost:** One entry for each unlisted prefix.
- **Tests:** `continuous_edits_cause_no_gap` failed in 6 of 8 cases before the fix. `e2e/cases/run.sh 802` runs real processes.
