# 631: A new source waits for an unreachable epoch (open)

- **Found by:** seed 701524, which passes at 7232cd8.
- **Symptom:** A live track starts later than the oracle allows.
- **Cause:** The fix of bug 202 makes a new source wait for up to one retention for an epoch whose origin is unreachable.
- **Fix:** None tried. The wait stays, because without it a tail is lost.
- **Test:** `seeds::scenario_late_start_701524_passes`, which is expected to fail.
