# Bug 602: one viewer's edits reset another's lag

Found by an independent model tester (routing).

**Symptom.** Edits in another `max_lag` class prevented moves and skips.

**Cause.** One timestamp was both the park timer and the start of a cursor's lag.

**Fix.** A cursor with a live stream keeps its park time in a side table.

**Test.** `edits_in_another_class_do_not_suspend_max_lag` had a delay of 6.1 s before the fix, against a bound of 2 s.
