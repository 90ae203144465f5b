# 622: priorities expired a backlog on a link with spare capacity

**Found by** an independent model tester (core). A link with 15 to 25% of spare capacity lost low-priority or large tracks after a widen or
a short break.

**Cause.** A saturated session served its cursors by strict priority, and then smallest first. A preferred track's backlog thus displaced
even the live rate of the others, until they skipped.

**Fix.** The session compares its backlog with that of 0.5 to 4 s ago (`backlog_trend.rs`). While it shrinks, cursors are served in proportion
to their rates, so that no lag grows. Otherwise the order is as before. The byte counts are exact, whereas a sum of rates errs by 9%. 626 adds two conditions.

**Cost.** After a break, a preferred track catches up together with the others, not before them. The first 500 ms still go by priority.

**Test.** `spare_capacity::backlog_of_a_break_arrives_whatever_the_priority_or_size` failed 20 of 24 cases before, and
`open_groups_of_a_widen_take_nothing_from_a_covered_track` 4 of 4. Three variants of the tester's script lose nothing.
