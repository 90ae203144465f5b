# 521: a late group was withheld until the next group

- **Found by:** an independent model tester (clients and gateway).
- **Symptom:** Group 2 of a sparse track reached the gateway after group 3. The viewer got it only with group 4, 12 s later.
- **Cause:** Each MoQ group began a mesh group. Subscribers join at the last one, so a late group waited for a newer one to follow it.
- **Fix:** A late group continues the open mesh group, which still begins with the newest. A late group of a catalog is dropped, because it is outdated.
- **Cost:** None. A late group still waits for the end of an open newer one, because the mesh track is sequential.
- **Test:** `gateway::media::forwards_a_late_group_before_the_next_and_joins_at_the_newest`, which fails with the old gateway.
