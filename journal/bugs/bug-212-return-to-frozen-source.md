# 212: subscribers returned to a frozen main source

**Found by** an independent model tester (core). When the backup paused for 1.2 s, the subscriber returned to the frozen main source, and lost 57 of 300 frames with no gap.

**Cause.** Of two stalled epochs the greater won, although it sent nothing. The backup stays stalled until it is steady, and was then joined at its newest group.

**Fix.** An epoch that another source has replaced wins against a stalled one only if it has the newer record. The fix of 204 ends the skip at the return.

**Not covered.** By reading: a subscriber that joins while both are stalled starts with the greater, and gets the backup only once that is steady.

**Test.** `source_switches::pause_of_the_backup_causes_no_return_to_a_frozen_main_source`.
