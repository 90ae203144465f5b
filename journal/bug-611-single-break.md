# 611: single break (open)

- **Found by:** an independent model tester (admitted defects).
- **Symptom:** At 250 ms round trips, breaks of 8.4 to 9.3 s lose frames, within retention. Caches do not cover the recovery time.
- **Cause:** Records expire after one retention, and recovery takes up to 3.6 s beyond the break.
- **Tried:** No fix yet.
- **Test:** `e2e/cases/run.sh 611`, which is expected to fail.
