# 514: a late viewer missed a track's last groups

- **Found by:** an independent model tester (gateway).
- **Symptom:** A viewer whose link was cut for 6 s around the end lost 72 and 84 of 120 frames, and got a clean end. On moq-relay it lost 80.
- **Cause:** A client of the moq crates stops reading once it has the end and the last group. The gateway delayed the end for unacknowledged groups, but only for 2 s.
- **Fix:** It waits for the viewers' max age, up to 10 s. That viewer then lost 0 of 120 frames, in one run.
- **Cost:** MoQ has one end for all viewers of a gateway, so a late viewer delays the others' end, and none of their frames.
- **Test:** The case `gateway/known_late_viewer_misses_last_groups.py`.
