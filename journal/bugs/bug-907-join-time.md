# Bug 907: `join_seconds` was too low during edits

Found by an independent model tester (operator).

**Symptom.** A join of 0.6 s was recorded as 0.04 s.

**Cause.** It counted from the session's last edit.

**Fix.** It counts from the edit that covered the path. A session keeps about 1,024 such ranges; further ones count from the last addition that did not fit.

**Test.** `join_time_counts_from_the_edit_that_covered_the_track` recorded 10 ms for a 400 ms round trip before the fix.
