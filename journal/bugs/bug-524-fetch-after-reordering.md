# 524: groups that arrived out of order could not be fetched

- **Found by:** an independent model tester (clients).
- **Symptom:** After an encoder's break the mesh had groups 3, 7, 5, 4, 6. A fetch of 4 or 7 at another gateway gave `NotFound`.
- **Cause:** The fetch bisected the mesh groups as if MoQ groups ascended. By reading, a mesh group without a MoQ group misled it too, and it gave `NotFound` after 16 probes or a failed fetch.
- **Fix:** Mesh groups now begin in ascending order (bug 521). After a bisection that fails, the gateway scans up to 64 later fetches. It steps over empty mesh groups, and reports a failed fetch as a timeout.
- **Cost:** A fetch of a number that the encoder has skipped reads the later groups.
- **Test:** `gateway::fetches::finds_groups_that_reached_the_gateway_out_of_order`, which fails with the old gateway, and `egress::group_search::tests`.
