# 218: a main source that lagged on its uplink, and then failed, left a hole as long as that lag

**Found by** an independent model tester (core): 3.5 s with no frame of any source, and no gap.

**Cause.** A subscriber dates a frame by its arrival and its `queue_delay`. That omits the wait at the publisher, on purpose: no other path and no skip can shorten it.

**Fix.** A publisher states that wait in its chunks. Its origin still passes none of it on as `queue_delay`, but subtracts it from the time of each group start, so the announcement of the stall has the true `join_age`.
A subscriber that received the group over 300 ms after that time continues the path from it.

**Cost.** One byte in a publisher's chunks while it lags. A relay's status includes that wait in `queue_delay_ms`.

**Test.** `source_switches::backup_covers_the_lag_of_a_main_source_whose_uplink_then_fails`, and `e2e/cases/chaos/switch_after_slow_uplink.py`.

**With the fix disabled,** 6 of 6 cases failed.
