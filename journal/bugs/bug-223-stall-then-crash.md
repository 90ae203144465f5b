# 223: A hidden stall before a crash was not covered

- **Found by:** an independent model tester (fixes of the core).
- **Symptom:** Within a subscriber's 6 s break, the main source stalls for 3 s, sends for 2 s and crashes. 3.0 s had no frame and no notice.
- **Cause:** Only the publisher listed its stalls, and an epoch that returned detached did not ask for them.
- **Fix:** An origin records the stalls of its sources too, and sends `HISTORY` whenever it answers in place of the publisher. That includes a frozen publisher, once its session has closed, and a longer `cache_duration`.
  Both also list the outages of a single continuous track, from the times in their caches.
- **Wrong guess:** Asking at each review of a detached epoch without a publisher, which restarted the recovery at every answer. It asks once, when the route returns.
- **Cost:** One round trip to the origin before a crashed source's tail. An endpoint keeps up to 4,096 stalls of 24 bytes.
- **Tests:** In `hidden_stalls::`, `backup_replaces_the_stall_of_a_main_source_that_then_leaves` (27 of 27 cases failed before) and `backup_replaces_a_continuous_track_that_stops_during_a_break` (6 of 12).
