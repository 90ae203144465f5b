# 235: an epoch that began in an outage gets no event (open)

- **Found by:** seed 726223, which was not run on an earlier commit.
- **Symptom:** The only relay drains, and returns 8 s later. Meanwhile a publisher ends one epoch and starts the next, which ends 0.5 s after the return. A subscriber with a `max_lag` has had no frame of it and no notice 19 s later.
- **Cause:** Not diagnosed.
- **Fix:** None tried.
- **Test:** `seeds::scenario_silent_epoch_726223_passes`, which is expected to fail.
