# 215: a switch skipped what the backup had published while the stall was being detected

**Found by** an independent model tester (core). With a score update every 2 s, two updates never arrived, with no gap. Video lost up to 450 ms if the backup had a keyframe in that time.

**Cause.** A stall marked the path as delivered up to its detection, three intervals after the last record. A successor sought an earlier group only for over 750 ms.

**Fix.** A stall marks the path as delivered only up to three of the track's longest intervals, and at least 5 s, before its detection. A running successor seeks if its newest group began over 80 ms after
the last delivered frame, and adds its known round trip to the age.

**Cost.** Such a switch takes a `SEEK` and a fetch longer, and replays the backup's previous group.

**Test.** `source_switches::backup_starts_at_the_group_that_was_open_when_the_main_source_froze`, and `e2e/cases/chaos/switch_start.py`.

**With the fix disabled,** 13 of 20 cases without the earlier mark, and 3 of 20 without the 80 ms failed.
