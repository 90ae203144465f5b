# 421: a previous origin served the denied period after the publisher's move and crash

- **Found by:** an independent model tester (fixes of the core).
- **Symptom:** An edge without a viewer lifted a denial. The publisher then moved and crashed, and a fetch at that edge got every denied group.
- **Cause:** The edge asked the new origin for the group of the lift. That had never had it, and the edge took "not retained" to mean that no cache has the period. A client's `SEEK` also reaches the previous origin.
- **Fix:** The edge takes the group from the publisher's `HISTORY`, which names it even after its expiry. Without a live route, it withholds all before the oldest group of the origin that has answered.
- **Not built:** Withholding up to the oldest group after every such answer. A subscriber starts silently at that group, so one that returns from a long break would get no gap for allowed groups.
- **Cost:** If the edge first carries the track after the crash, it also withholds the allowed groups between the lift and the move.
- **Tests:** `denials::previous_origin_of_a_crashed_publisher_serves_no_group_of_a_lifted_denial`, and `e2e/cases/run.sh 421`.
