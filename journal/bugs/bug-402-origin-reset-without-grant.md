# 402: origin reset without grant

- **Found by:** an independent model tester (guards).
- **Symptom:** A token with no publish grant suppressed other subscribers' `prefix_gap` with `ORIGIN_RESET`.
- **Cause:** A relay checked only the sender's declared kind, and trusted the count in the message.
- **Fix:** The fix of [209](bug-209-silent-clips.md) removed the message. Only a neighbouring relay can now report a drain.
- **Tests:** `only_a_relay_can_prevent_the_gap_of_a_lost_origin`, and `e2e/cases/run.sh 402` on real processes.
