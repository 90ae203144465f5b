# 820: a switch started the backup at group 0, with a false gap

**Found by** an independent model tester (core). With groups of 8 s and a crash in a 6 s break, the gap named groups 0 to 2, although the needed group 3 arrived whole.

**Cause.** The publisher's cache had dropped the start of group 3, so the `SEEK` had no retained target.

**Fix.** That of [807](bug-807-sparse-track-gap-before-request.md).

**Test.** `source_switches::switch_in_a_break_has_no_gap_before_a_long_group`, and `e2e/cases/chaos/switch_start.py case=long_group`.

**With the fix disabled,** the test passed, because a publisher now caches 14 s. It has further cases with groups of 16 s, all 3 of which then fail.
