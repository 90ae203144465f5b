# 237: No backup for a stall in a break, if both are stalled at its end (open)

- **Found by:** an independent model tester (the last fixes of the core).
- **Symptom:** The main source stalls within a subscriber's break. The backup is on air for 3 s, and then stalls too. Its 58 frames have no delivery and no notice. d939784 does the same.
- **Cause:** By reading: the recovery starts when the route returns as stalled, and finds no stall that has ended. The main source's next record then advances `delivered_until`, so the second recovery has nothing to replace.
- **Fix:** None tried.
- **Test:** `both_stalled_at_return.py` is expected to fail.
