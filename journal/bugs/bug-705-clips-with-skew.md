# 705: clips from two origins play in reverse order (open)

- **Found by:** an independent model tester (admitted defects).
- **Symptom:** Clips of one path from two origins play in reverse order behind 300 ms of one-way delay.
- **Cause:** The later clip has been delivered 240 ms before the earlier one's announcement arrives. The subscriber can then only skip that one or play it late, and it skips only if clocks and ages agree ([epoch-order](../epoch-order.md)).
- **Tried:** By reading only. No rule at the arrival of the second announcement gives both clips in order. Every new epoch would have to wait for a round trip to each other origin that claims its prefix, which was not built.
- **Test:** `e2e/cases/run.sh 705`, which is expected to fail.
