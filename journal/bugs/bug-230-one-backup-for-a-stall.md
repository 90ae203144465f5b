# 230: Only one backup replaced a hidden stall

- **Found by:** an independent model tester (core).
- **Symptom:** The main source stalls for 4 s within a break, and halfway its backup ends or restarts. 2 s had no frame and no gap.
- **Cause:** A stall counted as replaced once the greatest backup had been delivered, whatever part of it that covered.
- **Fix:** The time before that backup's start, its own stalls and the time after its stop remain as stalls for the other backups.
- **Cost:** Two round trips for each further part.
- **Test:** `hidden_stalls::backups_replace_the_parts_of_one_stall`: 22 of 36 cases failed without the fix.
