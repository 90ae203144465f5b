# 809: fetches of retained groups were refused

**Found by** an independent model tester (clients).

**Cause.** No route counted as an unknown track. A stored `overload` gap of the live stream answered a fetch. A fetch timed out behind the other fetches of its own client.

**Fix.** A covered track is unknown only after a complete listing. Records in an `overload` gap are requested. A record of any fetch renews the timeout of those that wait for records.

**Cost.** A fetch of an epoch that has just lost its route for good fails after 5 s as `unavailable`, and not at once.

**Test.** `subscriber_recovery::fetch_waits_for_a_route_and_for_earlier_fetches` and `groups_that_max_lag_has_skipped_can_be_fetched`. Both failed before.
