# 245: With three sources, a break left up to 2 s without a frame or a notice

- **Found by:** an independent model tester (the last fixes of the core), as a lead.
- **Symptom:** `random_hidden_stalls.py` stalls and restarts three or four sources within a break. With seeds 113, 212, 242 and 261, a viewer had no frame for 1.0 to 2.3 s in which some source wrote.
- **Causes:** The same schedules in the simulator showed five.
  - Only a lesser source counted as a backup, although a greater one may have had the frames and stalled since.
  - A backup's own stall went to the next backup only if it began within the replaced stall.
  - A held route does not show a stall, so a backup that was still frozen counted as running.
  - A switch dropped a recovery that had listed its stalls but not replaced them.
  - No recovery followed a break that had begun before the delivery's first record.
- **Fix:** Each is removed. The last write of a held backup is estimated from its announced extent and its mean rate.
- **Cost:** A switch away from a running source waits for its recovery.
- **No bug:** Seeds 92 and 252 leave 0.9 s and 0.8 s. A stall of under 1 s is not listed, because a live switch replaces little of it either.
  Likewise, if a held backup freezes right after the first frame of a group, a recovery omits that one frame. The oracle reports it in about one random schedule of 1,000.
- **Tests:** `random_stalls::`, and `e2e/cases/run.sh 245`.
