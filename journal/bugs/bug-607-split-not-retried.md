# 607: a short surge ended a split for minutes

**Found by** an independent model tester (history). After a surge or a dip of 8 to 15 s, a split subscriber stayed on one relay, and lost a quarter.

**Cause.** Two reviews with both sessions full ended the split, and prevented another for 150 or 600 s. That rule is for sessions that share
their bottleneck, and also applied to those that had just shown that they do not.

**Fix.** A split stays if it has once carried more than one relay can without lag, or carries 25% more now.

**Not covered.** If both links dip before a new split has had one review without lag, it still ends for 600 s.

**Test.** `client_splits::split_carries_its_tracks_again_after_a_surge_or_a_dip` failed 7 of 8 cases before. Splits behind one bottleneck
cost at most 4.4% of the frames.
