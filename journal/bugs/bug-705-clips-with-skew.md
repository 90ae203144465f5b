# 705: clips from two origins play in reverse order (open)

- **Found by:** an independent model tester (admitted defects).
- **Symptom:** Clips of one path from two origins play in reverse order behind 300 ms of one-way delay.
- **Cause:** The later clip has been delivered 240 ms before the earlier one's announcement arrives. The subscriber can then only skip that one or play it late, and it skips only if clocks and ages agree ([epoch-order](../epoch-order.md)).
- **Tried:** By reading only. No rule at the arrival of the second announcement gives both clips in order. Every new epoch would have to wait for a round trip to each other origin that claims its prefix, which was not built.
- **Why it stays:** When the later clip arrives, the edge has received the same bytes as if there were no earlier one. A fix must therefore delay the start of every track by the longest one-way delay from any origin that may have its path.
  That includes an origin whose first track is that clip, and which has no claim yet, so the bound is the diameter of the mesh. A wait for only the origins with a claim would cover some cases, and delay each track start of every match with a backup.
  A publisher that needs the order can write both clips, or let the second start follow the first by more than that delay.
- **Test:** `e2e/cases/run.sh 705`, which is expected to fail.
