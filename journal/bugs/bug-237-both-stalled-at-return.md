# 237: No backup for a stall in a break, if both are stalled at its end

- **Found by:** an independent model tester (the last fixes of the core).
- **Symptom:** The main source stalls within a subscriber's break. The backup is on air for 3 s, and then stalls too. Its 58 frames have no delivery and no notice. d939784 does the same.
- **Cause:** The recovery started when the route returned as stalled, and found no stall that had ended. The main source's next record then advanced `delivered_until`, about 1 s before its route became live, so the second recovery had nothing to replace.
- **Fix:** The first record after a stall starts the recovery, before it is delivered. A backup that was sending for under 500 ms of the stall is not delivered, so that the loss of a common input causes no switch.
- **Cost:** If another source is known to have records from a stall of 1 s or more, that stall ends at least one round trip to the publisher later.
  Two sources that write bursts with pauses of 2.5 s, 0.7 s apart, now switch twice as often (32 starts against 16 in 28 s), because each has 0.7 s of frames in the other's stall. With 0.1 s between them, or without bursts, the count is unchanged.
- **Tried:** Pausing for the listing beside any other source. A relay dropped the `SEEK`, and the pause caused an interruption without a fault (seed 704043). Without a known backup the listing now runs beside the delivery. So does one that is unanswered after 5 s, for another 5 s; it used to be dropped.
- **Tests:** In `hidden_stalls::`, `backup_replaces_a_stall_if_both_sources_are_stalled_after_the_break`. `common_stall_of_both_sources_inserts_no_backup` guards the other side. `both_stalled_at_return.py` passes.
