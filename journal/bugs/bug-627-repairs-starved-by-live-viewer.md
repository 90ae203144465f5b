# 627: a recovery expired behind another viewer's live stream

**Found by** an independent model tester, after the fix of 623. A subscriber that returned after 8.5 s lost 2.5 s, on a link with 1.25 times
the track's rate, if another viewer had joined its edge 5.5 s earlier.

**Cause.** A fetch beside a live stream of over 5 s counted as a rewind, and got only spare capacity, however near its records were to expiry.

**Fix.** Only a fetch of records that are over 15 s old counts as a rewind.

**Test.** `spare_capacity::returning_viewer_recovers_beside_a_live_viewer_of_the_same_link`, and `e2e/cases/run.sh 627`, which failed before.
