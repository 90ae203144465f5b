# 222: A backup whose route returns late covers no stall (open)

- **Found by:** an independent model tester (fixes of the core).
- **Symptom:** Both origins are cut off for 6 s, and the main source stalls for 3 s of that. If its link heals 300 ms before the backup's, 3.0 s have no frame and no notice.
- **Cause:** The recovery of bugs 204 and 214 needs the backup's route when the main source's returns. This is by reading.
- **Fix:** None tried.
- **Test:** `e2e/cases/run.sh 222`, which is expected to fail. It failed in 2 of 2 runs at b82de07.
